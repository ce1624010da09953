//! `spanvm suspend`: having the nodes save the guest, and leave it.
//!
//! The nodes do the work, and go on with it if this command is killed. The snapshot is theirs alone: the state folder
//! only notes afterwards that there is one, and `resume` does not depend on that note.

use std::thread::sleep;
use std::time::Duration;

use spanvm_control::{GuestState, GuestStatus, Request};
use spanvm_membership::Suspension;

use crate::cluster::report::Survey;
use crate::cluster::route;
use crate::cluster::saved::Snapshot;
use crate::cluster::target::Target;
use crate::driver::{Driver, leave, release};
use crate::folder::background;
use crate::host::waiting::Wait;
use crate::lifecycle::Command;
use crate::record::run::Stage;
use crate::streams::stdin::OtherStdin;
use crate::{Error, StateFolder, Subject, say};

const INTERVAL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);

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
            Suspension::Done => {
                for node in status.durability.iter().flat_map(|logs| &logs.late) {
                    say(format_args!(
                        "the redo log of node {node} is behind, so `resume` needs every other node's folder"
                    ));
                }
                return Ok(());
            }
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
        let is_attended = state.has_client() || background::has_background_client(state);
        let mut driver = Driver::new(state, OtherStdin::Refuse);
        let has_lock = match (!is_attended).then(|| driver.lock()) {
            Some(Err(Error::ClientAttached(_))) => false,
            lock => lock.transpose()?.is_some(),
        };
        let run = Some(state.run()?).filter(|run| !run.has_ended()).ok_or(Error::Ended)?;
        let survey = Survey::of(state, &run)?;
        match (survey.best.as_ref().is_some_and(runs), has_lock) {
            (true, _) if run.stage == Stage::Started => return Ok(false),
            (true, true) => return Err(Error::ResumedElsewhere),
            (false, true) if !survey.is_loading() => {
                return driver.carry_out(Command::Settle { is_saved }, run).map(|_| true);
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
