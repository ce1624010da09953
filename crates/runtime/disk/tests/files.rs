//! Import, replication, export and recovery on real files.

mod common;

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::Path;

use common::{Cluster, DISK_BYTES, RUN, SEEDED, UNSEEDED, import};
use spanvm_board::{DiskError, DiskOp};
use spanvm_disk::{
    Error, Export, Extent, Extents, Health, Holdings, RunId, Unchecked, ViewRecord, discard, recover,
};
use spanvm_units::NodeId;
use tempfile::{TempDir, tempdir};

fn folders<const N: usize>() -> [TempDir; N] {
    std::array::from_fn(|_| tempdir().unwrap())
}

fn recovered(folders: &[&TempDir], run: Option<RunId>) -> Result<Vec<u8>, Error> {
    let scratch = tempdir().unwrap();
    let target = scratch.path().join("disk");
    recover(folders, run, common::seen_end(), "data", &target, Unchecked::Refuse)
        .map(|_| fs::read(target).unwrap())
}

fn sealed_copies(folder: &TempDir) -> usize {
    let entries = fs::read_dir(folder.path().join(format!("disks/run-{RUN}"))).unwrap();
    entries.filter(|entry| entry.as_ref().unwrap().path().join("seal.json").exists()).count()
}

fn used_bytes(path: &Path) -> u64 {
    fs::metadata(path).unwrap().blocks() * 512
}

#[test]
fn one_replica_is_a_plain_disk() {
    let [folder] = folders();
    import(folder.path(), 1, RUN, b"imported");
    let mut cluster = Cluster::new();
    cluster.start(1, folder.path());
    cluster.enter_view(&[(1, SEEDED)]);
    cluster.write(4096, &[9; 12288]).unwrap();
    cluster.run(DiskOp::Zero { offset: 4608, len: 11264 }).unwrap();
    cluster.run(DiskOp::Flush).unwrap();
    assert_eq!(cluster.read(0, 8), b"imported");
    assert_eq!(cluster.read(4096, 12288), [&[9; 512][..], &[0; 11264], &[9; 512]].concat());
    assert!(cluster.is_whole());
    assert_eq!(cluster.bytes_sent, 0);
}

#[test]
fn guest_without_disks_is_whole_in_every_view() {
    let folders = folders::<3>();
    let mut cluster = Cluster::new();
    (1..).zip(&folders).for_each(|(node, folder)| cluster.start(node, folder.path()));
    for replicas in [[(1, SEEDED), (2, SEEDED)], [(2, SEEDED), (3, UNSEEDED)]] {
        cluster.enter_view(&replicas);
        cluster.run_until(Cluster::is_whole);
    }
}

#[test]
fn bad_requests_and_messages_are_refused_and_stop_nobody() {
    let [a, b] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    assert_eq!(cluster.write(DISK_BYTES - 1, b"xx"), Err(DiskError));
    assert_eq!(cluster.run(DiskOp::Zero { offset: u64::MAX, len: 512 }), Err(DiskError));
    assert_eq!(cluster.run(DiskOp::Read { offset: DISK_BYTES, len: 512 }), Err(DiskError));
    assert!(cluster.nodes[&2].handle_message(NodeId(1), &[0xff; 9]).is_err());
    cluster.write(0, b"fine").unwrap();
    cluster.run_until(|cluster| cluster.nodes.values().all(|disks| disks.health() == Health::Good));
}

#[test]
fn fill_sends_no_zeros_and_keeps_up_with_writes() {
    let [a, b, c] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    let mut expected = vec![0; DISK_BYTES as usize];
    let mut write = |cluster: &mut Cluster, offset: u64, data: &[u8]| {
        expected[offset as usize..][..data.len()].copy_from_slice(data);
        cluster.write(offset, data).unwrap();
    };
    write(&mut cluster, 0, &vec![0; 16 << 20]);
    (0..200).for_each(|n| write(&mut cluster, n * 300 * 1024, &[1; 4096]));
    cluster.kill(1);
    cluster.start(3, c.path());
    cluster.bytes_sent = 0;
    cluster.enter_view(&[(2, SEEDED), (3, UNSEEDED)]);
    (0..100).for_each(|n| write(&mut cluster, n * 37 % 200 * 300 * 1024, &[n as u8; 512]));
    cluster.run_until(Cluster::is_whole);
    assert!(cluster.bytes_sent < 1 << 20, "{} bytes were sent", cluster.bytes_sent);
    assert!(recovered(&[&c], None).unwrap() == expected);
}

