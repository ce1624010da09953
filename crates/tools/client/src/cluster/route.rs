//! Reaching a member through another, when this host's own path to it is cut.
//!
//! A [canvass](crate::cluster::canvass) finds such detours, and this process remembers each until it fails. The direct path is always tried first.
//! A detour that fails says nothing about the member, so the caller is given only the direct path's error.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_control::{CallError, Connection, Request};
use spanvm_disk::RunId;
use spanvm_transport::Keys;
use spanvm_units::NodeId;

/// How long the direct path is tried when a detour is known.
const DIRECT_PATIENCE: Duration = Duration::from_millis(500);

/// The last detour that worked, by the address that it stands for.
static DETOURS: Mutex<BTreeMap<SocketAddr, Detour>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Detour {
    pub through: SocketAddr,
    pub run: RunId,
    pub to: NodeId,
}

impl Detour {
    pub fn open(self, keys: &Keys, patience: Duration) -> Result<Connection, CallError> {
        let mut connection = Connection::open(self.through, keys, patience)?;
        connection.order(&Request::Relay { run: self.run, to: self.to }).map(|()| connection)
    }
}

/// Notes that the node at an address has just answered, and by which detour, if by any.
pub(crate) fn learn(address: SocketAddr, detour: Option<Detour>) {
    match detour {
        Some(detour) => DETOURS.lock().insert(address, detour),
        None => DETOURS.lock().remove(&address),
    };
}

/// Like [`Connection::open`].
pub(crate) fn open(address: SocketAddr, keys: &Keys, patience: Duration) -> Result<Connection, CallError> {
    let known = DETOURS.lock().get(&address).copied();
    let Some(detour) = known else { return Connection::open(address, keys, patience) };
    Connection::open(address, keys, patience.min(DIRECT_PATIENCE))
        .or_else(|error| detour.open(keys, patience).map_err(|_| error))
        .inspect_err(|_| learn(address, None))
        .and_then(|connection| Ok(connection.set_patience(patience).map(|()| connection)?))
}
