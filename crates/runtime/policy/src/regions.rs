//! What a node has learned of each *region*, which is as large as a superpage. It stands for the pages of which it knows nothing.
//!
//! - Chunks write all over a *scattered* region, so it is most likely part of a shared table. A page of it is not used whole
//!   just because the node happens to have it, as it does after the kernel has cleared it.
//! - Homes have called several pages of a *private* region this node's own. It is most likely a thread's heap, and the rest come whole.
//! - Scans find the items of a *table* all over it. Batch after batch of a lone thread names its pages, which are still not worth having.
//! - The node has fetched as many lines of a *quiet* region as all of its pages would cost, and has seen no write meanwhile. Copies pay there.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use std::time::Duration;

use bytemuck::Zeroable;
use spanvm_memory::sparse_table;
use spanvm_units::{Access, LineNumber, PageNumber};

pub(crate) const REGION_PAGES: usize = 512;
/// A region is scattered while so many of its lines count as written. The counts are halved every second.
const LEAST_WRITES: u8 = 4;
/// Its *privacy* rises with each page that is called the node's own. It falls by one with each sampled fetch, and by more
/// when a rival takes a page.
const PRIVACY_PER_OWN_PAGE: u8 = 16;
const PRIVACY_PER_RECALL: u8 = 4;
const PRIVATE: u8 = 48;
const MOST_PRIVACY: u8 = 64;
/// A region is a table while so many of its items count as found. Those counts are halved every second too.
const LEAST_ITEMS: u8 = 16;
/// A region is quiet after so many reads in a row, of which one in so many that are sampled is counted.
const QUIET_READS: u8 = 96;
const SAMPLES_PER_READ: u64 = 8;
const LIKELY_QUIET_READS: u8 = 8;

#[derive(Default)]
pub(crate) struct Regions {
    regions: Box<[Region]>,
    /// From how many a line was fetched in the last second.
    used: AtomicUsize,
    /// How many of those were likely to become quiet.
    only_read: AtomicUsize,
    aged_at_s: AtomicU64,
}

#[derive(Zeroable)]
struct Region {
    writes: AtomicU8,
    privacy: AtomicU8,
    items: AtomicU8,
    reads_in_a_row: AtomicU8,
    /// Whether a line has been fetched in this second.
    is_used: AtomicBool,
}

impl Regions {
    pub fn new(pages: usize) -> Self {
        Self { regions: sparse_table(pages.div_ceil(REGION_PAGES)), ..Self::default() }
    }

    pub fn handle_write(&self, page: PageNumber) {
        self.of(page).inspect(|region| adjust(&region.writes, |writes| writes.saturating_add(1)));
        self.end_quiet(page);
    }

    pub fn handle_fetch(&self, line: LineNumber, access: Access) {
        let Some(region) = self.of(line.page()) else { return };
        if access == Access::Write {
            self.end_quiet(line.page());
        } else if line.0.is_multiple_of(SAMPLES_PER_READ) && region.writes.load(Relaxed) == 0 {
            adjust(&region.reads_in_a_row, |reads| QUIET_READS.min(reads + 1));
        }
        adjust(&region.privacy, |privacy| privacy.saturating_sub(1));
        if !region.is_used.load(Relaxed) {
            region.is_used.store(true, Relaxed);
        }
    }

    pub fn handle_item(&self, page: PageNumber) {
        let Some(region) = self.of(page) else { return };
        adjust(&region.items, |items| items.saturating_add(1));
        adjust(&region.privacy, |privacy| privacy.saturating_sub(PRIVACY_PER_RECALL));
    }

    /// A chunk has written a line that is in no run. That makes no table, but a table stays one.
    pub fn handle_lone_write(&self, page: PageNumber) {
        if self.is_table(page) {
            self.handle_item(page);
        }
    }

    pub fn is_table(&self, page: PageNumber) -> bool {
        self.of(page).is_some_and(|region| region.items.load(Relaxed) >= LEAST_ITEMS)
    }

    pub fn handle_own(&self, page: PageNumber) {
        self.of(page)
            .inspect(|it| adjust(&it.privacy, |privacy| MOST_PRIVACY.min(privacy + PRIVACY_PER_OWN_PAGE)));
    }

    pub fn handle_rivals_recall(&self, page: PageNumber) {
        self.of(page).inspect(|it| adjust(&it.privacy, |privacy| privacy.saturating_sub(PRIVACY_PER_RECALL)));
        self.end_quiet(page);
    }

    pub fn end_quiet(&self, page: PageNumber) {
        self.of(page).inspect(|region| adjust(&region.reads_in_a_row, |_| 0));
    }

    pub fn used_pages(&self) -> usize {
        self.used.load(Relaxed) * REGION_PAGES
    }

    pub fn only_read_pages(&self) -> usize {
        self.only_read.load(Relaxed) * REGION_PAGES
    }

    #[inline]
    pub fn is_scattered(&self, page: PageNumber) -> bool {
        self.of(page).is_some_and(|region| region.writes.load(Relaxed) >= LEAST_WRITES)
    }

    #[inline]
    pub fn is_private(&self, page: PageNumber) -> bool {
        self.of(page).is_some_and(|region| region.privacy.load(Relaxed) >= PRIVATE)
    }

    #[inline]
    pub fn is_quiet(&self, page: PageNumber) -> bool {
        self.of(page).is_some_and(|region| region.reads_in_a_row.load(Relaxed) >= QUIET_READS)
    }

    pub fn handle_time(&self, now: Duration) {
        if self.aged_at_s.load(Relaxed) < now.as_secs()
            && self.aged_at_s.fetch_max(now.as_secs(), Relaxed) < now.as_secs()
        {
            let only_read = self.regions.iter().filter(|region| {
                region.is_used.load(Relaxed) && region.reads_in_a_row.load(Relaxed) >= LIKELY_QUIET_READS
            });
            self.only_read.store(only_read.count(), Relaxed);
            self.used.store(self.regions.iter().filter(|region| region.age()).count(), Relaxed);
        }
    }

    #[inline]
    fn of(&self, page: PageNumber) -> Option<&Region> {
        self.regions.get(page.index() / REGION_PAGES)
    }
}

impl Region {
    /// A second has passed. Says whether the region was used in it.
    fn age(&self) -> bool {
        adjust(&self.writes, |writes| writes / 2);
        adjust(&self.items, |items| items / 2);
        self.is_used.load(Relaxed) && self.is_used.swap(false, Relaxed)
    }
}

/// Changes a count that all cores read. One that stays as it was is not written, and so stays in their caches.
#[inline]
pub(crate) fn adjust(count: &AtomicU8, change: impl FnOnce(u8) -> u8) {
    let old = count.load(Relaxed);
    let new = change(old);
    if new != old {
        count.store(new, Relaxed);
    }
}
