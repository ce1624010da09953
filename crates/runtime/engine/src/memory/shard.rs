//! One shard of guest memory: its [`Home`] and its [`Cache`], and the messages between them and their peers.
//!
//! The home is a holder like any other, so each of the four messages of coherence goes either to another node or to the
//! other half of this shard.
//!
//! Every page that an epoch wrote reaches its home at the epoch's end, if not before. So a home keeps undo when it
//! grants itself a write, and when another node returns a page; that message says which epoch wrote it.

use std::sync::Arc;

use spanvm_coherence::{
    BY_CHUNKS, BY_LINES, HolderAction, HolderId, HomeAction, LineAction, Place, Reason, TlbId, Waiter,
};
use spanvm_memory::{Compressor, Frame};
use spanvm_planted::strikes;
use spanvm_policy::Grain;
use spanvm_profile::Count;
use spanvm_protection::HomeStore;
use spanvm_units::{Access, Epoch, LineNumber, NodeId, PageNumber};

use super::cache::Cache;
use super::compression::TemporaryFrames;
use super::credit::Credits;
use super::delegation::{Delegated, WaitQueues};
use super::extents::Extents;
use super::far::Far;
use super::home::Home;
use super::line_batch::Record;
use super::line_post::{Answer, LinePost};
use super::undo_budget::UndoBudget;
use super::{Pending, Requester, Wake};
use crate::Handover;
use crate::node::{LocalNode, Urgency};
use crate::wire::{Claim, Coherence, Content, Message, Refused};

pub(super) const OWN_MESSAGE: &str = "a node keeps the rules when it talks to itself";

/// Waits for a page that is fetched ahead of need.
pub(super) const NOBODY: Waiter = Waiter(u16::MAX);
pub(super) const DEVICES: Waiter = Waiter(u16::MAX - 1);
/// Waits for a page on behalf of the vCPUs that are delegated to it.
const DELEGATIONS: Waiter = Waiter(u16::MAX - 2);

pub(super) struct Shard {
    /// The node's, unless the shard has yet to cross the last cut.
    epoch: Epoch,
    commits: usize,
    pub home: Home,
    pub cache: Cache,
}

/// What all shards of a node share.
pub(super) struct Common {
    pub shards: usize,
    pub undo: UndoBudget,
    pub extents: Arc<Extents>,
    pub credits: Credits,
    pub line_post: LinePost,
    pub far: Far,
    pub wait_queues: WaitQueues,
}

/// A locked shard, with all that it needs to act.
pub(super) struct OpenShard<'a> {
    epoch: &'a mut Epoch,
    pub home: &'a mut Home,
    pub cache: &'a mut Cache,
    pub node: &'a LocalNode,
    pub common: &'a Common,
    pub pending: &'a mut Pending,
}

impl Shard {
    pub fn new(node: &LocalNode, store: HomeStore, least_copies: usize, extents: Arc<Extents>) -> Self {
        Self {
            epoch: node.epoch,
            commits: 0,
            home: Home::new(node.id, store, extents),
            cache: Cache::new(least_copies),
        }
    }

    /// Does this shard's part of the commits that it has not seen. That takes too long to be done for all at once.
    pub fn apply_commits(&mut self, commits: usize) {
        while self.commits < commits {
            self.home.commit();
            self.commits += 1;
        }
    }

    /// Brings the shard into the running epoch, for use.
    pub fn open<'a>(
        &'a mut self,
        node: &'a LocalNode,
        common: &'a Common,
        pending: &'a mut Pending,
    ) -> OpenShard<'a> {
        let Self { epoch, home, cache, .. } = self;
        let mut shard = OpenShard { epoch, home, cache, node, common, pending };
        if *shard.epoch != node.epoch {
            shard.cross();
        }
        shard
    }
}

