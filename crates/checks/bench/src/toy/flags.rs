//! The flags that the benchmarks of the toy guest share, and the runs that they ask for.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Args;

use super::Toy;
use crate::figures::{Figures, Runs};
use crate::spanvm::Spanvm;
use crate::{built_guest, in_scratch_folder};

/// Ten servers of 48 cores, scaled down to fit one machine.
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
        Figures::announce(self.seed.into(), self.runs)
    }

    /// Has `measure` record one run for each seed, in a scratch folder, and reports them all.
    pub fn repeat(&self, mut measure: impl FnMut(u64, &Path, &mut Runs) -> Result<()>) -> Result<Figures> {
        let (mut figures, mut runs) = (self.announce(), Runs::default());
        in_scratch_folder(|folder| self.seeds().try_for_each(|seed| measure(seed, folder, &mut runs)))?;
        runs.report(&mut figures);
        Ok(figures)
    }

    /// A seed for each run.
    pub fn seeds(&self) -> impl Iterator<Item = u64> + use<> {
        (u64::from(self.seed)..).take(self.runs as usize)
    }
}
