//! `spanvm-bench shootdown`: 384 vCPUs on 10 nodes, quiet, behind page traffic, and with a node paused.
//!
//! A shootdown is too short for the host to time, so the percentiles are by the guest's clock. The stall is by the
//! host's: senders take turns and report as they go, so no sender waited longer than the longest silence.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};

use crate::figures::Worse::{Higher, Lower};
use crate::figures::{Figures, Runs};
use crate::name_of;
use crate::toy::{Flags, Guest, Outcome, Toy};

/// Enough that some are always ready to run, however many wait for pages.
const LOADERS_PER_NODE: usize = 16;
const LOADED_MIB: usize = 256;
const PAGE_MB: f64 = 4096e-6;
/// How long the guest runs before a pause, and after it.
const MARGIN: Duration = Duration::from_secs(3);

/// Which part of the benchmark to run. With no flags, it is the benchmark as defined.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these ways of shooting down
    #[arg(long = "method", value_delimiter = ',', default_value = "sbi,interrupt")]
    pub methods: Vec<Method>,
    /// Only what these figures need
    #[arg(long = "figure", value_delimiter = ',', default_value = "messages,loaded,paused")]
    pub figures: Vec<Figure>,
    /// The number of nodes
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(3..))]
    pub nodes: u16,
    /// The number of vCPUs
    #[arg(long, default_value_t = 384)]
    pub cpus: usize,
    /// How long the quiet run and the loaded run each last
    #[arg(long, default_value_t = 20.0)]
    pub seconds: f64,
    /// How long a node is paused for
    #[arg(long, default_value_t = 60)]
    pub pause_seconds: u64,
    /// The rest.
    #[command(flatten)]
    pub flags: Flags,
}

/// A way of shooting down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Method {
    /// One SBI remote fence
    Sbi,
    /// An interrupt for every vCPU, acknowledged in memory
    Interrupt,
}

/// One of the benchmark's figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Figure {
    /// `messages_per_node`
    Messages,
    /// `loaded_vs_quiet_p99`
    Loaded,
    /// `paused_stall_s`
    Paused,
}

/// One method with one seed.
struct Trial<'a> {
    options: &'a Options,
    method: Method,
    seed: u64,
    folder: &'a Path,
}

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    let mut figures = options.flags.repeat(|seed, folder, runs| {
        options.methods.iter().try_for_each(|&method| Trial { options, method, seed, folder }.measure(runs))
    })?;
    figures.set("cores_per_node", options.machine().pin_cores);
    Ok(figures)
}

impl Options {
    fn machine(&self) -> Toy {
        self.flags.machine(self.nodes.into(), self.cpus)
    }
}

impl Trial<'_> {
    fn measure(&self, runs: &mut Runs) -> Result<()> {
        let (wants, name) = (|figure| self.options.figures.contains(&figure), name_of(self.method));
        if wants(Figure::Messages) && self.method == Method::Sbi {
            // Gathered vCPUs would need no message at all.
            let outcome = self.start(&Toy { spread: true, ..self.options.machine() }, 1.0, "")?.finish()?;
            let pairs = outcome.verdict.number("shootdowns")? * f64::from(self.options.nodes - 1);
            runs.record("messages_per_node", Higher, outcome.counter("fence_messages")? / pairs);
        }
        if wants(Figure::Loaded) {
            let run = |keys: &str| self.start(&self.options.machine(), self.options.seconds, keys)?.finish();
            let quiet_p99_us = record_latency(&run("")?, &format!("{name}_quiet"), runs)?;
            let loaded = run(&load())?;
            let loaded_p99_us = record_latency(&loaded, &format!("{name}_loaded"), runs)?;
            runs.record(format!("{name}_load_mb_per_s"), Lower, loaded.rate("pages_filled")? * PAGE_MB);
            for lane in ["pages", "bulk"] {
                let mb = loaded.counter(&format!("{lane}_bytes"))? / 1e6;
                runs.record(format!("{name}_{lane}_lane_mb_per_s"), Lower, mb / loaded.seconds()?);
            }
            runs.record(format!("loaded_vs_quiet_p99.{name}"), Higher, loaded_p99_us / quiet_p99_us);
        }
        if wants(Figure::Paused) {
            runs.record(format!("paused_stall_s.{name}"), Higher, self.longest_stall()?.as_secs_f64());
        }
        Ok(())
    }

    /// Under load, and including what follows when the node wakes.
    fn longest_stall(&self) -> Result<Duration> {
        let pause = Duration::from_secs(self.options.pause_seconds);
        let mut guest = self.start(
            &self.options.machine(),
            (pause + 2 * MARGIN).as_secs_f64(),
            &format!("{} pulse=1", load()),
        )?;
        guest.wait_for("pulse")?;
        let members = guest.state.members()?;
        thread::sleep(MARGIN);
        let paused = members[self.seed as usize % members.len()].pause()?;
        thread::sleep(pause);
        drop(paused);
        let outcome = guest.finish()?;
        let reports =
            outcome.lines.iter().filter(|line| line.text.starts_with("pulse") || line.text == "end");
        let times: Vec<_> = reports.map(|line| line.at).collect();
        Ok(times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(pause))
    }

    fn start(&self, machine: &Toy, seconds: f64, keys: &str) -> Result<Guest> {
        let (method, ms, seed) = (name_of(self.method), (seconds * 1e3) as u64, self.seed);
        machine.start(&format!("test=unmap method={method} {keys} ms={ms} seed={seed}"), self.folder)
    }
}

fn load() -> String {
    format!("loaders={LOADERS_PER_NODE} bytes={LOADED_MIB}M")
}

/// Returns the p99.
fn record_latency(outcome: &Outcome, name: &str, runs: &mut Runs) -> Result<f64> {
    let latency = outcome.line("latency")?;
    let (count, p99_us) = (latency.number("count")?, latency.number("p99_ns")? / 1e3);
    ensure!(count > 0.0, "no shootdown ended in the run `{name}`");
    runs.record(format!("{name}_shootdowns"), Lower, count);
    runs.record(format!("{name}_median_us"), Higher, latency.number("median_ns")? / 1e3);
    runs.record(format!("{name}_p99_us"), Higher, p99_us);
    Ok(p99_us)
}
