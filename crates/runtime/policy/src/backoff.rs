//! Keeping the ticks of a booting kernel on time.
//!
//! Until it has a clock source, a kernel tells the time by counting the ticks of its first CPU, and cannot make up for one that
//! is late. That CPU takes none while it queues for a lock with its interrupts masked, and a lock whose holders miss has a long
//! queue. So any other vCPU that has kept a tick waiting in such a queue *backs off*: it rests for many times as long. That
//! shortens the queue until ticks are nearly on time, and a lock that still has a queue is no less busy for it.
//! Their ticks, which nobody counts, are thinned out meanwhile.

use spanvm_units::{GuestTime, VcpuId};

use crate::Cpu;
use crate::slices::OWING_SLICE_INSTRUCTIONS;

/// A boot that is over by now has not lost enough time to matter. Linux reports a lockup after 20 s.
const SHORT_BOOT: GuestTime = GuestTime(4 * GuestTime::TICKS_PER_SECOND);
/// A guest that has run no program by now is taken to have none. The largest Linux is expected to boot in half this time.
const LONGEST_BOOT: GuestTime = GuestTime(30 * 60 * GuestTime::TICKS_PER_SECOND);
const REST_PER_WAIT: u64 = 32;
const LONGEST_REST_TICKS: u64 = GuestTime::TICKS_PER_SECOND;
/// A wait is forgotten in this many times its length, if the vCPU does not unmask its interrupts first.
const MEMORY_PER_WAIT: u64 = 4;

/// What one vCPU owes.
#[derive(Default)]
pub(crate) struct Backoff {
    /// Whether it has been spinning since its last slice began, here or at a page's home.
    pub has_spun: bool,
    began_at: GuestTime,
    /// For how long its spinning has kept a tick waiting.
    waited_ticks: u64,
    rests_until: Option<GuestTime>,
}

impl Backoff {
    /// Whether a vCPU should make way for the first, if the guest has run no program yet.
    pub fn applies(vcpu: VcpuId, now: GuestTime) -> bool {
        vcpu != VcpuId(0) && (SHORT_BOOT..LONGEST_BOOT).contains(&now)
    }

    /// Returns the most instructions that the slice should have, if the vCPU owes a rest.
    pub fn begin_slice(&mut self, cpu: Cpu, now: GuestTime) -> Option<u64> {
        let since = std::mem::replace(&mut self.began_at, now);
        self.rests_until.take_if(|until| *until <= now);
        if cpu.are_interrupts_masked && self.has_spun {
            self.waited_ticks += cpu.timer.map_or(0, |due| now.0.saturating_sub(due.max(since).0));
        } else if cpu.are_interrupts_masked {
            self.waited_ticks =
                self.waited_ticks.saturating_sub(now.0.saturating_sub(since.0) / MEMORY_PER_WAIT);
        } else if self.waited_ticks > 0 {
            let rest =
                std::mem::take(&mut self.waited_ticks).saturating_mul(REST_PER_WAIT).min(LONGEST_REST_TICKS);
            self.rests_until = self.rests_until.max(Some(GuestTime(now.0 + rest)));
        }
        match self.rests_until(cpu) {
            // It still has to use the page that it may have pinned.
            Some(_) => Some(1),
            None => (self.waited_ticks > 0 || self.rests_until.is_some()).then_some(OWING_SLICE_INSTRUCTIONS),
        }
    }

    /// It rests only where it can hold no such lock, and not while another vCPU or a device wants it.
    pub fn rests_until(&self, cpu: Cpu) -> Option<GuestTime> {
        self.rests_until.filter(|_| !cpu.are_interrupts_masked && !cpu.is_called)
    }
}
