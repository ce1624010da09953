//! Two small folders for each run, away from its state folder, which note how far it has got.
//!
//! A state folder that is restored, or whose file system is rolled back, cannot know that by itself. A *witness* that was not put
//! back with it shows it, by a later [generation](crate::folder::generation) or a higher [count](crate::folder::steps). One is in the user's home and
//! one in `/var/tmp`, since the state folder may share a file system with either. They outlive the run, as its backups may.
//!
//! A witness that is missing tells nothing, so no run fails for want of one. Nor does one wait long to [write](Writers) to it.
//! Reading does wait, since a witness that is only slow may be the one that exposes a rollback.

mod writers;

use std::cmp::Reverse;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use spanvm_control::folder;
use spanvm_disk::RunId;

pub(crate) use self::writers::{PATIENCE, Writers};
use super::state::state_home;

/// The witnesses of so many runs are kept, and the oldest go once there are a tenth more.
const KEPT_RUNS: usize = 1000;

impl<T: Clone + Send + 'static> Writers<T> {
    /// Each thread calls `open` with one of the witnesses' homes, and gives the notes to what that returns.
    pub fn start<W: FnMut(T)>(open: impl FnOnce(PathBuf) -> W + Clone + Send + 'static) -> Self {
        Self::start_in(homes(), open)
    }
}

/// A run's witnesses that exist.
pub(crate) fn folders(run: RunId) -> impl Iterator<Item = PathBuf> {
    homes().filter_map(move |home| folder_in(&home, run))
}

pub(crate) fn folder_in(home: &Path, run: RunId) -> Option<PathBuf> {
    Some(home.join(run.to_string())).filter(|folder| is_own(home) && folder.is_dir())
}

/// Makes one if it is missing, as far as it can.
pub(crate) fn create_in(home: &Path, run: RunId) -> Option<PathBuf> {
    let has_home = is_own(home) || folder::create_private(home).is_ok();
    if has_home && fs::create_dir(home.join(run.to_string())).is_ok() {
        let home = home.to_owned();
        thread::spawn(move || remove_oldest(&home, KEPT_RUNS));
    }
    folder_in(home, run)
}

pub(crate) fn homes() -> impl Iterator<Item = PathBuf> {
    let public = format!("/var/tmp/spanvm-witness-{}", rustix::process::geteuid().as_raw());
    state_home().map(|home| home.join("spanvm-witness")).into_iter().chain([public.into()])
}

/// Another user who made the folder first could have any run refused.
fn is_own(home: &Path) -> bool {
    fs::symlink_metadata(home).is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw())
}

fn remove_oldest(home: &Path, kept: usize) {
    let is_run = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().parse::<RunId>().is_ok();
    let mut runs = Vec::from_iter(fs::read_dir(home).into_iter().flatten().flatten().filter(is_run));
    if runs.len() > kept + kept / 10 {
        let last_use = |run: &fs::DirEntry| {
            let files = fs::read_dir(run.path()).into_iter().flatten().flatten().map(|it| it.metadata());
            files.chain([run.metadata()]).filter_map(|it| it.ok()?.modified().ok()).max()
        };
        runs.sort_by_cached_key(|run| Reverse(last_use(run)));
        runs[kept..].iter().for_each(|run| _ = fs::remove_dir_all(run.path()));
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn witnesses_that_were_used_longest_ago_are_removed() {
        let home = tempfile::tempdir().unwrap();
        let path = |run| home.path().join(RunId(run).to_string());
        (1..=4).for_each(|run| fs::create_dir(path(run)).unwrap());
        File::create(path(1).join("generation")).unwrap();
        for run in 1..=4 {
            File::open(path(run)).unwrap().set_modified(UNIX_EPOCH + Duration::from_secs(run)).unwrap();
        }
        remove_oldest(home.path(), 2);
        assert_eq!([1, 2, 3, 4].map(|run| path(run).exists()), [true, false, false, true]);
    }
}
