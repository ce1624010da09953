//! `spanvm-bench size`: each figure restores one thing that a full-size job has, and `assemble` lacks.
//!
//! Every cluster is tight. A run that is out of time, or that spills, leaves its figures unknown, and the others go on.

mod options;
mod round;

use anyhow::Result;

use crate::figures::Figures;
pub use options::{Figure, Options};
use round::Round;

/// Runs the benchmark. A wrong answer is an error, and gives no figures.
pub fn run(options: &Options) -> Result<Figures> {
    let mut failures = Vec::new();
    let mut figures = options.flags.repeat(|seed, folder, runs| {
        let mut round = Round::new(options, seed, folder, runs, &mut failures);
        options.figures.iter().try_for_each(|&figure| round.measure(figure))
    })?;
    failures.into_iter().for_each(|why| figures.fail(why));
    figures.set("short", options.short);
    figures.set("length", options.length);
    figures.set("wide_mib", options.wide_mib);
    figures.set("nodes", options.nodes);
    figures.set("cpus", options.cpus);
    Ok(figures)
}
