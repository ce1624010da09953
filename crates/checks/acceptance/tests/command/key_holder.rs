//! The cluster's key is enough to look after its guest, and so is a service manager's SIGTERM.

use std::process::Command;

use spanvm_acceptance::{Sandbox, Signal, signal};
use spanvm_transport::{Keys, connect_client};

use crate::cluster::Cluster;
use crate::disks::assert_lone_replica_has_flushed_writes;
use crate::members::ENDLESS_WRITES;
use crate::{
    ENDLESS, LIMIT, assert_progress_is_whole, pid, protected_on, read, refused, spanvm, start,
    strike_devices, succeed,
};
use crate::{blank_disk, toy, wait_until, with_role};

const JOB: &str = "trap 'echo told >out/told; exit 3' TERM; echo ready; while :; do sleep 0.1 || :; done";

fn cluster_of(sandbox: &Sandbox, count: usize) -> Cluster {
    let mut cluster = Cluster::new(sandbox);
    (0..count).for_each(|_| cluster.add(sandbox, "127.0.0.1:0", "--node-memory 512M"));
    let file = format!("cluster = {:?}\nkeys = 'keys'", cluster.addresses);
    std::fs::write(sandbox.path("cluster.toml"), file).unwrap();
    cluster
}

fn by_file(verb: &str, words: &str) -> Command {
    spanvm(&format!("{verb} --config cluster.toml {words}"))
}

#[test]
fn cluster_file_alone_drains_profiles_visits_and_stops_after_a_node_is_lost() {
    let sandbox = Sandbox::new();
    let _cluster = cluster_of(&sandbox, 5);
    refused(&sandbox, &mut by_file("stop", ""), "not running");
    let run = start(&sandbox, "--config cluster.toml --cpus 2 --memory 256M --out result", JOB);
    let leaver = with_role(&protected_on(&sandbox, 5), "devices")["address"].as_str().unwrap().to_owned();
    succeed(&sandbox, &mut by_file("drain", &leaver));
    strike_devices(&sandbox, Signal::STOP);

    assert_eq!(succeed(&sandbox, &mut by_file("exec", "-- nproc")).stdout, "2\n");
    succeed(&sandbox, &mut by_file("cp", "/etc/hosts fetched"));
    assert!(succeed(&sandbox, &mut by_file("profile", "--seconds 1")).stdout.contains("2 vCPUs"));
    succeed(&sandbox, &mut by_file("stop", ""));
    assert_eq!(run.finish(LIMIT).code, Some(3));
    assert_eq!(read(&sandbox, "result/told"), "told\n");
}

#[test]
fn job_with_no_client_is_told_and_its_owner_finds_the_results_later() {
    let sandbox = Sandbox::new();
    let _cluster = cluster_of(&sandbox, 3);
    // It prints nothing, since `stop` does not discard output that no client has taken.
    let (flags, job) = ("--config cluster.toml --memory 256M --out result", format!("exec &>log; {JOB}"));
    let run = sandbox.start(&mut crate::script(&sandbox, flags, &job));
    let look = || sandbox.start(&mut by_file("exec", "-- grep -q ready log")).finish(LIMIT).code;
    wait_until("the job is ready", || (look() == Some(0)).then_some(()));
    signal(run.id(), Signal::KILL);
    assert!(succeed(&sandbox, &mut by_file("stop", "")).stderr.contains("no client"));
    assert!(succeed(&sandbox, &mut by_file("status", "")).stderr.contains("every node is idle"));

    let finished = sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT);
    assert!(finished.code == Some(143) && finished.stderr.contains("spanvm cp"), "{finished}");
    succeed(&sandbox, sandbox.spanvm("cp").args(["out", "result"]));
    assert_eq!(read(&sandbox, "result/told"), "told\n");
}

#[test]
fn job_that_cannot_end_without_its_shared_files_is_not_waited_for() {
    let sandbox = Sandbox::new();
    let _cluster = cluster_of(&sandbox, 3);
    let flags = "--config cluster.toml --memory 256M --share cluster.toml --out result";
    signal(start(&sandbox, flags, &format!("exec 3<cluster.toml; {JOB}")).id(), Signal::KILL);
    refused(&sandbox, &mut by_file("stop", ""), "needs its shared files");
    assert_eq!(sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT).code, Some(3));
    assert_eq!(read(&sandbox, "result/told"), "told\n");
}

