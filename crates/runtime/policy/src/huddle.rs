//! While one thread works on a far table, the idle vCPUs *huddle* on its node.
//!
//! An idle kernel still balances its queues and runs its timers. Spread, that takes the worker's kernel pages away, and each of its
//! ticks, faults and calls then waits for them. A huddle is not a gathering: pages stay far, and the thread goes on in chunks.

use spanvm_units::{GuestTime, NodeId};

use crate::{Activity, Tally, WINDOW_TICKS};

/// A move makes each vCPU learn anew how to run ahead, which a shorter lull would not repay.
const SHORTEST_LULL: u64 = GuestTime::TICKS_PER_SECOND;
/// There is a lull while fewer vCPUs than this have work, and one node has cores for them.
const FEW_VCPUS: u64 = 2;

/// The choice, as one node works it out. Every node is given the same tallies.
#[derive(Debug, Default)]
pub struct Huddle {
    node: Option<NodeId>,
    window: Tally,
    lull: u64,
}

impl Huddle {
    /// Takes all nodes' report of an epoch in which the vCPUs used a far table. Unless they huddle, they are on `hosts`.
    pub fn handle_epoch(&mut self, tally: Tally, activities: &[Activity], hosts: &[NodeId]) {
        self.window.extend(tally);
        if self.window.elapsed < WINDOW_TICKS {
            return;
        }
        let window = std::mem::take(&mut self.window);
        let is_lull = window.active < FEW_VCPUS.saturating_mul(window.elapsed) && !window.lacks_cores();
        self.lull = if is_lull { self.lull.saturating_add(window.elapsed) } else { 0 };
        if window.lacks_cores() {
            self.node = None;
        } else if self.node.is_none() && self.lull >= SHORTEST_LULL {
            let busiest = activities.iter().max_by_key(|activity| activity.active);
            self.node = busiest.and_then(|activity| hosts.get(activity.vcpu.index())).copied();
        }
    }

    /// The node that is to have every vCPU.
    pub fn node(&self) -> Option<NodeId> {
        self.node
    }
}
