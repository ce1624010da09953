//! Which of the hypervisor's paths a run took, by the nodes' own account.
//!
//! Nodes choose for themselves where vCPUs run and how pages move, so a run can keep every promise and prove little.
//! A scenario that is meant for some paths fails if it has not reached them.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use super::availability::back_at_work;
use super::{Episode, Evidence, Ruling, episodes, operation::statuses};
use crate::history::{Event, Status};

/// A second fault counts as striking at the first output if it comes no later than this.
const PROMPTLY: Duration = Duration::from_millis(150);

/// The counts that tell of a path of their own.
const COUNTS: &[&str] = &[
    "gatherings",
    "delegations",
    "time_slices",
    "turns",
    "write_backs",
    "credited_writes",
    "evictions",
    "shed_frames",
    "temporary_frames",
    "promotions",
    "prefetches",
    "runahead_pages",
    "fence_messages",
    "dedicated_polls",
    "line_requests",
    "line_recalls",
    "line_write_backs",
    "runahead_instructions",
    "chunks",
    "stale_chunks",
    "held_chunks",
    "followed_loads",
];

/// How often each path was taken. Beside the nodes' counts, it has the faults that struck soon after `status` showed
/// the vCPUs `spread`, `in_chunks` or `gathered`, and a `hub`, and the states in which second faults found the guest.
#[derive(Debug, Clone, Default)]
pub struct Reach(BTreeMap<&'static str, u64>);

impl Reach {
    pub(crate) fn of(evidence: &Evidence) -> Self {
        // A count only grows, and no member's id is used twice.
        let members = statuses(evidence.entries).flat_map(|status| &status.nodes);
        let latest: BTreeMap<_, _> =
            members.filter_map(|member| Some((member.id, member.dials.as_ref()?))).collect();
        let total = |name| latest.values().filter_map(|dials| dials.counts.get(name)).sum();
        let mut reach = Self(COUNTS.iter().map(|&name| (name, total(name))).collect());
        for status in episodes(evidence).filter_map(|episode| statuses(episode.before).next_back()) {
            reach.add(if status.is_gathered() { "gathered" } else { "spread" }, 1);
            reach.add("hub", has_hub(status).into());
        }
        for episode in episodes(evidence) {
            let mut latest = statuses(episode.before).rev();
            let pair = latest.next().zip(latest.next());
            reach
                .add("in_chunks", pair.is_some_and(|(last, earlier)| last.runs_chunks_since(earlier)).into());
        }
        for states in episodes(evidence).filter_map(|episode| second_faults_states(&episode, evidence.cpus)) {
            states.into_iter().for_each(|(state, is_so)| reach.add(state, is_so.into()));
        }
        reach
    }

    /// Adds another run's.
    pub fn extend(&mut self, other: &Self) {
        other.0.iter().for_each(|(&path, &times)| self.add(path, times));
    }

    pub(crate) fn has(&self, path: &str) -> bool {
        self.0.get(path).is_some_and(|&times| times > 0)
    }

    pub(super) fn covers(&self, paths: &[&str]) -> Ruling {
        match paths.iter().find(|path| !self.has(path)) {
            Some(path) => Err(format!("the run did not reach `{path}`, only: {self}")),
            None => Ok(()),
        }
    }

    fn add(&mut self, path: &'static str, times: u64) {
        *self.0.entry(path).or_default() += times;
    }
}

impl fmt::Display for Reach {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let taken =
            self.0.iter().filter(|&(_, &times)| times > 0).map(|(path, times)| format!("{path}={times}"));
        out.write_str(&taken.collect::<Vec<_>>().join(" "))
    }
}

/// How far the recovery had got at the episode's second fault, if it has one. With one parity that fault stops the recovery where it is,
/// so the last `status` before the healing still shows it.
fn second_faults_states(episode: &Episode, cpus: usize) -> Option<[(&'static str, bool); 5]> {
    let unhealed = episode.unhealed();
    let (until_struck, rest) =
        unhealed.split_at(unhealed.iter().position(|it| it.event == Event::SecondFault)?);
    let (before, after) = (statuses(episode.before).next_back()?, statuses(rest).next_back()?);
    let is_unprotected = !after.protected && after.nodes.len() + 1 == before.nodes.len();
    let was_in_repair = statuses(until_struck)
        .next_back()
        .is_some_and(|it| !it.protected && it.nodes.len() + 1 == before.nodes.len());
    let left = Vec::from_iter(statuses(until_struck).filter_map(Status::rebuild_bytes));
    let is_nearly_whole =
        left.last().zip(left.iter().max()).is_some_and(|(&last, &most)| is_end_of_repair(last, most));
    let since_output = back_at_work(episode, cpus).and_then(|at| rest[0].at.checked_sub(at));
    Some([
        // The view's number would not tell, since a join's last views may come between a `status` and the kill.
        ("old_view", after.nodes.len() == before.nodes.len()),
        ("unprotected", is_unprotected),
        ("end_of_seeding", is_unprotected && is_nearly_whole),
        ("lost_in_repair", was_in_repair && after.nodes.len() + 2 == before.nodes.len()),
        ("first_output", since_output.is_some_and(|time| time <= PROMPTLY)),
    ])
}

/// Whether no more than a quarter of a repair is left.
pub(crate) fn is_end_of_repair(bytes_left: u64, most_bytes: u64) -> bool {
    most_bytes > 0 && bytes_left <= most_bytes / 4
}

fn has_hub(status: &Status) -> bool {
    status.nodes.iter().any(|member| member.has_role("hub"))
}
