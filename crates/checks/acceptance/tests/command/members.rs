//! Nodes come and go, and the user is told.

use std::fs;
use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;
use spanvm_acceptance::{Process, Sandbox, Signal, signal};

use crate::{ENDLESS, LIMIT, assert_progress_is_whole, blank_disk, pid, protected_on, refused, succeed, toy};
use crate::{wait_until, with_role};

pub const ENDLESS_WRITES: &str = "test=disk seconds=100000 announce=1";

/// Leaves a guest that writes to its disk for ever, with no client. Returns its console so far.
pub fn leave_writer(sandbox: &Sandbox, flags: &str) -> String {
    blank_disk(sandbox);
    let mut run = sandbox.start(&mut toy(sandbox, &format!("{flags} --disk data.img"), ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    signal(run.id(), Signal::KILL);
    run.finish(LIMIT).stdout
}

fn start(sandbox: &Sandbox, nodes: usize) -> (Process, Vec<Value>) {
    let mut run = sandbox.start(&mut toy(sandbox, &format!("--nodes {nodes}"), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    (run, protected_on(sandbox, nodes))
}

/// Sees the guest make progress, stops it, and returns what the client told the user.
fn stop(sandbox: &Sandbox, mut run: Process) -> String {
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 50), LIMIT);
    signal(run.id(), Signal::TERM);
    let finished = run.finish(LIMIT);
    assert_progress_is_whole(&finished.stdout);
    assert_eq!(sandbox.processes(), [0; 0]);
    finished.stderr
}

/// Waits until a node has gone and the guest is protected on so many.
fn protected_without(sandbox: &Sandbox, gone: &Value, count: usize) -> Vec<Value> {
    let is_without = |nodes: &Vec<Value>| nodes.iter().all(|node| node["id"] != gone["id"]);
    wait_until("the node has left", || Some(protected_on(sandbox, count)).filter(is_without))
}

fn wait_until_dead(sandbox: &Sandbox, node: &Value) {
    wait_until("the process has gone", || (!sandbox.processes().contains(&pid(node))).then_some(()));
}

#[test]
fn node_is_added_and_another_drained_with_no_rollback() {
    let sandbox = Sandbox::new();
    let (run, nodes) = start(&sandbox, 3);
    let leaver = with_role(&nodes, "devices");
    let mut drain = sandbox.spanvm("drain");
    refused(&sandbox, drain.arg(leaver["id"].to_string()), "add a node first");
    refused(&sandbox, sandbox.spanvm("drain").arg("127.0.0.1:1"), "not a member");
    let added: u64 = succeed(&sandbox, &mut sandbox.spanvm("add-node")).last_line().parse().unwrap();
    succeed(&sandbox, &mut drain);
    assert!(protected_without(&sandbox, leaver, 3).iter().any(|node| node["id"] == added));
    wait_until_dead(&sandbox, leaver);
    let told = stop(&sandbox, run);
    assert!(!told.contains("rolled back"), "{told}");
}

#[test]
fn restarted_node_joins_by_itself_whatever_its_folder_holds() {
    let sandbox = Sandbox::new();
    let (run, mut nodes) = start(&sandbox, 3);
    let mut restarted = Vec::new();
    for keeps_folder in [true, false] {
        let victim = with_role(&nodes, "devices").clone();
        let line = fs::read_to_string(format!("/proc/{}/cmdline", pid(&victim))).unwrap();
        let words: Vec<_> = line.trim_end_matches('\0').split('\0').collect();
        signal(pid(&victim), Signal::KILL);
        wait_until_dead(&sandbox, &victim);
        if !keeps_folder {
            fs::remove_dir_all(words.iter().skip_while(|&&word| word != "--state").nth(1).unwrap()).unwrap();
        }
        restarted.push(sandbox.start(Command::new(words[0]).args(&words[1..])));
        nodes = protected_without(&sandbox, &victim, 3);
    }
    let told = stop(&sandbox, run);
    assert_eq!(told.matches("rolled back").count(), 2, "{told}");
}

#[test]
fn node_that_wakes_after_being_dropped_comes_back_as_a_new_member() {
    let sandbox = Sandbox::new();
    let (run, nodes) = start(&sandbox, 4);
    let sleeper = with_role(&nodes, "devices");
    signal(pid(sleeper), Signal::STOP);
    protected_without(&sandbox, sleeper, 3);
    signal(pid(sleeper), Signal::CONT);
    assert!(protected_without(&sandbox, sleeper, 4).iter().any(|node| pid(node) == pid(sleeper)));
    let told = stop(&sandbox, run);
    assert!(told.contains(&sleeper["id"].to_string()), "{told}");
}

#[test]
fn two_silent_nodes_freeze_the_guest_until_they_return() {
    let sandbox = Sandbox::new();
    let (run, nodes) = start(&sandbox, 4);
    nodes[..2].iter().for_each(|node| signal(pid(node), Signal::STOP));
    let status =
        wait_until("the guest froze", || Some(sandbox.status()).filter(|now| now["state"] == "frozen"));
    assert!(status["protected"] == false && status["detail"].is_string(), "{status}");
    wait_until("the user was told", || run.stderr().contains("frozen").then_some(()));
    nodes[..2].iter().for_each(|node| signal(pid(node), Signal::CONT));
    let told = stop(&sandbox, run);
    assert!(told.contains("running again"), "{told}");
}

/// Starts a guest whose stripes are 3+2, and waits until it survives two losses.
fn start_with_second_parity(sandbox: &Sandbox, flags: &str) -> (Process, Vec<Value>) {
    let flags = format!("--nodes 5 --node-memory 32M --second-parity {flags}");
    let mut run = sandbox.start(&mut toy(sandbox, &flags, ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    (run, nodes_that_survive_two(sandbox))
}

fn nodes_that_survive_two(sandbox: &Sandbox) -> Vec<Value> {
    let status = wait_until("it survives two", || Some(sandbox.status()).filter(|now| now["survives"] == 2));
    status["nodes"].as_array().unwrap().clone()
}

#[test]
fn guest_with_a_second_parity_goes_on_without_two_nodes_once_they_are_evicted() {
    let sandbox = Sandbox::new();
    let (run, nodes) = start_with_second_parity(&sandbox, "");
    let mut evict = sandbox.spanvm("evict");
    refused(&sandbox, evict.args(nodes[..2].iter().map(|node| node["id"].to_string())), "it is running");
    nodes[..2].iter().for_each(|node| signal(pid(node), Signal::KILL));
    let is_advised = |now: &Value| now["detail"].as_str().is_some_and(|it| it.contains("spanvm evict"));
    let status = wait_until("the guest froze", || Some(sandbox.status()).filter(is_advised));
    assert!(status["state"] == "frozen" && status["survives"] == 0, "{status}");
    succeed(&sandbox, &mut evict);
    protected_on(&sandbox, 3);
    stop(&sandbox, run);
}

#[test]
fn second_parity_and_evict_after_outlive_a_suspension() {
    let sandbox = Sandbox::new();
    let (run, _) = start_with_second_parity(&sandbox, "--evict-after 4");
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    let before = run.finish(LIMIT).stdout;
    let mut run = sandbox.start(&mut sandbox.spanvm("resume"));
    nodes_that_survive_two(&sandbox)[1..3].iter().for_each(|node| signal(pid(node), Signal::KILL));
    protected_on(&sandbox, 3);
    run.wait_for(&format!("progress {} ", before.lines().count() + run.stdout().lines().count() + 50), LIMIT);
    signal(run.id(), Signal::TERM);
    assert_progress_is_whole(&(before + &run.finish(LIMIT).stdout));
}

#[test]
fn memory_outlives_two_losses_at_once_and_then_one_in_the_repair_of_another() {
    let sandbox = Sandbox::new();
    let flags = "--nodes 7 --cpus 2 --memory 256M --node-memory 192M --second-parity --evict-after 4";
    let job = "head -c 24M /dev/urandom >/dev/shm/data; md5sum /dev/shm/data >/dev/shm/sum; echo ready
               for ((n = 1; ; n++)); do md5sum --quiet -c /dev/shm/sum; echo checked $n; done";
    let mut run = crate::start(&sandbox, flags, job);
    let lose_devices_and = |others: usize, survives: u64, members: usize| {
        let is_due = |now: &Value| {
            now["survives"].as_u64() >= Some(survives) && now["nodes"].as_array().unwrap().len() == members
        };
        let status = wait_until("it survives that", || Some(sandbox.status()).filter(is_due));
        let mut nodes = status["nodes"].as_array().unwrap().clone();
        nodes.sort_by_key(|node| !crate::has_role(node, "devices"));
        nodes[..=others].iter().for_each(|node| signal(pid(node), Signal::KILL));
    };
    lose_devices_and(1, 2, 7);
    lose_devices_and(0, 2, 5);
    lose_devices_and(0, 1, 4);
    protected_on(&sandbox, 3);
    run.wait_for(&format!("checked {}\n", run.stdout().lines().count() + 2), LIMIT);
}

#[test]
fn two_nodes_count_as_gone_once_new_processes_have_their_addresses() {
    let sandbox = Sandbox::new();
    let (run, nodes) = start_with_second_parity(&sandbox, "");
    let victims = [&nodes[0], &nodes[3]];
    let lines = victims.map(|victim| fs::read_to_string(format!("/proc/{}/cmdline", pid(victim))).unwrap());
    victims.iter().for_each(|victim| signal(pid(victim), Signal::KILL));
    victims.iter().for_each(|victim| wait_until_dead(&sandbox, victim));
    let _restarted = lines.map(|line| {
        let words: Vec<_> = line.trim_end_matches('\0').split('\0').collect();
        sandbox.start(Command::new(words[0]).args(&words[1..]))
    });
    victims.iter().for_each(|victim| _ = protected_without(&sandbox, victim, 5));
    nodes_that_survive_two(&sandbox);
    stop(&sandbox, run);
}

#[test]
fn second_parity_is_refused_where_it_cannot_be_kept() {
    let sandbox = Sandbox::new();
    refused(&sandbox, &mut toy(&sandbox, "--nodes 2 --second-parity", ENDLESS), "three nodes");
    refused(
        &sandbox,
        &mut toy(&sandbox, "--nodes 5 --node-memory 22M --node-disk 0 --second-parity", ENDLESS),
        "does not fit",
    );
}

#[test]
fn loss_of_a_node_ends_a_guest_without_protection() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 3 --no-protect", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    signal(pid(&sandbox.status()["nodes"][2]), Signal::KILL);
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("without protection"), "{finished}");
    assert_eq!(sandbox.processes(), [0; 0]);
}

/// Checks that every block of the toy's `disk` program is at least at the last version that it announced.
pub fn assert_flushed_writes_saved(sandbox: &Sandbox, console: &str) {
    let whole_lines = &console[..console.rfind('\n').unwrap()];
    let flushed: u64 = whole_lines.rsplit_once("flushed version=").unwrap().1.trim().parse().unwrap();
    for (number, block) in (0u64..64).zip(fs::read(sandbox.path("data.img")).unwrap().chunks(4096)) {
        let word = |i: usize| u64::from_le_bytes(block[8 * i..][..8].try_into().unwrap());
        assert!(
            word(0) == number && word(1) >= flushed,
            "block {number} has version {}, not {flushed}",
            word(1)
        );
    }
}

#[test]
fn disk_is_recovered_after_every_node_is_lost() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4 --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    refused(&sandbox, &mut sandbox.spanvm("recover-disk"), "still lives");
    // This leaves a stale copy in the first node's folder.
    let first = with_role(&protected_on(&sandbox, 4), "devices").clone();
    signal(pid(&first), Signal::KILL);
    let nodes = protected_without(&sandbox, &first, 3);
    run.wait_for(&format!("flushed version={}\n", run.stdout().lines().count() + 3), LIMIT);
    signal(run.id(), Signal::KILL);
    nodes.iter().for_each(|node| signal(pid(node), Signal::KILL));
    let console = run.finish(LIMIT).stdout;
    nodes.iter().for_each(|node| wait_until_dead(&sandbox, node));

    refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "recover-disk");
    succeed(&sandbox, &mut sandbox.spanvm("recover-disk"));
    assert_flushed_writes_saved(&sandbox, &console);
}

