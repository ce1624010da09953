//! What a `--workdir` held before its job began, which tells what the host has changed since.
//!
//! No clock is compared, since a file server has its own, and a folder that is moved brings old times along.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{FileType, Stat};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The digest of each path below the top, with the stamp of what was there, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Baseline(Vec<(u64, u64)>);

/// What the host has at a path, beside what it had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Untouched,
    Changed,
    New,
}

impl Baseline {
    pub fn add(&mut self, path: &Path, file: &Stat) {
        // Replacing one name of a file moves the time of change of its others.
        self.0.push((digest(path), stamp(file, file.st_nlink == 1)));
    }

    /// To be called after the last [`Baseline::add`].
    pub fn sort(&mut self) {
        self.0.sort_unstable();
    }

    /// A folder counts as untouched while it has its mode, whatever it holds.
    pub fn standing(&self, path: &Path, file: &Stat) -> Standing {
        match self.0.binary_search_by_key(&digest(path), |&(path, _)| path).map(|at| self.0[at].1) {
            Ok(then) if then == stamp(file, true) || then == stamp(file, false) => Standing::Untouched,
            Ok(_) => Standing::Changed,
            Err(_) => Standing::New,
        }
    }
}

fn digest(path: &Path) -> u64 {
    xxh3_64(path.as_os_str().as_bytes())
}

/// The device's number is left out, since it differs from one machine to the next.
fn stamp(it: &Stat, has_time_of_change: bool) -> u64 {
    let changed = if has_time_of_change { [it.st_ctime, it.st_ctime_nsec as i64] } else { [0; 2] };
    let own = [it.st_size, it.st_mtime, it.st_mtime_nsec as i64, it.st_ino as i64, changed[0], changed[1]];
    let own = if FileType::from_raw_mode(it.st_mode).is_dir() { [0; 6] } else { own };
    xxh3_64(own.map(i64::to_le_bytes).as_flattened()) ^ u64::from(it.st_mode)
}
