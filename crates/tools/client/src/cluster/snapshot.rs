//! Finding a guest's snapshot among the nodes' shares, and judging it.
//!
//! A snapshot is *whole* if at most one member's share is missing, and the guest can do without that member. It is *spent* once
//! anything of the guest that has gone on from it has left, or has been confirmed: output, a packet, its end, input, or a change to
//! a disk. To go on from it again would repeat output, lose input, or meet a disk from its future. The nodes alone decide that, and two
//! mark their folders first. Whoever has the state folder [notes](note_spent) their word before it passes anything on, so either
//! side can be restored from a backup and the other still knows.
//!
//! A guest that keeps [redo logs](crate::cluster::redo) has those for its shares, whether it was suspended or has lost its nodes.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use spanvm_control::{CallError, Connection, GuestStatus, Reply, Request};
use spanvm_disk::{RunId, ShareReport};
use spanvm_transport::{Keys, RESUMABLE_VERSIONS};
use spanvm_units::{NodeId, ViewId};

use super::redo::Search;
use super::replicas;
use super::saved::{Place, Snapshot};
use crate::folder::generation::Generation;
use crate::folder::shown::Shown;
use crate::host::fanout::fan_out;
use crate::host::keys::load_keys;
use crate::record::run::{Nodes, Run, Stage};
use crate::{Error, StateFolder};

/// With a view, the name of an empty file in the state folder. Any number of commands can add one at once.
const SPENT: &str = "spent-through-";
const PATIENCE: Duration = Duration::from_secs(5);

impl Snapshot {
    /// Looks in every folder of a run, and asks every node that it knows of. This changes nothing.
    pub fn find(state: &StateFolder, run: &Run) -> Result<Self, Error> {
        Self::search(state, run, false)
    }

    /// The one to go on from, once the nodes have left the guest. Their logs may have grown since this was found.
    pub fn once_nodes_have_left(&self, state: &StateFolder, run: &Run) -> Result<Self, Error> {
        let found = if self.replays.is_empty() { self.clone() } else { Self::search(state, run, true)? };
        Ok(Self { last_view: found.last_view.max(self.last_view), ..found })
    }

    fn search(state: &StateFolder, run: &Run, is_final: bool) -> Result<Self, Error> {
        let folders = state.list_nodes().map_err(Error::file("read", state.path()))?;
        let folders = folders.into_iter().filter(|_| run.is_local());
        let mut reports =
            Vec::from_iter(folders.map(|it| (ShareReport::of(&it.0, run.id), Place::Folder(it))));
        let mut addresses = Vec::from_iter(replicas::remote_nodes(state, run));
        // Where a folder has been copied, the server that the user has named gets the guest.
        addresses.sort_by_key(|it| !matches!(&run.nodes, Nodes::Cluster(named) if named.contains(it)));
        let keys = &load_keys(&run.keys)?;
        let answers = ask(addresses, keys, run.id);
        let has_silence = !run.is_local() && answers.iter().any(Option::is_none);
        reports.extend(answers.into_iter().flatten());
        let snapshot = match places_of_logs(&reports, Shown::exists(state)) {
            None => Self::judge(reports, spent_through(state)?, has_silence)?,
            Some(places) => {
                let (shown, confirmed) = (Shown::of(state, run.id)?, Generation::of(state, run)?.confirmed);
                Search { run: run.id, keys, shown, confirmed, is_final, has_silence }.among(places)?
            }
        };
        Ok(Self { last_view: snapshot.last_view.max(state.roster().view), ..snapshot })
    }

    /// Whether a guest whose nodes are gone has one. A fault of this machine's says nothing about that.
    ///
    /// A part of one counts only if they are known to have died. Otherwise the guest may run on elsewhere, and only the missing folders know.
    pub fn exists(state: &StateFolder, run: &Run, have_died: bool) -> Result<bool, Error> {
        match Self::find(state, run) {
            Err(error @ (Error::File { .. } | Error::Keys(_))) => Err(error),
            Err(Error::SnapshotLacksFolders(_) | Error::SnapshotOutOfReach(_)) => Ok(have_died),
            Err(Error::SnapshotOfAnotherBuild | Error::Logs { .. }) => Ok(have_died),
            found => Ok(found.is_ok()),
        }
    }

