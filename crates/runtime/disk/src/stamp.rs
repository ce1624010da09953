//! How far a copy has got, which is what tells a current copy from a backup of it.

use serde::{Deserialize, Serialize};
use spanvm_units::ViewId;

/// One change, which every replica flushes to its disk. A later one is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FlushNumber {
    /// The view in which the primary ordered it.
    pub view: ViewId,
    /// Its place among that view's flushes, from 1. Zero stands for the start of the view.
    pub count: u64,
}

/// What a copy keeps of the last flush that it made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// That flush.
    pub synced: FlushNumber,
    /// The last flush that every replica had made by then. A copy that has not got as far lacks confirmed writes.
    pub confirmed: FlushNumber,
}

impl Stamp {
    /// The later of each number.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self { synced: self.synced.max(other.synced), confirmed: self.confirmed.max(other.confirmed) }
    }
}
