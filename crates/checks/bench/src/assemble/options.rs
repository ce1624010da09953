//! The flags of `spanvm-bench assemble`. With none, it is the benchmark as defined.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};

use crate::flags::{Flags, Part};
use crate::genome::Genome;
use crate::spanvm::{TIGHT_ROUND_TRIP_US, node_memory_mib};
use crate::timeline::Form;
use crate::workload::Workload;

/// Which part of the benchmark to run, and in what shape.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these jobs
    #[arg(long = "job", value_delimiter = ',', default_value = "idba,abyss,minia,kmers")]
    pub jobs: Vec<Workload>,
    /// Only these figures, and not all that are defined for the genome
    #[arg(long = "figure", value_delimiter = ',')]
    pub figures: Vec<Figure>,
    /// The guest's RAM, for all jobs or for each in turn. No run is then needed to find a job's peak
    #[arg(long, value_delimiter = ',', value_name = "MIB", required_if_eq("only", "spanvm"))]
    pub guest_mib: Vec<u64>,
    /// Run on this alone. There are then no ratios, and contigs are checked against the genome only
    #[arg(long)]
    pub only: Option<Side>,
    /// The number of nodes
    #[arg(long, default_value_t = 10)]
    pub nodes: usize,
    /// The number of vCPUs, and of each job's threads
    #[arg(long, default_value_t = 20)]
    pub cpus: usize,
    /// The cores that each node has to itself; 0 pins nothing
    #[arg(long, default_value_t = 3)]
    pub pin_cores: usize,
    /// Make every round trip between nodes this much longer, in every run
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0)]
    pub add_round_trip: u32,
    /// Leave protection off, and with it the figures that need it
    #[arg(long)]
    pub no_protect: bool,
    /// How much to say of where each run's time went
    #[arg(long, value_name = "FORM", default_value = "full")]
    pub table: Form,
    /// Which genome to use, and how much of it
    #[command(flatten)]
    pub part: Part,
    /// What all benchmarks of the Linux guest take
    #[command(flatten)]
    pub flags: Flags,
}

/// One side of the comparison.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Side {
    /// What is measured
    Spanvm,
    /// The yardstick
    Qemu,
}

/// A figure that can be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Figure {
    /// `worst_vs_qemu` or `large_vs_qemu`. QEMU runs once, untimed, for the other figures too, since it gives the right answer
    #[value(aliases = ["worst_vs_qemu", "large_vs_qemu", "resident_beyond_cap_mib"])]
    VsQemu,
    /// `worst_speedup_vs_one_node`
    #[value(alias = "worst_speedup_vs_one_node")]
    VsOneNode,
    /// `protection_cost`
    #[value(alias = "protection_cost")]
    Protection,
    /// `durable_cost`: with `--durable always`, over without
    #[value(alias = "durable_cost")]
    Durable,
    /// `crash_cost_s`
    #[value(alias = "crash_cost_s")]
    Crash,
    /// `worst_delayed_vs_qemu`: with 50 µs added to every round trip
    #[value(alias = "worst_delayed_vs_qemu")]
    Delayed,
    /// `large_tight_vs_qemu`: the same, with no hub
    #[value(aliases = ["large_tight_vs_qemu", "busiest_node_share"])]
    Tight,
    /// `large_kmers_vs_qemu`: the same, for the k-mer counter alone
    #[value(alias = "large_kmers_vs_qemu")]
    Kmers,
    /// `ten_vs_five_nodes`: the counter's speed, tight, over that with half of the nodes and vCPUs
    #[value(alias = "ten_vs_five_nodes")]
    Halved,
}

/// One way to run a job on spanvm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Setup {
    Protected,
    Unprotected,
    /// Protected, with redo logs.
    Durable,
    /// One node's cores with all the RAM.
    OneNode,
    /// Protected, and a node dies halfway.
    Crash,
    /// As the main setup, on a slower network.
    Delayed,
    /// The same, and no node may be a hub.
    Tight,
    /// Tight, with half of the nodes and vCPUs.
    Halved,
}

