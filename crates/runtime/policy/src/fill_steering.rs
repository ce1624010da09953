//! Having programs run at their own nodes while several vCPUs [fill](crate::lease_ahead::Drafting) new memory.
//!
//! Every page of a fill leaves its node, so gathered vCPUs would have one link. But each huge page takes a few of the kernel's locks and
//! counters, which spread vCPUs would queue for. So one node keeps the kernel, and [lends](crate::lending) the harts. Counts decide this, and nothing is tried.

use spanvm_units::GuestTime;

use crate::{Tally, WINDOW_TICKS};

/// The guest *fills* if it runs no more instructions than this for each such page, with work for so many vCPUs.
pub(crate) const MOST_INSTRUCTIONS_PER_PAGE: u64 = 20_000;
const LEAST_ACTIVE_VCPUS: u64 = 3;
/// A shorter fill is not worth a move. And a full epoch holds all of it up, though for less than the second of these.
const FILL_BEFORE_SPREADING: u64 = 3 * WINDOW_TICKS;
const LULL_BEFORE_END: u64 = 3 * GuestTime::TICKS_PER_SECOND / 2;

/// Whether a fill is under way, as one node works it out. Every node is given the same tallies.
#[derive(Debug, Default)]
pub struct FillSteering {
    window: Tally,
    filled_for: u64,
    lull: u64,
}

impl FillSteering {
    /// Takes all nodes' tally of an epoch, and says whether one is. None begins while the vCPUs [have to stay](crate::Steering::keeps_gathered).
    pub fn handle_tally(&mut self, tally: Tally, must_stay_gathered: bool) -> bool {
        self.window.extend(tally);
        if self.window.elapsed >= WINDOW_TICKS {
            let Tally { elapsed, instructions, active, filled_pages, .. } = std::mem::take(&mut self.window);
            let fills = instructions < filled_pages.saturating_mul(MOST_INSTRUCTIONS_PER_PAGE)
                && active / LEAST_ACTIVE_VCPUS >= elapsed;
            self.lull = if fills { 0 } else { self.lull.saturating_add(elapsed) };
            if fills && (self.is_under_way() || !must_stay_gathered) {
                self.filled_for = self.filled_for.saturating_add(elapsed);
            } else if self.lull >= LULL_BEFORE_END {
                self.filled_for = 0;
            }
        }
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
