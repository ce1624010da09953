//! Into the replicas before boot, and out of them afterwards.
//!
//! Both block on files, and both come to nothing unless they are finished: an import has no seal until then, and
//! an export has not touched the file that it is to replace.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;
use spanvm_units::{NodeId, ViewId};
use tempfile::TempPath;

use crate::{Catalog, Error, Extent, Folder, Seal, Stamp, Storage, layout};

/// The copy that a replica of the first view starts with, while it arrives.
#[derive(Debug)]
pub struct Import {
    path: PathBuf,
    catalog: Catalog,
    folder: Folder,
    sealed: bool,
}

impl Import {
    /// Makes a copy of all zeros in a node's folder.
    pub fn begin(path: &Path, me: NodeId, catalog: Catalog) -> Result<Self, Error> {
        let mut folder = Folder::new(path, me);
        let seal = Seal { node: me, born: ViewId::default(), catalog: catalog.clone() };
        folder.begin_copy(seal, 0).map_err(Error::on("import the disks into", path))?;
        Ok(Self { path: path.to_owned(), catalog, folder, sealed: false })
    }

    /// Writes a part of the disk at a position in the catalog.
    pub fn write(&mut self, disk: usize, extent: &Extent) -> Result<(), Error> {
        let checked = self.catalog.check_range(disk, extent.offset, extent.data.len() as u64);
        checked
            .and_then(|()| self.folder.write(disk, extent.offset, &extent.data))
            .map_err(Error::on("import the disks into", &self.path))
    }

    /// Syncs and seals the copy. [`Disks`](crate::Disks) opens it on entering the first view.
    pub fn finish(mut self) -> Result<(), Error> {
        let sealed = self.folder.sync(Stamp::default()).and_then(|()| self.folder.seal_copy());
        self.sealed = sealed.is_ok();
        sealed.map_err(Error::on("import the disks into", &self.path))
    }
}

impl Drop for Import {
    fn drop(&mut self) {
        if !self.sealed {
            self.folder.abandon_copy();
        }
    }
}

/// Where a disk is written to.
#[derive(Clone, Copy, Debug)]
pub enum Target<'a> {
    /// A file that is replaced in one step.
    Path(&'a Path),
    /// An open file in this folder that has no name, so that a kill leaves nothing behind.
    Scratch(&'a File, &'a Path),
}

impl<'a, P: AsRef<Path> + ?Sized> From<&'a P> for Target<'a> {
    fn from(path: &'a P) -> Self {
        Self::Path(path.as_ref())
    }
}

/// The new content of a user's file, while it arrives.
///
/// To learn before boot whether a file can be replaced afterwards, begin an export and drop it.
#[derive(Debug)]
pub struct Export {
    target: PathBuf,
    file: File,
    /// A scratch file has none.
    draft: Option<TempPath>,
    bytes: u64,
}

impl Export {
    /// Makes a file of `bytes` zeros beside the target. A link is followed, and the owner and the rights are kept.
    pub fn begin<'a>(target: impl Into<Target<'a>>, bytes: u64) -> Result<Self, Error> {
        layout::survive_file_size_limit();
        match target.into() {
            Target::Path(target) => Self::try_begin(target, bytes).map_err(Error::on("replace", target)),
            Target::Scratch(file, folder) => {
                let file = file.set_len(0).and_then(|()| file.set_len(bytes)).and_then(|()| file.try_clone());
                let file = file.map_err(Error::on("copy the disk into", folder))?;
                Ok(Self { target: folder.to_owned(), file, draft: None, bytes })
            }
        }
    }

    /// Removes the drafts that killed exports have left beside a target. The caller must keep other exports away from that target.
    pub fn remove_drafts(target: &Path) {
        let target = fs::canonicalize(target).unwrap_or_else(|_| target.to_owned());
        let (prefix, entries) = (draft_prefix(&target), fs::read_dir(layout::parent(&target)));
        for entry in entries.into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(&prefix) {
                // One that stays only wastes room.
                let _ = fs::remove_file(entry.path());
            }
        }
    }

    fn try_begin(target: &Path, bytes: u64) -> io::Result<Self> {
        let target = layout::if_present(fs::canonicalize(target))?.unwrap_or_else(|| target.to_owned());
        let old = layout::if_present(fs::metadata(&target))?;
        if old.as_ref().is_some_and(|old| !old.is_file()) {
            return Err(io::Error::other("it is not a regular file"));
        }
        let draft =
            tempfile::Builder::new().prefix(&draft_prefix(&target)).tempfile_in(layout::parent(&target))?;
        draft.as_file().set_len(bytes)?;
        if let Some(old) = old {
            // A rename would get around a file's being read-only.
            let file = File::options().write(true).open(&target)?;
            // Only root may give a file away, and for anyone else the content matters more.
            let _ = fchown(draft.as_file(), Some(old.uid()), Some(old.gid()));
            copy_acl(&file, draft.as_file())?;
            draft.as_file().set_permissions(old.permissions())?;
        }
        let (file, draft) = draft.into_parts();
        Ok(Self { target, file, draft: Some(draft), bytes })
    }

    /// The file that is to take the target's place. It may itself be the target of another export.
    pub fn draft(&self) -> &Path {
        self.draft.as_ref().expect("the target is a path")
    }

    /// Writes a part of the new content.
    pub fn write(&mut self, extent: &Extent) -> Result<(), Error> {
        let written = match extent.offset.checked_add(extent.data.len() as u64) {
            Some(end) if end <= self.bytes => self.file.write_all_at(&extent.data, extent.offset),
            _ => Err(io::Error::other("an extent lies beyond the end of the disk")),
        };
        let action = if self.draft.is_some() { "write the new" } else { "copy the disk into" };
        written.map_err(Error::on(action, &self.target))
    }

    /// Durably puts the new content in the target's place.
    pub fn finish(self) -> Result<(), Error> {
        let Self { target, file, draft: Some(draft), .. } = self else { return Ok(()) };
        let replace = || {
            file.sync_all()?;
            draft.persist(&target)?;
            layout::sync_parent(&target)
        };
        replace().map_err(Error::on("replace", &target))
    }
}

/// A draft's name tells its target. The draft of a draft counts for the same target.
fn draft_prefix(target: &Path) -> String {
    const PREFIX: &str = ".spanvm-export-";
    match target.file_name().unwrap_or_default().to_string_lossy() {
        name if name.starts_with(PREFIX) => format!("{name}-"),
        name => format!("{PREFIX}{:016x}-", xxhash_rust::xxh3::xxh3_64(name.as_bytes())),
    }
}

/// With an access control list, the mode's bits for the group are the most that anyone on the list may do. So the mode alone would open
/// the file to its group, and a list that the draft has from its folder would open it to others.
fn copy_acl(from: &File, to: &File) -> io::Result<()> {
    const ACL: &str = "system.posix_acl_access";
    let mut list = vec![0; 64 << 10];
    match fgetxattr(from, ACL, &mut list[..]) {
        Ok(length) => Ok(fsetxattr(to, ACL, &list[..length], XattrFlags::empty())?),
        Err(Errno::NODATA) if fgetxattr(to, ACL, &mut list[..]).is_ok() => Ok(fremovexattr(to, ACL)?),
        // A file system or a filter may refuse attributes altogether.
        Err(Errno::NODATA | Errno::OPNOTSUPP | Errno::NOSYS | Errno::ACCESS | Errno::PERM | Errno::INVAL) => {
            Ok(())
        }
        Err(errno) => Err(errno.into()),
    }
}
