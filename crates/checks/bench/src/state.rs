//! A running guest, as its state folder and `spanvm status` show it, and the signals that harm its nodes.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;

/// The state folder of one run, and the program that reads it.
pub struct State {
    program: PathBuf,
    path: PathBuf,
}

/// A node's process.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Member {
    /// Its identity in the cluster.
    pub id: u64,
    /// Its process.
    pub pid: i32,
}

/// A node that is stopped, and goes on when this is dropped.
pub struct Paused(Pid);

impl State {
    /// For a run whose files are all in `folder`.
    pub fn within(folder: &Path, program: &Path) -> Self {
        Self { program: program.to_owned(), path: folder.join("state") }
    }

    /// Where the run leaves what the guest printed on its console.
    pub fn console_log(&self) -> PathBuf {
        self.path.join("console.log")
    }

    /// A `spanvm` command about this guest.
    pub fn command(&self, name: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args([name, "--state"]).arg(&self.path);
        command
    }

    /// What `spanvm status --json` says.
    pub fn status(&self) -> Result<Value> {
        let output = self.command("status").arg("--json").output()?;
        serde_json::from_slice(&output.stdout).context("`spanvm status` failed")
    }

    /// The members of the present view, oldest first.
    pub fn members(&self) -> Result<Vec<Member>> {
        let members: Vec<Member> = serde_json::from_value(self.status()?["nodes"].take())?;
        ensure!(!members.is_empty(), "the guest has no nodes left");
        Ok(members)
    }
}

impl Member {
    /// Stops the process. Its sockets stay open, so its peers learn no more than from a server that dies.
    pub fn pause(&self) -> Result<Paused> {
        let pid = Pid::from_raw(self.pid.max(0)).context("the node has no process")?;
        kill_process(pid, Signal::STOP)?;
        Ok(Paused(pid))
    }
}

impl Paused {
    /// Ends the node without letting it run again.
    pub fn kill(self) {
        let _ = kill_process(self.0, Signal::KILL);
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}