/// Events.
impl OpenShard<'_> {
    /// Pages that are written back here count in the old epoch. Requests that they unblock run in the new one.
    #[cold]
    fn cross(&mut self) {
        assert_eq!(self.epoch.next(), self.node.epoch, "a shard crosses every cut");
        let mut dropped = Vec::new();
        if self.node.is_protected() {
            dropped = self.cache.end_epoch(self.node, self.common.shards);
            while !self.cache.actions.is_empty() {
                self.act_as_holder();
            }
        }
        *self.epoch = self.node.epoch;
        self.home.begin_epoch(&self.common.undo);
        dropped.into_iter().for_each(|page| self.cache.pages.evict(page, &mut self.cache.actions));
        self.settle();
    }

    /// A page's frame for a hart's TLB, and what that may do with it.
    pub fn map(
        &mut self,
        page: PageNumber,
        access: Access,
        tlb: TlbId,
        temporary: Option<&mut TemporaryFrames>,
    ) -> Option<(Frame, Access)> {
        let (frame, most) = self.map_frame(page, access, tlb, temporary)?;
        if most > access && self.try_to_make_way(page, most, None).is_ok() {
            return Some((frame, most));
        } else if self.make_way(page, access, None) {
            return Some((frame, access));
        }
        self.settle();
        None
    }

    /// A page's frame, for use under this lock.
    pub fn access(&mut self, page: PageNumber, access: Access) -> Option<Frame> {
        self.cache.pages.access(page, access).filter(|_| self.make_way(page, access, None))
    }

    /// As [`Self::map`], but heedless of chunks. With no `temporary` frames, a compressed copy gets one to keep.
    pub(super) fn map_frame(
        &mut self,
        page: PageNumber,
        access: Access,
        tlb: TlbId,
        temporary: Option<&mut TemporaryFrames>,
    ) -> Option<(Frame, Access)> {
        let mut mapped = self.cache.pages.map(page, access, tlb);
        if mapped.is_none() && access == Access::Write && self.wake_if_dormant(page) {
            mapped = self.cache.pages.map(page, access, tlb);
        }
        if mapped.is_some() || !self.cache.pages.is_compressed(page) {
            return mapped.or_else(|| self.map_own(page, access, tlb));
        }
        let is_busy = self.cache.decompress(self.node, page);
        let mapped = self.cache.pages.map(page, access, tlb);
        match temporary.filter(|_| mapped.is_some() && !is_busy && !self.node.cx.pool.is_roomy()) {
            Some(temporary) => temporary.add(page),
            None => {
                self.cache.promote(self.node, page);
                self.settle();
            }
        }
        mapped
    }

    /// A home page that is blank, or that a cut or a new view has taken away, needs no other node. So a vCPU gets it
    /// without ending its slice. If anything is in the way after all, it misses the page like any other.
    fn map_own(&mut self, page: PageNumber, access: Access, tlb: TlbId) -> Option<(Frame, Access)> {
        let (node, is_write) = (self.node, access == Access::Write);
        let is_simple = node.is_home_of(page)
            && !(is_write && node.rents_to_write(page))
            && node.policy.grains.of(page) == Grain::Page
            && !node.policy.is_contested(page)
            && self.home.is_at_hand(page)
            && (!is_write || self.home.reserve_undo(node, &self.common.undo, page, Claim::Ordinary));
        is_simple.then(|| {
            self.pending.own_grants += 1;
            self.wait_for(page, access, NOBODY);
            self.settle();
            self.cache.pages.map(page, access, tlb)
        })?
    }

    /// The waiter is woken when the shard is settled, if the page is here by then.
    pub fn wait_for(&mut self, page: PageNumber, access: Access, waiter: Waiter) {
        if self.cache.pages.is_compressed(page) {
            self.cache.decompress(self.node, page);
            self.cache.promote(self.node, page);
        }
        if access == Access::Write {
            self.wake_if_dormant(page);
        }
        self.cache.pages.handle_miss(page, access, waiter, &mut self.cache.actions);
    }

    /// The page's request for writing has this claim at least, even if it has left already.
    pub fn raise_claim(&mut self, page: PageNumber, claim: Claim) {
        let node = self.node;
        if !(self.cache.raise_claim(page, claim)
            && node.is_protected()
            && self.cache.pages.is_requested(page))
        {
            return;
        }
        match node.view.home_of(page) {
            home if home == node.id => {
                self.home.handle_raise(node, &self.common.undo, page, home, claim).expect(OWN_MESSAGE)
            }
            home => self.tell(home, page, Coherence::Raise(claim), true),
        }
    }

    /// Lets a page be written, if it is dormant and there is credit for it. Says whether it has.
    fn wake_if_dormant(&mut self, page: PageNumber) -> bool {
        let is_woken =
            self.cache.pages.is_dormant(page) && self.common.credits.spend_on_copy(self.node, page);
        if is_woken {
            self.node.count(Count::CreditedWrites, 1);
            self.cache.pages.wake(page);
        }
        is_woken
    }

    pub fn handle_message(
        &mut self,
        from: NodeId,
        sent_in: Epoch,
        page: PageNumber,
        message: Coherence,
    ) -> Result<(), Refused> {
        let (node, undo) = (self.node, &self.common.undo);
        match message {
            Coherence::Request(request) => self.home.handle_request(node, undo, page, from, request)?,
            Coherence::Raise(claim) => self.home.handle_raise(node, undo, page, from, claim)?,
            Coherence::Recall(keep) => self.cache.handle_recall(node, page, keep),
            Coherence::Release(keep, content) => {
                if !matches!(content, Content::Unchanged) {
                    self.home.store().check_open(sent_in)?;
                }
                self.home.handle_release(page, from, keep)?;
                self.home.take_back(undo, page, sent_in, content);
            }
            Coherence::WriteBack { content, is_dormant } => {
                self.home.check_write_back(page, from, sent_in == node.epoch)?;
                let written_in = Epoch(sent_in.0 - 1);
                self.home.store().check_open(written_in)?;
                self.home.take_back(undo, page, written_in, content);
                if !is_dormant {
                    self.home.reserve_undo(node, undo, page, Claim::Overdraft);
                }
            }
            Coherence::Grant(access, content) => {
                let place = content.store(&node.cx.pool).map_or(Place::Unchanged, Place::Copy);
                self.take_grant(page, access, place)?;
            }
        }
        Ok(())
    }

    /// Takes a holder's record, and settles the shard. Nearly always that takes one answer at the most.
    pub fn handle_line(
        &mut self,
        from: HolderId,
        sent_in: Epoch,
        line: LineNumber,
        record: Record,
    ) -> Result<(), Refused> {
        let is_written = matches!(record, Record::Release(_, Some(_)) | Record::WriteBack(..));
        if is_written {
            self.home.store().check_open(sent_in)?;
        }
        let outcome = self.home.handle_line(self.node, &self.common.undo, from, sent_in, line, record);
        if let [only] = self.home.line_actions[..] {
            self.home.line_actions.clear();
            self.act_for_lines(only);
        }
        if self.home.has_actions() || is_written {
            self.settle();
        }
        Ok(outcome?)
    }

    /// Changes a page's queue of delegations, and runs them. The home holds the page for that as any node would.
    pub fn serve_delegations(&mut self, page: PageNumber, change: impl FnOnce(&mut Vec<Delegated>)) {
        let mut hold = |access| Some((self.access(page, access)?, access));
        let held = hold(Access::Write).or_else(|| hold(Access::Read));
        if let Some(needed) = self.common.wait_queues.serve(self.node, page, held, change) {
            if needed == Access::Write {
                self.raise_claim(page, Claim::Boosted);
            }
            self.wait_for(page, needed, DELEGATIONS);
        }
    }

    /// Takes new home pages that are still blank out of the TLBs. Each is looked at again when it has left them.
    pub fn sweep(&mut self) {
        for page in self.home.take_blank_pages() {
            self.cache.pages.handle_recall(page, None, &mut self.cache.actions);
        }
        self.settle();
    }
}

