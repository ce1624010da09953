//! `spanvm list`: this user's runs that go on, or of which something is kept.
//!
//! A folder that the user did not name is found where spanvm put it. One that they named has a link there. The links are
//! only a convenience, so a run does not fail for want of one.
//!
//! A folder on a file system that is not mounted looks like one that was deleted. So a link has `/./` after the mount point.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io, thread};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::Serialize;
use spanvm_control::folder;
use spanvm_disk::RunId;
use spanvm_job::if_present;

use crate::fanout::fan_out;
use crate::state::{Run, temporary_homes};
use crate::{Error, StateFolder, Subject, say, status};

const LINKS: &str = "named";

/// A run's folder, and its record or why that cannot be read.
type Found = (RunId, StateFolder, Result<Run, Error>);

/// The answer, oldest run first. It is displayed for people and serialized for scripts.
#[derive(Debug, Serialize)]
pub struct Listing {
    runs: Vec<Entry>,
}

#[derive(Debug, Default, Serialize)]
struct Entry {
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

pub(crate) fn register(state: &StateFolder, run: &Run) {
    let path = state.path();
    let mount_point = path.ancestors().find(|it| is_mount_point(it)).unwrap_or("/".as_ref());
    let target = mount_point.join(".").join(path.strip_prefix(mount_point).unwrap_or(path));
    let link = |home: PathBuf| {
        folder::create_private(&home)?;
        folder::create_private(&home.join(LINKS))?;
        symlink(&target, home.join(LINKS).join(run.id.to_string()))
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
pub fn list() -> Result<Listing, Error> {
    let mut runs = runs()?;
    runs.sort_by_key(|(_, _, run)| run.as_ref().ok().map(|run| run.began));
    Ok(Listing { runs: fan_out(runs, Entry::new) })
}

fn runs() -> Result<Vec<Found>, Error> {
    let mut runs = Vec::new();
    for place in temporary_homes().flat_map(|home| [home.join(LINKS), home]) {
        let entries = fs::read_dir(&place).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        runs.extend(
            if_present(entries).map_err(Error::file("read", &place))?.iter().flatten().filter_map(run_at),
        );
    }
    Ok(runs)
}

/// A link whose folder has gone, or has been used again, is removed.
fn run_at(entry: &fs::DirEntry) -> Option<Found> {
    let id: RunId = entry.file_name().to_str()?.parse().ok()?;
    let target = fs::read_link(entry.path()).ok();
    let path = PathBuf::from_iter(target.as_ref().unwrap_or(&entry.path()).components());
    let state = StateFolder::find(Some(&path)).ok()?;
    let run = match state.run_if_any() {
        Ok(None) if target.as_deref().is_some_and(awaits_its_mount) => {
            Some(Err(Error::NotMounted { folder: path, link: entry.path() }))
        }
        Err(Error::File { reason, .. }) if reason.kind() == io::ErrorKind::NotADirectory => None,
        run => run.map(|run| run.filter(|run| run.id == id)).transpose(),
    };
    if run.is_none() && target.is_some() {
        let _ = fs::remove_file(entry.path());
    }
    run.map(|run| (id, state, run))
}

/// Whether a link's target lay on a file system that is not there now. An automounter may remove the mount point, but not its parent.
fn awaits_its_mount(target: &Path) -> bool {
    let bytes = target.as_os_str().as_bytes();
    let end = bytes.windows(3).position(|it| it == b"/./").unwrap_or(0);
    let mount_point = Path::new(OsStr::from_bytes(&bytes[..end]));
    mount_point.parent().is_some_and(Path::exists) && !is_mount_point(mount_point)
}

/// A link to another file system counts as one.
fn is_mount_point(path: &Path) -> bool {
    let mount = |path: &Path| {
        let found = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
        Some((found.stx_dev_major, found.stx_dev_minor, found.stx_mnt_id))
    };
    mount(path).is_some_and(|own| path.parent().and_then(mount) != Some(own))
}

impl Entry {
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
        let rows: Vec<_> = [heads].into_iter().chain(self.runs.iter().map(Entry::cells)).collect();
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        let (first, second, third) = (width(0), width(1), width(2));
        rows.iter().try_for_each(|[state, began, folder, command]| {
            writeln!(f, "{state:first$}  {began:second$}  {folder:third$}  {command:.60}")
        })
    }
}
