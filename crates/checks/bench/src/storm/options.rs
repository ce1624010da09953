//! The flags of `spanvm-bench storm`. With none, it is the benchmark as defined, and needs 70 GB of RAM.

use std::fmt;

use clap::{Args, ValueEnum};

use crate::name_of;
use crate::toy::{Flags, Toy};

/// Room on each node for the toy kernel and its vCPUs.
const KERNEL_MIB: u64 = 64;

/// Which part of the benchmark to run.
#[derive(Args, Debug)]
pub struct Options {
    /// Where the pages have their home
    #[arg(long = "home", value_delimiter = ',', default_value = "victim,elsewhere")]
    pub homes: Vec<Home>,
    /// How much the victim writes
    #[arg(long, default_value_t = 20.0)]
    pub gigabytes: f64,
    /// The number of nodes
    #[arg(long, default_value_t = 16, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(4..))]
    pub nodes: usize,
    /// The number of vCPUs
    #[arg(long, default_value_t = 2048)]
    pub cpus: usize,
    /// Leave the nodes so little memory that parity covers the widest stripes, as on a cluster that is full
    #[arg(long)]
    pub tight: bool,
    /// The node that dies, from 0 [default: 0 in the first run, and then by the seed]
    #[arg(long)]
    pub victim: Option<usize>,
    /// What all toy benchmarks take
    #[command(flatten)]
    pub flags: Flags,
}

/// Where the pages have their home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Home {
    /// On the node that writes them, and dies
    Victim,
    /// On all the others
    Elsewhere,
}

impl Options {
    pub(super) fn machine(&self, home: Home) -> Toy {
        let homes = if home == Home::Victim { 1 } else { self.nodes as u64 - 1 };
        // Nodes get whole slabs, so one may have a few in a hundred less than its share.
        let home_mib = (self.bytes() >> 20) / homes * 21 / 20 + KERNEL_MIB;
        Toy {
            memory_mib: home_mib * self.nodes as u64,
            arguments: self
                .tight
                .then(|| format!("--node-memory={}M", home_mib * 3 / 2))
                .into_iter()
                .collect(),
            ..self.flags.machine(self.nodes, self.cpus)
        }
    }

    pub(super) fn command_line(&self, home: Home, victim: usize, seed: u64) -> String {
        let placement = if home == Home::Victim { "writers" } else { "elsewhere" };
        format!("test=storm bytes={} writers={victim} home={placement} seed={seed}", self.bytes())
    }

    fn bytes(&self) -> u64 {
        (self.gigabytes * 1e9) as u64
    }
}

impl fmt::Display for Home {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&name_of(*self))
    }
}
