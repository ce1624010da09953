//! One file describes a cluster to its nodes and to its clients.

use std::fs;

use spanvm_acceptance::Sandbox;

use crate::{refused, spanvm, succeed, toy, wait_until};

/// Loopback addresses that no other process has, at a port that the host never hands out by itself.
fn own_addresses(count: u32) -> Vec<String> {
    let id = std::process::id();
    let host = format!("127.{}.{}.{}", 100 + (id >> 16), id >> 8 & 255, id & 255);
    (0..count).map(|rank| format!("{host}:{}", 27_100 + rank)).collect()
}

#[test]
fn nodes_and_clients_all_start_from_the_file_that_init_made() {
    let sandbox = Sandbox::new();
    let addresses = own_addresses(2);
    succeed(
        &sandbox,
        &mut spanvm(&format!("init lab --cluster {} --node-memory 0.25G", addresses.join(","))),
    );
    let start = |(rank, address): (usize, &String)| {
        let node =
            sandbox.start(&mut spanvm(&format!("node --config lab/cluster.toml --state server{rank}")));
        let note = sandbox.path(&format!("server{rank}/node.json"));
        let note = wait_until("the node listens", || fs::read(&note).ok());
        let note: serde_json::Value = serde_json::from_slice(&note).unwrap();
        assert_eq!(
            (note["address"].as_str(), note["budget_pages"].as_u64()),
            (Some(&**address), Some(65_536))
        );
        node
    };
    let _nodes: Vec<_> = addresses.iter().enumerate().map(start).collect();
    refused(&sandbox, &mut spanvm("node --config lab/cluster.toml --state spare"), "--listen");
    let readiness =
        |flags| succeed(&sandbox, &mut spanvm(&format!("status --config lab/cluster.toml {flags}"))).stderr;
    assert!(readiness("").contains("every node is idle"));
    assert!(readiness("--cluster 127.0.0.1:1").contains("no idle node answers at 127.0.0.1:1"));
    let finished = succeed(&sandbox, &mut toy(&sandbox, "--config lab/cluster.toml", "test=hello"));
    assert_eq!(finished.last_line(), "ok hello cpus=2");
}

#[test]
fn command_line_beats_the_table_which_beats_the_top() {
    let sandbox = Sandbox::new();
    fs::create_dir(sandbox.path("lab")).unwrap();
    for (text, flags, vcpus) in [
        ("cpus = 2", "", 2),
        ("cpus = 2\n[run]\ncpus = 3\nsummary = 'figures'", "", 3),
        ("[run]\ncpus = 3\ninterpret = true", "--cpus 4 --interpret", 4),
        ("[run]\ncpus = 3\nno-protect = false", "-smp 5", 5),
    ] {
        fs::write(sandbox.path("lab/file"), text).unwrap();
        let finished =
            succeed(&sandbox, &mut toy(&sandbox, &format!("--config lab/file {flags}"), "test=hello"));
        assert_eq!(finished.last_line(), format!("ok hello cpus={vcpus}"));
    }
    assert!(sandbox.path("lab/figures").exists(), "a path starts at the file's folder");
}

#[test]
fn mistakes_in_the_file_are_refused_even_in_another_commands_table() {
    let sandbox = Sandbox::new();
    for (text, words) in [
        ("cpus = 2\nmemory = 4G", "line 2"),
        ("cpu = 2", "\"cpu\" is not a flag"),
        ("[node]\ncpus = 2", "not a flag of `spanvm node`"),
        ("[walk]", "no command \"walk\""),
        ("[run]\nno-protect = 1", "true or false"),
        ("[run]\ncpus = true", "takes text"),
        ("[run]\ncpus = 'many'", "the --config file"),
    ] {
        fs::write(sandbox.path("file"), text).unwrap();
        refused(&sandbox, &mut toy(&sandbox, "--config file", "test=hello"), words);
    }
    refused(&sandbox, &mut spanvm("status --config absent"), "spanvm init");
}

#[test]
fn init_replaces_nothing() {
    let sandbox = Sandbox::new();
    refused(&sandbox, &mut spanvm("init lab --cluster 127.0.0.1:1,127.0.0.1:1"), "twice");
    succeed(&sandbox, &mut spanvm("init lab --cluster 127.0.0.1:1"));
    refused(&sandbox, &mut spanvm("init lab --cluster 127.0.0.1:2"), "exists already");
    fs::remove_file(sandbox.path("lab/cluster.toml")).unwrap();
    refused(&sandbox, &mut spanvm("init lab --cluster 127.0.0.1:2"), "exists already");
}

#[test]
fn plan_is_about_the_servers_and_the_run_in_the_file() {
    let sandbox = Sandbox::new();
    let file =
        "cluster = ['a:1', 'b:1', 'c:1', 'd:1']\nkeys = 'keys'\n[node]\nnode-memory = '8G'\nstate = 'x'
        [plan]\ncpus = 12\n[run]\ncpus = 8\nmemory = '1.6G'\nout = 'y'";
    fs::write(sandbox.path("file"), file).unwrap();
    let plan = |flags| succeed(&sandbox, &mut spanvm(&format!("plan --json {flags}"))).stdout;
    assert_eq!(plan("--config file"), plan("--nodes 4 --node-memory 8G --cpus 12 --memory 1639M"));
    assert_eq!(plan("--config file --nodes 6"), plan("--nodes 6 --node-memory 8G --cpus 12 --memory 1639M"));
}
