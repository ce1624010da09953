//! What stays in a node's RAM.
//!
//! The cache has whatever the pool has free, and gives way as home pages, parity and undo need it. A home page
//! that holds only zeros needs no frame, so one that was cleared and then left alone is given back to the pool.

use std::time::Duration;

use spanvm_memory::Frame;
use spanvm_units::PageNumber;

use super::Machine;
use super::pages::Shard;

/// A page is looked at once, between one and two of these after it got its frame.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

/// The home pages that got their frames lately, by age.
#[derive(Default)]
pub(super) struct Newcomers {
    young: Vec<PageNumber>,
    due: Vec<PageNumber>,
}

impl Newcomers {
    pub fn add(&mut self, page: PageNumber) {
        self.young.push(page);
    }

    fn is_empty(&self) -> bool {
        self.young.is_empty() && self.due.is_empty()
    }
}

impl Machine {
    /// The pages that this node could keep for vCPUs that were gathered on it.
    pub(super) fn room_pages(&mut self) -> usize {
        let frames = |shard: &mut Shard| shard.holdings.copies() + shard.packing.attic.frames();
        let copies: usize = self.shards.iter_mut().map(|shard| frames(shard.get_mut())).sum();
        self.cx.pool.free_pages() + copies
    }

    /// Lets go of new home pages that are still blank. Each is looked at again when it has left the TLBs.
    pub(super) fn sweep_if_due(&self, now: Duration) {
        let Some(mut swept_at) = self.swept_at.try_lock().filter(|at| now >= **at + SWEEP_INTERVAL) else {
            return;
        };
        *swept_at = now;
        for number in 0..self.shards.len() {
            if self.shards[number].try_lock().is_none_or(|shard| shard.newcomers.is_empty()) {
                continue;
            }
            let shard = &mut *self.shard_numbered(number);
            let Newcomers { young, due } = &mut shard.newcomers;
            std::mem::swap(young, due);
            for page in young.drain(..).filter(|&page| shard.vault.frame(page).is_some_and(Frame::is_blank)) {
                shard.holdings.handle_recall(page, None, &mut shard.holder_actions);
            }
            self.settle(shard);
        }
    }
}
