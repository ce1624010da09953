//! `spanvm stop`: ending a guest in good order, from outside its client.
//!
//! Only a client can fetch the results and write the disk back. So with the state folder, this asks the client that the
//! guest has, or else becomes one. With the cluster's key alone it asks the runner, and frees the nodes if no client does.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use signal_hook::consts::SIGTERM;
use spanvm_job::record::JobStage;

use crate::cluster::dismissal::Dismissal;
use crate::cluster::reach;
use crate::cluster::report::FROZEN;
use crate::cluster::target::Target;
use crate::cluster::visit::Visit;
use crate::driver::Driver;
use crate::error::TOO_FEW;
use crate::folder::background;
use crate::host::signals::heed_signals;
use crate::host::waiting::{Stopwatch, Wait};
use crate::lifecycle::Command;
use crate::record::run::{Stage, StopRequest};
use crate::streams::stdin::OtherStdin;
use crate::{Error, StateFolder, Subject, say};

const INTERVAL: Duration = Duration::from_millis(100);
/// A client is without a session for a moment after each new view.
const CLIENT_PATIENCE: Duration = Duration::from_secs(3);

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
    let is_attended = || state.has_client() || background::has_background_client(state);
    // A folder takes the next run as soon as this one has ended.
    let is_reused = || state.check_own().is_err();
    if is_attended() {
        state.check_private()?;
        if !request.force && !run.is_local() && run.stage == Stage::Started {
            reach::check_reach(state, &run)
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
    stop_as_client(state, request).inspect_err(|_| StopRequest::withdraw(state))
}

fn stop_as_client(state: &StateFolder, request: StopRequest) -> Result<(), Error> {
    let run = state.run()?;
    Driver::new(state, OtherStdin::Take)
        .heeding(heed_signals()?)
        .carry_out(Command::Stop(request), run)
        .map(drop)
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
