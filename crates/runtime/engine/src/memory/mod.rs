//! Guest memory on a node: the pages that it is the home of, and its cache of all the pages that it uses.
//!
//! Pages are spread over [shards](shard), each with its own lock, so no lock is common to all faults. Everything about
//! a page happens under its shard's lock, sending included, which keeps its messages in order.
//!
//! Memory's only effect on the rest of the engine is to wake those who wait for a page. Any [`Call`] may do that.

mod audited_ways;
mod cache;
mod call;
mod compression;
mod credit;
mod deferred_free;
mod delegation;
mod drafts;
mod extents;
mod far;
mod far_asks;
mod home;
mod line_batch;
mod line_post;
mod lines;
mod near;
mod redo;
mod shard;
#[cfg(test)]
mod tests;
mod turns;
mod undo_budget;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use smallvec::SmallVec;
use spanvm_coherence::Waiter;
use spanvm_membership::View;
use spanvm_memory::{LineCache, Pool};
use spanvm_policy::{CachePages, Heuristic};
use spanvm_protection::{self as protection, Excerpt, Holding, HomeStore, Pace};
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Epoch, NodeId, PageNumber, VcpuId};

pub(crate) use self::call::Call;
pub(crate) use self::compression::TemporaryFrames;
use self::credit::Credits;
pub(crate) use self::deferred_free::DeferredFree;
use self::delegation::WaitQueues;
pub(crate) use self::drafts::SliceLeases;
use self::extents::Extents;
use self::far::Far;
use self::line_post::LinePost;
use self::lines::Lines;
pub(crate) use self::lines::WantedLines;
use self::shard::{Common, DEVICES, Shard};
use self::undo_budget::UndoBudget;
use crate::node::LocalNode;
use crate::scheduler::{Rank, Task};
use crate::wire::Refused;

const MOST_SHARDS: u32 = 64;
/// What so many written lines cost an epoch, a written page does.
const LINES_PER_WRITTEN_PAGE: usize = 16;
/// One instruction may need about as many pages: its code, its data across two, and the page tables for each.
const LEAST_COPIES: usize = 12;
/// A new view asks for this many of its old copies all at once, which on a slow link saves seconds of faults.
const BUSIEST_PER_SHARD: usize = 24;

pub(crate) struct Memory {
    shards: Box<[Mutex<Shard>]>,
    common: Common,
    lines: Lines,
    /// How many shards are still in the epoch before.
    shards_to_cross: AtomicUsize,
    /// How many epochs have committed in this view. A shard catches up before anything else is done with it.
    commits: AtomicUsize,
    swept_at: Mutex<Duration>,
    kept: Mutex<Vec<turns::Kept>>,
}

/// What outlives a view.
pub(crate) struct LastingMemory {
    stores: Vec<HomeStore>,
    busiest_copies: Vec<PageNumber>,
}

/// Who waits for a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Requester {
    Slot(usize),
    Devices,
}

/// A wait that is over.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Wake {
    /// The page is pinned until its requester unpins it.
    Page(Requester, PageNumber),
    /// Every line that this vCPU has asked for has come, or the answer about a lease. It may have left the node since.
    Lines(VcpuId),
    /// A batch of lines waits for the end of this vCPU's run.
    Inbox(VcpuId),
    /// A page waits for the end of the chunk in this slot.
    Chunk(usize),
    /// A proposal that found this home busy is worth another try.
    Ready(spanvm_chunks::Request),
}

/// What a call has left to do once its locks are free.
#[derive(Default)]
pub(crate) struct Pending {
    own_grants: u32,
    wakes: SmallVec<[Wake; 4]>,
    /// The vCPUs for which it has queued answers about lines.
    unflushed: SmallVec<[VcpuId; 8]>,
    /// Whether it must work off the lines between this node and its own home.
    attends_loopback: bool,
}

impl LastingMemory {
    /// That of a node that has been in no view.
    pub fn empty(me: NodeId, pool: &Arc<Pool>, view: &View) -> Self {
        let count = MOST_SHARDS.min(view.shape.slab_pages);
        let store =
            |number| HomeStore::new(me, view.shape, protection::Shard { number, count }, pool.clone());
        Self { stores: (0..count).map(store).collect(), busiest_copies: Vec::new() }
    }

    pub fn shards(&self) -> usize {
        self.stores.len()
    }

    /// Prepares for the pieces of a snapshot.
    pub fn expecting(mut self, held: &View, me: NodeId) -> Self {
        let own = held.with_stripes_of(me);
        self.stores.iter_mut().for_each(|store| store.expect_excerpts(&own));
        self
    }

    /// Takes a piece of a snapshot.
    pub fn load(&mut self, shard: usize, excerpt: &Excerpt) -> Result<(), Refused> {
        Ok(self
            .stores
            .get_mut(shard)
            .ok_or(Refused::Misplaced("a shard that there is not"))?
            .load(excerpt)?)
    }

    /// The copies that the last view used most.
    pub fn take_busiest_copies(&mut self) -> Vec<PageNumber> {
        std::mem::take(&mut self.busiest_copies)
    }
}

