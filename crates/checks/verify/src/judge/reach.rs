//! Which of the hypervisor's paths a run took, by the nodes' own account.
//!
//! Nodes choose for themselves where vCPUs run and how pages move, so a run can keep every promise and prove little.
//! A scenario that is meant for some paths fails if it has not reached them.

use std::collections::BTreeMap;
use std::fmt;

use super::{Episode, Evidence, Ruling, episodes, operation::statuses};
use crate::fault::Kind::{FaultInRebuild, SecondFault};
use crate::history::Status;

/// The counts that tell of a path of their own.
const COUNTS: &[&str] = &[
    "gatherings",
    "delegations",
    "time_slices",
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
    "scout_findings",
];

/// How often each path was taken. Beside the nodes' counts, it has the faults that struck soon after `status` showed
/// the vCPUs `spread` or `gathered`, and a `hub`, and the second faults that found the guest `unprotected`.
#[derive(Debug, Clone, Default)]
pub struct Reach(BTreeMap<&'static str, u64>);

impl Reach {
    pub(super) fn of(evidence: &Evidence) -> Self {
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
        let count = episodes(evidence).filter(has_struck_unprotected).count();
        reach.add("unprotected", count as u64);
        reach
    }

    /// Adds another run's.
    pub fn extend(&mut self, other: &Self) {
        other.0.iter().for_each(|(&path, &times)| self.add(path, times));
    }

    pub(super) fn covers(&self, paths: &[&str]) -> Ruling {
        match paths.iter().find(|&path| self.0.get(path).is_none_or(|&times| times == 0)) {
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

/// Whether the guest was still in the view of the first loss, and unprotected, some seconds after the second fault.
fn has_struck_unprotected(episode: &Episode) -> bool {
    let (before, after) = (statuses(episode.before).next_back(), statuses(episode.unhealed()).next_back());
    matches!(episode.fault.kind, SecondFault | FaultInRebuild)
        && before
            .zip(after)
            .is_some_and(|(before, after)| !after.protected && after.nodes.len() + 1 == before.nodes.len())
}

fn has_hub(status: &Status) -> bool {
    status.nodes.iter().any(|member| member.has_role("hub"))
}
