//! Names inside `--out` that spanvm relies on or that the user gave it to read, and that a guest therefore cannot have.
//!
//! A path is reserved together with every link on the way to it, since whoever replaces one of those chooses where
//! the path leads. The folders on the way need no guard, since a result never replaces a folder. But the first
//! of them that is missing does.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Stat, fstat, lstat, stat, statat};

use crate::paths::trace;

/// A device and an inode, which tell a file by whichever path it is reached.
pub(crate) type FileId = (u64, u64);

#[derive(Default)]
pub(crate) struct Reserved {
    /// Each with its folder. The file may be yet to come.
    names: HashSet<(FileId, OsString)>,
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
        fstat(&folder).is_ok_and(|folder| self.names.contains(&(id(folder), name.to_owned())))
            || statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW)
                .is_ok_and(|file| self.files.contains(&id(file)))
    }

    fn add_name(&mut self, path: &Path) {
        let folder = path.parent().and_then(|folder| stat(folder).ok());
        self.names.extend(folder.map(id).zip(path.file_name().map(OsStr::to_owned)));
        self.files.extend(lstat(path).map(id));
    }
}

pub(crate) fn id(file: Stat) -> FileId {
    (file.st_dev, file.st_ino)
}
