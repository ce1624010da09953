//! `spanvm profile`. What a second of samples holds depends on the machine, so these look until they have seen it.

use std::time::Instant;

use serde_json::Value;
use spanvm_acceptance::{Process, Sandbox, Signal, signal};

use crate::{
    ENDLESS, LIMIT, assert_progress_is_whole, pid, protected_on, refused, script, succeed, toy, wait_until,
};

fn profile(sandbox: &Sandbox) -> Value {
    let finished = succeed(sandbox, sandbox.spanvm("profile").args(["--seconds=1", "--rows=1000", "--json"]));
    serde_json::from_str(&finished.stdout).unwrap()
}

fn names<'a>(profile: &'a Value, list: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    profile[list].as_array().unwrap().iter().map(|row| row["name"].as_str().unwrap())
}

fn nanos(cost: &Value) -> u64 {
    cost["nanos"].as_object().unwrap().values().map(|nanos| nanos.as_u64().unwrap()).sum()
}

fn start_toy(sandbox: &Sandbox, flags: &str, program: &str) -> Process {
    let mut run = sandbox.start(&mut toy(sandbox, flags, program));
    run.wait_for("\n", LIMIT);
    run
}

#[test]
fn all_of_every_vcpus_time_is_accounted_for_once() {
    let sandbox = Sandbox::new();
    let _run = start_toy(&sandbox, "--nodes 2 --cpus 5", ENDLESS);
    wait_until("each vCPU has a whole second", || {
        let (began, profile) = (Instant::now(), profile(&sandbox));
        let times: Vec<u64> = profile["vcpus"].as_object().unwrap().values().map(nanos).collect();
        assert!(times.iter().all(|&time| u128::from(time) <= began.elapsed().as_nanos()), "{profile}");
        assert_eq!(times.iter().sum::<u64>(), nanos(&profile));
        (times.len() == 5 && times.iter().all(|&time| time >= 1_000_000_000)).then_some(())
    });
}

#[test]
fn flame_graph_is_drawn_after_the_loss_of_a_node() {
    let sandbox = Sandbox::new();
    let _run = start_toy(&sandbox, "--nodes 4", "test=counter method=atomic rounds=1000000000000");
    signal(pid(&protected_on(&sandbox, 4)[0]), Signal::KILL);
    protected_on(&sandbox, 3);
    wait_until("the counter's function has a box", || {
        succeed(&sandbox, sandbox.spanvm("profile").args(["--seconds=1", "--flame-graph=flame.svg"]));
        crate::read(&sandbox, "flame.svg").contains("<title>add_atomically: ").then_some(())
    });
}

#[test]
fn contended_counter_is_the_hottest_page_and_is_named_with_its_instruction() {
    let sandbox = Sandbox::new();
    // On a busy host the nodes may gather the vCPUs, and then nothing is missed.
    let mut counter = toy(&sandbox, "--nodes 2", "test=counter method=atomic rounds=1000000000000");
    let mut run = sandbox.start(counter.env("SPANVM_WITHOUT", "gathering"));
    run.wait_for("\n", LIMIT);
    wait_until("the counter is blamed", || {
        let hottest = &profile(&sandbox)["pages"][0];
        let is_named =
            hottest["missed_by"]["symbol"] == "add_atomically" && hottest["data"]["file"] == "kernel";
        (is_named && hottest["lines"] == 1 && hottest["misses"]["write"].as_u64() > Some(0)).then_some(())
    });
    let text = succeed(&sandbox, sandbox.spanvm("profile").arg("--seconds=1")).stdout;
    assert!(text.starts_with("2 vCPUs on 2 nodes") && text.contains("what, and who misses it"), "{text}");
}

#[test]
fn stripped_programs_their_libraries_and_the_kernel_are_named() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut script(&sandbox, "", "echo ready; while :; do : >/dev/null; done"));
    run.wait_for("ready", LIMIT);
    let mut unseen = vec!["bash  execute_command_internal", "libc.so.6  malloc", "kernel  path_openat"];
    wait_until("each function has been seen", || {
        let profile = profile(&sandbox);
        unseen.retain(|&wanted| names(&profile, "functions").all(|name| name != wanted));
        unseen.is_empty().then_some(())
    });
}

#[test]
fn guest_that_loses_a_node_while_it_is_profiled_is_none_the_worse() {
    let sandbox = Sandbox::new();
    let mut run = start_toy(&sandbox, "--nodes 4", ENDLESS);
    let nodes = protected_on(&sandbox, 4);
    let long = sandbox.start(sandbox.spanvm("profile").arg("--seconds=100000"));
    profile(&sandbox);
    signal(pid(&nodes[1]), Signal::KILL);
    protected_on(&sandbox, 3);
    let lines = run.stdout().lines().count();
    run.wait_for(&format!("progress {} ", lines + 10), LIMIT);
    assert_progress_is_whole(&run.stdout());

    signal(run.id(), Signal::TERM);
    run.finish(LIMIT);
    let finished = long.finish(LIMIT);
    assert!(finished.code == Some(0) && finished.stderr.contains("the guest ended"), "{finished}");
    refused(&sandbox, &mut sandbox.spanvm("profile"), "not running");
}