#[test]
fn restarted_node_drops_its_stale_copy_for_the_new_one_and_no_write_completes_before_that_is_sealed() {
    let [a, b] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.write(1 << 20, &vec![1; 32 << 20]).unwrap();
    cluster.kill(1);
    cluster.start(3, a.path());
    cluster.enter_view(&[(2, SEEDED), (3, UNSEEDED)]);
    cluster.submit(DiskOp::Write { offset: 0, data: b"new view".to_vec().into() });
    cluster.run_until(|cluster| cluster.bytes_sent > 40 << 20);
    assert!(!cluster.is_whole() && !cluster.pending.is_empty());
    assert!(matches!(cluster.nodes[&3].read_out("data"), Err(Error::NoCopy(_))));
    assert_eq!(sealed_copies(&a), 0);
    assert!(recovered(&[&a], None).is_err(), "its only copy is half filled");
    assert!(recovered(&[&a, &b], None).unwrap()[1 << 20..].starts_with(&[1; 4096]));

    cluster.run_until(|cluster| cluster.pending.is_empty());
    assert!(cluster.is_whole() && sealed_copies(&a) == 1);
    assert!(recovered(&[&a], None).unwrap().starts_with(b"new view"));
}

#[test]
fn replica_that_is_given_up_within_a_view_is_shown_to_be_stale_by_any_other_folder() {
    let [a, b, c] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.start(3, c.path());
    cluster.enter_view(&[(1, SEEDED), (2, SEEDED), (3, UNSEEDED)]);
    cluster.run_until(Cluster::is_whole);
    cluster.kill(2);
    cluster.submit(DiskOp::Write { offset: 0, data: b"without 2".to_vec().into() });
    cluster.give_up(2);
    cluster.run_until(|cluster| cluster.pending.is_empty());
    for witness in [&a, &c] {
        assert!(recovered(&[&b, witness], None).unwrap().starts_with(b"without 2"));
        spanvm_disk::discard(witness.path(), RUN).unwrap();
        assert!(matches!(recovered(&[&b, witness], None), Err(Error::OnlyStale { .. })));
    }
}

#[test]
fn copy_that_is_given_up_stays_beside_a_share_that_cannot_be_read() {
    let [a, b, c] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.start(3, c.path());
    cluster.enter_view(&[(1, SEEDED), (2, SEEDED), (3, UNSEEDED)]);
    cluster.run_until(Cluster::is_whole);
    let run = b.path().join(format!("disks/run-{RUN}"));
    fs::write(run.join("share"), "of another version").unwrap();
    cluster.give_up(2);
    let is_told = |record: ViewRecord| record.replica(NodeId(2)).is_none();
    cluster.run_until(|_| Holdings::of(b.path(), RUN).unwrap().newest.is_some_and(is_told));
    assert_eq!(sealed_copies(&b), 1);
}

#[test]
fn member_without_a_copy_exposes_a_stale_one() {
    let [a, b, c] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.kill(1);
    cluster.start(3, c.path());
    cluster.enter_view(&[(2, SEEDED)]);
    cluster.write(0, b"only on 2").unwrap();
    cluster.kill(3);
    let refusal = recovered(&[&a, &c], None).unwrap_err().to_string();
    assert!(refusal.contains("in view 2 the disk was kept by node 2"), "{refusal}");
}

