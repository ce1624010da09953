//! A program of the toy guest on spanvm, with every line of its console timed by the host's clock.
//!
//! A run counts only if the program's verdict is `ok`.

mod flags;
mod outcome;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde_json::Value;
use spanvm_job::Request;

use crate::process::Process;
use crate::state::{Member, State};
pub use flags::Flags;
pub use outcome::{Line, Outcome};

/// A machine for the toy guest.
#[derive(Clone, Debug)]
pub struct Toy {
    /// The `spanvm` program.
    pub program: PathBuf,
    /// `toy.elf`.
    pub kernel: PathBuf,
    /// The number of nodes.
    pub nodes: usize,
    /// The number of vCPUs.
    pub cpus: usize,
    /// The guest's RAM.
    pub memory_mib: u64,
    /// How many cores each node has to itself, or 0.
    pub pin_cores: usize,
    /// Whether the vCPUs are kept from being gathered on one node.
    pub spread: bool,
    /// More arguments for `spanvm run`.
    pub arguments: Vec<String>,
    /// How long `spanvm run` may take.
    pub timeout: Duration,
}

/// A guest that is running. Dropping it stops its nodes.
pub struct Guest {
    /// Its state folder.
    pub state: State,
    client: Process,
    keyboard: ChildStdin,
    lines: Receiver<Line>,
    seen: Vec<Line>,
    deadline: Instant,
    folder: PathBuf,
}

impl Toy {
    /// Boots the guest with `append` as its command line. Its files replace whatever was in `folder/guest`.
    pub fn start(&self, append: &str, folder: &Path) -> Result<Guest> {
        self.start_with(folder, |command| {
            command.arg("--kernel").arg(&self.kernel).arg(format!("--append={append}"))
        })
    }

    /// The same for a job on Linux that prints what a toy program would.
    pub fn start_linux(&self, image: &Path, job: &Request, folder: &Path) -> Result<Guest> {
        let inputs = job.inputs.iter().flat_map(|input| ["--in".as_ref(), input.as_os_str()]);
        self.start_with(folder, |command| {
            command.arg("--image").arg(image).args(inputs).arg("--").args(&job.command)
        })
    }

    fn start_with(
        &self,
        folder: &Path,
        name_guest: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Guest> {
        let folder = folder.join("guest");
        let _ = fs::remove_dir_all(&folder);
        fs::create_dir_all(&folder)?;
        let state = State::within(&folder, &self.program);
        let mut command = state.command("run");
        command.arg("--summary").arg(folder.join("summary.json"));
        command.args([format!("--nodes={}", self.nodes), format!("--cpus={}", self.cpus)]);
        command.arg(format!("--memory={}M", self.memory_mib));
        command.args((self.pin_cores > 0).then(|| format!("--pin-cores={}", self.pin_cores)));
        command.envs(self.spread.then_some(("SPANVM_NO_GATHER", "1")));
        Guest::start(name_guest(command.args(&self.arguments)), state, folder, self.timeout)
    }
}

impl Guest {
    /// Starts and follows a `spanvm run` that writes its summary in `folder`.
    pub(crate) fn start(
        command: &mut Command,
        state: State,
        folder: PathBuf,
        timeout: Duration,
    ) -> Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut client = Process::spawn(command.stderr(File::create(folder.join("stderr"))?), timeout)?;

        let (sender, lines) = mpsc::channel();
        let texts = BufReader::new(client.take_stdout()).lines().map_while(Result::ok);
        let (mut log, started) = (File::create(folder.join("stdout"))?, Instant::now());
        let note = move |line: &Line| drop(writeln!(log, "{:.3?} {}", line.at - started, line.text));
        thread::spawn(move || texts.map(Line::new).inspect(note).try_for_each(|line| sender.send(line)));
        let (keyboard, deadline) = (client.take_stdin(), Instant::now() + timeout);
        Ok(Self { state, client, keyboard, lines, seen: Vec::new(), deadline, folder })
    }

    /// The next line, or `None` once the guest has ended.
    pub fn next_line(&mut self) -> Result<Option<Line>> {
        match self.lines.recv_timeout(self.deadline.saturating_duration_since(Instant::now())) {
            Ok(line) => {
                self.seen.push(line.clone());
                Ok(Some(line))
            }
            Err(RecvTimeoutError::Disconnected) => Ok(None),
            Err(RecvTimeoutError::Timeout) => bail!("the guest ran out of time: {}", self.last_words()),
        }
    }

    /// The next line that begins with `prefix`.
    pub fn wait_for(&mut self, prefix: &str) -> Result<Line> {
        while let Some(line) = self.next_line()? {
            if line.text.starts_with(prefix) {
                return Ok(line);
            }
        }
        bail!("the guest ended before it said `{prefix}`: {}", self.last_words())
    }

    /// Types on the console.
    pub fn type_in(&mut self, text: &str) -> Result<()> {
        self.keyboard.write_all(text.as_bytes()).with_context(|| self.last_words())
    }

    /// A second keyboard, for another thread.
    pub fn keyboard(&self) -> Result<File> {
        Ok(self.keyboard.as_fd().try_clone_to_owned()?.into())
    }

    /// Waits until the guest is protected and `gone` is no member, and says when that was known.
    pub fn wait_for_protection(&self, gone: Option<Member>) -> Result<Instant> {
        let is_there = |node: &Value| gone.is_some_and(|gone| node["id"] == gone.id);
        self.wait_for_status("unprotected", |status, nodes| {
            !nodes.iter().any(is_there) && status["protected"] == true
        })
    }

    /// Waits until the status and its nodes pass a test, and says when that was known. `until_then` describes the wait.
    pub fn wait_for_status(
        &self,
        until_then: &str,
        test: impl Fn(&Value, &[Value]) -> bool,
    ) -> Result<Instant> {
        while Instant::now() < self.deadline {
            let status = self.state.status()?;
            let nodes = status["nodes"].as_array().filter(|nodes| !nodes.is_empty());
            if test(&status, nodes.with_context(|| self.last_words())?) {
                return Ok(Instant::now());
            }
            thread::sleep(Duration::from_millis(200));
        }
        bail!("the guest ran out of time, {until_then}: {}", self.last_words())
    }

    /// What spanvm itself has told the user.
    pub fn narration(&self) -> Result<String> {
        Ok(fs::read_to_string(self.folder.join("stderr"))?)
    }

    /// Waits for the end, and checks the verdict.
    pub fn finish(mut self) -> Result<Outcome> {
        while self.next_line()?.is_some() {}
        let status = self.client.wait()?;
        let verdict =
            self.seen.last().cloned().filter(|line| status.success() && line.text.starts_with("ok "));
        let verdict = verdict.with_context(|| format!("{status}: {}", self.last_words()))?;
        let summary = serde_json::from_slice(&fs::read(self.folder.join("summary.json"))?)?;
        Ok(Outcome { lines: self.seen, verdict, summary })
    }

    fn last_words(&self) -> String {
        let stderr = self.narration().unwrap_or_default();
        let console = self.seen.last().map_or("", |line| &line.text);
        format!("its last line was `{console}`, and spanvm's `{}`", stderr.lines().last().unwrap_or(""))
    }
}
