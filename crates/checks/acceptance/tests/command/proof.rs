//! A client ends a run, or takes it over, only on a node's word or the user's force.

use std::net::TcpListener;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::cluster::Cluster;
use crate::disks::assert_lone_replica_has_flushed_writes;
use crate::members::leave_writer;
use crate::{
    ENDLESS, LIMIT, blank_disk, protected_on, read, refused, spanvm, start, strike_devices, succeed, toy,
    wait_until,
};

/// To the client, servers with no node look the same as a firewall.
#[test]
fn run_whose_nodes_refuse_every_call_is_ended_only_by_force() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let flags = cluster.flags();
    let mut run = sandbox.start(&mut toy(&sandbox, &flags, ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    drop((run, cluster));
    let before = read(&sandbox, "state/run.json");
    assert_eq!(sandbox.status()["state"], "frozen");
    assert!(succeed(&sandbox, &mut spanvm(&format!("status {flags}"))).stdout.starts_with("frozen"));
    refused(&sandbox, &mut spanvm(&format!("stop {flags}")), "may well run on");
    refused(&sandbox, &mut sandbox.spanvm("stop"), "stop --force");
    refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "still lives");
    assert_eq!(read(&sandbox, "state/run.json"), before);
    succeed(&sandbox, sandbox.spanvm("stop").arg("--force"));
    succeed(&sandbox, &mut toy(&sandbox, "", "test=hello"));
}

/// For all that the client can tell, the others have gone on without it. Then they die, which looks much the same.
#[test]
fn one_frozen_member_ends_a_run_only_by_force() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    let console = leave_writer(&sandbox, &cluster.flags());
    let tell_others = |what| cluster.nodes[1..].iter().for_each(|node| signal(node.id(), what));
    let says_frozen = || sandbox.status()["detail"].to_string().contains("The guest is frozen").then_some(());
    protected_on(&sandbox, 3);
    tell_others(Signal::STOP);
    wait_until("one says that it is frozen", says_frozen);
    let before = read(&sandbox, "state/run.json");
    for verb in ["stop", "recover-disk"] {
        refused(&sandbox, &mut sandbox.spanvm(verb), "stop --force");
    }
    assert_eq!(read(&sandbox, "state/run.json"), before);
    assert!(read(&sandbox, "data.img").bytes().all(|byte| byte == 0));
    tell_others(Signal::CONT);
    protected_on(&sandbox, 3);

    cluster.nodes.truncate(1);
    wait_until("one says that it is frozen", says_frozen);
    refused(&sandbox, &mut sandbox.spanvm("stop"), "stop --force");
    let finished = sandbox.start(sandbox.spanvm("stop").arg("--force")).finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("too few members"), "{finished}");
    assert_lone_replica_has_flushed_writes(&sandbox, &console);
}

/// The two that are missing may be all that is left of the guest, and run on behind a firewall.
#[test]
fn most_members_do_not_speak_for_two_that_the_guest_may_have_shrunk_to() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::new(&sandbox);
    (0..5).for_each(|_| cluster.add(&sandbox, "127.0.0.1:0", "--node-memory 128M"));
    let mut run = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    drop(run);
    cluster.nodes.clear();
    let (addresses, before) = (cluster.addresses.clone(), read(&sandbox, "state/run.json"));
    addresses[..3].iter().for_each(|address| cluster.add(&sandbox, address, "--node-memory 128M"));
    assert_eq!(sandbox.status()["state"], "frozen");
    refused(&sandbox, &mut sandbox.spanvm("stop"), "stop --force");
    assert_eq!(read(&sandbox, "state/run.json"), before);
    cluster.add(&sandbox, &addresses[3], "--node-memory 128M");
    assert_eq!(sandbox.status()["lost"], true);
}

/// Only nodes that were members to the last can tell a loss from a move to nodes that the client has never heard of.
#[test]
fn guest_that_has_moved_is_not_lost_on_the_word_of_nodes_that_were_drained_or_know_nothing() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    drop(run);
    let old = std::mem::take(&mut cluster.addresses);
    (0..3).for_each(|_| {
        cluster.add(&sandbox, "127.0.0.1:0", &format!("--node-memory 128M --peers {}", old[0]))
    });
    let new = cluster.flags();
    let is_protected_on = |count| {
        let status = succeed(&sandbox, &mut spanvm(&format!("status --json {new}"))).stdout;
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        (status["protected"] == true && status["nodes"].as_array().unwrap().len() == count).then_some(())
    };
    wait_until("three have joined", || is_protected_on(6));
    signal(cluster.nodes[0].id(), Signal::KILL);
    for (left, address) in [5, 4].into_iter().zip(&old[1..]) {
        wait_until("one has gone", || is_protected_on(left));
        succeed(&sandbox, &mut spanvm(&format!("drain {new} {address}")));
    }
    cluster.nodes.drain(1..3).for_each(|node| drop(node.finish(LIMIT)));
    assert_eq!(
        ["server1", "server2"].map(|it| read(&sandbox, &format!("{it}/past.json")).trim() == "[]"),
        [true; 2]
    );
    // They come back on their old folders, but cannot find the guest.
    let (_moved, before) = (std::mem::take(&mut cluster.nodes), read(&sandbox, "state/run.json"));
    for (rank, address) in old.iter().enumerate() {
        std::fs::remove_file(sandbox.path(&format!("server{rank}/peers.json"))).unwrap();
        cluster.add(&sandbox, address, "--node-memory 128M");
    }
    assert!(sandbox.status()["detail"].to_string().contains("may have moved"));
    for verb in ["stop", "attach"] {
        refused(&sandbox, &mut sandbox.spanvm(verb), "stop --force");
    }
    assert_eq!(read(&sandbox, "state/run.json"), before);
    succeed(&sandbox, sandbox.spanvm("stop").arg("--force"));
}

