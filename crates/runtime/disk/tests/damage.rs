//! Copies that are damaged, or that come back from a backup, while the guest runs and when its disk is recovered.

mod common;

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use common::{Cluster, RUN, SEEDED, UNSEEDED, import};
use spanvm_board::{DiskError, DiskOp};
use spanvm_disk::{
    Error, Health, Holdings, Recovered, RunId, Seal, Sink, Source, Stamp, Unchecked, recover, recover_from,
};
use tempfile::{TempDir, tempdir};

const BLOCK: usize = 4096;

/// Two replicas, whose first eight blocks have been filled with ones and flushed.
fn boot() -> (Cluster, [TempDir; 2]) {
    let folders = [(); 2].map(|()| tempdir().unwrap());
    let mut cluster = Cluster::boot(folders[0].path(), folders[1].path());
    save(&mut cluster, 1);
    (cluster, folders)
}

fn boot_three() -> (Cluster, [TempDir; 3]) {
    let ((mut cluster, [a, b]), c) = (boot(), tempdir().unwrap());
    cluster.start(3, c.path());
    cluster.enter_view(&[(1, SEEDED), (2, SEEDED), (3, UNSEEDED)]);
    cluster.run_until(Cluster::is_whole);
    (cluster, [a, b, c])
}

fn save(cluster: &mut Cluster, value: u8) {
    cluster.write(0, &[value; 8 * BLOCK]).unwrap();
    cluster.run(DiskOp::Flush).unwrap();
}

fn stop(mut cluster: Cluster) {
    Vec::from_iter(cluster.nodes.keys().copied()).into_iter().for_each(|node| cluster.kill(node));
}

fn run_folder(folder: &TempDir) -> PathBuf {
    folder.path().join(format!("disks/run-{RUN}"))
}

/// A file of the folder's only copy.
fn file(folder: &TempDir, name: &str) -> PathBuf {
    let mut entries = fs::read_dir(run_folder(folder)).unwrap().map(|entry| entry.unwrap().path());
    entries.find(|path| path.is_dir()).unwrap().join(name)
}

fn overwrite(path: PathBuf, offset: usize, bytes: &[u8]) {
    File::options().write(true).open(path).unwrap().write_all_at(bytes, offset as u64).unwrap();
}

fn damage(folder: &TempDir, block: usize) {
    overwrite(file(folder, "0.img"), block * BLOCK + 99, b"?");
}

fn has_ones(folder: &TempDir) -> bool {
    let mut start = [0; 8 * BLOCK];
    File::open(file(folder, "0.img")).unwrap().read_exact_at(&mut start, 0).unwrap();
    start == [1; 8 * BLOCK]
}

fn backup(folder: &TempDir) -> TempDir {
    let backup = tempdir().unwrap();
    assert!(Command::new("cp").arg("-aT").args([folder.path(), backup.path()]).status().unwrap().success());
    backup
}

/// The first sixteen blocks of the disk.
fn recovered(folders: &[&TempDir]) -> Result<(Vec<u8>, Recovered), Error> {
    recovered_with(folders, Unchecked::Refuse)
}

fn recovered_with(folders: &[&TempDir], unchecked: Unchecked) -> Result<(Vec<u8>, Recovered), Error> {
    let target = tempfile::NamedTempFile::new().unwrap();
    let how = recover(folders, None, common::seen_end(), "data", target.path(), unchecked)?;
    let mut start = vec![0; 16 * BLOCK];
    File::open(target.path()).unwrap().read_exact_at(&mut start, 0).unwrap();
    Ok((start, how))
}

#[track_caller]
fn assert_recovers(folders: &[&TempDir], value: u8) -> Recovered {
    let (start, how) = recovered(folders).unwrap();
    assert!(start == [[value; 8 * BLOCK], [0; 8 * BLOCK]].concat(), "{how:?}");
    how
}

#[test]
fn read_of_a_damaged_block_gets_the_other_replicas() {
    let (mut cluster, [a, _b]) = boot();
    [1, 2, 6].into_iter().for_each(|block| damage(&a, block));
    assert!(cluster.read(512, 7 * BLOCK) == [1; 7 * BLOCK]);
    assert!(has_ones(&a) && cluster.nodes.values().all(|disks| disks.health() == Health::Good));
}

