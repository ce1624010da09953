//! Saving the guest's disks from nodes whose folders have been removed, before those nodes are told to leave.
//!
//! One copy goes to the state folder, with the record of each such node. It is one more [source](crate::cluster::replicas) from then on.

use std::net::SocketAddr;

use spanvm_control::{CallError, Connection, Reply, Request};
use spanvm_disk::{CopyPart, Holdings, Rescue, RunId};
use spanvm_transport::Keys;

use crate::cluster::dismissal::Dismissal;
use crate::cluster::replicas::READING_PATIENCE;
use crate::record::run::Run;
use crate::{Error, StateFolder, say};

pub(crate) fn rescue(state: &StateFolder, run: &Run, nodes: &Dismissal) -> Result<(), Error> {
    // The client of a local run may notice the removal before the node does.
    let mut lacking = nodes.members().filter(|(_, node)| node.lacks_files || run.is_local());
    lacking.try_for_each(|(address, _)| rescue_from(address, state, run.id, &nodes.keys))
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
