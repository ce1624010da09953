//! The bytes that are still in a pipe when its reader dies with the client.
//!
//! The guest has forgotten them, and they would go with the pipe. So the client takes them back as it leaves, and the next one
//! passes them on first. A reader that outlives the client is left to read them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::{ioctl_fionread, retry_on_intr};
use spanvm_job::if_present;

use super::{beside, sync_folder_of};
use crate::copied;

const INTERVAL: Duration = Duration::from_millis(10);

/// Waits until `deadline` for the reader of `target` to take everything, or to die. A failure leaves the stream in doubt.
pub(super) fn save(target: &File, record: &Path, deadline: Instant) -> io::Result<()> {
    while target.metadata()?.file_type().is_fifo() && ioctl_fionread(target)? > 0 {
        let mut events = [PollFd::new(target, PollFlags::empty())];
        if retry_on_intr(|| poll(&mut events, Some(&Timespec::default())))? > 0 {
            return in_doubt_during(record, || take_back(target, record));
        } else if Instant::now() > deadline {
            break;
        }
        sleep(INTERVAL);
    }
    Ok(())
}

/// Gives `write` what the last client has saved. A stream in doubt goes on from the offset that its refusal names.
pub(super) fn pass_on(record: &Path, write: impl FnOnce(&[u8]) -> io::Result<()>) -> io::Result<()> {
    let Some(bytes) = if_present(fs::read(path(record)))? else { return Ok(()) };
    if copied::is_in_doubt(record)? {
        return fs::remove_file(path(record));
    }
    in_doubt_during(record, || write(&bytes).and_then(|()| fs::remove_file(path(record))))
}

fn take_back(target: &File, record: &Path) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let pipe = rustix::fs::open(format!("/proc/self/fd/{}", target.as_raw_fd()), flags, Mode::empty())?;
    let (count, mut saved) = (ioctl_fionread(&pipe)?, File::create(path(record))?);
    io::copy(&mut File::from(pipe).take(count), &mut saved)?;
    saved.sync_all().and_then(|()| sync_folder_of(record))
}

fn in_doubt_during(record: &Path, step: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let was_in_doubt = copied::is_in_doubt(record)?;
    copied::put_in_doubt(record).and_then(|()| step())?;
    if was_in_doubt { Ok(()) } else { copied::end_doubt(record) }
}

fn path(record: &Path) -> PathBuf {
    beside(record, ".unread")
}
