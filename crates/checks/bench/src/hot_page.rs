//! `spanvm-bench hot-page`: 128 vCPUs on 8 nodes count on one page, beside 32 that have other work.
//!
//! Each method runs three ways, turn about: as defined, with a page for each node, and on one node alone, which
//! has as many cores as one of the eight. The C library's locks run on Linux, and the rest on the toy guest.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, ValueEnum};
use spanvm_job::Request;

use crate::figures::Worse::{Higher, Lower};
use crate::figures::{Figures, Runs};
use crate::toy::{Flags, Outcome, Toy};
use crate::{built_guest, floor, name_of};

/// One vCPU in this many is a bystander.
const BYSTANDER_EVERY: usize = 5;

/// Which part of the benchmark to run. With no flags, it is the benchmark as defined.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these ways of counting
    #[arg(
        long = "method",
        value_delimiter = ',',
        default_value = "atomic,tas,ticket,tas-called,ticket-called,pthread-spin,pthread-mutex"
    )]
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
    /// The image of the Linux guest
    #[arg(long, default_value_os_t = built_guest("linux"))]
    pub image: PathBuf,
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
    /// Under a test-and-set lock whose every step is a call
    TasCalled,
    /// Under such a ticket lock
    TicketCalled,
    /// Under `pthread_spin_lock`
    PthreadSpin,
    /// Under `pthread_mutex_lock`
    PthreadMutex,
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

/// Which contenders share a page.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Sharing {
    All,
    Node,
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
        let (machine, name) = (self.options.machine(), name_of(self.method).replace('-', "_"));
        let hot = self.count(&machine, Sharing::All)?;
        let (increments, bystander_steps) = (hot.rate("total")?, hot.rate("bystander_steps")?);
        let per_second = |counter| Ok::<_, anyhow::Error>(hot.counter(counter)? / hot.seconds()?);
        let even_share = hot.verdict.number("total")? / hot.verdict.number("contenders")?;
        runs.record(format!("{name}_increments_per_s"), Lower, increments);
        runs.record(format!("{name}_bystander_steps_per_s"), Lower, bystander_steps);
        runs.record(format!("transfers_per_s.{name}"), Higher, per_second("busiest_page_transfers")?);
        runs.record(format!("copies_per_s.{name}"), Higher, per_second("busiest_page_copies")?);
        runs.record(format!("fairness.{name}"), Lower, hot.verdict.number("fewest")? / even_share);

        if self.options.figures.contains(&Figure::Bystanders) {
            let undisturbed = self.count(&machine, Sharing::Node)?.rate("bystander_steps")?;
            runs.record(format!("bystander_speed.{name}"), Lower, bystander_steps / undisturbed);
        }
        match (self.options.figures.contains(&Figure::Throughput), self.method) {
            (false, _) => {}
            (true, Method::Ticket | Method::TicketCalled) => {
                let hop_us =
                    floor::round_trip_us(floor::SMALL_BYTES, machine.nodes, machine.pin_cores)? / 2.0;
                runs.record(format!("{name}_vs_one_hop"), Lower, increments * hop_us / 1e6);
            }
            (true, _) => {
                let alone = self.count(&Toy { nodes: 1, ..machine }, Sharing::All)?.rate("total")?;
                runs.record(format!("throughput_vs_one_node.{name}"), Lower, increments / alone);
            }
        }
        Ok(())
    }

    fn count(&self, machine: &Toy, sharing: Sharing) -> Result<Outcome> {
        let (ms, seed) = ((self.options.seconds * 1e3) as u64, self.seed);
        let on_linux = |lock: &str| {
            let pages = if sharing == Sharing::Node { machine.nodes } else { 1 };
            let script = format!("./contend {lock} {pages} {BYSTANDER_EVERY} {ms} {seed}");
            let command = ["sh", "-c", &script].map(Into::into).into();
            let request = Request { command, inputs: vec![built_guest("contend")], ..Request::default() };
            machine.start_linux(&self.options.image, &request, self.folder)
        };
        let guest = match self.method {
            Method::PthreadSpin => on_linux("spin"),
            Method::PthreadMutex => on_linux("mutex"),
            method => {
                let (method, sharing) = (name_of(method), name_of(sharing));
                let keys = format!("method={method} sharing={sharing} bystander_every={BYSTANDER_EVERY}");
                machine.start(&format!("test=contend {keys} ms={ms} seed={seed}"), self.folder)
            }
        };
        guest?.finish()
    }
}