#[test]
fn lost_write_is_noticed_even_if_each_version_of_its_block_holds_its_own_crc() {
    let [old, new] = [2, 3].map(|value| {
        let body = [value; BLOCK - 4];
        [&body[..], &crc32fast::hash(&body).to_le_bytes()].concat()
    });
    let (mut cluster, [a, _b]) = boot();
    cluster.write(0, &new).unwrap();
    overwrite(file(&a, "0.img"), 0, &old);
    assert!(cluster.read(0, BLOCK) == new);
}

#[test]
fn damage_that_nobody_reads_is_found_and_mended_on_either_replica() {
    let (mut cluster, [a, b]) = boot();
    damage(&a, 1);
    damage(&b, 5);
    cluster.run_until(|_| has_ones(&a) && has_ones(&b));
}

#[test]
fn block_that_is_damaged_everywhere_is_an_error_and_never_data() {
    let (mut cluster, [a, b]) = boot();
    damage(&a, 3);
    damage(&b, 3);
    assert_eq!(cluster.run(DiskOp::Read { offset: 3 * BLOCK as u64, len: 512 }), Err(DiskError));
    assert_eq!(
        cluster.write(3 * BLOCK as u64 + 512, &[1; 512]),
        Err(DiskError),
        "it would seal the damage in"
    );
    assert!(cluster.read(0, BLOCK) == [1; BLOCK]);
    assert!(matches!(recovered(&[&a, &b]), Err(Error::Damaged { blocks: 1 })));
}

#[test]
fn block_that_two_of_three_copies_have_lost_is_read_from_the_third() {
    let (mut cluster, [a, b, _c]) = boot_three();
    damage(&a, 3);
    damage(&b, 3);
    assert!(cluster.read(0, 8 * BLOCK) == [1; 8 * BLOCK]);
}

#[test]
fn damage_is_never_copied_to_a_new_replica() {
    let ((mut cluster, [a, _b]), c) = (boot(), tempdir().unwrap());
    cluster.kill(2);
    damage(&a, 3);
    cluster.start(3, c.path());
    cluster.enter_view(&[(1, SEEDED), (3, UNSEEDED)]);
    cluster.run_until(
        |cluster| matches!(cluster.nodes[&1].health(), Health::Degraded(why) if why.contains("checksums")),
    );
    assert!(!cluster.is_whole());
}

#[test]
fn replica_whose_file_is_cut_short_is_reported_as_failed() {
    let (mut cluster, [_a, b]) = boot();
    File::create(file(&b, "0.img")).unwrap();
    cluster.run_until(|cluster| cluster.has_failed(2));
}

#[test]
fn recovery_takes_each_block_from_a_copy_that_has_it() {
    let (mut cluster, [a, b]) = boot();
    // The last change's intent would vouch for a block whose checksum is damaged.
    cluster.write(0, &[1; BLOCK]).unwrap();
    stop(cluster);
    damage(&a, 1);
    damage(&a, 12);
    overwrite(file(&a, "0.sums"), 4096 + 4 * 7, &[0; 4]);
    damage(&b, 5);
    assert_recovers(&[&a, &b], 1);
    assert!(matches!(recovered(&[&a]), Err(Error::Damaged { blocks: 3 })));
}

#[test]
fn recovery_sees_that_a_file_has_lost_its_blocks() {
    let (cluster, [a, b]) = boot();
    stop(cluster);
    File::create(file(&a, "0.img")).unwrap().set_len(common::DISK_BYTES).unwrap();
    assert_recovers(&[&a, &b], 1);
    assert!(matches!(recovered(&[&a]), Err(Error::Damaged { blocks: 8 })));
}

#[test]
fn recovery_gets_past_any_one_file_that_is_empty() {
    let (mut cluster, [a, b]) = boot();
    cluster.enter_view(&[(1, SEEDED), (2, SEEDED)]);
    save(&mut cluster, 2);
    stop(cluster);
    for name in ["0.img", "0.sums", "seal.json", "../view-1.json"] {
        let harmed = backup(&a);
        File::create(file(&harmed, name)).unwrap();
        assert_recovers(&[&harmed, &b], 2);
    }
}

