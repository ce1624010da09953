//! `spanvm-bench assemble`: the main job, on spanvm and on QEMU, turn about.
//!
//! Each job first runs on QEMU with RAM to spare. That run is not timed. Its peak sets the guest's RAM for the
//! rest, and its contigs are one more sample of how much right answers differ. QEMU is timed only for the
//! figures that compare with it.
//!
//! A run that is out of time, or that spills where it may not, fails by itself, and the others go on.

pub mod evidence;
mod options;
mod report;
mod trial;

use std::path::Path;

use anyhow::Result;

use crate::figures::Figures;
use crate::process::TimedOut;
use crate::workload::Sample;
use crate::{in_scratch_folder, name_of};
pub use options::{Figure, Options};
use trial::Trial;

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    options.check()?;
    in_scratch_folder(|folder| measure(options, folder))
}

fn measure(options: &Options, folder: &Path) -> Result<Figures> {
    let seed = options.flags.seed;
    let mut figures = Figures::announce(seed, options.flags.runs);
    let bases = options.part.bases();
    let sample = Sample::of(options.part.genome, bases, seed, folder)?;
    figures.set("genome", name_of(options.part.genome));
    figures.set("short", options.part.short);
    figures.set("length", bases);
    figures.set("nodes", options.nodes);
    figures.set("cpus", options.cpus);
    figures.set("added_round_trip_us", options.add_round_trip);
    figures.set("protected", options.main_setup() == options::Setup::Protected);
    figures.set("only", options.only.map(name_of));
    for &workload in options.jobs.iter().filter(|&&job| !options.figures(job).is_empty()) {
        let mut trial = Trial::new(options, workload, &sample, folder);
        match trial.run(&mut figures) {
            Err(error) if error.is::<TimedOut>() => figures.fail(format!("{workload} timed out on QEMU")),
            outcome => outcome?,
        }
        trial.report(&mut figures);
    }
    Ok(figures)
}
