//! Where a node's folder is now.
//!
//! Confinement ties a node to its folder and not to that folder's name. So if the folder is renamed, its files must be made under the new one.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A folder that is followed when it is renamed.
#[derive(Clone, Debug)]
pub struct Whereabouts {
    given: PathBuf,
    /// The folder, and what the kernel called it when it was opened.
    open: Option<(Arc<File>, PathBuf)>,
}

impl Whereabouts {
    /// A folder that does not exist yet is not followed.
    pub fn of(path: &Path) -> Self {
        let open =
            File::open(path).ok().and_then(|folder| name_of(&folder).map(|name| (folder.into(), name)));
        Self { given: path.to_owned(), open }
    }

    /// The path that it was given by, unless it now has another. Its disk is not asked until its name has changed.
    pub fn path(&self) -> PathBuf {
        let new_name = |(folder, first_name): &(Arc<File>, PathBuf)| {
            let name = name_of(folder).filter(|name| name != first_name)?;
            // The name of one that was removed or unmounted leads elsewhere.
            let (named, own) = (fs::metadata(&name).ok()?, folder.metadata().ok()?);
            ((named.dev(), named.ino()) == (own.dev(), own.ino())).then_some(name)
        };
        self.open.as_ref().and_then(new_name).unwrap_or_else(|| self.given.clone())
    }
}

/// What the kernel calls an open folder now. If it was removed or unmounted, that name leads elsewhere.
pub fn name_of(folder: &File) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", folder.as_raw_fd())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folder_is_followed_until_it_is_removed() {
        let top = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| top.path().canonicalize().unwrap().join(name));
        fs::create_dir_all(old.join("node")).unwrap();
        let folder = Whereabouts::of(&old.join("node"));
        fs::rename(&old, &new).unwrap();
        fs::create_dir_all(old.join("node")).unwrap();
        assert_eq!(folder.path(), new.join("node"));
        fs::remove_dir(new.join("node")).unwrap();
        fs::create_dir(new.join("node (deleted)")).unwrap();
        assert_eq!(folder.path(), old.join("node"));
    }
}
