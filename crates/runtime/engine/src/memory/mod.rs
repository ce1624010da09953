//! Guest memory on a node: the pages that it is the home of, and its cache of all the pages that it uses.
//!
//! Pages are spread over [shards](shard), each with its own lock, so no lock is common to all faults. Everything about
//! a page happens under its shard's lock, sending included, which keeps its messages in order.
//!
//! Memory's only effect on the rest of the engine is to wake those who wait for a page. Any [`Call`] may do that.

mod cache;
mod compression;
mod credit;
mod deferred_free;
mod delegation;
mod home;
mod line_batch;
mod line_outboxes;
mod lines;
mod shard;
mod undo_budget;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use smallvec::SmallVec;
use spanvm_board::boot::Segment;
use spanvm_coherence::{Need, TlbId, Waiter};
use spanvm_membership::View;
use spanvm_memory::{Frame, LineCache, PageBytes, Pool};
use spanvm_policy::{CachePages, Guess, Heuristic, WORKING_SET_PAGES_PER_SHARD};
use spanvm_profile::Count;
use spanvm_protection::{self as protection, Excerpt, Holding, HomeStore, Pace};
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Access, Epoch, LineNumber, NodeId, PAGE_BYTES, PageNumber, VcpuId};

pub(crate) use self::compression::TemporaryFrames;
use self::credit::Credits;
pub(crate) use self::deferred_free::DeferredFree;
use self::delegation::{Delegated, WaitQueues};
use self::line_batch::{Batch, records};
use self::line_outboxes::LineOutboxes;
use self::lines::Lines;
use self::shard::{Common, DEVICES, NOBODY, OWN_MESSAGE, OpenShard, Shard};
use self::undo_budget::UndoBudget;
use crate::node::LocalNode;
use crate::scheduler::{Rank, Task};
use crate::wire::{Claim, Coherence, Message, Refused};

const MOST_SHARDS: u32 = 64;
/// What so many held lines cost a cut, a written page does.
const LINES_PER_WRITTEN_PAGE: usize = 8;
const SHARDS_TRIMMED_AT_ONCE: usize = 2;
/// A new home page is looked at once, between one and two of these after it got its frame.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// A new view asks for this many of its old copies all at once, which on a slow link saves seconds of faults.
const BUSIEST_PER_SHARD: usize = 24;

pub(crate) struct Memory {
    shards: Box<[Mutex<Shard>]>,
    common: Common,
    lines: Lines,
    /// Held while lines pass between this node and its own home, which keeps them in order.
    loopback: Mutex<Batch>,
    /// How many shards are still in the epoch before.
    shards_to_cross: AtomicUsize,
    /// How many epochs have committed in this view. A shard catches up before anything else is done with it.
    commits: AtomicUsize,
    swept_at: Mutex<Duration>,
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
    /// Every line that this slot has asked for has come.
    Lines(usize),
}

/// What a call has left to do once its locks are free.
#[derive(Default)]
pub(crate) struct Pending {
    wakes: SmallVec<[Wake; 4]>,
    /// The holders whose outboxes it has added to.
    unflushed: SmallVec<[NodeId; 2]>,
    /// Whether it has queued lines between this node and its own home.
    has_own_lines: bool,
}