    /// Whether the last known members have a whole one. No other server is waited for.
    pub fn is_with_members(state: &StateFolder, run: &Run) -> Result<bool, Error> {
        let nodes = if run.is_local() { run.nodes.clone() } else { Nodes::Cluster(Vec::new()) };
        Self::exists(state, &Run { nodes, ..run.clone() }, false)
    }

    /// Whether ending the run might throw a snapshot away. The folder may not know of it, and nodes that are silent may come back.
    pub fn may_hold_guest(state: &StateFolder, run: &Run) -> Result<bool, Error> {
        if run.stage != Stage::Started {
            return Ok(run.stage == Stage::Suspended);
        }
        match Self::find(state, run) {
            Ok(_) | Err(Error::SnapshotOutOfReach(_) | Error::SnapshotOfAnotherBuild) => Ok(true),
            Err(Error::SnapshotLacksFolders(_) | Error::Logs { .. }) => Ok(true),
            Err(Error::NoSnapshot | Error::StaleSnapshot | Error::BrokenSnapshot(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Like [`Snapshot::find`], with only the nodes' word for it.
    pub fn find_at(addresses: Vec<SocketAddr>, keys: &Keys, run: RunId) -> Result<Self, Error> {
        let answers = ask(addresses, keys, run);
        let has_silence = answers.iter().any(Option::is_none);
        let (reports, (shown, confirmed)) =
            (Vec::from_iter(answers.into_iter().flatten()), Default::default());
        match places_of_logs(&reports, false) {
            None => Self::judge(reports, ViewId::default(), has_silence),
            Some(places) => {
                Search { run, keys, shown, confirmed, is_final: false, has_silence }.among(places)
            }
        }
    }

    fn judge(
        reports: Vec<(ShareReport, Place)>,
        spent_through: ViewId,
        has_silence: bool,
    ) -> Result<Self, Error> {
        let manifests = reports.iter().filter_map(|(report, _)| report.manifest.as_ref());
        let faults = Vec::from_iter(reports.iter().filter_map(|(report, _)| report.fault.clone()));
        let Some(newest) = manifests.max_by_key(|manifest| manifest.view.id) else {
            return Err(if faults.is_empty() {
                Error::NoSnapshot
            } else {
                Error::SnapshotOutOfReach(faults)
            });
        };
        let last_view = reports.iter().map(|(report, _)| report.last_view).fold(newest.view.id, ViewId::max);
        let mut snapshot = Self {
            held: newest.view.clone(),
            shares: Vec::new(),
            replays: Vec::new(),
            last_view,
            has_silence,
            was_suspended: true,
        };
        let mut is_stale = spent_through >= newest.view.id;
        is_stale |= reports.iter().any(|(report, _)| report.spent_through >= newest.view.id);
        for (report, place) in &reports {
            let Some(manifest) = report.manifest.as_ref().filter(|it| it.view == newest.view) else {
                continue;
            };
            is_stale |= report.is_spent;
            // A folder may have been copied, and a node may answer at two addresses.
            if snapshot.shares.iter().all(|&(node, _)| node != manifest.node) {
                snapshot.shares.push((manifest.node, place.clone()));
            }
        }
        if is_stale {
            return Err(Error::StaleSnapshot);
        } else if !RESUMABLE_VERSIONS.contains(&newest.version) {
            return Err(Error::SnapshotOfAnotherBuild);
        }
        // A folder that is gone or empty may be put back. One that has the held view on record and no share of it never finished its own.
        let is_unfinished = |it: &ShareReport| {
            let has_share = it.manifest.as_ref().is_some_and(|manifest| manifest.view == newest.view);
            !has_share && it.fault.is_none() && it.last_view >= newest.view.id
        };
        let unfinished = reports.iter().filter(|(report, _)| is_unfinished(report)).count();
        match snapshot.lost_member(&[]) {
            Err(Error::BrokenSnapshot(reasons)) if unfinished < 2 => Err(match faults.is_empty() {
                true => Error::SnapshotLacksFolders(reasons),
                false => Error::SnapshotOutOfReach(faults),
            }),
            lost => lost.map(|_| snapshot),
        }
    }

    /// Notes in the state folder that this snapshot has replaced all before it.
    pub fn note(&self, state: &StateFolder) -> Result<(), Error> {
        note_spent(state, ViewId(self.held.id.0 - 1))
    }

    /// Has a node read the share that a member wrote.
    pub fn request_for(&self, run: RunId, writer: NodeId) -> Request {
        match self.replays.iter().find(|replay| replay.origin.node == writer) {
            Some(replay) => Request::Replay(Box::new(replay.clone())),
            None => Request::LoadShare { run, view: self.held.id },
        }
    }

    /// The member that the guest must do without and why, if these shares could not be loaded. Only what has been read is called damaged.
    pub fn lost_member(&self, useless: &[(NodeId, Error)]) -> Result<Option<(NodeId, String)>, Error> {
        let members = self.held.members.iter();
        let missing = members.filter(|member| self.shares.iter().all(|&(node, _)| node != member.id));
        let missing =
            missing.map(|it| (it.id, format!("no share was found of the node that was at {}", it.address)));
        let is_damage = |error: &Error| matches!(error, Error::Node { reason: CallError::Damaged(_), .. });
        let may_pass = self.has_silence && missing.clone().next().is_some()
            || !useless.iter().all(|(_, error)| is_damage(error));
        let failure = if may_pass { Error::SnapshotOutOfReach } else { Error::BrokenSnapshot };
        match &Vec::from_iter(missing.chain(useless.iter().map(|(node, error)| (*node, error.to_string()))))[..]
        {
            [] => Ok(None),
            [lost] if self.can_spare(lost.0) => Ok(Some(lost.clone())),
            lost => Err(failure(lost.iter().map(|(_, reason)| reason.clone()).collect())),
        }
    }
}

/// Every place, if the guest keeps redo logs. One without a log may still have a record of the disks.
fn places_of_logs(reports: &[(ShareReport, Place)], has_had_mark: bool) -> Option<Vec<Place>> {
    let keeps_logs = has_had_mark || reports.iter().any(|(report, _)| report.has_log);
    keeps_logs.then(|| reports.iter().map(|(_, place)| place.clone()).collect())
}

fn ask(
    addresses: impl IntoIterator<Item = SocketAddr>,
    keys: &Keys,
    run: RunId,
) -> Vec<Option<(ShareReport, Place)>> {
    let ask = |address| match Connection::open(address, keys, PATIENCE).ok()?.call(&Request::Share(run)) {
        Ok(Reply::Share(report)) => Some((report, Place::Node(address))),
        _ => None,
    };
    fan_out(addresses, ask)
}

/// Durably notes that the snapshots of a view and all before it must never be resumed.
fn note_spent(state: &StateFolder, view: ViewId) -> Result<(), Error> {
    let path = state.streams().join(format!("{SPENT}{view}"));
    // Whoever made the file may not have lived to sync it.
    let note = || File::create(&path)?.sync_all().and_then(|()| File::open(state.streams())?.sync_all());
    note().map_err(Error::file("write", &path))
}

fn spent_through(state: &StateFolder) -> Result<ViewId, Error> {
    let entries = fs::read_dir(state.streams()).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let names = entries.map_err(Error::file("read", &state.streams()))?.into_iter().map(|it| it.file_name());
    let views = names.filter_map(|name| name.to_str()?.strip_prefix(SPENT)?.parse().ok());
    Ok(views.map(ViewId).max().unwrap_or_default())
}

/// Passes the nodes' word on spent snapshots and durable marks to a state folder, once for each.
#[derive(Clone, Default)]
pub(crate) struct Spending {
    noted: Option<ViewId>,
    shown: Shown,
}

impl Spending {
    pub fn handle_status(&mut self, state: &StateFolder, status: &GuestStatus) -> Result<(), Error> {
        if let Some(view) = status.spent_through.filter(|&view| Some(view) > self.noted) {
            note_spent(state, view)?;
            self.noted = Some(view);
        }
        status.durability.iter().try_for_each(|it| self.shown.note(state, status.run, it.mark))
    }
}
