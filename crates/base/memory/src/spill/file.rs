//! The spill file, and the blocks that it has been given.
//!
//! No block is asked for twice. XFS wants free space for all of an `fallocate`, even where the file has its blocks already, so
//! on a full disk it would refuse a node its own reservation.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

/// A file for what a pool has beyond its budget: frames, or logs.
pub struct SpillFile {
    file: File,
    /// The file has every block before this offset, although it may be shorter.
    allocated_bytes: AtomicU64,
}

impl SpillFile {
    pub(crate) fn new(file: File) -> Self {
        Self { file, allocated_bytes: AtomicU64::new(0) }
    }

    /// How much of the disk it takes.
    pub fn held_bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |metadata| metadata.blocks() * 512)
    }

    /// Sets the blocks for so many bytes aside, if the file system can do that.
    pub fn reserve(&self, bytes: u64) -> io::Result<()> {
        let Some([offset, length]) = self.lacking(bytes) else { return Ok(()) };
        // SAFETY: a plain system call on a descriptor that is open.
        if unsafe { libc::fallocate(self.file.as_raw_fd(), libc::FALLOC_FL_KEEP_SIZE, offset, length) } != 0 {
            let error = io::Error::last_os_error();
            return if error.raw_os_error() == Some(libc::EOPNOTSUPP) { Ok(()) } else { Err(error) };
        }
        self.allocated_bytes.fetch_max(bytes, SeqCst);
        Ok(())
    }

    /// Lengthens the file to so many bytes, each with its block.
    pub(super) fn grow(&self, bytes: u64) -> io::Result<()> {
        let Some([offset, length]) = self.lacking(bytes) else { return self.file.set_len(bytes) };
        // SAFETY: a plain system call on a descriptor that is open.
        match unsafe { libc::posix_fallocate(self.file.as_raw_fd(), offset, length) } {
            0 => self.allocated_bytes.fetch_max(bytes, SeqCst),
            error => return Err(io::Error::from_raw_os_error(error)),
        };
        Ok(())
    }

    pub(crate) fn as_file(&self) -> &File {
        &self.file
    }

    /// The offset and the length of what is not allocated among the first so many bytes.
    fn lacking(&self, bytes: u64) -> Option<[libc::off_t; 2]> {
        let allocated = self.allocated_bytes.load(SeqCst);
        (allocated < bytes).then(|| [allocated, bytes - allocated].map(|it| it as libc::off_t))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_blocks_are_not_asked_for_again() {
        const BYTES: u64 = 1 << 20;
        let spill = SpillFile::new(tempfile::tempfile().unwrap());
        spill.reserve(BYTES).unwrap();
        // This takes the blocks away, so that a second request would show.
        [BYTES, 0].into_iter().for_each(|bytes| spill.file.set_len(bytes).unwrap());
        spill.reserve(BYTES).and_then(|()| spill.grow(BYTES)).unwrap();
        assert_eq!(spill.file.metadata().unwrap().len(), BYTES);
        assert!(spill.held_bytes() < BYTES / 2);
    }
}
