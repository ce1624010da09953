//! Reading the ext4 file system of a root disk, as in Linux's `Documentation/filesystems/ext4`.
//!
//! The disk may never have been unmounted, and its guest may be hostile. So a structure is read only when a file needs it, and
//! its checksum is checked. No number on the disk says how much memory is taken. What is not understood is an error.

mod folder;
mod inode;
mod journal;
mod superblock;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub use inode::{Inode, InodeKind};
pub use superblock::RootDiskRoom;

use self::journal::Journal;
use self::superblock::Superblock;

/// A root disk, open for reading.
pub struct Ext4 {
    file: File,
    bytes: u64,
    superblock: Superblock,
    journal: Journal,
}

impl Ext4 {
    /// Opens the file that holds a disk.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::new(File::open(path)?)
    }

    /// The same for a file that is open.
    pub fn new(file: File) -> io::Result<Self> {
        let (bytes, superblock) = (file.metadata()?.len(), Superblock::of(&file)?);
        superblock.check()?;
        let mut disk = Self { file, bytes, superblock, journal: Journal::default() };
        if let Some(number) = disk.superblock.journal_to_replay() {
            disk.journal = Journal::replay(&disk, &disk.inode(number)?)?;
        }
        Ok(disk)
    }

    /// The size of the disk. Whoever walks it should hold the work to what that has room for.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Whether it has a journal, or was shut down cleanly. Otherwise even synced files may be spoiled, in ways that no check finds.
    pub fn is_consistent(&self) -> bool {
        self.superblock.is_consistent()
    }

    fn block_bytes(&self) -> u64 {
        self.superblock.block_bytes()
    }

    /// The newest committed content of a block.
    fn block(&self, number: u64) -> io::Result<Vec<u8>> {
        if number >= self.bytes / self.block_bytes() {
            return Err(damaged("a block lies beyond the end of the disk"));
        }
        let (mut block, logged) = (vec![0; self.block_bytes() as usize], self.journal.find(number));
        self.file.read_exact_at(&mut block, logged.map_or(number, |it| it.block) * self.block_bytes())?;
        logged.inspect(|it| it.unescape(&mut block));
        Ok(block)
    }

    /// Checks a structure that belongs to an inode, if the file system has checksums.
    fn verify(&self, inode: &Inode, covered: &[u8], checksum: u64, what: &str) -> io::Result<()> {
        if self.superblock.has_checksums() && u64::from(crc(inode.seed, covered)) != checksum {
            return Err(damaged(format!("{what} does not match its checksum")));
        }
        Ok(())
    }
}

/// A little-endian number of so many bytes.
fn field(structure: &[u8], offset: usize, bytes: usize) -> u64 {
    structure[offset..][..bytes].iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// ext4 inverts a CRC neither before nor after.
fn crc(seed: u32, bytes: &[u8]) -> u32 {
    !crc32c::crc32c_append(!seed, bytes)
}

fn damaged(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.into())
}
