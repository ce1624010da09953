//! Which losses the last commit would survive.

use std::collections::BTreeMap;

use spanvm_units::{
    Epoch, MIN_COPIES, MIN_MEMBERS_FOR_TWO_LOSSES, MIN_PROTECTED_MEMBERS, NodeId, SlabId, Stripe,
};

use super::Ledger;
use crate::event::Gate;

impl Ledger {
    /// Whether the guest would survive the loss of any one member.
    pub fn is_protected(&self) -> bool {
        self.is_memory_protected() && self.planner.good_copies(&self.replicas.current) >= MIN_COPIES
    }

    /// Whether all but its disks would.
    ///
    /// A planned view never drops a node with the last commit's checkpoints, so only a failover exposes them.
    /// Until a commit with three members, the log may have too few voters.
    pub fn is_memory_protected(&self) -> bool {
        let is_covered = || {
            self.is_redundant() && self.view.covers_all(self.stripes_relied_on())
                || self.spare_parities(&[]) > Some(0)
        };
        !self.commits.exposed && self.can_fail_over() && is_covered()
    }

    /// Whether a needless eviction would cost only time: both parities are whole, no move or suspension is under way, and no disk is bad.
    pub fn can_afford_false_eviction(&self) -> bool {
        let is_busy = self.unsettled || self.quiescing || self.view.is_held() || self.replicas.is_refilling;
        let has_both = self.is_protected() && self.spare_parities(&[]) >= Some(2);
        has_both && !is_busy && self.planner.bad_disks.is_empty()
    }

    /// Whether committed output may leave, which it may while the guest [is protected](Self::is_protected).
    ///
    /// Only two members speak unprotected, since they can never fail over.
    pub fn gate(&self) -> Gate {
        let view = &self.view;
        let is_a_pair = view.members.len().min(self.commits.view.members.len()) < MIN_PROTECTED_MEMBERS;
        let good_disks = view.members.iter().filter(|member| !self.planner.bad_disks.contains(&member.id));
        if view.shape.tolerance.unprotected_output || is_a_pair || self.is_protected() {
            Gate::Open
        } else if self.commits.exposed {
            Gate::AwaitsCommit
        } else if !self.commits.whole {
            Gate::AwaitsRepair
        } else if !self.is_memory_protected() {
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
        if self.is_protected() { 1 + usize::from(has_two) } else { 0 }
    }

    /// A guest with one parity is not meant to outlive a loss in the repair of another, and so never tries to.
    fn can_fail_over(&self) -> bool {
        let is_ready = match self.view.shape.tolerance.second_parity {
            None => !self.commits.exposed && self.is_redundant(),
            Some(_) => self.commits.epoch > Epoch(0),
        };
        is_ready && self.commits.view.members.len() >= MIN_PROTECTED_MEMBERS
    }

    /// All but those of a move, which a failover gives up.
    pub(super) fn stripes_relied_on(&self) -> impl Iterator<Item = &Stripe> {
        let first_new = self.planner.moving.as_ref().map(|moving| moving.first_new_stripe);
        self.view.stripes.iter().filter(move |stripe| first_new.is_none_or(|first| stripe.id < first))
    }

    /// The fewest complete parities that any slab would have left once the `lost` members' slabs had taken theirs, unless one finds none.
    pub(super) fn spare_parities(&self, lost: &[NodeId]) -> Option<usize> {
        let (view, is_whole) = (&self.view, self.commits.whole);
        let count_left = |holder: NodeId| isize::from(!lost.contains(&holder));
        let count_lost = |slabs: &[SlabId]| {
            slabs.iter().filter(|slab| lost.contains(&view.homes[slab.index()])).count() as isize
        };
        let mut spare = Vec::from_iter(view.homes.iter().map(|&home| count_left(home) - 1));
        let mut cover = |slabs: &[SlabId], parities: isize| {
            let left = parities - count_lost(slabs);
            slabs.iter().for_each(|slab| spare[slab.index()] = left);
        };
        for stripe in self.stripes_relied_on().filter(|stripe| stripe.seeded || is_whole) {
            cover(&stripe.slabs, stripe.holders().map(count_left).sum());
        }
        // A parity that is becoming a slab is not spare, and is lost along with that slab.
        let mut degraded = BTreeMap::new();
        for parity in self.degraded() {
            *degraded.entry(&parity.slabs).or_default() += count_left(parity.holder);
        }
        degraded.into_iter().for_each(|(slabs, parities)| cover(slabs, parities));
        spare.into_iter().min()?.try_into().ok()
    }

    /// Whether the guest can go on without some members. One that came after the last commit has no memory yet.
    pub fn can_spare(&self, lost: &[NodeId]) -> bool {
        let is_left = |node| !lost.contains(&node) && self.view.member(node).is_some();
        let leaves_a_copy =
            self.replicas.current.iter().any(|replica| replica.seeded && is_left(replica.node));
        let is_newcomer =
            !self.commits.exposed && matches!(lost, &[node] if self.commits.view.member(node).is_none());
        let leaves_the_commit = || {
            self.can_fail_over()
                && 2 * lost.len() < self.view.members.len()
                && self.spare_parities(lost).is_some()
                && self.commits.has_checkpoints_on(is_left)
        };
        (1..=self.view.shape.tolerance.losses()).contains(&lost.len())
            && lost.iter().all(|&node| self.view.member(node).is_some())
            && leaves_a_copy
            && (is_newcomer || leaves_the_commit())
    }

    /// Whether every stripe is complete, and nothing is being rebuilt.
    pub(super) fn is_redundant(&self) -> bool {
        let view = &self.view;
        self.commits.whole
            || (self.stripes_relied_on().all(|stripe| stripe.seeded)
                && view.inheritances.iter().all(|inheritance| inheritance.from.slabs.len() == 1))
    }
}
