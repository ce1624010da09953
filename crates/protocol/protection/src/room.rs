//! How many pages an epoch may change, so that its undo fits in its room.
//!
//! A home must say yes before it knows how much of a page will change. So it *charges* each page what pages have
//! lately cost, and some more. The charge falls only while the room is what ends epochs, and creeps back to a whole
//! page when it is not. A charge that proves too low is raised at once; meanwhile the pool takes the excess from
//! the cache, or spills it, so a cut never waits.

use spanvm_units::PAGE_BYTES;

/// So a guest that turns from single bytes to whole pages overdraws the room this many times at most, once.
const MOST_OVERDRAFT: usize = 16;
const LEAST_CHARGE_BYTES: usize = PAGE_BYTES / MOST_OVERDRAFT;

#[derive(Clone, Debug)]
pub(crate) struct Room {
    pub bytes: usize,
    charge_bytes: usize,
}

impl Room {
    pub fn new(pages: usize) -> Self {
        Self { bytes: pages * PAGE_BYTES, charge_bytes: PAGE_BYTES }
    }

    pub fn limit_pages(&self) -> usize {
        self.bytes / self.charge_bytes
    }

    /// An epoch that was allowed to change so many pages has needed so much undo.
    pub fn learn(&mut self, pages: usize, undo_bytes: usize) {
        let cost = undo_bytes / pages.max(1);
        let least = match pages * 4 / self.limit_pages() {
            0 => self.charge_bytes + self.charge_bytes / 32,
            1 => self.charge_bytes,
            _ => self.charge_bytes / 2,
        };
        // A few pages say little of what many would cost.
        let is_telling = pages * 4 >= self.limit_pages() || undo_bytes * 4 >= self.bytes;
        let wanted = if is_telling { cost + cost / 4 } else { 0 };
        self.charge_bytes = wanted.max(least).clamp(LEAST_CHARGE_BYTES, PAGE_BYTES);
    }
}
