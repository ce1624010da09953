//! What a node can say about itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, ViewId};

/// One node's account of the guest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The state of the cluster, as this node sees it.
    pub membership: spanvm_membership::Status,
    /// The last time that this node had to undo work.
    pub rollback: Option<Rollback>,
    /// What this node has done.
    pub counters: Counters,
}

/// Work that was undone, and done again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    /// The view that began with it.
    pub view: ViewId,
    /// The commit that the guest went back to.
    pub epoch: Epoch,
    /// How long the guest had run since that epoch was cut.
    pub work_lost: Duration,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Guest instructions, including any that were undone.
    pub instructions: u64,
    /// Requests for a page that had to wait for another node.
    pub misses: u64,
    /// Epochs that were cut.
    pub epochs: u64,
    /// The most pages that the node has held in RAM.
    pub peak_ram_pages: u64,
    /// The most pages that it has held on disk, for want of RAM.
    pub peak_spilled_pages: u64,
}
