//! A job on spanvm, started as a user would start it, and with a node's death on the way if that is asked for.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use spanvm_job::Request;

use crate::kernel_log;
use crate::process::{Process, cpu_seconds};
use crate::running::Running;
use crate::state::State;
use crate::timeline::Timeline;

/// What a tight cluster adds to every round trip.
pub(crate) const TIGHT_ROUND_TRIP_US: u32 = 50;
const SAMPLING_INTERVAL: Duration = Duration::from_secs(1);

/// The counts that say most about where a run's time went.
const TELLING_COUNTS: [&str; 8] = [
    "instructions",
    "runahead_instructions",
    "misses",
    "line_misses",
    "line_requests",
    "urgent_bytes",
    "pages_bytes",
    "bulk_bytes",
];

/// A guest for `spanvm run` to start on this machine.
#[derive(Clone, Debug)]
pub struct Spanvm {
    /// The `spanvm` program.
    pub program: PathBuf,
    /// The folder with `Image` and `rootfs.ext4`.
    pub image: PathBuf,
    /// The number of nodes.
    pub nodes: usize,
    /// The number of vCPUs.
    pub cpus: usize,
    /// The guest's RAM.
    pub memory_mib: u64,
    /// The cap on what one node holds.
    pub node_memory_mib: Option<u64>,
    /// How many cores each node has to itself.
    pub pin_cores: Option<usize>,
    /// How much longer every round trip between nodes is made.
    pub added_round_trip_us: u32,
    /// Whether a node may be a hub.
    pub allow_hub: bool,
    /// Whether protection is left on.
    pub protect: bool,
    /// Whether the nodes keep redo logs.
    pub is_durable: bool,
    /// A file for the guest to have as `/dev/vdb`.
    pub disk: Option<PathBuf>,
    /// A node's death on the way.
    pub crash: Option<Crash>,
    /// How long `spanvm run` may take.
    pub timeout: Duration,
}

/// A node goes silent, and a new one joins when the others have dropped it.
#[derive(Clone, Copy, Debug)]
pub struct Crash {
    /// When, from the job's first output.
    pub after: Duration,
    /// Which node, counted round the members.
    pub victim: usize,
}

/// What `spanvm run --summary` writes.
#[derive(Clone, Debug, Deserialize)]
pub struct Summary {
    /// From the start of `spanvm run` until the results were synced.
    pub seconds: f64,
    /// From the command's start until its results were synced, by the client's clock.
    pub job_seconds: f64,
    instructions: u64,
    misses: u64,
    counts: BTreeMap<String, u64>,
    nodes: Vec<NodeSummary>,
}

#[derive(Clone, Debug, Deserialize)]
struct NodeSummary {
    peak_resident_bytes: u64,
    peak_spilled_bytes: u64,
}

/// A node had more of the guest than its cap allows.
#[derive(Debug, thiserror::Error)]
#[error("spilled {0} KiB of one node to disk")]
pub(crate) struct Spilled(u64);

/// An eighth of the RAM plus 32 MiB on ten nodes. Other counts get the same margin over a share with parity.
pub(crate) fn node_memory_mib(nodes: usize, guest_mib: u64) -> Option<u64> {
    (nodes >= 3).then(|| guest_mib * 9 / (8 * (nodes as u64 - 1)) + 32)
}

impl Summary {
    /// What the run in `folder` has left.
    pub fn read(folder: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&fs::read(folder.join("summary.json"))?)?)
    }

    /// Those of the telling counts that the run has, boot included.
    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        TELLING_COUNTS.into_iter().filter_map(|name| Some((name, *self.counts.get(name)?)))
    }

    /// The same in words.
    pub fn spell_counts(&self) -> String {
        Vec::from_iter(self.counts().map(|(name, count)| format!("{name}={count}"))).join(" ")
    }

    /// The most that any node has held on disk.
    pub fn spilled_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.peak_spilled_bytes).max().unwrap_or(0)
    }

    /// It is [`Spilled`] if any has.
    pub(crate) fn check_unspilled(&self) -> Result<()> {
        ensure!(self.spilled_bytes() == 0, Spilled(self.spilled_bytes() >> 10));
        Ok(())
    }

    /// Misses per million guest instructions, boot included.
    pub fn misses_per_million(&self) -> f64 {
        self.misses as f64 * 1e6 / self.instructions.max(1) as f64
    }

    /// Each node's peak resident size, as the host sees it.
    pub fn resident_mib(&self) -> Vec<u64> {
        self.nodes.iter().map(|node| node.peak_resident_bytes >> 20).collect()
    }
}

impl Spanvm {
    /// The `spanvm` that was built together with this program.
    pub fn built_program() -> PathBuf {
        std::env::current_exe().unwrap_or_default().with_file_name("spanvm")
    }

