//! `spanvm stop`: ending a guest in good order, from outside its client.
//!
//! Only a client can fetch the results and write the disk back. So with the state folder, this asks the client that the
//! guest has, or else becomes one. With the cluster's key alone it asks the runner, and frees the nodes if no client does.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use signal_hook::consts::SIGTERM;
use spanvm_control::folder;
use spanvm_job::if_present;
use spanvm_job::record::JobStage;
use spanvm_transport::VERSION;

use crate::dismissal::{Dismissal, TOO_FEW};
use crate::state::Stage;
use crate::stopping::FROZEN;
use crate::target::Target;
use crate::visit::Visit;
use crate::waiting::{Stopwatch, Wait};
use crate::{Error, StateFolder, Subject, attend, detach, ending, reach, say};

const INTERVAL: Duration = Duration::from_millis(100);
/// A client is without a session for a moment after each new view.
const CLIENT_PATIENCE: Duration = Duration::from_secs(3);

/// A word to a guest's client, left in its state folder. Unlike a signal, it also reaches another machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StopRequest {
    pub signal: i32,
    pub force: bool,
}

impl StopRequest {
    pub fn post(self, state: &StateFolder) -> Result<(), Error> {
        state.check_own()?;
        // All who post share one draft.
        let lock_path = state.streams().join("stop.lock");
        let _turn = loop {
            match folder::lock(&lock_path).map_err(Error::file("write", &lock_path))? {
                Some(lock) => break lock,
                None => sleep(INTERVAL),
            }
        };
        folder::save_json(&Self::path(state), &self).map_err(Error::file("write", &Self::path(state)))
    }

    /// It stays until the run's folder is cleared, so a client that is killed leaves it to the next.
    pub fn pending(state: &StateFolder) -> Option<Self> {
        serde_json::from_slice(&fs::read(Self::path(state)).ok()?).ok()
    }

    /// Takes back the order of a stop that has failed, so that it does not end the guest later.
    fn withdraw(state: &StateFolder) {
        let path = Self::path(state);
        if state.check_private().is_ok() && !state.has_client() {
            if_present(fs::remove_file(&path))
                .map(drop)
                .map_err(Error::file("remove", &path))
                .unwrap_or_else(say);
        }
    }

    fn path(state: &StateFolder) -> PathBuf {
        state.streams().join("stop.json")
    }
}

/// Ends a guest as SIGTERM to its client would, or with `force` cuts its power, and waits until it has ended.
pub fn stop(subject: &Subject, force: bool) -> Result<(), Error> {
    match subject {
        Subject::State(state) => stop_in_folder(state.clone(), StopRequest { signal: SIGTERM, force }),
        Subject::Cluster { .. } => stop_on_cluster(&mut Target::find(subject)?, force),
    }
}

fn stop_in_folder(mut state: StateFolder, request: StopRequest) -> Result<(), Error> {
    let run = state.run()?;
    state.bind_to(run.id);
    let state = &state;
    let is_attended = || state.has_client() || detach::has_background_client(state);
    // A folder takes the next run as soon as this one has ended.
    let is_reused = || state.check_own().is_err();
    if is_attended() {
        state.check_private()?;
        if !request.force && !run.is_local() && run.stage == Stage::Started {
            ending::check_reach(state, &run)
                .or_else(|error| if reach::ask_client(state) { Ok(()) } else { Err(error) })?;
        }
        request.post(state)?;
        let mut explain_at = Some(Instant::now() + CLIENT_PATIENCE);
        while is_attended() && !is_reused() {
            if explain_at.take_if(|&mut time| Instant::now() > time).is_some() {
                say(
                    "waiting for the guest's client, which has been asked to end it; Ctrl-C leaves that to it",
                );
            }
            sleep(INTERVAL);
        }
        if is_reused() || state.run_if_any()?.is_none_or(|run| run.stage == Stage::Ended) {
            return Ok(());
        }
    }
    let outcome = check_build(state, request).and_then(|()| attend::stop_as_client(state, request));
    outcome.inspect_err(|_| StopRequest::withdraw(state))
}

