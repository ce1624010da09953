//! `spanvm list`: this user's runs that go on, or of which something is kept.

use std::fmt;

use serde::Serialize;

use crate::cluster::report::status;
use crate::folder::links::{self, Found};
use crate::host::fanout::fan_out;
use crate::{Error, Subject, say};

/// The answer, oldest run first. It is displayed for people and serialized for scripts.
#[derive(Debug, Serialize)]
pub struct Listing {
    runs: Vec<Row>,
}

#[derive(Debug, Default, Serialize)]
struct Row {
    id: String,
    /// As `status` has it, or `suspended`, or `unknown`.
    state: String,
    exit_status: Option<u8>,
    /// `None` if the run's record cannot be read. The texts that come from it are then empty.
    keeps_disk: Option<bool>,
    began: String,
    folder: String,
    command: String,
}

/// Finds the runs, and asks each one's nodes how it stands.
pub fn list() -> Result<Listing, Error> {
    let mut runs = links::runs()?;
    runs.sort_by_key(|(_, _, run)| run.as_ref().ok().map(|run| run.began));
    Ok(Listing { runs: fan_out(runs, Row::new) })
}

impl Row {
    fn new((id, state, run): Found) -> Self {
        let (id, folder) = (id.to_string(), state.path().display().to_string());
        let Ok(run) = run.map_err(say) else {
            return Self { id, folder, state: "unknown".into(), ..Self::default() };
        };
        let has_ended = run.has_ended();
        Self {
            id,
            folder,
            state: status(&Subject::State(state)).map_or("unknown".into(), |report| match report.suspended {
                true => "suspended".into(),
                false => report.state.to_string(),
            }),
            exit_status: run.exit_status.filter(|_| has_ended && !run.has_unsaved_disk()),
            keeps_disk: Some(has_ended && (run.holds_results || run.has_unsaved_disk())),
            began: humantime::format_rfc3339_seconds(run.began).to_string(),
            command: run.command,
        }
    }

    fn cells(&self) -> [String; 4] {
        let state = self.exit_status.map_or(self.state.clone(), |status| format!("exited with {status}"));
        let kept = if self.keeps_disk == Some(true) { ", disk kept" } else { "" };
        [state + kept, self.began.clone(), self.folder.clone(), self.command.clone()]
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heads = ["state", "began", "folder", "command"].map(String::from);
        let rows: Vec<_> = [heads].into_iter().chain(self.runs.iter().map(Row::cells)).collect();
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        let (first, second, third) = (width(0), width(1), width(2));
        rows.iter().try_for_each(|[state, began, folder, command]| {
            writeln!(f, "{state:first$}  {began:second$}  {folder:third$}  {command:.60}")
        })
    }
}