#[test]
fn client_of_a_guest_that_was_stopped_from_elsewhere_says_so_and_ends() {
    let sandbox = Sandbox::new();
    let _cluster = cluster_of(&sandbox, 3);
    let mut run = sandbox.start(&mut toy(&sandbox, "--config cluster.toml", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    refused(&sandbox, &mut by_file("stop", "--state mistyped"), "holds no run");
    succeed(&sandbox, &mut by_file("stop", ""));
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(143) && finished.stderr.contains("stopped from elsewhere"), "{finished}");
}

#[test]
fn sigterm_drains_a_node_even_during_a_failover_and_ends_one_that_cannot_be_drained() {
    let sandbox = Sandbox::new();
    let mut cluster = cluster_of(&sandbox, 5);
    let mut run = sandbox.start(&mut toy(&sandbox, "--config cluster.toml", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    protected_on(&sandbox, 5);
    let (lost, stopped) = (cluster.nodes.remove(0), cluster.nodes.remove(0));
    signal(lost.id(), Signal::KILL);
    signal(stopped.id(), Signal::TERM);
    assert_eq!(stopped.finish(LIMIT).code, Some(0));
    let nodes = protected_on(&sandbox, 3);
    assert_eq!(sandbox.status()["failovers"], 1);

    signal(pid(&nodes[0]), Signal::TERM);
    wait_until("it has left as by a crash", || (sandbox.status()["failovers"] == 2).then_some(()));
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 20), LIMIT);
    signal(run.id(), Signal::TERM);
    assert_progress_is_whole(&run.finish(LIMIT).stdout);
}

#[test]
fn client_ends_when_a_node_that_the_guest_cannot_spare_has_been_restarted() {
    let sandbox = Sandbox::new();
    let mut cluster = cluster_of(&sandbox, 4);
    let mut run = sandbox.start(&mut toy(&sandbox, "--config cluster.toml", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    protected_on(&sandbox, 4);
    let _survivors = cluster.nodes.split_off(2);
    cluster.addresses.truncate(2);
    for kind in [Signal::STOP, Signal::KILL] {
        cluster.nodes.iter().for_each(|node| signal(node.id(), kind));
    }
    cluster.nodes.clear();
    cluster.restart(&sandbox);
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("lost for good"), "{finished}");
}

#[test]
fn node_that_is_told_to_stop_stays_until_the_only_copy_has_been_read() {
    let sandbox = Sandbox::new();
    let mut cluster = cluster_of(&sandbox, 3);
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--config cluster.toml --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    signal(run.id(), Signal::KILL);
    let console = run.finish(LIMIT).stdout;
    succeed(&sandbox, &mut by_file("stop", ""));
    let holder = cluster.nodes.remove(0);
    cluster.nodes.iter().for_each(|node| signal(node.id(), Signal::KILL));
    signal(holder.id(), Signal::TERM);
    wait_until("it says why it stays", || holder.stderr().contains("waiting for a client").then_some(()));

    assert_lone_replica_has_flushed_writes(&sandbox, &console);
}

#[test]
fn node_that_was_told_to_stop_before_its_guest_ended_stays_for_the_only_copy_too() {
    let sandbox = Sandbox::new();
    let mut cluster = cluster_of(&sandbox, 3);
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--config cluster.toml --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    let holder = cluster.nodes.remove(0);
    cluster.nodes.iter().for_each(|node| signal(node.id(), Signal::KILL));
    wait_until("the user was told", || run.stderr().contains("frozen").then_some(()));
    signal(holder.id(), Signal::TERM);
    wait_until("it has heard", || holder.stderr().contains("told to stop").then_some(()));
    assert_eq!(sandbox.start(sandbox.spanvm("stop").arg("--force")).finish(LIMIT).code, Some(125));
    assert_lone_replica_has_flushed_writes(&sandbox, &run.finish(LIMIT).stdout);
    succeed(&sandbox, sandbox.spanvm("rm").arg("--force"));
    assert_eq!(holder.finish(LIMIT).code, Some(0));
}

#[test]
fn node_probes_a_silent_client_to_see_whether_its_machine_has_gone() {
    const KEEPALIVE_TIMER: &str = "02:";
    let sandbox = Sandbox::new();
    let cluster = cluster_of(&sandbox, 1);
    let keys = Keys::load(&sandbox.path("keys/cluster.key")).unwrap();
    let client = connect_client(cluster.addresses[0].parse().unwrap(), &keys, LIMIT).unwrap();
    let port = format!(":{:04X}", client.socket().local_addr().unwrap().port());
    wait_until("the node's socket has the timer", || {
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let mut rows = sockets.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        rows.any(|row| row[2].ends_with(&port) && row[5].starts_with(KEEPALIVE_TIMER)).then_some(())
    });
}
