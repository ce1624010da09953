//! What fits where: `spanvm plan`, guests that live partly on disk, and machines that are too small.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use spanvm_acceptance::{Sandbox, Signal, program, signal};

use crate::{LIMIT, linux, pid, protected_on, refused, succeed, toy};

const GIB: u64 = 1 << 30;

pub fn plan(sandbox: &Sandbox, flags: &str) -> (Option<i32>, Value) {
    let mut command = Command::new(program("spanvm"));
    let finished = sandbox.start(command.args(["plan", "--json"]).args(flags.split(' '))).finish(LIMIT);
    (finished.code, serde_json::from_str(&finished.stdout).unwrap_or_else(|_| panic!("{finished}")))
}

#[test]
fn the_full_size_guest_needs_ten_servers_to_stay_in_ram() {
    let sandbox = Sandbox::new();
    let on = |nodes: u32, more: &str| {
        plan(&sandbox, &format!("--cpus 384 --memory 1536G --node-memory 184G --nodes {nodes}{more}"))
    };
    let (code, ten) = on(10, "");
    assert!(code == Some(0) && ten["start"]["in_ram_bytes"] == 174 * GIB, "{ten}");
    assert!(ten["after_loss"]["nodes"] == 9 && ten["after_loss"]["on_disk_bytes"] != 0, "{ten}");
    for nodes in [8, 9] {
        let (code, plan) = on(nodes, "");
        assert!(code == Some(1) && plan["start"]["on_disk_bytes"] != 0, "{plan}");
        assert!(plan["start"]["protected"] == true && plan["after_loss"]["protected"] == true, "{plan}");
    }
    let (code, seven) = on(7, "");
    assert!(code == Some(1) && seven["refusal"].is_string(), "{seven}");
    assert!(on(7, " --node-disk 200G").1["refusal"].as_str().unwrap().contains("--one-parity"));
    assert!(on(7, " --node-disk 200G --one-parity").1["refusal"].is_null());
    assert!(on(7, " --node-disk 300G").1["start"]["survives"] == 2);
    assert!(on(9, " --no-protect").1["after_loss"].is_null());
    let seconds = |plan: &Value| plan["after_loss"]["rebuild_seconds"].as_f64().unwrap();
    assert!((seconds(&ten) / seconds(&on(10, " --link-gbit 100").1) - 4.0).abs() < 1e-9);
}

#[test]
fn plan_tells_the_truth_about_a_server_that_shows_188_gib() {
    let sandbox = Sandbox::new();
    let on = |flags: &str| {
        plan(&sandbox, &format!("--cpus 384 --memory 1536G --server-memory 188G --server-cores 48 {flags}"))
    };
    let (code, default) = on("--nodes 10");
    assert!(code == Some(1) && default["fits_servers"] == true && default["start"]["on_disk_bytes"] != 0);
    assert!(default["remedy"]["nodes"] == 11 && on("--nodes 11").0 == Some(0), "{default}");
    let budget_gib = default["remedy"]["server"]["budget_bytes"].as_u64().unwrap() / GIB;
    let (code, forced) = on(&format!("--nodes 10 --node-memory {budget_gib}G"));
    assert!(code == Some(1) && forced["fits_protected_in_ram"] == true && forced["fits_servers"] == false);
}

#[test]
fn plan_says_what_share_of_the_guest_a_node_can_cache() {
    let sandbox = Sandbox::new();
    let cache = |flags: &str| plan(&sandbox, flags).1["cache"].clone();
    let full = cache("--cpus 384 --memory 1536G --nodes 10 --node-memory 184G");
    assert!(full["bytes"] == 10 * GIB && full["holds_all"] == false && full["hub_bytes"].is_null(), "{full}");
    assert!((full["share"].as_f64().unwrap() - 10.0 / 1536.0).abs() < 1e-9, "{full}");
    assert!(cache("--memory 8G --nodes 10 --node-memory 2G")["hub_bytes"] == 2 * GIB);
    assert!(cache("--memory 1G --nodes 4 --node-memory 4G")["holds_all"] == true);
    assert!(cache("--memory 1G --nodes 1 --node-memory 4G").is_null());
}

#[test]
fn plan_counts_no_server_twice() {
    let mut plan = crate::spanvm("plan --cluster a:1,b:1,a:1 --memory 1G --node-memory 1G");
    refused(&Sandbox::new(), &mut plan, "names the node at a:1 twice");
}

#[test]
fn run_refuses_what_plan_refuses_in_the_same_words() {
    let sandbox = Sandbox::new();
    let flags = "--nodes 4 --memory 1G --node-memory 200M";
    let (_, plan) = plan(&sandbox, flags);
    refused(&sandbox, &mut linux(&sandbox, flags), plan["refusal"].as_str().unwrap());
}

/// The file in which a node keeps what is beyond its budget.
fn spill_file(node: &Value) -> PathBuf {
    nameless_file(node, "spill")
}

pub fn nameless_file(node: &Value, name: &str) -> PathBuf {
    let name = format!("{name} (deleted)");
    let open = fs::read_dir(format!("/proc/{}/fd", pid(node))).unwrap().map(|entry| entry.unwrap().path());
    let mut spill = open.filter(|fd| fs::read_link(fd).is_ok_and(|file| file.ends_with(&name)));
    spill.next().unwrap()
}

fn file_bytes(node: &Value) -> u64 {
    fs::metadata(spill_file(node)).unwrap().len()
}

