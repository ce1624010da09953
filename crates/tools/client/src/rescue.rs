//! Saving the guest's disks from nodes whose folders have been removed, before those nodes are told to leave.
//!
//! One copy goes to the state folder, with the record of each such node. It is one more [source](crate::replicas) from then on.

use std::net::SocketAddr;

use spanvm_control::{CallError, Connection, Reply, Request};
use spanvm_disk::{CopyPart, Holdings, Rescue, RunId};
use spanvm_transport::Keys;

use crate::dismissal::Dismissal;
use crate::ending::Grounds;
use crate::replicas::READING_PATIENCE;
use crate::state::Run;
use crate::{Error, StateFolder, say};

/// After an error the nodes must stay, since they may have the only copies.
pub(crate) fn rescue(
    state: &StateFolder,
    run: &Run,
    keys: &Keys,
    nodes: &Dismissal,
    grounds: Grounds,
) -> Result<(), Error> {
    let is_wanted = run.has_unsaved_disk() || run.holds_results;
    // The client of a local run may notice the removal before the node does.
    let mut lacking = nodes.members().filter(|(_, node)| is_wanted && (node.lacks_files || run.is_local()));
    match lacking.try_for_each(|(address, _)| rescue_from(address, state, run.id, keys)) {
        Ok(()) => {}
        Err(error) if grounds == Grounds::Force => say(error),
        Err(error) => return Err(error.with_advice(format!(
            "the guest's disks may be only in its nodes' open files, so leave those running: `spanvm stop --state {}` tries again, and with --force gives the disks up",
            state.path().display()
        ))),
    }
    Ok(())
}

fn rescue_from(address: SocketAddr, state: &StateFolder, run: RunId, keys: &Keys) -> Result<(), Error> {
    let (folder, failed) = (state.rescued(), |reason| Error::node(address)(reason));
    let mut connection = Connection::open(address, keys, READING_PATIENCE).map_err(failed)?;
    connection.send(&Request::RemovedCopy(run)).map_err(failed)?;
    let mut receive = || match connection.receive().map_err(failed)? {
        Reply::CopyPart(part) => Ok(Some(part)),
        Reply::Done => Ok(None),
        _ => Err(failed(CallError::Unexpected)),
    };
    let Some(CopyPart::Head(seal, record)) = receive()? else { return Ok(()) };
    Rescue::save_record(&folder, &seal, &record)?;
    if !Holdings::of(&folder, run)?.ranking().is_empty() {
        return Ok(());
    }
    say(format_args!(
        "the files of the node at {address} were removed, so its copy of the disks is saved in {}",
        folder.display()
    ));
    let mut copy = Rescue::begin(&folder, seal)?;
    while let Some(part) = receive()? {
        copy.write(part)?;
    }
    Ok(copy.finish()?)
}
