//! Getting the guest's disk out of its replicas, once no node writes to them.
//!
//! A clean stop and a recovery after a loss of power take the same path, so the rare one is well trodden. Local
//! folders are read directly, and a cluster's through its idle nodes.

use spanvm_control::folder::{NodeFolder, save_json_durably};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use spanvm_control::{CallError, Connection, Reply, Request, Roster};
use spanvm_disk::{Error as DiskError, Holdings, Recovered, RunId, Seal, Sink, Source, ViewRecord};
use spanvm_transport::Keys;

use crate::folder::shown::Shown;
use crate::host::fanout::fan_out;
use crate::host::keys::load_keys;
use crate::record::run::{Run, Stage};
use crate::{Error, StateFolder, say};

const PATIENCE: Duration = Duration::from_secs(3);
pub(crate) const READING_PATIENCE: Duration = Duration::from_secs(120);

/// What the run's nodes hold, and the client's last view.
pub(crate) fn holdings(state: &StateFolder, run: &Run) -> Holdings {
    let (keys, mut all) = (load_keys(&run.keys).ok(), last_seen(state));
    sources(state, run, keys.as_ref()).into_iter().for_each(|(holdings, _)| all.add(holdings));
    all
}

/// The run's local folders, and those of its other nodes that answer.
pub(crate) fn sources(state: &StateFolder, run: &Run, keys: Option<&Keys>) -> Vec<(Holdings, Place)> {
    let mut sources = Vec::new();
    for folder in own_folders(state, run) {
        match Holdings::of(&folder, run.id) {
            Ok(holdings) => sources.push((holdings, Place::Folder(folder))),
            Err(error) => say(error),
        }
    }
    let answers = fan_out(remote_nodes(state, run), |address| {
        Some((ask(address, keys?, run.id).ok()?, Place::Node(address, keys?.clone())))
    });
    sources.extend(answers.into_iter().flatten());
    sources
}

/// The folders in the state folder that may have a copy.
fn own_folders(state: &StateFolder, run: &Run) -> impl Iterator<Item = PathBuf> {
    let nodes = if run.is_local() { state.nodes() } else { Vec::new() };
    nodes.into_iter().map(|node| node.0).chain([state.rescued()])
}

pub(crate) fn tell(recovered: Recovered) -> Recovered {
    recovered.warnings.iter().for_each(say);
    recovered
}

/// Frees the room that a run's replicas take. One that is missed only wastes that room.
pub(crate) fn discard(state: &StateFolder, run: &Run) {
    for folder in own_folders(state, run) {
        spanvm_disk::discard(&folder, run.id).unwrap_or_else(say);
    }
    if let Ok(keys) = load_keys(&run.keys) {
        let discard = |address| Connection::open(address, &keys, PATIENCE)?.order(&Request::Discard(run.id));
        fan_out(remote_nodes(state, run), discard);
    }
}

/// Frees the room of a run's redo logs, if it has kept any, and leaves its replicas.
pub(crate) fn discard_logs(state: &StateFolder, run: &Run) {
    if !Shown::exists(state) {
        return;
    }
    own_folders(state, run)
        .for_each(|folder| spanvm_disk::remove_redo_log(&folder, run.id).unwrap_or_else(say));
    if let Ok(keys) = load_keys(&run.keys) {
        let discard =
            |address| Connection::open(address, &keys, PATIENCE)?.order(&Request::DiscardLog(run.id));
        fan_out(remote_nodes(state, run), discard);
    }
}

/// The servers that kept a replica in the last view, and that [`discard`] would miss now.
pub(crate) fn out_of_reach(state: &StateFolder, run: &Run) -> Vec<SocketAddr> {
    let (roster, remote, keys) = (state.roster(), remote_nodes(state, run), load_keys(&run.keys).ok());
    // A folder may have moved to another server.
    let found = holdings(state, run).copies;
    let unfound = roster.replicas.iter().filter(|it| found.iter().all(|copy| copy.seal.node != it.node));
    let keepers = unfound.filter_map(|replica| Some(roster.member(replica.node)?.address));
    let is_silent =
        |address| keys.as_ref().is_none_or(|keys| Connection::open(address, keys, PATIENCE).is_err());
    let silent = fan_out(keepers.filter(|it| remote.contains(it)), |it| is_silent(it).then_some(it));
    silent.into_iter().flatten().collect()
}

