//! The pages that vCPUs keep for their [turns](spanvm_policy::Calls).
//!
//! Each is pinned until a set time at the latest, whatever its vCPU does or waits for. So these pins need no order.

use std::time::Duration;

use spanvm_units::{PageNumber, VcpuId};

use super::Call;

pub(super) struct Kept {
    page: PageNumber,
    by: VcpuId,
    until: Duration,
}

impl Call<'_> {
    /// Keeps a page from other nodes, if this one may write it now.
    pub fn keep_for_turn(&mut self, page: PageNumber, by: VcpuId, until: Duration) {
        if self.at(page, |shard| shard.cache.pages.pin_writable(page)) {
            self.memory.kept.lock().push(Kept { page, by, until });
            self.node.cx.alarm.ring_by(until);
        }
    }

    pub fn end_turn(&mut self, vcpu: VcpuId) {
        self.give_up(|kept| kept.by == vcpu);
    }

    /// Returns when the next is due.
    pub fn end_due_turns(&mut self, now: Duration) -> Option<Duration> {
        self.give_up(|kept| now >= kept.until)
    }

    fn give_up(&mut self, is_over: impl Fn(&Kept) -> bool) -> Option<Duration> {
        let mut all = self.memory.kept.lock();
        let over = Vec::from_iter(all.extract_if(.., |kept| is_over(kept)));
        let next = all.iter().map(|kept| kept.until).min();
        drop(all);
        over.into_iter().for_each(|kept| self.unpin(kept.page));
        next
    }
}
