//! A process that outlives its client, to see whether the reader of a pipe takes what the client has left in it.
//!
//! A client that is killed cannot [record](super::unread) a loss, and one that leaves cannot wait for a slow reader. Only a holder of
//! the pipe can see what becomes of those bytes. It lets go once the pipe is empty, so the reader finds the end no later for it.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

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
