//! The figures of a run that has ended: for `--summary`, and for a user at a terminal.
//!
//! A job's stderr that goes to a file or a pipe is the job's alone. So why a long job was slow also goes to the event log.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::fs::{Mode, OFlags, openat};
use spanvm_control::Connection;
use spanvm_job::{Job, close_written, open_resolved};
use spanvm_watch::Summary;

use super::samples::Samples;
use crate::folder::events;
use crate::host::fanout::fan_out;
use crate::host::keys::load_keys;
use crate::record::entry::Entry;
use crate::record::run::Run;
use crate::streams::carrier::job_began;
use crate::{Error, StateFolder, say};

const PATIENCE: Duration = Duration::from_secs(3);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// With nobody watching, a job is sampled only this often, and one that is shorter is not looked at.
const LONG: Duration = Duration::from_secs(600);

fn has_audience(run: &Run) -> bool {
    run.has_job && io::stderr().is_terminal()
}

/// Begins to learn what holds a job back.
pub(crate) fn sample(state: &StateFolder, run: &Run) -> Samples {
    let interval = if has_audience(run) { SAMPLE_INTERVAL } else { LONG };
    if run.has_job { Samples::start(state, run, interval) } else { Samples::default() }
}

/// Asks the members for their figures, so it must come before they are stopped.
pub(crate) fn give(state: &StateFolder, run: &Run, samples: &Samples) -> Result<(), Error> {
    let is_long = job_began(state).and_then(|began| began.elapsed().ok()) >= Some(LONG);
    let has_audience = has_audience(run);
    let is_asked_for = has_audience || run.summary.is_some();
    let summary = match (is_asked_for || is_long).then(|| gather(state, run)) {
        Some(summary) if is_asked_for || summary.is_ok() => summary?.diagnosed(samples.findings().as_ref()),
        _ => return Ok(()),
    };
    if let Some(text) = summary.diagnosis().filter(|_| is_long) {
        events::record(state, &Entry::Slow { text: text.into() });
    }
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
    Ok(Summary::new(
        since(run.began),
        job_began(state).map(since),
        Job::peak_memory_bytes(&state.job()),
        &members,
        silent.collect(),
    ))
}