#[test]
fn recovery_never_mixes_runs() {
    let [a, b] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.write(0, b"first run").unwrap();
    import(a.path(), 5, RunId(8), b"second run");
    assert!(matches!(recovered(&[&a, &b], None), Err(Error::SeveralRuns(_))));
    assert!(recovered(&[&a, &b], Some(RUN)).unwrap().starts_with(b"first run"));
    assert!(recovered(&[&a, &b], Some(RunId(8))).unwrap().starts_with(b"second run"));
    assert!(matches!(recovered(&[&b], Some(RunId(8))), Err(Error::NoCopy(_))));

    discard(a.path(), RunId(8)).unwrap();
    assert!(recovered(&[&a, &b], None).unwrap().starts_with(b"first run"));
}

#[test]
fn recovery_refuses_a_folder_that_is_not_there() {
    let [a] = folders();
    import(a.path(), 1, RUN, b"imported");
    assert!(
        recover(
            &[a.path(), &a.path().join("typo")],
            None,
            Default::default(),
            "data",
            &a.path().join("out"),
            Unchecked::Refuse
        )
        .is_err()
    );
}

#[test]
fn extents_leave_out_holes_and_written_zeros() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().write_all_at(&vec![0; 1 << 20], 0).unwrap();
    file.as_file().write_all_at(b"end", 1 << 30).unwrap();
    let extents: Vec<_> = Extents::open(file.path()).unwrap().map(Result::unwrap).collect();
    assert_eq!(extents, [Extent { offset: 1 << 30, data: b"end".to_vec() }]);
}

#[test]
fn export_replaces_the_file_only_when_finished() {
    let [a, b, home] = folders();
    let (file, link) = (home.path().join("disk.img"), home.path().join("link"));
    fs::write(&file, "old").unwrap();
    fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
    symlink(&file, &link).unwrap();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.write(0, b"new").unwrap();
    let export = || {
        let extents = cluster.nodes[&1].read_out("data").unwrap();
        let mut export = Export::begin(&link, extents.bytes()).unwrap();
        extents.for_each(|extent| export.write(&extent.unwrap()).unwrap());
        export
    };

    drop(export());
    assert_eq!(fs::read(&file).unwrap(), b"old");
    assert_eq!(fs::read_dir(home.path()).unwrap().count(), 2);

    export().finish().unwrap();
    assert!(fs::read(&file).unwrap().starts_with(b"neworted"));
    let metadata = fs::metadata(&file).unwrap();
    assert_eq!((metadata.len(), metadata.mode() & 0o777), (DISK_BYTES, 0o640));
    assert!(link.is_symlink() && used_bytes(&file) < 1 << 20);
}

#[test]
fn no_write_is_confirmed_before_its_view_is_on_record() {
    let [a, b] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.write(0, b"first view").unwrap();
    cluster.kill(2);
    let obstacle = a.path().join(format!("disks/run-{RUN}/view-1.new"));
    fs::create_dir(&obstacle).unwrap();
    cluster.enter_view(&[(1, SEEDED)]);
    assert_eq!(cluster.write(0, b"second view"), Err(DiskError));
    fs::remove_dir(&obstacle).unwrap();
    cluster.write(0, b"second view").unwrap();
    assert!(recovered(&[&a, &b], None).unwrap().starts_with(b"second view"));
}

#[test]
fn fill_restarts_cleanly_while_a_change_is_tried_again() {
    let [a, b, c] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.write(0, b"first view").unwrap();
    let obstacles =
        [(&b, 2), (&c, 3)].map(|(at, node)| at.path().join(format!("disks/run-{RUN}/view-{node}.new")));
    obstacles.iter().for_each(|obstacle| fs::create_dir_all(obstacle).unwrap());
    cluster.start(3, c.path());
    cluster.enter_view(&[(1, SEEDED), (2, SEEDED), (3, UNSEEDED)]);
    cluster.submit(DiskOp::Write { offset: 0, data: b"disputed".to_vec().into() });
    cluster.run_until(|cluster| cluster.has_failed(2) && cluster.has_failed(3));
    obstacles.iter().for_each(|obstacle| fs::remove_dir(obstacle).unwrap());
    cluster.enter_view(&[(1, SEEDED), (2, SEEDED), (3, UNSEEDED)]);
    cluster.run_until(|cluster| cluster.is_whole() && cluster.pending.is_empty());
    cluster.write(8, b" and more").unwrap();
    assert!(recovered(&[&c], None).unwrap().starts_with(b"disputed and more"));
}

