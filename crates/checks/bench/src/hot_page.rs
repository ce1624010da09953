//! `spanvm-bench hot-page`: 128 vCPUs on 8 nodes count on one page, beside 32 that have other work.
//!
//! Each method runs three ways, turn about: as defined, with a page for each node, and on one node alone, which
//! has as many cores as one of the eight.

use std::path::Path;

use anyhow::Result;
use clap::{Args, ValueEnum};

use crate::figures::Worse::{Higher, Lower};
use crate::figures::{Figures, Runs};
use crate::toy::{Flags, Outcome, Toy};
use crate::{floor, name_of};

/// One vCPU in this many is a bystander.
const BYSTANDER_EVERY: usize = 5;

/// Which part of the benchmark to run. With no flags, it is the benchmark as defined.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these ways of counting
    #[arg(long = "method", value_delimiter = ',', default_value = "atomic,tas,ticket")]
    pub methods: Vec<Method>,
    /// Only what these figures need. The run as defined gives the transfers and the fairness
    #[arg(
        long = "figure",
        value_delimiter = ',',
        default_value = "transfers,bystanders,fairness,throughput"
    )]
    pub figures: Vec<Figure>,
    /// The number of nodes
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(2..))]
    pub nodes: u16,
    /// The vCPUs that contend. A quarter as many again are bystanders
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(4..))]
    pub contenders: u16,
    /// How long each run counts for
    #[arg(long, default_value_t = 10.0)]
    pub seconds: f64,
    /// The rest.
    #[command(flatten)]
    pub flags: Flags,
}

/// A way of counting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Method {
    /// An atomic add
    Atomic,
    /// Under a test-and-set lock
    Tas,
    /// Under a ticket lock
    Ticket,
}

/// One of the benchmark's figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Figure {
    /// `transfers_per_s`
    Transfers,
    /// `bystander_speed`
    Bystanders,
    /// `fairness`
    Fairness,
    /// `throughput_vs_one_node`, or `ticket_vs_one_hop`
    Throughput,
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
        let cpus = usize::from(self.contenders) * BYSTANDER_EVERY / (BYSTANDER_EVERY - 1);
        self.flags.machine(self.nodes.into(), cpus)
    }
}

impl Trial<'_> {
    fn measure(&self, runs: &mut Runs) -> Result<()> {
        let (machine, name) = (self.options.machine(), name_of(self.method));
        let hot = self.count(&machine, "all")?;
        let (increments, bystander_steps) = (hot.rate("total")?, hot.rate("bystander_steps")?);
        let per_second = |counter| Ok::<_, anyhow::Error>(hot.counter(counter)? / hot.seconds()?);
        let even_share = hot.verdict.number("total")? / hot.verdict.number("contenders")?;
        runs.record(format!("{name}_increments_per_s"), Lower, increments);
        runs.record(format!("{name}_bystander_steps_per_s"), Lower, bystander_steps);
        runs.record(format!("transfers_per_s.{name}"), Higher, per_second("busiest_page_transfers")?);
        runs.record(format!("copies_per_s.{name}"), Higher, per_second("busiest_page_copies")?);
        runs.record(format!("fairness.{name}"), Lower, hot.verdict.number("fewest")? / even_share);

        if self.options.figures.contains(&Figure::Bystanders) {
            let undisturbed = self.count(&machine, "node")?.rate("bystander_steps")?;
            runs.record(format!("bystander_speed.{name}"), Lower, bystander_steps / undisturbed);
        }
        match (self.options.figures.contains(&Figure::Throughput), self.method) {
            (false, _) => {}
            (true, Method::Ticket) => {
                let hop_us =
                    floor::round_trip_us(floor::SMALL_BYTES, machine.nodes, machine.pin_cores)? / 2.0;
                runs.record("ticket_vs_one_hop", Lower, increments * hop_us / 1e6);
            }
            (true, _) => {
                let alone = self.count(&Toy { nodes: 1, ..machine }, "all")?.rate("total")?;
                runs.record(format!("throughput_vs_one_node.{name}"), Lower, increments / alone);
            }
        }
        Ok(())
    }

    fn count(&self, machine: &Toy, sharing: &str) -> Result<Outcome> {
        let (method, ms, seed) = (name_of(self.method), (self.options.seconds * 1e3) as u64, self.seed);
        let keys = format!("method={method} sharing={sharing} bystander_every={BYSTANDER_EVERY}");
        machine.start(&format!("test=contend {keys} ms={ms} seed={seed}"), self.folder)?.finish()
    }
}
