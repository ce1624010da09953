//! `spanvm-bench fault`: a page read and an interrupt against the wire, and work that shares nothing on ten nodes.
//!
//! A median of microseconds can be taken only by the guest's clock. The host times the whole of each series, and
//! that mean is reported beside it.

use std::path::Path;
use std::thread;

use anyhow::Result;
use clap::{Args, ValueEnum};

use crate::cores::pin_thread;
use crate::figures::Worse::{Higher, Lower};
use crate::figures::{Figures, Runs};
use crate::toy::{Flags, Toy};
use crate::{floor, name_of};

/// The fewest that are protected.
const LATENCY_NODES: usize = 3;
const PAGE_BYTES: usize = 4096;
/// As in `assemble`.
const CPUS_PER_NODE: usize = 2;

/// Which part of the benchmark to run. With no flags, it is the benchmark as defined.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these figures
    #[arg(long = "figure", value_delimiter = ',', default_value = "read,interrupt,scaling")]
    pub figures: Vec<Figure>,
    /// Measure briefly, for quick work. The bars do not apply
    #[arg(long)]
    pub short: bool,
    /// How many pages are read, and how many interrupts answered
    #[arg(long, default_value_t = 30_000, default_value_if("short", "true", "1000"), value_parser = clap::value_parser!(u32).range(1..=60_000))]
    pub samples: u32,
    /// The number of nodes to scale to
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    pub nodes: u16,
    /// How much memory of its own each of their vCPUs writes all over
    #[arg(long, default_value_t = 16)]
    pub own_mib: u64,
    /// For how long
    #[arg(long, default_value_t = 10.0, default_value_if("short", "true", "1"))]
    pub seconds: f64,
    /// The rest.
    #[command(flatten)]
    pub flags: Flags,
}

/// One of the benchmark's figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Figure {
    /// `read_vs_floor`
    #[value(alias = "read_vs_floor")]
    Read,
    /// `interrupt_vs_floor`
    #[value(alias = "interrupt_vs_floor")]
    Interrupt,
    /// `scaling_efficiency`
    #[value(alias = "scaling_efficiency")]
    Scaling,
}

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    options.flags.repeat(|seed, folder, runs| {
        options.figures.iter().try_for_each(|&figure| match figure {
            Figure::Scaling => measure_scaling(options, seed, folder, runs),
            _ => measure_latency(options, figure, seed, folder, runs),
        })
    })
}

fn measure_latency(
    options: &Options,
    figure: Figure,
    seed: u64,
    folder: &Path,
    runs: &mut Runs,
) -> Result<()> {
    let (machine, name) = (options.flags.machine(LATENCY_NODES, LATENCY_NODES), name_of(figure));
    let (program, reply_bytes) = if figure == Figure::Read {
        ("chase pages", PAGE_BYTES)
    } else {
        ("echo rounds", floor::SMALL_BYTES)
    };
    let floor_us = floor::round_trip_us(reply_bytes, machine.nodes, machine.pin_cores)?;
    let outcome =
        machine.start(&format!("test={program}={} seed={seed}", options.samples), folder)?.finish()?;
    let latency = outcome.line("latency")?;
    let median_us = latency.number("median_ns")? / 1e3;
    runs.record(format!("{name}_floor_us"), Higher, floor_us);
    runs.record(format!("{name}_us"), Higher, median_us);
    runs.record(format!("{name}_p99_us"), Higher, latency.number("p99_ns")? / 1e3);
    runs.record(
        format!("{name}_mean_by_host_us"),
        Higher,
        outcome.seconds()? * 1e6 / f64::from(options.samples),
    );
    runs.record(format!("{name}_vs_floor"), Higher, median_us / floor_us);
    Ok(())
}

fn measure_scaling(options: &Options, seed: u64, folder: &Path, runs: &mut Runs) -> Result<()> {
    let (nodes, ms) = (usize::from(options.nodes), (options.seconds * 1e3) as u64);
    let memory_mib = 1024.max(2 * options.own_mib * (nodes * CPUS_PER_NODE) as u64);
    let many = Toy { memory_mib, ..options.flags.machine(nodes, nodes * CPUS_PER_NODE) };
    let one = Toy { nodes: 1, cpus: CPUS_PER_NODE, ..many.clone() };
    let append = format!("test=alone bytes={}M ms={ms} seed={seed}", options.own_mib);
    let separate = speed_side_by_side(&one, nodes, &append, folder)?;
    let together = many.start(&append, folder)?.finish()?.rate("steps")?;
    runs.record("scaling_cores_per_node", Lower, many.pin_cores as f64);
    runs.record("scaling_separate_steps_per_s", Lower, separate);
    runs.record("scaling_steps_per_s", Lower, together);
    runs.record("scaling_efficiency", Lower, together / separate);
    Ok(())
}

/// The steps a second of so many guests at once, each on the cores that one node of a cluster would have. They
/// share the host's caches and memory as those nodes do, so the host's own limits cancel out.
fn speed_side_by_side(one: &Toy, guests: usize, append: &str, folder: &Path) -> Result<f64> {
    let speed = |index: usize| {
        pin_thread(index * one.pin_cores..(index + 1) * one.pin_cores)?;
        one.start(append, &folder.join(index.to_string()))?.finish()?.rate("steps")
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..guests).map(|index| scope.spawn(move || speed(index))));
        threads.into_iter().map(|thread| thread.join().expect("a run does not panic")).sum()
    })
}
