//! The flags of `spanvm-bench cpu`. With none, it is the benchmark as defined.

use std::fmt;
use std::path::PathBuf;

use clap::{Args, ValueEnum};

use crate::built_guest;
use crate::spanvm::Spanvm;
use crate::workload::Workload;

/// Which part of the benchmark to run.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these jobs
    #[arg(long = "job", value_delimiter = ',', default_value = "boot,idba,abyss,minia")]
    pub jobs: Vec<Job>,
    /// The numbers of vCPUs, and of threads. One vCPU gets the first 400 kb of the genome, and more get all of it
    #[arg(long, value_delimiter = ',', default_value = "1,20")]
    pub cpus: Vec<usize>,
    /// Use the first 400 kb with any number of vCPUs
    #[arg(long)]
    pub short: bool,
    /// Use this many bases from the start of the genome
    #[arg(long, conflicts_with = "short")]
    pub length: Option<usize>,
    /// How often each is measured
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    pub runs: u32,
    /// Leave out the host's own assemblers
    #[arg(long)]
    pub no_native: bool,
    /// Draw the reads from this seed, not a fresh one
    #[arg(long)]
    pub seed: Option<u64>,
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

/// What is timed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Job {
    /// From starting the emulator until a command runs under Linux
    Boot,
    /// `idba_ud`
    Idba,
    /// `abyss-bloom-dbg`
    Abyss,
    /// `minia`
    Minia,
}

impl Job {
    pub(super) fn assembler(self) -> Option<Workload> {
        match self {
            Self::Boot => None,
            Self::Idba => Some(Workload::Idba),
            Self::Abyss => Some(Workload::Abyss),
            Self::Minia => Some(Workload::Minia),
        }
    }
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("every job has a name").get_name())
    }
}
