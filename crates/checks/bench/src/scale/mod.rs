//! `spanvm-bench scale`: hundreds of nodes, and a guest of 1.5 TB, on one machine.

mod crowd;
mod linux;
mod loss;
mod metadata;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, ValueEnum};

use crate::figures::{Figures, median};
use crate::toy::Flags;
use crate::workload::Workload;
use crate::{built_guest, in_scratch_folder};

/// What messages per fault are compared with.
const FEW_NODES: usize = 8;

/// Which part of the benchmark to run. With no flags, it is the benchmark as defined, and needs 100 GB of RAM.
#[derive(Args, Debug)]
pub struct Options {
    /// Only these parts
    #[arg(
        long = "part",
        alias = "figure",
        value_delimiter = ',',
        default_value = "checks,pause,messages,boot,full-size,fill,metadata"
    )]
    pub parts: Vec<Part>,
    /// Use small guests, for quick work. The bars do not apply
    #[arg(long)]
    pub short: bool,
    /// The numbers of nodes. The last is the one that the figures are named for
    #[arg(long, value_delimiter = ',', default_value = "256", default_value_if("short", "true", "12"))]
    pub nodes: Vec<usize>,
    /// The nodes that Linux is booted on
    #[arg(long, default_value_t = 10, default_value_if("short", "true", "4"), value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(3..))]
    pub linux_nodes: usize,
    /// Its vCPUs
    #[arg(long, default_value_t = 384, default_value_if("short", "true", "8"))]
    pub linux_cpus: usize,
    /// Its RAM
    #[arg(long, default_value_t = 1536, default_value_if("short", "true", "16"))]
    pub linux_gib: u64,
    /// Its image
    #[arg(long, default_value_os_t = built_guest("linux"))]
    pub image: PathBuf,
    /// What it fills in `full-size` and `fill`. Linux has touched 21 GiB of 1,536 by itself
    #[arg(long, default_value_t = 40, default_value_if("short", "true", "1"))]
    pub ballast_gib: u64,
    /// A job for it to run at the end of `full-size`, with a thread for each vCPU
    #[arg(long)]
    pub job: Option<Workload>,
    /// How much memory is touched to weigh the metadata. Parity takes as much again
    #[arg(long, default_value_t = 24, default_value_if("short", "true", "1"))]
    pub touched_gib: u64,
    /// What all toy benchmarks take
    #[command(flatten)]
    pub flags: Flags,
}

/// A part of the benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Part {
    /// Litmus and interrupt checks through a kill, for `nodes`
    Checks,
    /// `pause_s`
    #[value(alias = "pause_s")]
    Pause,
    /// `message_growth`
    #[value(alias = "message_growth")]
    Messages,
    /// `full_size_boot_s`
    #[value(alias = "full_size_boot_s")]
    Boot,
    /// `full_size_pause_s` and `repair_bytes_vs_lost`
    #[value(alias = "full_size_pause_s", alias = "repair_bytes_vs_lost")]
    FullSize,
    /// `fill_vs_one_machine`
    #[value(alias = "fill_vs_one_machine")]
    Fill,
    /// `metadata_percent`
    #[value(alias = "metadata_percent")]
    Metadata,
}

/// What one run measured. Less is better.
type Measured = Vec<(&'static str, f64)>;

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    in_scratch_folder(|folder| measure(options, folder))
}

fn measure(options: &Options, folder: &Path) -> Result<Figures> {
    let (flags, mut figures) = (&options.flags, options.flags.announce());
    for &part in &options.parts {
        let sizes = match part {
            Part::Checks | Part::Pause | Part::Messages => &options.nodes[..],
            Part::Boot | Part::FullSize | Part::Fill | Part::Metadata => {
                std::slice::from_ref(&options.linux_nodes)
            }
        };
        for (at, &nodes) in sizes.iter().enumerate() {
            let run_once = |(run, seed): (usize, u64)| {
                // The first node has the devices and leads the log, so its loss is the hardest.
                let victim = seed as usize * run % nodes;
                let measured = match part {
                    Part::Checks => crowd::check_through_kill(flags, nodes, victim, seed, folder),
                    Part::Pause => crowd::time_pause(flags, nodes, victim, seed, folder),
                    Part::Messages => crowd::compare_messages(flags, [FEW_NODES, nodes], seed, folder),
                    Part::Boot => linux::boot(options, folder),
                    Part::FullSize => linux::lose_node(options, victim, seed, folder),
                    Part::Fill => linux::compare_fills(options, folder),
                    Part::Metadata => metadata::weigh_metadata(options, seed, folder),
                };
                measured.inspect(|measured| eprintln!("{measured:.2?}"))
            };
            let runs = flags.seeds().enumerate().map(run_once).collect::<Result<Vec<_>>>()?;
            let suffix = if at + 1 == sizes.len() { String::new() } else { format!("_at_{nodes}") };
            report(&runs, &suffix, &mut figures);
            if part == Part::Checks {
                figures.set("nodes", nodes);
            }
        }
    }
    Ok(figures)
}

/// A pause is a maximum. The other figures are medians, with the worst beside them.
fn report(runs: &[Measured], suffix: &str, figures: &mut Figures) {
    for (at, &(name, _)) in runs[0].iter().enumerate() {
        let values = runs.iter().map(|run| run[at].1);
        let (middle, worst) = (median(values.clone()), values.fold(f64::MIN, f64::max));
        if matches!(name, "pause_s" | "full_size_pause_s" | "false_evictions") {
            figures.measure(format!("{name}{suffix}"), worst);
            figures.measure(format!("{name}{suffix}_median"), middle);
        } else {
            figures.measure(format!("{name}{suffix}"), middle);
            figures.measure(format!("{name}{suffix}_worst"), worst);
        }
    }
}
