//! What a timer interrupt costs, which bounds how long the next may be held back.
//!
//! Ticks are held so that a hart which misses a lot does something besides handling them. But a kernel tells the time by
//! counting them until it has a clock source, and gives its tasks their turns by them. So a tick is never later than a few
//! times as long as the last one took. Only misses make a tick slow, so the time that was read last is exact enough.

use serde::{Deserialize, Serialize};
use spanvm_units::GuestTime;

/// So ticks take no more than about a quarter of a hart's time.
const HOLD_PER_HANDLING: u64 = 3;
/// Any tick may be held this long. Linux reports a lockup if those that it counts are 40 ms late.
const LEAST_HOLD_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 100;
/// Until a hart has run a program its kernel may be counting, so this much of a tick earns no hold.
const BOOT_ALLOWANCE_TICKS: u64 = GuestTime::TICKS_PER_SECOND * 3 / 100;

/// The last timer interrupt that a hart took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tick {
    began_at: GuestTime,
    took_ticks: Option<u64>,
    /// The instruction that it interrupted, until its handler is done.
    resumes_at: Option<u64>,
    has_run_program: bool,
}

impl Tick {
    /// The hart has read the clock, and its timer's line `is_raised` or not.
    pub fn handle_time(&mut self, now: GuestTime, is_raised: bool) {
        if self.resumes_at.is_some() {
            self.took_ticks = Some(now.0.saturating_sub(self.began_at.0));
        } else if is_raised {
            self.began_at = now;
        }
    }

    /// The interrupt is taken, before the instruction at `pc`. One that comes in the last one's handler only prolongs that.
    pub fn begin(&mut self, pc: u64) {
        if self.resumes_at.is_none() {
            (self.took_ticks, self.resumes_at) = (Some(0), Some(pc));
        }
    }

    /// A handler returns to `pc`. It may be one that has interrupted the tick's.
    pub fn handle_return(&mut self, pc: u64, is_user: bool) {
        self.has_run_program |= is_user;
        self.resumes_at.take_if(|&mut resumes_at| is_user || resumes_at == pc);
    }

    /// The hart has nothing left to do.
    pub fn handle_idle(&mut self) {
        self.resumes_at = None;
    }

    /// How late the next may be.
    pub fn longest_hold_ticks(&self) -> u64 {
        let allowance = if self.has_run_program { 0 } else { BOOT_ALLOWANCE_TICKS };
        let hold = |took: u64| took.saturating_sub(allowance).saturating_mul(HOLD_PER_HANDLING);
        self.took_ticks.map_or(u64::MAX, hold).max(LEAST_HOLD_TICKS)
    }
}
