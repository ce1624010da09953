//! A program of the toy guest on spanvm, with every line of its console timed by the host's clock.
//!
//! A run counts only if the program's verdict is `ok`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::built_guest;
use crate::figures::Figures;
use crate::process::Process;
use crate::spanvm::Spanvm;

/// Halvorsen's servers, scaled down.
const CORES_PER_NODE: usize = 3;

/// The flags that every benchmark of the toy guest has.
#[derive(Args, Clone, Debug)]
pub struct Flags {
    /// How often each is measured
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    pub runs: u32,
    /// Draw the guest's data from this seed, not a fresh one
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u32,
    /// Cores for each node, or 0 to share them all [default: 3, or as many as there are]
    #[arg(long)]
    pub pin_cores: Option<usize>,
    /// Never let the vCPUs be gathered on one node
    #[arg(long)]
    pub spread: bool,
    /// Give up on a run after this many seconds
    #[arg(long, default_value_t = 600)]
    pub timeout: u64,
    /// The toy guest
    #[arg(long, default_value_os_t = built_guest("toy.elf"))]
    pub kernel: PathBuf,
    /// The program to measure
    #[arg(long, default_value_os_t = Spanvm::built_program())]
    pub spanvm: PathBuf,
    /// Print the figures as one line of JSON
    #[arg(long)]
    pub json: bool,
}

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
    client: Process,
    keyboard: ChildStdin,
    lines: Receiver<Line>,
    seen: Vec<Line>,
    deadline: Instant,
    program: PathBuf,
    folder: PathBuf,
}

/// A line of the console.
#[derive(Clone, Debug)]
pub struct Line {
    /// When it reached the host.
    pub at: Instant,
    /// What it says.
    pub text: String,
}

/// What a program that ended well left.
#[derive(Debug)]
pub struct Outcome {
    /// All that it printed.
    pub lines: Vec<Line>,
    /// Its last line.
    pub verdict: Line,
    /// What `spanvm run --summary` wrote.
    pub summary: Value,
}

/// A node's process.
#[derive(Clone, Copy, Debug, serde::Deserialize)]
pub struct Member {
    /// Its identity in the cluster.
    pub id: u64,
    /// Its process.
    pub pid: i32,
}

/// A node that is stopped, and goes on when this is dropped.
pub struct Paused(Pid);

impl Flags {
    /// A machine with 1 GiB and default settings.
    pub fn machine(&self, nodes: usize, cpus: usize) -> Toy {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Toy {
            program: self.spanvm.clone(),
            kernel: self.kernel.clone(),
            nodes,
            cpus,
            memory_mib: 1024,
            pin_cores: self.pin_cores.unwrap_or(CORES_PER_NODE.min(cores / nodes)),
            spread: self.spread,
            arguments: Vec::new(),
            timeout: Duration::from_secs(self.timeout),
        }
    }

    /// Prints the seed, and begins the figures with it.
    pub fn announce(&self) -> Figures {
        eprintln!("seed {}", self.seed);
        let mut figures = Figures::default();
        figures.set("seed", self.seed);
        figures.set("runs", self.runs);
        figures
    }

    /// A seed for each run.
    pub fn seeds(&self) -> impl Iterator<Item = u64> + use<> {
        (u64::from(self.seed)..).take(self.runs as usize)
    }
}

