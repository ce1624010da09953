//! `spanvm suspend`: having the nodes save the guest, and leave it.
//!
//! The nodes do the work, and go on with it if this command is killed. The snapshot is theirs alone: the state folder
//! only notes afterwards that there is one, and `resume` does not depend on that note.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use spanvm_control::{CallError, Connection, GuestState, GuestStatus, Request, Roster};
use spanvm_disk::RunId;
use spanvm_membership::Suspension;
use spanvm_transport::Keys;

use crate::backup::check_is_no_copy;
use crate::fanout::fan_out;
use crate::generation::Generation;
use crate::local::LocalNodes;
use crate::report::Survey;
use crate::snapshot::Snapshot;
use crate::state::{Run, Stage};
use crate::target::Target;
use crate::waiting::Wait;
use crate::watch::events::{self, Event};
use crate::{Error, StateFolder, Subject, detach, load_keys, replicas, route};

/// The exit status of a client whose guest is suspended: `EX_TEMPFAIL` of sysexits.h.
pub(crate) const SUSPENDED: u8 = 75;
const INTERVAL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);
/// A node gives back all its memory on the way to being idle.
const LEAVING_PATIENCE: Duration = Duration::from_secs(20);

/// Saves a guest in its nodes' folders, and waits until they and its client have left it.
pub fn suspend(subject: &Subject) -> Result<(), Error> {
    let mut target = Target::find(subject)?;
    let find_snapshot = |target: &Target| match subject {
        Subject::State(state) => {
            Snapshot::find(state, &Some(state.run()?).filter(|run| !run.has_ended()).ok_or(Error::Ended)?)
        }
        Subject::Cluster { .. } => Snapshot::find_at(target.addresses(), &target.keys, target.run),
    };
    loop {
        let is_saved = match have_saved(&mut target) {
            // The nodes may have left between two looks.
            Err(Error::Suspended(_) | Error::SuspendedOnCluster | Error::OutOfReach)
                if find_snapshot(&target).is_ok() =>
            {
                true
            }
            Err(Error::Suspended(_)) => false,
            outcome => outcome.map(|()| true)?,
        };
        let Subject::State(state) = subject else {
            let snapshot = find_snapshot(&target).ok();
            let leave = leave(target.run, snapshot.as_ref(), target.roster());
            let has_gone_on = !release(target.addresses(), &target.keys, leave) && snapshot.is_some();
            return if has_gone_on { Err(Error::ResumedElsewhere) } else { Ok(()) };
        };
        if comes_to_rest(state, is_saved)? {
            return Ok(());
        }
    }
}

fn have_saved(target: &mut Target) -> Result<(), Error> {
    let first =
        Some(target.status()?).filter(|it| it.roster.protect).ok_or(Error::CannotSuspend)?.roster.view;
    let mut wait = Wait::begin();
    loop {
        wait.explain("for the nodes to save the guest, which they do once it is protected: see `spanvm status`; they go on after a Ctrl-C");
        let status = target.status()?;
        match status.suspension {
            Suspension::Done => return Ok(()),
            Suspension::Failed(view, node) if view >= first => return Err(Error::NotSuspended(node)),
            Suspension::Unasked | Suspension::Failed(..) => ask(target, &status),
            Suspension::Asked | Suspension::Saving(_) => {}
        }
        sleep(INTERVAL);
    }
}

/// A request can be lost with the member that took it, and asking twice does no harm.
fn ask(target: &Target, GuestStatus { roster, leader, .. }: &GuestStatus) {
    if let Some(member) = roster.member(leader.unwrap_or(roster.devices)) {
        let request = Request::Suspend { run: target.run, view: roster.view };
        let _ = route::open(member.address, &target.keys, PATIENCE).and_then(|mut to| to.order(&request));
    }
}

