//! Which losses the last commit would survive.

use std::collections::{BTreeMap, BTreeSet};

use spanvm_units::{
    Code, Epoch, MIN_COPIES, MIN_MEMBERS_FOR_TWO_LOSSES, MIN_PROTECTED_MEMBERS, NodeId, SlabId, Stripe,
};

use super::Ledger;
use crate::event::Gate;

impl Ledger {
    /// Whether the guest would survive the loss of any one member unaided.
    pub fn is_protected(&self) -> bool {
        self.has_committed_with_three() && self.is_held_twice()
    }

    /// Whether it would at all, as a [pair](super::pair) does that is mirrored.
    fn is_held_twice(&self) -> bool {
        self.is_memory_held_twice() && self.planner.good_copies(&self.replicas.current) >= MIN_COPIES
    }

    /// Whether all but its disks are protected.
    ///
    /// Until a commit with three members, the log may have too few voters.
    pub fn is_memory_protected(&self) -> bool {
        self.has_committed_with_three() && self.is_memory_held_twice()
    }

    /// Whether the other members hold all that any one does of the last commit, but for the disks.
    ///
    /// A planned view never drops a node with the last commit's checkpoints, so only a failover exposes them.
    fn is_memory_held_twice(&self) -> bool {
        let is_covered = || {
            self.is_redundant() && self.view.covers_all(self.stripes_relied_on())
                || self.spare_parities_off(&self.planner.bad_disks, &[]) > Some(0)
        };
        !self.commits.exposed && self.can_fail_over() && is_covered()
    }

    fn has_committed_with_three(&self) -> bool {
        self.commits.view.members.len() >= MIN_PROTECTED_MEMBERS
    }

    /// Whether a needless eviction would cost only time: both parities are whole, no move or suspension is under way, and no disk is bad.
    pub fn can_afford_false_eviction(&self) -> bool {
        let is_busy = self.unsettled || self.quiescing || self.view.is_held() || self.replicas.is_refilling;
        let has_both = self.is_protected() && self.spare_parities(&[]) >= Some(2);
        has_both && !is_busy && self.planner.bad_disks.is_empty()
    }

    /// Whether committed output may leave, which it may while its state would outlive any one member.
    pub fn gate(&self) -> Gate {
        let view = &self.view;
        let good_disks = view.members.iter().filter(|member| !self.planner.bad_disks.contains(&member.id));
        if view.shape.tolerance.unprotected_output || self.is_held_twice() {
            Gate::Open
        } else if self.commits.exposed {
            Gate::AwaitsCommit
        } else if !self.commits.whole {
            Gate::AwaitsRepair
        } else if !self.is_memory_held_twice() {
            Gate::AwaitsRoom
        } else if good_disks.count() < MIN_COPIES {
            Gate::AwaitsDisk
        } else {
            Gate::AwaitsReplica
        }
    }

    /// Whether some parity is left unmade until there is more room.
    pub fn lacks_room(&self) -> bool {
        self.planner.moving.is_none() && !self.view.covers_all(&self.view.stripes)
    }

    /// How many members the last commit could lose together, if the log has voters enough.
    pub fn survives(&self) -> usize {
        let has_two = self.view.shape.tolerance.losses() == 2
            && self.commits.view.members.len() >= MIN_MEMBERS_FOR_TWO_LOSSES
            && self.planner.good_copies(&self.replicas.current) > 2
            && self.spare_parities(&[]) == Some(2);
        if self.is_held_twice() { 1 + usize::from(has_two) } else { 0 }
    }

    /// A guest with one parity is not meant to outlive a loss in the repair of another, and so never tries to.
    fn can_fail_over(&self) -> bool {
        match self.view.shape.tolerance.second_parity {
            None => !self.commits.exposed && self.is_redundant(),
            Some(_) => self.commits.epoch > Epoch(0),
        }
    }

    /// All but those of a move, which a failover gives up.
    pub(super) fn stripes_relied_on(&self) -> impl Iterator<Item = &Stripe> {
        let first_new = self.planner.moving.as_ref().map(|moving| moving.first_new_stripe);
        self.view.stripes.iter().filter(move |stripe| first_new.is_none_or(|first| stripe.id < first))
    }

