//! The hub: a member that is home to nothing, so that all of its memory is a cache.
//!
//! vCPUs that share much are gathered on one node. That node's own slabs are no likelier to be in use than any
//! others, and writing them in place takes a page of undo each. So where memory is short, but not so short that the
//! other members cannot take its share, one member keeps no slabs and no parity.

use std::collections::BTreeSet;

use spanvm_units::NodeId;

use crate::placement::MIN_PROTECTED_MEMBERS;
use crate::stripes::MAX_STRIPE_WIDTH;
use crate::view::{Member, Shape, View};

impl View {
    /// The hub, if there is one. A node that has just joined has no slabs either, but is younger.
    pub fn hub(&self) -> Option<NodeId> {
        let homes: BTreeSet<NodeId> = self.homes.iter().copied().collect();
        let without_slabs = self.members.iter().map(|member| member.id).find(|node| !homes.contains(node));
        without_slabs.filter(|_| is_worthwhile(self.shape, &self.members))
    }
}

/// The members that keep slabs and parity: all, or all but the first of the `candidates` for the hub.
pub(crate) fn keepers(
    shape: Shape,
    members: &[Member],
    mut candidates: impl Iterator<Item = NodeId>,
) -> Vec<Member> {
    let is_member = |node: &NodeId| members.iter().any(|member| member.id == *node);
    let hub = candidates.find(is_member).filter(|_| is_worthwhile(shape, members));
    members.iter().filter(|member| Some(member.id) != hub).copied().collect()
}

/// No member could cache a fifth of the guest, the hub gains half as much room again, and the rest keep half of theirs.
fn is_worthwhile(shape: Shape, members: &[Member]) -> bool {
    let budget = members.iter().map(|member| i64::from(member.budget_pages)).min().unwrap_or(0);
    let spare_among = |nodes: usize| {
        let share = i64::from(shape.ram_pages) / nodes as i64;
        let parity = if shape.protect { share / MAX_STRIPE_WIDTH.min(nodes - 1) as i64 } else { 0 };
        budget - share - parity - 2 * i64::from(shape.slab_pages)
    };
    members.len() > MIN_PROTECTED_MEMBERS && {
        let (even, with_hub) = (spare_among(members.len()), spare_among(members.len() - 1));
        5 * even < shape.ram_pages.into()
            && 2 * budget >= 3 * even
            && with_hub >= (even / 2).max(shape.reserve_pages().into())
    }
}
