//! spanvm's own messages on stderr, and the clean end of the files that they may go to until the process exits.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::file::OutputFile;
use super::identity::sync_data;
use super::inode_of;
use super::pipe::Pipe;
use crate::{Error, say, signals};

/// How long the process's exit waits for a write.
const EXIT_PATIENCE: Duration = Duration::from_secs(5);
/// How long a thread waits for the reader of its message.
const MESSAGE_PATIENCE: Duration = Duration::from_secs(1);
const STDERR: &str = "/proc/self/fd/2";

/// The files that take this process's streams, each with whether it is stderr.
static FILES: Mutex<Vec<(Arc<Mutex<OutputFile>>, bool)>> = Mutex::new(Vec::new());
static UNRECORDED_BYTES: AtomicU64 = AtomicU64::new(0);
static PIPES: Mutex<Vec<Arc<Mutex<Pipe>>>> = Mutex::new(Vec::new());
/// The messages that wait for the reader of stderr. While there are any, a thread is writing the first.
static BACKLOG: Mutex<VecDeque<Vec<u8>>> = Mutex::new(VecDeque::new());
static BACKLOG_EMPTIED: Condvar = Condvar::new();

pub(super) fn register_pipe(pipe: Arc<Mutex<Pipe>>) {
    pipe.lock().wants_sentinel = true;
    PIPES.lock().push(pipe);
}

pub(super) fn register(file: Arc<Mutex<OutputFile>>, is_stderr: bool) {
    FILES.lock().push((file, is_stderr));
}

/// How much of a file is this process's messages that have no record, such as those from before its outlet was opened.
pub(super) fn unrecorded_bytes(file: &File) -> io::Result<u64> {
    let is_stderr = inode_of(file)? == inode_of(io::stderr())?;
    Ok(if is_stderr { UNRECORDED_BYTES.load(Ordering::Relaxed) } else { 0 })
}

/// Writes a message of our own to stderr.
pub(crate) fn write_own(mut bytes: &[u8]) -> io::Result<()> {
    let file = FILES.lock().iter().rfind(|(_, is_stderr)| *is_stderr).map(|(file, _)| file.clone());
    if file
        .as_deref()
        .map(Mutex::lock)
        .is_some_and(|mut file| !file.is_behind() && file.append_all(&mut bytes, true).is_ok())
    {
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

/// For a client that leaves its job to another. It writes to no pipe after this, and [records](super::unread) what a dead reader has left.
pub(crate) fn leave_pipes(patience: Duration) {
    let deadline = Instant::now() + patience;
    let pipes = PIPES.lock().clone();
    // A write that waits ends when its reader does.
    for mut pipe in pipes.iter().filter_map(|pipe| pipe.try_lock_until(deadline)) {
        let noted = pipe.note_unread(deadline).and(Pipe::leave(pipe));
        noted.unwrap_or_else(|error| {
            say(Error::host("record the output that its reader has not taken")(error))
        });
    }
}

/// Lets each write to a file end, and no other begin, and records that clean end. Nothing may be printed afterwards.
pub(crate) fn stop_writing() {
    let mut backlog = BACKLOG.lock();
    while BACKLOG_EMPTIED.wait_while_for(&mut backlog, |it| !it.is_empty(), EXIT_PATIENCE).timed_out()
        && signals::heard().next().is_none()
    {}
    // A write to a pipe may wait for ever, and its record holds as it is until the machine restarts.
    for pipe in PIPES.lock().iter().filter_map(|pipe| pipe.try_lock()) {
        let _ = Pipe::leave(pipe);
    }
    for (file, _) in FILES.lock().iter() {
        if let Some(mut file) = file.try_lock_for(EXIT_PATIENCE) {
            // Without the record, the next client asks the file's tail, as after a kill.
            let _ = file.close();
            std::mem::forget(file);
        }
    }
}
