//! The size of a run's root disk, which holds the image, the inputs, and all that the job writes.
//!
//! It is the image's own size, or as much more as the job needs. The replicas are sparse, so unused room costs little.

use std::path::Path;

use spanvm_job::most_root_disk_bytes;

use crate::Error;
use crate::machine::DiskFile;

/// ext4's tables and the blocks that it holds back, and a replica's checksums, take less than a fiftieth together.
const BYTES_PER_BYTE_OF_OVERHEAD: u64 = 50;
/// A disk grows by whole groups of blocks.
const STEP_BYTES: u64 = 128 << 20;

/// An image's root disk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RootDisk {
    pub file: DiskFile,
    most_bytes: u64,
}

/// What is used up beside so many bytes of files.
pub(crate) fn overhead_bytes(file_bytes: u64) -> u64 {
    file_bytes / BYTES_PER_BYTE_OF_OVERHEAD
}

impl RootDisk {
    pub fn measure(path: &Path, advice: &'static str) -> Result<Self, Error> {
        let file = DiskFile::measure(path, advice)?;
        Ok(Self { file, most_bytes: most_root_disk_bytes(path).unwrap_or(0).max(file.bytes) })
    }

    /// The most of a job's files that it can be made to hold.
    pub fn most_room_bytes(self) -> u64 {
        let free_bytes = self.file.free_bytes() + (self.most_bytes - self.file.bytes);
        free_bytes - overhead_bytes(free_bytes)
    }

    /// The size at which it has room for so many bytes of files, or else its largest.
    pub fn bytes_with_room_for(self, file_bytes: u64) -> u64 {
        let file_bytes = file_bytes.min(self.most_bytes);
        let lacking = (file_bytes + overhead_bytes(file_bytes)).saturating_sub(self.file.free_bytes());
        self.most_bytes.min(self.file.bytes + lacking.next_multiple_of(STEP_BYTES))
    }
}
