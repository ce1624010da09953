//! Where the RAM lies that a guest is given while it runs.
//!
//! Linux takes it only from the boundary of a memory section on. So the *extent* of RAM, from its first address to its last,
//! may include a gap that the guest never sees.

use serde::{Deserialize, Serialize};

/// RAM is added in whole huge pages.
pub(crate) const BLOCK_BYTES: u64 = 2 << 20;
const SECTION_BYTES: u64 = 128 << 20;

/// How much RAM a guest boots with, and how much it may come to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RamSizes {
    /// The first.
    pub boot_bytes: u64,
    /// The second.
    pub most_bytes: u64,
}

impl RamSizes {
    /// How much must be added for the guest to have `total_bytes`.
    pub fn added_for(self, total_bytes: u64) -> u64 {
        total_bytes.min(self.most_bytes).saturating_sub(self.boot_bytes).next_multiple_of(BLOCK_BYTES)
    }

    /// The extent of RAM then.
    pub fn extent_for(self, total_bytes: u64) -> u64 {
        match self.added_for(total_bytes) {
            0 => self.boot_bytes,
            added => self.region_offset() + added,
        }
    }

    /// The most that can be added within an extent.
    pub(crate) fn added_within(self, extent_bytes: u64) -> u64 {
        let room = extent_bytes.saturating_sub(self.region_offset()) / BLOCK_BYTES * BLOCK_BYTES;
        room.min(self.added_for(self.most_bytes))
    }

    /// How far from the start of RAM the added part begins.
    pub(crate) fn region_offset(self) -> u64 {
        self.boot_bytes.next_multiple_of(SECTION_BYTES)
    }

    /// Linux leaves out a section that reaches beyond the device's region.
    pub(crate) fn region_bytes(self) -> u64 {
        self.added_for(self.most_bytes).next_multiple_of(SECTION_BYTES)
    }
}
