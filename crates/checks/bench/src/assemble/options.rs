//! The flags of `spanvm-bench assemble`. With none, it is the benchmark as defined.

use std::fmt;

use clap::{Args, ValueEnum};

use crate::flags::Flags;
use crate::workload::Workload;

/// What [`Setup::Delayed`] adds to every round trip.
const DELAYED_US: u32 = 50;

/// Which part of the benchmark to run, and in what shape.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these jobs
    #[arg(long = "job", value_delimiter = ',', default_value = "idba,abyss,minia,kmers")]
    pub jobs: Vec<Workload>,
    /// Only these figures
    #[arg(
        long = "figure",
        value_delimiter = ',',
        default_value = "vs-qemu,vs-one-node,protection,crash,delayed"
    )]
    pub figures: Vec<Figure>,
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
    /// What all benchmarks of the Linux guest take
    #[command(flatten)]
    pub flags: Flags,
}

/// A figure that can be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Figure {
    /// `worst_vs_qemu`. QEMU runs once, untimed, for the other figures too, since it gives the right answer
    #[value(alias = "worst_vs_qemu")]
    VsQemu,
    /// `worst_speedup_vs_one_node`
    #[value(alias = "worst_speedup_vs_one_node")]
    VsOneNode,
    /// `protection_cost`
    #[value(alias = "protection_cost")]
    Protection,
    /// `crash_cost_s`
    #[value(alias = "crash_cost_s")]
    Crash,
    /// `worst_delayed_vs_qemu`: with 50 µs added to every round trip
    #[value(alias = "worst_delayed_vs_qemu")]
    Delayed,
}

/// One way to run a job on spanvm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Setup {
    Protected,
    Unprotected,
    /// One node's cores with all the RAM.
    OneNode,
    /// Protected, and a node dies halfway.
    Crash,
    /// As the main setup, on a slower network.
    Delayed,
}

impl fmt::Display for Setup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Protected => "protected",
            Self::Unprotected => "unprotected",
            Self::OneNode => "one_node",
            Self::Crash => "crash",
            Self::Delayed => "delayed",
        })
    }
}

impl Options {
    /// The setup that every figure compares with another.
    pub(super) fn main_setup(&self) -> Setup {
        if self.no_protect || self.nodes < 3 { Setup::Unprotected } else { Setup::Protected }
    }

    /// The setups that the chosen figures need, the main one first.
    pub(super) fn setups(&self) -> Vec<Setup> {
        let protected = self.main_setup() == Setup::Protected;
        let others = [
            (Figure::Protection, Setup::Unprotected, protected),
            (Figure::VsOneNode, Setup::OneNode, self.nodes > 1),
            (Figure::Crash, Setup::Crash, protected),
            (Figure::Delayed, Setup::Delayed, self.nodes > 1),
        ];
        let wanted =
            others.into_iter().filter(|(figure, _, possible)| *possible && self.figures.contains(figure));
        [self.main_setup()].into_iter().chain(wanted.map(|(_, setup, _)| setup)).collect()
    }

    pub(super) fn times_qemu(&self) -> bool {
        self.figures.iter().any(|figure| matches!(figure, Figure::VsQemu | Figure::Delayed))
    }

    pub(super) fn protects(&self, setup: Setup) -> bool {
        match setup {
            Setup::Protected | Setup::Crash => true,
            Setup::Unprotected | Setup::OneNode => false,
            Setup::Delayed => self.protects(self.main_setup()),
        }
    }

    pub(super) fn added_round_trip_us(&self, setup: Setup) -> u32 {
        self.add_round_trip.saturating_add(if setup == Setup::Delayed { DELAYED_US } else { 0 })
    }

    /// An eighth of the RAM plus 32 MiB on ten nodes. Other counts get the same margin over a share with parity.
    pub(super) fn node_memory_mib(&self, guest_mib: u64) -> Option<u64> {
        (self.nodes >= 3).then(|| guest_mib * 9 / (8 * (self.nodes as u64 - 1)) + 32)
    }
}
