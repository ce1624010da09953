//! One replica on a real file system that fills up: a small tmpfs, in a mount namespace of the test's own.
//!
//! A host that allows no such namespace skips these tests, and they say so.

mod common;

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

use common::{Cluster, SEEDED, UNSEEDED};
use spanvm_board::DiskOp;
use spanvm_disk::Health;
use tempfile::tempdir;

const BLOCK_BYTES: usize = 64 << 10;

/// Returns the small file system in the child, which runs the calling test again. Returns `None` in the parent.
fn small_file_system() -> Option<PathBuf> {
    if let Some(path) = std::env::var_os("SMALL_FILE_SYSTEM") {
        return Some(path.into());
    }
    let mount_point = tempdir().unwrap();
    let in_namespace = || {
        let mut command = Command::new("unshare");
        command.args([
            "-rm",
            "sh",
            "-c",
            r#"mount -t tmpfs -o size=4m small "$SMALL_FILE_SYSTEM" && exec "$@""#,
            "sh",
        ]);
        command.env("SMALL_FILE_SYSTEM", mount_point.path());
        command
    };
    let test = std::thread::current().name().unwrap().to_owned();
    if !in_namespace().arg("true").output().is_ok_and(|probe| probe.status.success()) {
        // Not `eprintln!`, which the harness would hide.
        let _ = writeln!(std::io::stderr(), "SKIPPED {test}: this host allows no mount namespace");
        return None;
    }
    let child =
        in_namespace().arg(std::env::current_exe().unwrap()).args(["--exact", &test]).output().unwrap();
    let report = String::from_utf8_lossy(&child.stdout);
    assert!(report.contains("ok. 1 passed"), "{report}");
    None
}

fn block(n: usize) -> DiskOp {
    DiskOp::Write { offset: (n * BLOCK_BYTES) as u64, data: vec![n as u8 + 1; BLOCK_BYTES].into() }
}

/// Submits 6 MiB and a flush, of which the node must confirm only a part before its disk is reported, with the reason.
fn overfill(cluster: &mut Cluster, full: u32) {
    (0..96).for_each(|n| _ = cluster.submit(block(n)));
    cluster.submit(DiskOp::Flush);
    cluster.run_until(|cluster| cluster.has_failed(full));
    assert!(
        matches!(cluster.nodes[&1].health(), Health::Degraded(why) if why.contains("No space left on device"))
    );
    assert!(cluster.outcomes.len() < 64 && !cluster.has_failed(3 - full));
}

fn assert_nothing_lost(cluster: &mut Cluster) {
    cluster.run_until(|cluster| cluster.pending.is_empty());
    assert!(cluster.outcomes.values().all(Result::is_ok));
    for n in 0..96 {
        assert!(cluster.read((n * BLOCK_BYTES) as u64, BLOCK_BYTES) == [n as u8 + 1; BLOCK_BYTES]);
    }
}

#[test]
fn full_replica_is_replaced_and_freed_and_the_guest_sees_no_error() {
    let (Some(small), a, c) = (small_file_system(), tempdir().unwrap(), tempdir().unwrap()) else { return };
    let mut cluster = Cluster::boot(a.path(), &small);
    overfill(&mut cluster, 2);
    cluster.start(3, c.path());
    cluster.enter_view(&[(1, SEEDED), (2, SEEDED), (3, UNSEEDED)]);
    cluster.run_until(Cluster::is_whole);
    assert!(!cluster.pending.is_empty(), "the log has not given the full one up");
    cluster.give_up(2);
    assert_nothing_lost(&mut cluster);
    cluster.run_until(|_| fs::write(small.join("room"), vec![1; 3 << 20]).is_ok());
}

#[test]
fn full_primary_is_replaced_and_the_guest_sees_no_error() {
    let (Some(small), b, c) = (small_file_system(), tempdir().unwrap(), tempdir().unwrap()) else { return };
    let mut cluster = Cluster::boot(&small, b.path());
    overfill(&mut cluster, 1);
    cluster.start(3, c.path());
    cluster.enter_view(&[(2, SEEDED), (3, UNSEEDED)]);
    assert_nothing_lost(&mut cluster);
}

#[test]
fn writes_go_on_when_room_is_made() {
    let (Some(small), roomy) = (small_file_system(), tempdir().unwrap()) else { return };
    let mut cluster = Cluster::boot(roomy.path(), &small);
    overfill(&mut cluster, 2);
    assert!(
        Command::new("mount")
            .args(["-t", "tmpfs", "-o", "remount,size=16m", "--options-mode=ignore"])
            .arg(&small)
            .status()
            .unwrap()
            .success()
    );
    assert_nothing_lost(&mut cluster);
    cluster.enter_view(&[(2, SEEDED), (1, SEEDED)]);
    assert_nothing_lost(&mut cluster);
}

#[test]
fn new_replica_without_room_holds_nothing_up_and_is_filled_later() {
    let (Some(small), a, b) = (small_file_system(), tempdir().unwrap(), tempdir().unwrap()) else { return };
    fs::write(small.join("clutter"), vec![1; 3 << 20]).unwrap();
    let mut cluster = Cluster::boot(a.path(), b.path());
    (0..32).for_each(|n| assert!(cluster.run(block(n)).is_ok()));
    cluster.start(3, &small);
    let replicas = [(1, SEEDED), (2, SEEDED), (3, UNSEEDED)];
    cluster.enter_view(&replicas);
    cluster.run_until(
        |cluster| matches!(cluster.nodes[&1].health(), Health::Degraded(why) if why.contains("no space")),
    );
    cluster.run_until(|cluster| cluster.has_failed(3));
    assert!(!cluster.is_whole());
    cluster.give_up(3);
    cluster.write(0, b"meanwhile").unwrap();

    fs::remove_file(small.join("clutter")).unwrap();
    cluster.enter_view(&replicas);
    cluster.run_until(Cluster::is_whole);
    cluster.enter_view(&[(3, SEEDED)]);
    assert_eq!(cluster.read(0, 10), b"meanwhile\x01");
}
