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
/// A page starts afresh when so many others have been put off since it was: it has only been reused.
const FORGIVEN_AFTER: u16 = 512;

pub(crate) struct Heat {
    hot_after: u8,
    visits: Box<[AtomicU8]>,
    waits: Box<[Wait]>,
    /// How often any page has been put off.
    put_offs: AtomicU16,
}

/// Counted in visits to hot blocks.
#[derive(Default)]
struct Wait {
    last: AtomicU16,
    left: AtomicU16,
    /// The count of put-offs when it began.
    since: AtomicU16,
}

impl Heat {
    pub fn new(hot_after: u8) -> Self {
        let visits = (0..BLOCKS).map(|_| AtomicU8::new(0)).collect();
        Self { hot_after, visits, waits: (0..PAGES).map(|_| Wait::default()).collect(), put_offs: 0.into() }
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
        let now = self.put_offs.fetch_add(1, Relaxed);
        let is_recent = now.wrapping_sub(wait.since.swap(now, Relaxed)) < FORGIVEN_AFTER;
        let visits = if is_recent { (2 * wait.last.load(Relaxed)).clamp(1, LONGEST_WAIT) } else { 1 };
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
