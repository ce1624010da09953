//! All that the rest of the engine can ask of memory while the guest runs.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use smallvec::SmallVec;
use spanvm_board::boot::Segment;
use spanvm_coherence::{HolderId, TlbId};
use spanvm_memory::{Frame, PageBytes};
use spanvm_policy::{Guess, WORKING_SET_PAGES_PER_SHARD};
use spanvm_profile::Count;
use spanvm_protection::{self as protection};
use spanvm_units::{Access, Epoch, NodeId, PAGE_BYTES, PageNumber, VcpuId};

use super::compression::TemporaryFrames;
use super::delegation::Delegated;
use super::line_batch::records;
use super::line_post::OwnBatch;
use super::lines::{LinesCall, WantedLines};
use super::shard::{NOBODY, OWN_MESSAGE, OpenShard};
use super::{Memory, Pending, Requester, Wake};
use crate::node::LocalNode;
use crate::wire::{Claim, Coherence, Refused};

const SHARDS_TRIMMED_AT_ONCE: usize = 2;
/// A new home page is looked at once, between one and two of these after it got its frame.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

/// A call into memory, which collects those whom it wakes.
pub(crate) struct Call<'a> {
    pub(super) memory: &'a Memory,
    pub(super) node: &'a LocalNode,
    pub(super) pending: Pending,
}

impl<'a> Call<'a> {
    pub(super) fn new(memory: &'a Memory, node: &'a LocalNode) -> Self {
        Self { memory, node, pending: Pending::default() }
    }

    /// Does what has been left until its locks were free, and returns those whom it has woken.
    pub(super) fn finish(mut self) -> SmallVec<[Wake; 4]> {
        if self.pending.attends_loopback || !self.pending.unflushed.is_empty() {
            self.send_lines();
        }
        self.pending.wakes
    }

    pub(super) fn in_shard<R>(&mut self, number: usize, act: impl FnOnce(&mut OpenShard) -> R) -> R {
        let mut shard = self.memory.shards[number].lock();
        shard.apply_commits(self.memory.commits.load(SeqCst));
        act(&mut shard.open(self.node, &self.memory.common, &mut self.pending))
    }

    pub(super) fn shard_of(&self, page: PageNumber) -> usize {
        protection::Shard::number_of(page, self.memory.shards.len() as u32)
    }

    pub(super) fn at<R>(&mut self, page: PageNumber, look: impl FnOnce(&mut OpenShard) -> R) -> R {
        self.in_shard(self.shard_of(page), look)
    }

    /// As `at`, and then does all that the shard's state machines ask.
    pub(super) fn change<R>(&mut self, page: PageNumber, change: impl FnOnce(&mut OpenShard) -> R) -> R {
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
        temporary: Option<&mut TemporaryFrames>,
    ) -> Option<(Frame, Access)> {
        self.at(page, |shard| shard.map(page, access, tlb, temporary))
    }

    /// Enters a page that a lent TLB has just mapped in the node's table of frames, unless it is on its way out. Says whether it has.
    pub fn share(&mut self, page: PageNumber, access: Access, tlb: TlbId) -> bool {
        // Each eviction of a page in that table would wait for every vCPU that uses the table.
        (self.node.is_home_of(page) || self.node.cx.pool.is_roomy())
            && self.at(page, |shard| {
                let frame = shard.cache.pages.lookup(page, access);
                frame.is_some_and(|frame| shard.node.cpus.tlbs().frames().insert(page, frame, access, tlb))
            })
    }

    /// How many pages this node has granted itself for this call to map.
    pub fn own_grants(&self) -> u32 {
        self.pending.own_grants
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
        self.change(page, |shard| shard.access(page, access).map(touch))
    }

    /// Requests a page. The requester is woken when it is here, which may be at once. Says whether it has to wait.
    pub fn request(&mut self, page: PageNumber, access: Access, claim: Claim, requester: Requester) -> bool {
        let must_wait = self.at(page, |shard| {
            shard.raise_claim(page, claim);
            shard.wait_for(page, access, requester.into());
            shard.settle();
            shard.cache.must_wait(page, access)
        });
        self.node.count(Count::Misses, must_wait.into());
        must_wait
    }

