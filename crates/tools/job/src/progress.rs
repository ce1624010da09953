//! How far a job has got, kept where the next client finds it.
//!
//! The file is rewritten in place by one write of less than a sector, which neither a kill nor a loss of power can
//! tear. It is synced only now and then, so after a loss of power it may be any version since the last sync.

use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{JobError, Stream};

/// The stage that a job is at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The runner has not spoken yet.
    #[default]
    Booting,
    /// The inputs are on their way.
    Loading,
    /// The command has started.
    Running,
    /// The job is over: its output has been passed on, and its results and the guest's data disk are synced.
    /// The status is the command's, or 128 plus the signal that killed it.
    Exited(u8),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// What the job stream has said. Standard output and error may lag behind it.
    pub(crate) announced: Phase,
    /// For each stream, how much output has had its effect.
    pub(crate) settled: [u64; 3],
    /// Where the next client goes on in the job stream. The effects of all records before it are on disk.
    pub(crate) replay_from: u64,
    /// For each stream, where the guest has said that its output ends.
    pub(crate) ends: [u64; 3],
    pub(crate) stdin_bytes: u64,
    pub(crate) stdin_closed: bool,
    pub(crate) stop: Option<Stop>,
    /// Whether the guest has said that it holds results that nobody asked for.
    pub(crate) has_unsent_results: bool,
}

pub(crate) const SIGNAL_BITS: u8 = 6;

/// The order to end the command before its time. A job gets one at most.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stop {
    /// Above its [`SIGNAL_BITS`] is the port whose reader has gone, or 0.
    pub(crate) signal: u8,
    /// Whether standard input had ended by then, which fixes the order of the two records.
    pub(crate) follows_stdin: bool,
}

impl Progress {
    /// No stream is so long that adding to its offset could overflow.
    fn checked(self) -> io::Result<Self> {
        let is_sound = self
            .settled
            .iter()
            .chain([&self.replay_from, &self.stdin_bytes])
            .all(|&offset| offset <= i64::MAX as u64);
        if is_sound { Ok(self) } else { Err(io::ErrorKind::InvalidData.into()) }
    }

    pub(crate) fn phase(&self) -> Phase {
        let lags = |stream: Stream| self.settled[stream.index()] < self.ends[stream.index()];
        match self.announced {
            Phase::Exited(_) if Stream::ALL.into_iter().any(lags) => Phase::Running,
            phase => phase,
        }
    }
}

/// The file that holds a job's progress. Its lock makes the holder the job's only client.
pub(crate) struct ProgressFile {
    path: PathBuf,
    file: File,
}

impl ProgressFile {
    pub(crate) fn lock(path: &Path) -> Result<Self, JobError> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.map_err(JobError::state(path))?;
        match file.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), file }),
            Err(TryLockError::WouldBlock) => Err(JobError::Busy),
            Err(TryLockError::Error(error)) => Err(JobError::state(path)(error)),
        }
    }

    pub(crate) fn load(&mut self) -> Result<Progress, JobError> {
        let mut bytes = Vec::new();
        self.file
            .read_to_end(&mut bytes)
            .and_then(|_| postcard::from_bytes(&bytes).map_err(io::Error::other))
            .and_then(Progress::checked)
            .map_err(JobError::state(&self.path))
    }

    pub(crate) fn save(&self, progress: &Progress) -> Result<(), JobError> {
        let bytes = postcard::to_stdvec(progress).expect("plain data can be serialized");
        self.file.write_all_at(&bytes, 0).map_err(JobError::state(&self.path))
    }

    pub(crate) fn sync(&self) -> Result<(), JobError> {
        self.file.sync_data().map_err(JobError::state(&self.path))
    }
}