/// A call into memory, which collects those whom it wakes.
pub(crate) struct Call<'a> {
    memory: &'a Memory,
    node: &'a LocalNode,
    pending: Pending,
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
        let least_copies = (working_pages / 4 / shards).max(1);
        let shard = |store| Mutex::new(Level::Shard, Shard::new(node, store, least_copies));
        Self {
            shards: lasting.stores.into_iter().map(shard).collect(),
            common: Common {
                shards,
                undo: UndoBudget::new(pace),
                credits: Credits::new(&node.view),
                line_outboxes: LineOutboxes::new(&node.view),
                wait_queues: WaitQueues::default(),
            },
            lines: Lines::new(node, working_pages * PAGE_BYTES),
            loopback: Mutex::new(Level::Loopback, Batch::default()),
            shards_to_cross: 0.into(),
            commits: 0.into(),
            swept_at: Mutex::leaf(node.host_time()),
        }
    }

    /// Makes a call, and returns those whom it has woken too.
    pub fn call<R>(&self, node: &LocalNode, make: impl FnOnce(&mut Call) -> R) -> (R, SmallVec<[Wake; 4]>) {
        let mut call = Call { memory: self, node, pending: Pending::default() };
        let result = make(&mut call);
        call.send_lines();
        (result, call.pending.wakes)
    }

    /// The cache in which vCPUs look for lines, if there may be any.
    pub fn line_cache(&self) -> Option<&LineCache> {
        self.lines.cache()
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
    pub fn excerpt(&self, shard: usize, holding: Holding, first_row: usize) -> Excerpt {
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
        self.lines.forget_vcpus();
        self.shards.iter_mut().for_each(|shard| shard.get_mut().cache.pages.forget_waiters(|w| w != DEVICES));
    }

    pub fn cache_pages(&mut self, node: &LocalNode) -> CachePages {
        let caches = self.shards.iter_mut().map(|shard| &shard.get_mut().cache);
        let (written, frames) =
            caches.fold((0, 0), |sum, cache| (sum.0 + cache.written_pages(), sum.1 + cache.frames()));
        CachePages {
            written: written + self.lines.count() / LINES_PER_WRITTEN_PAGE,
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
        self.common.undo.set_limit(write_limit_pages);
        *self.shards_to_cross.get_mut() = self.shards.len();
        (0..self.shards.len()).for_each(|shard| node.enqueue(Task::Cross(shard), Rank::Pinning));
    }

    /// An epoch has committed. Returns the bytes of undo that it took.
    pub fn commit(&self, node: &LocalNode, epoch: Epoch) -> usize {
        node.scheduler.handle_commits(self.commits.fetch_add(1, SeqCst) + 1);
        (0..self.shards.len()).for_each(|shard| node.enqueue(Task::Commit(shard), Rank::Pinning));
        self.common.undo.close(epoch)
    }

    /// Gives a node a portion of this home's room for undo, or none if the epoch is full.
    pub fn give_credit(&self, node: &LocalNode, to: NodeId) {
        node.send(to, Message::Credit(credit::reserve_portion(node, &self.common.undo)));
    }

    pub fn handle_credit(&self, home: NodeId, pages: u16) -> Result<(), Refused> {
        self.common.credits.handle_portion(home, pages)
    }
}

impl Call<'_> {
    fn in_shard<R>(&mut self, number: usize, act: impl FnOnce(&mut OpenShard) -> R) -> R {
        let mut shard = self.memory.shards[number].lock();
        shard.apply_commits(self.memory.commits.load(SeqCst));
        act(&mut shard.open(self.node, &self.memory.common, &mut self.pending))
    }

    fn shard_of(&self, page: PageNumber) -> usize {
        protection::Shard::number_of(page, self.memory.shards.len() as u32)
    }

    fn at<R>(&mut self, page: PageNumber, look: impl FnOnce(&mut OpenShard) -> R) -> R {
        self.in_shard(self.shard_of(page), look)
    }

    /// As `at`, and then does all that the shard's state machines ask.
    fn change<R>(&mut self, page: PageNumber, change: impl FnOnce(&mut OpenShard) -> R) -> R {
        self.at(page, |shard| {
            let result = change(shard);
            shard.settle();
            result
        })
    }

    fn change_all(&mut self, mut change: impl FnMut(&mut OpenShard)) {
        for number in 0..self.memory.shards.len() {
            self.in_shard(number, |shard| {
                change(shard);
                shard.settle();
            });
        }
    }
}

