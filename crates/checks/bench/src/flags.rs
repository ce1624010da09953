//! The flags that the benchmarks of the Linux guest share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::Args;

use crate::figures::{Figures, Runs};
use crate::genome::{Genome, SHORT_BASES};
use crate::spanvm::Spanvm;
use crate::{built_guest, in_scratch_folder};

/// Which genome to use, and how much of it.
#[derive(Args, Debug)]
pub struct Part {
    /// The genome
    #[arg(long, default_value = "pylori")]
    pub genome: Genome,
    /// Use the first 400 kb of the genome. The bars are for all of it
    #[arg(long, conflicts_with = "length")]
    pub short: bool,
    /// Use this many bases from the start of the genome
    #[arg(long)]
    pub length: Option<usize>,
}

/// What is measured, and how often.
#[derive(Args, Debug)]
pub struct Flags {
    /// How often each is measured
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    pub runs: u32,
    /// Draw the data from this seed, not a fresh one
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Give up on a run after this many seconds
    #[arg(long, default_value_t = 3600)]
    pub timeout: u64,
    /// The guest's image
    #[arg(long, default_value_os_t = built_guest("linux"))]
    pub image: PathBuf,
    /// The program to measure
    #[arg(long, default_value_os_t = Spanvm::built_program())]
    pub spanvm: PathBuf,
    /// Print the figures as one line of JSON
    #[arg(long)]
    pub json: bool,
}

impl Part {
    /// How many bases were asked for, unless it is all of them.
    pub fn bases(&self) -> Option<usize> {
        self.short.then_some(SHORT_BASES).or(self.length)
    }
}

impl Flags {
    /// A guest with default settings.
    pub(crate) fn guest(&self, nodes: usize, cpus: usize, memory_mib: u64) -> Spanvm {
        Spanvm {
            program: self.spanvm.clone(),
            image: self.image.clone(),
            nodes,
            cpus,
            memory_mib,
            node_memory_mib: None,
            pin_cores: None,
            added_round_trip_us: 0,
            allow_hub: true,
            protect: true,
            is_durable: false,
            disk: None,
            crash: None,
            timeout: self.timeout(),
        }
    }

    /// Has `measure` record each run, with a seed of its own, in a scratch folder, and reports them all.
    pub(crate) fn repeat(
        &self,
        mut measure: impl FnMut(u64, &Path, &mut Runs) -> Result<()>,
    ) -> Result<Figures> {
        let (mut figures, mut runs) = (Figures::announce(self.seed, self.runs), Runs::default());
        let mut seeds = (0..self.runs).map(|run| self.seed.wrapping_add(run.into()));
        in_scratch_folder(|folder| seeds.try_for_each(|seed| measure(seed, folder, &mut runs)))?;
        runs.report(&mut figures);
        Ok(figures)
    }

    pub(crate) fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout)
    }
}
