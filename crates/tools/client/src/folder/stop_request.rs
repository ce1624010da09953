//! Leaving a [`StopRequest`] in a state folder, and finding it there.

use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use spanvm_control::folder;
use spanvm_job::if_present;

use crate::record::run::StopRequest;
use crate::{Error, StateFolder, say};

const INTERVAL: Duration = Duration::from_millis(100);

impl StopRequest {
    pub fn post(self, state: &StateFolder) -> Result<(), Error> {
        state.check_own()?;
        // All who post share one draft.
        let lock_path = state.streams().join("stop.lock");
        let _turn = loop {
            match folder::lock(&lock_path).map_err(Error::file("write", &lock_path))? {
                Some(lock) => break lock,
                None => sleep(INTERVAL),
            }
        };
        folder::save_json(&Self::path(state), &self).map_err(Error::file("write", &Self::path(state)))
    }

    /// It stays until the run's folder is cleared, so a client that is killed leaves it to the next.
    pub fn pending(state: &StateFolder) -> Option<Self> {
        serde_json::from_slice(&fs::read(Self::path(state)).ok()?).ok()
    }

    /// Takes back the order of a stop that has failed, so that it does not end the guest later.
    pub fn withdraw(state: &StateFolder) {
        let path = Self::path(state);
        if state.check_private().is_ok() && !state.has_client() {
            if_present(fs::remove_file(&path))
                .map(drop)
                .map_err(Error::file("remove", &path))
                .unwrap_or_else(say);
        }
    }

    fn path(state: &StateFolder) -> PathBuf {
        state.streams().join("stop.json")
    }
}
