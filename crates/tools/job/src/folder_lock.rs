//! Keeps a user's other clients out of a folder of results.
//!
//! Whoever can open a file can lock it. So the lock is on a private file of this user's, which is there only while it is held.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{AtFlags, Mode, OFlags, openat, statat, unlinkat};

use crate::if_present;
use crate::results::{CAREFULLY, OWN_PREFIX};

pub(crate) struct FolderLock {
    folder: File,
    name: String,
    _file: File,
}

impl FolderLock {
    /// `None` if another client holds it. `owner` is who owns the files that this user makes there.
    pub fn try_take(folder: &File, owner: u32) -> io::Result<Option<Self>> {
        let (folder, name) = (folder.try_clone()?, format!("{OWN_PREFIX}lock-{owner}"));
        let flags = OFlags::WRONLY | OFlags::CREATE | CAREFULLY;
        let file = File::from(openat(&folder, &name, flags, Mode::RUSR | Mode::WUSR)?);
        let held = file.metadata()?;
        if held.uid() != owner || held.nlink() > 1 {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        // Its last holder may have removed it since it was opened.
        let is_free = !matches!(file.try_lock(), Err(TryLockError::WouldBlock))
            && if_present(statat(&folder, &name, AtFlags::SYMLINK_NOFOLLOW))?
                .is_some_and(|named| named.st_ino == held.ino());
        Ok(is_free.then(|| Self { folder, name, _file: file }))
    }
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        // One that stays is taken over by the next client.
        let _ = unlinkat(&self.folder, &self.name, AtFlags::empty());
    }
}
