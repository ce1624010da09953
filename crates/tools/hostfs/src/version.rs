//! What tells one version of a file from another without reading it.
//!
//! Size and time of modification do not: archives, `cp -p` and builds with fixed dates give them to different files. So a
//! version also has the inode and its time of change, which no user can set. Both are the file server's, and so the same
//! on every machine. The device's number is not, and is left out.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use cap_std::fs::{Metadata, MetadataExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::nodes::TOP;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    /// The node that a lookup gives, unless [another](crate::identity) has taken its place. A folder's follows from its path alone.
    pub number: u64,
    pub bytes: u64,
    pub modified: (i64, i64),
    pub mode: u32,
}

/// What tells a file or a folder from another, whatever is written to it. An inode alone is soon used again.
pub(crate) fn identity_of(it: &Metadata) -> u64 {
    let born = it.created().ok().and_then(|time| time.into_std().duration_since(UNIX_EPOCH).ok());
    vary(it.ino(), born.unwrap_or_default().as_nanos() as u64)
}

pub(crate) fn digest(path: &Path) -> u64 {
    xxh3_64(path.as_os_str().as_bytes())
}

/// Another number that can be a node's.
pub(crate) fn vary(number: u64, seed: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), seed).max(TOP + 1)
}

impl Version {
    pub fn of(path: &Path, it: &Metadata) -> Self {
        let stamp =
            [it.len() as i64, it.mtime(), it.mtime_nsec(), it.ino() as i64, it.ctime(), it.ctime_nsec()];
        let seed = if it.is_dir() { 0 } else { xxh3_64(stamp.map(i64::to_le_bytes).as_flattened()) };
        let number = xxh3_64_with_seed(path.as_os_str().as_bytes(), seed).max(TOP + 1);
        Self { number, bytes: it.len(), modified: (it.mtime(), it.mtime_nsec()), mode: it.mode() }
    }

    pub fn is_file(self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFREG
    }

    pub fn is_folder(self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFDIR
    }

    /// Whether it may be the same file after a move, a copy, a new link or a new mode. Only its bytes can tell.
    pub fn resembles(self, other: Self) -> bool {
        self.is_file() && other.is_file() && (self.bytes, self.modified) == (other.bytes, other.modified)
    }
}
