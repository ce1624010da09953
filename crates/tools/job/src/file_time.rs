//! A modification time, as the job stream carries it.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use rustix::fs::{Timespec, Timestamps, UTIME_NOW};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// A time since 1970, or before it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FileTime {
    pub seconds: i64,
    pub nanos: u64,
}

impl FileTime {
    /// Larger counts of nanoseconds have special meanings to Linux, which a guest must not choose.
    pub fn new(seconds: i64, nanos: u64) -> Self {
        Self { seconds, nanos: nanos.min(NANOS_PER_SECOND - 1) }
    }

    pub fn after_epoch(time: Duration) -> Self {
        Self::new(time.as_secs() as i64, time.subsec_nanos().into())
    }

    pub fn of(file: &Metadata) -> Self {
        Self::new(file.mtime(), file.mtime_nsec() as u64)
    }

    /// As the guest's `struct timespec`.
    pub fn encode(self) -> Vec<u8> {
        [self.seconds.to_le_bytes(), self.nanos.to_le_bytes()].concat()
    }

    pub fn decode(data: &[u8]) -> Option<Self> {
        let (&[seconds, nanos], []) = data.as_chunks() else { return None };
        Some(Self::new(i64::from_le_bytes(seconds), u64::from_le_bytes(nanos)))
    }

    /// What gives a file this modification time, and leaves its access time.
    pub fn timestamps(self) -> Timestamps {
        Timestamps {
            // Some FUSE file systems set neither time unless they are given both.
            last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_NOW },
            last_modification: Timespec { tv_sec: self.seconds, tv_nsec: self.nanos as i64 },
        }
    }
}
