//! spanvm's own messages on stderr.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::files::inode_of;
use super::identity::sync_data;
use super::{progress, signals};

/// How long a thread waits for the reader of its message.
const MESSAGE_PATIENCE: Duration = Duration::from_secs(1);
const STDERR: &str = "/proc/self/fd/2";

/// Appends a message to the file that takes the job's stderr, and says whether it has. It leaves what it has not written.
type Recorder = Arc<dyn Fn(&mut &[u8]) -> bool + Send + Sync>;

static RECORDER: Mutex<Option<Recorder>> = Mutex::new(None);
static UNRECORDED_BYTES: AtomicU64 = AtomicU64::new(0);
/// The messages that wait for the reader of stderr. While there are any, a thread is writing the first.
static BACKLOG: Mutex<VecDeque<Vec<u8>>> = Mutex::new(VecDeque::new());
static BACKLOG_EMPTIED: Condvar = Condvar::new();

thread_local!(static IS_SILENT: Cell<bool> = const { Cell::new(false) });

/// For a thread whose waits are not the user's.
pub(crate) fn silence_this_thread() {
    IS_SILENT.set(true);
}

/// Prints one line of spanvm's own on stderr.
pub fn say(message: impl Display) {
    if IS_SILENT.get() {
        return;
    }
    // One write, so that it is not torn by other output; and if stderr has gone, there is nobody to tell.
    let write = || drop(write_own(format!("spanvm: {message}\n").as_bytes()));
    if io::stderr().is_terminal() { progress::on_own_line(write) } else { write() }
}

pub(crate) fn record_with(recorder: Recorder) {
    *RECORDER.lock() = Some(recorder);
}

/// How much of a file is this process's messages that have no record, such as those from before its outlet was opened.
pub(crate) fn unrecorded_bytes(file: &File) -> io::Result<u64> {
    let is_stderr = inode_of(file)? == inode_of(io::stderr())?;
    Ok(if is_stderr { UNRECORDED_BYTES.load(Ordering::Relaxed) } else { 0 })
}

fn write_own(mut bytes: &[u8]) -> io::Result<()> {
    let recorder = RECORDER.lock().clone();
    if recorder.is_some_and(|record| record(&mut bytes)) {
        return Ok(());
    }
    // The message matters more than its record, since it may say why there can be none.
    let is_file = std::path::Path::new(STDERR).is_file();
    if !is_file && signals::are_heeded() {
        return queue(bytes);
    }
    let own = is_file.then(|| File::open(STDERR).ok()).flatten();
    UNRECORDED_BYTES.fetch_add(bytes.len() as u64, Ordering::Relaxed);
    io::stderr().write_all(bytes).and_then(|()| own.iter().try_for_each(sync_data))
}

/// A reader may take nothing for ever, and the thread that speaks may be the one that heeds signals.
fn queue(message: &[u8]) -> io::Result<()> {
    let mut backlog = BACKLOG.lock();
    let is_first = backlog.is_empty();
    if is_first {
        thread::Builder::new().spawn(write_backlog)?;
    }
    backlog.push_back(message.to_vec());
    if is_first {
        BACKLOG_EMPTIED.wait_for(&mut backlog, MESSAGE_PATIENCE);
    }
    Ok(())
}

fn write_backlog() {
    let mut backlog = BACKLOG.lock();
    while let Some(message) = backlog.front().cloned() {
        // If stderr has gone, there is nobody to tell.
        let _ = MutexGuard::unlocked(&mut backlog, || io::stderr().write_all(&message));
        backlog.pop_front();
    }
    BACKLOG_EMPTIED.notify_all();
}

/// Waits for the reader to take every message, and after a signal only for `patience`. No more are written while the result lives.
pub(crate) fn drain(patience: Duration) -> impl Sized {
    let mut backlog = BACKLOG.lock();
    while BACKLOG_EMPTIED.wait_while_for(&mut backlog, |it| !it.is_empty(), patience).timed_out()
        && signals::heard().next().is_none()
    {}
    backlog
}
