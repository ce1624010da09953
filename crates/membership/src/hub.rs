//! The hub: a member that is home to nothing, so that all of its memory is a cache.
//!
//! vCPUs that share much are gathered on one node. That node's own slabs are no likelier to be in use than any
//! others, and writing them in place takes a page of undo each. So where memory is short, but not so short that the
//! other members cannot take its share, one member keeps no slabs and no parity.

use spanvm_units::NodeId;

use crate::placement::MIN_PROTECTED_MEMBERS;
use crate::stripes::MAX_STRIPE_WIDTH;
use crate::view::{Member, Shape};

/// Chooses the hub, if there should be one: a member that has no slab already, or else `preferred`.
pub(crate) fn choose(
    shape: Shape,
    members: &[Member],
    homes: &[NodeId],
    preferred: NodeId,
) -> Option<NodeId> {
    let ids = || members.iter().map(|member| member.id);
    let hub = ids().find(|id| !homes.contains(id)).or_else(|| ids().find(|&id| id == preferred));
    hub.or_else(|| ids().next()).filter(|_| is_worthwhile(shape, members))
}

/// The hub must gain half as much room again, and the others keep half of theirs.
fn is_worthwhile(shape: Shape, members: &[Member]) -> bool {
    let budget = members.iter().map(|member| i64::from(member.budget_pages)).min().unwrap_or(0);
    let spare_among = |nodes: usize| {
        let share = i64::from(shape.ram_pages) / nodes as i64;
        let parity = if shape.protect { share / MAX_STRIPE_WIDTH.min(nodes - 1) as i64 } else { 0 };
        budget - share - parity - 2 * i64::from(shape.slab_pages)
    };
    members.len() > MIN_PROTECTED_MEMBERS && {
        let (even, with_hub) = (spare_among(members.len()), spare_among(members.len() - 1));
        2 * budget >= 3 * even && with_hub >= (even / 2).max(shape.reserve_pages().into())
    }
}

/// The members that keep slabs and parity.
pub(crate) fn keepers(members: &[Member], hub: Option<NodeId>) -> Vec<Member> {
    members.iter().filter(|member| Some(member.id) != hub).copied().collect()
}
