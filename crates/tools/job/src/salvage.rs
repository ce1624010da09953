//! Reading files out of the root disk of a guest that has ended.
//!
//! It makes the records that the runner would have sent, so the files meet the same checks on their way to the host.
//! The disk was never unmounted and its guest may be hostile: what can be read is saved, the rest is reported, and
//! the work is held to what the disk has room for.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use ext4_view::{Ext4, Ext4Error, Metadata};

use crate::record::{Kind, MAX_DATA_BYTES, MAX_NAME_BYTES, Record};
use crate::{JobError, Results, open_root_disk, printable};

const LEAST_INODE_BYTES: u64 = 128;
const MOST_DEPTH: usize = 128;

struct Salvage<'a> {
    disk: Ext4,
    results: &'a Results,
    entries_left: u64,
    unread: Vec<JobError>,
}

/// Copies the file at `origin` on an ext4 `disk`, or the contents of the folder there, and returns what could not be read.
pub fn salvage(disk: &Path, origin: &Path, results: &Results) -> Result<Vec<JobError>, JobError> {
    let origin = origin.as_os_str().as_bytes();
    let (disk, disk_bytes) =
        open_root_disk(disk).ok_or("its file system is damaged").map_err(unreadable(origin))?;
    let path = disk.canonicalize(origin).map_err(unreadable(origin))?;
    let metadata = disk.metadata(&path).map_err(unreadable(origin))?;
    let mut salvage =
        Salvage { disk, results, entries_left: disk_bytes / LEAST_INODE_BYTES, unread: Vec::new() };
    if metadata.is_dir() {
        salvage.copy_contents(&path, b"", 0)?;
    } else {
        salvage.copy(&path, origin.rsplit(|&byte| byte == b'/').next().unwrap_or_default(), &metadata, 0)?;
    }
    results.apply(&Record::new(Kind::Close))?;
    Ok(salvage.unread)
}

impl Salvage<'_> {
    fn copy_contents(
        &mut self,
        folder: &ext4_view::PathBuf,
        prefix: &[u8],
        depth: usize,
    ) -> Result<(), JobError> {
        for entry in self.disk.read_dir(folder).map_err(unreadable(folder.as_ref()))? {
            let entry = entry.map_err(unreadable(folder.as_ref()))?;
            if entry.file_name() == "." || entry.file_name() == ".." {
                continue;
            }
            let (path, name) = (entry.path(), [prefix, entry.file_name().as_ref()].concat());
            if self.entries_left == 0 || depth > MOST_DEPTH || name.len() > MAX_NAME_BYTES {
                return Err(unreadable(folder.as_ref())("its folders have no end"));
            }
            self.entries_left -= 1;
            let metadata = entry.metadata().map_err(unreadable(path.as_ref()));
            match metadata.and_then(|metadata| self.copy(&path, &name, &metadata, depth)) {
                Err(error @ JobError::Salvage { .. }) => self.unread.push(error),
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Pipes, sockets and devices mean nothing on the host, and are left out.
    fn copy(
        &mut self,
        path: &ext4_view::PathBuf,
        name: &[u8],
        metadata: &Metadata,
        depth: usize,
    ) -> Result<(), JobError> {
        let record = |kind| Record { name, mode: metadata.mode().into(), ..Record::new(kind) };
        if metadata.is_symlink() {
            let target = self.disk.read_link(path).map_err(unreadable(path.as_ref()))?;
            return self.results.apply(&Record { data: target.as_ref(), ..record(Kind::Link) });
        } else if metadata.is_dir() {
            self.results.apply(&record(Kind::Folder))?;
            self.copy_contents(path, &[name, b"/"].concat(), depth + 1)?;
        } else if metadata.file_type().is_regular_file() {
            self.results.apply(&record(Kind::File))?;
            self.copy_data(path, name)?;
        } else {
            return Ok(());
        }
        self.results.apply(&record(Kind::Close))
    }

    fn copy_data(&self, path: &ext4_view::PathBuf, name: &[u8]) -> Result<(), JobError> {
        let failed = unreadable::<Ext4Error>(path.as_ref());
        let mut file = self.disk.open(path).map_err(&failed)?;
        let (mut buffer, mut number) = (vec![0; MAX_DATA_BYTES], 0);
        while let count @ 1.. = file.read_bytes(&mut buffer).map_err(&failed)? {
            self.results.apply(&Record {
                name,
                number,
                data: &buffer[..count],
                ..Record::new(Kind::Data)
            })?;
            number += count as u64;
        }
        Ok(())
    }
}

fn unreadable<E: ToString>(path: &[u8]) -> impl Fn(E) -> JobError {
    move |reason| JobError::Salvage { path: printable(path), reason: reason.to_string() }
}
