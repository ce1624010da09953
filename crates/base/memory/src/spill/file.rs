//! The spill file, and the blocks that it has been given.
//!
//! No block is asked for twice. XFS wants free space for all of an `fallocate`, even where the file has its blocks already, so
//! on a full disk it would refuse a node its own reservation.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use parking_lot::Mutex;

/// So much is given back at a time, since writers wait meanwhile.
pub(crate) const SHRINK_STEP_BYTES: u64 = 8 << 20;

/// A file for what a pool has beyond its budget: frames, or logs.
pub struct SpillFile {
    file: File,
    /// Held across each change of the file's length or blocks.
    allocation: Mutex<Allocation>,
}

#[derive(Default)]
struct Allocation {
    /// The file has every block before this offset but for its holes, although it may be shorter.
    end: u64,
    /// The bytes before this offset have been handed out by [`SpillFile::grow`].
    grown_end: u64,
    /// How many of those have been given back. They are never used again.
    hole_bytes: u64,
}

impl Allocation {
    /// The offset and the length of what is not allocated before `end`.
    fn lacking(&self, end: u64) -> Option<[libc::off_t; 2]> {
        (self.end < end).then(|| [self.end, end - self.end].map(|it| it as libc::off_t))
    }
}

impl SpillFile {
    pub(crate) fn new(file: File) -> Self {
        Self { file, allocation: Mutex::default() }
    }

    /// How much of the disk it takes.
    pub fn held_bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |metadata| metadata.blocks() * 512)
    }

    /// Sets the blocks for so many bytes aside, if the file system can do that.
    pub fn reserve(&self, bytes: u64) -> io::Result<()> {
        let mut allocation = self.allocation.lock();
        let end = bytes + allocation.hole_bytes;
        let Some([offset, length]) = allocation.lacking(end) else { return Ok(()) };
        // SAFETY: a plain system call on a descriptor that is open.
        if unsafe { libc::fallocate(self.file.as_raw_fd(), libc::FALLOC_FL_KEEP_SIZE, offset, length) } != 0 {
            let error = io::Error::last_os_error();
            return if error.raw_os_error() == Some(libc::EOPNOTSUPP) { Ok(()) } else { Err(error) };
        }
        allocation.end = end;
        Ok(())
    }

    /// Lengthens the file to so many bytes, each with its block.
    pub(super) fn grow(&self, bytes: u64) -> io::Result<()> {
        let mut allocation = self.allocation.lock();
        if let Some([offset, length]) = allocation.lacking(bytes) {
            // SAFETY: a plain system call on a descriptor that is open.
            match unsafe { libc::posix_fallocate(self.file.as_raw_fd(), offset, length) } {
                0 => allocation.end = bytes,
                error => return Err(io::Error::from_raw_os_error(error)),
            }
        }
        self.lengthen(bytes)?;
        allocation.grown_end = allocation.grown_end.max(bytes);
        Ok(())
    }

    /// Gives back the last of the blocks beyond so many bytes, but none that it has grown to. Says whether there were any.
    pub fn shorten_towards(&self, bytes: u64) -> io::Result<bool> {
        // A file that is growing has nothing to give, and its disk may hang.
        let Some(mut allocation) = self.allocation.try_lock() else { return Ok(false) };
        let end = allocation.end.max(self.file.metadata()?.len());
        let least_end = allocation.grown_end.max(bytes + allocation.hole_bytes);
        if end <= least_end {
            return Ok(false);
        }
        let new_end = least_end.max(end.saturating_sub(SHRINK_STEP_BYTES));
        // Reserved blocks go only when the file becomes shorter.
        self.lengthen(end)?;
        allocation.end = allocation.end.min(new_end);
        self.file.set_len(new_end).map(|()| true)
    }

    /// Gives back the blocks of some bytes that will never be used again.
    pub(super) fn punch(&self, range: Range<u64>) -> io::Result<()> {
        let (mut allocation, bytes) = (self.allocation.lock(), range.end - range.start);
        let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        // SAFETY: a plain system call on a descriptor that is open.
        if unsafe { libc::fallocate(self.file.as_raw_fd(), mode, range.start as _, bytes as _) } != 0 {
            return Err(io::Error::last_os_error());
        }
        allocation.hole_bytes += bytes;
        Ok(())
    }

    /// With what is reserved.
    pub(crate) fn is_longer_than(&self, bytes: u64) -> bool {
        self.allocation.lock().end > bytes || self.file.metadata().is_ok_and(|it| it.len() > bytes)
    }

    pub(crate) fn as_file(&self) -> &File {
        &self.file
    }

    /// On ext4, to set the length that a file has already would free all that is reserved beyond it.
    fn lengthen(&self, bytes: u64) -> io::Result<()> {
        if self.file.metadata()?.len() < bytes { self.file.set_len(bytes) } else { Ok(()) }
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

    #[test]
    fn growing_twice_to_one_length_keeps_the_reservation() {
        const BYTES: u64 = 1 << 20;
        let spill = SpillFile::new(tempfile::tempfile_in("/dev/shm").unwrap());
        spill.reserve(4 * BYTES).and_then(|()| spill.grow(BYTES)).and_then(|()| spill.grow(BYTES)).unwrap();
        assert_eq!(spill.held_bytes(), 4 * BYTES);
        while spill.shorten_towards(0).unwrap() {}
        assert_eq!(spill.held_bytes(), BYTES);
        spill.reserve(2 * BYTES).unwrap();
        assert_eq!(spill.held_bytes(), 2 * BYTES);
    }
}
