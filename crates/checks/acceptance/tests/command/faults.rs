//! A fault of the client's file server is never taken for an absence or a success. `strace` makes the faults.

use std::fs;
use std::process::Command;

use spanvm_acceptance::{Finished, Sandbox, Signal, signal};

use crate::{ENDLESS, LIMIT, blank_disk, protected_on, read, script, spanvm, succeed, toy, wait_until};

/// The command, whose main thread fails at some calls that name a path in the sandbox.
fn faulty(sandbox: &Sandbox, path: &str, call: &str, when: &str, command: &Command) -> Command {
    let mut strace = Command::new("strace");
    strace.args(["--quiet=all", "-o", "strace.log", "-P", path, "-P"]).arg(sandbox.path(path));
    strace.args(["-e", &format!("trace={call}"), "-e", &format!("inject={call}:error=EIO:when={when}")]);
    strace.arg(command.get_program()).args(command.get_args());
    strace.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    strace
}

fn has_failed(sandbox: &Sandbox) -> bool {
    fs::read_to_string(sandbox.path("strace.log")).is_ok_and(|log| log.contains("INJECTED"))
}

/// Runs a command once for each such call, which then fails, and once more with no fault.
fn sweep(sandbox: &Sandbox, path: &str, call: &str, command: &Command, check: impl Fn(Finished)) {
    for when in 1.. {
        check(sandbox.start(&mut faulty(sandbox, path, call, &when.to_string(), command)).finish(LIMIT));
        if !has_failed(sandbox) {
            return assert!(when > 1, "no {call} of {path}");
        }
    }
}

fn is_refused(finished: Finished) {
    assert_eq!(finished.code, Some(125), "{finished}");
}

