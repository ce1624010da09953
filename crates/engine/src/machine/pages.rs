//! Guest memory on a node: coherence, joined to frames, TLBs and the vault.
//!
//! Pages are spread over shards, each with its own lock, so no lock is common to all faults. Everything about
//! a page happens under its shard's lock, sending included, which keeps its messages in order.
//!
//! A node may write only in the epoch in which it got the right to. So a home keeps undo when it grants
//! itself a write, and when another node returns a page; that message's epoch is the epoch of the writes.

use std::sync::atomic::Ordering::Relaxed;

use parking_lot::MutexGuard;
use rustc_hash::{FxHashMap, FxHashSet};
use spanvm_coherence::{Directory, HolderAction, Holdings, HomeAction, Place, Users, Waiter};
use spanvm_memory::Frame;
use spanvm_planted::strikes;
use spanvm_protection::{self as protection, Vault};
use spanvm_units::{Access, Block, Epoch, NodeId, PAGE_BYTES, PAGE_LINES, PageNumber};

use super::Machine;
use super::splitting::{SPLITTER, Splits};
use crate::Handover;
use crate::seat::Note;
use crate::trays::Trays;
use crate::wire::{Coherence, Content, Message, Refused, Request};

pub(super) const OWN_MESSAGE: &str = "a node keeps the rules when it talks to itself";

/// Waits for a page that is fetched ahead of need.
const NOBODY: Waiter = Waiter(u16::MAX);
pub(super) const DEVICES: Waiter = Waiter(u16::MAX - 1);

pub(super) struct Shard {
    pub vault: Vault,
    pub holdings: Holdings<Frame, Block>,
    pub directory: Directory<Block>,
    pub splits: Splits,
    pub trays: Trays,
    /// Pages that a fetch or a device waits for.
    insisted: FxHashSet<PageNumber>,
    /// How many running vCPUs still have a page in their TLBs.
    unmapping: FxHashMap<Block, usize>,
    /// Requests for pages that are being rebuilt.
    awaiting_rebuild: FxHashMap<PageNumber, Vec<(Block, NodeId, Request)>>,
    /// The home pages that this epoch has room to change.
    reserved: FxHashSet<PageNumber>,
    /// Pages that are wanted for the second half of a store.
    second_halves: FxHashSet<Block>,
    /// Requests to write for which this epoch has no room.
    awaiting_cut: Vec<(Block, NodeId, Request)>,
    /// Copies that a cut has taken from gathered vCPUs. They have no rival, so all are asked back at once.
    to_write_again: Vec<Block>,
    /// What the state machines have asked for. Empty whenever the lock is free.
    holder_actions: Vec<HolderAction<Frame, Block>>,
    pub home_actions: Vec<HomeAction<Block>>,
    pub vault_actions: Vec<protection::Action>,
}

impl Shard {
    pub fn new(vault: Vault, copies: usize) -> Self {
        let (directory, unmapping, awaiting_rebuild, reserved, second_halves, awaiting_cut) =
            Default::default();
        let (to_write_again, holder_actions, home_actions, vault_actions) = Default::default();
        let holdings = Holdings::new(copies);
        Self {
            vault,
            holdings,
            directory,
            splits: Splits::default(),
            trays: Trays::default(),
            insisted: FxHashSet::default(),
            unmapping,
            awaiting_rebuild,
            reserved,
            second_halves,
            awaiting_cut,
            to_write_again,
            holder_actions,
            home_actions,
            vault_actions,
        }
    }
}

