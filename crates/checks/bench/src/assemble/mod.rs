//! `spanvm-bench assemble`: the main job, on spanvm and on QEMU, turn about.
//!
//! Each job first runs on QEMU with RAM to spare. That run is not timed. Its peak sets the guest's RAM for the
//! rest, and its contigs are one more sample of how much right answers differ. QEMU is timed only for the
//! figures that compare with it.

pub mod evidence;
mod options;
mod trial;

use std::path::Path;

use anyhow::Result;

use crate::figures::Figures;
use crate::in_scratch_folder;
use crate::workload::Sample;
pub use options::{Figure, Options};
use trial::Trial;

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    in_scratch_folder(|folder| measure(options, folder))
}

fn measure(options: &Options, folder: &Path) -> Result<Figures> {
    let seed = options.flags.seed;
    let mut figures = Figures::announce(seed, options.flags.runs);
    let bases = options.flags.part.bases();
    let sample = Sample::new(bases, seed, folder)?;
    figures.set("short", options.flags.part.short);
    figures.set("length", bases);
    figures.set("nodes", options.nodes);
    figures.set("cpus", options.cpus);
    figures.set("added_round_trip_us", options.add_round_trip);
    figures.set("protected", options.main_setup() == options::Setup::Protected);
    for &workload in &options.jobs {
        let mut trial = Trial::calibrate(options, workload, &sample, folder)?;
        for round in 0..options.flags.runs {
            trial.run_round(seed.wrapping_add(round.into()))?;
        }
        trial.check_against_qemu(&mut figures)?;
        trial.report(&mut figures);
    }
    Ok(figures)
}
