//! Where the vCPUs run while a large kernel boots. Counts decide this, and nothing is tried.
//!
//! A kernel boots best gathered. But it writes a record for each page of RAM, with threads on every NUMA node at once, and one node's
//! link would carry all of that. So the vCPUs are spread while several of them [fill](crate::filler) memory, and are gathered before
//! and afterwards, until a program runs. A guest with few vCPUs and little RAM is left to [`Steering`](crate::Steering).

use serde::{Deserialize, Serialize};
use spanvm_units::NodeId;

use crate::{Placement, Tally, WINDOW_TICKS};

/// So many boot much more slowly spread, and their ticks cost much even when they are gathered.
pub(crate) const MANY_VCPUS: u64 = 64;
/// Fewer pages than this cross a link sooner than the vCPUs could move twice.
const PAGES_BEFORE_SPREADING: u64 = 8192;
const LULL_BEFORE_GATHERING: u64 = 5 * WINDOW_TICKS;
/// What a kernel with hundreds of CPUs keeps using.
const KERNELS_PAGES: u64 = 32_768;

/// What some vCPUs of a booting kernel have filled in an epoch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Fills {
    /// How many filled anything.
    pub vcpus: u64,
    /// How much they filled in all.
    pub pages: u64,
}

impl Fills {
    /// Adds those of other vCPUs.
    pub fn merge(&mut self, other: Self) {
        (self.vcpus, self.pages) =
            (self.vcpus.saturating_add(other.vcpus), self.pages.saturating_add(other.pages));
    }
}

/// The choice, as one node works it out. Every node is given the same tallies.
#[derive(Debug, Default)]
pub struct BootSteering {
    /// The node that gathers the vCPUs, for as long as this decides where they run.
    base: Option<NodeId>,
    /// What several vCPUs have filled side by side since the last lull.
    pages: u64,
    /// The most that have filled in one epoch.
    most_fillers: u64,
    lull: u64,
    is_filling: bool,
}

impl BootSteering {
    /// Takes all nodes' reports of an epoch, of a guest with so many vCPUs. Says where they are to run, if this decides that.
    pub fn handle_epoch(&mut self, tally: &Tally, fills: Fills, vcpus: u64) -> Option<Placement> {
        let Some(best) = tally.offer.filter(|_| !tally.has_booted) else {
            *self = Self::default();
            return None;
        };
        self.lull = if fills.pages > 0 { 0 } else { self.lull.saturating_add(tally.elapsed) };
        if self.lull >= LULL_BEFORE_GATHERING {
            (self.pages, self.most_fillers, self.is_filling) = Default::default();
        } else if fills.vcpus > 1 {
            self.pages = self.pages.saturating_add(fills.pages);
            // A spread kernel would be slow to start the rest of its threads.
            self.is_filling |= self.pages >= PAGES_BEFORE_SPREADING && fills.vcpus <= self.most_fillers;
            self.most_fillers = self.most_fillers.max(fills.vcpus);
        }
        if self.is_filling || tally.expects_programs && vcpus >= MANY_VCPUS {
            // The node with the devices has the first vCPU, and is the home of the kernel's code and data.
            let first =
                tally.devices_offer.filter(|it| it.cores >= best.cores && it.room_pages >= KERNELS_PAGES);
            self.base.get_or_insert(first.unwrap_or(best).node);
        }
        self.base.map(|base| (!self.is_filling).then_some(base))
    }

    /// Whether this decides where the vCPUs run.
    pub(crate) fn decides(&self) -> bool {
        self.base.is_some()
    }

    /// Whether the vCPUs are to be spread for a fill.
    pub fn is_filling(&self) -> bool {
        self.is_filling
    }

    /// Whether the running epoch may lead to a move.
    pub(crate) fn awaits_tally(&self) -> bool {
        self.pages > 0
    }
}
