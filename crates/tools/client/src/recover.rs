//! `spanvm recover-disk` for a state folder, which may have to end the run first.

use std::path::{Path, PathBuf};

use spanvm_control::GuestState::{Frozen, Stopped};
use spanvm_disk::Export;
use spanvm_job::resolve;

use crate::backup::catch_up;
use crate::data_disk::{Digest, claim_disk, write_back};
use crate::dismissal::Dismissal;
use crate::ending::Grounds;
use crate::local::LocalNodes;
use crate::machine::DATA_SERIAL;
use crate::replicas::export;
use crate::snapshot::Snapshot;
use crate::state::{Run, Stage};
use crate::{Error, Leniency, OWN_ERROR, StateFolder, Subject, ending, load_keys, status};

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
    let mut run = if state.has_client() || leniency.takes_stale { run } else { catch_up(state, run)? };
    match status(&Subject::State(state.clone()))?.state {
        Frozen | Stopped => {}
        _ => return Err(Error::GuestLives { folder: state.path().to_owned() }),
    }
    if target.is_some() && run.stage == Stage::Started {
        let (addresses, keys) = (state.addresses(&run).into_iter().collect(), load_keys(&run.keys)?);
        run.halted_view = Dismissal::prepare(addresses, &keys, run.id, &state.roster()).halted_view();
    }
    match (target, run.stage) {
        (_, Stage::Ended) if run.disk_has_changed => return Err(Error::NoRemains),
        (None, Stage::Ended) => {}
        (Some(_), Stage::Ended) => return Err(Error::DiskSaved(disk)),
        (Some(target), _)
            if !leniency.takes_stale && resolve(target).map_err(Error::file("use", target))? == disk =>
        {
            let lock = (!state.has_client()).then(|| state.lock()).transpose()?;
            write_back(state, &run, &disk, leniency.unchecked)?;
            // A guest that goes on must not take this for somebody else's write.
            if lock.is_some() && !run.has_ended() {
                state.save_run(&Run { disk_digest: Some(Digest::of(&disk)?), ..state.run()? })?;
            }
        }
        (Some(target), _) => {
            let _claim = claim_disk(target)?;
            Export::remove_drafts(target);
            return export(state, &run, DATA_SERIAL, target, leniency).map(|_| target.to_owned());
        }
        (None, _) => {
            let _lock = state.lock()?;
            if Snapshot::may_hold_guest(state, &state.run()?)? {
                return Err(Error::Suspended(state.path().to_owned()));
            }
            ending::conclude(
                state,
                &ending::stop_nodes(state, &mut LocalNodes::of(state), OWN_ERROR, Grounds::Wish)?,
            )?;
        }
    }
    Ok(disk)
}
