//! The end of a run.
//!
//! First every node stops, then the disk is written back, and only then are its replicas discarded. Each step
//! can be done twice, so a client that is killed among them leaves the rest to the next.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use spanvm_control::{CallError, Connection, Request};
use spanvm_disk::RunId;
use spanvm_membership::Member;
use spanvm_transport::Keys;

use crate::fanout::fan_out;
use crate::local::LocalNodes;
use crate::state::{Run, Stage};
use crate::watch::events::{self, Event};
use crate::{Error, StateFolder, data_disk, list, load_keys, remains, replicas, say};

/// The exit status for spanvm's own errors.
pub const OWN_ERROR: u8 = 125;
const PATIENCE: Duration = Duration::from_secs(3);
/// A node gives back all its memory on the way to being idle.
const LEAVING_PATIENCE: Duration = Duration::from_secs(20);

/// Ends a run in good order.
pub(crate) fn end(state: &StateFolder, nodes: &mut LocalNodes, status: u8) -> Result<(), Error> {
    let run = stop_nodes(state, nodes, status)?;
    conclude(state, &run)?;
    if run.stage != Stage::Ended {
        events::record(state, &Event::Ended { status });
    }
    if run.holds_results {
        say(remains::advice(state));
    } else if run.temporary && !run.detached {
        fs::remove_dir_all(state.path()).map_err(Error::file("remove", state.path()))?;
    }
    Ok(())
}

/// Ends a run that has gone wrong, and gives back the error. If the guest had started, the logs stay, and the
/// user's disk is left as it was until they ask for the replica.
pub(crate) fn fail(state: &StateFolder, nodes: &mut LocalNodes, error: Error) -> Result<u8, Error> {
    events::record(state, &Event::Failed { error: error.to_string() });
    if state.run().is_ok_and(|run| run.stage == Stage::Loading) {
        // The first error is the one that the user needs.
        let _ = end(state, nodes, OWN_ERROR);
        return Err(error);
    }
    if matches!(error, Error::AllNodesLost | Error::Unprotected(_)) {
        // This is only for `status`, so a failure to note it must not hide the error.
        let _ = state.run().and_then(|run| state.save_run(&Run { is_lost: true, ..run }));
    }
    let path = state.path().display();
    match stop_nodes(state, nodes, OWN_ERROR) {
        Ok(run) if run.disk.is_some() => {
            say(format_args!("`spanvm recover-disk --state {path}` saves the disk"))
        }
        Ok(run) if conclude(state, &run).is_ok() && run.temporary => {
            say(format_args!("the logs are in {path}"))
        }
        _ => {}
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
        let recovered = data_disk::write_back(state, run, disk).inspect_err(|_| {
            say(format_args!(
                "the disk is still in its replicas: see `spanvm recover-disk --state {}`",
                state.path().display()
            ));
        })?;
        unread = recovered.unread;
    }
    state.enter_stage(Stage::Ended)?;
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
pub(crate) fn stop_nodes(state: &StateFolder, nodes: &mut LocalNodes, status: u8) -> Result<Run, Error> {
    let run = state.run().inspect_err(|_| nodes.kill())?;
    let is_under_way = matches!(run.stage, Stage::Started | Stage::Suspended);
    let noted = if is_under_way { state.enter_stage(Stage::Ending(status)) } else { Ok(()) };
    let elsewhere = replicas::remote_nodes(state, &run);
    if run.is_local() {
        nodes.kill();
    }
    if !elsewhere.is_empty() {
        // Then the guest runs on, and the folder must say so.
        dismiss_all(state, &run, elsewhere).inspect_err(|_| drop(state.save_run(&run)))?;
    }
    noted.map(|()| run)
}

/// One member that has heard of the end is enough, since the others ask it. Without one, none may be in doubt.
fn dismiss_all(state: &StateFolder, run: &Run, addresses: BTreeSet<SocketAddr>) -> Result<(), Error> {
    let (keys, roster) = (load_keys(&run.keys)?, state.roster());
    let is_member = |address| roster.members().any(|member| member.address == address);
    let mut is_known =
        run.is_local() || matches!(run.stage, Stage::Loading | Stage::Suspended | Stage::Ended);
    let mut doubts = Vec::new();
    for (address, outcome) in fan_out(addresses, |address| (address, dismiss(address, &keys, run.id))) {
        match outcome {
            Ok(Some(node)) if node.address == address => {
                is_known |= is_member(address) || roster.assignments.is_empty()
            }
            // The network has led the call to another node.
            Ok(Some(_)) if is_member(address) => {
                doubts.push((address, CallError::Unexpected));
            }
            Ok(_) => {}
            Err(reason) => doubts.push((address, reason)),
        }
    }
    if !is_known && let Some((address, reason)) = doubts.pop() {
        return Err(match reason.is_another_build() {
            true => Error::Unreachable { address, reason },
            false => Error::InDoubt(state.path().to_owned()),
        });
    }
    for (address, _) in doubts.iter().filter(|_| run.stage == Stage::Started) {
        say(format_args!(
            "the node at {address} does not answer; it leaves the guest when it hears from its peers"
        ));
    }
    Ok(())
}

/// Tells a node that the guest is over, and waits until it has left it. Returns the node, if there is one.
pub(crate) fn dismiss(address: SocketAddr, keys: &Keys, run: RunId) -> Result<Option<Member>, CallError> {
    let mut deadline = None;
    loop {
        let patience = if deadline.is_some() { LEAVING_PATIENCE } else { PATIENCE };
        let node = Connection::open(address, keys, patience).and_then(|mut connection| {
            if deadline.is_none() {
                connection.order(&Request::Stop(run))?;
                deadline = Some(Instant::now() + LEAVING_PATIENCE);
            }
            connection.describe()
        });
        match node {
            Ok(node) if node.activity.run() != Some(run) => return Ok(Some(node.member)),
            Err(error) if error.is_nobody_there() => return Ok(None),
            _ if deadline.is_some_and(|deadline| Instant::now() < deadline) => {}
            node => return node.and(Err(CallError::Unexpected)),
        }
        std::thread::sleep(Duration::from_millis(5));
    }
}
