//! The look at a `--workdir` before its job: what it holds, and what its links lead to.
//!
//! Workflow managers stage their inputs as links. So what a link leads to is shared too, read-only and at its own path.

use std::collections::BTreeSet;
use std::path::{self, Component, Path, PathBuf};
use std::{env, fs, io};

use rustix::fs::{AtFlags, CWD, FileType, Mode, lstat, statat};
use rustix::process::umask;

use super::Workdir;
use super::baseline::Baseline;
use crate::inputs::has_a_strangers_link;
use crate::paths::Trace;
use crate::place::{covers_the_system, is_guests_own};
use crate::results::OWN_PREFIX;
use crate::{JobError, Place, holds_secrets, if_present};

/// Each takes a mount in the guest, and a descriptor in the client.
const MOST_LINKED: usize = 256;

impl Workdir {
    /// Lists the folder that the user has `given`. No link is followed to one of the `secrets`, or to the job's other `places`.
    /// It reads the umask, so no other thread may be making files.
    pub fn survey(given: &Path, places: &[Place], secrets: &[PathBuf]) -> Result<Self, JobError> {
        let unreadable = |source| JobError::Input { flag: "--workdir", path: given.to_owned(), source };
        let path = fs::canonicalize(given).map_err(unreadable)?;
        if covers_the_system(&path) {
            return Err(JobError::SystemPlace { flag: "--workdir", path });
        }
        let (baseline, links) = list(&path).map_err(unreadable)?;
        let mask = umask(Mode::empty());
        umask(mask);
        let mut workdir = Self {
            alias: alias_of(given).filter(|it| !it.starts_with(&path) && is_same_folder(it, &path)),
            path,
            umask: mask.bits(),
            draft: format!("{OWN_PREFIX}changes-{:016x}", rand::random::<u64>()).into(),
            linked: Vec::new(),
            given: places.iter().map(|place| place.source.clone()).collect(),
            reserved: Vec::new(),
            baseline,
        };
        let ends = links.iter().filter_map(|link| workdir.end_to_share(link).transpose());
        for end in ends.collect::<io::Result<BTreeSet<_>>>().map_err(unreadable)? {
            let clashes = |other: &Path| other.starts_with(&end) || end.starts_with(other);
            let is_secret = |it: &Path| secrets.iter().any(|secret| is_same_folder(secret, it));
            if workdir.linked.len() < MOST_LINKED
                && !workdir.linked.last().is_some_and(|last| end.starts_with(last))
                && !places.iter().map(|it| &it.guest_path).chain(&workdir.alias).any(|it| clashes(it))
                && !end.ancestors().any(|it| is_secret(it) || holds_secrets(CWD, it).unwrap_or(true))
            {
                workdir.linked.push(end);
            }
        }
        workdir.given.extend(workdir.linked.clone());
        workdir.check_writable().map_err(JobError::workdir(given))?;
        Ok(workdir)
    }

    /// What a link in the folder leads to, if a job that finds it there would be shown that for its sake.
    pub(super) fn end_to_share(&self, link: &Path) -> io::Result<Option<PathBuf>> {
        let way = Trace::of(link)?;
        let is_given = self.given.iter().chain([&self.path]).any(|it| way.end.starts_with(it));
        let is_shared = !is_given
            && !self.path.starts_with(&way.end)
            && !way.links.iter().any(|it| it.starts_with("/proc"))
            && !is_guests_own(&way.end)
            && if_present(fs::metadata(link))?.is_some_and(|it| it.is_file() || it.is_dir())
            && !has_a_strangers_link(&way)?;
        Ok(is_shared.then_some(way.end))
    }

    /// Better to learn now than after the job.
    fn check_writable(&self) -> io::Result<()> {
        let draft = self.path.join(&self.draft);
        fs::create_dir(&draft).and_then(|()| fs::remove_dir(&draft))
    }
}

/// Also returns the links. What cannot be read, or goes meanwhile, is left out, and so is never replaced or removed.
fn list(top: &Path) -> io::Result<(Baseline, Vec<PathBuf>)> {
    let (mut baseline, mut links, mut folders) = (Baseline::default(), Vec::new(), vec![PathBuf::new()]);
    fs::read_dir(top)?;
    baseline.add(Path::new(""), &lstat(top)?);
    while let Some(folder) = folders.pop() {
        let place = top.join(&folder);
        let Some(entries) = if_present(fs::read_dir(&place))? else { continue };
        let Some(held) = if_present(fs::File::open(&place))? else { continue };
        for entry in entries {
            let name = entry?.file_name();
            let Some(file) = if_present(statat(&held, &name, AtFlags::SYMLINK_NOFOLLOW))? else { continue };
            let path = folder.join(&name);
            match FileType::from_raw_mode(file.st_mode) {
                _ if name.as_encoded_bytes().starts_with(OWN_PREFIX.as_bytes()) => continue,
                FileType::Directory => folders.push(path.clone()),
                FileType::Symlink => links.push(top.join(&path)),
                FileType::RegularFile => {}
                _ => continue,
            }
            baseline.add(&path, &file);
        }
    }
    baseline.sort();
    Ok((baseline, links))
}

/// The path by which the user's shell knows a folder.
fn alias_of(given: &Path) -> Option<PathBuf> {
    let shells = env::var_os("PWD").map(PathBuf::from).filter(|it| is_same_folder(it, ".".as_ref()));
    let alias = PathBuf::from_iter(path::absolute(shells.unwrap_or_default().join(given)).ok()?.components());
    (!alias.components().any(|step| step == Component::ParentDir)).then_some(alias)
}

fn is_same_folder(one: &Path, other: &Path) -> bool {
    let identity = |path| rustix::fs::stat(path).ok().map(|it| (it.st_dev, it.st_ino));
    identity(one).is_some_and(|it| Some(it) == identity(other))
}
