//! How far a run is known to have got. A backup or a copy of its folders cannot know that it is one, and this exposes it.
//!
//! The generation is kept in the state folder, and beside the `--disk` file, where it outlives the run. Each file is one sector,
//! which is written over, so a loss of power or a full disk leaves it whole. A generation only grows.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use parking_lot::Mutex;
use rustix::fs::OFlags;
use spanvm_control::GuestStatus;
use spanvm_disk::{FlushNumber, RunId};
use spanvm_job::if_present;
use spanvm_units::ViewId;

use crate::state::Run;
use crate::{Error, StateFolder};

const SECTOR_BYTES: usize = 512;
/// So many runs of one `--disk` fit in a sector.
const MOST_RUNS: usize = 5;

/// Held by whichever thread reads or writes one of the files.
static FILES: Mutex<()> = Mutex::new(());

/// A file's content, the latest run first.
type Entries = Vec<(RunId, ViewId, FlushNumber)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Generation {
    pub view: ViewId,
    /// A copy that has not got as far lacks confirmed writes.
    pub confirmed: FlushNumber,
}

/// The file for the generations of a `--disk`.
pub(crate) fn beside(disk: &Path) -> PathBuf {
    disk.with_file_name(format!(".{}.generation", disk.file_name().unwrap_or_default().display()))
}

fn files(state: &StateFolder, run: &Run) -> impl Iterator<Item = PathBuf> + use<> {
    run.disk.as_deref().map(beside).into_iter().chain([state.streams().join("generation")])
}

/// Makes a run's files, if they are not there. Nothing else does, so a late note cannot get in the way of a folder's removal.
pub(crate) fn create_files(state: &StateFolder, run: &Run) -> Result<(), Error> {
    files(state, run)
        .try_for_each(|path| if_present(open(&path, true)).map(drop).map_err(Error::file("write", &path)))
}

impl Generation {
    pub fn of(state: &StateFolder, run: &Run) -> Result<Self, Error> {
        files(state, run).try_fold(Self::default(), |all, path| Ok(all.merge(Self::read(&path, run.id)?)))
    }

    /// A file that is missing, or does not name the run, tells nothing.
    pub fn read(path: &Path, run: RunId) -> Result<Self, Error> {
        let _alone = FILES.lock();
        Ok(Self::among(&load(path).map_err(Error::file("read", path))?, run))
    }

    /// Durably raises the run's generation to this. A file that fails does not keep the other from it.
    pub fn note(self, state: &StateFolder, run: &Run) -> Result<(), Error> {
        let note = |path: PathBuf| self.note_in(&path, run.id).map_err(Error::file("write", &path));
        Vec::from_iter(files(state, run).map(note)).into_iter().collect()
    }

    fn note_in(self, path: &Path, run: RunId) -> io::Result<()> {
        let Some(file) = if_present(open(path, false))? else { return Ok(()) };
        let alone = FILES.lock();
        let entries = load(path).unwrap_or_default();
        let Self { view, confirmed } = self.merge(Self::among(&entries, run));
        let others = entries.into_iter().filter(|&(other, ..)| other != run);
        let entries = Entries::from_iter([(run, view, confirmed)].into_iter().chain(others).take(MOST_RUNS));
        file.write_all_at(format!("{:SECTOR_BYTES$}", serde_json::to_string(&entries)?).as_bytes(), 0)?;
        drop(alone);
        file.sync_all()
    }

    fn among(entries: &Entries, run: RunId) -> Self {
        let own = entries.iter().find(|&&(its_run, ..)| its_run == run);
        own.map(|&(_, view, confirmed)| Self { view, confirmed }).unwrap_or_default()
    }

    pub fn merge(self, other: Self) -> Self {
        Self { view: self.view.max(other.view), confirmed: self.confirmed.max(other.confirmed) }
    }
}

fn open(path: &Path, creates: bool) -> io::Result<File> {
    let no_link = OFlags::NOFOLLOW.bits() as i32;
    File::options().write(true).create(creates).truncate(false).custom_flags(no_link).open(path)
}

/// A file that has never been synced is empty, or all zeros.
fn load(path: &Path) -> io::Result<Entries> {
    let bytes = if_present(fs::read(path))?.filter(|bytes| bytes.iter().any(|&byte| byte != 0));
    Ok(bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose()?.unwrap_or_default())
}

/// Notes the generation of a guest that runs. It has a thread of its own, so that no output waits for a disk.
pub(crate) struct Recorder {
    sender: SyncSender<Generation>,
    sent: Generation,
}

impl Recorder {
    pub fn start(state: &StateFolder, run: &Run) -> Self {
        let ((sender, generations), state, run) =
            (mpsc::sync_channel::<Generation>(1), state.clone(), run.clone());
        // A note that fails leaves an older generation, which is still true.
        thread::spawn(move || generations.iter().for_each(|it| drop(it.note(&state, &run))));
        Self { sender, sent: Generation::default() }
    }

    pub fn handle_status(&mut self, status: &GuestStatus) {
        let now = self.sent.merge(Generation { view: status.roster.view, confirmed: status.confirmed });
        if now != self.sent && self.sender.try_send(now).is_ok() {
            self.sent = now;
        }
    }
}
