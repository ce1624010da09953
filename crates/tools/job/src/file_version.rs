//! One version of an `--in` file, which is sent in many pieces, and maybe by several clients.
//!
//! Size and time of modification do not name a version, since any user can set them. An unchanged inode with an unchanged
//! time of change does. But a move, a new link or a copy on another machine changes those and no byte, so then a digest of
//! the contents decides.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::JobError;

const PIECE_BYTES: u64 = 1 << 20;
/// How often a read starts again because the file was touched during it.
const READ_TRIES: usize = 16;

#[derive(Serialize, Deserialize)]
pub(crate) struct FileVersion {
    bytes: u64,
    digest: u64,
    /// The last stamp that is known to go with `digest`.
    stamp: AtomicU64,
}

impl FileVersion {
    /// Reads the whole file, of which `listed` was found earlier.
    pub fn of(path: &Path, listed: &Metadata) -> Result<Self, JobError> {
        let read = |file: File| Ok((digest(&file, listed.len())?, file.read_at(&mut [0], listed.len())?));
        let (digest, more) = File::open(path).and_then(read).map_err(JobError::input(path))?;
        // A file that is made as it is read, as in /proc, has no true size.
        if more > 0 {
            return Err(JobError::input(path)(io::Error::other(
                "it is longer than its size: give a copy of it",
            )));
        }
        Ok(Self { bytes: listed.len(), digest, stamp: stamp(listed).into() })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Fills `buffer` from this version and no other.
    pub fn read(&self, path: &Path, offset: u64, buffer: &mut [u8]) -> Result<(), JobError> {
        let unreadable = JobError::input(path);
        let file = File::open(path).map_err(&unreadable)?;
        for _ in 0..READ_TRIES {
            let outcome = file.read_exact_at(buffer, offset);
            // Looked at after the read, so that a change during it is seen too.
            let now = file.metadata().map_err(&unreadable)?;
            if stamp(&now) == self.stamp.load(Ordering::SeqCst) {
                return outcome.map_err(unreadable);
            }
            if now.len() != self.bytes || digest(&file, self.bytes).map_err(&unreadable)? != self.digest {
                break;
            }
            self.stamp.store(stamp(&now), Ordering::SeqCst);
        }
        Err(JobError::InputChanged(path.to_owned()))
    }
}

/// The device's number is left out, since it differs from one machine to the next.
fn stamp(it: &Metadata) -> u64 {
    let parts = [it.len() as i64, it.mtime(), it.mtime_nsec(), it.ino() as i64, it.ctime(), it.ctime_nsec()];
    xxh3_64(parts.map(i64::to_le_bytes).as_flattened())
}

fn digest(file: &File, bytes: u64) -> io::Result<u64> {
    let mut buffer = vec![0; bytes.min(PIECE_BYTES) as usize];
    (0..bytes).step_by(PIECE_BYTES as usize).try_fold(0, |digest, offset| {
        let piece = &mut buffer[..(bytes - offset).min(PIECE_BYTES) as usize];
        file.read_exact_at(piece, offset).map(|()| xxh3_64_with_seed(piece, digest))
    })
}
