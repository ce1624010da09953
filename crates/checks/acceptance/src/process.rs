//! A running program. Its output goes to files, so it never blocks on a pipe that nobody reads.

use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use tempfile::NamedTempFile;

pub(crate) const POLL: Duration = Duration::from_millis(20);

/// A program started by [`Sandbox::start`](crate::Sandbox::start). Dropping it kills it.
pub struct Process {
    command_line: String,
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

/// How a program ended. Displays as what a failed assertion should show.
pub struct Finished {
    command_line: String,
    /// The exit status, which is 130 after Ctrl-C as in a shell. It has none if another signal ended it.
    pub code: Option<i32>,
    /// All that it wrote to its standard output.
    pub stdout: String,
    /// All that it wrote to its standard error.
    pub stderr: String,
}

impl Process {
    pub(crate) fn start(command: &mut Command, folder: &Path) -> Self {
        let [mut stdout, mut stderr] =
            [(); 2].map(|()| NamedTempFile::new_in(folder).expect("a file for output"));
        // They go with the sandbox, since the next client reads where a killed one's output stopped.
        stdout.disable_cleanup(true);
        stderr.disable_cleanup(true);
        let words = [command.get_program()].into_iter().chain(command.get_args());
        let command_line = words.map(|word| format!("{word:?}")).collect::<Vec<_>>().join(" ");
        let child = command
            .stdin(Stdio::piped())
            .stdout(stdout.reopen().expect("the file for stdout"))
            .stderr(stderr.reopen().expect("the file for stderr"))
            .spawn()
            .unwrap_or_else(|error| panic!("cannot start {command_line}: {error}"));
        Self { command_line, child, stdout, stderr }
    }

    /// Its process id.
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Writes to its standard input.
    pub fn send(&mut self, bytes: &[u8]) {
        let stdin = self.child.stdin.as_mut().expect("input is open until `finish`");
        stdin.write_all(bytes).expect("the program takes input");
    }

    /// Its standard output so far.
    pub fn stdout(&self) -> String {
        read(&self.stdout)
    }

    /// Its standard error so far.
    pub fn stderr(&self) -> String {
        read(&self.stderr)
    }

    /// Waits until its standard output contains `text`.
    pub fn wait_for(&mut self, text: &str, limit: Duration) {
        let deadline = Instant::now() + limit;
        loop {
            let ended = self.has_ended();
            if self.stdout().contains(text) {
                return;
            }
            assert!(!ended && Instant::now() < deadline, "no {text:?} within {limit:?}: {}", self.so_far());
            thread::sleep(POLL);
        }
    }

    /// Closes its standard input, and waits for it to end.
    pub fn finish(mut self, limit: Duration) -> Finished {
        drop(self.child.stdin.take());
        let deadline = Instant::now() + limit;
        while !self.has_ended() {
            assert!(Instant::now() < deadline, "still running after {limit:?}: {}", self.so_far());
            thread::sleep(POLL);
        }
        self.so_far()
    }

    fn has_ended(&mut self) -> bool {
        self.child.try_wait().expect("our own child").is_some()
    }

    fn so_far(&mut self) -> Finished {
        Finished {
            command_line: self.command_line.clone(),
            code: self
                .child
                .try_wait()
                .expect("our own child")
                .and_then(|status| status.code().or((status.signal() == Some(2)).then_some(130))),
            stdout: read(&self.stdout),
            stderr: read(&self.stderr),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Either fails only if the child has already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Finished {
    /// The last line of its standard output.
    pub fn last_line(&self) -> &str {
        self.stdout.lines().next_back().unwrap_or_default()
    }
}

impl fmt::Display for Finished {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{}\nexit status: {:?}", self.command_line, self.code)?;
        for (name, text) in [("stdout", &self.stdout), ("stderr", &self.stderr)] {
            writeln!(out, "--- the end of {name}")?;
            let earlier_lines = text.lines().count().saturating_sub(40);
            text.lines().skip(earlier_lines).try_for_each(|line| writeln!(out, "{line}"))?;
        }
        Ok(())
    }
}

/// Sends a signal to a process, if it still exists.
pub fn signal(id: u32, signal: Signal) {
    let id = id.try_into().ok().and_then(Pid::from_raw).expect("a process id");
    let _ = kill_process(id, signal);
}

fn read(file: &NamedTempFile) -> String {
    String::from_utf8_lossy(&fs::read(file).expect("the recorded output")).into_owned()
}
