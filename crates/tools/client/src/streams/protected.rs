//! The list of the host's paths that a guest must leave alone, for `--out`, `cp`, `--in` and `--share` alike.
//!
//! A path is *reserved* if this command or a later one relies on it, or if it was given to the guest to read: no result
//! takes its place. A *secret* is reserved, and is not shown to the guest either.

use std::env;
use std::path::{Path, PathBuf};

use spanvm_control::key_file;

use crate::StateFolder;
use crate::folder::state::temporary_homes;
use crate::folder::{generation, witness};
use crate::record::run::Run;
use crate::sizing::machine::default_image;

pub(crate) struct Protected {
    pub reserved: Vec<PathBuf>,
    pub secrets: Vec<PathBuf>,
}

impl Protected {
    /// What every command protects, and the paths that this one was `given`.
    pub fn new(given: &[PathBuf]) -> Self {
        let own = [
            env::current_exe().ok(),
            Some(default_image()).filter(|it| !matches!(it.try_exists(), Ok(false))),
        ]
        .into_iter()
        .flatten();
        let mut paths = Self { reserved: own.chain(given.iter().cloned()).collect(), secrets: Vec::new() };
        // A standard stream may be a file.
        paths.reserved.extend((0..3).map(|stream| PathBuf::from(format!("/proc/self/fd/{stream}"))));
        // The folders of unnamed runs are there, and the list of the named ones.
        temporary_homes().for_each(|home| paths.add_secret(home));
        paths.reserved.extend(witness::homes());
        paths
    }

    pub fn with_keys(mut self, folder: &Path) -> Self {
        self.reserved.push(folder.to_owned());
        self.add_secret(key_file(folder));
        self
    }

    pub fn with_run(mut self, state: &StateFolder, run: &Run) -> Self {
        self.reserved.extend(run.given.iter().cloned());
        self.reserved.extend(run.disk.as_deref().map(generation::file_beside));
        self.add_secret(state.path().to_owned());
        self.with_keys(&run.keys)
    }

    fn add_secret(&mut self, path: PathBuf) {
        self.reserved.push(path.clone());
        self.secrets.push(path);
    }
}
