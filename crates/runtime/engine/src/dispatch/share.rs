//! A node's *share* of a suspended guest: what would outlive the held view, as records for the host to keep.
//!
//! That is the home stores, with their parity, and the committed checkpoints, with those that the node keeps as a backup.
//! So the shares of all nodes but one are enough, exactly as their memories would be.

use std::sync::Arc;

use spanvm_membership::View;
use spanvm_memory::Pool;
use spanvm_protection::Holding;
use spanvm_units::NodeId;
use spanvm_vcpu::Part;

use super::Dispatcher;
use crate::ViewEnded;
use crate::checkpoint::{Kept, ShareRecord};
use crate::memory::LastingMemory;
use crate::wire::Refused;

/// How far the saving of a share has got.
pub struct ShareCursor {
    pub(crate) view: Arc<View>,
    /// What is left, the next last.
    pending: Vec<Pending>,
}

enum Pending {
    /// The rest of a shard's column from a row, and then the columns of the later shards.
    Memory {
        holding: Holding,
        shard: usize,
        row: usize,
    },
    Checkpoint(Part),
    Time,
}

/// A share that is being read back.
pub struct Share {
    pub(crate) pool: Arc<Pool>,
    pub(super) memory: LastingMemory,
    pub(super) checkpoints: Kept,
}

impl Dispatcher {
    /// The start of this node's share, if the view is held.
    pub fn begin_share(&self) -> Option<ShareCursor> {
        let view = Some(self.view().clone()).filter(|view| view.is_held())?;
        let memory =
            Holding::all_of(&view, self.node.id).map(|holding| Pending::Memory { holding, shard: 0, row: 0 });
        let parts = self.checkpoints.parts().into_iter().map(Pending::Checkpoint);
        Some(ShareCursor { pending: memory.chain(parts).chain([Pending::Time]).collect(), view })
    }

    /// The next record, unless there are no more. It is a copy, so no frame reaches a system call.
    ///
    /// The view ends if its second parity cannot be read.
    pub fn continue_share(&self, cursor: &mut ShareCursor) -> Result<Option<Vec<u8>>, ViewEnded> {
        let Some(next) = cursor.pending.pop() else { return Ok(None) };
        let record = match next {
            Pending::Time => ShareRecord::Time(self.checkpoints.committed_time()),
            Pending::Checkpoint(part) => ShareRecord::Checkpoint(part, self.checkpoints.committed(part)),
            Pending::Memory { holding, shard, row } => {
                let excerpt = self.memory.excerpt(shard, holding, row).ok_or(ViewEnded)?;
                let next = excerpt.next_row().map_or((shard + 1, 0), |row| (shard, row));
                if next.0 < self.memory.shards() {
                    cursor.pending.push(Pending::Memory { holding, shard: next.0, row: next.1 });
                }
                ShareRecord::Memory { shard, excerpt }
            }
        };
        Ok(Some(record.encode()))
    }
}

impl Share {
    /// An empty one, for a node that has taken a member's place in a held view.
    pub fn new(me: NodeId, pool: Pool, held: &View) -> Self {
        let pool = Arc::new(pool);
        super::lifecycle::divide(&pool, &held.room(me).expect("the node is a member"));
        Self {
            memory: LastingMemory::empty(me, &pool, held).expecting(held, me),
            checkpoints: Kept::default(),
            pool,
        }
    }

    /// Takes the next record, and waits for the disk if that is behind.
    pub fn load(&mut self, record: &[u8]) -> Result<(), Refused> {
        match postcard::from_bytes(record)? {
            ShareRecord::Memory { shard, excerpt } => self.memory.load(shard, &excerpt)?,
            ShareRecord::Checkpoint(part, saved) => self.checkpoints.load(part, saved),
            ShareRecord::Time(time) => self.checkpoints.time = time,
        }
        self.pool.logs().wait_for_disk();
        Ok(())
    }
}
