//! Looking at a job's folder without becoming its client, which would make its `--out` folder.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::de::DeserializeOwned;

use crate::job::{
    ARCHIVE_FILE, MEMORY_FILE, PEAK_FILE, PROGRESS_FILE, REQUEST_FILE, TALLY_FILE, UNDELIVERED_FILE,
    WORKDIR_FILE,
};
use crate::progress::Progress;
use crate::request::SavedRequest;
use crate::{Job, JobError, Tally, if_present};

impl Job {
    /// Whether the guest is known to have synced its root disk after the command. It does before it tells of results that it keeps.
    pub fn has_synced_root_disk(folder: &Path) -> bool {
        read::<Progress>(&folder.join(PROGRESS_FILE)).is_some_and(|progress| progress.has_unsent_results)
    }

    /// Whether some of `/job/out` is known not to have reached the host.
    pub fn has_left_results(folder: &Path) -> bool {
        Self::has_synced_root_disk(folder) || folder.join(UNDELIVERED_FILE).exists()
    }

    /// Whether it has a `--workdir`.
    pub fn has_workdir(folder: &Path) -> bool {
        folder.join(WORKDIR_FILE).exists()
    }

    /// What has stayed on its root disk, if it has succeeded and anything has.
    pub fn tally(folder: &Path) -> Result<Option<Tally>, JobError> {
        let path = folder.join(TALLY_FILE);
        let decode = |bytes: Vec<u8>| Tally::decode(&bytes).ok_or(io::ErrorKind::InvalidData.into());
        if_present(fs::read(&path).and_then(decode)).map_err(JobError::state(&path))
    }

    /// Where a tar archive of the smallest files of its [tally](Self::tally) is, if the guest has sent one.
    pub fn archive(folder: &Path) -> PathBuf {
        folder.join(ARCHIVE_FILE)
    }

    /// Whether some of its [tally](Self::tally) is in `/dev/shm`, and so ends with the guest even if the root disk is kept.
    pub fn has_files_in_memory(folder: &Path) -> bool {
        folder.join(MEMORY_FILE).exists()
    }

    /// The most memory that the guest has had in use, if the job has ended and said so.
    pub fn peak_memory_bytes(folder: &Path) -> Option<u64> {
        Some(u64::from_le_bytes(fs::read(folder.join(PEAK_FILE)).ok()?.try_into().ok()?))
    }

    /// Where its results go, if anywhere, and if its request can be read.
    pub fn out_folder(folder: &Path) -> Option<PathBuf> {
        Some(read::<SavedRequest>(&folder.join(REQUEST_FILE))?.out?.folder.into())
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    postcard::from_bytes(&fs::read(path).ok()?).ok()
}
