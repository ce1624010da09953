//! Sparing a boot the ticks of hundreds of idle vCPUs.
//!
//! Until it has a clock source, a kernel has every CPU tick, and counts only the first one's ticks. The others' take the cores, and the
//! pages, of the few that work. So an idle vCPU *dozes*: it takes each tick twice as late as the last, until it is interrupted.

use spanvm_units::{GuestTime, VcpuId};

use crate::Cpu;
use crate::boot_steering::MANY_VCPUS;

const SHORTEST_DOZE_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 1000;
/// A small part of the 20 s in which Linux expects to hear from a CPU.
const LONGEST_DOZE_TICKS: u64 = 2 * GuestTime::TICKS_PER_SECOND;
/// A timer that is further off is no tick.
const LONGEST_TICK: u64 = GuestTime::TICKS_PER_SECOND / 100;

/// One vCPU's state.
pub struct Doze {
    ticks: u64,
    until: Option<GuestTime>,
}

/// A vCPU that has just moved is far more likely to be idle than not.
impl Default for Doze {
    fn default() -> Self {
        Self { ticks: LONGEST_DOZE_TICKS / 8, until: None }
    }
}

impl Doze {
    /// The vCPU, one of so many, has nothing to do. A kernel at high addresses that has run no program yet `is_booting`.
    pub fn handle_idle(&mut self, cpu: Cpu, vcpus: u16, is_booting: bool, now: GuestTime) {
        let is_ticking = cpu.timer.is_some_and(|due| due.0 <= now.0 + LONGEST_TICK);
        self.ticks = (2 * self.ticks).clamp(SHORTEST_DOZE_TICKS, LONGEST_DOZE_TICKS);
        self.until = (is_booting && is_ticking && cpu.id != VcpuId(0) && u64::from(vcpus) >= MANY_VCPUS)
            .then_some(GuestTime(now.0 + self.ticks));
    }

    /// It is interrupted, or interrupts another.
    pub fn handle_interrupt(&mut self) {
        (self.ticks, self.until) = (0, None);
    }

    /// Until when its timer should not wake it.
    pub fn until(&self, cpu: Cpu) -> Option<GuestTime> {
        self.until.filter(|_| !cpu.is_called)
    }
}
