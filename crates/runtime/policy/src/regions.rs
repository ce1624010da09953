//! What a node has learned of each *region*, which is as large as a superpage. It stands for the pages of which it knows nothing.
//!
//! - Chunks write all over a *scattered* region, so it is most likely part of a shared table. A page of it is not used whole
//!   just because the node happens to have it, as it does after the kernel has cleared it.
//! - Homes have called several pages of a *private* region this node's own. It is most likely a thread's heap, and the rest come whole.
//! - Scans find the items of a *table* all over it. Batch after batch of a lone thread names its pages, which are still not worth having.
//! - The node has fetched as many lines of a *quiet* region as all of its pages would cost, and hundreds for each that it has
//!   written. Copies pay there. A few may be taken back, as in a table that is seldom written: it stays quiet while its *allowance* lasts.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU64, AtomicUsize};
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
/// A region is quiet after so many reads, of which one in so many that are sampled is counted. A write costs every node a page,
/// and so cancels many.
const QUIET_READS: u8 = 96;
const SAMPLES_PER_READ: u64 = 8;
const READS_PER_WRITE: u8 = 24;
const LIKELY_QUIET_READS: u8 = 8;
/// Each page that is copied adds one to the allowance, and each second fills one that is not empty.
const MOST_ALLOWANCE: u16 = 1024;
const ALLOWANCE_PER_RECALL: u16 = 4;
const ALLOWANCE_PER_EVICTION: u16 = 16;

#[derive(Default)]
pub(crate) struct Regions {
    regions: Box<[Region]>,
    /// From how many a line was fetched in the last second.
    used: AtomicUsize,
    /// How many of those were likely to become quiet, and how many of these have their home here.
    only_read: AtomicUsize,
    only_read_at_home: AtomicUsize,
    aged_at_s: AtomicU64,
}

#[derive(Zeroable)]
struct Region {
    writes: AtomicU8,
    privacy: AtomicU8,
    items: AtomicU8,
    reads: AtomicU8,
    allowance: AtomicU16,
    /// Whether a line has been fetched in this second, and whether from this very node.
    is_used: AtomicBool,
    is_at_home: AtomicBool,
}

impl Regions {
    pub fn new(pages: usize) -> Self {
        Self { regions: sparse_table(pages.div_ceil(REGION_PAGES)), ..Self::default() }
    }

    pub fn handle_write(&self, page: PageNumber) {
        let Some(region) = self.of(page) else { return };
        adjust(&region.writes, |writes| writes.saturating_add(1));
        adjust(&region.reads, |reads| reads.saturating_sub(READS_PER_WRITE));
    }

    pub fn handle_fetch(&self, line: LineNumber, access: Access) {
        let Some(region) = self.of(line.page()) else { return };
        if access == Access::Write {
            adjust(&region.reads, |reads| reads.saturating_sub(READS_PER_WRITE));
        } else if line.0.is_multiple_of(SAMPLES_PER_READ) {
            adjust(&region.reads, |reads| QUIET_READS.min(reads + 1));
        }
        adjust(&region.privacy, |privacy| privacy.saturating_sub(1));
        if !region.is_used.load(Relaxed) {
            region.is_used.store(true, Relaxed);
        }
    }

    pub fn handle_fetch_at_home(&self, page: PageNumber) {
        self.of(page)
            .filter(|it| !it.is_at_home.load(Relaxed))
            .inspect(|it| it.is_at_home.store(true, Relaxed));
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
        self.of(page).inspect(|region| region.spend(ALLOWANCE_PER_RECALL));
    }

    pub fn handle_eviction(&self, page: PageNumber) {
        self.of(page).inspect(|region| region.spend(ALLOWANCE_PER_EVICTION));
    }

    pub fn handle_copy(&self, page: PageNumber) {
        let Some(Region { allowance, .. }) = self.of(page) else { return };
        allowance.store(MOST_ALLOWANCE.min(allowance.load(Relaxed) + 1), Relaxed);
    }

    pub fn used_pages(&self) -> usize {
        self.used.load(Relaxed) * REGION_PAGES
    }

    pub fn only_read_pages(&self) -> usize {
        self.only_read.load(Relaxed) * REGION_PAGES
    }

    /// How many frames copies of those would take.
    pub fn only_read_pages_elsewhere(&self) -> usize {
        self.only_read_pages().saturating_sub(self.only_read_at_home.load(Relaxed) * REGION_PAGES)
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
        self.of(page).is_some_and(|region| region.reads.load(Relaxed) >= QUIET_READS)
    }

    pub fn handle_time(&self, now: Duration) {
        if self.aged_at_s.load(Relaxed) < now.as_secs()
            && self.aged_at_s.fetch_max(now.as_secs(), Relaxed) < now.as_secs()
        {
            let only_read = self.regions.iter().filter(|region| {
                region.is_used.load(Relaxed) && region.reads.load(Relaxed) >= LIKELY_QUIET_READS
            });
            let (all, at_home) = only_read.fold((0, 0), |(all, at_home), it| {
                (all + 1, at_home + usize::from(it.is_at_home.load(Relaxed)))
            });
            self.only_read.store(all, Relaxed);
            self.only_read_at_home.store(at_home, Relaxed);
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
        if self.reads.load(Relaxed) >= QUIET_READS && self.allowance.load(Relaxed) > 0 {
            self.allowance.store(MOST_ALLOWANCE, Relaxed);
        }
        let clear = |flag: &AtomicBool| flag.load(Relaxed) && flag.swap(false, Relaxed);
        clear(&self.is_at_home);
        clear(&self.is_used)
    }

    /// It has lost a page.
    fn spend(&self, cost: u16) {
        match self.allowance.load(Relaxed).checked_sub(cost) {
            Some(left) => self.allowance.store(left, Relaxed),
            None => adjust(&self.reads, |_| 0),
        }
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
