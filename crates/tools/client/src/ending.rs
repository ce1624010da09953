//! The end of a run.
//!
//! First every node stops, then the disk is written back, and only then are its replicas discarded. Each step
//! can be done twice, so a client that is killed among them leaves the rest to the next.

use std::fs;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use spanvm_control::{CallError, Connection, Request};
use spanvm_disk::RunId;
use spanvm_transport::Keys;

use crate::fanout::fan_out;
use crate::local::LocalNodes;
use crate::state::{Run, Stage};
use crate::watch::events::{self, Event};
use crate::{Error, StateFolder, load_keys, replicas, say};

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
    if run.temporary {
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
    Err(error)
}

/// Writes the disk back, if there is one, and frees the replicas. The nodes have left the guest.
pub(crate) fn conclude(state: &StateFolder, run: &Run) -> Result<(), Error> {
    if let Some(disk) = run.disk.as_ref().filter(|_| run.has_unsaved_disk()) {
        replicas::export(state, run, disk).inspect_err(|_| {
            say(format_args!(
                "the disk is still in its replicas: see `spanvm recover-disk --state {}`",
                state.path().display()
            ));
        })?;
    }
    state.enter_stage(Stage::Ended)?;
    replicas::discard(state, run);
    Ok(())
}

/// Local nodes are killed even if the state folder can no longer be written.
pub(crate) fn stop_nodes(state: &StateFolder, nodes: &mut LocalNodes, status: u8) -> Result<Run, Error> {
    let run = state.run().inspect_err(|_| nodes.kill())?;
    let noted = if run.stage == Stage::Started { state.enter_stage(Stage::Ending(status)) } else { Ok(()) };
    let elsewhere = replicas::remote_nodes(state, &run);
    if run.is_local() {
        nodes.kill();
    }
    if !elsewhere.is_empty() {
        let keys = load_keys(&run.keys)?;
        let mut outcomes = fan_out(elsewhere, |address| (address, dismiss(address, &keys, run.id)));
        // If no node could understand, the guest runs on, and the run has not ended.
        if outcomes.iter().all(|(_, outcome)| outcome.as_ref().is_err_and(CallError::is_another_build))
            && let Some((address, Err(reason))) = outcomes.pop()
        {
            return Err(Error::Unreachable { address, reason });
        }
        for (address, _) in
            outcomes.iter().filter(|(_, outcome)| outcome.is_err() && run.stage == Stage::Started)
        {
            say(format_args!(
                "the node at {address} does not answer; it leaves the guest when it hears from its peers"
            ));
        }
    }
    noted.map(|()| run)
}

/// Tells a node that the guest is over, and waits until it has left it.
fn dismiss(address: SocketAddr, keys: &Keys, run: RunId) -> Result<(), CallError> {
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
            Ok(node) if node.activity.run() != Some(run) => return Ok(()),
            Err(error) if error.is_nobody_there() => return Ok(()),
            _ if deadline.is_some_and(|deadline| Instant::now() < deadline) => {}
            node => return node.and(Err(CallError::Unexpected)),
        }
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Linux kills with SIGKILL for memory, and only its console tells that from any other kill.
pub(crate) fn tell_if_out_of_memory(state: &StateFolder, status: u8) {
    const KILLED: u8 = 137;
    const SIGN: &[u8] = b"invoked oom-killer";
    let has_sign = |log: Vec<u8>| log.windows(SIGN.len()).any(|window| window == SIGN);
    if status == KILLED && fs::read(state.console_log()).is_ok_and(has_sign) {
        say("the guest ran out of memory, and the command was killed: raise --memory");
    }
}
