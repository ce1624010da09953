//! Standard input that the guest may still ask for.
//!
//! A pipe cannot be read twice, so what is taken from it goes to a file at its offset in the stream, and
//! outlives both a rollback and the client. The part that has been acknowledged becomes a hole.

use std::fs::{self, File};
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, FileType, fallocate, fstat};

use crate::siphon::PIECE_BYTES;
use crate::spool_sums::{BLOCK_BYTES, SpoolSums};
use crate::{JobError, SiphonError, if_present, read_input_at, siphon};

/// The most input that is read ahead of the guest's acknowledgment.
pub(crate) const WINDOW_BYTES: u64 = 4 << 20;

pub(crate) struct Spool {
    path: PathBuf,
    file: File,
    sums: Mutex<SpoolSums>,
}

impl Spool {
    pub(crate) fn open(path: &Path) -> Result<Self, JobError> {
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
        let sums = Mutex::new(SpoolSums::load(&sums_path(path)).map_err(JobError::state(&sums_path(path)))?);
        Ok(Self { path: path.to_owned(), file: file.map_err(JobError::state(path))?, sums })
    }

    pub(crate) fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), JobError> {
        self.sums.lock().forget_from(offset);
        self.file.write_all_at(bytes, offset).map_err(JobError::state(&self.path))
    }

    pub(crate) fn siphon(
        &self,
        offset: u64,
        source: BorrowedFd,
        position: Option<u64>,
    ) -> Result<usize, JobError> {
        if position.is_some() {
            let mut buffer = vec![0; PIECE_BYTES];
            let count = read_input_at(source, position, &mut buffer)?;
            return self
                .file
                .write_all_at(&buffer[..count], offset)
                .map(|()| count)
                .map_err(JobError::state(&self.path));
        }
        match siphon(source, &self.file, offset) {
            Ok(0) if self.has_failed(source)? => Err(JobError::Stdin(io::ErrorKind::ConnectionReset.into())),
            Ok(count) => Ok(count),
            Err(SiphonError::Source(error)) => self.note_failure(source).and(Err(error)),
            Err(SiphonError::Spool(error)) => Err(JobError::state(&self.path)(error)),
        }
    }

    /// A socket tells its error once, and then reads as ended. So it is noted for the next client, which may have the same one.
    fn note_failure(&self, source: BorrowedFd) -> Result<(), JobError> {
        let Some(note) = self.failure_note(source) else { return Ok(()) };
        let file = File::options().append(true).create(true).mode(0o600).open(&note);
        file.map(drop).map_err(JobError::state(&note))
    }

    fn has_failed(&self, source: BorrowedFd) -> Result<bool, JobError> {
        self.failure_note(source).map_or(Ok(false), |note| note.try_exists().map_err(JobError::state(&note)))
    }

    /// An empty file that is named for the socket, if `source` is one.
    fn failure_note(&self, source: BorrowedFd) -> Option<PathBuf> {
        let socket =
            fstat(source).ok().filter(|it| FileType::from_raw_mode(it.st_mode) == FileType::Socket)?;
        Some(self.path.with_extension(format!("failed-{}", socket.st_ino)))
    }

    pub(crate) fn sync(&self) -> Result<(), JobError> {
        let (mut sums, failed) = (self.sums.lock(), JobError::state(&self.path));
        let new = sums.extended(&self.file, WINDOW_BYTES + PIECE_BYTES as u64).map_err(&failed)?;
        self.file.sync_data().map_err(&failed)?;
        if new != *sums {
            new.store(&sums_path(&self.path)).map_err(&failed)?;
            *sums = new;
        }
        Ok(())
    }

    pub(crate) fn set_len(&self, bytes: u64) -> Result<(), JobError> {
        if bytes == 0 {
            if_present(fs::remove_file(sums_path(&self.path))).map_err(JobError::state(&self.path))?;
        }
        self.sums.lock().forget_from(bytes);
        self.file.set_len(bytes).map_err(JobError::state(&self.path))
    }

    pub(crate) fn len(&self) -> Result<u64, JobError> {
        let sums = self.sums.lock();
        self.file.metadata().and_then(|it| sums.check_length(it.len())).map_err(JobError::state(&self.path))
    }

    pub(crate) fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), JobError> {
        let checked = self.sums.lock().check(&self.file, offset..offset + buffer.len() as u64);
        checked.and_then(|()| self.file.read_exact_at(buffer, offset)).map_err(JobError::state(&self.path))
    }

    pub(crate) fn forget_before(&self, offset: u64) {
        let (mut sums, offset) = (self.sums.lock(), offset - offset % BLOCK_BYTES);
        sums.forget_before(offset);
        // On a file system without holes the file just grows.
        let _ = fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, offset);
    }
}

fn sums_path(spool: &Path) -> PathBuf {
    spool.with_extension("sums")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_outlives_later_syncs_and_holes_are_none() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Spool::open(&folder.path().join("stdin")).unwrap();
        let append = |offset| open().write(offset, &[1; 5000]).and_then(|()| open().sync()).unwrap();
        append(0);
        append(5000);
        let spool = open();
        spool.forget_before(4100);
        spool.read(0, &mut [0; 10000]).unwrap();
        spool.file.write_all_at(&[2], 9999).unwrap();
        append(10000);
        assert!(open().read(4100, &mut [0; 100]).is_ok() && open().read(9999, &mut [0]).is_err());
        spool.file.set_len(14999).unwrap();
        assert!(open().len().is_err());
    }
}
