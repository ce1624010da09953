//! What a timer interrupt costs, which bounds how long the next may be held back.
//!
//! Ticks are held so that a hart which misses a lot does something besides handling them. But a kernel tells the time by
//! counting them until it has a clock source, and gives its tasks their turns by them. So a tick is never later than a few
//! times as long as the last one took. Only misses make a tick slow, so the time that was read last is exact enough.
//!
//! Only the first hart's ticks are counted, yet such a kernel has every hart tick, even an idle one. Hundreds of them leave
//! it no time to boot. So the others' can be *thinned*: the nth hart's come 2n times as late as its last one took, which
//! leaves only a few harts in a tick at once, however many there are. A hart that has just been given work may sleep on a timer,
//! so that delay starts afresh at any other interrupt, and at most doubles with each tick.

use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, VcpuId};

/// So ticks take no more than about a quarter of a hart's time.
const HOLD_PER_HANDLING: u64 = 3;
/// After the boot, any tick may be held this long. Linux reports a lockup if those that it counts are 40 ms late.
const LEAST_HOLD_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 100;
/// Until a hart has run a program its kernel may be counting, so this much of a tick earns only a short hold.
const BOOT_ALLOWANCE_TICKS: u64 = GuestTime::TICKS_PER_SECOND * 3 / 100;
const LEAST_BOOT_HOLD_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 1000;
const THINNING_PER_HART: u64 = 2;
/// A small part of the 20 s in which Linux expects to hear from a CPU.
const LONGEST_THINNING_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 2;
/// But a tick that has taken seconds was queueing for a lock, and that queue would never end if the next came at once.
const LONGEST_DRAINING_TICKS: u64 = GuestTime::TICKS_PER_SECOND * 5;

/// The last timer interrupt that a hart took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tick {
    began_at: GuestTime,
    took_ticks: Option<u64>,
    /// The most of that which counts in a boot. It grows only with several slow ticks in a row.
    most_counted_ticks: u64,
    /// The instruction that it interrupted, until its handler is done.
    resumes_at: Option<u64>,
    /// Whether its handler has been trapped in turn, so that the next return may not be its own.
    is_nested: bool,
    has_run_program: bool,
    pub is_thinned: bool,
    most_thinning_ticks: u64,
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
            let counted = self.took_ticks.map(|took| took.min(self.most_counted_ticks));
            self.most_counted_ticks = counted
                .map_or(u64::MAX, |counted| counted.saturating_mul(2).saturating_add(LEAST_HOLD_TICKS));
            (self.took_ticks, self.resumes_at) = (Some(0), Some(pc));
            self.most_thinning_ticks =
                (2 * self.most_thinning_ticks).clamp(LEAST_BOOT_HOLD_TICKS, LONGEST_THINNING_TICKS);
        }
    }

    /// Another hart or a device interrupts this one.
    pub fn handle_call(&mut self) {
        self.most_thinning_ticks = 0;
    }

    /// A handler is entered, for any cause.
    pub fn handle_trap(&mut self) {
        self.is_nested = self.resumes_at.is_some();
    }

    /// A handler returns to `pc`. The tick's own may go to another thread.
    pub fn handle_return(&mut self, pc: u64, is_user: bool) {
        self.has_run_program |= is_user;
        self.resumes_at.take_if(|&mut resumes_at| is_user || !self.is_nested || resumes_at == pc);
    }

    /// The hart has nothing left to do.
    pub fn handle_idle(&mut self) {
        self.resumes_at = None;
    }

    /// How late the next should be, even if the hart is idle.
    pub fn thinning_ticks(&self, hart: VcpuId) -> u64 {
        let took = self.took_ticks.filter(|_| self.is_thinned).unwrap_or(0);
        let thinning = took.saturating_mul(THINNING_PER_HART * u64::from(hart.0));
        let draining = took.saturating_mul(HOLD_PER_HANDLING).min(LONGEST_DRAINING_TICKS);
        thinning.min(self.most_thinning_ticks.max(draining))
    }

    /// How late the next may be otherwise.
    pub fn longest_hold_ticks(&self) -> u64 {
        let Some(took) = self.took_ticks else { return u64::MAX };
        if self.has_run_program {
            return took.saturating_mul(HOLD_PER_HANDLING).max(LEAST_HOLD_TICKS);
        }
        let counted = took.min(self.most_counted_ticks);
        let short = (counted / 2).clamp(LEAST_BOOT_HOLD_TICKS, LEAST_HOLD_TICKS);
        counted.saturating_sub(BOOT_ALLOWANCE_TICKS).saturating_mul(HOLD_PER_HANDLING).max(short)
    }
}