/// For this node's vCPUs and devices.
impl Machine {
    pub(super) fn shard(&self, page: PageNumber) -> MutexGuard<'_, Shard> {
        self.shards[protection::Shard::number_of(page, self.shards.len() as u32)].lock()
    }

    pub(super) fn map(&self, page: Block, access: Access, user: Waiter) -> Option<Frame> {
        self.shard(page.page).holdings.map(page, access, user)
    }

    pub(super) fn seal(&self, page: PageNumber, user: Waiter) -> Option<Frame> {
        let shard = &mut *self.shard(page);
        let frame = shard.holdings.seal(page.into(), user, &mut shard.holder_actions);
        self.settle(shard);
        frame
    }

    /// The page about to be missed completes a store across two pages. Its home must not make it wait for the
    /// next epoch, since the cut would take the other page away.
    pub(super) fn expect_second_half(&self, page: Block) {
        self.shard(page.page).second_halves.insert(page);
    }

    /// The page about to be missed is needed whole.
    pub(super) fn insist(&self, page: PageNumber) {
        self.shard(page).insisted.insert(page);
    }

    pub(super) fn handle_miss(&self, page: Block, access: Access, waiter: Waiter) {
        let shard = &mut *self.shard(page.page);
        shard.holdings.handle_miss(page, access, waiter, &mut shard.holder_actions);
        self.settle(shard);
        if shard.holdings.lookup(page, access).is_none() {
            self.cx.misses.fetch_add(1, Relaxed);
            self.cx.line_misses.fetch_add(page.line.is_some().into(), Relaxed);
        }
    }

    /// Ends the seats, with their waits and their pins.
    pub(super) fn forget_seats(&mut self) {
        for shard in &mut self.shards {
            shard.get_mut().holdings.forget_waiters(|waiter| waiter != DEVICES);
        }
        for mut seat in std::mem::take(&mut self.seats) {
            seat.take_pins(|page| self.unpin(page));
        }
    }

    pub(super) fn prefetch(&self, page: PageNumber) {
        self.handle_miss(page.into(), Access::Read, NOBODY);
    }

    pub(super) fn unpin(&self, page: Block) {
        let shard = &mut *self.shard(page.page);
        shard.holdings.unpin(page, &mut shard.holder_actions);
        self.settle(shard);
    }

    /// A vCPU that was running has taken a page out of its TLB.
    pub(super) fn handle_unmapped(&self, page: Block) {
        let shard = &mut *self.shard(page.page);
        let remaining = shard.unmapping.get_mut(&page).expect("the page is being unmapped");
        *remaining -= 1;
        if *remaining == 0 {
            shard.unmapping.remove(&page);
            shard.holdings.handle_unmapped(page, &mut shard.holder_actions);
            self.settle(shard);
        }
    }

    /// Returns every page that this epoch may have written. What that sets free is for the next epoch, and
    /// waits for [`Machine::resume_writing`].
    pub(super) fn stop_writing(&self, shard: &mut Shard) {
        if self.gathering.is_gathered() {
            shard.to_write_again.extend(shard.holdings.written_copies());
        }
        shard.holdings.give_up_writing(&mut shard.holder_actions);
        while !shard.holder_actions.is_empty() {
            self.act_as_holder(shard);
        }
    }

    pub(super) fn resume_writing(&self, shard: &mut Shard) {
        for page in shard.to_write_again.drain(..) {
            shard.holdings.handle_miss(page, Access::Write, NOBODY, &mut shard.holder_actions);
        }
        shard.reserved.clear();
        for (page, from, request) in std::mem::take(&mut shard.awaiting_cut) {
            self.written_pages.fetch_add(shard.reserved.insert(page.page).into(), Relaxed);
            self.route(shard, page, from, request);
        }
        self.settle(shard);
    }
}

/// For other nodes.
impl Machine {
    pub(super) fn handle_coherence(
        &self,
        from: NodeId,
        sent_in: Epoch,
        page: Block,
        message: Coherence,
    ) -> Result<(), Refused> {
        let home = match message {
            Coherence::Request(..) | Coherence::Release(..) | Coherence::Complaint => self.cx.me,
            Coherence::Grant(..) | Coherence::Recall(_) | Coherence::Refusal => from,
        };
        if page.page.0 >= self.view.shape.ram_pages
            || page.line >= Some(PAGE_LINES as u8)
            || self.view.home_of(page.page) != home
        {
            return Err(Refused::Misplaced("a page with another home"));
        }
        let shard = &mut *self.shard(page.page);
        match message {
            Coherence::Request(request) => self.admit(shard, page, from, request),
            Coherence::Recall(keep) => shard.holdings.handle_recall(page, keep, &mut shard.holder_actions),
            Coherence::Release(keep, content) => {
                let bytes = content.bytes(page)?;
                if page.line.is_some() && keep.is_none() && !shard.directory.is_wanted(page) {
                    self.handle_eviction(shard, page.page, from);
                }
                shard.directory.handle_release(page, from, keep, &mut shard.home_actions)?;
                if let Some(bytes) = bytes {
                    shard.vault.write(page.page, sent_in, page.bytes().start, bytes);
                }
            }
            Coherence::Refusal => self.take_refusal(shard, page)?,
            Coherence::Complaint => self.handle_complaint(shard, page.page),
            Coherence::Grant(access, content) => {
                self.thrashing.handle_grant(page.page, || self.now());
                let place = content.bytes(page)?.map_or(Place::Unchanged, |bytes| {
                    let pool = &self.cx.pool;
                    let frame =
                        page.line.map_or_else(|| pool.allocate(), |line| shard.trays.allocate(line, pool));
                    frame.write(page.bytes().start, bytes);
                    Place::Copy(frame)
                });
                self.take_grant(shard, page, access, place)?;
            }
        }
        self.settle(shard);
        Ok(())
    }

