//! A process that outlives its client, to see whether the reader of a pipe takes what the client has left in it.
//!
//! A client that is killed cannot [record](super::unread) a loss, and one that leaves cannot wait for a slow reader. Only a holder of
//! the pipe can see what becomes of those bytes. It lets go once the pipe is empty, so the reader finds the end no later for it.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use super::{identify, pipe, unread};
use crate::Error;
use crate::signals::heed_signals;

/// Dropping it ends the process. Otherwise the end of its stdin tells it that the client has gone.
pub(super) struct Sentinel(Child);

impl Sentinel {
    /// The client's part of the stream with this `record` begins at `first_offset`.
    pub fn start(target: &File, record: &Path, first_offset: u64) -> io::Result<Self> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("spanvm").arg("watch-pipe").arg(record).arg(first_offset.to_string());
        // A signal for the client's pipeline must miss it.
        command.current_dir("/").process_group(0);
        command.stdin(Stdio::piped()).stdout(target.try_clone()?).stderr(Stdio::null()).spawn().map(Self)
    }
}

impl Drop for Sentinel {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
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
