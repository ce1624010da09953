//! Names inside `--out` that spanvm relies on or that the user gave it to read, and that a guest therefore cannot have.
//!
//! A path is reserved together with every link on the way to it, since whoever replaces one of those chooses where
//! the path leads. The folders on the way need no guard, since a result never replaces a folder. But the first
//! of them that is missing does.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Stat, fstat, lstat, stat, statat};

use crate::paths::{Trace, if_present};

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
    pub fn add(&mut self, path: &Path) -> io::Result<()> {
        let end = self.add_links_to(path)?;
        let mut name = end.as_path();
        while let Some(folder) = name.parent()
            && id(lstat(folder))?.is_none()
        {
            name = folder;
        }
        self.add_name(name)
    }

    /// Reserves the links on the way to an absolute path, and returns where they lead.
    pub fn add_links_to(&mut self, path: &Path) -> io::Result<PathBuf> {
        let Trace { end, links, .. } = Trace::of(path)?;
        links.iter().try_for_each(|link| self.add_name(link)).map(|()| end)
    }

    pub fn contains(&self, folder: impl AsFd, name: &OsStr) -> io::Result<bool> {
        Ok(self.has(id(fstat(&folder))?, name, id(statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW))?))
    }

    /// Whether any of some absolute paths is reserved.
    pub fn contains_any<'a>(&self, paths: impl Iterator<Item = &'a Path>) -> io::Result<bool> {
        for path in paths {
            if let Some((folder, name)) = path.parent().zip(path.file_name())
                && self.has(id(stat(folder))?, name, id(lstat(path))?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn has_a_name_in(&self, folder: &Path) -> io::Result<bool> {
        Ok(id(stat(folder))?.is_some_and(|folder| self.names.contains_key(&folder)))
    }

    fn has(&self, folder: Option<FileId>, name: &OsStr, file: Option<FileId>) -> bool {
        folder.and_then(|folder| self.names.get(&folder)).is_some_and(|names| names.contains(name))
            || file.is_some_and(|file| self.files.contains(&file))
    }

    fn add_name(&mut self, path: &Path) -> io::Result<()> {
        if let Some((folder, name)) = path.parent().zip(path.file_name())
            && let Some(folder) = id(stat(folder))?
        {
            self.names.entry(folder).or_default().insert(name.to_owned());
        }
        self.files.extend(id(lstat(path))?);
        Ok(())
    }
}

fn id(file: rustix::io::Result<Stat>) -> io::Result<Option<FileId>> {
    Ok(if_present(file)?.map(|file| (file.st_dev, file.st_ino)))
}