/// This build cannot tell another's guest to end, although it could kill its local nodes.
fn check_build(state: &StateFolder, request: StopRequest) -> Result<(), Error> {
    let run = state.run()?;
    let has_work_to_save = run.has_job || run.has_image() && run.disk.is_some();
    let is_foreign = run.version != VERSION && run.stage == Stage::Started && run.is_local();
    if request.force || !is_foreign || !has_work_to_save {
        return Ok(());
    }
    let live = state.census().map_err(Error::file("read", state.path()))?;
    if live.is_empty() { Ok(()) } else { Err(Error::AnotherBuild) }
}

fn stop_on_cluster(target: &mut Target, force: bool) -> Result<(), Error> {
    if !force {
        match wind_down(target) {
            Ok(()) | Err(Error::Ended) => {}
            Err(error @ Error::SuspendedOnCluster) => return Err(error),
            Err(error) => return Err(error.with_advice("--force cuts the guest's power".into())),
        }
    }
    let survey = target.survey()?;
    if survey.best.is_none() && (survey.has_seen_end_of(target.run) || !survey.may_have_members()) {
        return target.check_not_suspended(&survey);
    }
    let dismissal = Dismissal::prepare(
        BTreeSet::from_iter(target.addresses()),
        &target.keys,
        target.run,
        target.roster(),
    );
    if !(dismissal.is_enough() || force && dismissal.has_member()) {
        let advice = "if the others are gone for good, --force frees those that answer";
        return Err(Error::OutOfReach.with_advice(advice.into()));
    }
    match dismissal.carry_out(false, true) {
        false if force => say(TOO_FEW),
        false => return Err(Error::OutOfReach),
        true => {}
    }
    if survey.has_client() == Some(false) {
        say(
            "the guest had no client, so its disks stay on the nodes: `spanvm attach` with its state folder sees to them",
        );
    }
    Ok(())
}

/// Returns once the guest has synced its disks, and has no client that is still fetching its results.
fn wind_down(target: &mut Target) -> Result<(), Error> {
    let mut frozen = Stopwatch::start();
    while target.status()?.awaits_a_node() || target.survey()?.awaits_room() {
        if frozen.read() > FROZEN {
            return Ok(());
        }
        sleep(INTERVAL);
    }
    if !target.has_image()? {
        return Ok(());
    }
    let (mut unattended, mut wait) = (Stopwatch::start(), Wait::begin());
    let what =
        "for the guest, which has been told to end; Ctrl-C leaves that to it, and --force cuts its power";
    loop {
        wait.explain(what);
        let stage = match Visit::open(target, None)?.stop_guest() {
            // The end of a job ends every visit.
            Err(Error::VisitCutShort) => continue,
            stage => stage?,
        };
        match stage {
            JobStage::Staging => return Ok(()),
            JobStage::Ended if target.survey()?.has_client() != Some(false) => {
                unattended = Stopwatch::start()
            }
            JobStage::Ended if unattended.read() > CLIENT_PATIENCE => match target.survey()?.unread_bytes() {
                Some(0) => return Ok(()),
                Some(bytes) => return Err(Error::HoldsOutput(bytes)),
                None => {}
            },
            JobStage::Ended => {}
            // Linux cannot even close a shared file without an answer.
            JobStage::Running if target.survey()?.awaits_files_in_vain() => {
                if unattended.read() > CLIENT_PATIENCE {
                    return Err(Error::AwaitsFiles);
                }
            }
            JobStage::Running => unattended = Stopwatch::start(),
            JobStage::NoJob => loop {
                target.status()?;
                wait.explain(what);
                sleep(INTERVAL);
            },
        }
        sleep(5 * INTERVAL);
    }
}
