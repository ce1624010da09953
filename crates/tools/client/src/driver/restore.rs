//! The steps that leave a guest to its snapshot, and that make a guest of it again.
//!
//! Every node reads and checks its share before any goes on. A member whose share is missing or damaged is one more
//! lost node: the guest begins with a failover, and any idle node then joins it.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use spanvm_control::{CallError, Connection, GuestState, Request, Roster};
use spanvm_disk::RunId;
use spanvm_job::Job;
use spanvm_membership::{Suspension, View, view_after_suspension};
use spanvm_transport::Keys;
use spanvm_units::NodeId;

use crate::cluster::local::LocalNodes;
use crate::cluster::recruit::Recruit;
use crate::cluster::replicas;
use crate::cluster::report::Survey;
use crate::cluster::saved::{Place, Snapshot};
use crate::cluster::shares::load_shares;
use crate::folder::generation::Generation;
use crate::host::fanout::fan_out;
use crate::host::keys::load_keys;
use crate::host::waiting::Wait;
use crate::record::run::{Nodes, Run, Stage};
use crate::{Error, StateFolder, say};

const INTERVAL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);
/// A node gives back all its memory on the way to being idle.
const LEAVING_PATIENCE: Duration = Duration::from_secs(20);

/// A guest that its nodes have read, and are ready to go on with.
pub(super) struct Restored {
    recruits: Vec<Recruit>,
    held: Arc<View>,
    lost: Option<NodeId>,
    /// Whether that member's folder is gone. A node whose share was only of no use joins by itself.
    lacks_a_folder: bool,
    next: Arc<View>,
}

impl Restored {
    pub fn load(run: &Run, nodes: &mut LocalNodes, snapshot: &Snapshot) -> Result<Self, Error> {
        let (keys, shares) = (load_keys(&run.keys)?, start_nodes(run, nodes, snapshot)?);
        let mut held = View { id: snapshot.last_view, ..View::clone(&snapshot.held) };
        let (mut recruits, mut useless) = (Vec::new(), Vec::new());
        for (writer, outcome) in load_shares(run, &keys, snapshot, shares) {
            match outcome {
                Ok(recruit) => {
                    held.replace(writer, recruit.member);
                    recruits.push(recruit);
                }
                Err(error) => useless.push((writer, error)),
            }
        }
        let (held, lost) = (Arc::new(held), snapshot.lost_member(&useless)?);
        lost.iter().for_each(|(_, reason)| say(format_args!("{reason}; the guest goes on without it")));
        let lost = lost.map(|(node, _)| node);
        let next = view_after_suspension(held.clone(), lost).expect("the guest can do without that member");
        Ok(Self { recruits, held, lost, lacks_a_folder: lost.is_some() && useless.is_empty(), next })
    }

    pub fn note(&self, state: &StateFolder, run: &Run, snapshot: &Snapshot) -> Result<(), Error> {
        snapshot.note(state)?;
        state.save_roster(&Roster::from(&*self.next))?;
        Generation::of_view(self.next.id, true).note(state, run)
    }

    /// A node that fails from here on is the guest's affair: it is a member that has gone silent.
    pub fn go_on(self, run: &Run, nodes: &mut LocalNodes) {
        let request =
            Request::Resume { held: self.held, lost: self.lost, settings: self.recruits[0].settings };
        fan_out(self.recruits, |recruit| drop(recruit.start(&request)));
        if let (Nodes::Local(settings), true) = (&run.nodes, self.lacks_a_folder) {
            let peers = Vec::from_iter(self.next.members.iter().map(|member| member.address));
            nodes.add(&peers, *settings).map(drop).unwrap_or_else(say);
        }
    }
}

pub(super) fn note_snapshot(state: &StateFolder, run: &Run, snapshot: &Snapshot) -> Result<(), Error> {
    snapshot.note(state)?;
    // No client may have seen the last views.
    state.advance_roster(&Roster::from(&*snapshot.held))?;
    // The guest is saved even if this fails.
    let _ = Generation::of_view(snapshot.held.id, false).note(state, run);
    Ok(())
}

/// A run writes to the paths that it was begun with. If their folder has been moved, the user would look for the files there.
pub(super) fn check_destinations(state: &StateFolder, run: &Run) -> Result<(), Error> {
    let out = Job::out_folder(&state.job());
    for path in [&run.disk, &run.summary, &out].into_iter().flatten() {
        let folder = path.parent().unwrap_or(path);
        let advice = format!("the run writes {}, so move that folder back, or make it", path.display());
        fs::metadata(folder).map_err(|reason| Error::file("find", folder)(reason).with_advice(advice))?;
    }
    Ok(())
}