/// For this node's vCPUs and devices.
impl Call<'_> {
    /// A page's frame, for a TLB to keep, and what it may do with it.
    pub fn map(
        &mut self,
        page: PageNumber,
        access: Access,
        tlb: TlbId,
        temporary: &mut TemporaryFrames,
    ) -> Option<(Frame, Access)> {
        self.at(page, |shard| shard.map(page, access, tlb, temporary))
    }

    pub fn seal(&mut self, page: PageNumber, tlb: TlbId) -> Option<Frame> {
        self.change(page, |shard| shard.cache.pages.seal(page, tlb, &mut shard.cache.actions))
    }

    pub fn seal_and_pin(&mut self, page: PageNumber, tlb: TlbId) -> Option<Frame> {
        self.at(page, |shard| shard.cache.pages.seal_and_pin(page, tlb))
    }

    /// Uses a page's frame under its shard's lock, if the page is here. Devices have no TLB.
    pub fn touch<R>(
        &mut self,
        page: PageNumber,
        access: Access,
        touch: impl FnOnce(Frame) -> R,
    ) -> Option<R> {
        self.at(page, |shard| shard.cache.pages.access(page, access).map(touch))
    }

    /// Requests a page. The requester is woken when it is here, which may be at once. Says whether it has to wait.
    pub fn request(&mut self, page: PageNumber, access: Access, claim: Claim, requester: Requester) -> bool {
        let must_wait = self.at(page, |shard| {
            shard.cache.raise_claim(page, claim);
            shard.wait_for(page, access, requester.into());
            shard.settle();
            shard.cache.pages.lookup(page, access).is_none()
        });
        self.node.count(Count::Misses, must_wait.into());
        must_wait
    }

    /// The page's next request for writing has this claim, at least.
    pub fn raise_claim(&mut self, page: PageNumber, claim: Claim) {
        if claim != Claim::Ordinary {
            self.at(page, |shard| shard.cache.raise_claim(page, claim));
        }
    }

    /// Requests a page that nobody waits for, and so is not pinned. Says whether it is now on its way.
    pub fn prefetch(&mut self, guess @ (page, access): Guess) -> bool {
        self.at(page, |shard| {
            if !shard.cache.pages.has_right(page, access) {
                shard.node.policy.on_prefetch(guess, shard.node.epoch);
                shard.wait_for(page, access, NOBODY);
                shard.settle();
            }
            !shard.cache.pages.has_right(page, access)
        })
    }

    /// Requests a page that the last view used much.
    pub fn refetch(&mut self, page: PageNumber) {
        self.change(page, |shard| shard.wait_for(page, Access::Read, NOBODY));
    }

    /// A vCPU no longer waits for a page. Says whether it had not been woken yet.
    pub fn withdraw(&mut self, page: PageNumber, slot: usize) -> bool {
        self.at(page, |shard| shard.cache.pages.withdraw(page, Requester::Slot(slot).into()))
    }

    pub fn unpin(&mut self, page: PageNumber) {
        self.change(page, |shard| shard.cache.pages.unpin(page, &mut shard.cache.actions));
    }

    /// A TLB that was in use has given up a page.
    pub fn handle_revoked(&mut self, page: PageNumber) {
        self.at(page, |shard| shard.cache.handle_revoked(page).then(|| shard.settle()));
    }

    /// Compresses a slice's pages again, once its TLB is back.
    pub fn return_temporary_frames(&mut self, temporary: &mut TemporaryFrames) {
        for page in temporary.drain(self.node) {
            self.at(page, |shard| {
                shard.cache.pages.compress(page, &mut shard.cache.actions);
                shard.act();
            });
        }
    }

    /// Whether a page will go as soon as it is unpinned.
    pub fn is_recalled(&mut self, page: PageNumber) -> bool {
        self.at(page, |shard| shard.cache.pages.is_recalled(page))
    }

    /// A frame that has a page's content now, if any does, and whether an access would need another node.
    pub fn peek(&mut self, page: PageNumber, access: Access) -> (Option<Frame>, bool) {
        self.at(page, |OpenShard { cache, .. }| {
            (cache.pages.lookup(page, Access::Read), !cache.pages.has_right(page, access))
        })
    }

    /// Writes the part of a boot image that this node is the home of.
    pub fn load(&mut self, segment: &Segment) {
        let (mut address, mut rest, node) = (segment.address, &segment.bytes[..], self.node);
        while !rest.is_empty() {
            let offset = address as usize % PAGE_BYTES;
            let (bytes, later) = rest.split_at(rest.len().min(PAGE_BYTES - offset));
            if let Some(page) =
                PageNumber::containing(address).filter(|&p| node.is_ram(p) && node.is_home_of(p))
            {
                self.at(page, |shard| shard.home.overwrite(page, node.epoch, offset, bytes));
            }
            (address, rest) = (address + bytes.len() as u64, later);
        }
    }

    /// Only a planted bug does this.
    pub fn overwrite(&mut self, page: PageNumber, bytes: &PageBytes) {
        self.at(page, |shard| shard.home.overwrite(page, shard.node.epoch, 0, bytes));
    }
}

