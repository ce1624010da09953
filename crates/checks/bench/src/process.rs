//! A child process that cannot outlive its use, or run for ever.

use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

const POLL: Duration = Duration::from_millis(5);
/// How long a process has to clean up after itself before it is asked again, or killed.
const GRACE: Duration = Duration::from_secs(20);

/// A process was still running at its deadline.
#[derive(Debug, thiserror::Error)]
#[error("{0} ran out of time")]
pub(crate) struct TimedOut(String);

pub(crate) struct Process {
    name: String,
    child: Child,
    deadline: Instant,
}

impl Process {
    pub(crate) fn spawn(command: &mut Command, timeout: Duration) -> Result<Self> {
        let name = command.get_program().display().to_string();
        let child = command.spawn().with_context(|| format!("cannot start {name}: run `make`"))?;
        Ok(Self { name, child, deadline: Instant::now() + timeout })
    }

    /// The command must have asked for a pipe.
    pub(crate) fn take_stdin(&mut self) -> ChildStdin {
        self.child.stdin.take().expect("stdin is a pipe")
    }

    /// The same.
    pub(crate) fn take_stdout(&mut self) -> ChildStdout {
        self.child.stdout.take().expect("stdout is a pipe")
    }

    /// Asks `probe` until it has something. It is an error if the process ends first.
    pub(crate) fn wait_for<T>(
        &mut self,
        what: &str,
        mut probe: impl FnMut() -> Result<Option<T>>,
    ) -> Result<T> {
        loop {
            let ended = self.poll()?.is_some();
            if let Some(found) = probe()? {
                return Ok(found);
            }
            ensure!(!ended, "{} ended before {what}", self.name);
            sleep(POLL);
        }
    }

    pub(crate) fn wait(&mut self) -> Result<ExitStatus> {
        loop {
            match self.poll()? {
                Some(status) => return Ok(status),
                None => sleep(POLL),
            }
        }
    }

    fn poll(&mut self) -> Result<Option<ExitStatus>> {
        let status = self.child.try_wait()?;
        ensure!(status.is_some() || Instant::now() < self.deadline, TimedOut(self.name.clone()));
        Ok(status)
    }
}

/// A process's time in user mode and in the kernel so far, or zeros if it has gone.
pub(crate) fn cpu_seconds(pid: u32) -> [f64; 2] {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let after_name = stat.rsplit(')').next().unwrap_or_default();
    let ticks = |field| after_name.split_whitespace().nth(field).and_then(|ticks| ticks.parse().ok());
    [11, 12].map(|field| ticks(field).unwrap_or(0.0) / rustix::param::clock_ticks_per_second() as f64)
}

impl Drop for Process {
    /// `spanvm run` leaves its nodes running if it is killed outright. It passes one SIGTERM to its job, and stops
    /// the guest at the second.
    fn drop(&mut self) {
        for _ in 0..2 {
            if let Ok(None) = self.child.try_wait() {
                let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
                self.deadline = Instant::now() + GRACE;
                let _ = self.wait();
            }
        }
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
