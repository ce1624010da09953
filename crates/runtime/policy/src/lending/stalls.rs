//! Whether spreading the vCPUs has stalled their kernel.
//!
//! A kernel's paths have hundreds of misses in a row. Where each is slow, a thread that calls it can stand still while its vCPU
//! runs others at full speed. So the kernel has a *lag* of its own, which no program makes up for, and which outlives a move.
//!
//! A node remembers a stall into later views, and for as long as its cause lasts.

use spanvm_units::GuestTime;

use super::MILLISECOND;
use crate::Tally;
use crate::timesheet::LONGEST_STALL_TICKS;

/// What a kernel's miss may take, on average.
const ALLOWANCE: u64 = MILLISECOND;
const MEMORY: u64 = 60_000 * MILLISECOND;

#[derive(Default)]
pub(crate) struct KernelStalls {
    /// Every node has the same.
    lag: u64,
    remembered_until: GuestTime,
}

impl KernelStalls {
    pub fn for_next_view(&self) -> Self {
        Self { lag: 0, ..*self }
    }

    pub fn are_remembered(&self, now: GuestTime) -> bool {
        now < self.remembered_until
    }

    /// Takes all nodes' tally of an epoch in which the kernel `was_spread` or not, and adds what follows from it.
    pub fn handle_tally(&mut self, tally: Tally, was_spread: bool, now: GuestTime) -> Tally {
        // The lag grows while the excess is more than one vCPU's time, but no faster than time passes.
        let excess = tally.kernel_fighting.saturating_sub(tally.kernel_fights.saturating_mul(ALLOWANCE));
        let grown = self.lag.saturating_add(excess.min(tally.elapsed.saturating_mul(2)));
        let is_for_programs = tally.has_booted || tally.expects_programs;
        // Beside chunks on quick links, a kernel waits for them and not for a slow node, unless a repair slows all.
        let counts = was_spread
            && is_for_programs
            && (!tally.relies_on_lines || tally.is_link_slow || tally.is_repairing);
        self.lag = if counts { grown.saturating_sub(tally.elapsed) } else { 0 };
        let longest_fight = tally.longest_fight.max(self.lag);
        let stalls = match was_spread {
            true => is_for_programs && longest_fight >= LONGEST_STALL_TICKS,
            false => tally.has_kernel_stalled && (tally.is_link_slow || tally.is_host_loaded),
        };
        if stalls {
            self.remembered_until = GuestTime(now.0 + MEMORY);
        }
        Tally { longest_fight, has_kernel_stalled: stalls || tally.has_kernel_stalled, ..tally }
    }
}