    /// The page's request for writing has this claim, at least.
    pub fn raise_claim(&mut self, page: PageNumber, claim: Claim) {
        if claim != Claim::Ordinary {
            self.change(page, |shard| shard.raise_claim(page, claim));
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
        self.node.count(Count::RepairBytesReceived, message.repair_bytes());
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
    /// Requests lines for a vCPU that is not running, which is woken once all have come.
    pub fn request_lines(&mut self, vcpu: VcpuId, wanted: WantedLines) {
        self.lines().request(vcpu, wanted);
    }

    /// A vCPU has ended the run for which it was [lent its lines](Memory::lend_lines).
    pub fn return_lines(&mut self, vcpu: VcpuId) {
        self.lines().end_run(vcpu);
    }

    pub fn handle_lines_for_home(
        &mut self,
        from: HolderId,
        sent_in: Epoch,
        batch: &[u8],
    ) -> Result<(), Refused> {
        if from.1.0 >= self.node.view.shape.vcpus {
            return Err(Refused::Misplaced("a vCPU"));
        }
        records(batch).try_for_each(|record| {
            let (line, record) = record?;
            if self.node.home_of_line(line) != Some(self.node.id) || !record.is_for_home() {
                return Err(Refused::Misplaced("a line with another home"));
            }
            self.at(line.page(), |shard| shard.handle_line(from, sent_in, line, record))
        })
    }

    pub fn handle_lines_for_holder(
        &mut self,
        from: NodeId,
        vcpu: VcpuId,
        batch: &[u8],
    ) -> Result<(), Refused> {
        self.lines().handle_batch(from, vcpu, batch)
    }

    /// Sends home the lines that the running epoch has written, just before its cut, and says how many.
    pub fn write_back_lines(&mut self) -> usize {
        self.lines().end_epoch()
    }

    fn lines(&mut self) -> LinesCall<'_> {
        let Self { memory, node, pending } = self;
        LinesCall { lines: &memory.lines, node, post: &memory.common.line_post, pending }
    }

    fn send_lines(&mut self) {
        let (post, node) = (&self.memory.common.line_post, self.node);
        loop {
            while let Some(vcpu) = self.pending.unflushed.pop() {
                post.flush(node, vcpu, &mut self.pending);
            }
            let handled = match post.take_own(&mut self.pending) {
                Some(OwnBatch::ForHome(vcpu, batch)) => {
                    self.handle_lines_for_home(HolderId(node.id, vcpu), node.epoch, &batch)
                }
                Some(OwnBatch::ForHolder(vcpu, batch)) => self.handle_lines_for_holder(node.id, vcpu, &batch),
                None => return,
            };
            handled.expect(OWN_MESSAGE);
        }
    }
}

/// Views, epochs and background work.
impl Call<'_> {
    /// Undoes the open epochs, and takes up what the view gives to this node.
    pub fn enter_view(&mut self) {
        let (view, defers_rebuild) =
            (self.node.view.with_stripes_of(self.node.id), self.node.policy.grace.defers_rebuild());
        let awaits_claims = !self.node.view.claimants().is_empty();
        self.change_all(|shard| shard.home.enter_view(&view, defers_rebuild, awaits_claims));
    }

    /// New stripes no longer wait for their holders' claims.
    pub fn begin_seeding(&mut self) {
        self.change_all(|shard| shard.home.begin_seeding());
    }

    /// New stripes no longer wait for this node's disk.
    pub fn continue_repair(&mut self) {
        self.change_all(|shard| shard.home.continue_repair());
    }

    /// Forgets the stripes that the repair has replaced.
    pub fn drop_degraded(&mut self) {
        self.change_all(|shard| shard.home.drop_degraded());
    }

    /// Forgets the stripes that have waited in vain.
    pub fn drop_unseeded(&mut self) {
        self.change_all(|shard| shard.home.drop_unseeded());
    }

    /// Holds or resumes the background rebuild, as the recovery grace now says.
    pub fn follow_grace(&mut self) {
        self.change_all(|shard| shard.home.defer_rebuild(shard.node.policy.grace.defers_rebuild()));
    }

    /// Crosses a shard, unless something that needed it already has. Says whether it was the last, so that every page
    /// that the old epoch wrote has been sent home.
    pub fn cross(&mut self, shard: usize) -> bool {
        self.in_shard(shard, |_| ());
        if shard == 0 {
            self.admit_fills();
            self.give_overdue_credit();
        }
        self.memory.shards_to_cross.fetch_sub(1, SeqCst) == 1
    }

    /// Stages a piece of a shard. After the last, says how that went.
    pub fn stage_piece(&mut self, shard: usize, read_window_pages: usize) -> Option<protection::StagedShard> {
        self.in_shard(shard, |shard| {
            let staged = shard.home.stage_piece(shard.common.undo.piece(), read_window_pages);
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
                written.extend(recent.rewritten_pages().map(|page| (page, Access::Write)));
                let busiest = cache.pages.most_used(WORKING_SET_PAGES_PER_SHARD + recent.pages().len());
                let others = busiest.into_iter().filter(|&page| !recent.contains(page));
                read.extend(others.take(WORKING_SET_PAGES_PER_SHARD).map(|page| (page, Access::Read)));
            });
        }
        [written, read].concat()
    }

    /// A page was written lately, on the node that the vCPUs have come from.
    pub fn expect_writes(&mut self, page: PageNumber) {
        self.at(page, |shard| shard.cache.recent_writes.expect(page));
    }
}
