//! The *respite*: the first second of a failover's view, which belongs to the guest.
//!
//! The pause lasts until every vCPU has been heard from, and each starts with no copies, so each has hundreds of misses
//! to get through, one after another. Nothing that can wait may slow those down or undo them. So for that second:
//!
//! - only pages that are missed are rebuilt, since a sweep of the rest makes every miss wait milliseconds;
//! - nothing is seeded, since staging runs before the guest, and commits wait for it;
//! - no vCPU is a favourite.
//!
//! A planned view would empty the caches again, and protects nothing. So it waits until even a slow host's pause is over.

use std::time::Duration;

use super::Machine;

const RESPITE: Duration = Duration::from_secs(1);
const RESPITE_FROM_VIEWS: Duration = Duration::from_secs(3);

impl Machine {
    /// When the respite is to end, or else the wait of planned views, unless both have.
    pub(super) fn respite_ends_at(&self) -> Option<Duration> {
        let length = if self.has_respite { RESPITE } else { RESPITE_FROM_VIEWS };
        self.defers_views.then_some(self.entered_at + length)
    }

    pub(super) fn end_respite(&mut self) {
        self.defers_views = std::mem::take(&mut self.has_respite);
        for number in 0..self.shards.len() {
            let shard = &mut *self.shard_numbered(number);
            shard.vault.resume_background_rebuild(&mut shard.vault_actions);
            self.settle(shard);
        }
    }

    /// Whether the guest has stopped for a planned view.
    pub(super) fn is_quiescing(&self) -> bool {
        self.quiescing && !self.defers_views
    }
}
