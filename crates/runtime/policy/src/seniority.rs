//! Keeping a vCPU that polls a lock from losing it for seconds.
//!
//! Every waiter gets a page in turn. But if the page has a test-and-set lock, only one of them gets that, and the losers back
//! off, and so lose more often. A vCPU's *seniority* is how long it has gone without *headway*. Polling is none, since it takes
//! few instructions between two waits. The time of the last headway is saved with the vCPU, so a failover keeps the order.
//!
//! - Of a node's vCPUs that wait for one page, the most senior is woken first.
//! - One that has polled a page for long is *starving*, and asks to write it. If it then finds the lock free, it has it before the
//!   readers on other nodes, who must ask again.

use spanvm_units::{GuestTime, PageNumber};

use crate::Cpu;

const MILLISECOND: u64 = GuestTime::TICKS_PER_SECOND / 1000;
/// A slice this long is headway. That is less than a page is [held](crate::PinHold) for, so a vCPU that keeps a lock makes some.
pub const HEADWAY_INSTRUCTIONS: u64 = 512;
/// Where a node has no more than these, the lottery is soon won, and arrival order serves.
pub(crate) const FEW_VCPUS: usize = 8;
/// If many were starving at once, none would gain by it.
const STARVING_TICKS: u64 = 700 * MILLISECOND;
const STARVING_POLLS: u32 = 4;
/// Beyond this all are equal. Or else vCPUs that never run for long would keep one order for good.
const MOST_TICKS: u64 = 3000 * MILLISECOND;

/// How often in a row one vCPU has missed one contested page with one load.
#[derive(Default)]
pub(crate) struct Polling {
    load: Option<(u64, PageNumber)>,
    count: u32,
}

impl Polling {
    /// A load has missed a contested page. Says whether the vCPU is starving.
    pub fn handle_miss(&mut self, cpu: Cpu, page: PageNumber, now: GuestTime) -> bool {
        let is_repeat = self.load.replace((cpu.pc, page)) == Some((cpu.pc, page));
        self.count = if is_repeat { self.count.saturating_add(1) } else { 1 };
        self.count >= STARVING_POLLS && cpu.seniority_ticks(now) >= STARVING_TICKS
    }
}

impl Cpu {
    /// How long it has gone without headway.
    pub fn seniority_ticks(&self, now: GuestTime) -> u64 {
        now.0.saturating_sub(self.headway_at.0).min(MOST_TICKS)
    }
}
