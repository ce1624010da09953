//! A cluster changes to another build of the same protocol, node by node, while its guest runs.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use spanvm_acceptance::{Sandbox, Signal, program, signal};

use crate::cluster::Cluster;
use crate::{LIMIT, protected_on, script, succeed, wait_until};

const NODES: usize = 4;
const NEW_BUILD: &str = "0ddba115";

fn build_of(sandbox: &Sandbox, program: &Path) -> String {
    let version = succeed(sandbox, Command::new(program).arg("--version")).stdout;
    version.split_once("(build ").unwrap().1.split_once(", protocol ").unwrap().0.to_owned()
}

/// What a changed comment would make, without the minutes that compiling takes.
fn another_build(sandbox: &Sandbox) -> PathBuf {
    let (old, path) = (program("spanvm"), sandbox.path("spanvm"));
    let (id, mut bytes) = (build_of(sandbox, &old), fs::read(&old).unwrap());
    let mut from = 0;
    while let Some(found) = bytes[from..].windows(id.len()).position(|window| window == id.as_bytes()) {
        from += found;
        bytes[from..][..id.len()].copy_from_slice(NEW_BUILD.as_bytes());
    }
    // Another test's child may hold this process's files open for a moment, and then they cannot be executed.
    fs::write(sandbox.path("draft"), bytes).unwrap();
    succeed(sandbox, Command::new("install").arg("draft").arg(&path));
    assert_eq!(build_of(sandbox, &path), NEW_BUILD);
    path
}

#[test]
fn every_node_and_the_client_are_upgraded_under_a_running_job() {
    let sandbox = Sandbox::new();
    let (new, mut cluster) = (another_build(&sandbox), Cluster::new(&sandbox));
    (0..NODES).for_each(|_| cluster.add(&sandbox, "127.0.0.1:0", "--node-memory 512M"));
    // What is in memory and on disk must come through every move.
    let job = r#"head -c 20M /dev/urandom | tee /dev/shm/kept >kept; sync kept
        while read line; do echo 3 >/proc/sys/vm/drop_caches; cmp kept /dev/shm/kept; echo "$line"; done"#;
    let mut client = sandbox.start(&mut script(&sandbox, &format!("{} --memory 256M", cluster.flags()), job));
    let mut restarted = Vec::new();
    for (rank, (node, address)) in cluster.nodes.drain(..).zip(&cluster.addresses).enumerate() {
        client.send(format!("{rank} upgraded\n").as_bytes());
        client.wait_for(&format!("{rank} upgraded\n"), LIMIT);
        protected_on(&sandbox, NODES);
        wait_until("status names the builds only once they differ", || {
            let status = succeed(&sandbox, &mut sandbox.spanvm("status")).stdout;
            (status.contains(NEW_BUILD) == (rank > 0)).then_some(())
        });
        succeed(&sandbox, sandbox.spanvm("drain").arg(address));
        assert_eq!(node.finish(LIMIT).code, Some(0));
        let flags = format!("node --listen {address} --keys keys --state server{rank} --node-memory 512M");
        restarted.push(sandbox.start(Command::new(&new).args(flags.split(' '))));
    }
    wait_until("every node says that it is new", || {
        protected_on(&sandbox, NODES).iter().all(|node| node["dials"]["build"] == NEW_BUILD).then_some(())
    });
    assert_eq!(sandbox.status()["failovers"], 0);

    signal(client.id(), Signal::KILL);
    client.finish(LIMIT);
    let mut next = sandbox.start(Command::new(&new).args(sandbox.spanvm("attach").get_args()));
    next.send(b"all upgraded\n");
    let finished = next.finish(LIMIT);
    assert_eq!((finished.code, finished.stdout.as_str()), (Some(0), "all upgraded\n"), "{finished}");
}
