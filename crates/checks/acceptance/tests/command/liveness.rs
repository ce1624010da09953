//! Nodes that are alive and stuck, and what the operator's alerts make of a loss.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use spanvm_acceptance::{Process, Sandbox, Signal, program, signal};

use crate::cluster::Cluster;
use crate::watch::get;
use crate::{
    ENDLESS, LIMIT, assert_progress_is_whole, blank_disk, pid, protected_on, spanvm, succeed, toy, wait_until,
};

/// Far more than a failover takes, so that a freeze fails a test in good time.
const FAILOVER_LIMIT: Duration = Duration::from_secs(30);

/// Makes a file that can be made to [`hang`], for as long as the result is kept.
fn make_pipe(path: &Path) -> File {
    mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR).unwrap();
    let without_blocking = OFlags::NONBLOCK.bits() as i32;
    File::options().read(true).write(true).custom_flags(without_blocking).open(path).unwrap()
}

/// From now on every write blocks, as on a hung disk.
fn hang(mut pipe: &File) {
    while pipe.write(&[0]).is_ok() {}
}

fn start(sandbox: &Sandbox, flags: &str) -> Process {
    let mut run = sandbox.start(&mut toy(sandbox, flags, ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    run
}

#[track_caller]
fn await_protection_on(sandbox: &Sandbox, count: usize) {
    let deadline = Instant::now() + FAILOVER_LIMIT;
    wait_until("the guest is protected again", || {
        let status = sandbox.status();
        assert!(Instant::now() < deadline, "{status}");
        (status["protected"] == true && status["nodes"].as_array().unwrap().len() == count).then_some(())
    });
}

/// Starts `spanvm metrics`, and returns it with its address.
pub fn serve_metrics(sandbox: &Sandbox, command: &mut Command) -> (Process, String) {
    let server = sandbox.start(command.args(["--address", "127.0.0.1:0"]));
    let address = wait_until("it listens", || {
        Some(server.stderr().split_once("http://")?.1.split_once("/metrics")?.0.to_owned())
    });
    (server, address)
}

fn page_with(address: &str, line: &str) -> String {
    wait_until(line, || Some(get(address, "/metrics")).filter(|page| page.contains(line)))
}

#[test]
fn losses_are_survived_while_another_nodes_folder_hangs() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::new(&sandbox);
    (0..5).for_each(|_| cluster.add(&sandbox, "127.0.0.1:0", ""));
    let folder = sandbox.path("server5");
    fs::create_dir(&folder).unwrap();
    let log = make_pipe(&folder.join("node.log"));
    cluster.add(&sandbox, "127.0.0.1:0", "");
    blank_disk(&sandbox);
    let mut run = start(&sandbox, &format!("{} --disk data.img", cluster.flags()));
    let record_name = format!("view-{}.json", protected_on(&sandbox, 6)[5]["id"]);

    // Every member records each view, by way of a draft.
    let view_record = wait_until("the view is recorded", || find(&folder, &record_name));
    let record = make_pipe(&view_record.with_extension("new"));
    [&log, &record].into_iter().for_each(hang);
    for left in [5, 4] {
        signal(cluster.nodes[left - 1].id(), Signal::KILL);
        await_protection_on(&sandbox, left);
    }
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 20), LIMIT);
    assert_progress_is_whole(&run.stdout());
}

fn find(folder: &Path, name: &str) -> Option<PathBuf> {
    let mut paths = fs::read_dir(folder).ok()?.flatten().map(|entry| entry.path());
    paths.find_map(|path| if path.ends_with(name) { Some(path) } else { find(&path, name) })
}

#[test]
fn no_alert_fires_in_a_failover_and_one_does_when_every_node_has_died() {
    let sandbox = Sandbox::new();
    let _run = start(&sandbox, "--nodes 6");
    let nodes = protected_on(&sandbox, 6);
    let (_server, address) = serve_metrics(&sandbox, &mut sandbox.spanvm("metrics"));
    for (failovers, victim) in (1..).zip(&nodes[..3]) {
        signal(pid(victim), Signal::KILL);
        wait_until("the loss is made good", || {
            let page = get(&address, "/metrics");
            assert!(
                !page.contains("spanvm_state{state=\"frozen\"} 1") && !page.contains("spanvm_lost 1.0"),
                "{page}"
            );
            let status = sandbox.status();
            assert_ne!(status["state"], "frozen", "{status}");
            let is_counted = page.contains(&format!("spanvm_failovers_total {failovers}"));
            (is_counted && page.contains("spanvm_protected 1.0")).then_some(())
        });
    }
    nodes[3..].iter().for_each(|node| signal(pid(node), Signal::KILL));
    page_with(&address, "spanvm_lost 1.0");
    let status = sandbox.status();
    assert!(
        status["state"] == "stopped" && status["lost"] == true && status["detail"].is_string(),
        "{status}"
    );
}

#[test]
fn metrics_of_a_cluster_tell_a_lost_guest_from_one_that_ended() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    let mut command = Command::new(program("spanvm"));
    let (_server, address) = serve_metrics(&sandbox, command.arg("metrics").args(cluster.flags().split(' ')));
    let run = start(&sandbox, &cluster.flags());
    page_with(&address, "spanvm_protected 1.0");
    signal(run.id(), Signal::TERM);
    run.finish(LIMIT);
    assert!(page_with(&address, "spanvm_state{state=\"stopped\"} 1").contains("spanvm_lost 0.0"));

    for has_client in [false, true] {
        let run = start(&sandbox, &cluster.flags());
        page_with(&address, "spanvm_protected 1.0");
        let client = has_client.then_some(run);
        // A firewall would look the same, until new nodes answer.
        cluster.nodes.clear();
        for _ in 0..10 {
            assert!(page_with(&address, "spanvm_state{state=\"frozen\"} 1").contains("spanvm_lost 0.0"));
            std::thread::sleep(Duration::from_millis(500));
        }
        let top = succeed(&sandbox, &mut spanvm(&format!("top {}", cluster.flags())));
        assert!(top.stdout.contains("frozen"), "{top}");
        cluster.restart(&sandbox);
        let is_lost = || page_with(&address, "spanvm_state{state=\"stopped\"} 1").contains("spanvm_lost 1.0");
        assert!(is_lost());
        // The client tells the new nodes that the guest is over.
        let client = client.unwrap_or_else(|| sandbox.start(&mut sandbox.spanvm("attach")));
        assert_eq!(client.finish(LIMIT).code, Some(125));
        std::thread::sleep(Duration::from_secs(3));
        assert!(is_lost(), "the alert has ended with the run");
    }
}