#[test]
fn disk_holds_up_a_failover_only_if_it_inherits_the_devices_and_hangs() {
    let [a, b, c] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.start(3, c.path());
    cluster.enter_view(&[(1, SEEDED), (2, SEEDED), (3, UNSEEDED)]);
    cluster.run_until(Cluster::is_whole);
    cluster.write(0, b"written!").unwrap();
    let draft = |folder: &Path, node| folder.join(format!("disks/run-{RUN}/view-{node}.new"));
    let drafts = [draft(b.path(), 2), draft(c.path(), 3)];
    assert!(std::process::Command::new("mkfifo").args(&drafts).status().unwrap().success());
    cluster.kill(1);
    cluster.enter_view(&[(2, SEEDED), (3, SEEDED)]);
    cluster.run_until(|cluster| cluster.nodes[&2].holds_up_failover());
    assert!(!cluster.nodes[&3].holds_up_failover());
    drafts.iter().for_each(|draft| drop(fs::read(draft).unwrap()));
    cluster.run_until(|cluster| !cluster.nodes[&2].holds_up_failover());
}

#[test]
fn hung_disk_lags_only_while_the_guest_waits_for_it() {
    let [a, b] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.write(0, b"written!").unwrap();
    let draft = b.path().join(format!("disks/run-{RUN}/view-2.new"));
    assert!(std::process::Command::new("mkfifo").arg(&draft).status().unwrap().success());
    cluster.nodes[&2].begin_test();
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(!cluster.nodes[&2].is_lagging());
    cluster.submit(DiskOp::Flush);
    cluster.run_until(|cluster| cluster.nodes[&2].is_lagging());
    let pipe = b.path().join("pipe");
    fs::rename(draft, &pipe).and_then(|()| fs::read(pipe)).unwrap();
    cluster.run_until(|cluster| cluster.pending.is_empty() && !cluster.nodes[&2].is_lagging());
}

#[test]
fn disk_that_fails_its_test_or_hangs_in_it_is_in_doubt_and_keeps_its_record() {
    let [a, b] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.write(0, b"written!").unwrap();
    let draft = b.path().join(format!("disks/run-{RUN}/view-2.new"));
    let test = |cluster: &mut Cluster, is_in_doubt: bool| {
        cluster.nodes[&2].begin_test();
        cluster.run_until(|cluster| cluster.nodes[&2].is_in_doubt() == is_in_doubt);
    };
    fs::create_dir(&draft).unwrap();
    test(&mut cluster, true);
    cluster.write(0, b"and more").unwrap();
    fs::remove_dir(&draft).unwrap();
    test(&mut cluster, false);
    cluster.write(0, b"and last").unwrap();

    // Opening a pipe that nobody reads blocks.
    assert!(std::process::Command::new("mkfifo").arg(&draft).status().unwrap().success());
    test(&mut cluster, true);
    assert!(recovered(&[&b], None).unwrap().starts_with(b"and last"));
    fs::read(draft).unwrap();
}

#[test]
fn copy_keeps_its_stamp_if_it_is_resumed_and_suspended_with_no_write_between() {
    let [a, b] = folders();
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.write(0, b"before").unwrap();
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    let stamp = || spanvm_disk::Holdings::of(a.path(), RUN).unwrap().furthest;
    let before = stamp();
    let copies = spanvm_disk::Holdings::of(a.path(), RUN).unwrap().copies;
    spanvm_disk::adopt_copy(a.path(), &copies[0].seal, spanvm_units::NodeId(3)).unwrap();
    cluster.start(3, a.path());
    cluster.enter_view(&[(3, SEEDED)]);
    cluster.nodes[&3].tie_to_share(cluster.ruling.view).unwrap();
    assert!(stamp() == before && before.synced.count > 0);
}
