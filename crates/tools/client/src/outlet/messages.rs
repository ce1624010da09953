//! spanvm's own messages on stderr, and the clean end of the files that they may go to until the process exits.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use super::file::OutputFile;
use super::identity::sync_data;
use super::inode_of;
use super::pipe::Pipe;

/// How long the process's exit waits for a write.
const EXIT_PATIENCE: Duration = Duration::from_secs(5);
const STDERR: &str = "/proc/self/fd/2";

/// The files that take this process's streams, each with whether it is stderr.
static FILES: Mutex<Vec<(Arc<Mutex<OutputFile>>, bool)>> = Mutex::new(Vec::new());
static UNRECORDED_BYTES: AtomicU64 = AtomicU64::new(0);
static PIPES: Mutex<Vec<Arc<Mutex<Pipe>>>> = Mutex::new(Vec::new());

pub(super) fn register_pipe(pipe: Arc<Mutex<Pipe>>) {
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
    let own = std::path::Path::new(STDERR).is_file().then(|| File::open(STDERR).ok()).flatten();
    UNRECORDED_BYTES.fetch_add(bytes.len() as u64, Ordering::Relaxed);
    io::stderr().write_all(bytes).and_then(|()| own.iter().try_for_each(sync_data))
}

/// Lets each write to a file end, and no other begin, and records that clean end. Nothing may be printed afterwards.
pub fn stop_writing() {
    // A write to a pipe may wait for ever, and its record holds as it is until the machine restarts.
    for mut pipe in PIPES.lock().iter().filter_map(|pipe| pipe.try_lock()) {
        let _ = pipe.close();
        std::mem::forget(pipe);
    }
    for (file, _) in FILES.lock().iter() {
        if let Some(mut file) = file.try_lock_for(EXIT_PATIENCE) {
            // Without the record, the next client asks the file's tail, as after a kill.
            let _ = file.close();
            std::mem::forget(file);
        }
    }
}
