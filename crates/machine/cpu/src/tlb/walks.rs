//! A log of a TLB's latest page walks, so that those of some stretch of time can be taken back.

use std::ops::Range;

use super::Space;

const KEPT_WALKS: usize = 8192;

#[derive(Clone, Copy)]
pub(super) struct Walk {
    pub space: Space,
    pub address: u64,
    pub found: Found,
}

/// How much a walk has added to the TLB.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Found {
    Page,
    Superpage,
    /// The superpages in a row of the [leaves](super::leaves).
    Row,
}

#[derive(Default)]
pub(super) struct Walks {
    /// A ring, once it is full.
    latest: Vec<Walk>,
    count: u64,
}

impl Walks {
    /// How many there have been, which is the number of the next.
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn add(&mut self, walk: Walk) {
        match self.latest.get_mut(self.count as usize % KEPT_WALKS) {
            Some(oldest) => *oldest = walk,
            None => self.latest.push(walk),
        }
        self.count += 1;
    }

    /// Whether it still has all of these.
    pub fn has(&self, numbers: &Range<u64>) -> bool {
        numbers.is_empty() || self.count - numbers.start <= KEPT_WALKS as u64
    }

    pub fn get(&self, number: u64) -> Walk {
        self.latest[number as usize % KEPT_WALKS]
    }
}
