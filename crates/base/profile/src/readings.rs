//! What a node can say at any moment, without being profiled.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, VcpuId};

use crate::{Account, Count, Doing, Tally};

/// One node's dials. Totals are since it took up its guest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readings {
    /// How long it has had the guest.
    pub uptime: Duration,
    /// Events.
    pub counts: Tally<Count>,
    /// The time of its vCPUs, in nanoseconds, from a few samples a second.
    pub vcpu_nanos: Tally<Doing>,
    /// The same for each vCPU that has run on it, with its instructions and its kinds of wait for memory.
    pub accounts: BTreeMap<VcpuId, Account>,
    /// How many vCPUs each member runs now. Gathering makes this differ from what the view says.
    pub placement: Tally<NodeId>,
    /// The guest's pages that it holds in RAM: frames, parity, copies and undo.
    pub ram_pages: u64,
    /// The most that it has held so.
    pub peak_ram_pages: u64,
    /// The pages that it holds on disk, for want of RAM.
    pub spilled_pages: u64,
    /// The most that it has held there.
    pub peak_spilled_pages: u64,
    /// How often it has granted the busiest of its home pages for writing, at most.
    pub busiest_page_transfers: u64,
    /// The same for reading.
    pub busiest_page_copies: u64,
    /// The most pages that it has yet to rebuild or to seed, before the guest is protected.
    pub rebuild_pages: u64,
    /// The sum of those over all members, at the last cut.
    pub repair_pages: u64,
    /// How long they will take, if that can be told.
    pub repair_time: Option<Duration>,
    /// For how long output has been waiting for a node or for room, without which the guest cannot be protected.
    pub room_awaited_for: Duration,
    /// How long ago the last commit was cut, which is the work that a failure would undo.
    pub checkpoint_age: Option<Duration>,
}
