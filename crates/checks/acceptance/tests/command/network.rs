//! Real programs on the host reach servers in the guest through `--forward`.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use spanvm_acceptance::{Process, Sandbox, Signal, signal};

use crate::{LIMIT, noise, pid, protected_on, script, succeed, with_role};

fn free_port() -> u16 {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port()
}

/// Starts a guest whose servers run until its stdin ends.
fn serve(sandbox: &Sandbox, flags: &str, servers: &str) -> Process {
    let flags = &format!("{flags} --kill-leftovers");
    let mut run = sandbox.start(&mut script(sandbox, flags, &format!("{servers}; echo serving; cat")));
    run.wait_for("serving", LIMIT);
    run
}

fn serve_ssh(sandbox: &Sandbox, flags: &str) -> (Process, Command) {
    succeed(sandbox, Command::new("ssh-keygen").args(["-t", "ed25519", "-N", "", "-f", "key"]));
    let port = free_port();
    let server = "mkdir -p ~/.ssh; cp key.pub ~/.ssh/authorized_keys; dropbear -R; \
                  until grep -q ':0016 ' /proc/net/tcp*; do sleep 0.1; done";
    let run = serve(sandbox, &format!("{flags} --in key.pub --forward {port}:22"), server);
    let mut ssh = Command::new("ssh");
    ssh.args(
        "-F none -i key -o BatchMode=yes -o StrictHostKeyChecking=no -o UserKnownHostsFile=hosts".split(' '),
    );
    ssh.args(["-p", &port.to_string(), "root@127.0.0.1"]);
    (run, ssh)
}

#[test]
fn curl_fetches_a_file_from_the_guest() {
    let (sandbox, port, data) = (Sandbox::new(), free_port(), noise(3 << 20));
    fs::write(sandbox.path("data"), &data).unwrap();
    let run = serve(&sandbox, &format!("--in data --forward {port}:80"), "httpd -h /job");
    let url = format!("http://127.0.0.1:{port}/data");
    succeed(&sandbox, Command::new("curl").args(["--fail", "--noproxy", "*", "--output", "fetched", &url]));
    assert!(fs::read(sandbox.path("fetched")).unwrap() == data);
    assert_eq!(run.finish(LIMIT).code, Some(0));
}

#[test]
fn ssh_runs_a_command_in_the_guest() {
    let sandbox = Sandbox::new();
    let (run, mut ssh) = serve_ssh(&sandbox, "");
    assert_eq!(succeed(&sandbox, ssh.arg("uname -m")).stdout, "riscv64\n");
    assert_eq!(run.finish(LIMIT).code, Some(0));
}

#[test]
fn scp_copies_both_ways_after_the_loss_of_a_node() {
    let (sandbox, data) = (Sandbox::new(), noise(200_000));
    fs::write(sandbox.path("data"), &data).unwrap();
    let (run, ssh) = serve_ssh(&sandbox, "--nodes 3 --cpus 2 --memory 256M");
    signal(pid(with_role(&protected_on(&sandbox, 3), "devices")), Signal::KILL);
    let flags = ssh.get_args().filter(|&word| word != "root@127.0.0.1");
    let flags = Vec::from_iter(flags.map(|word| if word == "-p" { "-P".as_ref() } else { word }));
    for files in [["data", "root@127.0.0.1:copy"], ["root@127.0.0.1:copy", "fetched"]] {
        succeed(&sandbox, Command::new("scp").args(&flags).args(files));
    }
    assert!(fs::read(sandbox.path("fetched")).unwrap() == data);
    assert_eq!(run.finish(LIMIT).code, Some(0));
}

#[test]
fn ssh_lives_through_the_loss_of_the_node_with_the_devices() {
    let sandbox = Sandbox::new();
    let (run, mut ssh) = serve_ssh(&sandbox, "--nodes 3 --cpus 2 --memory 256M");
    let mut session = sandbox.start(ssh.arg("cat"));
    session.send(b"before\n");
    session.wait_for("before\n", LIMIT);
    signal(pid(with_role(&protected_on(&sandbox, 3), "devices")), Signal::KILL);
    session.send(b"after\n");
    let finished = session.finish(LIMIT);
    assert_eq!((finished.code, finished.stdout.as_str()), (Some(0), "before\nafter\n"), "{finished}");
    assert_eq!(run.finish(LIMIT).code, Some(0));
}
