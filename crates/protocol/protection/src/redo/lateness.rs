//! The members whose disks hold their logs up.
//!
//! Each speaks for its own disk. It is *late* once that has failed or has finished nothing for a while, and until it has synced again.
//! One late member is *spared*: output goes on without it, and its folder is the one that a recovery may lack. Two are never spared: output
//! then waits, or the logs lapse.

use std::collections::BTreeMap;
use std::time::Duration;

use spanvm_planted::planted;
use spanvm_units::{MIN_PROTECTED_MEMBERS, NodeId, View};

use super::Point;

/// How long one step of a disk's work may take. Output may wait for 5 s in all.
const PATIENCE: Duration = Duration::from_secs(2);
/// Long enough to hear of others that have stalled at the same moment.
const HEARING: Duration = Duration::from_secs(1);
/// A log that holds no commit up is kept for longer, since a new one costs a sweep of all its columns.
const LONG_HEARING: Duration = Duration::from_secs(10);

/// How long the others may take to spare a late member, before the logs lapse.
const SPARING: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Lateness {
    now: Duration,
    /// The first commit beside a late member that the logs have yet to make durable, and its time.
    owed: Option<(Point, Duration)>,
    /// Since when this node's disk has been at one step.
    busy_since: Option<Duration>,
    /// Since when that step has been known to be overdue.
    overdue_since: Option<Duration>,
    /// How often each node has become late or has ceased to be, which is odd while it is.
    changes: BTreeMap<NodeId, u64>,
}

impl Lateness {
    /// The disk has ended its step, and has begun another if `now` is given.
    pub fn handle_step(&mut self, now: Option<Duration>) {
        (self.busy_since, self.overdue_since) = (now, None);
    }

    /// Says whether the step is overdue.
    pub fn handle_time(&mut self, now: Duration) -> bool {
        self.now = now;
        let patience = if planted("hasty-lateness") { Duration::from_millis(20) } else { PATIENCE };
        if self.busy_since.is_some_and(|since| now >= since + patience) {
            self.overdue_since.get_or_insert(now);
        }
        self.overdue_since.is_some()
    }

    /// Whether it has been overdue for so long that a lone late log is better dropped.
    pub fn is_hopeless(&self, now: Duration, holds_commits_up: bool) -> bool {
        let hearing = if holds_commits_up { HEARING } else { LONG_HEARING };
        self.overdue_since.is_some_and(|since| now >= since + hearing)
    }

    /// There is a commit beside a late member. Says whether the logs have long failed to make such a one durable.
    pub fn handle_owed(&mut self, point: Point) -> bool {
        self.owed.get_or_insert((point, self.now));
        self.long_owed().is_some()
    }

    /// The first such commit, if they have.
    pub fn long_owed(&self) -> Option<Point> {
        self.owed.filter(|&(_, since)| self.now >= since + SPARING).map(|(point, _)| point)
    }

    /// They owe nothing up to this commit.
    pub fn handle_settled(&mut self, point: Point) {
        self.owed.take_if(|(owed, _)| *owed <= point);
    }

    /// A node's threads may overtake each other with such news.
    pub fn handle_changes(&mut self, node: NodeId, changes: u64) {
        self.changes.insert(node, changes.max(self.changes_of(node)));
    }

    pub fn changes_of(&self, node: NodeId) -> u64 {
        self.changes.get(&node).copied().unwrap_or(0)
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.changes_of(node) % 2 == 1
    }

    pub fn members(&self, view: &View) -> Vec<NodeId> {
        self.changes.keys().copied().filter(|&node| self.has(node) && view.member(node).is_some()).collect()
    }

    /// Whether a node is the only late one, among members that could go on without it.
    pub fn is_alone(&self, node: NodeId, view: &View) -> bool {
        self.members(view) == [node] && view.members.len() >= MIN_PROTECTED_MEMBERS
    }
}