/// Where a copy can be read.
pub(crate) enum Place {
    Folder(PathBuf),
    Node(SocketAddr, Keys),
}

impl Source for Place {
    fn holdings(&self, run: RunId) -> Result<Holdings, DiskError> {
        match *self {
            Self::Folder(ref folder) => folder.holdings(run),
            Self::Node(address, ref keys) => ask_within(READING_PATIENCE, address, keys, run)
                .map_err(|reason| DiskError::Remote(Error::node(address)(reason).to_string())),
        }
    }

    fn read(&self, seal: &Seal, serial: &str, range: Range<u64>, sink: Sink) -> Result<(), DiskError> {
        let (address, keys) = match *self {
            Self::Folder(ref folder) => return folder.read(seal, serial, range, sink),
            Self::Node(address, ref keys) => (address, keys),
        };
        let failed = |reason| DiskError::Remote(Error::node(address)(reason).to_string());
        let mut connection = Connection::open(address, keys, READING_PATIENCE).map_err(failed)?;
        connection
            .send(&Request::ReadCopy { seal: seal.clone(), serial: serial.into(), range })
            .map_err(failed)?;
        loop {
            match connection.receive().map_err(failed)? {
                Reply::Piece(piece) => sink(piece)?,
                Reply::Done => return Ok(()),
                _ => return Err(failed(CallError::Unexpected)),
            }
        }
    }
}

pub(crate) fn ask(address: SocketAddr, keys: &Keys, run: RunId) -> Result<Holdings, CallError> {
    ask_within(PATIENCE, address, keys, run)
}

fn ask_within(
    patience: Duration,
    address: SocketAddr,
    keys: &Keys,
    run: RunId,
) -> Result<Holdings, CallError> {
    match Connection::open(address, keys, patience)?.call(&Request::Holdings(run))? {
        Reply::Holdings(holdings) => Ok(holdings),
        _ => Err(CallError::Unexpected),
    }
}

/// The nodes whose folders are not in the state folder. Even a local guest may have been joined by one.
pub(crate) fn remote_nodes(state: &StateFolder, run: &Run) -> BTreeSet<SocketAddr> {
    let loaded = || state.roster().members().map(|member| member.address).collect();
    let mut addresses =
        BTreeSet::from_iter(if run.stage == Stage::Loading { loaded() } else { state.addresses(run) });
    for member in state.nodes().iter().filter(|_| run.is_local()).filter_map(|node| node.last_member()) {
        addresses.remove(&member.address);
    }
    addresses
}

/// The client's last view exposes a stale copy just as a node's record does, and is missed in the same way.
pub(crate) fn last_seen(state: &StateFolder) -> Holdings {
    let roster = state.roster();
    let members: Vec<_> = roster.members().map(|member| member.id).collect();
    if members.is_empty() {
        let lost = format!("cannot read {}", state.path().join("view.json").display());
        return Holdings { lost_record: Some(lost), ..Holdings::default() };
    }
    let Roster { view: id, devices: primary, replicas, protect, .. } = roster;
    let record = ViewRecord { id, primary, replicas, members, protect };
    Holdings { newest: Some(record), ..Holdings::default() }
}

/// Leaves the client's last view in the folder of each local node that was in the view `before`, and no longer is.
///
/// The client does not wait for that, since the node's disk may be what has failed.
pub(crate) fn mark_departed(state: &StateFolder, run: &Run, before: &Roster, now: &Roster) {
    let departed = Vec::from_iter(before.members().map(|it| it.id).filter(|&id| now.member(id).is_none()));
    if departed.is_empty() || !run.is_local() {
        return;
    }
    let (state, note) = (state.clone(), (run.id, last_seen(state).newest));
    thread::spawn(move || {
        let has_departed =
            |node: &&NodeFolder| node.last_member().is_some_and(|it| departed.contains(&it.id));
        state
            .nodes()
            .iter()
            .filter(has_departed)
            .for_each(|node| _ = save_json_durably(&node.superseded(), &note));
    });
}
