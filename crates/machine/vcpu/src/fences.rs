//! Remote fences in progress on a node.
//!
//! A fence costs one message to each node that runs a target, and one acknowledgment. A vCPU waits for its
//! fence, so it has one at most, and its id names the fence. The sender's node counts its own targets and
//! the other nodes; each other node counts its targets.

use std::num::NonZeroUsize;

use rustc_hash::FxHashMap;
use spanvm_units::VcpuId;

/// How many acknowledgments each fence still needs on this node.
#[derive(Debug, Default)]
pub struct Fences {
    due: FxHashMap<VcpuId, usize>,
}

impl Fences {
    /// Starts to count. Returns false if the sender has a fence in progress already.
    #[must_use]
    pub fn begin(&mut self, sender: VcpuId, acknowledgments: NonZeroUsize) -> bool {
        let is_first = !self.due.contains_key(&sender);
        self.due.entry(sender).or_insert(acknowledgments.get());
        is_first
    }

    /// Counts one acknowledgment, and says whether it was the last. `None` if there is no such fence.
    pub fn handle_acknowledgment(&mut self, sender: VcpuId) -> Option<bool> {
        let due = self.due.get_mut(&sender)?;
        *due -= 1;
        Some(*due == 0 && self.due.remove(&sender).is_some())
    }
}
