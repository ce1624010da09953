//! `spanvm list`: this user's runs that go on, or of which something is kept.
//!
//! A folder that the user did not name is found where spanvm put it. One that they named has a link there. The links are
//! only a convenience, so a run does not fail for want of one.

use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::{fmt, fs, thread};

use serde::Serialize;
use spanvm_control::folder;

use crate::fanout::fan_out;
use crate::state::{Run, temporary_homes};
use crate::{StateFolder, Subject, status};

const LINKS: &str = "named";

/// The answer, oldest run first. It is displayed for people and serialized for scripts.
#[derive(Debug, Serialize)]
pub struct Listing {
    runs: Vec<Entry>,
}

#[derive(Debug, Serialize)]
struct Entry {
    id: String,
    /// As `status` has it, or `suspended`, or `unknown`.
    state: String,
    exit_status: Option<u8>,
    keeps_disk: bool,
    began: String,
    folder: String,
    command: String,
}

pub(crate) fn register(state: &StateFolder, run: &Run) {
    let link = |home: PathBuf| {
        folder::create_private(&home)?;
        folder::create_private(&home.join(LINKS))?;
        symlink(state.path(), home.join(LINKS).join(run.id.to_string()))
    };
    if !run.temporary {
        temporary_homes().map(link).find(Result::is_ok);
        // Runs that were killed leave links behind. One may lead to a file server that hangs, so nobody waits for this.
        thread::spawn(runs);
    }
}

pub(crate) fn unregister(run: &Run) {
    temporary_homes().for_each(|home| drop(fs::remove_file(home.join(LINKS).join(run.id.to_string()))));
}

/// Finds the runs, and asks each one's nodes how it stands.
pub fn list() -> Listing {
    let mut runs = runs();
    runs.sort_by_key(|(_, run)| run.began);
    Listing { runs: fan_out(runs, |(state, run)| Entry::new(state, run)) }
}

fn runs() -> Vec<(StateFolder, Run)> {
    let places = temporary_homes().flat_map(|home| [home.join(LINKS), home]);
    places.flat_map(fs::read_dir).flatten().flatten().filter_map(|entry| run_at(&entry)).collect()
}

/// A link whose folder has gone, or has been used again, is removed.
fn run_at(entry: &fs::DirEntry) -> Option<(StateFolder, Run)> {
    let target = fs::read_link(entry.path()).ok();
    let state = StateFolder::find(Some(target.as_ref().unwrap_or(&entry.path()))).ok()?;
    let run = state.look_for_run().ok()?.filter(|run| entry.file_name() == *run.id.to_string());
    if run.is_none() && target.is_some() {
        let _ = fs::remove_file(entry.path());
    }
    run.map(|run| (state, run))
}

impl Entry {
    fn new(state: StateFolder, run: Run) -> Self {
        let has_ended = run.has_ended();
        Self {
            id: run.id.to_string(),
            folder: state.path().display().to_string(),
            state: status(&Subject::State(state)).map_or("unknown".into(), |report| match report.suspended {
                true => "suspended".into(),
                false => report.state.to_string(),
            }),
            exit_status: run.exit_status.filter(|_| has_ended && !run.has_unsaved_disk()),
            keeps_disk: has_ended && (run.holds_results || run.has_unsaved_disk()),
            began: humantime::format_rfc3339_seconds(run.began).to_string(),
            command: run.command,
        }
    }

    fn cells(&self) -> [String; 4] {
        let state = self.exit_status.map_or(self.state.clone(), |status| format!("exited with {status}"));
        let kept = if self.keeps_disk { ", disk kept" } else { "" };
        [state + kept, self.began.clone(), self.folder.clone(), self.command.clone()]
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heads = ["state", "began", "folder", "command"].map(String::from);
        let rows: Vec<_> = [heads].into_iter().chain(self.runs.iter().map(Entry::cells)).collect();
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        let (first, second, third) = (width(0), width(1), width(2));
        rows.iter().try_for_each(|[state, began, folder, command]| {
            writeln!(f, "{state:first$}  {began:second$}  {folder:third$}  {command:.60}")
        })
    }
}
