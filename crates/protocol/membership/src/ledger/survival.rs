//! Which losses the last commit would survive.

use spanvm_units::{MIN_COPIES, MIN_PROTECTED_MEMBERS, NodeId, Stripe};

use super::Ledger;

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
        self.can_fail_over() && self.view.covers_all(self.stripes_relied_on())
    }

    /// Whether some parity is left unmade until there is more room.
    pub fn lacks_room(&self) -> bool {
        self.planner.moving.is_none() && !self.view.covers_all(&self.view.stripes)
    }

    fn can_fail_over(&self) -> bool {
        !self.commits.exposed
            && self.commits.view.members.len() >= MIN_PROTECTED_MEMBERS
            && self.is_redundant()
    }

    /// All but those of a move, which a failover gives up.
    fn stripes_relied_on(&self) -> impl Iterator<Item = &Stripe> {
        let first_new = self.planner.moving.as_ref().map(|moving| moving.first_new_stripe);
        self.view.stripes.iter().filter(move |stripe| first_new.is_none_or(|first| stripe.id < first))
    }

    /// Whether each of a member's slabs is in one of those.
    fn covers_slabs_of(&self, node: NodeId) -> bool {
        let homes = &self.view.homes;
        let covered = self.stripes_relied_on().flat_map(|stripe| &stripe.slabs);
        covered.filter(|slab| homes[slab.index()] == node).count()
            == homes.iter().filter(|&&home| home == node).count()
    }

    /// Whether the guest can go on without a member. One that came after the last commit has no memory yet.
    pub fn can_spare(&self, node: NodeId) -> bool {
        let leaves_a_copy =
            self.replicas.current.iter().any(|replica| replica.seeded && replica.node != node);
        let is_newcomer = !self.commits.exposed && self.commits.view.member(node).is_none();
        self.view.member(node).is_some()
            && leaves_a_copy
            && (is_newcomer || self.can_fail_over() && self.covers_slabs_of(node))
    }

    /// Whether every stripe is complete, and nothing is being rebuilt.
    fn is_redundant(&self) -> bool {
        let view = &self.view;
        self.commits.whole
            || (self.stripes_relied_on().all(|stripe| stripe.seeded)
                && view.inheritances.iter().all(|inheritance| inheritance.from.slabs.len() == 1))
    }
}
