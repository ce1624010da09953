//! What a run took, according to the nodes that are members at its end.
//!
//! A node that was lost takes its totals with it.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use spanvm_control::{Activity, Description};
use spanvm_profile::{Count, Doing, Readings, Tally};
use spanvm_units::NodeId;

use crate::diagnosis::Diagnosis;
use crate::words::{bytes, duration, plural};
use crate::{Dials, Findings};

/// A shorter job is outweighed by its boot.
const LEAST_DIAGNOSED_SECONDS: f64 = 30.0;

/// The figures of a run. Its JSON form is `--summary`'s.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    seconds: f64,
    job_seconds: Option<f64>,
    /// The most of its own memory that the guest had in use, less what it only cached.
    guest_peak_bytes: Option<u64>,
    failovers: u32,
    instructions: u64,
    misses: u64,
    counts: Tally<Count>,
    vcpu_nanos: Tally<Doing>,
    busiest_page_transfers: Option<u64>,
    busiest_page_copies: Option<u64>,
    nodes: Vec<Node>,
    /// The members whose figures are missing from the sums.
    silent_nodes: Vec<NodeId>,
    diagnosis: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
struct Node {
    id: NodeId,
    #[serde(flatten)]
    dials: Dials,
}

impl Summary {
    /// For a run that took so long, with a job that did.
    pub fn new(
        whole: Duration,
        job: Option<Duration>,
        guest_peak_bytes: Option<u64>,
        members: &[Description],
        silent_nodes: Vec<NodeId>,
    ) -> Self {
        let readings = || members.iter().map(|node| &node.usage.readings);
        let counts: Tally<Count> = readings().flat_map(|readings| readings.counts.iter()).collect();
        let most = |figure: fn(&Readings) -> u64| readings().map(figure).max();
        let failovers = |node: &Description| match &node.activity {
            Activity::Member(status) => status.failovers,
            _ => 0,
        };
        Self {
            seconds: whole.as_secs_f64(),
            job_seconds: job.map(|job| job.as_secs_f64()),
            guest_peak_bytes,
            failovers: members.iter().map(failovers).max().unwrap_or(0),
            instructions: counts.get(Count::Instructions),
            misses: counts.get(Count::Misses),
            counts,
            silent_nodes,
            diagnosis: None,
            vcpu_nanos: readings().flat_map(|readings| readings.vcpu_nanos.iter()).collect(),
            busiest_page_transfers: most(|readings| readings.busiest_page_transfers),
            busiest_page_copies: most(|readings| readings.busiest_page_copies),
            nodes: members
                .iter()
                .map(|node| Node { id: node.member.id, dials: (&node.usage).into() })
                .collect(),
        }
    }

    /// Adds why a long job on several nodes was held back, if it was. `samples` can name the page or the function.
    #[must_use]
    pub fn diagnosed(self, samples: Option<&Findings>) -> Self {
        let dials = || self.nodes.iter().map(|node| &node.dials);
        let diagnosis = Diagnosis {
            instructions: dials().map(|dials| dials.counts.get(Count::Instructions)).collect(),
            vcpus: BTreeSet::from_iter(dials().flat_map(|dials| dials.accounts.keys())).len(),
            nanos: &self.vcpu_nanos,
            culprit: &|doing| samples?.culprit(doing),
        };
        let is_long = self.job_seconds >= Some(LEAST_DIAGNOSED_SECONDS);
        let is_slow = is_long && self.nodes.len() > 1 && diagnosis.hindrance().is_some();
        Self { diagnosis: is_slow.then(|| diagnosis.to_string()), ..self }
    }

    /// That one line.
    pub fn diagnosis(&self) -> Option<&str> {
        self.diagnosis.as_deref()
    }
}

/// Three lines, and a fourth if a long job on several nodes was held back.
impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = |seconds| duration(Duration::from_secs_f64(seconds));
        let failovers = match self.failovers {
            0 => "no failover".into(),
            failovers => plural(failovers as usize, "failover"),
        };
        let job = self.job_seconds.map(|seconds| format!(", {} of it in the command", time(seconds)));
        writeln!(f, "the run took {}{}, with {failovers}", time(self.seconds), job.unwrap_or_default())?;

        let peaks = || self.nodes.iter().map(|node| node.dials.peak_ram_bytes as f64);
        let (all, most) = (bytes(peaks().sum()), bytes(peaks().fold(0.0, f64::max)));
        writeln!(
            f,
            "peak memory was {}{all} over {}, and at most {most} on one{}",
            self.guest_peak_bytes
                .map(|it| format!("{} in the guest, ", bytes(it as f64)))
                .unwrap_or_default(),
            plural(self.nodes.len(), "node"),
            match self.silent_nodes.len() {
                0 => String::new(),
                count => format!("; {count} more did not answer"),
            }
        )?;

        let (busy, waited) =
            (self.vcpu_nanos.total() - self.vcpu_nanos.get(Doing::Idle), self.vcpu_nanos.get(Doing::Page));
        let share = 100.0 * waited as f64 / busy.max(1) as f64;
        write!(
            f,
            "vCPUs were busy for {}, and waited for remote memory for {share:.0}% of that",
            time(busy as f64 / 1e9)
        )?;
        self.diagnosis.iter().try_for_each(|diagnosis| write!(f, "\n{diagnosis}"))
    }
}
