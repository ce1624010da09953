//! `spanvm cp`: fetching files from a guest.

use std::path::{Path, PathBuf};

use spanvm_disk::{RunId, recover};
use spanvm_job::{Destination, Results};

use crate::machine::ROOT_SERIAL;
use crate::state::Stage;
use crate::{Error, StateFolder, remains, replicas};

/// Puts the guest's file at `path`, or the contents of its folder there, into `folder`.
pub fn copy(state: &StateFolder, path: &Path, folder: &Path) -> Result<(), Error> {
    let (run, origin) = (state.run()?, in_guest(path));
    if !matches!(run.stage, Stage::Ending(_) | Stage::Ended) {
        return Err(Error::NotEnded { folder: state.path().to_owned() });
    }
    if !run.holds_results {
        return Err(Error::NoRemains);
    }
    state.check_apart_from(folder)?;
    let results = Results::open(&Destination::new(&origin, folder, &run.reserved_paths(state))?)?;
    remains::fetch(&origin, &results, |disk| replicas::export(state, &run, ROOT_SERIAL, disk).map(drop))
}

/// The same, from the root disk in some nodes' folders. If they hold those of several runs, `run` says which.
pub fn copy_from(nodes: &[PathBuf], run: Option<RunId>, path: &Path, folder: &Path) -> Result<(), Error> {
    let origin = in_guest(path);
    let results = Results::open(&Destination::new(&origin, folder, nodes)?)?;
    remains::fetch(&origin, &results, |disk| {
        Ok(recover(nodes, run, ROOT_SERIAL, disk).map(replicas::tell).map(drop)?)
    })
}

fn in_guest(path: &Path) -> PathBuf {
    Path::new("/job").join(path)
}