    /// The same guest on a cluster that is like full servers: no node can hold it, none is a hub, and round trips are longer.
    pub(crate) fn tight(self) -> Self {
        let node_memory_mib = node_memory_mib(self.nodes, self.memory_mib);
        Self { node_memory_mib, allow_hub: false, added_round_trip_us: TIGHT_ROUND_TRIP_US, ..self }
    }

    /// Checks that the kernel of the run in `folder` had nothing to complain of.
    pub fn check_kernel_log(&self, folder: &Path) -> Result<()> {
        kernel_log::check_file(&self.state(folder).console_log())
    }

    /// Runs a job, which must succeed. `folder` gets its `stdout`, `stderr` and `state`.
    ///
    /// Its input is empty, and ends once the dead node, if there is one, has been replaced.
    pub fn run(&self, request: &Request, folder: &Path) -> Result<Summary> {
        self.run_in(request, folder).with_context(|| format!("on spanvm (see {})", folder.display()))
    }

    /// The same, and samples the nodes from the job's first output until it ends, however it does.
    pub fn run_watched(&self, request: &Request, folder: &Path, timeline: &mut Timeline) -> Result<Summary> {
        let (running, has_ended) = mpsc::channel::<()>();
        let watch = move || {
            let (state, began, mut pause) = (self.state(folder), Instant::now(), Duration::ZERO);
            while has_ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                let has_begun = fs::metadata(folder.join("stdout")).is_ok_and(|stdout| stdout.len() > 0);
                pause = if has_begun { SAMPLING_INTERVAL } else { SAMPLING_INTERVAL / 50 };
                let status = has_begun.then(|| serde_json::from_value(state.status().ok()?).ok()).flatten();
                if let Some(status) = status.filter(|_| began.elapsed() < self.timeout) {
                    timeline.add(began.elapsed().as_secs_f64(), &status, cpu_seconds);
                }
            }
        };
        thread::scope(|scope| {
            scope.spawn(watch);
            let _running = running;
            self.run(request, folder)
        })
    }

    fn state(&self, folder: &Path) -> State {
        State::within(folder, &self.program)
    }

    fn run_in(&self, request: &Request, folder: &Path) -> Result<Summary> {
        let mut job = self.start(request, folder)?;
        if let Some(crash) = self.crash {
            let due = job.wait_for_stdout(1)? + crash.after;
            job.client.wait_for("it was time for the crash", || Ok((Instant::now() >= due).then_some(())))?;
            self.replace_node(crash, &mut job.client, folder)?;
        }
        job.finish()
    }

    pub(crate) fn start(&self, request: &Request, folder: &Path) -> Result<Running> {
        Running::start(&mut self.command(request, folder), folder, self.timeout)
    }

    pub(crate) fn command(&self, request: &Request, folder: &Path) -> Command {
        let mut command = self.state(folder).command("run");
        command.arg("--image").arg(&self.image).arg("--summary").arg(folder.join("summary.json"));
        command.args([format!("--nodes={}", self.nodes), format!("--cpus={}", self.cpus)]);
        command.arg(format!("--memory={}M", self.memory_mib));
        command.args(self.node_memory_mib.map(|mib| format!("--node-memory={mib}M")));
        command.args(self.pin_cores.map(|cores| format!("--pin-cores={cores}")));
        let added = Some(self.added_round_trip_us).filter(|&added| added > 0);
        command.args(added.map(|added| format!("--add-round-trip={added}")));
        command.args((!self.protect).then_some("--no-protect"));
        command.args(self.is_durable.then_some("--durable=always"));
        if !self.allow_hub {
            let without = std::env::var("SPANVM_WITHOUT").unwrap_or_default();
            command.env("SPANVM_WITHOUT", format!("hub,{without}"));
        }
        if let Some(disk) = &self.disk {
            command.arg("--disk").arg(disk);
        }
        for input in &request.inputs {
            command.arg("--in").arg(input);
        }
        if let Some(container) = &request.container {
            command.arg("--container").arg(container);
        }
        if let Some(out) = &request.out {
            command.arg("--out").arg(out);
        }
        command.arg("--").args(&request.command);
        command
    }

    fn replace_node(&self, crash: Crash, client: &mut Process, folder: &Path) -> Result<()> {
        let state = self.state(folder);
        let members = state.members()?;
        let victim = members[crash.victim % members.len()];
        let silenced = victim.pause()?;
        eprintln!("node {} has died without a word", victim.id);
        client.wait_for("the dead node was dropped", || {
            sleep(Duration::from_millis(100));
            Ok(state.members()?.iter().all(|member| member.id != victim.id).then_some(()))
        })?;
        silenced.kill();
        let mut adding = state.command("add-node");
        let status = Process::spawn(adding.stdout(Stdio::null()), self.timeout)?.wait()?;
        ensure!(status.success(), "a new node could not join");
        eprintln!("the guest carried on, and a new node has joined it");
        Ok(())
    }
}