impl fmt::Display for Setup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Protected => "protected",
            Self::Unprotected => "unprotected",
            Self::Durable => "durable",
            Self::OneNode => "one_node",
            Self::Crash => "crash",
            Self::Delayed => "delayed",
            Self::Tight => "tight",
            Self::Halved => "halved",
        })
    }
}

impl Options {
    /// The setup that every figure compares with another.
    pub(super) fn main_setup(&self) -> Setup {
        if self.no_protect || self.nodes < 3 { Setup::Unprotected } else { Setup::Protected }
    }

    pub(super) fn check(&self) -> Result<()> {
        let sizes = self.guest_mib.len();
        ensure!(sizes <= 1 || sizes == self.jobs.len(), "give --guest-mib one size, or one for each job");
        Ok(())
    }

    pub(super) fn is_large(&self) -> bool {
        self.part.genome == Genome::Coli
    }

    pub(super) fn given_guest_mib(&self, job: Workload) -> Option<u64> {
        let mut sizes = self.guest_mib.iter().cycle().zip(&self.jobs);
        sizes.find(|&(_, &sized)| sized == job).map(|(&mib, _)| mib)
    }

    /// The figures that a job is run for.
    pub(super) fn figures(&self, job: Workload) -> Vec<Figure> {
        use Figure::*;
        match (&self.figures[..], self.is_large(), job == Workload::Kmers) {
            ([], false, _) => vec![VsQemu, VsOneNode, Protection, Crash, Delayed],
            ([], true, false) => vec![VsQemu, Tight],
            ([], true, true) => vec![Kmers, Halved],
            (chosen, _, is_kmers) => {
                chosen.iter().copied().filter(|&one| is_kmers || !matches!(one, Kmers | Halved)).collect()
            }
        }
    }

    /// The setups that a job's figures need, the main one first.
    pub(super) fn setups(&self, job: Workload) -> BTreeSet<Setup> {
        let (main, many) = (self.main_setup(), self.nodes > 1);
        let needs = |figure| match figure {
            _ if self.only == Some(Side::Qemu) => vec![],
            Figure::Protection => vec![main, Setup::Unprotected],
            Figure::Durable if main == Setup::Protected => vec![main, Setup::Durable],
            Figure::VsOneNode if many => vec![main, Setup::OneNode],
            Figure::Crash if main == Setup::Protected => vec![main, Setup::Crash],
            Figure::Delayed if many => vec![Setup::Delayed],
            Figure::Tight | Figure::Kmers if many => vec![Setup::Tight],
            Figure::Halved if self.nodes >= 6 => vec![Setup::Tight, Setup::Halved],
            Figure::Halved => vec![],
            _ => vec![main],
        };
        self.figures(job).into_iter().flat_map(needs).collect()
    }

    pub(super) fn times_qemu(&self, job: Workload) -> bool {
        let compares =
            |figure| matches!(figure, Figure::VsQemu | Figure::Delayed | Figure::Tight | Figure::Kmers);
        self.only.map_or_else(|| self.figures(job).into_iter().any(compares), |only| only == Side::Qemu)
    }

    pub(super) fn protects(&self, setup: Setup) -> bool {
        match setup {
            Setup::Protected | Setup::Durable | Setup::Crash => true,
            Setup::Unprotected | Setup::OneNode => false,
            Setup::Delayed | Setup::Tight | Setup::Halved => self.protects(self.main_setup()),
        }
    }

    pub(super) fn added_round_trip_us(&self, setup: Setup) -> u32 {
        let is_slower = matches!(setup, Setup::Delayed | Setup::Tight | Setup::Halved);
        self.add_round_trip.saturating_add(if is_slower { TIGHT_ROUND_TRIP_US } else { 0 })
    }

    /// The nodes and the vCPUs.
    pub(super) fn shape(&self, setup: Setup) -> (usize, usize) {
        match setup {
            Setup::OneNode => (1, self.cpus),
            Setup::Halved => (self.nodes / 2, self.cpus.div_ceil(2)),
            _ => (self.nodes, self.cpus),
        }
    }

    pub(super) fn node_memory_mib(&self, setup: Setup, guest_mib: u64) -> Option<u64> {
        node_memory_mib(self.shape(setup).0, guest_mib)
    }
}