    /// The fewest complete parities that any slab would have left once the `lost` members' slabs had taken theirs, unless one finds none.
    pub(super) fn spare_parities(&self, lost: &[NodeId]) -> Option<usize> {
        self.spare_parities_off(&BTreeSet::new(), lost)
    }

    /// The same, without the second parities on some members' disks. A slab's last parity must not lie on a bad one.
    fn spare_parities_off(&self, disks: &BTreeSet<NodeId>, lost: &[NodeId]) -> Option<usize> {
        let (view, is_whole) = (&self.view, self.commits.whole);
        let count_left = |holder: NodeId| isize::from(!lost.contains(&holder));
        // A stuck parity still serves a failover, but is promised to nobody.
        let count_parity = |holder: NodeId, code: Code| match code {
            Code::Weighted if lost.is_empty() && self.planner.stuck_parities.contains_key(&holder) => 0,
            Code::Weighted if disks.contains(&holder) && view.shape.tolerance.logs_parity() => 0,
            _ => count_left(holder),
        };
        let count_lost = |slabs: &[SlabId]| {
            slabs.iter().filter(|slab| lost.contains(&view.homes[slab.index()])).count() as isize
        };
        let mut spare = Vec::from_iter(view.homes.iter().map(|&home| count_left(home) - 1));
        let mut cover = |slabs: &[SlabId], parities: isize| {
            let left = parities - count_lost(slabs);
            slabs.iter().for_each(|slab| spare[slab.index()] = left);
        };
        for stripe in self.stripes_relied_on().filter(|stripe| stripe.seeded || is_whole) {
            cover(
                &stripe.slabs,
                stripe.holders().zip(Code::ALL).map(|(holder, code)| count_parity(holder, code)).sum(),
            );
        }
        // A parity that is becoming a slab is not spare, and is lost along with that slab.
        let mut degraded = BTreeMap::new();
        for parity in self.degraded() {
            *degraded.entry(&parity.slabs).or_default() += count_parity(parity.holder, parity.code);
        }
        degraded.into_iter().for_each(|(slabs, parities)| cover(slabs, parities));
        spare.into_iter().min()?.try_into().ok()
    }

    /// Whether the guest can go on without some members, and the log is known to have the voters for that.
    pub fn can_spare(&self, lost: &[NodeId]) -> bool {
        self.can_evict(lost) && (self.has_committed_with_three() || self.is_newcomer(lost))
    }

    /// The same, for a caller that has counted the voters.
    pub fn can_evict(&self, lost: &[NodeId]) -> bool {
        let is_minority = 2 * lost.len() < self.view.members.len();
        (1..=self.view.shape.tolerance.losses()).contains(&lost.len())
            && lost.iter().all(|&node| self.view.member(node).is_some())
            && self.leaves_a_copy(lost)
            && (self.is_newcomer(lost) || self.can_fail_over() && is_minority && self.leaves_the_commit(lost))
    }

    /// A member that came after the last commit has no memory yet.
    fn is_newcomer(&self, lost: &[NodeId]) -> bool {
        !self.commits.exposed && matches!(lost, &[node] if self.commits.view.member(node).is_none())
    }

    pub(super) fn leaves_a_copy(&self, lost: &[NodeId]) -> bool {
        self.replicas.current.iter().any(|replica| replica.seeded && self.is_left(replica.node, lost))
    }

    pub(super) fn leaves_the_commit(&self, lost: &[NodeId]) -> bool {
        self.spare_parities(lost).is_some()
            && self.commits.has_checkpoints_on(|node| self.is_left(node, lost))
    }

    fn is_left(&self, node: NodeId, lost: &[NodeId]) -> bool {
        !lost.contains(&node) && self.view.member(node).is_some()
    }

    /// Whether every stripe is complete, and nothing is being rebuilt.
    pub(super) fn is_redundant(&self) -> bool {
        let view = &self.view;
        self.commits.whole
            || (self.stripes_relied_on().all(|stripe| stripe.seeded)
                && view.inheritances.iter().all(|inheritance| inheritance.from.slabs.len() == 1))
    }
}
