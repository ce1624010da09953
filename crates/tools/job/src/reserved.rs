//! Names inside `--out` that spanvm itself relies on, and that a guest therefore cannot have.
//!
//! A path is reserved together with every link on the way to it, since whoever replaces one of those chooses where
//! the path leads. The folders on the way need no guard: a result never replaces a folder.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::fd::AsFd;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{AtFlags, Stat, fstat, lstat, stat, statat};

/// Linux gives up on a path after so many links.
const MOST_LINKS: usize = 40;

/// A device and an inode, which tell a file by whichever path it is reached.
type FileId = (u64, u64);

#[derive(Default)]
pub(crate) struct Reserved {
    /// Each with its folder. The file may be yet to come.
    names: Vec<(FileId, OsString)>,
    /// For file systems on which one file answers to several spellings.
    files: Vec<FileId>,
}

impl Reserved {
    /// Reserves an absolute path.
    pub fn add(&mut self, path: &Path) {
        let end = self.add_links_to(path);
        self.add_name(&end);
    }

    /// Reserves the links on the way to an absolute path, and returns where they lead.
    pub fn add_links_to(&mut self, path: &Path) -> PathBuf {
        self.follow(PathBuf::new(), path, &mut { MOST_LINKS })
    }

    pub fn contains(&self, folder: impl AsFd, name: &OsStr) -> bool {
        let is_named = |folder| self.names.iter().any(|reserved| reserved.0 == folder && reserved.1 == name);
        fstat(&folder).map(id).is_ok_and(is_named)
            || statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW)
                .is_ok_and(|file| self.files.contains(&id(file)))
    }

    fn follow(&mut self, mut place: PathBuf, path: &Path, links_left: &mut usize) -> PathBuf {
        for step in path.components() {
            match step {
                Component::CurDir => {}
                Component::ParentDir => _ = place.pop(),
                _ => place.push(step),
            }
            if let Some(target) = fs::read_link(&place).ok().filter(|_| *links_left > 0) {
                *links_left -= 1;
                self.add_name(&place);
                place.pop();
                place = self.follow(place, &target, links_left);
            }
        }
        place
    }

    fn add_name(&mut self, path: &Path) {
        let folder = path.parent().and_then(|folder| stat(folder).ok());
        self.names.extend(folder.map(id).zip(path.file_name().map(OsStr::to_owned)));
        self.files.extend(lstat(path).map(id));
    }
}

fn id(file: Stat) -> FileId {
    (file.st_dev, file.st_ino)
}
