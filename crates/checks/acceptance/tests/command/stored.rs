//! An operator's command takes no old disk for the newest, and one that fails gives no guest up.

use std::fs;

use spanvm_acceptance::{Process, Sandbox, Signal, signal};

use crate::cluster::Cluster;
use crate::members::{ENDLESS_WRITES, assert_flushed_writes_saved};
use crate::{
    LIMIT, blank_disk, exits, on_host, protected_on, read, refused, start, succeed, toy, wait_until,
};

fn start_writer(sandbox: &Sandbox, flags: &str) -> Process {
    blank_disk(sandbox);
    let mut run = sandbox.start(&mut toy(sandbox, &format!("{flags} --disk data.img"), ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    run
}

/// Returns what the guest has said.
fn suspend(sandbox: &Sandbox, client: Process) -> String {
    succeed(sandbox, &mut sandbox.spanvm("suspend"));
    let finished = client.finish(LIMIT);
    assert_eq!(finished.code, Some(75), "{finished}");
    finished.stdout
}

#[test]
fn stop_that_cannot_write_the_disk_back_leaves_the_snapshot() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    suspend(&sandbox, start_writer(&sandbox, &cluster.flags()));
    cluster.nodes.clear();
    exits(&sandbox, &mut sandbox.spanvm("stop"), 125);
    cluster.restart(&sandbox);
    sandbox.start(&mut sandbox.spanvm("resume")).wait_for("flushed version=", LIMIT);
}

#[test]
fn copy_from_before_the_suspension_is_not_resumed() {
    let sandbox = Sandbox::new();
    let mut run = start_writer(&sandbox, "--nodes 3");
    on_host(&sandbox, "mkdir backup; cp -a state/node0/disks/*/copy-* backup");
    run.wait_for(&format!("flushed version={}\n", run.stdout().lines().count() + 5), LIMIT);
    suspend(&sandbox, run);
    on_host(&sandbox, "cp -a backup/* state/node0/disks/*/");
    let mut resumed = sandbox.start(&mut sandbox.spanvm("resume"));
    resumed.wait_for("flushed version=", LIMIT);
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
    let finished = resumed.finish(LIMIT);
    assert!(finished.stderr.contains("not the one that its share was saved with"), "{finished}");
}

#[test]
fn live_members_prove_the_disk_when_two_servers_stay_away() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    (0..2).for_each(|_| cluster.add(&sandbox, "127.0.0.1:0", "--node-memory 128M"));
    let run = start_writer(&sandbox, &format!("{} --one-parity", cluster.flags()));
    protected_on(&sandbox, 5);
    signal(run.id(), Signal::HUP);
    let console = run.finish(LIMIT).stdout;
    cluster.nodes[2..4].iter().for_each(|node| signal(node.id(), Signal::STOP));
    cluster.nodes.drain(2..4);
    wait_until("the guest is frozen", || (sandbox.status()["state"] == "frozen").then_some(()));
    // The members find that out one by one.
    let recover = || sandbox.start(sandbox.spanvm("recover-disk").args(["--to", "copy"])).finish(LIMIT);
    let finished = wait_until("all know", || Some(recover()).filter(|it| !it.stderr.contains("still lives")));
    assert_eq!(finished.code, Some(0), "{finished}");
    succeed(&sandbox, sandbox.spanvm("stop").arg("--force"));
    assert_flushed_writes_saved(&sandbox, &console);
}

#[test]
fn guest_is_not_resumed_while_the_folder_for_its_results_is_elsewhere() {
    let sandbox = Sandbox::new();
    fs::create_dir(sandbox.path("project")).unwrap();
    let flags = "--nodes 3 --cpus 1 --memory 128M --out project/result";
    suspend(&sandbox, start(&sandbox, flags, "echo ready; read; echo done >out/answer"));
    fs::rename(sandbox.path("project"), sandbox.path("moved")).unwrap();
    let finished = sandbox.start(sandbox.spanvm("resume").arg("--moved")).finish(LIMIT);
    assert!(finished.code == Some(125) && !sandbox.path("project").exists(), "{finished}");
    fs::rename(sandbox.path("moved"), sandbox.path("project")).unwrap();
    let mut client = sandbox.start(&mut sandbox.spanvm("resume"));
    client.send(b"\n");
    assert_eq!(client.finish(LIMIT).code, Some(0));
    assert_eq!(read(&sandbox, "project/result/answer"), "done\n");
}

#[test]
fn only_force_cuts_the_power_of_another_builds_job() {
    let sandbox = Sandbox::new();
    let run = start(&sandbox, "--memory 128M", "echo ready; sleep 999");
    signal(run.id(), Signal::HUP);
    run.finish(LIMIT);
    on_host(&sandbox, r#"sed -Ei 's/"version": [0-9]+/"version": 1/' state/run.json"#);
    refused(&sandbox, &mut sandbox.spanvm("stop"), "another build");
    assert_eq!(sandbox.status()["state"], "running");
    succeed(&sandbox, sandbox.spanvm("stop").arg("--force"));
}

#[test]
fn refusal_of_a_stdin_with_no_record_says_where_the_rest_begins() {
    let sandbox = Sandbox::new();
    let mut run = start(&sandbox, "--nodes 3 --cpus 1 --memory 128M", "echo ready; cat");
    run.send(b"first\n");
    run.wait_for("first\n", LIMIT);
    suspend(&sandbox, run);
    // Format version 1 has none of these.
    on_host(&sandbox, "rm state/streams/stdin*");
    refused(&sandbox, &mut crate::spanvm("resume --state state"), "`tail -c +7`");
}
