//! One test's folder, its processes, and its turn on the machine.
//!
//! Nodes outlive their client by design, so a process tree cannot tell whose they are. Instead, all that
//! a sandbox starts inherits a mark in its environment, and the sandbox ends whatever bears that mark.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;

use crate::process::{POLL, Process, Signal, signal};
use crate::{program, repository};

const MARK: &str = "SPANVM_ACCEPTANCE_SANDBOX";

/// A guest is many busy processes, so a machine runs only one test for every so many cores.
const CORES_PER_TEST: usize = 8;

const ALARMS: [&str; 2] = ["refused from node", "panicked"];
/// How many folders deep in a sandbox a node's log may be.
const LOG_DEPTH: usize = 3;

/// Owns a folder and every process started in it. Dropping it removes them all, and fails the test if a node's log has an alarm.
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
                break;
            }
            processes.into_iter().for_each(|id| signal(id, Signal::KILL));
            thread::sleep(POLL);
        }
        let alarms = alarms_under(self.folder.path(), LOG_DEPTH).join("\n");
        match thread::panicking() {
            true => eprintln!("{alarms}"),
            false => assert!(alarms.is_empty(), "a node has refused a message or panicked:\n{alarms}"),
        }
    }
}

/// The lines in nodes' logs that tell of a refused message or a panic. A test that causes one must remove the log.
fn alarms_under(folder: &Path, depth: usize) -> Vec<String> {
    let mut alarms = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let (path, Ok(kind)) = (entry.path(), entry.file_type()) else { continue };
        if kind.is_dir() && depth > 0 {
            alarms.extend(alarms_under(&path, depth - 1));
        } else if kind.is_file() && entry.file_name().to_string_lossy().starts_with("node.log") {
            let log = fs::read(&path).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            let lines = log.lines().filter(|line| ALARMS.iter().any(|words| line.contains(words)));
            alarms.extend(lines.map(|line| format!("{}: {line}", path.display())));
        }
    }
    alarms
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

/// Turns are locks on files, because a test runner may give each test its own process. Each set of cores has its own.
fn wait_for_turn() -> File {
    let turns = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(CORES_PER_TEST));
    let status = fs::read_to_string("/proc/self/status").expect("/proc");
    let cores =
        status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).expect("a list of cores");
    let folder = repository().join("target/acceptance").join(cores.trim());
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
