//! Where a job's time went, from what `spanvm status` said about once a second while it ran.

mod phases;
mod table;

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::Deserialize;

pub use table::Form;

type Totals = BTreeMap<String, u64>;

/// What the benchmark reads of `spanvm status --json`.
#[derive(Debug, Deserialize)]
pub struct Status {
    nodes: Vec<NodeStatus>,
}

#[derive(Debug, Deserialize)]
struct NodeStatus {
    id: u64,
    pid: u32,
    dials: Option<Dials>,
}

#[derive(Debug, Deserialize)]
struct Dials {
    counts: Totals,
    vcpu_nanos: Totals,
    #[serde(default)]
    accounts: BTreeMap<String, Account>,
}

#[derive(Debug, Deserialize)]
struct Account {
    memory_nanos: Totals,
}

/// What one node did in some time, or several.
#[derive(Clone, Debug, Default)]
struct Work {
    instructions: f64,
    far_lines: f64,
    sent_bytes: f64,
    /// The host's CPU time. Nearly all of that in its kernel goes to sending and receiving.
    user_s: f64,
    system_s: f64,
    /// The vCPUs' time, by what they did or waited for.
    vcpu_s: BTreeMap<String, f64>,
}

/// The time between two samples.
#[derive(Debug)]
struct Step {
    seconds: f64,
    /// Nodes are numbered in the order in which they were first seen.
    nodes: BTreeMap<usize, Work>,
}

/// The samples of one run.
#[derive(Debug, Default)]
pub struct Timeline {
    steps: Vec<Step>,
    /// Each node's identity, and its totals when it last answered.
    totals: Vec<(u64, Work)>,
    sampled_at_s: Option<f64>,
}

impl Timeline {
    /// Adds what the nodes said so many seconds into the job. `cpu_s` gives a process's user and system time.
    pub fn add(&mut self, at_s: f64, status: &Status, cpu_s: impl Fn(u32) -> [f64; 2]) {
        let mut nodes = BTreeMap::new();
        for NodeStatus { id, pid, dials } in &status.nodes {
            let Some(total) = dials.as_ref().map(|dials| Work::new(dials, cpu_s(*pid))) else { continue };
            match self.totals.iter().position(|(known, _)| known == id) {
                Some(node) => {
                    nodes.insert(node, total.since(&self.totals[node].1));
                    self.totals[node].1 = total;
                }
                None => self.totals.push((*id, total)),
            }
        }
        match self.sampled_at_s {
            Some(_) if nodes.is_empty() => return,
            Some(before) => self.steps.push(Step { seconds: at_s - before, nodes }),
            None => {}
        }
        self.sampled_at_s = Some(at_s);
    }

    /// The largest part of the instructions that one node ran. It is NaN if the job was too short to be sampled.
    pub fn busiest_node_share(&self) -> f64 {
        let most = by_node(&self.steps).values().map(|work| work.instructions).fold(0.0, f64::max);
        most / sum(&self.steps).instructions
    }

    /// The table of where the time went.
    pub fn table(&self, form: Form) -> String {
        table::write(&self.steps, self.busiest_node_share(), form)
    }
}

impl Work {
    fn new(Dials { counts, vcpu_nanos, accounts }: &Dials, [user_s, system_s]: [f64; 2]) -> Self {
        let count = |name: &str| counts.get(name).copied().unwrap_or(0) as f64;
        let waits = || accounts.values().flat_map(|account| &account.memory_nanos);
        let is_divided = |doing: &str| doing == "page" && !accounts.is_empty();
        let mut vcpu_s = BTreeMap::new();
        for (doing, &nanos) in vcpu_nanos.iter().filter(|(doing, _)| !is_divided(doing)).chain(waits()) {
            *vcpu_s.entry(doing.clone()).or_default() += nanos as f64 / 1e9;
        }
        Self {
            instructions: count("instructions"),
            far_lines: count("line_requests"),
            sent_bytes: count("urgent_bytes") + count("pages_bytes") + count("bulk_bytes"),
            user_s,
            system_s,
            vcpu_s,
        }
    }

    fn since(&self, earlier: &Self) -> Self {
        let mut change = self.clone();
        change.merge(earlier, |now, then| (now - then).max(0.0));
        change
    }

    fn merge(&mut self, other: &Self, operation: impl Fn(f64, f64) -> f64) {
        let merge = |own: &mut f64, other: f64| *own = operation(*own, other);
        merge(&mut self.instructions, other.instructions);
        merge(&mut self.far_lines, other.far_lines);
        merge(&mut self.sent_bytes, other.sent_bytes);
        merge(&mut self.user_s, other.user_s);
        merge(&mut self.system_s, other.system_s);
        for (doing, &seconds) in &other.vcpu_s {
            merge(self.vcpu_s.entry(doing.clone()).or_default(), seconds);
        }
    }

    /// The time in which vCPUs did this.
    fn seconds(&self, doing: &str) -> f64 {
        self.vcpu_s.get(doing).copied().unwrap_or(0.0)
    }

    fn all_seconds(&self) -> f64 {
        self.vcpu_s.values().sum()
    }

    /// The time in which vCPUs had work, whether or not they could get on with it.
    fn active_seconds(&self) -> f64 {
        self.all_seconds() - self.seconds("idle")
    }
}

impl AddAssign<&Self> for Work {
    fn add_assign(&mut self, other: &Self) {
        self.merge(other, |own, other| own + other);
    }
}

fn seconds(steps: &[Step]) -> f64 {
    steps.iter().fold(0.0, |sum, step| sum + step.seconds)
}

fn sum(steps: &[Step]) -> Work {
    let mut sum = Work::default();
    steps.iter().flat_map(|step| step.nodes.values()).for_each(|work| sum += work);
    sum
}

fn by_node(steps: &[Step]) -> BTreeMap<usize, Work> {
    let mut sums = BTreeMap::<_, Work>::new();
    steps
        .iter()
        .flat_map(|step| &step.nodes)
        .for_each(|(&node, work)| *sums.entry(node).or_default() += work);
    sums
}
