//! How far a run is known to have got. A backup or a copy of its folders cannot know that it is one, and this exposes it.
//!
//! The generation is kept in the state folder, in its [witnesses](crate::folder::witness), and beside the `--disk` file. Each file is one sector,
//! which is written over, so a loss of power or a full disk leaves it whole. A generation only grows.
//!
//! These files can be in a backup too. So only an *original* one shows that the run has got no further: the very file that a client
//! wrote while the guest ran. A file names its own inode, and no tool that puts its time of modification back can do so with its time of change.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, utimensat};
use spanvm_control::GuestStatus;
use spanvm_disk::{FlushNumber, RunId};
use spanvm_units::ViewId;

use super::witness::{self, Writers};
use crate::host::identity::{FileId, identify};
use crate::host::trusted;
use crate::record::run::Run;
use crate::{Error, StateFolder};

const SECTOR_BYTES: usize = 512;
/// So many runs of one `--disk` fit in a sector.
const MOST_RUNS: usize = 4;
const NAME: &str = "generation";

/// A lock for each file, so that one whose disk hangs keeps nobody from the others.
static LOCKS: Mutex<BTreeMap<PathBuf, Arc<Mutex<()>>>> = Mutex::new(BTreeMap::new());

/// A file's generations, the latest run first.
type Entries = Vec<(RunId, ViewId, FlushNumber, bool)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Generation {
    pub view: ViewId,
    /// A copy that has not got as far lacks confirmed writes.
    pub confirmed: FlushNumber,
    /// Whether it comes from the running guest, or from an original file.
    pub is_original: bool,
}

/// The file for the generations of a `--disk`.
pub(crate) fn file_beside(disk: &Path) -> PathBuf {
    disk.with_file_name(format!(".{}.generation", disk.file_name().unwrap_or_default().display()))
}

/// The files whose errors count.
fn own_files(state: &StateFolder, run: &Run) -> impl Iterator<Item = PathBuf> + use<> {
    run.disk.as_deref().map(file_beside).into_iter().chain([state.streams().join(NAME)])
}

fn witnesses(run: RunId) -> Writers<Generation> {
    Writers::start(move |home| {
        move |generation: Generation| {
            if let Some(folder) = witness::folder_in(&home, run) {
                let _ = generation.note_in(&folder.join(NAME), run, generation != Generation::FIRST);
            }
        }
    })
}

fn lock_of(path: &Path) -> Arc<Mutex<()>> {
    LOCKS.lock().entry(path.to_owned()).or_default().clone()
}

/// What each of a run's files outside its state folder says.
pub(crate) fn outside(run: RunId, disk: Option<&Path>) -> Result<Vec<(PathBuf, Generation)>, Error> {
    let read = |path: PathBuf| Generation::read(&path, run).map(|generation| (path, generation));
    let witnesses = witness::folders(run).map(|folder| read(folder.join(NAME))).filter(Result::is_ok);
    disk.map(file_beside).map(read).into_iter().chain(witnesses).collect()
}

/// Makes a run's files, if they are not there. Nothing else does, so a late note cannot get in the way of a folder's removal.
pub(crate) fn create_files(state: &StateFolder, run: &Run) -> Result<(), Error> {
    if run.is_witnessed {
        let id = run.id;
        let create =
            move |home: &Path| drop(witness::create_in(home, id).map(|it| open(&it.join(NAME), true)));
        Writers::start(move |home| move |()| create(&home)).note(());
    }
    own_files(state, run)
        .try_for_each(|path| open(&path, true).map(drop).map_err(Error::file("write", &path)))
}

impl Generation {
    /// That of a run that has yet to start.
    pub const FIRST: Self = Self::of_view(ViewId(0), true);

    pub const fn of_view(view: ViewId, is_original: bool) -> Self {
        Self { view, confirmed: FlushNumber { view: ViewId(0), count: 0 }, is_original }
    }

    /// What all of a run's files say together.
    pub fn of(state: &StateFolder, run: &Run) -> Result<Self, Error> {
        let own = Self::read(&state.streams().join(NAME), run.id)?;
        Ok(outside(run.id, run.disk.as_deref())?.into_iter().fold(own, |all, (_, it)| all.merge(it)))
    }

    /// Whether its files show that the guest has got no further than the snapshot of the view `held`.
    ///
    /// They do not note a guest's first output. So once a resume has begun, no witness can tell a later backup from the state folder itself.
    pub fn vouches_for(held: ViewId, state: &StateFolder, run: &Run) -> Result<bool, Error> {
        let all = Self::of(state, run)?;
        Ok(if all.view > held { Self::read(&state.streams().join(NAME), run.id)? } else { all }.is_original)
    }

    /// A file that is missing, or does not name the run, tells nothing.
    fn read(path: &Path, run: RunId) -> Result<Self, Error> {
        // A write that hangs has changed nothing yet.
        let lock = lock_of(path);
        let _alone = lock.try_lock_for(witness::PATIENCE);
        Ok(Self::among(&load(path).map_err(Error::file("read", path))?, run))
    }