/// Waits until this command has the folder and the guest is in its snapshot, or else says that the guest runs again.
///
/// Whoever has the folder until then may be a client that passes on its last output and settles the run, or a resume.
fn comes_to_rest(state: &StateFolder, is_saved: bool) -> Result<bool, Error> {
    let mut wait = Wait::begin();
    loop {
        let is_attended = state.has_client() || detach::has_background_client(state);
        let lock = match (!is_attended).then(|| state.lock()) {
            Some(Err(Error::ClientAttached(_))) => None,
            lock => lock.transpose()?,
        };
        let run = Some(state.run()?).filter(|run| !run.has_ended()).ok_or(Error::Ended)?;
        let survey = Survey::of(state, &run)?;
        match (survey.best.as_ref().is_some_and(runs), lock) {
            (true, _) if run.stage == Stage::Started => return Ok(false),
            (true, Some(_)) => return Err(Error::ResumedElsewhere),
            (false, Some(_lock)) if !survey.is_loading() => {
                return finish(state, &run, is_saved).map(|()| true);
            }
            _ => {}
        }
        wait.explain("for the client to pass on its output, or for a resume that is under way");
        sleep(INTERVAL);
    }
}

fn runs(status: &GuestStatus) -> bool {
    matches!(status.state, GuestState::Running | GuestState::Recovering)
        && !matches!(status.suspension, Suspension::Saving(_) | Suspension::Done)
}

/// Nodes that have said that the guest `is_saved` may have been switched off since.
fn finish(state: &StateFolder, run: &Run, is_saved: bool) -> Result<(), Error> {
    check_is_no_copy(state, run)?;
    let snapshot = match Snapshot::find(state, run) {
        Err(error) if is_saved && !matches!(error, Error::StaleSnapshot) => return Ok(()),
        snapshot => snapshot?,
    };
    let mut nodes = LocalNodes::of(state);
    if !free_nodes(state, run, &mut nodes, Some(&snapshot))? {
        return Err(Error::ResumedElsewhere);
    }
    if run.stage == Stage::Started { settle(state, run, &mut nodes) } else { Ok(()) }
}

/// Frees the nodes of a guest that lives in its snapshot, and readies the state folder for a loss of power.
pub(crate) fn settle(state: &StateFolder, run: &Run, nodes: &mut LocalNodes) -> Result<(), Error> {
    let snapshot = Snapshot::find(state, run).ok();
    free_nodes(state, run, nodes, snapshot.as_ref())?;
    snapshot.iter().try_for_each(|snapshot| snapshot.note(state))?;
    // No client may have seen the last views.
    let held = snapshot.as_ref().map(|snapshot| Roster::from(&*snapshot.held));
    held.filter(|held| held.view > state.roster().view).map_or(Ok(()), |held| state.save_roster(&held))?;
    if let Some(snapshot) = &snapshot {
        // The guest is saved even if this fails.
        let _ = Generation::of_view(snapshot.held.id, false).note(state, run);
    }
    events::record(state, &Event::Suspended);
    for path in [state.streams(), state.console_log()] {
        sync_tree(&path).map_err(Error::file("sync", &path))?;
    }
    state.enter_stage(Stage::Suspended)
}

/// Says whether the nodes agree that the guest lives in its snapshot. A copy of the state folder may have resumed it.
pub(crate) fn free_nodes(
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
fn leave(run: RunId, snapshot: Option<&Snapshot>, seen: &Roster) -> (RunId, Request) {
    let (snapshot, last_view) = snapshot.map_or((seen.view, seen.view), |it| (it.held.id, it.last_view));
    (run, Request::Leave { run, snapshot, last_view })
}

/// Tells nodes to leave a guest, until none that answers is in it. One that has left may meanwhile have asked to join.
/// Returns `false` as soon as one refuses.
fn release(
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

fn sync_tree(path: &Path) -> io::Result<()> {
    let kind = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        metadata => metadata?.file_type(),
    };
    if kind.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    if kind.is_dir() || kind.is_file() { File::open(path)?.sync_all() } else { Ok(()) }
}
