//! Whether a state folder is a copy, or from a backup, by what the nodes and the witnesses say.

use spanvm_disk::Stamp;
use spanvm_units::ViewId;

use crate::cluster::report::Survey;
use crate::cluster::saved::Snapshot;
use crate::cluster::{local, replicas};
use crate::folder::generation;
use crate::record::run::{Run, Stage};
use crate::{Error, StateFolder};

/// Refuses a local run's folder if the guest has gone on in another.
pub(crate) fn check_is_no_copy(state: &StateFolder, run: &Run) -> Result<(), Error> {
    if !run.is_local() || !state.census().is_ok_and(|live| live.is_empty()) {
        return Ok(());
    }
    check_nodes_are_here(state, run)?;
    // A folder that has lost its view may be the newest all the same.
    if state.roster().assignments.is_empty() {
        return Ok(());
    }
    check_generation(run, replicas::holdings(state, run).newest_view())
}

/// Refuses folders that know of no view after `newest`, if a generation outside them does.
pub(crate) fn check_generation(run: &Run, newest: ViewId) -> Result<(), Error> {
    let later =
        generation::outside(run.id, run.disk.as_deref())?.into_iter().find(|(_, it)| it.view > newest);
    later.map_or(Ok(()), |(record, _)| Err(Error::LeftBehind { record }))
}

/// In a copy of a local run's folder the nodes' locks are free, as if they had died, and their replicas are old.
fn check_nodes_are_here(state: &StateFolder, run: &Run) -> Result<(), Error> {
    let own = Vec::from_iter(state.nodes().iter().filter_map(|node| node.last_member()));
    // The nodes there need not be those that the copy knows, since a resume starts new ones.
    let has_guest = |original: StateFolder| {
        original.run().is_ok_and(|it| it.id == run.id) && !original.live_nodes().is_empty()
    };
    // A node that is paused does not answer, and the original may have been moved.
    let is_there = |survey: Survey| {
        own.iter().any(|node| survey.has_heard(node.id) || survey.has_silence && local::has_process(node))
    };
    let is_copy = state.original().is_some_and(has_guest) || Survey::of(state, run).is_ok_and(is_there);
    if is_copy { Err(Error::CopiedFolder(state.path().to_owned())) } else { Ok(()) }
}

/// A guest that no longer runs may have left writes to its disks, or a snapshot.
pub(crate) fn has_started(state: &StateFolder, run: &Run) -> Result<bool, Error> {
    let (survey, started) = (Survey::of(state, run)?, Run { stage: Stage::Started, ..run.clone() });
    if survey.best.is_some()
        || replicas::holdings(state, &started).furthest != Stamp::default()
        || Snapshot::find(state, &started).is_ok()
    {
        Ok(true)
    } else if survey.has_silence && !state.roster().assignments.is_empty() {
        Err(Error::InDoubt(state.path().to_owned()))
    } else {
        Ok(false)
    }
}
