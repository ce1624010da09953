//! The end of a run.
//!
//! First every node stops, then the disk is written back, and only then are its replicas discarded. Each step
//! can be done twice, so a client that is killed among them leaves the rest to the next.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use spanvm_control::key_file;
use spanvm_disk::{Recovered, Unchecked};
use spanvm_transport::VERSION;
use spanvm_units::NodeId;

use crate::dismissal::{Dismissal, TOO_FEW};
use crate::local::LocalNodes;
use crate::report::Survey;
use crate::rescue::rescue;
use crate::state::{Run, Stage};
use crate::stop::StopRequest;
use crate::watch::events::{self, Event};
use crate::{Error, StateFolder, data_disk, list, load_keys, remains, replicas, say};

/// The exit status for spanvm's own errors.
pub const OWN_ERROR: u8 = spanvm_job::OWN_ERROR;

/// Why a run is ended, which decides whether that needs the nodes to answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Grounds {
    /// The user wants it, and the guest may be well. If too few nodes answer, the run stays as it was.
    Wish,
    /// A node has shown that the guest has done its work, or never will.
    Proof,
    /// The user wants it, whatever has become of the nodes, unless they answer in the protocol of another build that began the run.
    Force,
}

impl Grounds {
    pub fn of(request: Option<StopRequest>) -> Self {
        if request.is_some_and(|request| request.force) { Self::Force } else { Self::Wish }
    }
}

/// Notes that the client has seen the guest end. If this cannot be saved, the proof of the newest disk takes two replicas.
pub(crate) fn note_last_view(state: &StateFolder) {
    let roster = state.roster();
    let last_view = (!roster.assignments.is_empty()).then_some(roster.view);
    let _ = state.run().and_then(|run| state.save_run(&Run { last_view, ..run }));
}

/// Ends a run in good order.
pub(crate) fn end(
    state: &StateFolder,
    nodes: &mut LocalNodes,
    status: u8,
    grounds: Grounds,
) -> Result<(), Error> {
    let saved = if grounds == Grounds::Wish { save_suspended_disk(state)? } else { None };
    let run = stop_nodes(state, nodes, status, grounds)?;
    match saved {
        Some(recovered) => free_replicas(state, &run, recovered.unread)?,
        None => conclude(state, &run)?,
    }
    if run.stage != Stage::Ended {
        events::record(state, &Event::Ended { status });
    }
    if run.holds_results {
        say(remains::advice(state));
    } else if run.temporary && !run.detached {
        state.remove()?;
    }
    Ok(())
}

/// No node writes to a suspended guest's disk. So it is written back first, and if that fails, the snapshot is not given up.
fn save_suspended_disk(state: &StateFolder) -> Result<Option<Recovered>, Error> {
    let Some(run) = state.run().ok().filter(|run| run.stage == Stage::Suspended) else { return Ok(None) };
    // A folder that cannot note the end would go on offering a snapshot that the nodes have given up.
    state.save_run(&run)?;
    let Some(disk) = &run.disk else { return Ok(None) };
    // The folder may be a copy, whose guest has been resumed.
    if Survey::of(state, &run)?.best.is_some() {
        return Ok(None);
    }
    let advice = "the guest stays suspended, and with --force it is given up all the same";
    let outcome = data_disk::write_back(state, &run, disk, Unchecked::Refuse);
    outcome.map(Some).map_err(|error| error.with_advice(advice.into()))
}

/// Ends a run that has gone wrong, and gives back the error. If the guest had started, the logs stay, and the
/// user's disk is left as it was until they ask for the replica.
pub(crate) fn fail(state: &StateFolder, nodes: &mut LocalNodes, error: Error) -> Result<u8, Error> {
    events::record(state, &Event::Failed { error: error.to_string() });
    if matches!(error, Error::CalledOff(_)) {
        // If this cannot be saved, the replicas are kept although they hold nothing new.
        let _ = state
            .run()
            .and_then(|run| state.save_run(&Run { stage: Stage::Loading, holds_results: false, ..run }));
    }
    if state.run().is_ok_and(|run| run.stage == Stage::Loading) {
        // The first error is the one that the user needs.
        let _ = end(state, nodes, OWN_ERROR, Grounds::Proof);
        return Err(error);
    }
    if error.means_nodes_are_lost() || matches!(error, Error::Unprotected(_)) {
        // This is only for `status` and the metrics, so a failure to note it must not hide the error.
        let _ = state.run().and_then(|run| state.save_run(&Run { is_lost: true, ..run }));
    }
    let path = state.path().display();
    match stop_nodes(state, nodes, OWN_ERROR, Grounds::Proof) {
        Ok(run) if run.disk.is_some() => {
            say(format_args!("`spanvm recover-disk --state {path}` saves the disk"))
        }
        Ok(run) if conclude(state, &run).is_ok() && run.temporary => {
            say(format_args!("the logs are in {path}"))
        }
        Ok(_) => {}
        Err(error) => say(error),
    }
    if state.run().is_ok_and(|run| run.holds_results) {
        return Err(error.with_advice(remains::advice(state)));
    }
    Err(error)
}

/// Writes the disk back, if there is one, and frees the replicas unless they hold results. The nodes have left the guest.
pub(crate) fn conclude(state: &StateFolder, run: &Run) -> Result<(), Error> {
    let mut unread = None;
    if let Some(disk) = run.disk.as_ref().filter(|_| run.has_unsaved_disk()) {
        let outcome = data_disk::write_back(state, run, disk, Unchecked::Refuse);
        if matches!(outcome, Err(Error::DiskChanged { .. })) {
            state.save_run(&Run { disk_has_changed: true, ..state.run()? })?;
        }
        let recovered = outcome.inspect_err(|_| {
            say(format_args!(
                "the disk is still in its replicas: `spanvm recover-disk --state {0}` saves it, and `spanvm rm --force --state {0}` gives it up",
                state.path().display()
            ));
        })?;
        unread = recovered.unread;
    }
    free_replicas(state, run, unread)
}

