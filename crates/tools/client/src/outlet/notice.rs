//! Our own messages on stderr, which no client can ask for again.
//!
//! In a file, a loss of power must not leave zeros in a message's place, in the middle of a stream. So the write syncs itself,
//! and while it is under way an extended attribute of the file has its position and its text. The state folder is not used
//! for that, since a hung one would then hold up the very message that reports it.

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, XattrFlags, fcntl_getfl, fgetxattr, fremovexattr, fsetxattr, tell};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

const ATTRIBUTE: &str = "user.spanvm.notice";
/// Linux allows no longer value.
const ATTRIBUTE_BYTES: usize = 64 << 10;

/// Writes a message of our own to stderr.
pub(crate) fn write_own(mut bytes: &[u8]) -> io::Result<()> {
    const LINK: &str = "/proc/self/fd/2";
    const AT_POSITION: u64 = u64::MAX;
    let mut stderr = io::stderr().lock();
    // A file that cannot be opened anew is synced through this descriptor, whose errors must be left to its outlet.
    if let Some(file) = fs::metadata(LINK).ok().filter(|it| it.is_file() && File::open(LINK).is_ok()) {
        let position =
            if fcntl_getfl(&stderr)?.contains(OFlags::APPEND) { file.len() } else { tell(&stderr)? };
        // The message matters more than its record, which not every file system can keep.
        let is_recorded = finish_last(&stderr).is_ok()
            && fsetxattr(&stderr, ATTRIBUTE, &[&position.to_le_bytes(), bytes].concat(), XattrFlags::empty())
                .is_ok();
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

/// Writes a message that was cut short again, as far as the file has a place for it that holds only its bytes and zeros.
pub(super) fn finish_last(target: impl AsFd) -> io::Result<()> {
    let mut record = vec![0; ATTRIBUTE_BYTES];
    let length = match fgetxattr(&target, ATTRIBUTE, &mut record[..]) {
        Err(Errno::NODATA | Errno::OPNOTSUPP | Errno::ACCESS | Errno::NOSYS) => return Ok(()),
        length => length?,
    };
    if let Some((&position, text)) = record[..length].split_first_chunk() {
        let file = File::options()
            .read(true)
            .write(true)
            .open(format!("/proc/self/fd/{}", target.as_fd().as_raw_fd()))?;
        let (position, mut found) = (u64::from_le_bytes(position), vec![0; text.len()]);
        let count = file.read_at(&mut found, position)?;
        if found.iter().zip(text).all(|(found, byte)| found == byte || *found == 0) {
            file.write_all_at(&text[..count], position)?;
            file.sync_data()?;
        }
    }
    match fremovexattr(&target, ATTRIBUTE) {
        Err(Errno::NODATA) => Ok(()),
        removed => Ok(removed?),
    }
}