/// For other nodes.
impl Call<'_> {
    pub fn handle_coherence(
        &mut self,
        from: NodeId,
        sent_in: Epoch,
        page: PageNumber,
        message: Coherence,
    ) -> Result<(), Refused> {
        let home = if message.is_for_home() { self.node.id } else { from };
        if !self.node.is_ram(page) || self.node.view.home_of(page) != home {
            return Err(Refused::Misplaced("a page with another home"));
        }
        self.change(page, |shard| shard.handle_message(from, sent_in, page, message))
    }

    pub fn handle_store_message(
        &mut self,
        page: PageNumber,
        message: protection::Message,
    ) -> Result<(), Refused> {
        Ok(self.change(page, |shard| shard.home.handle_store_message(page, message))?)
    }

    /// Runs a vCPU's instructions on a page of this home, as soon as it can.
    pub fn accept_delegation(
        &mut self,
        from: NodeId,
        vcpu: VcpuId,
        page: PageNumber,
        work: Box<spanvm_cpu::Delegation>,
    ) {
        let delegated = Delegated::new(from, vcpu, work, self.node.host_time());
        self.change(page, |shard| shard.serve_delegations(page, |queue| queue.push(delegated)));
    }

    /// An interrupt or a fence has come for a vCPU that was delegated here.
    pub fn recall_delegation(&mut self, vcpu: VcpuId, page: PageNumber) {
        let recall =
            |queue: &mut Vec<Delegated>| queue.iter_mut().for_each(|waiting| waiting.recall_if(vcpu));
        self.change(page, |shard| shard.serve_delegations(page, recall));
    }

    /// Looks at every delegation that waits here.
    pub fn serve_delegations(&mut self) {
        for page in self.memory.common.wait_queues.pages() {
            self.change(page, |shard| shard.serve_delegations(page, |_| {}));
        }
    }

    /// A vCPU of this node has run, and may have changed a word that delegations wait for.
    pub fn serve_delegations_if_due(&mut self) {
        if self.memory.common.wait_queues.is_look_due(self.node) {
            self.serve_delegations();
        }
    }
}

/// Lines.
impl Call<'_> {
    /// Requests lines for a slot, which is woken once all have come.
    pub fn request_lines(&mut self, slot: usize, wanted: &mut [(LineNumber, Need)]) {
        self.node.policy.grains.on_fetches(wanted.len());
        self.memory.lines.request(self.node, slot, wanted, &mut self.pending);
    }

    pub fn handle_lines_for_home(
        &mut self,
        from: NodeId,
        sent_in: Epoch,
        batch: &[u8],
    ) -> Result<(), Refused> {
        records(batch).try_for_each(|record| {
            let (line, record) = record?;
            if self.node.home_of_line(line) != Some(self.node.id) || !record.is_for_home() {
                return Err(Refused::Misplaced("a line with another home"));
            }
            let undo = &self.memory.common.undo;
            Ok(self.change(line.page(), |shard| {
                shard.home.handle_line(shard.node, undo, from, sent_in, line, record)
            })?)
        })
    }

    pub fn handle_lines_for_holder(&mut self, from: NodeId, batch: &[u8]) -> Result<(), Refused> {
        self.memory.lines.handle_batch(self.node, from, batch, &mut self.pending)
    }

    /// A vCPU has stopped, which may have ended a grace period.
    pub fn collect_lines(&mut self) {
        self.memory.lines.collect(self.node, &mut self.pending);
    }

    pub fn expire_lines(&mut self, now: Duration) {
        self.memory.lines.expire(self.node, now, &mut self.pending);
    }

    /// Sends home the lines that the running epoch has written, just before its cut.
    pub fn write_back_lines(&mut self) {
        self.memory.lines.end_epoch(self.node, &mut self.pending);
    }

    fn send_lines(&mut self) {
        let (memory, node) = (self.memory, self.node);
        while std::mem::take(&mut self.pending.has_own_lines) {
            let batch = &mut *memory.loopback.lock();
            memory.lines.take_own_batch(node, batch);
            self.handle_lines_for_home(node.id, node.epoch, batch.bytes()).expect(OWN_MESSAGE);
            batch.clear();
            memory.common.line_outboxes.take_own_batch(node, batch);
            self.handle_lines_for_holder(node.id, batch.bytes()).expect(OWN_MESSAGE);
            batch.clear();
        }
        self.pending.unflushed.drain(..).for_each(|holder| memory.common.line_outboxes.flush(node, holder));
    }
}

