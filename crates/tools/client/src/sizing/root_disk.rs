//! The size of a run's root disk, which holds the image, the inputs, and all that the job writes.
//!
//! It is the image's own size, or as much more as the job needs. The replicas are sparse, so unused room costs little.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use spanvm_job::RootDiskRoom;

use crate::Error;

pub(crate) const SECTOR_BYTES: u64 = 512;
/// ext4's tables and the blocks that it holds back, and a replica's checksums, take less than a fiftieth together.
const BYTES_PER_BYTE_OF_OVERHEAD: u64 = 50;
/// A disk grows by whole groups of blocks.
const STEP_BYTES: u64 = 128 << 20;

/// An image's root disk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RootDisk {
    pub file: DiskFile,
    most_bytes: u64,
    /// `None` unless its file system is ext4.
    room: Option<RootDiskRoom>,
}

/// What is used up beside so many bytes of files.
pub(crate) fn overhead_bytes(file_bytes: u64) -> u64 {
    file_bytes / BYTES_PER_BYTE_OF_OVERHEAD
}

/// The room that so many bytes of files take, on the disk and in each replica of it.
pub(crate) fn room_for(file_bytes: u64) -> u64 {
    file_bytes.saturating_add(overhead_bytes(file_bytes))
}

impl RootDisk {
    pub fn measure(path: &Path, advice: &'static str) -> Result<Self, Error> {
        let file = DiskFile::measure(path, advice)?;
        let room = RootDiskRoom::of(path);
        Ok(Self { file, most_bytes: room.map_or(0, |it| it.most_bytes).max(file.bytes), room })
    }

    /// The size at which it has inodes for so many inputs and, if it can grow that far, for as many files again.
    pub fn bytes_with_inodes_for(self, files: u64) -> Result<u64, Error> {
        let Some(room) = self.room else { return Ok(self.file.bytes) };
        let bytes_for = |inodes: u64| {
            let lacking = inodes.saturating_sub(room.free_inodes).saturating_mul(room.bytes_per_inode);
            self.file.bytes + lacking.min(self.most_bytes).next_multiple_of(STEP_BYTES)
        };
        if bytes_for(files) > self.most_bytes {
            return Err(Error::TooManyInputs { files });
        }
        Ok(bytes_for(2 * files).min(self.most_bytes))
    }

    /// The most of a job's files that it can be made to hold.
    pub fn most_room_bytes(self) -> u64 {
        let free_bytes = self.file.free_bytes() + (self.most_bytes - self.file.bytes);
        free_bytes - overhead_bytes(free_bytes)
    }

    /// The size at which it has room for so many bytes of files, or else its largest.
    pub fn bytes_with_room_for(self, file_bytes: u64) -> u64 {
        let file_bytes = file_bytes.min(self.most_bytes);
        // The journal and the inode tables are holes in the file, but no room for files.
        let free_bytes = self.room.map_or(self.file.free_bytes(), |room| room.free_bytes);
        let lacking = (file_bytes + overhead_bytes(file_bytes)).saturating_sub(free_bytes);
        self.most_bytes.min(self.file.bytes + lacking.next_multiple_of(STEP_BYTES))
    }
}

/// The size of a file that holds a disk.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DiskFile {
    pub bytes: u64,
    /// How much of it is not holes. A replica of it takes no more.
    pub stored_bytes: u64,
}

impl DiskFile {
    pub fn measure(path: &Path, advice: &'static str) -> Result<Self, Error> {
        check_is_file(path, advice)?;
        let file = File::open(path).and_then(|file| file.metadata()).map_err(Error::file("open", path))?;
        Ok(Self { bytes: file.len(), stored_bytes: file.len().min(file.blocks() * SECTOR_BYTES) })
    }

    /// The most that a file system on it can have free. A file with no holes does not show how much is in use.
    pub fn free_bytes(self) -> u64 {
        if self.stored_bytes == self.bytes { self.bytes } else { self.bytes - self.stored_bytes }
    }
}

/// A pipe or a device might never end.
pub(crate) fn check_is_file(path: &Path, advice: &'static str) -> Result<(), Error> {
    let reason = match fs::metadata(path) {
        Ok(metadata) if metadata.is_file() => return Ok(()),
        Ok(_) => io::Error::other("it is not a regular file"),
        Err(error) => error,
    };
    Err(Error::Unreadable { path: path.to_owned(), reason, advice })
}
