//! Translated code is never stale, keeps the guest's fences, and cannot be made to fill a node.

use std::fs;

use serde_json::Value;
use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::{LIMIT, assert_progress_is_whole, blank_disk, pid, protected_on, succeed, toy};

#[test]
fn code_is_fresh_after_stores_and_dma_from_any_node() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    for nodes in [1, 3] {
        for keys in ["fence=1", "fence=0", "method=dma", "method=dma fence=0"] {
            let flags = format!("--nodes {nodes} --cpus 6 --disk data.img");
            succeed(&sandbox, &mut toy(&sandbox, &flags, &format!("test=code rounds=30 {keys}")));
        }
    }
}

/// A rollback puts old code back with no store and no fence.
#[test]
fn code_is_fresh_after_a_rollback() {
    let sandbox = Sandbox::new();
    let program = "test=code fence=0 calls=400 seconds=100000 progress=1 reporters=1";
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 6 --cpus 12", program));
    for nodes in (3..=6).rev() {
        run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 20), LIMIT);
        let members = protected_on(&sandbox, nodes);
        if nodes > 3 {
            signal(pid(&members[nodes / 2]), Signal::KILL);
        }
    }
    run.wait_for(&format!("progress {} ", run.stdout().lines().count() + 20), LIMIT);
    signal(run.id(), Signal::TERM);
    let finished = run.finish(LIMIT);
    assert_progress_is_whole(&finished.stdout);
    assert!(finished.stderr.contains("rolled back"), "{finished}");
}

/// Neighbours share a node's frames, so only the host's fences stand between their stores and their loads.
/// The racing code is written afresh and seldom gets hot, so `crates/machine/jit` has a sharper test of its own fences.
#[test]
fn fences_hold_between_vcpus_of_one_node() {
    let sandbox = Sandbox::new();
    let program = "test=litmus shape=SB placement=near rounds=1000";
    succeed(&sandbox, &mut toy(&sandbox, "--nodes 1 --cpus 4", program));
}

/// A node of this size has 24 MiB for translations, and the guest's code would take twice that.
#[test]
fn a_flood_of_new_code_does_not_grow_the_node() {
    let sandbox = Sandbox::new();
    let flags = "--nodes 1 --cpus 2 --node-memory 96M --summary summary.json";
    succeed(&sandbox, &mut toy(&sandbox, flags, "test=code bytes=1M calls=15 rounds=60"));
    let summary: Value = serde_json::from_slice(&fs::read(sandbox.path("summary.json")).unwrap()).unwrap();
    let peak_mib = summary["nodes"][0]["peak_resident_bytes"].as_u64().unwrap() >> 20;
    assert!(peak_mib < 52, "the node grew to {peak_mib} MiB");
}