/// Doing what the state machines ask.
impl OpenShard<'_> {
    pub fn settle(&mut self) {
        if self.node.cx.pool.is_nearly_empty() {
            self.cache.trim(self.node);
        }
        self.act();
    }

    pub fn act(&mut self) {
        while !self.cache.actions.is_empty() || self.home.has_actions() {
            self.act_as_holder();
            self.drain(|shard| &mut shard.home.actions, Self::act_as_home);
            self.drain(|shard| &mut shard.home.line_actions, Self::act_for_lines);
            self.home.act_for_store(self.node, &self.common.undo);
        }
    }

    /// Acts on what is in one of the shard's lists now, in order. Acting may add to the list.
    fn drain<A>(&mut self, list: impl Fn(&mut Self) -> &mut Vec<A>, act: impl Fn(&mut Self, A)) {
        let mut batch = std::mem::take(list(self));
        batch.drain(..).for_each(|action| act(self, action));
        if list(self).is_empty() {
            *list(self) = batch;
        }
    }

    fn act_as_holder(&mut self) {
        self.drain(|shard| &mut shard.cache.actions, Self::do_holder_action);
    }

    fn do_holder_action(&mut self, action: HolderAction<Frame>) {
        match action {
            HolderAction::Request { page, access } => self.request(page, access),
            HolderAction::Unmap { page, keep, tlbs, reason } => {
                let end_chunk = |slot| self.pending.wakes.push(Wake::Chunk(slot));
                self.cache.unmap(self.node, page, keep, tlbs, reason, end_chunk)
            }
            HolderAction::Release { page, is_written, keep, frame, reason } => {
                self.release(page, is_written, keep, frame, reason)
            }
            HolderAction::WriteBack { page, frame, is_dormant } => self.write_back(page, frame, is_dormant),
            HolderAction::KeepUndo { page } => self.keep_undo(page),
            HolderAction::Compress { page, frame } => {
                self.cache.compress(self.node, page, frame, self.common.shards)
            }
            HolderAction::Wake { page, waiter: NOBODY } => {
                self.cache.pages.unpin(page, &mut self.cache.actions)
            }
            HolderAction::Wake { page, waiter: DELEGATIONS } => {
                self.serve_delegations(page, |_| {});
                self.cache.pages.unpin(page, &mut self.cache.actions);
            }
            HolderAction::Wake { page, waiter: DEVICES } => {
                self.pending.wakes.push(Wake::Page(Requester::Devices, page))
            }
            HolderAction::Wake { page, waiter } => {
                self.pending.wakes.push(Wake::Page(Requester::Slot(waiter.0.into()), page))
            }
        }
    }

    fn request(&mut self, page: PageNumber, access: Access) {
        let (node, request) = (self.node, self.cache.request_for(self.node, page, access));
        match node.view.home_of(page) {
            home if home == node.id => {
                self.home.handle_request(node, &self.common.undo, page, home, request).expect(OWN_MESSAGE)
            }
            home => {
                // A lease that is in the way goes back ahead of the request, which spares the home a recall.
                self.common.extents.handle_request(node, page, access);
                self.tell(home, page, Coherence::Request(request), true)
            }
        }
    }

    fn take_grant(&mut self, page: PageNumber, access: Access, place: Place<Frame>) -> Result<(), Refused> {
        let frame = self.cache.handle_grant(page, access, place)?;
        self.node.policy.grains.on_grant(page);
        self.record(*self.epoch, page, Some(access), frame);
        Ok(())
    }

    fn release(
        &mut self,
        page: PageNumber,
        is_written: bool,
        keep: Option<Access>,
        own: Option<Frame>,
        reason: Reason,
    ) {
        let (node, frame) = (self.node, self.cache.frame_to_read(page, own));
        self.record(*self.epoch, page, keep, frame);
        if node.is_home_of(page) {
            return self.home.handle_own_release(node, page, keep).expect(OWN_MESSAGE);
        }
        let compressor = &mut Compressor::default();
        let content = if is_written { Content::of(Some(frame), compressor) } else { Content::Unchanged };
        self.tell(
            node.view.home_of(page),
            page,
            Coherence::Release(keep, content),
            reason != Reason::Eviction,
        );
        if reason == Reason::Eviction {
            node.count(Count::Evictions, 1);
            node.policy.grains.on_loss(page);
        }
        if keep.is_none() {
            self.cache.free(node, page, own);
        }
    }

    fn write_back(&self, page: PageNumber, own: Option<Frame>, is_dormant: bool) {
        let (node, frame) = (self.node, self.cache.frame_to_read(page, own));
        self.record(*self.epoch, page, Some(Access::Read), frame);
        self.record(node.epoch, page, Some(Access::Write), frame);
        node.count(Count::WriteBacks, 1);
        if !strikes("dropped-write-back", 10) {
            let compressor = &mut Compressor::default();
            let message = Coherence::WriteBack { content: Content::of(Some(frame), compressor), is_dormant };
            node.send(node.view.home_of(page), Message::Coherence(page, message));
        }
    }

    fn keep_undo(&mut self, page: PageNumber) {
        let (node, undo) = (self.node, &self.common.undo);
        undo.charge(1);
        let frame = self.home.frame_for_own_use(node, undo, page, Access::Write);
        self.record(*self.epoch, page, Some(Access::Read), frame);
        self.record(node.epoch, page, Some(Access::Write), frame);
    }

    fn act_as_home(&mut self, action: HomeAction) {
        let node = self.node;
        match action {
            HomeAction::Recall { page, from: BY_CHUNKS, keep } => self.recall_from_chunks(page, keep),
            HomeAction::Grant { page, to: BY_CHUNKS, access, .. } => self.grant_to_chunks(page, access),
            HomeAction::Recall { page, from: BY_LINES, keep } => self.home.recall_lines(page, keep),
            HomeAction::Grant { page, to: BY_LINES, access, .. } => self.home.serve_lines(page, access),
            HomeAction::Recall { page, from, keep } if from == node.id => {
                self.cache.handle_recall(node, page, keep)
            }
            HomeAction::Recall { page, from, keep: None } if strikes("two-writers", 2000) => {
                self.home.handle_release(page, from, None).expect(OWN_MESSAGE)
            }
            HomeAction::Recall { page, from, keep } => self.tell(from, page, Coherence::Recall(keep), true),
            HomeAction::Grant { page, to, access, upgrade } => self.grant(page, to, access, upgrade),
        }
    }

    fn act_for_lines(&mut self, action: LineAction) {
        let (node, post) = (self.node, &self.common.line_post);
        match action {
            LineAction::Grant { line, to, rights } => {
                post.answer(to, line, Answer::Grant(rights, self.home.frame(line.page())), self.pending)
            }
            LineAction::Recall { line, from, keep } if strikes("two-line-writers", 2000) => {
                let release = Record::Release(keep, None);
                _ = self.home.handle_line(node, &self.common.undo, from, node.epoch, line, release)
            }
            LineAction::Recall { line, from, keep } => {
                post.answer(from, line, Answer::Recall(keep), self.pending)
            }
            LineAction::RequestPage(page, need) => {
                self.home.request_for_lines(node, &self.common.undo, page, BY_LINES, need).expect(OWN_MESSAGE)
            }
            LineAction::ReleasePage(page, keep) => {
                self.home.handle_release(page, BY_LINES, keep).expect(OWN_MESSAGE)
            }
        }
    }

    fn grant(&mut self, page: PageNumber, to: NodeId, access: Access, is_upgrade: bool) {
        self.node.cx.turnover.handle_grant(page, access);
        if to == self.node.id {
            let frame = self.home.frame_for_own_use(self.node, &self.common.undo, page, access);
            let place = if is_upgrade { Place::Unchanged } else { Place::Home(frame) };
            return self.take_grant(page, access, place).expect(OWN_MESSAGE);
        }
        let compressor = &mut Compressor::default();
        let content =
            if is_upgrade { Content::Unchanged } else { Content::of(self.home.frame(page), compressor) };
        self.tell(to, page, Coherence::Grant(access, content), true);
    }

    fn tell(&self, to: NodeId, page: PageNumber, message: Coherence, is_awaited: bool) {
        let urgency = match is_awaited {
            true if self.node.policy.is_urgent(page) => Urgency::AtOnce,
            true => Urgency::Ordinary,
            false => Urgency::Unhurried,
        };
        self.node.send_in(*self.epoch, to, Message::Coherence(page, message), urgency);
    }

    fn record(&self, epoch: Epoch, page: PageNumber, access: Option<Access>, frame: Frame) {
        self.node.cx.host.record_handover(Handover { view: self.node.view.id, epoch, page, access, frame });
    }
}
