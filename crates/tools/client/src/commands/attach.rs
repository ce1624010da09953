//! `spanvm attach`: becoming a guest's client, or reading the logs of a job that has one [in the background](crate::folder::background).

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGHUP, SIGTERM};
use spanvm_control::{SHUTDOWN_SKEW, folder};
use spanvm_job::JobError;

use super::logs::Tail;
use crate::cluster::shutdown::HeldSignal;
use crate::driver::Driver;
use crate::folder::background::{STREAMS, has_background_client, release_logs, start_background_client};
use crate::host::signals::heed_signals;
use crate::lifecycle::{Command, Insistence};
use crate::outlet::{Kind, Outlet, leave_pipes};
use crate::record::run::{Stage, StopRequest};
use crate::record::status::{OWN_ERROR, SUSPENDED, signal_status};
use crate::streams::carrier::{check_for_copy, open_outlets, tell_of_unread};
use crate::streams::stdin::OtherStdin;
use crate::{Error, StateFolder, say};

const INTERVAL: Duration = Duration::from_millis(50);
/// How long the client that began the run may take to exit.
const HANDOVER: Duration = Duration::from_secs(30);

/// Takes over a guest whose client has gone, and returns the run's exit status.
pub fn attach(state: &StateFolder, other_stdin: OtherStdin) -> Result<u8, Error> {
    if state.run()?.detached { attach_to_logs(state) } else { become_client(state, other_stdin) }
}

fn become_client(state: &StateFolder, other_stdin: OtherStdin) -> Result<u8, Error> {
    let run = state.run()?;
    Driver::new(state, other_stdin).heeding(heed_signals()?).carry_out(Command::Attach, run)
}

/// Is the client that [`start_background_client`] starts.
pub fn attend_in_background(state: &StateFolder) -> Result<u8, Error> {
    let _ = rustix::process::setsid();
    let deadline = Instant::now() + HANDOVER;
    loop {
        match become_client(state, OtherStdin::Refuse) {
            Err(Error::ClientAttached(_) | Error::DiskInUse(_) | Error::Job(JobError::Busy))
                if Instant::now() < deadline =>
            {
                sleep(INTERVAL)
            }
            // The last one ended the run while this one was being started.
            Err(Error::Ended) => return Ok(0),
            outcome => return outcome,
        }
    }
}

/// Acts as the client of a detached job: passes on the output that no earlier `attach` has, and returns the exit status.
fn attach_to_logs(state: &StateFolder) -> Result<u8, Error> {
    state.check_private()?;
    let lock =
        folder::lock(&state.streams().join("attach.lock")).map_err(Error::file("write in", state.path()))?;
    let _lock = lock.ok_or_else(|| Error::ClientAttached(state.path().to_owned()))?;
    let (mut signals, mut insistence) = (heed_signals()?, Insistence::default());
    // The folder may take another run while a slow reader holds this up.
    let (run, state) = (state.run()?, &mut state.clone());
    state.bind_to(run.id);
    match run.stage {
        Stage::Suspended => return Err(Error::Suspended(state.path().to_owned())),
        Stage::Ended => {}
        _ => start_background_client(state)?,
    }
    check_for_copy(state)?;
    let ((done, outcome), followed) = (mpsc::channel(), state.clone());
    thread::spawn(move || done.send(pass_on_logs(&followed)));
    let mut held: Option<HeldSignal> = None;
    loop {
        for signal in signals.pending() {
            let force = insistence.handle_signal(Instant::now());
            if signal == SIGHUP || force && held.as_ref().is_some_and(HeldSignal::is_shutdown) {
                leave_pipes(SHUTDOWN_SKEW);
                return Ok(signal_status(signal));
            }
            held = if force { None } else { held.or_else(|| HeldSignal::hold(signal, state, &run)) };
            if held.is_none() {
                StopRequest { signal, force }.post(state)?;
            }
        }
        if held.take_if(|held| held.is_due()).is_some() {
            StopRequest { signal: SIGTERM, force: false }.post(state)?;
        }
        if let Ok(passed) = outcome.recv_timeout(INTERVAL) {
            let status = passed.and_then(|()| exit_status(state));
            state.check_own()?;
            // Once the job has ended, a reader that is only slow is not waited for.
            let has_ended = matches!(status, Ok(status) if status != SUSPENDED);
            leave_pipes(if has_ended { Duration::ZERO } else { SHUTDOWN_SKEW });
            return status;
        }
    }
}

/// Waits for the reader for as long as that likes, and returns once the background client has gone.
fn pass_on_logs(state: &StateFolder) -> Result<(), Error> {
    let outlets = open_outlets(state, Kind::Job, |name| shown_record(state, name))?;
    let follow = |(name, outlet): (_, Outlet)| Ok((Tail::follow(state, name, outlet.offset())?, outlet));
    let mut outputs = STREAMS.into_iter().zip(outlets).map(follow).collect::<Result<Vec<_>, Error>>()?;
    loop {
        let is_last_look = !has_background_client(state);
        let mut has_news = false;
        for (tail, outlet) in &mut outputs {
            has_news |= tail.pass_on(|offset, bytes| outlet.pass(offset, bytes))?;
        }
        match (has_news, is_last_look) {
            (true, _) => {}
            (false, false) => sleep(INTERVAL),
            (false, true) => return Ok(()),
        }
    }
}

/// To be called once all output has been passed on. The background client has said what went wrong, if anything did.
fn exit_status(state: &StateFolder) -> Result<u8, Error> {
    let run = state.run()?;
    match run.stage {
        Stage::Ended if tell_of_unread(|name| shown_record(state, name)) => {
            say(format_args!("`spanvm logs --state {}` has all of the output", state.path().display()));
            Ok(run.exit_status.filter(|&status| status != 0).unwrap_or(OWN_ERROR))
        }
        Stage::Ended => {
            release_logs(state);
            Ok(run.exit_status.unwrap_or(OWN_ERROR))
        }
        Stage::Ending(_) => Ok(OWN_ERROR),
        Stage::Suspended => Ok(SUSPENDED),
        Stage::Loading | Stage::Started => Err(Error::BackgroundGone(state.path().to_owned())),
    }
}

fn shown_record(state: &StateFolder, stream: &str) -> PathBuf {
    state.streams().join(format!("{stream}.shown"))
}
