//! Having programs run at their own nodes while several vCPUs [fill](crate::lease_ahead::Drafting) new memory.
//!
//! Every page of a fill leaves its node, so gathered vCPUs would have one link. But each huge page takes a few of the kernel's locks and
//! counters, which spread vCPUs would queue for. So one node keeps the kernel, and [lends](crate::lending) the harts. Counts decide this, and nothing is tried.
//!
//! Threads that then *scan* what they have filled would need that one link again. So among many vCPUs, which cannot be spread whole, a scan
//! prolongs a fill, and one by many threads takes it up again.

use spanvm_units::{GuestTime, PageNumber};

use crate::boot_steering::MANY_VCPUS;
use crate::{Tally, WINDOW_TICKS};

/// The guest *fills* if it runs no more instructions than this for each such page, with work for so many vCPUs.
pub(crate) const MOST_INSTRUCTIONS_PER_PAGE: u64 = 20_000;
const LEAST_ACTIVE_VCPUS: u64 = 3;
/// A shorter fill is not worth a move. And a full epoch holds all of it up, though for less than the second of these.
const FILL_BEFORE_SPREADING: u64 = 3 * WINDOW_TICKS;
const LULL_BEFORE_END: u64 = 3 * GuestTime::TICKS_PER_SECOND / 2;

/// A new view's lender has no copies, and on slow links takes seconds to fetch the kernel's pages. Gathering would only prolong that.
/// A repair holds a fill up too.
const WARMING_UP: u64 = 10 * GuestTime::TICKS_PER_SECOND;

/// Whether a fill is under way, as one node works it out. Every node is given the same tallies.
#[derive(Debug, Default)]
pub struct FillSteering {
    window: Tally,
    filled_for: u64,
    has_filled: bool,
    lull: u64,
    /// For how much longer a stalled guest is not taken to have stopped filling.
    warms_up_for: u64,
}

impl FillSteering {
    /// What a new view starts with.
    #[must_use]
    pub fn for_next_view(&self) -> Self {
        Self {
            filled_for: self.filled_for,
            has_filled: self.has_filled,
            warms_up_for: WARMING_UP,
            ..Self::default()
        }
    }

    /// Takes all nodes' tally of an epoch, and says whether one is. None begins while the vCPUs [have to stay](crate::Steering::keeps_gathered).
    pub fn handle_tally(&mut self, tally: Tally, must_stay_gathered: bool) -> bool {
        self.window.extend(tally);
        if self.window.elapsed >= WINDOW_TICKS {
            let is_slowed = self.warms_up_for > 0 || self.window.is_repairing && self.window.filled_pages > 0;
            let is_held_up = is_slowed && self.is_under_way() && self.window.has_stall();
            let Tally { elapsed, instructions, active, filled_pages, scanned_pages, .. } =
                std::mem::take(&mut self.window);
            let goes_on =
                self.is_under_way() || self.has_filled && active / MANY_VCPUS >= elapsed && scanned_pages > 0;
            let pages = filled_pages.saturating_add(if goes_on { scanned_pages } else { 0 });
            let fills = instructions < pages.saturating_mul(MOST_INSTRUCTIONS_PER_PAGE)
                && active / LEAST_ACTIVE_VCPUS >= elapsed;
            self.warms_up_for = self.warms_up_for.saturating_sub(elapsed);
            self.lull = if fills || is_held_up { 0 } else { self.lull.saturating_add(elapsed) };
            if fills && (goes_on || !must_stay_gathered) {
                self.filled_for = self.filled_for.saturating_add(elapsed);
            } else if self.lull >= LULL_BEFORE_END {
                self.filled_for = 0;
            }
        }
        self.has_filled |= self.is_under_way();
        self.is_under_way()
    }

    /// Whether an epoch that has lasted so long should end. Nothing else ends one of a guest without protection.
    pub fn awaits_tally(&self, elapsed: u64) -> bool {
        self.is_under_way() && elapsed >= LULL_BEFORE_END
    }

    /// The last that it said.
    pub fn is_under_way(&self) -> bool {
        self.filled_for >= FILL_BEFORE_SPREADING
    }
}

/// One vCPU's reads.
#[derive(Default)]
pub struct Scanner {
    last: PageNumber,
    pages: u64,
}

impl Scanner {
    /// Its program wants to read a page that its TLB lacks.
    pub fn handle_read(&mut self, page: PageNumber) {
        self.pages += u64::from(page.0.wrapping_sub(std::mem::replace(&mut self.last, page).0) == 1);
    }

    /// How many pages have followed their neighbours since the last call.
    pub fn take_pages(&mut self) -> u64 {
        std::mem::take(&mut self.pages)
    }
}
