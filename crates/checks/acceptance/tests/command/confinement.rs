//! Nodes are confined in every thread and every life, and run all the same on a host that cannot confine them.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::thread;

use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, TargetArch};
use serde_json::Value;
use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::cluster::Cluster;
use crate::{
    ENDLESS, LIMIT, assert_progress_is_whole, pid, protected_on, read, spanvm, succeed, toy, wait_until,
};

/// How many seccomp filters bind the threads of a process. It has one element if they all agree.
fn filters(pid: u32) -> BTreeSet<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let statuses = threads.flat_map(|thread| fs::read_to_string(thread.path().join("status")));
    let count = |status: String| {
        status.lines().find_map(|line| line.strip_prefix("Seccomp_filters:\t")?.parse().ok())
    };
    statuses.filter_map(count).collect()
}

#[track_caller]
fn assert_has_one_more_filter(pid: u32) {
    let ours = filters(std::process::id()).pop_first().unwrap();
    assert_eq!(filters(pid), [ours + 1].into());
}

#[track_caller]
fn assert_confined(node: &Value) {
    assert_has_one_more_filter(pid(node));
    let maps = fs::read_to_string(format!("/proc/{}/maps", pid(node))).unwrap();
    assert!(!maps.contains(" rwx"), "{maps}");
    assert!(maps.contains(" r-xs "), "the node has no translator: {maps}");
}

#[test]
fn nodes_stay_confined_through_a_loss_and_a_return() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4 --cpus 4", ENDLESS));
    run.wait_for("progress 5 ", LIMIT);
    let nodes = protected_on(&sandbox, 4);
    nodes.iter().for_each(assert_confined);
    signal(pid(&nodes[0]), Signal::STOP);
    protected_on(&sandbox, 3);
    signal(pid(&nodes[0]), Signal::CONT);
    protected_on(&sandbox, 4).iter().for_each(assert_confined);
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 5), LIMIT);
    for log in (0..4).map(|node| read(&sandbox, &format!("state/node{node}/node.log"))) {
        assert_eq!(
            log.matches("confined by Landlock and seccomp").count(),
            log.matches("listens at").count(),
            "{log}"
        );
    }
    signal(run.id(), Signal::TERM);
    assert_progress_is_whole(&run.finish(LIMIT).stdout);
}

/// Landlock allows 16 layers, and a later life can read neither the cluster file nor /etc/hosts.
#[test]
fn node_from_a_cluster_file_has_many_lives_with_its_program_replaced() {
    let sandbox = Sandbox::new();
    succeed(&sandbox, &mut spanvm("keygen keys"));
    fs::write(
        sandbox.path("cluster.toml"),
        "keys = 'keys'\n[node]\nlisten = 'localhost:0'\nnode-memory = '128M'",
    )
    .unwrap();
    let install = || succeed(&sandbox, Command::new("install").arg(spanvm("").get_program()).arg("spanvm"));
    install();
    let words = "node --config cluster.toml --state server".split(' ');
    let node = sandbox.start(Command::new(sandbox.path("spanvm")).args(words));
    let note = wait_until("the node listens", || fs::read(sandbox.path("server/node.json")).ok());
    let address = serde_json::from_slice::<Value>(&note).unwrap()["address"].as_str().unwrap().to_owned();
    install();
    for _ in 0..18 {
        succeed(&sandbox, &mut toy(&sandbox, &format!("--cluster {address} --keys keys"), "test=hello"));
    }
    assert_has_one_more_filter(node.id());
}

#[test]
fn node_whose_folder_was_replaced_asks_to_be_started_again() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::new(&sandbox);
    cluster.add(&sandbox, "127.0.0.1:0", "--node-memory 128M");
    let mut run = sandbox.start(&mut toy(&sandbox, &cluster.flags(), ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    fs::rename(sandbox.path("server0"), sandbox.path("old")).unwrap();
    fs::create_dir(sandbox.path("server0")).unwrap();
    signal(run.id(), Signal::TERM);
    let finished = cluster.nodes.remove(0).finish(LIMIT);
    assert!(finished.code == Some(125) && finished.stderr.contains("start the node again"), "{finished}");
}

#[test]
fn nodes_say_what_their_kernel_lacks_and_run() {
    let sandbox = Sandbox::new();
    let calls = [libc::SYS_seccomp, libc::SYS_landlock_create_ruleset].map(|call| (call, Vec::new()));
    let absent = SeccompAction::Errno(libc::ENOSYS as u32);
    let old_kernel =
        SeccompFilter::new(calls.into(), SeccompAction::Allow, absent, TargetArch::x86_64).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            seccompiler::apply_filter(&BpfProgram::try_from(old_kernel).unwrap()).unwrap();
            succeed(&sandbox, &mut toy(&sandbox, "--nodes 3", "test=hello"));
        });
    });
    let log = read(&sandbox, "state/node0/node.log");
    assert!(log.contains("the kernel lacks Landlock") && log.contains("takes no seccomp filter"), "{log}");
}
