//! The hub: a member that is home to nothing, so that all of its memory is a cache.
//!
//! vCPUs that share much are gathered on one node. That node's own slabs are no likelier to be in use than any
//! others, and writing them in place takes a page of undo each. So where memory is short, but not so short that the
//! other members cannot take its share, one member keeps no slabs and no parity.
//!
//! After a loss the hub stays one for as long as the others have room at all. Otherwise it would get all of the new
//! parity, being the emptiest, and lose most of its cache until a new node has come.

use std::collections::BTreeSet;

use spanvm_units::{
    MAX_STRIPE_WIDTH, MIN_MEMBERS_FOR_TWO_LOSSES, MIN_PROTECTED_MEMBERS, Member, NodeId, Shape, View,
};

/// The hub, if there is one. A node that has just joined has no slabs either, but is younger.
pub fn hub_of(view: &View) -> Option<NodeId> {
    let homes: BTreeSet<NodeId> = view.homes.iter().copied().collect();
    let without_slabs = view.members.iter().map(|member| member.id).find(|node| !homes.contains(node));
    let has_nothing = |node: &NodeId| view.stripes.iter().all(|stripe| stripe.holder != *node);
    without_slabs.filter(|node| {
        is_worthwhile(view.shape, &view.members)
            || has_nothing(node) && is_worth_keeping(view.shape, &view.members)
    })
}

/// The members that keep slabs and parity: all, or all but the first of the `candidates` for the hub.
pub(crate) fn storage_nodes(
    shape: Shape,
    members: &[Member],
    mut candidates: impl Iterator<Item = NodeId>,
) -> Vec<Member> {
    let is_member = |node: &NodeId| members.iter().any(|member| member.id == *node);
    let hub = candidates.find(is_member).filter(|_| is_worthwhile(shape, members));
    members.iter().filter(|member| Some(member.id) != hub).copied().collect()
}

/// The members that take new parity after a loss.
pub(crate) fn storage_nodes_after_loss(shape: Shape, members: &[Member], hub: Option<NodeId>) -> Vec<Member> {
    let hub = hub.filter(|_| is_worth_keeping(shape, members));
    members.iter().filter(|member| Some(member.id) != hub).copied().collect()
}

/// A hub is worth keeping, and the rest keep half of their room.
fn is_worthwhile(shape: Shape, members: &[Member]) -> bool {
    let spare_among = |nodes| spare_pages(shape, members, nodes);
    is_worth_keeping(shape, members) && spare_among(members.len() - 1) >= spare_among(members.len()) / 2
}

/// No member could cache a fifth of the guest, the hub gains half as much room again, and the rest keep their reserve.
fn is_worth_keeping(shape: Shape, members: &[Member]) -> bool {
    shape.allows_hub && members.len() > MIN_PROTECTED_MEMBERS && {
        let even = spare_pages(shape, members, members.len());
        5 * even < shape.ram_pages.into()
            && 2 * least_budget_pages(members) >= 3 * even
            && spare_pages(shape, members, members.len() - 1) >= least_spare_pages(shape, members)
    }
}

/// A hub must not cost the guest its second parity, which needs a full eighth of working room unless it is on the disks of five members.
fn least_spare_pages(shape: Shape, members: &[Member]) -> i64 {
    let working_pages = least_budget_pages(members) / 8 + 2 * i64::from(shape.slab_pages);
    let may_spill = shape.tolerance.logs_parity() && members.len() > MIN_MEMBERS_FOR_TWO_LOSSES;
    i64::from(shape.reserve_pages())
        + if shape.tolerance.losses() > 1 && !may_spill { working_pages } else { 0 }
}

/// The least that a member has to spare, if so many of them keep the slabs and parity.
fn spare_pages(shape: Shape, members: &[Member], storage_nodes: usize) -> i64 {
    let share = i64::from(shape.ram_pages) / storage_nodes as i64;
    let parities = shape.tolerance.losses();
    let width = MAX_STRIPE_WIDTH.min(storage_nodes - parities) as i64;
    let in_ram = parities - usize::from(shape.tolerance.logs_parity());
    let parity = if shape.protect { share * in_ram as i64 / width } else { 0 };
    least_budget_pages(members) - share - parity - 2 * i64::from(shape.slab_pages)
}

fn least_budget_pages(members: &[Member]) -> i64 {
    members.iter().map(|member| i64::from(member.budget_pages)).min().unwrap_or(0)
}
