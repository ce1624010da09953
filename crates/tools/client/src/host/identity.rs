//! Knowing a file again, and reading what it has.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// Tells a file from any other, even from a later one that has its inode.
pub(crate) type FileId = [u64; 2];

/// Stands for any target that is not a file.
pub(crate) const NO_FILE: FileId = [0; 2];

/// Where a file system keeps no time of birth, the path stands in for it. A device's number would not outlive a boot.
pub(crate) fn identify(file: &File) -> io::Result<FileId> {
    let metadata = file.metadata()?;
    let birth = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let add = |sum: u64, &byte: &u8| sum.wrapping_mul(257).wrapping_add(byte.into());
    let name = || path_of(file).as_os_str().as_bytes().iter().fold(0, add);
    Ok(match metadata.is_file() {
        true => [metadata.ino(), birth.map_or_else(name, |birth| birth.as_nanos() as u64)],
        false => NO_FILE,
    })
}

pub(crate) fn modified_ns(metadata: &fs::Metadata) -> i128 {
    i128::from(metadata.mtime()) * 1_000_000_000 + i128::from(metadata.mtime_nsec())
}

pub(crate) fn path_of(file: &File) -> PathBuf {
    fs::read_link(link_to(file)).unwrap_or_default()
}

/// Opens a file anew if that is allowed, so that it can be read, and no other program takes a sync's error from it.
pub(crate) fn reopen(file: &File) -> io::Result<File> {
    File::open(link_to(file)).or_else(|_| file.try_clone())
}

/// Opens the file that was at `path`, under whichever name it has in that folder now.
pub(crate) fn find(id: FileId, path: &Path) -> Option<File> {
    let neighbours = path.parent().into_iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
    std::iter::once(path.to_owned())
        .chain(neighbours)
        .filter(|path| fs::symlink_metadata(path).is_ok_and(|it| it.is_file() && it.ino() == id[0]))
        .flat_map(File::open)
        .find(|file| identify(file).is_ok_and(|it| it == id))
}

/// Reads up to `most_bytes` from `position` on. There are none at all if the file ends before `position`.
pub(crate) fn read_from(file: &File, position: u64, most_bytes: u64) -> io::Result<Option<Vec<u8>>> {
    let Some(rest) = file.metadata()?.len().checked_sub(position) else { return Ok(None) };
    let mut bytes = vec![0; rest.min(most_bytes) as usize];
    file.read_exact_at(&mut bytes, position).map(|()| Some(bytes))
}

/// Some file systems have nothing to sync, and say so with an error.
pub(crate) fn sync_data(file: &File) -> io::Result<()> {
    match file.sync_data() {
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported) => {
            Ok(())
        }
        outcome => outcome,
    }
}

fn link_to(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}