/// Views, epochs and background work.
impl Call<'_> {
    /// Undoes the open epochs, and takes up what the view gives to this node.
    pub fn enter_view(&mut self) {
        let (view, defers_rebuild) =
            (self.node.view.with_stripes_of(self.node.id), self.node.policy.grace.defers_rebuild());
        self.change_all(|shard| shard.home.enter_view(&view, defers_rebuild));
    }

    /// Holds or resumes the background rebuild, as the recovery grace now says.
    pub fn follow_grace(&mut self) {
        self.change_all(|shard| shard.home.defer_rebuild(shard.node.policy.grace.defers_rebuild()));
    }

    /// Crosses a shard, unless something that needed it already has. Says whether it was the last, so that every page
    /// that the old epoch wrote has been sent home.
    pub fn cross(&mut self, shard: usize) -> bool {
        self.in_shard(shard, |_| ());
        self.memory.shards_to_cross.fetch_sub(1, SeqCst) == 1
    }

    /// Stages a piece of a shard. After the last, and up to `seeds` seeds, says how that went.
    pub fn stage_piece(&mut self, shard: usize, seeds: usize) -> Option<protection::StagedShard> {
        self.in_shard(shard, |shard| {
            let staged = shard.home.stage_piece(shard.common.undo.piece(), seeds);
            shard.settle();
            staged
        })
    }

    /// Puts a piece of the last commit into a shard's parity. Says whether there is more.
    pub fn commit_piece(&mut self, shard: usize) -> bool {
        self.in_shard(shard, |shard| shard.home.update_parity(shard.common.undo.piece()))
    }

    /// Trims the shards after `last`, if the pool is short of frames. Were each trimmed only as it grew, nothing would
    /// keep their sizes alike, and one could thrash while another held pages that are long dead.
    pub fn make_room(&mut self, last: &mut usize) {
        let pool = &self.node.cx.pool;
        for _ in (0..SHARDS_TRIMMED_AT_ONCE).take_while(|_| pool.is_short()) {
            *last = (*last + 1) % self.memory.shards.len();
            if self.in_shard(*last, |shard| shard.cache.trim(shard.node).then(|| shard.act())).is_none() {
                return;
            }
        }
    }

    /// Lets go of new home pages that are still blank, so that they need no frame.
    pub fn sweep_if_due(&mut self, now: Duration) {
        match self.memory.swept_at.try_lock() {
            Some(mut swept_at) if now >= *swept_at + SWEEP_INTERVAL => *swept_at = now,
            _ => return,
        }
        for (number, shard) in self.memory.shards.iter().enumerate() {
            if shard.try_lock().is_some_and(|shard| shard.home.has_new_pages()) {
                self.in_shard(number, |shard| shard.sweep());
            }
        }
    }

    /// Written pages first, since a guest misses most of those twice.
    pub fn list_working_set(&mut self) -> Vec<Guess> {
        let (mut written, mut read) = (Vec::new(), Vec::new());
        for number in 0..self.memory.shards.len() {
            self.in_shard(number, |OpenShard { cache, .. }| {
                let recent = &cache.recent_writes;
                written.extend(recent.pages().map(|page| (page, Access::Write)));
                let busiest = cache.pages.most_used(WORKING_SET_PAGES_PER_SHARD + recent.pages().len());
                let others = busiest.into_iter().filter(|&page| !recent.contains(page));
                read.extend(others.take(WORKING_SET_PAGES_PER_SHARD).map(|page| (page, Access::Read)));
            });
        }
        [written, read].concat()
    }

    /// A page was written lately, on the node that the vCPUs have come from.
    pub fn expect_writes(&mut self, page: PageNumber) {
        self.at(page, |shard| {
            shard.cache.recent_writes.add(page, cache::most_recent_writes(shard.node, shard.common.shards))
        });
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
