//! Memory's part in the [redo log](crate::redo).

use std::sync::Arc;

use spanvm_membership::View;
use spanvm_memory::Pool;
use spanvm_protection::HomeStore;
use spanvm_protection::redo::{Origin, Replay};
use spanvm_units::NodeId;

use super::{Call, LastingMemory};
use crate::RedoLog;

impl LastingMemory {
    /// A replay whose shards are those of the guest.
    pub fn begin_replay(me: NodeId, pool: &Arc<Pool>, view: &View, origin: Origin) -> Replay {
        Replay::new(me, origin, Self::empty(me, pool, view).shards() as u32, pool)
    }

    /// What that has yielded.
    pub fn replayed(stores: Vec<HomeStore>) -> Self {
        Self { stores, busiest_copies: Vec::new() }
    }
}

impl Call<'_> {
    /// The view has begun, and its deltas go to the log too.
    pub fn log_changes(&mut self) {
        for shard in 0..self.memory.shards.len() {
            self.in_shard(shard, |shard| shard.home.store_mut().log_changes());
        }
    }

    /// Sweeps a piece of a shard that is being staged, and says whether one was due.
    pub fn sweep_piece(&mut self, log: &RedoLog, number: usize) -> bool {
        let Some(request) = log.with(|log| log.poll_sweep(number)) else { return false };
        let swept = self.in_shard(number, |shard| shard.home.store_mut().sweep(request));
        log.with(|log| log.handle_swept(number, swept));
        true
    }
}
