//! The root disk of a job that failed, or whose results did not reach `--out`.
//!
//! From the moment that a job starts, its replicas are kept at any ending, until the job has succeeded and the client
//! has all the results, or the user lets them go. So an ending that nobody foresaw loses nothing that the guest had synced.

use std::path::Path;

use spanvm_disk::{Export, Recovered, Target};
use spanvm_job::{CHANGES_PATH, Ext4, Job, Outlets, RESULTS_PATH, Results, Verdict, salvage};

use crate::backup::check_is_no_copy;
use crate::data_disk::claim_disk;
use crate::ending::Grounds;
use crate::local::LocalNodes;
use crate::state::{Run, Stage};
use crate::{Error, OWN_ERROR, StateFolder, ending, list, replicas, say};

/// Judges what a job has left on its root disk, and tells the user if that is to be kept. A count that cannot be read may be of work.
pub(crate) fn judge(state: &StateFolder, outlets: Outlets) -> Verdict {
    let tally = match Job::tally(&state.streams().join("job")) {
        Ok(Some(tally)) => tally,
        Ok(None) => return Verdict::Free,
        Err(error) => {
            say(error);
            return Verdict::Keep;
        }
    };
    let verdict = tally.judge(outlets);
    match verdict {
        Verdict::Free => {}
        Verdict::Keep => say(tally),
        Verdict::Fail => {
            say(format_args!("--out has no result, since only {RESULTS_PATH} goes there, and {tally}"))
        }
    }
    verdict
}

/// How to get at a root disk that was kept.
pub(crate) fn advice(state: &StateFolder) -> String {
    let job = state.streams().join("job");
    let tally = Job::tally(&job).ok().flatten().filter(|_| !Job::has_left_results(&job));
    let own = if Job::has_workdir(&job) && Job::out_folder(&job).is_none() && !Job::has_synced_root_disk(&job)
    {
        CHANGES_PATH
    } else {
        RESULTS_PATH
    };
    let spot = tally.as_ref().and_then(|it| it.likeliest_spot()).unwrap_or(own);
    let (path, spot) = (state.path().display(), shlex::try_quote(spot).unwrap_or_default());
    format!(
        "the guest's disk is kept: `spanvm cp --state {path} {spot} DIR` fetches its files, \
         and `spanvm rm --state {path}` frees it"
    )
}

/// Copies what is at `origin` on a root disk, which `export` writes to the file that it is given.
pub(crate) fn fetch(
    origin: &Path,
    results: &Results,
    export: impl FnOnce(Target) -> Result<Recovered, Error>,
) -> Result<(), Error> {
    // Where there is room for the results is the likeliest place to have room for the disk.
    let scratch = tempfile::tempfile_in(results.path()).map_err(Error::file("write in", results.path()))?;
    let recovered = export(Target::Scratch(&scratch, results.path()))?;
    let unread = salvage(&scratch, origin, results, recovered.was_synced)?;
    results.take_remarks().into_iter().for_each(say);
    unread.iter().for_each(say);
    if !recovered.was_synced
        && !Ext4::new(scratch).map_err(Error::host("read the copy of the disk"))?.is_consistent()
    {
        return Err(Error::NoJournal);
    }
    say("if the guest ended before it had synced a file, that file may be missing, short or partly zeros");
    if unread.is_empty() {
        Ok(results.check_all_delivered()?)
    } else {
        Err(Error::PartlySalvaged(unread.len()))
    }
}

/// Frees all that a run which has ended still holds, and removes its state folder unless the user named that.
///
/// A replica that cannot be found may only be out of reach, so it takes `force` to give up a disk that awaits its writing back, or
/// to forget a run whose replicas cannot be freed.
pub fn remove(state: &StateFolder, force: bool) -> Result<(), Error> {
    if remove_if_left_behind(state)? {
        return Ok(());
    }
    let removable = || {
        let (run, folder) = (state.run()?, state.path().to_owned());
        match run.stage {
            Stage::Ended => Ok(run),
            Stage::Ending(_) if force || run.disk_has_changed => Ok(run),
            Stage::Ending(_) if run.has_unsaved_disk() => Err(Error::DiskAwaited { folder }),
            _ => Err(Error::NotEnded { folder }),
        }
    };
    removable()?;
    let _lock = state.lock()?;
    let mut run = removable()?;
    if run.holds_results || run.has_unsaved_disk() {
        match replicas::out_of_reach(state, &run) {
            missed if missed.is_empty() => {}
            missed if force => missed.iter().for_each(|address| {
                say(format_args!(
                    "the node at {address} cannot be reached, so its replica stays in its folder"
                ))
            }),
            missed => return Err(Error::ReplicaOutOfReach(missed[0])),
        }
    }
    if run.stage != Stage::Ended && !run.disk_has_changed {
        // Its client may have been killed before the nodes had heard of the end.
        ending::stop_nodes(state, &mut LocalNodes::of(state), OWN_ERROR, Grounds::Force)?;
    }
    if run.has_unsaved_disk() {
        if let Some(disk) = &run.disk
            && let Ok(_claim) = claim_disk(disk)
        {
            Export::remove_drafts(disk);
        }
        (run.exit_status, run.disk_has_changed) = (Some(OWN_ERROR), true);
    }
    state.save_run(&Run { stage: Stage::Ended, holds_results: false, ..run.clone() })?;
    replicas::discard(state, &run);
    list::unregister(&run);
    crate::detach::release_logs(state);
    if run.temporary {
        state.remove()?;
    }
    Ok(())
}

/// Frees a copy of a local run's folder, if the guest has gone on in another. It touches nothing that the two share.
fn remove_if_left_behind(state: &StateFolder) -> Result<bool, Error> {
    let run = state.run()?;
    let is_behind =
        || matches!(check_is_no_copy(state, &run), Err(Error::CopiedFolder(_) | Error::LeftBehind { .. }));
    if run.stage == Stage::Ended || !is_behind() {
        return Ok(false);
    }
    let _lock = state.lock()?;
    let (stage, exit_status, disk_has_changed) = (Stage::Ended, Some(OWN_ERROR), run.disk.is_some());
    state.save_run(&Run { stage, exit_status, disk_has_changed, holds_results: false, ..run.clone() })?;
    state.nodes().iter().try_for_each(|node| spanvm_disk::discard(&node.0, run.id))?;
    Ok(true)
}