impl Toy {
    /// Boots the guest with `append` as its command line. Its files replace whatever was in `folder/guest`.
    pub fn start(&self, append: &str, folder: &Path) -> Result<Guest> {
        let folder = folder.join("guest");
        let _ = fs::remove_dir_all(&folder);
        fs::create_dir_all(&folder)?;
        let mut command = subcommand(&self.program, "run", &folder);
        command.arg("--kernel").arg(&self.kernel).arg("--summary").arg(folder.join("summary.json"));
        command.args([format!("--nodes={}", self.nodes), format!("--cpus={}", self.cpus)]);
        command.args([format!("--memory={}M", self.memory_mib), format!("--append={append}")]);
        command.args((self.pin_cores > 0).then(|| format!("--pin-cores={}", self.pin_cores)));
        command.envs(self.spread.then_some(("SPANVM_NO_GATHER", "1")));
        let (console, writer) = std::io::pipe()?;
        command.args(&self.arguments).stdin(Stdio::piped()).stdout(writer);
        let mut client = Process::spawn(command.stderr(File::create(folder.join("stderr"))?), self.timeout)?;

        let (sender, lines) = mpsc::channel();
        let texts = BufReader::new(console).lines().map_while(Result::ok);
        let (mut log, started) = (File::create(folder.join("stdout"))?, Instant::now());
        let note = move |line: &Line| drop(writeln!(log, "{:.3?} {}", line.at - started, line.text));
        thread::spawn(move || texts.map(Line::new).inspect(note).try_for_each(|line| sender.send(line)));
        let (deadline, program) = (Instant::now() + self.timeout, self.program.clone());
        Ok(Guest {
            keyboard: client.take_stdin(),
            client,
            lines,
            seen: Vec::new(),
            deadline,
            program,
            folder,
        })
    }
}

impl Guest {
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

    /// Waits until the guest is protected and `gone` is no member, and says when that was known.
    pub fn wait_for_protection(&self, gone: Option<Member>) -> Result<Instant> {
        let is_there = |node: &Value| gone.is_some_and(|gone| node["id"] == gone.id);
        while Instant::now() < self.deadline {
            let status = self.status()?;
            let nodes = status["nodes"].as_array().filter(|nodes| !nodes.is_empty());
            if !nodes.with_context(|| self.last_words())?.iter().any(is_there) && status["protected"] == true
            {
                return Ok(Instant::now());
            }
            thread::sleep(Duration::from_millis(200));
        }
        bail!("the guest ran out of time, unprotected: {}", self.last_words())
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

    /// A `spanvm` command about this guest.
    pub fn command(&self, name: &str) -> Command {
        subcommand(&self.program, name, &self.folder)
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

    fn last_words(&self) -> String {
        let stderr = self.narration().unwrap_or_default();
        let console = self.seen.last().map_or("", |line| &line.text);
        format!("its last line was `{console}`, and spanvm's `{}`", stderr.lines().last().unwrap_or(""))
    }
}

impl Line {
    fn new(text: String) -> Self {
        Self { at: Instant::now(), text: text.trim_end().to_owned() }
    }

    /// The number in the word `key=NUMBER`.
    pub fn number(&self, key: &str) -> Result<f64> {
        let value = self.text.split(' ').find_map(|word| word.strip_prefix(key)?.strip_prefix('='));
        value.and_then(|value| value.parse().ok()).with_context(|| format!("no {key} in `{}`", self.text))
    }
}

impl Outcome {
    /// The first line that begins with `prefix`.
    pub fn line(&self, prefix: &str) -> Result<&Line> {
        self.lines
            .iter()
            .find(|line| line.text.starts_with(prefix))
            .with_context(|| format!("the guest never said `{prefix}`"))
    }

    /// How long the program worked, by the host's clock: from `begin` to `end`, less the lead that it announced.
    pub fn seconds(&self) -> Result<f64> {
        let (begin, end) = (self.line("begin")?, self.line("end")?);
        Ok((end.at - begin.at).as_secs_f64() - begin.number("lead_us")? / 1e6)
    }

    /// A number in the verdict, for each of those seconds.
    pub fn rate(&self, key: &str) -> Result<f64> {
        Ok(self.verdict.number(key)? / self.seconds()?)
    }

    /// One of the summary's totals.
    pub fn counter(&self, name: &str) -> Result<f64> {
        self.summary[name]
            .as_f64()
            .or(self.summary["counts"][name].as_f64())
            .with_context(|| format!("this spanvm does not count {name}"))
    }
}

impl Member {
    /// Stops the process. Its sockets stay open, so its peers learn nothing.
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

fn subcommand(program: &Path, name: &str, folder: &Path) -> Command {
    let mut command = Command::new(program);
    command.args([name, "--state"]).arg(folder.join("state"));
    command
}
