//! Reading files out of the root disk of a guest that has ended.
//!
//! It makes the records that the runner would have sent, so the files meet the same checks on their way to the host.
//! The disk was never unmounted and its guest may be hostile: what can be read is saved, the rest is reported, and
//! the work is held to what the disk has room for.
//!
//! Nothing here stands in for a file that the disk lacks. A mount point is reported and not copied. So is a file that is
//! only a short or holed copy of the one that it would replace, as an input is that was never synced.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::mem::{replace, take};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::file_time::FileTime;
use crate::record::{Kind, MAX_DATA_BYTES, MAX_NAME_BYTES, Record};
use crate::{Ext4, Inode, InodeKind, JobError, Results, links, printable};

const MOST_DEPTH: usize = 128;
/// A disk with more damage than this is not worth reading on.
const MOST_UNREAD: usize = 100_000;
/// The sticky bit and no rights, as in `guest/linux/runner/record.h`.
const MOUNT_POINT_MODE: u32 = 0o1000;
/// One exists once a command has entered a container: the first as in `guest/linux/runner/runner.h`, the second on older disks.
const ENTERED: [&[u8]; 2] = [b"/.spanvm/entered", b"/run/containers/entered"];
const IN_DOUBT: &str = "a link on the way to it may mean a container's file, and not the guest's";
const SHARED: &str = "it was shared from the host, and is not on the disk";
const LESSER: &str = "the disk has only a part of the file that it would replace, which is left as it is";

struct Salvage<'a> {
    disk: &'a Ext4,
    results: &'a Results,
    /// The guest's folder in which the results' names begin.
    top: &'a [u8],
    /// By their inodes. A folder has one name, and room of its own.
    folders: HashSet<u64>,
    folder_bytes_left: u64,
    /// Whether a link has led to the folder that is being read, or to one above it.
    is_in_copy: bool,
    was_synced: bool,
    unread: Vec<JobError>,
}

/// Copies the file at `origin` on an ext4 `disk`, or the contents of the folder there, and returns what could not be read.
///
/// If the disk `was_synced`, all of its files are whole.
pub fn salvage(
    disk: &File,
    origin: &Path,
    results: &Results,
    was_synced: bool,
) -> Result<Vec<JobError>, JobError> {
    let path = origin.as_os_str().as_bytes();
    let unreadable =
        |reason: io::Error| JobError::Salvage { path: printable(path), reason: reason.to_string() };
    let disk = &disk.try_clone().and_then(Ext4::new).map_err(unreadable)?;
    if origin.ancestors().any(|it| disk.find(it.as_os_str().as_bytes()).is_ok_and(|it| is_mount_point(&it))) {
        return Err(unreadable(io::Error::other(SHARED)));
    }
    let inode = disk.find(path).map_err(unreadable)?;
    let named = origin.iter().nth(1).map(OsStr::as_bytes);
    if may_mean_a_containers_file(disk, origin, named) {
        return Err(unreadable(io::Error::other(IN_DOUBT)));
    }
    let (folders, unread) = Default::default();
    let mut salvage = Salvage {
        disk,
        results,
        top: path,
        folders,
        folder_bytes_left: disk.bytes(),
        is_in_copy: false,
        was_synced,
        unread,
    };
    if inode.kind() == InodeKind::Folder {
        salvage.copy_contents(&inode, b"", 0)?;
    } else if inode.kind() == InodeKind::Other {
        return Err(unreadable(io::Error::other("it is a pipe, socket or device")));
    } else {
        salvage.top = origin.parent().unwrap_or(origin).as_os_str().as_bytes();
        salvage.copy(&inode, origin.file_name().unwrap_or_default().as_bytes(), 0)?;
    }
    results.apply(&Record::new(Kind::Close))?;
    Ok(salvage.unread)
}

/// Only these two folders are sure to have been the same in every container. One that the user has `named` is the guest's.
fn may_mean_a_containers_file(disk: &Ext4, path: &Path, named: Option<&[u8]>) -> bool {
    let tops = [b"job", b"tmp", named.unwrap_or_default()];
    ENTERED.iter().any(|it| disk.find(it).is_ok())
        && disk.find_within(path.as_os_str().as_bytes(), &tops).is_err()
}

fn is_mount_point(inode: &Inode) -> bool {
    inode.mode & 0o7777 == MOUNT_POINT_MODE
}

