//! Opening a file in a folder where another user may have made it first.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;
use spanvm_job::if_present;

/// `None` if it is missing, is a link, pipe or device, or belongs neither to this user nor to the folder's owner.
pub(crate) fn open(path: &Path, options: &mut OpenOptions) -> io::Result<Option<File>> {
    let Some(folder) = if_present(fs::metadata(path.with_file_name(".")))? else { return Ok(None) };
    let owners = [rustix::process::geteuid().as_raw(), folder.uid()];
    let is_trusted = |it: Metadata| owners.contains(&it.uid()) && (it.is_file() || it.is_dir());
    if !if_present(fs::symlink_metadata(path))?.is_none_or(is_trusted) {
        return Ok(None);
    }
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let Some(file) = if_present(options.custom_flags(flags).open(path))? else { return Ok(None) };
    Ok(is_trusted(file.metadata()?).then_some(file))
}

/// Reads no more than the start of a file.
pub(crate) fn read(file: &File, most_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(most_bytes as u64).read_to_end(&mut bytes).map(|_| bytes)
}
