//! What becomes of a process's outlets when it leaves its job, and when it exits.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use signal_hook::consts::SIGINT;
use signal_hook::low_level::emulate_default_handler;

use super::file::OutputFile;
use super::pipe::{self, Pipe};
use super::unread;
use crate::host::identity::identify;
use crate::host::messages;
use crate::host::signals::{self, heed_signals};
use crate::record::status::signal_status;
use crate::{Error, say};

/// How long the process's exit waits for a write.
const EXIT_PATIENCE: Duration = Duration::from_secs(5);

/// The files that take this process's streams.
static FILES: Mutex<Vec<Arc<Mutex<OutputFile>>>> = Mutex::new(Vec::new());
static PIPES: Mutex<Vec<Arc<Mutex<Pipe>>>> = Mutex::new(Vec::new());

pub(super) fn register_pipe(pipe: Arc<Mutex<Pipe>>) {
    pipe.lock().wants_sentinel = true;
    PIPES.lock().push(pipe);
}

pub(super) fn register(file: Arc<Mutex<OutputFile>>, is_stderr: bool) {
    FILES.lock().push(file.clone());
    if is_stderr {
        messages::record_with(Arc::new(move |bytes| {
            let mut file = file.lock();
            !file.is_behind() && file.append_all(bytes, true).is_ok()
        }));
    }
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
fn stop_writing() {
    let _silence = messages::drain(EXIT_PATIENCE);
    // A write to a pipe may wait for ever, and its record holds as it is until the machine restarts.
    for pipe in PIPES.lock().iter().filter_map(|pipe| pipe.try_lock()) {
        let _ = Pipe::leave(pipe);
    }
    for file in FILES.lock().iter() {
        if let Some(mut file) = file.try_lock_for(EXIT_PATIENCE) {
            // Without the record, the next client asks the file's tail, as after a kill.
            let _ = file.close();
            std::mem::forget(file);
        }
    }
}

/// Ends the process's output. If Ctrl-C is the cause of `status`, the process dies of it, since only then does a shell end its script.
pub fn exit(status: u8) -> ExitCode {
    stop_writing();
    // Process 1 cannot die of its own signal.
    if std::process::id() != 1
        && status == signal_status(SIGINT)
        && signals::heard().any(|signal| signal == SIGINT)
    {
        let _ = emulate_default_handler(SIGINT);
    }
    ExitCode::from(status)
}

/// Is the process that a client starts beside a pipe, which is its stdout.
pub fn watch_pipe(record: &Path, first_offset: u64) -> Result<(), Error> {
    // A shutdown signals every process, and the reader's death is what this one is there for.
    let _ignored = heed_signals()?;
    let watch = || {
        // The state folder is not held open, since that would keep it from being unmounted. Another run may come to have it.
        let identity = || identify(&File::open(record)?);
        let (own, target) = (identity()?, File::from(io::stdout().as_fd().try_clone_to_owned()?));
        io::copy(&mut io::stdin(), &mut io::sink())?;
        if rustix::io::ioctl_fionread(&target)? == 0 {
            return Ok(());
        }
        let end = pipe::passed(&File::open(record)?)?.unwrap_or(first_offset);
        let bytes = unread::count(&target, None)?.unwrap_or(0).min(end.saturating_sub(first_offset));
        if bytes > 0 && identity()? == own { unread::note(record, bytes, end) } else { Ok(()) }
    };
    watch().map_err(Error::file("watch the pipe for", record))
}
