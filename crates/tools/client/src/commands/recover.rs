//! `spanvm recover-disk` and `spanvm rm`: saving what a run has left, and freeing it.

use std::path::{Path, PathBuf};

use crate::driver::Driver;
use crate::lifecycle::{Command, Leniency};
use crate::streams::stdin::OtherStdin;
use crate::{Error, StateFolder};

/// Writes a run's disk to `target`, or else back to its `--disk` file, and returns which.
///
/// A guest that still runs is refused, and without a `target` so is one that may live in a snapshot. A frozen one is left as it is if there is a `target`, and otherwise ended.
/// Only a `target` takes unchecked blocks or a stale copy, so that they never cost the user the `--disk` file or the replicas.
pub fn recover_disk(
    state: &StateFolder,
    target: Option<&Path>,
    leniency: Leniency,
) -> Result<PathBuf, Error> {
    let run = state.run()?;
    let disk = run.disk.clone().ok_or(Error::NoDisk)?;
    target.map_or(Ok(()), |target| leniency.check_target(target))?;
    let command = Command::RecoverDisk(target.map(Path::to_owned), leniency);
    Driver::new(state, OtherStdin::Refuse).carry_out(command, run)?;
    Ok(target.map_or(disk, Path::to_owned))
}

/// Frees all that a run which has ended still holds, and removes its state folder unless the user named that.
pub fn remove(state: &StateFolder, force: bool) -> Result<(), Error> {
    Driver::new(state, OtherStdin::Refuse).carry_out(Command::Remove { force }, state.run()?).map(drop)
}
