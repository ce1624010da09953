//! `spanvm-bench cpu`: one unprotected node against QEMU, turn about, and against the host's own programs.
//!
//! A *case* is one job with one number of vCPUs. Its speedup is QEMU's median time over spanvm's.

mod case;
mod options;
mod stopwatch;

use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::figures::Figures;
use crate::genome::SHORT_BASES;
use crate::in_scratch_folder;
use crate::workload::Sample;
use case::Case;
pub use options::{Job, Options};

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    in_scratch_folder(|folder| measure(options, folder))
}

fn measure(options: &Options, folder: &Path) -> Result<Figures> {
    let seed = options.flags.seed;
    let mut figures = Figures::announce(seed, options.flags.runs);
    let mut speedups = Vec::new();
    for &cpus in &options.cpus {
        let bases = options.part.bases().or((cpus == 1).then_some(SHORT_BASES));
        figures.set(format!("length_{cpus}"), bases);
        let folder = folder.join(cpus.to_string());
        fs::create_dir_all(&folder)?;
        let sample = Sample::of(options.part.genome, bases, seed, &folder)?;
        for &job in &options.jobs {
            let mut case = Case::new(options, job, cpus, &sample, &folder);
            (0..options.flags.runs).try_for_each(|_| case.run_round())?;
            case.check_against_qemu()?;
            speedups.push(case.report(&mut figures));
        }
    }
    let mean_logarithm = speedups.iter().map(|speedup| speedup.ln()).sum::<f64>() / speedups.len() as f64;
    figures.measure("speedup_vs_qemu", mean_logarithm.exp());
    figures.measure("worst_speedup_vs_qemu", speedups.into_iter().fold(f64::INFINITY, f64::min));
    Ok(figures)
}
