//! Returning an epoch's written pages to their homes, after its cut.
//!
//! The cut itself only takes the right to write out of the TLBs. Each shard then *crosses* into the new epoch by
//! itself, before anything else is done with it, so the workers share that work. The marker follows the last.

use std::sync::atomic::Ordering::SeqCst;

use spanvm_units::Lane;

use super::Machine;
use super::pages::Shard;
use crate::schedule::Task;

impl Machine {
    /// Does this module's part of a cut, once the new epoch has begun.
    pub(super) fn start_crossing(&mut self) {
        if self.view.shape.protect {
            self.tlbs.forget_writes();
        }
        *self.shards_to_cross.get_mut() = self.shards.len();
        (0..self.shards.len()).for_each(|shard| self.enqueue(Task::Cross(shard), true));
    }

    /// What is returned belongs to the old epoch, and what that sets free to the new one.
    #[cold]
    pub(super) fn cross(&self, shard: &mut Shard) {
        if self.view.shape.protect {
            self.stop_writing(shard);
        }
        shard.epoch = self.epoch;
        self.resume_writing(shard);
    }

    /// Crosses a shard, unless something that needed it already has.
    pub(super) fn finish_crossing(&self, number: usize) {
        drop(self.shard_numbered(number));
        if self.shards_to_cross.fetch_sub(1, SeqCst) == 1 {
            self.in_staging(|staging| self.send_markers(staging, Lane::Pages, None));
        }
    }

    /// How many pages the running epoch would have to return.
    pub(super) fn writable_pages(&mut self) -> usize {
        let beside_embers =
            |shard: &mut Shard| shard.holdings.writable_pages().saturating_sub(shard.embers.len());
        self.shards.iter_mut().map(|shard| beside_embers(shard.get_mut())).sum()
    }
}
