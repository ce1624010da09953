//! The console's files: the log of its output, and the input that the guest may still ask for.
//!
//! In both, a byte lies at its offset in the stream, so writing one twice does no harm.
//!
//! A job's log has only its kernel's messages, so a long one gets a hole in its middle. Without a job the log may be the only
//! copy of the guest's output, and it stays whole.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::{Condvar, Mutex};
use rustix::fs::{FallocateFlags, fallocate};
use spanvm_job::{SiphonError, siphon};

use crate::{Error, StateFolder};

/// The most input that is read ahead of the last commit.
const READ_AHEAD_BYTES: u64 = 4 << 20;
/// A job's log keeps its start, with the boot.
const HEAD_BYTES: u64 = 1 << 20;
/// It keeps between one and two times this much of its end.
const TAIL_BYTES: u64 = 64 << 20;

pub(crate) struct Console {
    folder: PathBuf,
    log: File,
    has_job: bool,
    typed: File,
    offsets: Mutex<ConsoleOffsets>,
    room: Condvar,
}

struct ConsoleOffsets {
    logged: u64,
    typed: u64,
    committed: u64,
}

impl Console {
    pub fn open(state: &StateFolder, has_job: bool) -> Result<Self, Error> {
        let (log, logged) = open(&state.console_log())?;
        let (typed, typed_bytes) = open(&state.streams().join("console.in"))?;
        let offsets = Mutex::new(ConsoleOffsets { logged, typed: typed_bytes, committed: 0 });
        Ok(Self { folder: state.path().to_owned(), log, has_job, typed, offsets, room: Condvar::new() })
    }

    /// Where the log ends.
    pub fn logged(&self) -> u64 {
        self.offsets.lock().logged
    }

    /// How much input there has been.
    pub fn typed(&self) -> u64 {
        self.offsets.lock().typed
    }

    pub fn log(&self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.log.write_all_at(bytes, offset).map_err(|error| self.failed(error))?;
        let logged = &mut self.offsets.lock().logged;
        let before = std::mem::replace(logged, (offset + bytes.len() as u64).max(*logged));
        if self.has_job && expendable(before) != expendable(*logged) {
            punch_hole(&self.log, expendable(*logged));
        }
        Ok(())
    }

    /// Adds to the input.
    pub fn type_in(&self, bytes: &[u8]) -> Result<(), Error> {
        let mut offsets = self.offsets.lock();
        self.typed.write_all_at(bytes, offsets.typed).map_err(|error| self.failed(error))?;
        offsets.typed += bytes.len() as u64;
        Ok(())
    }

    /// Adds to the input straight from a pipe or a file, and says whether that may have more.
    pub fn siphon(&self, source: BorrowedFd) -> Result<bool, Error> {
        let offset = self.offsets.lock().typed;
        let count = siphon(source, &self.typed, offset).map_err(|error| match error {
            SiphonError::Source(error) => error.into(),
            SiphonError::Spool(error) => self.failed(error),
        })?;
        self.offsets.lock().typed += count as u64;
        Ok(count > 0)
    }

    pub fn wait_for_room(&self) {
        let is_full = |at: &mut ConsoleOffsets| at.typed.saturating_sub(at.committed) >= READ_AHEAD_BYTES;
        self.room.wait_while(&mut self.offsets.lock(), is_full);
    }

    /// Copies the input from `offset` on, and says how much there was.
    pub fn input(&self, offset: u64, buffer: &mut [u8]) -> Result<usize, Error> {
        let count = self.offsets.lock().typed.saturating_sub(offset).min(buffer.len() as u64) as usize;
        self.typed.read_exact_at(&mut buffer[..count], offset).map_err(|error| self.failed(error))?;
        Ok(count)
    }

    pub fn forget_input_before(&self, offset: u64) {
        let mut offsets = self.offsets.lock();
        if offset > offsets.committed {
            // An old folder knows of less input than the guest has had.
            (offsets.committed, offsets.typed) = (offset, offsets.typed.max(offset));
            punch_hole(&self.typed, 0..offset);
            self.room.notify_all();
        }
    }

    fn failed(&self, error: io::Error) -> Error {
        Error::file("keep the console in", &self.folder)(error)
    }
}

/// What a job's log of this size may have dropped.
pub(crate) fn expendable(size: u64) -> Range<u64> {
    HEAD_BYTES..((size / TAIL_BYTES).saturating_sub(1) * TAIL_BYTES).max(HEAD_BYTES)
}

/// On a file system without holes the file just grows.
fn punch_hole(file: &File, Range { start, end }: Range<u64>) {
    let _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start);
}

fn open(path: &Path) -> Result<(File, u64), Error> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
    file.and_then(|file| file.metadata().map(|metadata| (file, metadata.len())))
        .map_err(Error::file("open", path))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Logs a byte at each offset, and returns those that are then still there.
    fn kept(has_job: bool, offsets: &[u64]) -> Vec<u64> {
        let folder = tempfile::tempdir().unwrap();
        let state = StateFolder::find(Some(folder.path())).unwrap();
        std::fs::create_dir(state.streams()).unwrap();
        let console = Console::open(&state, has_job).unwrap();
        offsets.iter().for_each(|&offset| console.log(offset, &[1]).unwrap());
        let is_kept = |&offset: &u64| {
            let mut byte = [0];
            console.log.read_exact_at(&mut byte, offset).unwrap();
            byte == [1]
        };
        offsets.iter().copied().filter(is_kept).collect()
    }

    #[test]
    fn only_a_jobs_long_log_loses_its_middle() {
        let offsets = Vec::from_iter((0..40).map(|count| count * TAIL_BYTES / 4));
        assert_eq!(kept(true, &offsets), [&[0], &offsets[32..]].concat());
        assert_eq!(kept(false, &offsets), offsets);
    }
}
