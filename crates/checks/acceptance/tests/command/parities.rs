//! How many parities a guest gets, and a second one that is kept on disk.

use std::fs;
use std::io::Write;
use std::process::Command;

use serde_json::Value;
use spanvm_acceptance::{Process, Sandbox, Signal, program, signal};

use crate::room::{nameless_file, plan};
use crate::{ENDLESS, LIMIT, pid, protected_on, refused, succeed, toy, wait_until};

#[test]
fn full_size_guest_survives_two_losses_on_ten_servers_of_192_gib() {
    let flags = "--cpus 384 --memory 1536G --nodes 10 --server-memory 192G --server-cores 48";
    let (code, plan) = plan(&Sandbox::new(), flags);
    assert!(
        code == Some(0) && plan["start"]["survives"] == 2 && plan["after_loss"]["survives"] == 2,
        "{plan}"
    );
    assert!((57..=63).contains(&(plan["start"]["parity_log_bytes"].as_u64().unwrap() >> 30)), "{plan}");
}

#[test]
fn second_parity_is_kept_wherever_it_fits_and_five_nodes_do_without_only_if_told_to() {
    let sandbox = Sandbox::new();
    let kept = |flags: &str| {
        let start = &plan(&sandbox, &format!("--memory 4G {flags}")).1["start"];
        start["parities"].as_u64().map(|parities| (parities, start["parity_log_bytes"] != 0))
    };
    assert_eq!(kept("--nodes 3 --node-memory 9G"), Some((2, false)));
    assert_eq!(kept("--nodes 3 --node-memory 4G"), Some((1, false)));
    assert_eq!(kept("--nodes 3 --node-memory 4G --second-parity"), Some((2, true)));
    assert_eq!(kept("--nodes 4 --node-memory 2G"), Some((2, true)));
    let tight = |flags: &str| kept(format!("--nodes 10 --node-memory 544M {flags}").trim_end());
    assert_eq!(tight(""), Some((2, true)));
    assert_eq!(tight("--one-parity"), Some((1, false)));
    assert_eq!(tight("--server-disk 700M"), Some((2, true)));
    for flags in ["--node-disk 0", "--server-disk 150M"] {
        let (code, answer) = plan(&sandbox, &format!("--memory 4G --nodes 10 --node-memory 544M {flags}"));
        assert!(code == Some(1) && answer["refusal"].as_str().unwrap().contains("--one-parity"), "{answer}");
        assert_eq!(tight(&format!("{flags} --one-parity")), Some((1, false)), "{flags}");
    }
    assert_eq!(tight("--node-disk 0 --second-parity"), None);
}

#[test]
fn plan_says_when_output_would_wait_for_the_repair() {
    let sandbox = Sandbox::new();
    let waits = |flag: &str| {
        let mut command = Command::new(program("spanvm"));
        command.args("plan --memory 4G --nodes 5 --node-memory 2G".split(' ')).arg(flag);
        sandbox.start(&mut command).finish(LIMIT).stdout.contains("disk writes wait that long")
    };
    assert!(waits("--one-parity") && !waits("--second-parity"));
}

#[test]
fn run_on_five_nodes_takes_one_parity_only_if_told_to_and_says_what_that_costs() {
    let (sandbox, flags) = (Sandbox::new(), "--nodes 5 --node-memory 22M --node-disk 0");
    refused(&sandbox, &mut toy(&sandbox, flags, "test=hello"), "--one-parity");
    let told =
        sandbox.start(&mut toy(&sandbox, &format!("{flags} --one-parity"), "test=hello")).finish(LIMIT);
    assert!(told.code == Some(0) && told.stderr.contains("holds output back"), "{told}");
}

#[test]
fn guest_that_grows_to_five_nodes_after_a_suspension_then_survives_two_losses() {
    let sandbox = Sandbox::new();
    let run = start_on(&sandbox, 3);
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    run.finish(LIMIT);
    let run = sandbox.start(&mut sandbox.spanvm("resume"));
    protected_on(&sandbox, 3);
    (0..2).for_each(|_| _ = succeed(&sandbox, &mut sandbox.spanvm("add-node")));
    lose_two_and_check_memory(&sandbox, run);
}

#[test]
fn half_of_the_nodes_cannot_be_evicted() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 6", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    let half = Vec::from_iter(protected_on(&sandbox, 6)[..3].iter().map(|node| node["id"].to_string()));
    refused(&sandbox, sandbox.spanvm("evict").args(half), "a majority must be left");
}

fn start_with_parity_on_disk(sandbox: &Sandbox) -> Process {
    start_on(sandbox, 5)
}

/// A round is eight lines, and rewrites and checks 16 MiB.
fn start_on(sandbox: &Sandbox, nodes: usize) -> Process {
    let flags = format!("--nodes {nodes} --cpus 2 --node-memory 40M --evict-after 4");
    let program = "test=memory rounds=3 bytes=8M progress=1024 seconds=100000";
    let mut run = sandbox.start(&mut toy(sandbox, &flags, program));
    run.wait_for("progress 16 ", LIMIT);
    run
}

fn nodes_that_survive_two(sandbox: &Sandbox) -> Vec<Value> {
    let is_whole = |now: &Value| now["survives"] == 2 && now["protected"] == true;
    let status = wait_until("it survives two", || Some(sandbox.status()).filter(is_whole));
    status["nodes"].as_array().unwrap().clone()
}

fn logged_bytes(node: &Value) -> u64 {
    let bytes = || fs::metadata(nameless_file(node, "parity")).unwrap().len();
    wait_until("some parity is on disk", || Some(bytes()).filter(|&bytes| bytes > 0))
}

fn lose_two_and_check_memory(sandbox: &Sandbox, run: Process) {
    let nodes = nodes_that_survive_two(sandbox);
    nodes[2..].iter().for_each(|node| _ = logged_bytes(node));
    nodes[..2].iter().for_each(|node| signal(pid(node), Signal::KILL));
    protected_on(sandbox, 3);
    let lines = run.stdout().lines().count();
    wait_until("the guest has checked its memory", || {
        (run.stdout().lines().count() > lines + 24).then_some(())
    });
    signal(run.id(), Signal::TERM);
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(143) && !finished.stdout.contains("WRONG"), "{finished}");
}

#[test]
fn parity_on_disk_outlives_a_suspension_and_then_makes_up_for_two_nodes() {
    let sandbox = Sandbox::new();
    let run = start_with_parity_on_disk(&sandbox);
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    run.finish(LIMIT);
    lose_two_and_check_memory(&sandbox, sandbox.start(&mut sandbox.spanvm("resume")));
}

#[test]
fn damaged_parity_on_disk_is_given_up_and_made_anew_while_its_node_stays() {
    let sandbox = Sandbox::new();
    let run = start_with_parity_on_disk(&sandbox);
    let victim = &nodes_that_survive_two(&sandbox)[4];
    let junk = vec![0x5a; logged_bytes(victim) as usize];
    fs::File::options().write(true).open(nameless_file(victim, "parity")).unwrap().write_all(&junk).unwrap();
    wait_until("the user was told", || run.stderr().contains("second parity is given up").then_some(()));
    lose_two_and_check_memory(&sandbox, run);
}
