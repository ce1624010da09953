//! Divides a job into phases, knowing nothing of its program.
//!
//! A phase begins when most vCPUs have work again, after a time in which most had none. So it has its stragglers, and the
//! lone thread that follows them. If that makes too few phases, they are also divided where their speed changes most.

use std::ops::Range;

use super::{Step, seconds, sum};

/// A division must part speeds that differ by this factor, and leave so many steps on each side.
const LEAST_CHANGE: f64 = 1.3;
const LEAST_STEPS: usize = 5;

/// At most so many phases, which together have every step.
pub(super) fn find(steps: &[Step], most: usize) -> Vec<Range<usize>> {
    let is_parallel = |step: usize| {
        let work = sum(&steps[step..=step]);
        work.active_seconds() > work.all_seconds() / 2.0
    };
    let starts = (1..steps.len()).filter(|&step| is_parallel(step) && !is_parallel(step - 1));
    let mut bounds = Vec::from_iter([0].into_iter().chain(starts).chain([steps.len()]));
    while bounds.len() - 1 > most {
        let joined_steps = |&bound: &usize| bounds[bound + 1] - bounds[bound - 1];
        bounds.remove((1..bounds.len() - 1).min_by_key(joined_steps).expect("there are two phases"));
    }
    while bounds.len() - 1 < most {
        let changes = bounds.windows(2).filter_map(|phase| {
            // The tail stays with the work whose tail it is.
            let end = (phase[0]..phase[1]).rfind(|&step| is_parallel(step)).map_or(phase[1], |last| last + 1);
            let (weight, step) = greatest_change(&steps[phase[0]..end])?;
            Some((weight, phase[0] + step))
        });
        let Some((_, step)) = changes.max_by(|a, b| a.0.total_cmp(&b.0)) else { break };
        bounds.insert(bounds.partition_point(|&bound| bound < step), step);
    }
    bounds.windows(2).map(|phase| phase[0]..phase[1]).collect()
}

/// How much of the variance of the speed's logarithm the best division explains, and the first step after it.
fn greatest_change(steps: &[Step]) -> Option<(f64, usize)> {
    let log_speed = |step: &[Step]| (sum(step).instructions / seconds(step)).ln_1p();
    let speeds = Vec::from_iter(steps.chunks(1).map(log_speed));
    let mean = |speeds: &[f64]| speeds.iter().sum::<f64>() / speeds.len() as f64;
    let changes = (LEAST_STEPS..=speeds.len().checked_sub(LEAST_STEPS)?).filter_map(|step| {
        let (before, after) = speeds.split_at(step);
        let change = (mean(before) - mean(after)).abs();
        let weight = change.powi(2) * (before.len() * after.len()) as f64 / speeds.len() as f64;
        (change >= LEAST_CHANGE.ln()).then_some((weight, step))
    });
    changes.max_by(|a, b| a.0.total_cmp(&b.0))
}