impl Memory {
    /// Memory with no copies and an empty directory. [`Call::enter_view`] must follow.
    pub fn new(node: &LocalNode, lasting: LastingMemory, working_pages: usize, pace: &Pace) -> Self {
        let shards = lasting.shards();
        // Copies also have whatever the rest is not using.
        let least_copies = (working_pages / 4 / shards).max(LEAST_COPIES.div_ceil(shards));
        let extents = Arc::new(Extents::new(node));
        let shard = |store| Mutex::new(Level::Shard, Shard::new(node, store, least_copies, extents.clone()));
        Self {
            shards: lasting.stores.into_iter().map(shard).collect(),
            common: Common {
                shards,
                undo: UndoBudget::new(node, pace),
                extents,
                credits: Credits::new(node),
                line_post: LinePost::new(node),
                far: Far::new(node, shards),
                wait_queues: WaitQueues::default(),
            },
            lines: Lines::new(node),
            shards_to_cross: 0.into(),
            commits: 0.into(),
            swept_at: Mutex::leaf(node.host_time()),
            kept: Mutex::leaf(Vec::new()),
        }
    }

    /// Makes a call, and returns those whom it has woken too.
    pub fn call<R>(&self, node: &LocalNode, make: impl FnOnce(&mut Call) -> R) -> (R, SmallVec<[Wake; 4]>) {
        let mut call = Call::new(self, node);
        (make(&mut call), call.finish())
    }

    /// The cache in which a vCPU that is about to run looks for lines, if it has any. [`Call::return_lines`] must then follow.
    pub fn lend_lines(&self, vcpu: VcpuId) -> Option<&LineCache> {
        self.lines.begin_run(vcpu)
    }

    /// Ends the view. Its copies and its directory are freed later.
    pub fn leave(self, node: &LocalNode, deferred: &mut DeferredFree) -> LastingMemory {
        let (mut stores, mut busiest_copies) = (Vec::new(), Vec::new());
        for mut shard in self.shards.into_iter().map(Mutex::into_inner) {
            shard.apply_commits(self.commits.load(SeqCst));
            let (store, directory) = shard.home.leave();
            let (pages, compressed) = shard.cache.leave();
            stores.push(store);
            if node.policy.uses(Heuristic::Refetch) {
                busiest_copies.extend(pages.busiest_copies(BUSIEST_PER_SHARD));
            }
            deferred.add(node.view.clone(), pages, compressed, directory);
        }
        LastingMemory { stores, busiest_copies }
    }

    /// How many of this home's pages the running epoch may change, if there is a limit.
    pub fn write_limit_pages(&self, node: &LocalNode) -> Option<usize> {
        node.is_protected().then(|| self.common.undo.limit_pages())
    }

    /// Whether the running epoch should end, for want of room for undo.
    pub fn is_nearly_full(&self, node: &LocalNode) -> bool {
        self.common.undo.is_nearly_full(node.epoch)
    }

    pub fn shards(&self) -> usize {
        self.shards.len()
    }

    /// A piece of a shard's home store, for a snapshot.
    pub fn excerpt(&self, shard: usize, holding: Holding, first_row: usize) -> Option<Excerpt> {
        self.shards[shard].lock().home.store().excerpt(holding, first_row)
    }

    /// The most rows that are still to be rebuilt or seeded.
    pub fn rows_left(&self) -> usize {
        self.shards.iter().map(|shard| shard.lock().home.rows_left()).sum()
    }

    /// Sends back every vCPU that was delegated here, before a cut.
    pub fn end_delegations(&mut self, node: &LocalNode) {
        self.common.wait_queues.dismiss_all(node);
    }

    /// The vCPUs are leaving this node. What was requested for them still comes.
    pub fn forget_vcpus(&mut self) {
        self.shards.iter_mut().for_each(|shard| shard.get_mut().cache.pages.forget_waiters(|w| w != DEVICES));
    }

    pub fn cache_pages(&mut self, node: &LocalNode, written_lines: usize) -> CachePages {
        let caches = self.shards.iter_mut().map(|shard| &shard.get_mut().cache);
        let (written, frames) =
            caches.fold((0, 0), |sum, cache| (sum.0 + cache.written_pages(), sum.1 + cache.frames()));
        CachePages {
            written: written + written_lines / LINES_PER_WRITTEN_PAGE,
            room: node.cx.pool.free_pages() + frames,
        }
    }

    /// How many of this home's pages the epoch that ends was allowed to change.
    pub fn end_epoch(&mut self) -> usize {
        self.common.undo.end_epoch()
    }

    /// The next epoch has begun, and no TLB can write. Each shard now *crosses* into it by itself, before anything else
    /// is done with it, so the workers share that work.
    pub fn begin_epoch(&mut self, node: &LocalNode, write_limit_pages: usize) {
        self.common.undo.set_limit(node, write_limit_pages);
        *self.shards_to_cross.get_mut() = self.shards.len();
        (0..self.shards.len()).for_each(|shard| node.enqueue(Task::Cross(shard), Rank::Pinning));
    }

    /// An epoch has committed. Returns the bytes of undo that it took.
    pub fn commit(&self, node: &LocalNode, epoch: Epoch) -> usize {
        node.scheduler.handle_commits(self.commits.fetch_add(1, SeqCst) + 1);
        (0..self.shards.len()).for_each(|shard| node.enqueue(Task::Commit(shard), Rank::Pinning));
        self.common.undo.close(epoch)
    }
}

impl From<Requester> for Waiter {
    fn from(requester: Requester) -> Self {
        match requester {
            Requester::Slot(slot) => Self(slot as u16),
            Requester::Devices => DEVICES,
        }
    }
}
