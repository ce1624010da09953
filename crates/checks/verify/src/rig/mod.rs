//! The real things of a run: node processes, the links between them, and the guest's clients.
//!
//! Each stops what it started when it is dropped, and the kernel ends our children if we are killed.

mod client;
mod cluster;
mod disk;
pub(crate) mod files;
mod ledger;
mod monitor;
mod network;
mod switchboard;
mod thread_pool;

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

pub(crate) use client::Client;
pub(crate) use cluster::{CLIENT_FOLDER, Cluster, succeed};
pub(crate) use ledger::Ledger;
pub(crate) use monitor::Monitor;
pub(crate) use network::Network;

/// The build that is under test.
#[derive(Debug, Clone)]
pub struct Subject {
    /// The `spanvm` program.
    pub spanvm: PathBuf,
    /// The folder with `toy.elf`, `linux` and `witness`.
    pub guests: PathBuf,
    /// The bug to switch on, in a build that has planted ones.
    pub plant: Option<String>,
}

impl Subject {
    /// `spanvm VERB` in `folder`. It dies with the calling thread, and a file size limit fails its writes.
    pub(crate) fn command(&self, verb: &str, folder: &Path) -> Command {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "env", "--ignore-signal=XFSZ"]).arg(&self.spanvm).arg(verb);
        command.current_dir(folder).stdin(Stdio::null());
        command.envs(self.plant.iter().map(|name| ("SPANVM_PLANT", name)));
        command
    }
}

/// A child that is killed when dropped.
pub(crate) struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        // Either fails only if the child has already gone.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
