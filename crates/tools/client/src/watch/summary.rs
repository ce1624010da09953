//! The figures of a run that has ended: for `--summary`, and for a user at a terminal.
//!
//! A job's stderr that goes to a file or a pipe is the job's alone.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::fs::{Mode, OFlags, openat};
use spanvm_control::Connection;
use spanvm_job::{close_written, open_resolved};
use spanvm_watch::Summary;

use crate::host::fanout::fan_out;
use crate::host::keys::load_keys;
use crate::record::run::Run;
use crate::streams::carrier::job_began;
use crate::{Error, StateFolder, say};

const PATIENCE: Duration = Duration::from_secs(3);

/// Asks the members for their figures, so it must come before they are stopped.
pub(crate) fn give(state: &StateFolder, run: &Run) -> Result<(), Error> {
    let has_audience = run.has_job && io::stderr().is_terminal();
    if !has_audience && run.summary.is_none() {
        return Ok(());
    }
    let summary = gather(state, run)?;
    if has_audience {
        summary.to_string().lines().for_each(say);
    }
    let Some(path) = &run.summary else { return Ok(()) };
    let json = serde_json::to_string(&summary).expect("a summary is plain data");
    write_resolved(path, &(json + "\n")).map_err(Error::file("write", path))
}

/// The guest has run since the path was resolved, so no link on it is followed.
fn write_resolved(path: &Path, text: &str) -> io::Result<()> {
    let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::IsADirectory)?;
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mut file = File::from(openat(open_resolved(folder)?, name, flags, Mode::from_raw_mode(0o666))?);
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    close_written(file)?;
    // The folder may be one that takes new names and cannot be read.
    File::open(folder).map_or(Ok(()), |folder| folder.sync_all())
}

fn gather(state: &StateFolder, run: &Run) -> Result<Summary, Error> {
    let now = SystemTime::now();
    let since = |then| now.duration_since(then).unwrap_or_default();
    let (keys, roster) = (load_keys(&run.keys)?, state.roster());
    let answers =
        fan_out(roster.members(), |member| Connection::open(member.address, &keys, PATIENCE)?.describe());
    let members: Vec<_> = answers.into_iter().flatten().filter(|node| node.guest(run.id).is_some()).collect();
    let silent = roster.members().map(|it| it.id).filter(|&id| members.iter().all(|it| it.member.id != id));
    Ok(Summary::new(since(run.began), job_began(state).map(since), &members, silent.collect()))
}
