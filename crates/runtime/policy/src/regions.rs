//! The regions of memory that chunks use, and those that they write all over.
//!
//! A page of such a *scattered* region is most likely part of a shared table. So it is not used whole just because the node
//! happens to have it, as it does after the kernel has cleared it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use std::time::Duration;

use spanvm_memory::sparse_table;
use spanvm_units::PageNumber;

/// Those of a superpage.
const REGION_PAGES: usize = 512;
/// A region is scattered while so many of its lines count as written. The counts are halved every second.
const LEAST_WRITES: u8 = 4;

#[derive(Default)]
pub(crate) struct Regions {
    writes: Box<[AtomicU8]>,
    /// Whether a line of each has been fetched in this second, and of how many in the last.
    are_used: Box<[AtomicBool]>,
    used: AtomicUsize,
    halved_at_s: AtomicU64,
}

impl Regions {
    pub fn new(pages: usize) -> Self {
        let count = pages.div_ceil(REGION_PAGES);
        Self {
            writes: sparse_table(count),
            are_used: sparse_table(count),
            used: 0.into(),
            halved_at_s: 0.into(),
        }
    }

    pub fn handle_write(&self, page: PageNumber) {
        self.of(page)
            .inspect(|writes| _ = writes.fetch_update(Relaxed, Relaxed, |count| count.checked_add(1)));
    }

    pub fn handle_fetch(&self, page: PageNumber) {
        let is_used = self.are_used.get(page.index() / REGION_PAGES);
        is_used.filter(|is_used| !is_used.load(Relaxed)).inspect(|is_used| is_used.store(true, Relaxed));
    }

    pub fn used_pages(&self) -> usize {
        self.used.load(Relaxed) * REGION_PAGES
    }

    #[inline]
    pub fn is_scattered(&self, page: PageNumber) -> bool {
        self.of(page).is_some_and(|writes| writes.load(Relaxed) >= LEAST_WRITES)
    }

    pub fn handle_time(&self, now: Duration) {
        if self.halved_at_s.fetch_max(now.as_secs(), Relaxed) < now.as_secs() {
            let used = self.writes.iter().filter(|writes| writes.load(Relaxed) > 0);
            used.for_each(|writes| writes.store(writes.load(Relaxed) / 2, Relaxed));
            let used = self.are_used.iter().filter(|it| it.load(Relaxed) && it.swap(false, Relaxed));
            self.used.store(used.count(), Relaxed);
        }
    }

    #[inline]
    fn of(&self, page: PageNumber) -> Option<&AtomicU8> {
        self.writes.get(page.index() / REGION_PAGES)
    }
}