/// Leaves a guest that runs on with no client.
fn leave_guest(sandbox: &Sandbox, flags: &str) {
    let mut run = sandbox.start(&mut toy(sandbox, flags, ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    signal(run.id(), Signal::HUP);
    run.finish(LIMIT);
}

#[test]
fn disk_that_has_changed_is_not_taken_for_one_that_is_gone() {
    let sandbox = Sandbox::new();
    let disk = blank_disk(&sandbox);
    leave_guest(&sandbox, "--disk data.img");
    fs::write(&disk, "precious").unwrap();
    let mut recover = sandbox.spanvm("recover-disk");
    recover.args(["--to", "link.img"]);
    std::os::unix::fs::symlink(&disk, sandbox.path("link.img")).unwrap();
    sweep(&sandbox, "data.img", "statx", &sandbox.spanvm("stop"), is_refused);
    sweep(&sandbox, "link.img", "readlink", &recover, is_refused);
    assert_eq!(read(&sandbox, "data.img"), "precious");
}

#[test]
fn new_run_takes_neither_a_live_guest_nor_a_snapshot_for_none() {
    let sandbox = Sandbox::new();
    leave_guest(&sandbox, "--nodes 3");
    let (before, run) = (read(&sandbox, "state/run.json"), toy(&sandbox, "", "test=hello"));
    sweep(&sandbox, "state", "getdents64", &run, is_refused);
    protected_on(&sandbox, 3);
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    // As if `suspend` had been killed before it noted the snapshot.
    fs::write(sandbox.path("state/run.json"), &before).unwrap();
    sweep(&sandbox, "state", "getdents64", &run, is_refused);
    for (path, call) in [("state", "getdents64"), ("state/streams", "getdents64")] {
        sweep(&sandbox, path, call, &sandbox.spanvm("status"), |it| {
            assert!(it.code == Some(125) || !it.stdout.contains("died"), "{it}")
        });
    }
    assert_eq!(read(&sandbox, "state/run.json"), before);
}

#[test]
fn node_whose_folder_cannot_be_looked_at_is_not_dead() {
    let sandbox = Sandbox::new();
    leave_guest(&sandbox, "--nodes 1");
    let attach =
        sandbox.start(&mut faulty(&sandbox, "state/node0", "statx", "1+", &sandbox.spanvm("attach")));
    wait_until("it has looked a few times, or has ended", || {
        let log = fs::read_to_string(sandbox.path("strace.log")).ok()?;
        (log.matches("INJECTED").count() > 8 || log.contains("exited") || !attach.stderr().is_empty())
            .then_some(())
    });
    assert!(read(&sandbox, "state/run.json").contains("Started"), "{}", attach.stderr());
    assert_eq!(sandbox.status()["state"], "running");
}

#[test]
fn stop_leaves_no_node_that_it_could_not_list() {
    let sandbox = Sandbox::new();
    for when in 1.. {
        leave_guest(&sandbox, "--nodes 1");
        let mut stop = faulty(&sandbox, "state", "getdents64", &when.to_string(), &sandbox.spanvm("stop"));
        if sandbox.start(&mut stop).finish(LIMIT).code != Some(0) {
            succeed(&sandbox, &mut sandbox.spanvm("stop"));
        }
        assert_eq!(sandbox.processes().len(), 0, "call number {when}");
        if !has_failed(&sandbox) {
            break;
        }
    }
}

#[test]
fn folder_from_before_the_start_ends_no_guest_for_a_key_that_cannot_be_looked_at() {
    let sandbox = Sandbox::new();
    leave_guest(&sandbox, "--nodes 1");
    let old = read(&sandbox, "state/run.json").replace("Started", "Loading");
    fs::write(sandbox.path("state/run.json"), old).unwrap();
    let mut attach = faulty(&sandbox, "state/keys/cluster.key", "statx", "1", &sandbox.spanvm("attach"));
    is_refused(sandbox.start(&mut attach).finish(LIMIT));
    assert_eq!(sandbox.processes().len(), 1);
}

#[test]
fn log_of_an_earlier_run_does_not_begin_the_next() {
    let sandbox = Sandbox::new();
    let run = |word| script(&sandbox, "--nodes 1 --detach", &format!("echo {word}"));
    for when in ["1", "2", "3", "4"] {
        succeed(&sandbox, &mut run("earlier"));
        succeed(&sandbox, &mut sandbox.spanvm("attach"));
        let mut next = faulty(&sandbox, "state/stdout.log", "statx", when, &run("next"));
        if sandbox.start(&mut next).finish(LIMIT).code == Some(0) {
            assert_eq!(succeed(&sandbox, &mut sandbox.spanvm("attach")).stdout, "next\n");
        }
    }
}

#[test]
fn key_and_cluster_file_are_never_replaced() {
    let sandbox = Sandbox::new();
    let init = || spanvm("init --cluster 127.0.0.1:1 lab");
    succeed(&sandbox, &mut init());
    sweep(&sandbox, "lab/keys/cluster.key", "statx", &spanvm("keygen lab/keys"), is_refused);
    fs::remove_dir_all(sandbox.path("lab/keys")).unwrap();
    sweep(&sandbox, "lab/cluster.toml", "statx", &init(), is_refused);
}

#[test]
fn one_of_two_unnamed_runs_is_not_taken_for_the_only_one() {
    let sandbox = Sandbox::new();
    leave_guest(&sandbox, "--nodes 1");
    for name in ["first", "second"] {
        let folder = sandbox.path("home/spanvm").join(name);
        fs::create_dir_all(&folder).unwrap();
        fs::copy(sandbox.path("state/run.json"), folder.join("run.json")).unwrap();
    }
    let mut status = spanvm("status");
    status.env("XDG_STATE_HOME", sandbox.path("home")).env("TMPDIR", sandbox.path("home"));
    sweep(&sandbox, "home/spanvm/first/run.json", "openat", &status, |it| {
        // Such a folder alone is refused too, for want of nodes.
        assert!(it.stderr.contains("spanvm/first"), "{it}");
        is_refused(it)
    });
}

#[test]
fn answer_that_cannot_be_written_is_no_success() {
    let sandbox = Sandbox::new();
    let run = toy(&sandbox, "--nodes 1 --summary summary.json", "test=hello");
    is_refused(sandbox.start(&mut faulty(&sandbox, "summary.json", "close", "1+", &run)).finish(LIMIT));
    let init = spanvm("init --cluster 127.0.0.1:1 lab");
    is_refused(sandbox.start(&mut faulty(&sandbox, "lab/cluster.toml", "close", "1+", &init)).finish(LIMIT));
    for command in [script(&sandbox, "--detach", "sleep 1000"), sandbox.spanvm("top")] {
        let mut full = Command::new("sh");
        full.args(["-c", "exec \"$@\" >/dev/full", "sh"]).arg(command.get_program()).args(command.get_args());
        let finished = sandbox.start(&mut full).finish(LIMIT);
        assert!(finished.code == Some(125) && finished.stderr.contains("cannot print"), "{finished}");
    }
}

#[test]
fn flame_graph_that_cannot_be_closed_is_no_success() {
    let sandbox = Sandbox::new();
    leave_guest(&sandbox, "--nodes 1");
    let profile = spanvm("profile --state state --seconds 1 --flame-graph flames.svg");
    is_refused(sandbox.start(&mut faulty(&sandbox, "flames.svg", "close", "1+", &profile)).finish(LIMIT));
    assert!(has_failed(&sandbox));
}

#[test]
fn copy_replaces_neither_the_image_nor_a_run_that_it_could_not_look_at() {
    let sandbox = Sandbox::new();
    succeed(
        &sandbox,
        &mut script(
            &sandbox,
            "--nodes 1",
            "cd out; mkdir state image; echo evil | tee state/run.json image/kernel",
        ),
    );
    fs::create_dir(sandbox.path("image")).unwrap();
    let (before, mut copy) = (read(&sandbox, "state/run.json"), spanvm("cp --from state/node0 /job/out ."));
    copy.env("SPANVM_IMAGE", sandbox.path("image"));
    for (path, call) in [("state/node0/../run.json", "openat"), ("image", "statx")] {
        sweep(&sandbox, path, call, &copy, |it| {
            assert!(
                read(&sandbox, "state/run.json") == before && !sandbox.path("image/kernel").exists(),
                "{it}"
            )
        });
    }
    assert_eq!(read(&sandbox, "image.from-guest/kernel"), "evil\n");
}

#[test]
fn list_does_not_forget_a_run_that_it_could_not_read() {
    let sandbox = Sandbox::new();
    let at_home = |mut command: Command| {
        command.env("XDG_STATE_HOME", sandbox.path("home")).env("TMPDIR", sandbox.path("home"));
        command
    };
    let mut run = sandbox.start(&mut at_home(toy(&sandbox, "--nodes 1", ENDLESS)));
    run.wait_for("progress 1 ", LIMIT);
    sweep(&sandbox, "state/run.json", "openat", &at_home(spanvm("list")), |it| {
        assert!(succeed(&sandbox, &mut at_home(spanvm("list"))).stdout.contains("/state"), "{it}");
        assert!(it.stdout.contains("/state"), "{it}");
    });
    sweep(&sandbox, "home/spanvm/named", "getdents64", &at_home(spanvm("list")), |it| {
        assert!(it.stdout.contains("/state") || it.code == Some(125), "{it}");
    });
    let record = read(&sandbox, "state/run.json");
    fs::write(sandbox.path("state/run.json"), "damaged").unwrap();
    let it = succeed(&sandbox, &mut at_home(spanvm("list")));
    assert!(it.stdout.contains("unknown") && it.stderr.contains("run.json"), "{it}");
    fs::write(sandbox.path("state/run.json"), record).unwrap();
    assert!(succeed(&sandbox, &mut at_home(spanvm("list"))).stdout.contains("/state"));
}

/// The test stands for a client that gives up.
#[test]
fn stop_does_not_take_a_folder_that_it_cannot_read_for_one_that_went_with_its_guest() {
    let sandbox = Sandbox::new();
    leave_guest(&sandbox, "--nodes 1");
    fs::rename(sandbox.path("state"), sandbox.path("folder")).unwrap();
    let lead_to = |target| {
        std::os::unix::fs::symlink(target, sandbox.path("link")).unwrap();
        fs::rename(sandbox.path("link"), sandbox.path("state")).unwrap();
    };
    lead_to("folder");
    let client = fs::File::open(sandbox.path("state/client.lock")).unwrap();
    client.lock().unwrap();
    let stop = sandbox.start(&mut sandbox.spanvm("stop"));
    wait_until("it has asked", || sandbox.path("state/streams/stop.json").exists().then_some(()));
    // Now every call fails, and none says that the folder is absent.
    lead_to("state");
    is_refused(stop.finish(LIMIT));
}

#[test]
fn client_does_not_end_a_suspended_guest_whose_folders_it_cannot_list() {
    let sandbox = Sandbox::new();
    leave_guest(&sandbox, "--nodes 3");
    protected_on(&sandbox, 3);
    let before = read(&sandbox, "state/run.json");
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    let forget = || fs::write(sandbox.path("state/run.json"), &before).unwrap();
    // As if `suspend` had been killed before it noted the snapshot.
    forget();
    sweep(&sandbox, "state", "getdents64", &sandbox.spanvm("attach"), |it| {
        assert!(!read(&sandbox, "state/run.json").contains("End"), "{it}");
        forget();
    });
}

#[test]
fn stdin_that_can_never_be_read_fails_only_a_command_that_reads_it() {
    let (sandbox, probe) = (Sandbox::new(), "cat 2>&1 || echo failed");
    let mut exec = spanvm("exec --state other -- bash -c");
    exec.arg(probe);
    let mut detached = spanvm("run --state other --detach --nodes 1 --image");
    succeed(&sandbox, detached.arg(spanvm_acceptance::guest("linux")).args(["--", "sleep", "1000"]));
    for command in [script(&sandbox, "--nodes 1", probe), exec] {
        for (stdin, error) in [("</", "Is a directory"), ("0>sink", "Bad file descriptor")] {
            let mut shell = Command::new("sh");
            shell.args(["-c", &format!("exec \"$@\" {stdin}"), "sh"]).arg(command.get_program());
            let finished = succeed(&sandbox, shell.args(command.get_args()));
            assert!(finished.stdout.contains(error) && finished.stdout.ends_with("failed\n"), "{finished}");
        }
    }
}

/// The command runs in a shell, with a redirection after it.
fn redirected(command: &Command, redirection: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!(r#"exec "$@" {redirection}"#), "-"]);
    shell.arg(command.get_program()).args(command.get_args());
    shell
}

#[test]
fn exec_has_not_succeeded_until_its_output_is_written_and_synced() {
    let sandbox = Sandbox::new();
    let _run = crate::start(&sandbox, "", "echo ready; sleep infinity");
    let mut exec = sandbox.spanvm("exec");
    exec.args(["--", "echo", "answer"]);
    succeed(&sandbox, &mut redirected(&exec, ">log"));
    assert_eq!(read(&sandbox, "log"), "answer\n");
    is_refused(sandbox.start(&mut redirected(&exec, "1<log")).finish(LIMIT));
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "strace.log", "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO"]);
    strace.arg(exec.get_program()).args(exec.get_args());
    is_refused(sandbox.start(&mut redirected(&strace, ">log")).finish(LIMIT));
}

#[test]
fn summary_and_cluster_file_are_synced() {
    let sandbox = Sandbox::new();
    for (path, command) in [
        ("summary.json", toy(&sandbox, "--summary summary.json", "test=hello")),
        ("lab/cluster.toml", spanvm("init lab --cluster 127.0.0.1:7100")),
    ] {
        is_refused(sandbox.start(&mut faulty(&sandbox, path, "fsync", "1", &command)).finish(LIMIT));
        assert!(has_failed(&sandbox), "{path}");
    }
}

#[test]
fn summary_replaces_neither_the_disk_nor_an_input_nor_the_output() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    for (flags, redirection) in [
        ("--summary data.img --disk data.img", ""),
        ("--summary data.img --in data.img", ""),
        ("--summary /dev/stdout", ">log"),
    ] {
        crate::refused(
            &sandbox,
            &mut redirected(&script(&sandbox, flags, "echo answer"), redirection),
            "would replace",
        );
    }
}
