//! Where this user's runs are.
//!
//! A folder that the user did not name is found where spanvm put it. One that they named has a link there. The links are
//! only a convenience, so a run does not fail for want of one.
//!
//! A folder on a file system that is not mounted looks like one that was deleted. So a link has `/./` after the mount point.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io, thread};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use spanvm_control::folder;
use spanvm_disk::RunId;
use spanvm_job::if_present;

use super::state::temporary_homes;
use crate::record::run::Run;
use crate::{Error, StateFolder};

const LINKS: &str = "named";

/// A run's folder, and its record or why that cannot be read.
pub(crate) type Found = (RunId, StateFolder, Result<Run, Error>);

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

pub(crate) fn runs() -> Result<Vec<Found>, Error> {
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
