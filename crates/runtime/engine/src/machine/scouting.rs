//! Sending a scout ahead of a vCPU that waits.
//!
//! The worker that parked the vCPU does it in its next turn, when the request has left, and only if no vCPU is
//! waiting for a core. The vCPU itself is back in its seat by then, and any other worker may run it.

use spanvm_cpu::Hart;
use spanvm_profile::Count;
use spanvm_units::{Access, PageNumber};

use super::Machine;
use crate::Worker;
use crate::scouting::{Sight, Terrain};

impl Terrain for Machine {
    fn look(&self, page: PageNumber, access: Access) -> Option<Sight> {
        let shard = (page.0 < self.view.shape.ram_pages).then(|| self.shard(page))?;
        let frame = shard.holdings.lookup(page, Access::Read);
        let would_miss = !shard.holdings.has_right(page, access);
        let is_wanted = would_miss && !self.lately.has(page, access, self.epoch) && !self.is_contested(page);
        Some(Sight { frame, is_wanted })
    }
}

impl Machine {
    /// A hart waits for a page that nothing had foreseen.
    pub(super) fn order_scout(&self, hart: &Hart, worker: &mut Worker) {
        let account = self.is_core_free().then(|| self.worth.approve(hart.pc)).flatten();
        worker.scout.order = account.map(|account| (hart.without_interrupts(), account));
    }

    /// Carries out this worker's order, and says whether it has.
    pub(super) fn scout(&self, worker: &mut Worker) -> bool {
        let Some((copy, account)) = worker.scout.order.take().filter(|_| self.is_core_free()) else {
            return false;
        };

        let began = self.cx.host.now();
        let guesses = worker.scout.explore(copy, self, self.translator(), self.now());
        let took = self.cx.host.now() - began;
        self.worth.handle_outing(account, took);
        self.cx.meter.add(Count::ScoutMicros, took.as_micros() as u64);
        for (page, _) in guesses.into_iter().filter(|&guess| self.ask_ahead(guess)) {
            self.cx.meter.add(Count::ScoutedPages, 1);
            self.worth.handle_request(account, page);
        }
        true
    }

    fn is_core_free(&self) -> bool {
        self.guest_may_run() && self.schedule.is_slack()
    }
}