/// They are kept if they hold results, or if one was `unread` when the disk was written back.
fn free_replicas(state: &StateFolder, run: &Run, unread: Option<NodeId>) -> Result<(), Error> {
    state.enter_stage(Stage::Ended)?;
    replicas::discard_logs(state, run);
    if !run.is_kept() {
        list::unregister(run);
    }
    match unread {
        Some(node) => say(format_args!(
            "so the replicas are kept; `spanvm recover-disk --from` reads the folder of node {node}"
        )),
        None if run.holds_results => {}
        None => replicas::discard(state, run),
    }
    Ok(())
}

/// Local nodes are killed even if the state folder can no longer be written.
pub(crate) fn stop_nodes(
    state: &StateFolder,
    nodes: &mut LocalNodes,
    status: u8,
    grounds: Grounds,
) -> Result<Run, Error> {
    state.check_own()?;
    let run = state.run().inspect_err(|_| nodes.kill())?;
    let is_under_way = matches!(run.stage, Stage::Started | Stage::Suspended);
    let noted = if is_under_way { state.enter_stage(Stage::Ending(status)) } else { Ok(()) };
    if is_under_way && grounds == Grounds::Proof && !run.is_local() {
        // If this cannot be saved, the next client needs the nodes' word again.
        let _ = state.run().and_then(|run| state.save_run(&Run { is_proven_over: true, ..run }));
    }
    let elsewhere = replicas::remote_nodes(state, &run);
    // After an error the guest runs on, and the folder must say so.
    let take_back = |_: &Error| drop(state.save_run(&run));
    if run.is_local() {
        // A local node whose folder has gone counts as being elsewhere.
        if let Some(Ok(keys)) = (!elsewhere.is_empty()).then(|| load_keys(&run.keys)) {
            let dismissal = Dismissal::prepare(elsewhere.clone(), &keys, run.id, &state.roster());
            rescue(state, &run, &keys, &dismissal, grounds).inspect_err(take_back)?;
        }
        nodes.kill();
    }
    if !elsewhere.is_empty() {
        dismiss_all(state, &run, elsewhere, grounds).inspect_err(take_back)?;
    }
    let halted_view = state.run().map_or(run.halted_view, |now| now.halted_view);
    noted.map(|()| Run { halted_view, ..run })
}

fn dismiss_all(
    state: &StateFolder,
    run: &Run,
    addresses: BTreeSet<SocketAddr>,
    grounds: Grounds,
) -> Result<(), Error> {
    // Without its key, no node can be reached.
    if grounds == Grounds::Force && key_file(&run.keys).try_exists().is_ok_and(|exists| !exists) {
        say(format_args!("there is no key in {}, so {TOO_FEW}", run.keys.display()));
        return Ok(());
    }
    let keys = load_keys(&run.keys)?;
    let dismissal = Dismissal::prepare(addresses, &keys, run.id, &state.roster());
    // A folder that says `Suspended` may be a copy, whose guest has been resumed.
    let is_certain = grounds != Grounds::Wish
        || run.is_proven_over
        || run.is_local()
        || matches!(run.stage, Stage::Loading | Stage::Ended)
        || run.stage == Stage::Suspended && !dismissal.has_member();
    let doubt = Error::InDoubt(state.path().to_owned());
    // Nodes of the run's own protocol may well have its guest, and no force makes them hear this build.
    let may_be_deaf = run.version != VERSION
        && matches!(run.stage, Stage::Started | Stage::Ending(_))
        && dismissal.has_other_build();
    if (!is_certain || may_be_deaf) && !dismissal.is_enough() {
        return Err(dismissal.into_other_build().unwrap_or(doubt));
    }
    if !run.is_local() {
        rescue(state, run, &keys, &dismissal, grounds)?;
        note_members_word(state, &dismissal)?;
    }
    match dismissal.carry_out(run.is_lost, run.stage == Stage::Started) {
        false if !is_certain => return Err(doubt),
        false if grounds == Grounds::Force && !run.is_local() && run.stage == Stage::Started => say(TOO_FEW),
        _ => {}
    }
    Ok(())
}

/// Keeps what the members know of the last view, which their folders may not, before they forget it.
fn note_members_word(state: &StateFolder, dismissal: &Dismissal) -> Result<(), Error> {
    if dismissal.roster().view > state.roster().view {
        state.save_roster(dismissal.roster())?;
    }
    if let halted_view @ Some(_) = dismissal.halted_view() {
        // If this cannot be saved, the proof of the newest disk takes more folders.
        let _ = state.run().and_then(|run| state.save_run(&Run { halted_view, ..run }));
    }
    Ok(())
}

/// Refuses to begin an orderly stop that could not be finished, since its order would be left for the next client.
pub(crate) fn check_reach(state: &StateFolder, run: &Run) -> Result<(), Error> {
    let survey = Survey::of(state, run)?;
    let is_in_reach = match survey.best {
        None => !survey.has_silence,
        Some(status) if !status.awaits_a_node() => true,
        Some(_) => {
            let (addresses, keys) = (replicas::remote_nodes(state, run), load_keys(&run.keys)?);
            Dismissal::prepare(addresses, &keys, run.id, &state.roster()).is_enough()
        }
    };
    if is_in_reach { Ok(()) } else { Err(Error::InDoubt(state.path().to_owned())) }
}
