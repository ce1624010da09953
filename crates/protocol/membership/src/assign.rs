//! Assigning slabs, vCPUs and backups to nodes, evenly and in the same way on every member.

use std::collections::BTreeMap;

use spanvm_units::{Member, NodeId};

/// Deals items out in contiguous, even runs. The first runs are the long ones.
pub(crate) fn deal<T: Copy>(items: u32, takers: &[T]) -> Vec<T> {
    let (each, extra) = (items as usize / takers.len(), items as usize % takers.len());
    let run = |(rank, &taker)| std::iter::repeat_n(taker, each + usize::from(rank < extra));
    takers.iter().enumerate().flat_map(run).collect()
}

/// Makes each node's successor its backup.
pub(crate) fn ring(nodes: &[NodeId]) -> BTreeMap<NodeId, NodeId> {
    nodes.iter().copied().zip(nodes.iter().copied().cycle().skip(1)).collect()
}

/// Shares slabs or vCPUs evenly. Each goes to the owner of its NUMA node if it has one and can, else stays put if it can.
///
/// Spreading what was spread changes nothing, so planning comes to an end.
pub(crate) fn spread(current: &[NodeId], owners: &[NodeId], nodes: &[NodeId]) -> Vec<NodeId> {
    let (share, mut odd_ones) = (current.len() / nodes.len(), current.len() % nodes.len());
    let mut counts: BTreeMap<NodeId, usize> = nodes.iter().map(|&node| (node, 0)).collect();
    let mut claim = |node: &NodeId| {
        let count = counts.get_mut(node).filter(|count| **count < share + usize::from(odd_ones > 0))?;
        odd_ones -= usize::from(*count == share);
        *count += 1;
        Some(*node)
    };
    let mut placed: Vec<Option<NodeId>> = match owners {
        [] => vec![None; current.len()],
        _ => deal(current.len() as u32, owners).iter().map(&mut claim).collect(),
    };
    for (place, node) in placed.iter_mut().zip(current) {
        *place = place.or_else(|| claim(node));
    }
    // A node that has been refused once is full for good.
    let mut open = nodes;
    let mut anywhere = || {
        open = &open[open.iter().position(|node| claim(node).is_some()).expect("the shares add up")..];
        open[0]
    };
    placed.into_iter().map(|place| place.unwrap_or_else(&mut anywhere)).collect()
}

pub(crate) fn ids(members: &[Member]) -> Vec<NodeId> {
    members.iter().map(|member| member.id).collect()
}
