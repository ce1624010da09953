//! Names inside `--out` that spanvm relies on or that the user gave it to read, and that a guest therefore cannot have.
//!
//! A path is reserved together with every link on the way to it, since whoever replaces one of those chooses where
//! the path leads. The folders on the way need no guard, since a result never replaces a folder. But the first
//! of them that is missing does.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Stat, fstat, lstat, stat, statat};

use crate::paths::trace;

/// A device and an inode, which tell a file by whichever path it is reached.
type FileId = (u64, u64);

#[derive(Default)]
pub(crate) struct Reserved {
    /// By their folders. The file may be yet to come.
    names: HashMap<FileId, HashSet<OsString>>,
    /// For file systems on which one file answers to several spellings.
    files: HashSet<FileId>,
}

impl Reserved {
    /// Reserves an absolute path.
    pub fn add(&mut self, path: &Path) {
        let end = self.add_links_to(path);
        self.add_name(end.ancestors().take_while(|it| lstat(*it).is_err()).last().unwrap_or(&end));
    }

    /// Reserves the links on the way to an absolute path, and returns where they lead.
    pub fn add_links_to(&mut self, path: &Path) -> PathBuf {
        trace(path, &mut |link| self.add_name(link))
    }

    pub fn contains(&self, folder: impl AsFd, name: &OsStr) -> bool {
        self.has(fstat(&folder).ok(), name, statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW).ok())
    }

    /// The same for an absolute path.
    pub fn contains_path(&self, path: &Path) -> bool {
        let is_reserved = |(folder, name)| self.has(stat(folder).ok(), name, lstat(path).ok());
        path.parent().zip(path.file_name()).is_some_and(is_reserved)
    }

    pub fn has_a_name_in(&self, folder: &Path) -> bool {
        stat(folder).is_ok_and(|folder| self.names.contains_key(&id(folder)))
    }

    fn has(&self, folder: Option<Stat>, name: &OsStr, file: Option<Stat>) -> bool {
        folder.and_then(|folder| self.names.get(&id(folder))).is_some_and(|names| names.contains(name))
            || file.is_some_and(|file| self.files.contains(&id(file)))
    }

    fn add_name(&mut self, path: &Path) {
        if let Some((Ok(folder), name)) = path.parent().map(stat).zip(path.file_name()) {
            self.names.entry(id(folder)).or_default().insert(name.to_owned());
        }
        self.files.extend(lstat(path).map(id));
    }
}

fn id(file: Stat) -> FileId {
    (file.st_dev, file.st_ino)
}
