//! Our own messages on stderr, which no client can ask for again.
//!
//! In a file, a loss of power must not leave zeros in a message's place, in the middle of a stream. So the write syncs itself,
//! and while it is under way an extended attribute of the file has its position, its mount and its text. The state folder
//! is not used for that, since a hung one would then hold up the very message that reports it.

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, XattrFlags, fcntl_getfl, fgetxattr, fremovexattr, fsetxattr, tell};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use super::ordering::mount_of;

const ATTRIBUTE: &str = "user.spanvm.notice";
/// Linux allows no longer value.
const ATTRIBUTE_BYTES: usize = 64 << 10;

/// Writes a message of our own to stderr.
pub(crate) fn write_own(mut bytes: &[u8]) -> io::Result<()> {
    const LINK: &str = "/proc/self/fd/2";
    const AT_POSITION: u64 = u64::MAX;
    let mut stderr = io::stderr().lock();
    // A file that cannot be opened anew is synced through this descriptor, whose errors must be left to its outlet.
    if fs::metadata(LINK).is_ok_and(|it| it.is_file())
        && let Ok(file) = File::open(LINK)
    {
        // The message matters more than its record, which not every file system can keep.
        let is_recorded = record(&stderr, &file, bytes).is_ok();
        let written = pwritev2(&stderr, &[IoSlice::new(bytes)], AT_POSITION, ReadWriteFlags::DSYNC);
        if is_recorded {
            let _ = fremovexattr(&stderr, ATTRIBUTE);
        }
        match written {
            Err(Errno::NOSYS | Errno::OPNOTSUPP | Errno::INTR) => {}
            written => bytes = &bytes[written?..],
        }
    }
    stderr.write_all(bytes)
}

/// `file` is `target` opened anew, and so has another position.
fn record(target: impl AsFd, file: &File, text: &[u8]) -> io::Result<()> {
    finish_last(file)?;
    let appends = fcntl_getfl(&target)?.contains(OFlags::APPEND);
    let position = if appends { file.metadata()?.len() } else { tell(&target)? };
    let record = [&position.to_le_bytes(), &mount_of(file).unwrap_or(0).to_le_bytes(), text].concat();
    Ok(fsetxattr(file, ATTRIBUTE, &record, XattrFlags::empty())?)
}

/// Writes a message that was cut short again, as far as the file has a place for it that holds only its bytes and zeros.
/// Under the same mount no power was lost, so any zeros are another writer's.
pub(super) fn finish_last(target: &File) -> io::Result<()> {
    let mut record = vec![0; ATTRIBUTE_BYTES];
    let length = match fgetxattr(target, ATTRIBUTE, &mut record[..]) {
        Err(Errno::NODATA) => return Ok(()),
        // These are the ways in which a file system, or a filter, refuses attributes altogether.
        Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::ACCESS | Errno::PERM | Errno::INVAL) => return Ok(()),
        length => length?,
    };
    if let Some((&position, rest)) = record[..length].split_first_chunk()
        && let Some((&mount, text)) = rest.split_first_chunk()
        && mount_of(target) != Some(u64::from_le_bytes(mount))
    {
        let file =
            File::options().read(true).write(true).open(format!("/proc/self/fd/{}", target.as_raw_fd()))?;
        let (position, mut found) = (u64::from_le_bytes(position), vec![0; text.len()]);
        let count = file.read_at(&mut found, position)?;
        if found.iter().zip(text).all(|(found, byte)| found == byte || *found == 0) {
            file.write_all_at(&text[..count], position)?;
            file.sync_data()?;
        }
    }
    match fremovexattr(target, ATTRIBUTE) {
        Err(Errno::NODATA) => Ok(()),
        removed => Ok(removed?),
    }
}
