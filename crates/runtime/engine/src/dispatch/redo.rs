//! What goes into the [redo log](crate::redo), the durable mark that comes out of it, and its replay into a [`Share`].
//!
//! A batch needs no numbers. Deltas and rows come only between a cut and this node's report, and the commit follows before the next cut.

use std::io::Read;
use std::sync::Arc;

use spanvm_membership::View;
use spanvm_memory::Pool;
use spanvm_protection::redo::{Link, Origin, Point, Replay, ReplayError, Replayed};
use spanvm_protection::{self as protection};
use spanvm_units::{Epoch, NodeId, PageNumber};

use super::effects::DeviceWiring;
use super::{Dispatcher, Share};
use crate::checkpoint::Kept;
use crate::devices::Devices;
use crate::memory::LastingMemory;
use crate::wire::Refused;

/// A share that is being replayed from a log.
pub struct Replaying {
    pool: Arc<Pool>,
    replay: Replay,
}

impl Dispatcher {
    /// The view begins.
    pub(super) fn begin_logging(&self) {
        if let Some(log) = &self.node.cx.redo {
            assert!(self.node.is_protected(), "only a protected guest has commits to log");
            log.with(|log| log.enter_view(self.view(), self.memory.shards()));
            self.memory(|memory| memory.log_changes());
        }
    }

    /// Deltas are logged even if they are refused, since their batch then never commits.
    pub(super) fn handle_store_message(
        &self,
        page: PageNumber,
        message: protection::Message,
    ) -> Result<(), Refused> {
        if self.node.cx.redo.is_some() && message.is_deltas() {
            self.node.cx.log_deltas(page, message.clone());
        }
        self.memory(|memory| memory.handle_store_message(page, message))
    }

    /// Says whether the shard had rows to sweep.
    pub(super) fn sweep_piece(&self, shard: usize) -> bool {
        self.node.cx.redo.as_ref().is_some_and(|log| self.memory(|memory| memory.sweep_piece(log, shard)))
    }

    /// Asks every member to sync an epoch as soon as it commits, if it has output.
    pub(super) fn ask_for_sync(&mut self, epoch: Epoch) {
        if let Some(log) = &self.node.cx.redo
            && self.devices.as_mut().is_some_and(|devices| devices.await_log(epoch))
        {
            log.tell(&*self.node.cx.host, |log| log.handle_output(epoch));
        }
    }

    /// Whether this node has the devices, or is about to, and they have had no mark in this view.
    pub fn awaits_first_mark(&self) -> bool {
        let is_here = self.node.cx.redo.is_some() && self.view().devices == self.node.id;
        is_here && self.devices.as_ref().is_none_or(Devices::awaits_first_mark)
    }

    /// A mark of an earlier view lets nothing go, since this one's devices know only its first commit.
    pub fn handle_durable(&self, mark: Point) {
        if let Some(devices) = self.devices.as_ref().filter(|_| mark.view == self.view().id) {
            devices.handle_durable(&self.node, mark.epoch, &mut DeviceWiring(self));
        }
    }
}

impl Replaying {
    /// An empty one, for a node that has taken the place of the log's writer in a recovery's held view.
    pub fn new(me: NodeId, pool: Pool, held: &View, origin: Origin) -> Self {
        let pool = Arc::new(pool);
        super::lifecycle::divide(&pool, &held.room(me).expect("the node is a member"));
        Self { replay: LastingMemory::begin_replay(me, &pool, held, origin), pool }
    }

    /// Lets it use so many threads.
    pub fn use_threads(&mut self, threads: usize) {
        self.replay.use_threads(threads);
    }

    /// The segment that it needs next, unless it has had all.
    pub fn next_segment(&self) -> Option<Link> {
        self.replay.next_segment()
    }

    /// Replays that segment.
    pub fn handle_segment(&mut self, bytes: impl Read) -> Result<(), ReplayError> {
        self.replay.handle_segment(bytes)
    }

    /// The share, for [`Engine::resume`](crate::Engine::resume).
    pub fn finish(self, held: &View) -> Result<Share, Refused> {
        let Replayed { stores, state } = self.replay.finish(held);
        let mut share =
            Share { pool: self.pool, memory: LastingMemory::replayed(stores), checkpoints: Kept::default() };
        state.iter().try_for_each(|record| share.load(record))?;
        Ok(share)
    }
}
