//! A job that runs with nobody watching.
//!
//! It still has a client, in the background, which appends its output to two logs in the state folder and fetches its
//! results. So it never waits for a reader. `attach` and `logs` only read those logs.

use std::env;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGHUP, SIGTERM};
use spanvm_control::{SHUTDOWN_SKEW, folder};
use spanvm_job::{JobError, if_present};

use crate::attend::become_client;
use crate::logs::Tail;
use crate::outlet::{Kind, Outlet, leave_pipes};
use crate::shutdown::HeldSignal;
use crate::signals::heed_signals;
use crate::state::{Run, Stage};
use crate::stop::StopRequest;
use crate::stopping::{Insistence, signal_status};
use crate::streams::{check_for_copy, open_outlets, tell_of_unread};
use crate::suspend::SUSPENDED;
use crate::{Error, OWN_ERROR, OtherStdin, StateFolder, say};

const INTERVAL: Duration = Duration::from_millis(50);
/// How long the client that began the run may take to exit.
const HANDOVER: Duration = Duration::from_secs(30);
pub(crate) const STREAMS: [&str; 2] = ["stdout", "stderr"];

pub(crate) fn log_path(state: &StateFolder, stream: &str) -> PathBuf {
    state.path().join(format!("{stream}.log"))
}

pub(crate) fn open_log(state: &StateFolder, stream: &str) -> Result<File, Error> {
    let path = log_path(state, stream);
    File::options().append(true).create(true).mode(0o600).open(&path).map_err(Error::file("write", &path))
}

fn log_size(state: &StateFolder, stream: &str) -> Result<Option<u64>, Error> {
    let path = log_path(state, stream);
    Ok(if_present(path.symlink_metadata()).map_err(Error::file("read", &path))?.map(|it| it.len()))
}

/// Refuses a folder in which a file of the user's has the name of a log. It would pass for output, and be removed with the run.
pub(crate) fn check_room_for_logs(state: &StateFolder) -> Result<(), Error> {
    STREAMS.into_iter().try_for_each(|stream| {
        log_size(state, stream)?.map_or(Ok(()), |_| Err(Error::LogInTheWay(log_path(state, stream))))
    })
}

/// Whether the logs of a run may be the only copy of its output.
pub(crate) fn has_unread_output(state: &StateFolder, run: &Run) -> Result<bool, Error> {
    if !run.detached || release_marker(state).exists() {
        return Ok(false);
    }
    STREAMS.into_iter().try_fold(false, |has, stream| Ok(has || log_size(state, stream)? > Some(0)))
}

/// Lets the next run in this folder remove the logs. If this cannot be saved, they are kept although they need not be.
pub(crate) fn release_logs(state: &StateFolder) {
    let _ = File::create(release_marker(state));
}

fn release_marker(state: &StateFolder) -> PathBuf {
    state.streams().join("logs-released")
}

pub(crate) fn has_background_client(state: &StateFolder) -> bool {
    folder::is_locked(&lock_path(state))
}

fn shown_record(state: &StateFolder, stream: &str) -> PathBuf {
    state.streams().join(format!("{stream}.shown"))
}

fn lock_path(state: &StateFolder) -> PathBuf {
    state.streams().join("background.lock")
}

/// Starts the client in the background, unless there is one. Its lock is its stdin, and so lasts exactly as long as it does.
pub(crate) fn start_background_client(state: &StateFolder) -> Result<(), Error> {
    let Some(lock) = folder::lock(&lock_path(state)).map_err(Error::file("write in", state.path()))? else {
        return Ok(());
    };
    let mut command = Command::new(env::current_exe().map_err(Error::host("find this program"))?);
    command.args(["attach", "--in-background", "--state"]).arg(state.path()).current_dir("/");
    command.stdin(lock.file).stdout(open_log(state, STREAMS[0])?).stderr(open_log(state, STREAMS[1])?);
    command.spawn().map(drop).map_err(Error::host("start a client in the background"))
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
pub(crate) fn attach(state: &StateFolder) -> Result<u8, Error> {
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
            let force = insistence.handle_signal();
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
