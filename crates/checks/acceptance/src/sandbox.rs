//! One test's folder, its processes, and its turn on the machine.
//!
//! Nodes outlive their client by design, so a process tree cannot tell whose they are. Instead, all that
//! a sandbox starts inherits a mark in its environment, and the sandbox ends whatever bears that mark.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;

use crate::process::{POLL, Process, Signal, signal};
use crate::{program, repository};

const MARK: &str = "SPANVM_ACCEPTANCE_SANDBOX";

/// A guest is many busy processes, so a machine runs only one test for every so many cores.
const CORES_PER_TEST: usize = 8;

/// Owns a folder and every process started in it. Dropping it removes them all.
pub struct Sandbox {
    folder: TempDir,
    _turn: File,
}

impl Sandbox {
    /// Waits for a turn on the machine. A test must not make two at once.
    #[expect(clippy::new_without_default, reason = "it blocks")]
    pub fn new() -> Self {
        let turn = wait_for_turn();
        Self { folder: TempDir::with_prefix("spanvm-test-").expect("a temporary folder"), _turn: turn }
    }

    /// A path inside the sandbox's folder. The state folder is `path("state")`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// `spanvm VERB --state …`, to add arguments to.
    pub fn spanvm(&self, verb: &str) -> Command {
        let mut command = Command::new(program("spanvm"));
        command.arg(verb).arg("--state").arg(self.path("state"));
        // Each process that `start` makes has a new pipe for its input.
        command.args(["attach", "resume"].contains(&verb).then_some("--new-stdin"));
        command
    }

    /// Starts a command in the sandbox's folder, with a pipe for its input and its output recorded.
    pub fn start(&self, command: &mut Command) -> Process {
        Process::start(command.current_dir(&self.folder).env(MARK, self.folder.path()), self.folder.path())
    }

    /// What `spanvm status --json` says now.
    pub fn status(&self) -> serde_json::Value {
        let finished = self.start(self.spanvm("status").arg("--json")).finish(Duration::from_secs(60));
        serde_json::from_str(&finished.stdout).unwrap_or_else(|error| panic!("{error}: {finished}"))
    }

    /// The ids of all live processes that were started here, directly or not.
    pub fn processes(&self) -> Vec<u32> {
        let mark = format!("{MARK}={}", self.folder.path().display());
        let is_marked =
            |&id: &u32| environment(id).split(|&byte| byte == 0).any(|entry| entry == mark.as_bytes());
        let entries = fs::read_dir("/proc").expect("/proc").flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).filter(is_marked).collect()
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        let deadline = Instant::now() + Duration::from_secs(30);
        loop {
            let processes = self.processes();
            if processes.is_empty() || Instant::now() > deadline {
                return;
            }
            processes.into_iter().for_each(|id| signal(id, Signal::KILL));
            thread::sleep(POLL);
        }
    }
}

/// A node that is executing itself anew has a program, but for a moment no environment.
fn environment(id: u32) -> Vec<u8> {
    let read = || fs::read(format!("/proc/{id}/environ")).unwrap_or_default();
    let is_node = || fs::read_link(format!("/proc/{id}/exe")).is_ok_and(|path| path.ends_with("spanvm"));
    let deadline = Instant::now() + Duration::from_secs(2);
    loop {
        let environment = read();
        if !environment.is_empty() || !is_node() || Instant::now() > deadline {
            return environment;
        }
        thread::sleep(POLL);
    }
}

/// Turns are locks on files, because a test runner may give each test its own process.
fn wait_for_turn() -> File {
    let turns = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(CORES_PER_TEST));
    let folder = repository().join("target/acceptance");
    fs::create_dir_all(&folder).expect("a folder for turns");
    loop {
        for turn in 0..turns {
            let file = File::create(folder.join(format!("turn-{turn}"))).expect("a file to lock");
            if file.try_lock().is_ok() {
                return file;
            }
        }
        thread::sleep(5 * POLL);
    }
}