/// A node's note of a guest gives way to those of later guests, and its share does not.
#[test]
fn suspended_guest_is_not_taken_for_one_that_has_moved_once_its_nodes_have_forgotten_it() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    protected_on(&sandbox, 3);
    drop(run);
    succeed(&sandbox, &mut spanvm(&format!("suspend {}", cluster.flags())));
    cluster.nodes.clear();
    for rank in 0..3 {
        std::fs::write(sandbox.path(&format!("server{rank}/past.json")), "[]").unwrap();
    }
    cluster.restart(&sandbox);
    wait_until("it is called suspended", || (sandbox.status()["suspended"] == true).then_some(()));
    let finished = sandbox.start(&mut sandbox.spanvm("attach")).finish(LIMIT);
    assert!(finished.code == Some(75) && finished.stderr.contains("spanvm resume"), "{finished}");
}

/// The first client sleeps through the takeover and a failover, and wakes with an order to end the guest.
#[test]
fn client_that_was_displaced_fails_and_ends_nothing() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    cluster.add(&sandbox, "127.0.0.1:0", "--node-memory 128M");
    let mut first = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    first.wait_for("progress 1 ", LIMIT);
    signal(first.id(), Signal::STOP);
    succeed(&sandbox, Command::new("cp").args(["-a", "state", "backup"]));
    let mut second = sandbox.start(&mut spanvm("attach --state backup"));
    second.wait_for("progress", LIMIT);
    strike_devices(&sandbox, Signal::KILL);
    protected_on(&sandbox, 3);

    signal(first.id(), Signal::TERM);
    signal(first.id(), Signal::CONT);
    let finished = first.finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("another client"), "{finished}");
    let lines = first_line_number(&second.stdout()) + second.stdout().lines().count();
    second.wait_for(&format!("progress {} ", lines + 20), LIMIT);
}

fn first_line_number(console: &str) -> usize {
    console.lines().find_map(|line| line.strip_prefix("progress ")?.split(' ').next()?.parse().ok()).unwrap()
}

/// The guest is frozen when the client wakes, but has not been for long.
#[test]
fn pause_of_the_client_does_not_count_against_the_guest() {
    let sandbox = Sandbox::new();
    let job = "trap 'echo told >out/told; exit 3' TERM; echo ready; while :; do sleep 0.1 || :; done";
    let run = start(&sandbox, "--nodes 4 --cpus 2 --memory 256M --out result", job);
    let nodes = protected_on(&sandbox, 4);
    signal(run.id(), Signal::STOP);
    nodes.iter().for_each(|node| signal(crate::pid(node), Signal::STOP));
    sleep(Duration::from_secs(16));
    signal(run.id(), Signal::TERM);
    signal(run.id(), Signal::CONT);
    sleep(Duration::from_secs(4));
    nodes.iter().for_each(|node| signal(crate::pid(node), Signal::CONT));
    assert_eq!(run.finish(LIMIT).code, Some(3));
    assert_eq!(read(&sandbox, "result/told"), "told\n");
}

/// Every node takes its start, and they never hear each other.
#[test]
fn run_that_never_commits_is_called_off_and_leaves_its_folder_and_nodes_free() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::new(&sandbox);
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.4:0").unwrap());
    let addresses = listeners.map(|listener| listener.local_addr().unwrap());
    let routes = String::from_iter(addresses.map(|peer| format!(" --route {peer}=127.0.0.4:1")));
    addresses.iter().for_each(|address| cluster.add(&sandbox, &address.to_string(), &routes));
    blank_disk(&sandbox);
    let mut run = toy(&sandbox, &format!("{} --disk data.img", cluster.flags()), "test=disk rounds=3");
    let finished = sandbox.start(&mut run).finish(Duration::from_secs(120));
    assert!(finished.code == Some(125) && finished.stderr.contains("called off"), "{finished}");
    assert!(read(&sandbox, "data.img").bytes().all(|byte| byte == 0));
    succeed(&sandbox, &mut toy(&sandbox, &format!("--cluster {} --keys keys", addresses[0]), "test=hello"));
}

/// The test stands for a client that was stopped among the results, and then displaced.
#[test]
fn results_wait_while_another_client_writes_in_their_folder() {
    let sandbox = Sandbox::new();
    std::fs::create_dir(sandbox.path("result")).unwrap();
    let user = std::os::unix::fs::MetadataExt::uid(&sandbox.path("result").metadata().unwrap());
    let other = std::fs::File::create(sandbox.path(&format!("result/.spanvm-lock-{user}"))).unwrap();
    other.lock().unwrap();
    let run = start(&sandbox, "--out result", "echo 42 >out/answer; echo ready");
    let has_come = || sandbox.path("result/answer").exists();
    wait_until("it waits", || (has_come() || run.stderr().contains("has locked")).then_some(()));
    assert!(!has_come());
    drop(other);
    assert_eq!((run.finish(LIMIT).code, read(&sandbox, "result/answer").as_str()), (Some(0), "42\n"));
}
