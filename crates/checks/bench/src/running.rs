//! A job that is running on spanvm, and the timing of one step of it by the host's clock.
//!
//! A timed step waits for a word from the host before it begins, and says on stderr when it has ended. So its
//! time includes the commit that releases that line, and leaves out whatever the job does before and after.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::process::Process;
use crate::spanvm::Summary;

const READY: &str = "[the timed step is ready]";
const DONE: &str = "[the timed step is done]";

/// The shell script that has `step` timed.
pub(crate) fn timed(step: &str) -> String {
    format!("echo '{READY}' >&2 && read go && {step} && echo '{DONE}' >&2")
}

/// Dropping it stops the guest.
pub(crate) struct Running {
    pub client: Process,
    stdin: ChildStdin,
    folder: PathBuf,
}

impl Running {
    /// Starts a `spanvm run` that writes its summary in `folder`, which also gets its `stdout` and `stderr`.
    pub fn start(command: &mut Command, folder: &Path, timeout: Duration) -> Result<Self> {
        fs::create_dir_all(folder)?;
        command.stdout(File::create(folder.join("stdout"))?).stderr(File::create(folder.join("stderr"))?);
        let mut client = Process::spawn(command.stdin(Stdio::piped()), timeout)?;
        Ok(Self { stdin: client.take_stdin(), client, folder: folder.to_owned() })
    }

    /// Lets the timed step begin as soon as it is ready, and says when that was.
    pub fn begin_step(&mut self) -> Result<Instant> {
        let began = self.wait_for_words(READY)?;
        self.stdin.write_all(b"\n")?;
        Ok(began)
    }

    /// Says when the timed step was seen to have ended.
    pub fn end_step(&mut self) -> Result<Instant> {
        self.wait_for_words(DONE)
    }

    /// Says when stdout had so many bytes.
    pub fn wait_for_stdout(&mut self, bytes: u64) -> Result<Instant> {
        let path = self.folder.join("stdout");
        let has_them = || Ok((fs::metadata(&path)?.len() >= bytes).then(Instant::now));
        self.client.wait_for("its output came", has_them)
    }

    /// Ends the job's input, and waits for its end, which must be a success.
    pub fn finish(self) -> Result<Summary> {
        let Self { mut client, stdin, folder } = self;
        drop(stdin);
        let (status, stderr) = (client.wait()?, read_stderr(&folder)?);
        ensure!(status.success(), "{status}: {}", stderr.lines().last().unwrap_or("nothing on stderr"));
        Summary::read(&folder)
    }

    fn wait_for_words(&mut self, words: &str) -> Result<Instant> {
        let has_them = || Ok(read_stderr(&self.folder)?.contains(words).then(Instant::now));
        self.client.wait_for(&format!("it said {words}"), has_them)
    }
}

fn read_stderr(folder: &Path) -> Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(folder.join("stderr"))?).into_owned())
}
