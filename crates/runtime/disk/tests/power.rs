//! Real files, and a loss of power at every step of a change, which keeps any mixture of the sectors that were not synced.

use std::fs;
use std::path::{Path, PathBuf};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_disk::{
    Catalog, DiskSpec, Edit, Error, Folder, Holdings, Import, RunId, Span, Stamp, Storage, Unchecked,
    recover, settle_copy,
};
use spanvm_units::NodeId;
use tempfile::{TempDir, tempdir};

const SECTOR: usize = 512;
/// The last block is a short one.
const SECTORS: usize = 67;

/// The content of the image, and of its checksums.
type Files = [Vec<u8>; 2];

struct Replica {
    root: TempDir,
    folder: Folder,
    rng: ChaCha8Rng,
}

impl Replica {
    fn new(seed: u64) -> Self {
        let root = tempdir().unwrap();
        let disks = vec![DiskSpec { serial: "data".into(), bytes: (SECTORS * SECTOR) as u64 }];
        Import::begin(root.path(), NodeId(1), Catalog { run: RunId(7), disks, ..Catalog::default() })
            .unwrap()
            .finish()
            .unwrap();
        let mut folder = Folder::new(root.path(), NodeId(1));
        assert!(folder.open_import().unwrap());
        Self { root, folder, rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    fn paths(&self) -> [PathBuf; 2] {
        let copy = self.root.path().join(format!("disks/run-{}/copy-0-1", RunId(7)));
        ["0.img", "0.sums"].map(|name| copy.join(name))
    }

    fn files(&self) -> Files {
        self.paths().map(|path| fs::read(path).unwrap())
    }

    fn random_edit(&mut self) -> Edit {
        let first = self.rng.random_range(0..SECTORS);
        let (offset, bytes) = ((first * SECTOR) as u64, self.rng.random_range(1..=SECTORS - first) * SECTOR);
        if self.rng.random_ratio(1, 3) {
            return Edit::Zero(Span { disk: 0, offset, bytes: bytes as u64 });
        }
        Edit::Write { disk: 0, offset, data: vec![self.rng.random::<u8>(); bytes].into() }
    }

    fn change(&mut self) -> [Vec<Files>; 3] {
        let edits = Vec::from_iter((0..self.rng.random_range(1..5)).map(|_| self.random_edit()));
        self.make(edits)
    }

    /// Makes a change, and returns the files as they were at each step of each of its three syncs.
    fn make(&mut self, edits: Vec<Edit>) -> [Vec<Files>; 3] {
        let before = self.files();
        self.folder.announce(&edits).unwrap();
        let mut steps = vec![self.files()];
        for edit in edits {
            match edit {
                Edit::Write { disk, offset, data } => self.folder.write(disk, offset, &data).unwrap(),
                Edit::Zero(span) => self.folder.zero(span.disk, span.offset, span.bytes).unwrap(),
            }
            steps.push(self.files());
        }
        self.folder.sync(Stamp::default()).unwrap();
        let after = self.files();
        let last = steps.iter().chain([&after]).map(|[_, sums]| [after[0].clone(), sums.clone()]).collect();
        [vec![before, steps[0].clone()], steps, last]
    }

    /// Takes each sector from any of the steps.
    fn mixture(&mut self, steps: &[Files]) -> Files {
        [0, 1].map(|file| {
            let mut mixture = steps.last().unwrap()[file].clone();
            for (index, sector) in mixture.chunks_mut(SECTOR).enumerate() {
                let step = &steps[self.rng.random_range(0..steps.len())][file];
                let kept = step.iter().skip(index * SECTOR).chain([&0; SECTOR]);
                sector.iter_mut().zip(kept).for_each(|(byte, &kept)| *byte = kept);
            }
            mixture
        })
    }

    fn recover_with(&self, files: &Files) -> Result<Vec<u8>, Error> {
        let (present, target) = (self.files(), self.root.path().join("disk"));
        let put =
            |files: &Files| self.paths().iter().zip(files).for_each(|(at, it)| fs::write(at, it).unwrap());
        put(files);
        let outcome = recover(
            &[Path::new(self.root.path())],
            None,
            spanvm_disk::Evidence { last_view: Some(Default::default()), ..Default::default() },
            "data",
            &target,
            Unchecked::Refuse,
        );
        put(&present);
        outcome.map(|_| fs::read(target).unwrap())
    }
}

#[test]
fn loss_of_power_at_any_step_leaves_each_sector_old_or_new_and_none_damaged() {
    let mut replica = Replica::new(1);
    for _ in 0..100 {
        for steps in replica.change() {
            let left = replica.mixture(&steps);
            for (index, sector) in replica.recover_with(&left).unwrap().chunks(SECTOR).enumerate() {
                assert!(steps.iter().any(|[data, _]| data[index * SECTOR..].starts_with(sector)));
            }
        }
    }
}

#[test]
fn copy_that_is_settled_after_a_loss_of_power_can_be_read_and_changed_again() {
    let mut replica = Replica::new(4);
    let seal = Holdings::of(replica.root.path(), RunId(7)).unwrap().copies.remove(0).seal;
    for round in 0..150 {
        let steps = replica.change()[round % 3].clone();
        let left = replica.mixture(&steps);
        replica.paths().iter().zip(left).for_each(|(path, content)| fs::write(path, content).unwrap());
        settle_copy(replica.root.path(), &seal).unwrap();
        replica.folder = Folder::new(replica.root.path(), NodeId(1));
        assert!(replica.folder.open_import().unwrap());
        let mut disk = vec![0; SECTORS * SECTOR];
        replica.folder.read(0, 0, &mut disk).unwrap();
        for (index, sector) in disk.chunks(SECTOR).enumerate() {
            assert!(steps.iter().any(|[data, _]| data[index * SECTOR..].starts_with(sector)));
        }
    }
}

#[test]
fn damage_beside_or_under_a_change_is_refused_or_written_over() {
    let mut replica = Replica::new(2);
    for _ in 0..100 {
        for steps in replica.change() {
            let mut left = replica.mixture(&steps);
            left[0][replica.rng.random_range(0..SECTORS * SECTOR)] ^= 1;
            match replica.recover_with(&left) {
                Ok(disk) => {
                    assert!(disk.chunks(SECTOR).all(|sector| sector.iter().all(|&it| it == sector[0])))
                }
                Err(error) => assert!(matches!(error, Error::Damaged { blocks: 1 }), "{error}"),
            }
        }
    }
}

#[test]
fn header_that_is_ahead_of_its_intent_lets_the_last_one_excuse_no_damage() {
    let mut replica = Replica::new(3);
    let write = Edit::Write { disk: 0, offset: 0, data: vec![1; 4096].into() };
    replica.make(vec![Edit::Zero(Span { disk: 0, offset: 0, bytes: 4096 }), write]);
    let [announcing, ..] = replica.make(vec![Edit::Zero(Span { disk: 0, offset: 8192, bytes: 4096 })]);
    let mut left = announcing[0].clone();
    left[1][..SECTOR].copy_from_slice(&announcing[1][1][..SECTOR]);
    assert!(replica.recover_with(&left).unwrap().starts_with(&[1; 4096]));
    left[0][99] ^= 1;
    assert!(matches!(replica.recover_with(&left), Err(Error::Damaged { blocks: 1 })));
}

#[test]
fn view_that_cannot_be_recorded_shows_that_the_folder_was_removed() {
    let mut replica = Replica::new(0);
    fs::remove_dir_all(replica.root.path()).unwrap();
    // A confined node cannot make its folder again.
    fs::write(replica.root.path(), "").unwrap();
    assert!(replica.folder.record_view(RunId(7), &Default::default()).is_err());
    fs::remove_file(replica.root.path()).unwrap();
    assert!(replica.folder.lacks_files());
}