    /// Durably raises the run's generation to this. A file that fails does not keep the others from it.
    pub fn note(self, state: &StateFolder, run: &Run) -> Result<(), Error> {
        self.note_with(state, run, &witnesses(run.id))
    }

    fn note_with(self, state: &StateFolder, run: &Run, witnesses: &Writers<Self>) -> Result<(), Error> {
        let note = |path: PathBuf| self.note_in(&path, run.id, true).map_err(Error::file("write", &path));
        let outcomes = Vec::from_iter(own_files(state, run).map(note));
        witnesses.note(self);
        outcomes.into_iter().collect()
    }

    /// A file that has missed a note no longer shows that the run has got no further. A full disk still lets its time be set.
    fn note_in(self, path: &Path, run: RunId, syncs: bool) -> io::Result<()> {
        let untouched = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
        let as_of_a_copy = Timestamps { last_access: untouched, last_modification: Timespec::default() };
        let outcome = self.write(path, run, syncs);
        outcome.inspect_err(|_| _ = utimensat(CWD, path, &as_of_a_copy, AtFlags::SYMLINK_NOFOLLOW))
    }

    fn write(self, path: &Path, run: RunId, syncs: bool) -> io::Result<()> {
        let Some(file) = open(path, false)? else { return Ok(()) };
        let lock = lock_of(path);
        let alone = lock.lock();
        let entries = load(path).unwrap_or_default();
        let Self { view, confirmed, is_original } = self.merge(Self::among(&entries, run));
        let others = entries.into_iter().filter(|&(other, ..)| other != run);
        let entries = [(run, view, confirmed, is_original)].into_iter().chain(others).take(MOST_RUNS);
        let content = serde_json::to_string(&(identify(&file)?, Entries::from_iter(entries)))?;
        file.write_all_at(format!("{content:SECTOR_BYTES$}").as_bytes(), 0)?;
        drop(alone);
        if syncs { file.sync_all() } else { Ok(()) }
    }

    fn among(entries: &Entries, run: RunId) -> Self {
        let own = entries.iter().find(|&&(its_run, ..)| its_run == run);
        own.map(|&(_, view, confirmed, is_original)| Self { view, confirmed, is_original })
            .unwrap_or_default()
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            view: self.view.max(other.view),
            confirmed: self.confirmed.max(other.confirmed),
            is_original: self.is_original || other.is_original,
        }
    }
}

fn open(path: &Path, creates: bool) -> io::Result<Option<File>> {
    trusted::open(path, File::options().write(true).create(creates).truncate(false).mode(0o644))
}

/// A file that has never been synced is empty, or all zeros.
fn load(path: &Path) -> io::Result<Entries> {
    let Some(file) = trusted::open(path, File::options().read(true))? else { return Ok(Entries::new()) };
    let bytes = trusted::read(&file, SECTOR_BYTES)?;
    if bytes.iter().all(|&byte| byte == 0) {
        return Ok(Entries::new());
    }
    let ((id, mut entries), about): ((FileId, Entries), _) =
        (serde_json::from_slice(&bytes)?, file.metadata()?);
    if id != identify(&file)? || (about.mtime(), about.mtime_nsec()) != (about.ctime(), about.ctime_nsec()) {
        entries.iter_mut().for_each(|(.., is_original)| *is_original = false);
    }
    Ok(entries)
}

/// Notes the generation of a guest that runs. It has a thread of its own, so that no output waits for a disk.
pub(crate) struct Recorder {
    sender: SyncSender<Generation>,
    sent: Generation,
}

impl Recorder {
    pub fn start(state: &StateFolder, run: &Run) -> Self {
        // This may be another machine than the last client's.
        let _ = create_files(state, run);
        let ((sender, generations), state, run) =
            (mpsc::sync_channel::<Generation>(1), state.clone(), run.clone());
        let witnesses = witnesses(run.id);
        // A note that fails leaves an older generation, which is still true.
        thread::spawn(move || generations.iter().for_each(|it| drop(it.note_with(&state, &run, &witnesses))));
        Self { sender, sent: Generation::default() }
    }

    pub fn handle_status(&mut self, status: &GuestStatus) {
        let now = self.sent.merge(Generation {
            view: status.roster.view,
            confirmed: status.confirmed,
            is_original: true,
        });
        if now != self.sent && self.sender.try_send(now).is_ok() {
            self.sent = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_that_has_missed_a_note_no_longer_passes_for_an_original() {
        // Not even root can open a folder for writing.
        let unwritable = tempfile::tempdir().unwrap();
        assert!(Generation::FIRST.note_in(unwritable.path(), RunId(1), true).is_err());
        let about = unwritable.path().metadata().unwrap();
        assert_ne!(about.mtime(), about.ctime());
    }
}
