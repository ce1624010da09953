//! The flags of `spanvm-bench cpu`. With none, it is the benchmark as defined.

use std::fmt;

use clap::{Args, ValueEnum};

use crate::flags::{Flags, Part};
use crate::name_of;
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
    /// Leave out the host's own assemblers
    #[arg(long)]
    pub no_native: bool,
    /// Which genome to use, and how much of it
    #[command(flatten)]
    pub part: Part,
    /// What all benchmarks of the Linux guest take
    #[command(flatten)]
    pub flags: Flags,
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
        f.pad(&name_of(*self))
    }
}
