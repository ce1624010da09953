//! The bytes that are still in a pipe when its reader dies with the client.
//!
//! The guest has forgotten them, and they go with the pipe, where others' bytes may lie among them. So the client records the loss as
//! it leaves. Later clients tell of it and pass on the rest, but none exits with 0. If the client is killed, or the reader outlives it, the
//! [sentinel](super::sentinel) does so in its place.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use spanvm_job::if_present;

use crate::host::files::{beside, sync_folder_of};
use crate::say;

const INTERVAL: Duration = Duration::from_millis(10);

/// Waits for the reader of `target` to take everything, or to die. Returns how many bytes it has left by dying, or `None` at the `deadline`.
pub(super) fn count(target: &File, deadline: Option<Instant>) -> io::Result<Option<u64>> {
    while target.metadata()?.file_type().is_fifo() && ioctl_fionread(target)? > 0 {
        let mut events = [PollFd::new(target, PollFlags::empty())];
        if retry_on_intr(|| poll(&mut events, Some(&Timespec::default())))? > 0 {
            return Ok(Some(ioctl_fionread(target)?));
        } else if deadline.is_some_and(|deadline| Instant::now() > deadline) {
            return Ok(None);
        }
        sleep(INTERVAL);
    }
    Ok(Some(0))
}

/// Records that up to so many `bytes` before the offset `end` are lost. The file counts even if a full disk leaves it empty.
pub(super) fn note(record: &Path, bytes: u64, end: u64) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).open(path(record))?;
    sync_folder_of(record)?;
    writeln!(file, "up to {bytes} bytes before byte {end}").and_then(|()| file.sync_data())
}

/// Tells of the losses of the stream with this `record`, and returns whether it has any. A note that cannot be read may have some.
pub(crate) fn tell(record: &Path) -> bool {
    let Some(note) = if_present(fs::read_to_string(path(record))).transpose() else { return false };
    let note = note.ok().filter(|it| !it.is_empty()).unwrap_or_else(|| "some bytes".into());
    say(format_args!(
        "on {}, {} were never read, since the reader of an earlier client's pipe died: the status cannot be 0",
        record.file_stem().unwrap_or_default().display(),
        Vec::from_iter(note.lines()).join(" and ")
    ));
    true
}

fn path(record: &Path) -> PathBuf {
    beside(record, ".unread")
}
