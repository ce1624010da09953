//! The ranges of RAM that a guest is shown, each with its NUMA node.
//!
//! While it boots, one thread of Linux reads two pages of records for every 2 MiB of each node, to learn whether the node has a gap.
//! It stops at the first, and a gap costs it next to nothing afterwards. So a large node begins with a small bank, which lies
//! just below the end of the node before it.

use std::ops::Range;

use super::NumaNode;

/// Linux keeps a huge page within one node.
const SMALL_BANK_BYTES: u64 = 2 << 20;
/// A smaller node is soon read.
const LEAST_NODE_BYTES: u64 = 4 << 30;
/// Linux has room for 512 banks.
const MOST_NODES: usize = 128;

/// A NUMA node's number, and guest-physical addresses.
pub(super) type Bank = (u32, Range<u64>);

/// One bank for each node that has RAM, in order.
pub(super) fn whole(numa: &[NumaNode]) -> Vec<Bank> {
    (0..)
        .zip(numa)
        .filter(|(_, node)| !node.ram.is_empty())
        .map(|(id, node)| (id, node.ram.clone()))
        .collect()
}

/// The same addresses, with a gap near the start of each large node but the first.
pub(super) fn with_gaps(numa: &[NumaNode]) -> Vec<Bank> {
    let is_large = |ram: &Range<u64>| ram.end - ram.start >= LEAST_NODE_BYTES && numa.len() <= MOST_NODES;
    let mut banks: Vec<Bank> = Vec::new();
    for (id, ram) in whole(numa) {
        if let Some((id_before, before)) = banks.pop_if(|(_, before)| is_large(before) && is_large(&ram)) {
            let end = (before.end / SMALL_BANK_BYTES - 1) * SMALL_BANK_BYTES;
            let start = end - SMALL_BANK_BYTES;
            banks.extend([(id_before, before.start..start), (id, start..end), (id_before, end..before.end)]);
        }
        banks.push((id, ram));
    }
    banks
}
