//! Noticing that this node's vCPUs would be better off beside the others.
//!
//! On a slow link, or a starved host, a vCPU gets few pages a second. If most of its time goes on pages that it had a
//! moment ago, it is fighting over them, and a kernel needs seconds for what one node does in a millisecond.
//! A vCPU that waits for new pages is not thrashing, however slow it is, and neither is one on a fast link.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use spanvm_units::{GuestTime, PageNumber};

const MILLISECOND: u64 = GuestTime::TICKS_PER_SECOND / 1000;
/// The least that is judged, and the most before it is forgotten.
const SHORTEST_WINDOW: u64 = 150 * MILLISECOND;
const LONGEST_WINDOW: u64 = 600 * MILLISECOND;
const SLOW_ROUND_TRIP: u64 = MILLISECOND / 2;
/// A stall of the host is not a slow link, so it takes this many round trips to tell.
const ENOUGH_ROUND_TRIPS: u32 = 6;
const REMEMBERED_PAGES: usize = 256;
const NOT_TIMING: u64 = u64::MAX;

/// A node's recent misses. Updates may race, and lose a sample.
pub(crate) struct Thrashing {
    since: AtomicU64,
    missed: [AtomicU32; REMEMBERED_PAGES],
    /// Time that vCPUs have waited for pages that this node had missed before.
    wasted_ticks: AtomicU64,
    /// One request is timed at once: its page, and the low half of the time at which it left.
    timing: AtomicU64,
    round_trips: AtomicU32,
    slow_round_trips: AtomicU32,
}

impl Thrashing {
    pub fn new(now: GuestTime) -> Self {
        let (wasted_ticks, round_trips, slow_round_trips) = Default::default();
        let missed = std::array::from_fn(|_| u32::MAX.into());
        Self {
            since: now.0.into(),
            missed,
            wasted_ticks,
            timing: NOT_TIMING.into(),
            round_trips,
            slow_round_trips,
        }
    }

    /// Notes a miss, and says whether the page was missed not long ago.
    pub fn handle_miss(&self, page: PageNumber) -> bool {
        self.missed[page.index() % REMEMBERED_PAGES].swap(page.0, Relaxed) == page.0
    }

    /// A vCPU has waited this long for such a page.
    pub fn handle_waste(&self, ticks: u64) {
        self.wasted_ticks.fetch_add(ticks, Relaxed);
    }

    /// A request leaves for another node.
    pub fn handle_request(&self, page: PageNumber, now: impl FnOnce() -> GuestTime) {
        if self.timing.load(Relaxed) == NOT_TIMING {
            self.timing.store(u64::from(page.0) << 32 | u64::from(now().0 as u32), Relaxed);
        }
    }

    pub fn handle_grant(&self, page: PageNumber, now: impl FnOnce() -> GuestTime) {
        let timing = self.timing.load(Relaxed);
        if timing >> 32 == page.0.into() {
            self.timing.store(NOT_TIMING, Relaxed);
            let ticks = (now().0 as u32).wrapping_sub(timing as u32);
            self.slow_round_trips.fetch_add((u64::from(ticks) >= SLOW_ROUND_TRIP).into(), Relaxed);
            self.round_trips.fetch_add(1, Relaxed);
        }
    }

    /// Whether most round trips are slow, and the node's `vcpus` have wasted a quarter of their time.
    pub fn is_thrashing(&self, vcpus: usize, now: GuestTime) -> bool {
        let window = now.0.saturating_sub(self.since.load(Relaxed));
        window >= SHORTEST_WINDOW
            && self.round_trips.load(Relaxed) >= ENOUGH_ROUND_TRIPS
            && !self.is_link_fast()
            && self.wasted_ticks.load(Relaxed) * 4 >= window * vcpus as u64
    }

    pub fn is_link_fast(&self) -> bool {
        self.slow_round_trips.load(Relaxed) * 2 < self.round_trips.load(Relaxed)
    }

    /// Starts to judge afresh, if the window is old or already says no.
    pub fn age(&self, now: GuestTime) {
        let window = now.0.saturating_sub(self.since.load(Relaxed));
        if window >= LONGEST_WINDOW || window >= SHORTEST_WINDOW && self.is_link_fast() {
            self.since.store(now.0, Relaxed);
            self.wasted_ticks.store(0, Relaxed);
            self.round_trips.store(0, Relaxed);
            self.slow_round_trips.store(0, Relaxed);
        }
    }
}
