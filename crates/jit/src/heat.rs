//! Deciding what is worth translating.
//!
//! A block is hot once it has been interpreted often enough. A page that is written as well as executed must
//! wait before it is tried again, twice as long each time, so it costs little more than interpreting it.
//! Addresses share counters and updates may race: a wrong count costs time and nothing else.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU16};

use spanvm_units::PageNumber;

const BLOCKS: usize = 1 << 18;
const PAGES: usize = 1 << 14;
const LONGEST_WAIT: u16 = 1 << 12;

pub(crate) struct Heat {
    hot_after: u8,
    visits: Box<[AtomicU8]>,
    waits: Box<[Wait]>,
}

/// Counted in visits to hot blocks.
#[derive(Default)]
struct Wait {
    last: AtomicU16,
    left: AtomicU16,
}

impl Heat {
    pub fn new(hot_after: u8) -> Self {
        let visits = (0..BLOCKS).map(|_| AtomicU8::new(0)).collect();
        Self { hot_after, visits, waits: (0..PAGES).map(|_| Wait::default()).collect() }
    }

    /// Counts a visit to a block, and says whether it is hot.
    pub fn visit(&self, page: PageNumber, offset: usize) -> bool {
        let visits = &self.visits[(scatter(page) + offset / 2) % BLOCKS];
        let count = visits.load(Relaxed);
        if count < self.hot_after {
            visits.store(count + 1, Relaxed);
        }
        count >= self.hot_after
    }

    /// Counts a visit to a page, and says whether it must still wait.
    pub fn is_waiting(&self, page: PageNumber) -> bool {
        let left = &self.waits[scatter(page) % PAGES].left;
        left.load(Relaxed).checked_sub(1).map(|less| left.store(less, Relaxed)).is_some()
    }

    /// A page has turned out to have been written.
    pub fn put_off(&self, page: PageNumber) {
        let wait = &self.waits[scatter(page) % PAGES];
        let visits = (2 * wait.last.load(Relaxed)).clamp(1, LONGEST_WAIT);
        wait.last.store(visits, Relaxed);
        wait.left.store(visits, Relaxed);
    }

    pub fn cool(&self) {
        self.visits.iter().for_each(|visits| visits.store(0, Relaxed));
    }
}

fn scatter(page: PageNumber) -> usize {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    (u64::from(page.0).wrapping_mul(GOLDEN_RATIO) >> 40) as usize
}
