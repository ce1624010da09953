//! Our own messages on stderr, which no client can ask for again.
//!
//! In a file, a loss of power must not leave zeros in a message's place, in the middle of a stream. So the write syncs itself,
//! and while it is under way an extended attribute of the file has its position, its mount and its text. Only where that is
//! refused does the file's ledger keep the record, since the state folder may be what the message says is hung or full.

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{OFlags, XattrFlags, fcntl_getfl, fgetxattr, fremovexattr, fsetxattr, fstat, tell};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use super::ledger;
use super::ordering::{PAGE_BYTES, mount_of};

const ATTRIBUTE: &str = "user.spanvm.notice";
/// Linux allows no longer value.
const ATTRIBUTE_BYTES: usize = 64 << 10;
/// How long a message waits for the ledger.
const LEDGER_WAIT: Duration = Duration::from_secs(1);

/// Where the ledger of stderr's file is. It is taken out while a record is on its way there, so a hung folder is asked only once.
static LEDGER: Mutex<Option<PathBuf>> = Mutex::new(None);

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

/// Says that `file` has a ledger at `place`, which can keep records if that file is stderr.
pub(super) fn offer_ledger(file: &File, place: &Path) -> io::Result<()> {
    let (file, stderr) = (fstat(file)?, fstat(io::stderr())?);
    if (file.st_dev, file.st_ino) == (stderr.st_dev, stderr.st_ino) {
        *LEDGER.lock() = Some(place.into());
    }
    Ok(())
}

/// `file` is `target` opened anew, and so has another position.
fn record(target: impl AsFd, file: &File, text: &[u8]) -> io::Result<()> {
    finish_last(file)?;
    let appends = fcntl_getfl(&target)?.contains(OFlags::APPEND);
    let position = if appends { file.metadata()?.len() } else { tell(&target)? };
    let record = [&position.to_le_bytes(), &mount_of(file).unwrap_or(0).to_le_bytes(), text].concat();
    Ok(fsetxattr(file, ATTRIBUTE, &record, XattrFlags::empty()).inspect_err(|_| record_in_ledger(record))?)
}

fn record_in_ledger(record: Vec<u8>) {
    let Some(place) = LEDGER.lock().take() else { return };
    let (done, is_done) = mpsc::channel::<()>();
    let _ = thread::Builder::new().spawn(move || {
        let _ = ledger::keep_notice(&place, &record);
        *LEDGER.lock() = Some(place);
        drop(done);
    });
    let _ = is_done.recv_timeout(LEDGER_WAIT);
}

/// Finishes the message that the file's attribute names, if it has one.
pub(super) fn finish_last(target: &File) -> io::Result<()> {
    let mut record = vec![0; ATTRIBUTE_BYTES];
    let length = match fgetxattr(target, ATTRIBUTE, &mut record[..]) {
        Err(Errno::NODATA) => return Ok(()),
        // These are the ways in which a file system, or a filter, refuses attributes altogether.
        Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::ACCESS | Errno::PERM | Errno::INVAL) => return Ok(()),
        length => length?,
    };
    finish(target, &record[..length])?;
    match fremovexattr(target, ATTRIBUTE) {
        Err(Errno::NODATA) => Ok(()),
        removed => Ok(removed?),
    }
}

/// Writes a message again, if its place looks as a loss of power would leave it: the mount is another, the place holds only
/// its bytes and zeros, and they end just where its write could have. Any other zeros are another writer's.
pub(super) fn finish(target: &File, record: &[u8]) -> io::Result<()> {
    let Some((&position, rest)) = record.split_first_chunk() else { return Ok(()) };
    let Some((&mount, text)) = rest.split_first_chunk() else { return Ok(()) };
    if mount_of(target) == Some(u64::from_le_bytes(mount)) {
        return Ok(());
    }
    let file =
        File::options().read(true).write(true).open(format!("/proc/self/fd/{}", target.as_raw_fd()))?;
    let (position, mut found) = (u64::from_le_bytes(position), vec![0; text.len() + 1]);
    let count = file.read_at(&mut found, position)?;
    found.truncate(count);
    let sound = found.iter().zip(text).take_while(|(found, byte)| found == byte || **found == 0).count();
    let could_end = |&end: &usize| end == text.len() || (position + end as u64).is_multiple_of(PAGE_BYTES);
    match (1..=sound).rfind(could_end) {
        Some(end) if found[..end].contains(&0) && found.get(end) != Some(&0) => {
            file.write_all_at(&text[..end], position).and_then(|()| file.sync_data())
        }
        _ => Ok(()),
    }
}
