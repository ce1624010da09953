//! A job that runs with nobody watching.
//!
//! It still has a client, in the background, which appends its output to two logs in the state folder and fetches its
//! results. So it never waits for a reader. `attach` and `logs` only read those logs.

use std::env;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::Command;

use spanvm_control::folder;
use spanvm_job::if_present;

use crate::record::run::Run;
use crate::{Error, StateFolder};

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