/// `None` if there is a guest to attach to, or if `attach` can best say why there is not.
pub(super) fn await_snapshot(state: &StateFolder, run: &Run) -> Result<Option<Snapshot>, Error> {
    let (mut first_epoch, mut wait) = (None, Wait::begin());
    loop {
        let survey = Survey::of(state, run)?;
        match survey.best {
            None if survey.is_loading() => {}
            None => return Snapshot::find(state, run).map(Some),
            // The last resume may have been killed when it had started only some of the nodes.
            Some(status) if status.state == GuestState::Frozen || status.suspension == Suspension::Done => {
                let seen = |it: Snapshot| Snapshot { last_view: it.last_view.max(status.roster.view), ..it };
                let snapshot = Snapshot::find(state, run).map(seen);
                return if run.stage == Stage::Suspended { snapshot.map(Some) } else { Ok(snapshot.ok()) };
            }
            Some(status) if matches!(status.suspension, Suspension::Asked | Suspension::Saving(_)) => {}
            Some(status) if !status.roster.protect || status.state == GuestState::Stopped => return Ok(None),
            Some(status) if status.epoch > *first_epoch.get_or_insert(status.epoch) => return Ok(None),
            Some(_) => {}
        }
        wait.explain("for the nodes to finish suspending or resuming the guest: see `spanvm status`; Ctrl-C changes nothing");
        sleep(2 * INTERVAL);
    }
}

/// Starts a node in each local folder that has a share, and returns where every share is.
fn start_nodes(
    run: &Run,
    nodes: &mut LocalNodes,
    snapshot: &Snapshot,
) -> Result<Vec<(NodeId, SocketAddr)>, Error> {
    let (mut shares, mut writers, mut folders) = (Vec::new(), Vec::new(), Vec::new());
    for (writer, place) in snapshot.shares.iter().cloned() {
        match place {
            Place::Node(address) => shares.push((writer, address)),
            Place::Folder(folder) => {
                writers.push(writer);
                folders.push(folder);
            }
        }
    }
    if let Nodes::Local(settings) = run.nodes {
        shares.extend(writers.into_iter().zip(nodes.start_in(&folders, settings)?));
    }
    Ok(shares)
}

/// Says whether the nodes agree that the guest lives in its snapshot. A copy of the state folder may have resumed it.
pub(super) fn release_nodes(
    state: &StateFolder,
    run: &Run,
    nodes: &mut LocalNodes,
    snapshot: Option<&Snapshot>,
) -> Result<bool, Error> {
    let elsewhere = replicas::remote_nodes(state, run);
    if run.is_local() {
        nodes.kill();
    }
    Ok(release(elsewhere, &load_keys(&run.keys)?, leave(run.id, snapshot, &state.roster())))
}

/// If the snapshot cannot be found just now, it is that of the last view that was seen.
pub(crate) fn leave(run: RunId, snapshot: Option<&Snapshot>, seen: &Roster) -> (RunId, Request) {
    let (snapshot, last_view) = snapshot.map_or((seen.view, seen.view), |it| (it.held.id, it.last_view));
    (run, Request::Leave { run, snapshot, last_view })
}

/// Tells nodes to leave a guest, until none that answers is in it. One that has left may meanwhile have asked to join.
/// Returns `false` as soon as one refuses.
pub(crate) fn release(
    addresses: impl IntoIterator<Item = SocketAddr>,
    keys: &Keys,
    (run, leave): (RunId, Request),
) -> bool {
    let (addresses, deadline) = (BTreeSet::from_iter(addresses), Instant::now() + LEAVING_PATIENCE);
    let tell = |&address: &SocketAddr| {
        let mut connection = Connection::open(address, keys, PATIENCE).ok()?;
        let is_in_guest = connection.describe().map_or(true, |node| node.activity.run() == Some(run));
        is_in_guest.then(|| connection.order(&leave))
    };
    loop {
        let answers = Vec::from_iter(fan_out(&addresses, tell).into_iter().flatten());
        if answers.iter().any(|answer| matches!(answer, Err(CallError::Refused(_)))) {
            return false;
        } else if answers.is_empty() || Instant::now() > deadline {
            return true;
        }
        sleep(INTERVAL);
    }
}
