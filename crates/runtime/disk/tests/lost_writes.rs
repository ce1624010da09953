//! A host's disk that loses confirmed blocks together with their checksums, so that the old pairs match.

mod common;

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use common::{Cluster, RUN, SEEDED, UNSEEDED};
use rustix::fs::{FallocateFlags, fallocate};
use spanvm_board::DiskOp;
use spanvm_disk::{Edit, Error, Extent, Folder, Holdings, Storage, Unchecked, adopt_copy, recover};
use spanvm_units::NodeId;
use tempfile::{TempDir, tempdir};

const BLOCK: usize = 4096;
/// Which blocks lose a change, and their values before and after it. Zeros are holes.
const LOSSES: [(Range<usize>, u8, u8); 5] =
    [(5000..5001, 1, 2), (5000..5200, 1, 2), (5000..5001, 0, 2), (5000..5003, 0, 2), (5000..5400, 1, 0)];

fn file(folder: &TempDir, name: &str) -> PathBuf {
    let entries = fs::read_dir(folder.path().join(format!("disks/run-{RUN}"))).unwrap();
    entries.map(|entry| entry.unwrap().path()).find(|path| path.is_dir()).unwrap().join(name)
}

/// Returns what puts some blocks and their checksums back as they are now.
fn remember(folder: &TempDir, blocks: &Range<usize>) -> impl FnOnce() + use<> {
    let pages_of_table = 1 + blocks.start / 1024..1 + blocks.end.div_ceil(1024);
    let parts = [("0.img", blocks.clone()), ("0.sums", pages_of_table)].map(|(name, pages)| {
        let file = File::options().read(true).write(true).open(file(folder, name)).unwrap();
        let (offset, mut old) = ((pages.start * BLOCK) as u64, vec![0; pages.len() * BLOCK]);
        file.read_exact_at(&mut old, offset).unwrap();
        (file, offset, old)
    });
    move || {
        for (file, offset, old) in parts {
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            if old.iter().any(|&byte| byte != 0) || fallocate(&file, punch, offset, old.len() as u64).is_err()
            {
                file.write_all_at(&old, offset).unwrap();
            }
        }
    }
}

fn set(cluster: &mut Cluster, blocks: &Range<usize>, value: u8) {
    let (offset, len) = ((blocks.start * BLOCK) as u64, blocks.len() * BLOCK);
    match value {
        0 => cluster.run(DiskOp::Zero { offset, len: len as u32 }).unwrap(),
        _ => cluster.write(offset, &vec![value; len]).unwrap(),
    };
}

/// Two replicas that have made a change, and what makes the first lose it.
fn change(blocks: &Range<usize>, old: u8, new: u8) -> (Cluster, [TempDir; 2], impl FnOnce() + use<>) {
    let folders = [(); 2].map(|()| tempdir().unwrap());
    let mut cluster = Cluster::boot(folders[0].path(), folders[1].path());
    set(&mut cluster, blocks, old);
    let lose = remember(&folders[0], blocks);
    set(&mut cluster, blocks, new);
    (cluster, folders, lose)
}

fn recovered(folders: &[&TempDir], blocks: &Range<usize>, unchecked: Unchecked) -> Result<Vec<u8>, Error> {
    let (target, mut found) = (tempfile::NamedTempFile::new().unwrap(), vec![0; blocks.len() * BLOCK]);
    recover(folders, None, common::seen_end(), "data", target.path(), unchecked)?;
    File::open(target.path()).unwrap().read_exact_at(&mut found, (blocks.start * BLOCK) as u64).unwrap();
    Ok(found)
}

fn adopt(folder: &TempDir) -> Result<(), Error> {
    adopt_copy(folder.path(), &Holdings::of(folder.path(), RUN).unwrap().copies[0].seal, NodeId(9))
}

#[test]
fn guest_reads_what_it_wrote_even_after_a_write_beside_it() {
    for (blocks, old, new) in LOSSES {
        let (mut cluster, _folders, lose) = change(&blocks, old, new);
        lose();
        set(&mut cluster, &(blocks.start - 1..blocks.start), 3);
        let found = cluster.read((blocks.start * BLOCK) as u64, blocks.len() * BLOCK);
        assert!(found.iter().all(|&byte| byte == new), "{blocks:?}, from {old} to {new}");
    }
}

#[test]
fn new_replica_gets_what_the_guest_wrote() {
    let (blocks, c) = (5000..5003, tempdir().unwrap());
    let (mut cluster, _folders, lose) = change(&blocks, 0, 2);
    lose();
    cluster.start(3, c.path());
    cluster.enter_view(&[(1, SEEDED), (2, SEEDED), (3, UNSEEDED)]);
    cluster.run_until(Cluster::is_whole);
    cluster.kill(3);
    assert!(recovered(&[&c], &blocks, Unchecked::Refuse).unwrap() == [2; 3 * BLOCK]);
}

#[test]
fn loss_after_the_last_write_is_neither_recovered_nor_resumed() {
    for (blocks, old, new) in LOSSES {
        let (mut cluster, [a, b], lose) = change(&blocks, old, new);
        [1, 2].into_iter().for_each(|node| cluster.kill(node));
        lose();
        assert!(recovered(&[&a, &b], &blocks, Unchecked::Refuse).unwrap().iter().all(|&byte| byte == new));
        assert!(matches!(recovered(&[&a], &blocks, Unchecked::Refuse), Err(Error::Damaged { .. })));
        assert!(recovered(&[&a], &blocks, Unchecked::Take).unwrap().iter().all(|&byte| byte == old));
        assert!(adopt(&a).unwrap_err().to_string().contains("has lost a write"));
        adopt(&b).unwrap();
    }
}

#[test]
fn neither_other_damage_nor_a_change_under_way_hides_a_loss_or_passes_for_one() {
    for is_lost in [false, true] {
        let (root, blocks) = (tempdir().unwrap(), 5000..5001);
        common::import(root.path(), 1, RUN, b"imported");
        let (mut folder, lose) = (Folder::new(root.path(), NodeId(1)), remember(&root, &blocks));
        folder.open_import().unwrap();
        // The second write is 16 MiB on, so its checksum counts towards the same total. It is never synced.
        for block in [5000, 9096] {
            folder.sync(Default::default()).unwrap();
            let extent = Extent { offset: (block * BLOCK) as u64, data: vec![2; BLOCK] };
            folder
                .announce(&[Edit::Write { disk: 0, offset: extent.offset, data: extent.data.clone().into() }])
                .unwrap();
            folder.write(0, extent.offset, &extent.data).unwrap();
        }
        is_lost.then(lose);
        for (name, offset) in [("0.img", 5001 * BLOCK), ("0.sums", BLOCK + 5002 * 4)] {
            let file = File::options().write(true).open(file(&root, name)).unwrap();
            file.write_all_at(b"?", offset as u64).unwrap();
        }
        let (outcome, expected) =
            (recovered(&[&root], &blocks, Unchecked::Refuse), if is_lost { 512 } else { 2 });
        assert!(matches!(outcome, Err(Error::Damaged { blocks }) if blocks == expected), "{outcome:?}");
        assert_eq!(adopt(&root).is_err(), is_lost);
    }
}