/// The writes that a loss of power can take are those under way, which `power.rs` covers.
#[test]
fn block_that_has_lost_a_completed_write_is_damaged() {
    let (mut cluster, [a, _b]) = boot();
    let before = backup(&a);
    cluster.write(0, &[2; 8 * BLOCK]).unwrap();
    stop(cluster);
    fs::copy(file(&before, "0.img"), file(&a, "0.img")).unwrap();
    assert!(matches!(recovered(&[&a]), Err(Error::Damaged { blocks: 8 })));
    damage(&a, 4000);
    assert!(matches!(recovered(&[&a]), Err(Error::Damaged { blocks: 9 })), "nothing was written there");
}

#[test]
fn damage_near_a_write_that_was_under_way_is_never_given_as_good() {
    for block in [2, 5] {
        let (mut cluster, [a, b]) = boot();
        cluster.write(2 * BLOCK as u64, &[1; BLOCK]).unwrap();
        stop(cluster);
        damage(&a, block);
        assert_recovers(&[&a, &b], 1);
        assert!(matches!(recovered(&[&a]), Err(Error::Damaged { blocks: 1 })));
        let (start, how) = recovered_with(&[&a], Unchecked::Take).unwrap();
        assert_eq!(start[block * BLOCK + 99], b'?');
        assert!(how.warnings[0].ends_with(&format!("offsets {}", block * BLOCK)), "{how:?}");
    }
}

#[test]
fn node_that_is_killed_while_it_zeroes_leaves_every_block_checked() {
    let (mut cluster, [a, _b]) = boot();
    cluster.run(DiskOp::Zero { offset: 0, len: 8 * BLOCK as u32 }).unwrap();
    stop(cluster);
    overwrite(file(&a, "0.sums"), 4096, &[7; 4 * 8]);
    assert_recovers(&[&a], 0);
}

#[test]
fn block_that_has_lost_a_flushed_write_is_damaged() {
    let (mut cluster, [a, _b]) = boot();
    save(&mut cluster, 2);
    stop(cluster);
    overwrite(file(&a, "0.img"), 0, &[1; BLOCK]);
    assert!(matches!(recovered(&[&a]), Err(Error::Damaged { blocks: 1 })));
}

#[test]
fn backup_never_wins_over_a_current_copy() {
    let (mut cluster, [a, b]) = boot();
    let (old_a, old_b) = (backup(&a), backup(&b));
    (2..4).for_each(|value| save(&mut cluster, value));
    stop(cluster);
    assert_eq!(assert_recovers(&[&old_a, &b], 3).unread, None);
    assert_eq!(assert_recovers(&[&a, &old_b], 3).unread, None);
    assert!(assert_recovers(&[&old_a], 1).unread.is_some(), "alone, it can only be doubted");

    damage(&b, 0);
    assert!(matches!(recovered(&[&old_a, &b]), Err(Error::Damaged { .. })));
    File::create(file(&b, "seal.json")).unwrap();
    assert!(matches!(recovered(&[&old_a, &b]), Err(Error::OnlyStale { .. })));
}

#[test]
fn empty_record_never_lets_a_stale_copy_win() {
    let ((mut cluster, [a, b]), c) = (boot(), tempdir().unwrap());
    cluster.kill(1);
    cluster.start(3, c.path());
    cluster.enter_view(&[(2, SEEDED)]);
    save(&mut cluster, 2);
    stop(cluster);
    File::create(run_folder(&b).join("view-2.json")).unwrap();
    File::create(run_folder(&c).join("view-3.json")).unwrap();
    assert_recovers(&[&a, &b, &c], 2);
    let outcome =
        recover(&[&a, &c], None, Default::default(), "data", &c.path().join("disk"), Unchecked::Refuse);
    assert!(matches!(outcome, Err(Error::Unproven(why)) if why.contains("view-3.json")));
}

#[test]
fn empty_seal_of_an_old_run_does_not_concern_a_new_one() {
    let folder = tempdir().unwrap();
    import(folder.path(), 9, RUN, b"old");
    File::create(file(&folder, "seal.json")).unwrap();
    import(folder.path(), 1, RunId(8), b"new");
    let mut cluster = Cluster::new();
    cluster.start(1, folder.path());
    cluster.enter_view(&[(1, SEEDED)]);
    assert_eq!(cluster.read(0, 3), b"new");
    assert!(recovered(&[&folder]).unwrap().0.starts_with(b"new"));
}

