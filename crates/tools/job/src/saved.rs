//! Looking at a job's folder without becoming its client, which would make its `--out` folder.

use std::fs;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::Job;
use crate::job::{PROGRESS_FILE, REQUEST_FILE};
use crate::progress::Progress;
use crate::request::SavedRequest;

impl Job {
    /// Whether the guest is known to have synced its root disk after the command. It does before it tells of results that it keeps.
    pub fn has_synced_root_disk(folder: &Path) -> bool {
        read::<Progress>(&folder.join(PROGRESS_FILE)).is_some_and(|progress| progress.has_unsent_results)
    }

    /// Where its results go, if anywhere, and if its request can be read.
    pub fn out_folder(folder: &Path) -> Option<PathBuf> {
        Some(read::<SavedRequest>(&folder.join(REQUEST_FILE))?.out?.folder.into())
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    postcard::from_bytes(&fs::read(path).ok()?).ok()
}