#[test]
fn giving_up_on_a_frozen_guest_saves_its_disk() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4 --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    protected_on(&sandbox, 4)[..2].iter().for_each(|node| signal(pid(node), Signal::KILL));
    wait_until("the user was told", || run.stderr().contains("frozen").then_some(()));
    signal(run.id(), Signal::INT);
    assert_flushed_writes_saved(&sandbox, &run.finish(LIMIT).stdout);
}

#[test]
fn full_disk_under_one_replica_is_explained_and_loses_nothing() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4 --disk data.img", ENDLESS_WRITES));
    run.wait_for("flushed version=3\n", LIMIT);
    let full = with_role(&protected_on(&sandbox, 4), "devices").clone();
    let limit = Rlimit { current: Some(64 << 10), maximum: Some(64 << 10) };
    prlimit(Pid::from_raw(pid(&full) as i32), Resource::Fsize, limit).unwrap();

    wait_until("the three others keep the disks", || {
        let nodes = protected_on(&sandbox, 4);
        nodes.iter().all(|node| crate::has_role(node, "disk") == (node["id"] != full["id"])).then_some(())
    });
    assert_eq!(sandbox.status()["failovers"], 0);
    run.wait_for(&format!("flushed version={}\n", run.stdout().lines().count() + 3), LIMIT);
    signal(run.id(), Signal::INT);
    let finished = run.finish(LIMIT);
    assert!(finished.stderr.contains("File too large"), "{finished}");
    assert_eq!(sandbox.processes(), [0; 0]);
    assert_flushed_writes_saved(&sandbox, &finished.stdout);
}