impl Salvage<'_> {
    fn copy_contents(&mut self, folder: &Inode, prefix: &[u8], depth: usize) -> Result<(), JobError> {
        let endless = || io::Error::other("its folders have no end");
        if !self.folders.insert(folder.number) || folder.bytes > self.folder_bytes_left || depth > MOST_DEPTH
        {
            return Err(self.unreadable(prefix, endless()));
        }
        self.folder_bytes_left -= folder.bytes;
        for entry in self.disk.list(folder) {
            let (leaf, inode) = entry.unwrap_or_else(|reason| (Vec::new(), Err(reason)));
            let name = [prefix, &leaf].concat();
            let inode = if name.len() > MAX_NAME_BYTES { Err(endless()) } else { inode };
            let inode = inode.map_err(|reason| self.unreadable(&name, reason));
            match inode.and_then(|inode| self.copy(&inode, &name, depth)) {
                Err(error @ JobError::Salvage { .. }) if self.unread.len() < MOST_UNREAD => {
                    self.unread.push(error)
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Pipes, sockets and devices mean nothing on the host, and are left out.
    fn copy(&mut self, inode: &Inode, name: &[u8], depth: usize) -> Result<(), JobError> {
        inode.check_uncovered().map_err(|reason| self.unreadable(name, reason))?;
        let record = |kind| Record { name, mode: inode.mode, ..Record::new(kind) };
        match inode.kind() {
            _ if is_mount_point(inode) => return Err(self.unreadable(name, io::Error::other(SHARED))),
            InodeKind::File if self.is_lesser_copy(inode, name)? => {
                return Err(self.unreadable(name, io::Error::other(LESSER)));
            }
            InodeKind::Link => return self.copy_link(inode, name, depth),
            InodeKind::Folder => {
                self.results.apply(&record(Kind::Folder))?;
                self.copy_contents(inode, &[name, b"/"].concat(), depth + 1)?;
            }
            InodeKind::File => {
                self.results.apply(&record(Kind::File))?;
                self.copy_data(inode, name)?;
            }
            InodeKind::Other => return Ok(()),
        }
        self.results.close_salvaged(name, inode.mode, inode.modified)
    }

    /// As in the runner, a link stays one if it leads to another result. Any other gives way to a copy, or is reported.
    fn copy_link(&mut self, link: &Inode, name: &[u8], depth: usize) -> Result<(), JobError> {
        let data = &self.disk.link_target(link).map_err(|reason| self.unreadable(name, reason))?;
        let top = Path::new(OsStr::from_bytes(self.top));
        let path = top.join(OsStr::from_bytes(name));
        let find = |path: &Path| self.disk.find(path.as_os_str().as_bytes()).ok();
        let end = find(&path).filter(|end| matches!(end.kind(), InodeKind::File | InodeKind::Folder));
        let stays =
            !self.is_in_copy && links::confine(OsStr::from_bytes(data).as_ref(), depth, top).is_some();
        match end.filter(|_| stays || !may_mean_a_containers_file(self.disk, &path, None)) {
            Some(_) if stays => {
                let FileTime { seconds, nanos } = link.modified;
                let (number, mode) = (seconds as u64, nanos as u32);
                self.results.apply(&Record { name, data, number, mode, ..Record::new(Kind::Link) })
            }
            Some(end) if path.ancestors().skip(1).filter_map(find).all(|it| it.number != end.number) => {
                let outer = (take(&mut self.folders), replace(&mut self.is_in_copy, true));
                let outcome = self.copy(&end, name, depth);
                (self.folders, self.is_in_copy) = outer;
                outcome
            }
            _ => self.results.apply(&Record { name, data, ..Record::new(Kind::LeftOut) }),
        }
    }

    /// Whether the host's file of this name differs from this one only in having bytes where this has zeros, or has ended.
    fn is_lesser_copy(&self, file: &Inode, name: &[u8]) -> Result<bool, JobError> {
        // Up to format version 2, a shared file's mount point is empty and read-only.
        if self.was_synced && (file.bytes > 0 || file.mode & 0o7777 != 0o444) {
            return Ok(false);
        }
        let (unreadable, failed) = (|reason| self.unreadable(name, reason), self.results.error_at(name));
        let Some(present) = self.results.open_present(name)? else { return Ok(false) };
        let Some(missing) = present.metadata().map_err(&failed)?.len().checked_sub(file.bytes) else {
            return Ok(false);
        };
        let (mut offset, mut is_lesser) = (0, missing > 0);
        while offset < file.bytes {
            let kept = self.disk.read(file, offset, MAX_DATA_BYTES as u64).map_err(unreadable)?;
            let mut whole = vec![0; kept.len()];
            present.read_exact_at(&mut whole, offset).map_err(&failed)?;
            if kept.iter().zip(&whole).any(|(&kept, &whole)| kept != whole && kept != 0) {
                return Ok(false);
            }
            is_lesser |= kept != whole;
            offset += kept.len() as u64;
        }
        Ok(is_lesser)
    }

    /// A hole stays one, since a file may be far larger than its disk.
    fn copy_data(&self, file: &Inode, name: &[u8]) -> Result<(), JobError> {
        let (mut copied, unreadable) = (0, |reason| self.unreadable(name, reason));
        while copied < file.bytes {
            let number = self.disk.next_data(file, copied).map_err(unreadable)?;
            if number > copied {
                self.results.extend(name, number)?;
            }
            let data = &self.disk.read(file, number, MAX_DATA_BYTES as u64).map_err(unreadable)?;
            self.results.apply(&Record { name, number, data, ..Record::new(Kind::Data) })?;
            copied = number + data.len() as u64;
        }
        Ok(())
    }

    fn unreadable(&self, name: &[u8], reason: io::Error) -> JobError {
        JobError::Salvage { path: printable(&[self.top, b"/", name].concat()), reason: reason.to_string() }
    }
}
