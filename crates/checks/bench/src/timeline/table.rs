//! A timeline in words: a row for each phase. docs/benchmarks.md explains the columns.

use clap::ValueEnum;

use super::{Step, Work, by_node, phases, seconds, sum};
use crate::figures::median;

/// A node is at work while so many of its vCPUs are. The guest's own chores take less.
const LEAST_ACTIVE_VCPUS: f64 = 0.6;

/// How much a table says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Form {
    /// Up to 30 phases, with their traffic and every wait
    Full,
    /// At most 1,700 characters, so that a run's report fits in 2,000
    Short,
}

/// When the nodes that worked in a phase had finished it.
struct Finish {
    nodes: usize,
    /// The steps until half, 90% and all of them had.
    steps: [usize; 3],
    last_node: usize,
}

pub(super) fn write(steps: &[Step], busiest_node_share: f64, form: Form) -> String {
    if steps.is_empty() {
        return String::new();
    }
    let (most_phases, head) = match form {
        Form::Full => (30, " Mline/s  MB/s"),
        Form::Short => (12, ""),
    };
    let mut table =
        format!("from    G MIPS  n half 90% last usr+sys{head} vCPUs to the 90%, in % | last node\n");
    for phase in phases::find(steps, most_phases) {
        table += &row(seconds(&steps[..phase.start]), &steps[phase], form);
    }
    let (all, whole_s) = (sum(steps), seconds(steps));
    table
        + &format!(
            "all: {whole_s:.0} s, {:.0} G, {:.1}+{:.1} cores; {}; {:.0} s with no wait or idling; busiest node {busiest_node_share:.2}\n",
            all.instructions / 1e9,
            all.user_s / whole_s,
            all.system_s / whole_s,
            shares(&all, 8),
            whole_s * all.seconds("running") / all.all_seconds(),
        )
}

fn row(from_s: f64, steps: &[Step], form: Form) -> String {
    let (finish, instructions) = (Finish::of(steps), sum(steps).instructions);
    let [half_s, most_s, last_s] = finish.steps.map(|count| seconds(&steps[..count]));
    let work = sum(&steps[..finish.steps[1]]);
    let (traffic, most_shares) = match form {
        Form::Full => {
            (format!(" {:7.2} {:5.0}", work.far_lines / most_s / 1e6, work.sent_bytes / most_s / 1e6), 9)
        }
        Form::Short => (String::new(), 4),
    };
    format!(
        "{from_s:4.0} {:4.0} {:4.0} {:2} {half_s:4.0} {most_s:3.0} {last_s:4.0} {:>7}{traffic} {}{}\n",
        instructions / 1e9,
        instructions / seconds(steps) / 1e6,
        finish.nodes,
        format!("{:.0}+{:.0}", work.user_s / most_s, work.system_s / most_s),
        shares(&work, most_shares),
        finish.explain(steps, most_shares / 4),
    )
}

impl Finish {
    fn of(steps: &[Step]) -> Self {
        let is_at_work = |step: &Step, node| {
            step.nodes
                .get(&node)
                .is_some_and(|work| work.active_seconds() >= LEAST_ACTIVE_VCPUS * step.seconds)
        };
        let end = |node| Some((steps.iter().rposition(|step| is_at_work(step, node))? + 1, node));
        let mut ends = Vec::from_iter(by_node(steps).into_keys().filter_map(end));
        ends.sort_unstable();
        let until = |percent: usize| {
            ends.get((ends.len() * percent).div_ceil(100).saturating_sub(1)).map_or(steps.len(), |end| end.0)
        };
        Self {
            nodes: ends.len(),
            steps: [50, 90, 100].map(until),
            last_node: ends.last().map_or(0, |end| end.1),
        }
    }

    /// The last node, its instructions over the median node's, and what it did in the tail, if there was one.
    fn explain(&self, steps: &[Step], most_shares: usize) -> String {
        let Some(mut tail) = by_node(&steps[self.steps[1]..self.steps[2]]).remove(&self.last_node) else {
            return String::new();
        };
        tail.vcpu_s.remove("idle");
        let nodes = by_node(steps);
        let usual = median(nodes.values().map(|work| work.instructions));
        let load = (nodes[&self.last_node].instructions / usual).min(99.0);
        format!(" | {} x{load:.1} {}", self.last_node, shares(&tail, most_shares))
    }
}

/// The largest parts of the vCPUs' time.
fn shares(work: &Work, most: usize) -> String {
    let mut shares =
        Vec::from_iter(work.vcpu_s.iter().map(|(doing, s)| (100.0 * s / work.all_seconds(), doing)));
    shares.sort_by(|a, b| b.0.total_cmp(&a.0));
    let shown = shares.into_iter().take(most).filter(|&(percent, _)| percent >= 1.0);
    Vec::from_iter(shown.map(|(percent, doing)| format!("{doing} {percent:.0}"))).join(" ")
}