#[test]
fn primary_with_no_copy_reads_from_a_replica_that_has_the_blocks() {
    const LONGEST_READ: usize = 4 << 20;
    let (mut cluster, [_stale, second, _third]) = boot_three();
    cluster.give_up(1);
    cluster.nodes[&1].handle_ruling(cluster.ruling.clone());
    cluster.write(0, &vec![2; LONGEST_READ]).unwrap();
    assert!(cluster.read(0, LONGEST_READ) == vec![2; LONGEST_READ]);
    damage(&second, 3);
    assert!(cluster.read(0, LONGEST_READ) == vec![2; LONGEST_READ]);
}

/// The second replica cannot mend the block, so the third is asked while the second's next reply would be on its way.
#[test]
fn reads_get_their_own_replies_if_the_primary_loses_its_copy_while_it_mends_it() {
    let (mut cluster, [a, b, _c]) = boot_three();
    damage(&a, 3);
    damage(&b, 3);
    let read = |block| DiskOp::Read { offset: (block * BLOCK) as u64, len: BLOCK as u32 };
    let damaged = cluster.submit(read(3));
    cluster.give_up(1);
    cluster.nodes[&1].handle_ruling(cluster.ruling.clone());
    let [ones, zeros] = [0, 9].map(|block| cluster.submit(read(block)));
    for (id, value) in [(damaged, 1), (ones, 1), (zeros, 0)] {
        cluster.run_until(|cluster| cluster.outcomes.contains_key(&id));
        assert!(cluster.outcomes[&id] == Ok(vec![value; BLOCK]), "read {id}");
    }
}

/// An older build's header listed, after the stamp, the ranges that had been written since a flush.
#[test]
fn replica_that_an_older_build_left_between_flushes_is_recovered() {
    for windows in [&[][..], &[(0, 64 << 10)], &[(0, 64 << 10), (1 << 20, 2 << 20)]] {
        let (cluster, [a, _b]) = boot();
        stop(cluster);
        let stamps = || Vec::from_iter(Holdings::of(a.path(), RUN).unwrap().copies.iter().map(|it| it.stamp));
        let (stamp, mut header) = (stamps()[0].unwrap(), [0; 508]);
        postcard::to_slice::<(Stamp, &[(u64, u64)])>(&(stamp, windows), &mut header).unwrap();
        let mut crc = crc32fast::Hasher::new_with_initial(!0);
        crc.update(&[1; BLOCK]);
        File::create(file(&a, "0.sums")).unwrap().set_len(4096 + common::DISK_BYTES / 1024).unwrap();
        overwrite(file(&a, "0.sums"), 0, &[&crc32fast::hash(&header).to_le_bytes()[..], &header].concat());
        overwrite(file(&a, "0.sums"), 4096, &(!crc.finalize()).to_le_bytes().repeat(8));
        assert_recovers(&[&a], 1);
        assert_eq!(stamps(), [Some(stamp)]);
    }
}

/// Each harm leaves an image that matches its checksums.
#[test]
fn copy_whose_files_are_emptied_or_put_back_in_use_is_given_up() {
    let harms: [fn(PathBuf, PathBuf); 4] = [
        |path, _| drop(File::create(path).unwrap()),
        |path, _| File::options().write(true).open(path).unwrap().set_len(BLOCK as u64).unwrap(),
        |path, old| File::create(path).unwrap().set_len(old.metadata().unwrap().len()).unwrap(),
        |path, old| assert!(Command::new("cp").args([old, path]).status().unwrap().success()),
    ];
    for harm in harms {
        let (mut cluster, [a, b, c]) = boot_three();
        let old = backup(&a);
        save(&mut cluster, 2);
        ["0.img", "0.sums"].into_iter().for_each(|name| harm(file(&a, name), file(&old, name)));
        let offset = common::DISK_BYTES - BLOCK as u64;
        cluster.submit(DiskOp::Write { offset, data: vec![3; BLOCK].into() });
        cluster.run_until(|cluster| cluster.has_failed(1) || cluster.pending.is_empty());
        assert!(cluster.has_failed(1));
        cluster.give_up(1);
        assert!(cluster.read(0, 8 * BLOCK) == [2; 8 * BLOCK]);
        cluster.run_until(|cluster| cluster.pending.is_empty());
        stop(cluster);
        assert_recovers(&[&a, &b, &c], 2);
    }
}

