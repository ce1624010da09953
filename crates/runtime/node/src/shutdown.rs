//! Whether a node that is told to stop may set about leaving, or the whole cluster is being shut down.
//!
//! Nodes that left one by one would leave two to save the whole guest, with no protection. So when several members are told to
//! stop and fewer than two would stay, none leaves, and the guest is suspended where it is. If a member cannot save its
//! share, it leaves first, and the rest try again.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use spanvm_control::{GuestState, GuestStatus, SHUTDOWN_SKEW};
use spanvm_membership::{Member, Suspension};
use spanvm_units::NodeId;

use crate::lookout;
use crate::node::Node;

/// How long a member that could not save its share has to begin leaving, before the others do.
const HEAD_START: Duration = Duration::from_secs(10);
/// The fewest members that a guest with protection can run on.
const MIN_MEMBERS: usize = 2;

/// What a node that is told to stop does next.
#[derive(PartialEq, Eq)]
pub(crate) enum Step {
    Wait,
    Suspend,
    Leave,
}

/// What one node knows of a shutdown, from its own SIGTERM on.
pub(crate) struct Shutdown {
    told_at: Instant,
    /// The other members that have said that they are told to stop. None takes that back.
    stopping: HashSet<NodeId>,
    /// The fewest members that there have been, and how the last suspension stood when they became so few.
    fewest_members: usize,
    earlier_suspension: Suspension,
    /// When a suspension was seen to fail since then.
    failed_at: Option<Instant>,
}

impl Shutdown {
    pub fn begin() -> Self {
        Self {
            told_at: Instant::now(),
            stopping: HashSet::new(),
            fewest_members: usize::MAX,
            earlier_suspension: Suspension::Unasked,
            failed_at: None,
        }
    }

    /// The same members try only once, since each try stops the guest.
    pub fn may_suspend(&self) -> bool {
        self.failed_at.is_none()
    }

    pub fn handle_status(&mut self, node: &Node, status: &GuestStatus) -> Step {
        if status.roster.assignments.len() < self.fewest_members {
            self.fewest_members = status.roster.assignments.len();
            self.earlier_suspension = status.suspension.clone();
        }
        let failed = match status.suspension {
            Suspension::Failed(_, member) if status.suspension != self.earlier_suspension => Some(member),
            _ => None,
        };
        self.failed_at = failed.map(|_| self.failed_at.unwrap_or_else(Instant::now));
        if !status.roster.protect || matches!(status.state, GuestState::Frozen | GuestState::Stopped) {
            return Step::Leave;
        }
        if !self.are_too_few_staying(node, status) {
            return if self.told_at.elapsed() < SHUTDOWN_SKEW { Step::Wait } else { Step::Leave };
        }
        match failed.zip(self.failed_at) {
            None => Step::Suspend,
            Some((member, at)) if member != node.me.id && at.elapsed() < HEAD_START => Step::Wait,
            Some(_) => Step::Leave,
        }
    }

    /// A member that does not answer counts as staying, until it is evicted.
    fn are_too_few_staying(&mut self, node: &Node, status: &GuestStatus) -> bool {
        let is_staying = |member: &&Member| {
            if !self.stopping.contains(&member.id)
                && let Ok(found) = lookout::call(node, member.address).and_then(|mut it| it.describe())
            {
                self.stopping.extend(found.is_stopping.then_some(found.member.id));
            }
            !self.stopping.contains(&member.id)
        };
        let others = Vec::from_iter(status.roster.members().filter(|member| member.id != node.me.id));
        let staying = others.iter().copied().filter(is_staying).take(MIN_MEMBERS).count();
        staying < MIN_MEMBERS.min(others.len())
    }
}
