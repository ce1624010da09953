//! The regions of memory that chunks write all over.
//!
//! A page of such a *scattered* region is most likely part of a shared table. So it is not used whole just because the node
//! happens to have it, as it does after the kernel has cleared it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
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
    halved_at_s: AtomicU64,
}

impl Regions {
    pub fn new(pages: usize) -> Self {
        Self { writes: sparse_table(pages.div_ceil(REGION_PAGES)), halved_at_s: 0.into() }
    }

    pub fn handle_write(&self, page: PageNumber) {
        self.of(page)
            .inspect(|writes| _ = writes.fetch_update(Relaxed, Relaxed, |count| count.checked_add(1)));
    }

    #[inline]
    pub fn is_scattered(&self, page: PageNumber) -> bool {
        self.of(page).is_some_and(|writes| writes.load(Relaxed) >= LEAST_WRITES)
    }

    pub fn handle_time(&self, now: Duration) {
        if self.halved_at_s.fetch_max(now.as_secs(), Relaxed) < now.as_secs() {
            let used = self.writes.iter().filter(|writes| writes.load(Relaxed) > 0);
            used.for_each(|writes| writes.store(writes.load(Relaxed) / 2, Relaxed));
        }
    }

    #[inline]
    fn of(&self, page: PageNumber) -> Option<&AtomicU8> {
        self.writes.get(page.index() / REGION_PAGES)
    }
}