    pub(super) fn handle_vault_message(
        &self,
        page: PageNumber,
        message: protection::Message,
    ) -> Result<(), Refused> {
        let shard = &mut *self.shard(page);
        shard.vault.handle_message(page, message, &mut shard.vault_actions)?;
        self.settle(shard);
        Ok(())
    }

    /// Passes a request to the directory, once the page exists and the epoch has room for its undo.
    fn admit(&self, shard: &mut Shard, page: Block, from: NodeId, request: Request) {
        if shard.vault.is_lost(page.page) {
            shard.awaiting_rebuild.entry(page.page).or_default().push((page, from, request));
            shard.vault.demand(page.page, &mut shard.vault_actions);
        } else if request.access == Access::Write
            && !self.reserve_undo(page.page, request.overdraft, &mut shard.reserved)
        {
            shard.awaiting_cut.push((page, from, request));
        } else {
            self.route(shard, page, from, request);
        }
    }
}

/// Doing what the state machines ask.
impl Machine {
    pub(super) fn settle(&self, shard: &mut Shard) {
        while !(shard.holder_actions.is_empty()
            && shard.home_actions.is_empty()
            && shard.vault_actions.is_empty())
        {
            self.act_as_holder(shard);
            drain(shard, |shard| &mut shard.home_actions, |shard, action| self.act_as_home(shard, action));
            drain(shard, |shard| &mut shard.vault_actions, |shard, action| self.act_for_vault(shard, action));
        }
    }

    fn act_as_holder(&self, shard: &mut Shard) {
        drain(
            shard,
            |shard| &mut shard.holder_actions,
            |shard, action| match action {
                HolderAction::Request { page, access } => self.request(shard, page, access),
                HolderAction::Unmap { page, keep, users } => self.unmap(shard, page, keep, users),
                HolderAction::Release { page, had, keep, frame } => {
                    self.release(shard, page, had, keep, frame)
                }
                HolderAction::Wake { page, waiter: NOBODY } => {
                    shard.holdings.unpin(page, &mut shard.holder_actions)
                }
                HolderAction::Wake { page, waiter: DEVICES } => self.wake_devices(page.page),
                HolderAction::Wake { waiter, .. } => self.notify(waiter.0.into(), Note::Granted),
            },
        );
    }

    fn request(&self, shard: &mut Shard, page: Block, access: Access) {
        let request = Request {
            access,
            overdraft: shard.second_halves.contains(&page),
            insists: page.line.is_none() && shard.insisted.remove(&page.page),
        };
        match self.view.home_of(page.page) {
            home if home == self.cx.me => self.admit(shard, page, home, request),
            home => {
                self.thrashing.handle_request(page.page, || self.now());
                self.send(home, Message::Coherence(page, Coherence::Request(request)));
            }
        }
    }

    fn take_grant(
        &self,
        shard: &mut Shard,
        page: Block,
        access: Access,
        place: Place<Frame>,
    ) -> Result<(), Refused> {
        let frame = shard.holdings.handle_grant(page, access, place, &mut shard.holder_actions)?;
        self.record(page, Some(access), frame);
        self.hints.set(page.page, page.line.is_some());
        if access == Access::Write {
            shard.second_halves.remove(&page);
        }
        Ok(())
    }

    pub(super) fn take_refusal(&self, shard: &mut Shard, block: Block) -> Result<(), Refused> {
        shard.holdings.handle_refusal(block, &mut shard.holder_actions)?;
        self.thrashing.handle_grant(block.page, || self.now());
        self.hints.set(block.page, block.line.is_none());
        Ok(())
    }

    fn record(&self, page: Block, access: Option<Access>, frame: Frame) {
        self.cx.host.record_handover(Handover {
            view: self.view.id,
            epoch: self.epoch,
            block: page,
            access,
            frame,
        });
    }