fn edit_seal(folder: &TempDir, from: &str, to: &str) {
    let seal = fs::read_to_string(file(folder, "seal.json")).unwrap();
    overwrite(file(folder, "seal.json"), seal.find(from).unwrap(), to.as_bytes());
}

#[test]
fn no_flipped_bit_gives_another_seal() {
    let folder = tempdir().unwrap();
    import(folder.path(), 1, RUN, b"data");
    let (path, copies) = (file(&folder, "seal.json"), || Holdings::of(folder.path(), RUN).unwrap().copies);
    let sound = copies().remove(0);
    for (at, byte) in fs::read(&path).unwrap().into_iter().enumerate() {
        for bit in 0..8 {
            overwrite(path.clone(), at, &[byte ^ 1 << bit]);
            assert!(copies().iter().all(|copy| *copy == sound), "bit {bit} of byte {at}");
        }
        overwrite(path.clone(), at, &[byte]);
    }
}

#[test]
fn seal_without_a_checksum_must_agree_with_its_image() {
    let (cluster, [a, _b]) = boot();
    stop(cluster);
    let seal = Holdings::of(a.path(), RUN).unwrap().copies.remove(0).seal;
    fs::write(file(&a, "seal.json"), serde_json::to_vec(&seal).unwrap()).unwrap();
    assert_recovers(&[&a], 1);
    edit_seal(&a, "67108864", "27108864");
    assert!(matches!(recovered(&[&a]), Err(Error::Copy(_))));
}

#[test]
fn seal_that_is_damaged_in_use_is_written_again() {
    let (mut cluster, [a, _b]) = boot();
    let sound = fs::read(file(&a, "seal.json")).unwrap();
    edit_seal(&a, "67108864", "27108864");
    save(&mut cluster, 2);
    assert!(fs::read(file(&a, "seal.json")).unwrap() == sound);
}

#[test]
fn write_that_meets_other_damage_in_each_copy_waits_for_the_mends() {
    // The scrub must not get there first.
    const FAR: usize = 4000;
    let (mut cluster, [a, b]) = boot();
    (0..16).for_each(|mebibyte| drop(cluster.write(mebibyte << 20, &vec![1; 1 << 20]).unwrap()));
    damage(&a, FAR);
    damage(&b, FAR + 1);
    cluster.write((FAR * BLOCK + 512) as u64, &[2; BLOCK]).unwrap();
    let expected = [&[1; 512][..], &[2; BLOCK], &[1; BLOCK - 512]].concat();
    assert!(cluster.read((FAR * BLOCK) as u64, 2 * BLOCK) == expected);
}

/// A folder, and what happens just before it is read.
struct Watched<'a>(PathBuf, &'a dyn Fn());

impl Source for Watched<'_> {
    fn read(&self, seal: &Seal, serial: &str, range: Range<u64>, sink: Sink) -> Result<(), Error> {
        self.1();
        self.0.read(seal, serial, range, sink)
    }

    fn holdings(&self, run: RunId) -> Result<Holdings, Error> {
        self.0.holdings(run)
    }
}

#[test]
fn recovery_takes_no_block_from_a_copy_that_has_gone_on() {
    for goes_on_at in [0, 1] {
        let (cluster, folders) = boot();
        let (cluster, first) = (std::cell::RefCell::new(cluster), backup(&folders[0]));
        damage(&first, 3);
        let go_on = || save(&mut cluster.borrow_mut(), 2);
        let watch = |folder: &TempDir, event| {
            (Holdings::of(folder.path(), RUN).unwrap(), Watched(folder.path().into(), event))
        };
        let best = if goes_on_at == 0 { &folders[0] } else { &first };
        let (sources, target) =
            ([watch(best, &go_on), watch(&folders[1], &go_on)], first.path().join("disk"));
        let outcome = recover_from(&sources, common::seen_end(), "data", &target, Unchecked::Refuse);
        assert!(matches!(outcome, Err(Error::StillWritten)), "{outcome:?}");
        assert!(!target.exists());
    }
}