#[test]
fn guest_that_lives_partly_on_disk_is_protected_and_survives_a_loss() {
    let sandbox = Sandbox::new();
    // The proportions of 1,536 GiB on eight nodes of 184 GiB. A round of 112 lines goes over most of RAM.
    let program = "test=memory rounds=3 bytes=896K progress=224 seconds=100000";
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 8 --cpus 56 --node-memory 7850K", program));
    run.wait_for("progress 112 ", LIMIT);
    let nodes = protected_on(&sandbox, 8);
    assert!(nodes[1..].iter().all(|node| file_bytes(node) > 0));
    signal(pid(&nodes[0]), Signal::KILL);
    protected_on(&sandbox, 7);
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 224), LIMIT);
    signal(run.id(), Signal::TERM);
    let finished = run.finish(LIMIT);
    assert!(finished.code == Some(143) && finished.stderr.contains("on disk"), "{finished}");
}

#[test]
fn node_whose_spill_file_is_damaged_stops_and_the_guest_reads_none_of_it() {
    let sandbox = Sandbox::new();
    let program = "test=memory rounds=3 bytes=1792K progress=448 seconds=100000";
    let shape = "--nodes 8 --cpus 56 --memory 128M --node-memory 12M --node-disk 64M";
    let mut run = sandbox.start(&mut toy(&sandbox, shape, program));
    run.wait_for("progress 112 ", LIMIT);
    let victim = &protected_on(&sandbox, 8)[3];
    let junk = vec![0x5a; file_bytes(victim) as usize];
    fs::File::options().write(true).open(spill_file(victim)).unwrap().write_all(&junk).unwrap();
    protected_on(&sandbox, 7);
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 224), LIMIT);
    let log = |node| fs::read_to_string(sandbox.path(&format!("state/node{node}/node.log"))).unwrap();
    assert_eq!((0..8).map(log).filter(|log| log.contains("of the spill file is damaged")).count(), 1);
}

#[test]
fn joiner_that_could_not_have_been_a_founder_is_refused() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 3 --memory 256M", crate::ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    refused(&sandbox, sandbox.spanvm("add-node").args(["--node-memory", "8M"]), "node.log");
    assert!(fs::read_to_string(sandbox.path("state/node3/node.log")).unwrap().contains("its share would be"));
    protected_on(&sandbox, 3);
}

#[test]
fn room_for_spilling_is_taken_when_a_view_begins_and_not_when_the_guest_comes_to_need_it() {
    let sandbox = Sandbox::new();
    let mut run =
        sandbox.start(&mut toy(&sandbox, "--nodes 4 --memory 256M --node-memory 100M", crate::ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    signal(pid(&protected_on(&sandbox, 4)[3]), Signal::KILL);
    for node in protected_on(&sandbox, 3) {
        // Its slabs and parity come to 128 MiB, of which the guest has touched next to nothing.
        let held_bytes = || fs::metadata(spill_file(&node)).unwrap().blocks() * 512;
        crate::wait_until("the file has its blocks", || (held_bytes() >= 28 << 20).then_some(()));
    }
}

/// A command that is run under a shell's `ulimit`.
fn limited(limit: &str, command: &Command) -> Command {
    let mut shell = Command::new("bash");
    shell.args(["-c", &format!("ulimit {limit}; exec \"$@\""), "limited"]);
    shell.arg(command.get_program()).args(command.get_args());
    shell
}

#[test]
fn machine_that_is_too_small_is_refused_before_the_guest_starts() {
    let sandbox = Sandbox::new();
    let hello = |flags| toy(&sandbox, flags, "test=hello");
    refused(&sandbox, &mut limited("-n 64", &hello("--nodes 20")), "too few file descriptors");
    refused(&sandbox, &mut limited("-v 2000000", &hello("--node-memory 4G")), "too little memory");
    assert_eq!(sandbox.processes(), [0; 0]);
    succeed(&sandbox, &mut limited("-n 64", &hello("--nodes 8")));
}

#[test]
fn no_node_grows_beyond_what_plan_says_through_a_loss() {
    let sandbox = Sandbox::new();
    let shape = "--nodes 5 --cpus 10 --memory 512M --node-memory 144M";
    let server = &plan(&sandbox, &format!("{shape} --server-cores 2")).1["server"];
    // So small a guest leaves the TLBs' windows all but empty.
    let [all, host, windows] =
        ["bytes", "host_bytes", "window_bytes"].map(|name| server[name].as_u64().unwrap());
    let most = all - host - windows;
    // A round is 60 lines, and goes over most of RAM.
    let mut command = toy(&sandbox, shape, "test=memory rounds=3 bytes=48M progress=4096 seconds=100000");
    let mut run = sandbox.start(command.env("SPANVM_CORES", "2"));
    run.wait_for("progress 60 ", LIMIT);
    signal(pid(&protected_on(&sandbox, 5)[0]), Signal::KILL);
    protected_on(&sandbox, 4);
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 60), LIMIT);
    for node in protected_on(&sandbox, 4) {
        let status = fs::read_to_string(format!("/proc/{}/status", pid(&node))).unwrap();
        let kib = |name| status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
        let bytes = |name| kib(name).unwrap().trim().parse::<u64>().unwrap() << 10;
        // The host may keep all of its file in its cache, or none.
        assert!(bytes("VmHWM:") - file_bytes(&node) <= most, "{most} bytes were planned: {status}");
    }
    signal(run.id(), Signal::TERM);
    run.finish(LIMIT);
}
