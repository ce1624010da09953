//! Interrupt moderation: a source whose handler was slow rests before it interrupts again.
//!
//! A handler's device accesses and misses can each take a round trip to another node. A busy device then asks again
//! before the handler has ended, and the vCPU runs nothing else: not its programs, and not the handler of a source with
//! a higher number. This is receive livelock. So handlers get a bounded share of the time, and the sources take turns:
//! each that has been served rests until the time that all of them took has been made up for.
//!
//! The guest sees a slow interrupt gateway. Sources are level-triggered, so nothing is lost.

use serde::{Deserialize, Serialize};
use spanvm_units::GuestTime;

use crate::layout::PLIC_SOURCES;

/// A handler may take this long, from claim to completion, and cause no rest. One on the devices' own node takes less.
const PROMPT_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 10_000;
/// An interrupt also has costs before its claim and after its completion, which the board cannot see.
const REST_PER_SERVICE: u64 = 3;
/// A handler may have been slow only because its vCPU lost the core, or the guest was paused.
const LONGEST_REST_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 5;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moderation {
    claimed_at: [GuestTime; PLIC_SOURCES as usize + 1],
    /// A bit for each source.
    resting: u32,
    rest_ends_at: GuestTime,
}

impl Moderation {
    pub fn handle_claim(&mut self, source: u32, now: GuestTime) {
        self.claimed_at[source as usize] = now;
    }

    /// The handler of a source that was claimed has ended.
    pub fn handle_completion(&mut self, source: u32, now: GuestTime) {
        let service_ticks = now.0.saturating_sub(self.claimed_at[source as usize].0);
        let earned_ticks = service_ticks.saturating_sub(PROMPT_TICKS).saturating_mul(REST_PER_SERVICE);
        if earned_ticks > 0 {
            let rest_ticks = self.rest_ends_at.0.saturating_sub(now.0).saturating_add(earned_ticks);
            self.rest_ends_at = GuestTime(now.0.saturating_add(rest_ticks.min(LONGEST_REST_TICKS)));
            self.resting |= 1 << source;
        }
    }

    pub fn handle_time(&mut self, now: GuestTime) {
        if now >= self.rest_ends_at {
            self.resting = 0;
        }
    }

    /// When the rest ends, if any source is resting.
    pub fn deadline(&self) -> Option<GuestTime> {
        (self.resting != 0).then_some(self.rest_ends_at)
    }

    /// Those of these sources that may interrupt now.
    pub fn admit(&self, sources: u32) -> u32 {
        sources & !self.resting
    }
}
