//! Small things about this machine's files, for records that must outlive its power.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

pub(crate) fn beside(record: &Path, ending: &str) -> PathBuf {
    let mut path = record.as_os_str().to_owned();
    path.push(ending);
    path.into()
}

pub(crate) fn sync_folder_of(record: &Path) -> io::Result<()> {
    File::open(record.parent().expect("a file is in a folder"))?.sync_all()
}

pub(crate) fn sync_tree(path: &Path) -> io::Result<()> {
    let kind = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        metadata => metadata?.file_type(),
    };
    if kind.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    if kind.is_dir() || kind.is_file() { File::open(path)?.sync_all() } else { Ok(()) }
}

pub(crate) fn inode_of(file: impl AsFd) -> io::Result<(u64, u64)> {
    Ok(rustix::fs::fstat(file).map(|it| (it.st_dev, it.st_ino))?)
}

/// A number that Linux draws each time that it starts.
pub(crate) fn this_boot() -> u64 {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    id.chars().filter_map(|digit| digit.to_digit(16)).fold(0, |boot, digit| boot << 4 | u64::from(digit))
}