    fn unmap(&self, shard: &mut Shard, page: Block, keep: Option<Access>, users: Users) {
        let skipped = keep.is_none()
            && self.view.home_of(page.page) != self.cx.me
            && strikes("skipped-invalidation", 200);
        let users = if skipped { Users::default() } else { users };
        let is_running = |user: &Waiter| !self.seats[usize::from(user.0)].unmap(page, keep);
        match users.below(self.seats.len()).filter(is_running).count() {
            0 => shard.holdings.handle_unmapped(page, &mut shard.holder_actions),
            running => drop(shard.unmapping.insert(page, running)),
        }
    }

    fn release(&self, shard: &mut Shard, page: Block, had: Access, keep: Option<Access>, frame: Frame) {
        self.record(page, keep, frame);
        let home = self.view.home_of(page.page);
        if home == self.cx.me {
            return shard
                .directory
                .handle_release(page, home, keep, &mut shard.home_actions)
                .expect(OWN_MESSAGE);
        }
        let send =
            |content: Content| self.send(home, Message::Coherence(page, Coherence::Release(keep, content)));
        if had == Access::Write {
            with_content(page, frame, send)
        } else {
            send(Content::Unchanged)
        }
        match (keep, page.line) {
            (None, None) => self.cx.pool.free(frame),
            (None, Some(line)) => shard.trays.free(line, frame, &self.cx.pool),
            (Some(_), _) => {}
        }
    }

    fn act_as_home(&self, shard: &mut Shard, action: HomeAction<Block>) {
        match action {
            HomeAction::Grant { page, to: SPLITTER, .. } => self.grant_to_splitter(shard, page),
            HomeAction::Recall { page, from: SPLITTER, .. } => self.merge(shard, page.page),
            HomeAction::Recall { page, from, keep } if from == self.cx.me => {
                shard.holdings.handle_recall(page, keep, &mut shard.holder_actions);
            }
            HomeAction::Recall { page, from, keep: None } if strikes("two-writers", 2000) => {
                shard.directory.handle_release(page, from, None, &mut shard.home_actions).expect(OWN_MESSAGE);
            }
            HomeAction::Recall { page, from, keep } => {
                self.send(from, Message::Coherence(page, Coherence::Recall(keep)))
            }
            HomeAction::Grant { page, to, access, upgrade } if to == self.cx.me => {
                let frame = match access {
                    Access::Read => shard.vault.frame_to_read(page.page),
                    Access::Write => shard.vault.frame_to_write(page.page, self.epoch),
                };
                let place = if upgrade { Place::Unchanged } else { Place::Home(frame) };
                self.take_grant(shard, page, access, place).expect(OWN_MESSAGE);
            }
            HomeAction::Grant { page, to, access, upgrade } => {
                let send = |content: Content| {
                    self.send(to, Message::Coherence(page, Coherence::Grant(access, content)))
                };
                match shard.vault.frame(page.page) {
                    _ if upgrade => send(Content::Unchanged),
                    Some(frame) => with_content(page, frame, send),
                    None => send(Content::Zero),
                }
            }
        }
    }

    fn act_for_vault(&self, shard: &mut Shard, action: protection::Action) {
        match action {
            protection::Action::Send(to, page, message) => self.send(to, Message::Vault(page, message)),
            protection::Action::Found(page) => {
                for (page, from, request) in shard.awaiting_rebuild.remove(&page).unwrap_or_default() {
                    self.admit(shard, page, from, request);
                }
            }
        }
    }
}

fn with_content(block: Block, frame: Frame, send: impl FnOnce(Content)) {
    let mut line = [0; PAGE_BYTES / PAGE_LINES];
    if block.line.is_none() {
        return send(Content::of(&frame.to_bytes()));
    }
    frame.read(block.bytes().start, &mut line);
    send(Content::of(&line));
}

/// Acts on what is in one of a shard's lists now, in order. Acting may add to the list.
fn drain<A>(shard: &mut Shard, list: impl Fn(&mut Shard) -> &mut Vec<A>, mut act: impl FnMut(&mut Shard, A)) {
    let mut batch = std::mem::take(list(shard));
    batch.drain(..).for_each(|action| act(shard, action));
    if list(shard).is_empty() {
        *list(shard) = batch;
    }
}
