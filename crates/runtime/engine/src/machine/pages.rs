//! Guest memory on a node: coherence, joined to frames, TLBs and the vault.
//!
//! Pages are spread over shards, each with its own lock, so no lock is common to all faults. Everything about
//! a page happens under its shard's lock, sending included, which keeps its messages in order.
//!
//! Every page that an epoch wrote reaches its home at the epoch's end, if not before. So a home keeps undo when it
//! grants itself a write, and when another node returns a page; that message says which epoch wrote it.

use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::{FxHashMap, FxHashSet};
use spanvm_coherence::{
    Directory, HolderAction, Holdings, HomeAction, Place, Reason, User, Users, Violation, Waiter,
};
use spanvm_memory::{Frame, Packer};
use spanvm_planted::{planted, strikes, strikes_in_run};
use spanvm_profile::Count;
use spanvm_protection::{self as protection, Vault};
use spanvm_units::{Access, Epoch, Lane, NodeId, PageNumber};

use super::Machine;
use super::packing::Packing;
use super::residence::Newcomers;
use super::visits::VISITORS;
use super::warmth::Embers;
use crate::Handover;
use crate::patience::MutexGuard;
use crate::seat::Note;
use crate::wire::{Claim, Coherence, Content, Message, Refused, Request};

const OWN_MESSAGE: &str = "a node keeps the rules when it talks to itself";

/// Waits for a page that is fetched ahead of need.
pub(super) const NOBODY: Waiter = Waiter(u16::MAX);
pub(super) const DEVICES: Waiter = Waiter(u16::MAX - 1);

pub(super) struct Shard {
    /// The machine's, unless the shard has yet to [cross](Machine::cross) the last cut.
    pub epoch: Epoch,
    pub commits: usize,
    pub vault: Vault,
    pub embers: Embers,
    pub newcomers: Newcomers,
    pub holdings: Holdings<Frame>,
    pub packing: Packing,
    pub directory: Directory,
    /// How many TLBs that are lent out still have a page.
    pub unmapping: FxHashMap<PageNumber, usize>,
    /// Requests for pages that are being rebuilt.
    awaiting_rebuild: FxHashMap<PageNumber, Vec<(NodeId, Request)>>,
    /// The home pages that this epoch has room to change.
    reserved: FxHashSet<PageNumber>,
    /// Pages that are wanted for writing with more than an ordinary claim.
    claims: FxHashMap<PageNumber, Claim>,
    /// Requests to write for which this epoch has no room.
    awaiting_cut: Vec<(PageNumber, NodeId)>,
    /// What the state machines have asked for. Empty whenever the lock is free.
    pub holder_actions: Vec<HolderAction<Frame>>,
    home_actions: Vec<HomeAction>,
    pub vault_actions: Vec<protection::Action>,
}

impl Shard {
    pub fn new(me: NodeId, vault: Vault, least_copies: usize, epoch: Epoch) -> Self {
        let (unmapping, awaiting_rebuild, reserved, claims, awaiting_cut) = Default::default();
        let (holder_actions, home_actions, vault_actions) = Default::default();
        let holdings = Holdings::new(least_copies);
        Self {
            epoch,
            commits: 0,
            vault,
            embers: Embers::default(),
            newcomers: Newcomers::default(),
            holdings,
            packing: Packing::default(),
            directory: Directory::new(me),
            unmapping,
            awaiting_rebuild,
            reserved,
            claims,
            awaiting_cut,
            holder_actions,
            home_actions,
            vault_actions,
        }
    }

    /// The page is about to be missed for writing.
    pub fn raise_claim(&mut self, page: PageNumber, claim: Claim) {
        self.claims.entry(page).and_modify(|earlier| *earlier = claim.max(*earlier)).or_insert(claim);
    }
}

/// For this node's vCPUs and devices.
impl Machine {
    pub(super) fn shard(&self, page: PageNumber) -> MutexGuard<'_, Shard> {
        self.shard_numbered(protection::Shard::number_of(page, self.shards.len() as u32))
    }

    pub(super) fn shard_numbered(&self, number: usize) -> MutexGuard<'_, Shard> {
        let mut shard = self.shards[number].lock();
        self.apply_commits(&mut shard);
        if shard.epoch != self.epoch {
            self.cross(&mut shard);
        }
        shard
    }

    pub(super) fn seal(&self, page: PageNumber, user: User) -> Option<Frame> {
        let shard = &mut *self.shard(page);
        let frame = shard.holdings.seal(page, user, &mut shard.holder_actions);
        self.settle(shard);
        frame
    }

    pub(super) fn handle_miss(&self, page: PageNumber, access: Access, waiter: Waiter) {
        let shard = &mut *self.shard(page);
        self.wait_for(shard, page, access, waiter);
        self.settle(shard);
        if shard.holdings.lookup(page, access).is_none() {
            self.cx.meter.add(Count::Misses, 1);
        }
    }

    /// The waiter is woken when the shard is settled, if the page is here by then.
    pub(super) fn wait_for(&self, shard: &mut Shard, page: PageNumber, access: Access, waiter: Waiter) {
        self.promote_if_packed(shard, page);
        if access == Access::Write {
            self.wake_if_dormant(shard, page);
        }
        shard.holdings.handle_miss(page, access, waiter, &mut shard.holder_actions);
    }

    /// Every cut takes away the right to write a home page. Getting it back needs no other node, so a vCPU does that
    /// in passing. If anything is in the way after all, it misses the page like any other.
    pub(super) fn map_first_write(
        &self,
        shard: &mut Shard,
        page: PageNumber,
        access: Access,
        user: User,
    ) -> Option<(Frame, Access)> {
        let is_simple = access == Access::Write
            && shard.directory.is_only_at_home(page)
            && !self.is_contested(page)
            && self.reserve_undo(page, Claim::Ordinary, &mut shard.reserved);
        is_simple.then(|| {
            self.wait_for(shard, page, access, NOBODY);
            self.settle(shard);
            shard.holdings.map(page, access, user)
        })?
    }

    /// Ends the seats, with their waits and their pins.
    pub(super) fn forget_seats(&mut self) {
        self.crowds = Default::default();
        for shard in &mut self.shards {
            shard.get_mut().holdings.forget_waiters(|waiter| waiter != DEVICES);
        }
        for mut seat in std::mem::take(&mut self.seats) {
            seat.occupant_mut().pins.clear(|page| self.unpin(page));
        }
    }

    pub(super) fn prefetch(&self, page: PageNumber) {
        self.handle_miss(page, Access::Read, NOBODY);
    }

    pub(super) fn unpin(&self, page: PageNumber) {
        let shard = &mut *self.shard(page);
        shard.holdings.unpin(page, &mut shard.holder_actions);
        self.settle(shard);
    }

    /// A TLB that was lent out has forgotten a page.
    pub(super) fn handle_unmapped(&self, page: PageNumber) {
        let shard = &mut *self.shard(page);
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
        self.end_epoch_of(shard);
        while !shard.holder_actions.is_empty() {
            self.act_as_holder(shard);
        }
    }

    pub(super) fn resume_writing(&self, shard: &mut Shard) {
        shard.reserved.clear();
        for (page, from) in shard.awaiting_cut.drain(..) {
            self.written_pages.fetch_add(shard.reserved.insert(page).into(), Relaxed);
            let outcome = shard.directory.handle_request(page, from, Access::Write, &mut shard.home_actions);
            report_if_refused(from, outcome);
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
        page: PageNumber,
        message: Coherence,
    ) -> Result<(), Refused> {
        let home = match message {
            Coherence::Request(..) | Coherence::Release(..) | Coherence::WriteBack { .. } => self.cx.me,
            Coherence::Grant(..) | Coherence::Recall(_) => from,
        };
        if page.0 >= self.view.shape.ram_pages || self.view.home_of(page) != home {
            return Err(Refused::Misplaced("a page with another home"));
        }
        let shard = &mut *self.shard(page);
        match message {
            Coherence::Request(request) => self.admit(shard, page, from, request)?,
            Coherence::Recall(keep) => self.take_recall(shard, page, keep),
            Coherence::Release(keep, content) => {
                shard.directory.handle_release(page, from, keep, &mut shard.home_actions)?;
                self.take_content(shard, page, sent_in, content);
            }
            Coherence::WriteBack { content, is_dormant } => {
                if shard.directory.access_of(page, from) != Some(Access::Write) || sent_in != self.epoch {
                    return Err(Violation::NotHeld(page).into());
                }
                self.take_content(shard, page, Epoch(sent_in.0 - 1), content);
                if !is_dormant {
                    self.reserve_undo(page, Claim::Overdraft, &mut shard.reserved);
                }
            }
            Coherence::Grant(access, content) => {
                let place = content.store(&self.cx.pool).map_or(Place::Unchanged, Place::Copy);
                self.take_grant(shard, page, access, place)?;
            }
        }
        self.settle(shard);
        Ok(())
    }

    fn take_content(&self, shard: &mut Shard, page: PageNumber, written_in: Epoch, content: Content) {
        let stays_untouched = matches!(content, Content::Zero) && shard.vault.frame(page).is_none();
        if let Some(bytes) = content.bytes().filter(|_| !stays_untouched) {
            self.take_back(&mut shard.vault, page, written_in, &bytes);
        }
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
    fn admit(
        &self,
        shard: &mut Shard,
        page: PageNumber,
        from: NodeId,
        request: Request,
    ) -> Result<(), Violation> {
        if request.claim == Claim::Hasty && from != self.cx.me {
            self.pressing.add(page);
        }
        if shard.vault.is_lost(page) {
            shard.awaiting_rebuild.entry(page).or_default().push((from, request));
            shard.vault.demand(page, &mut shard.vault_actions);
        } else if request.access == Access::Write
            && !self.reserve_undo(page, request.claim, &mut shard.reserved)
        {
            shard.awaiting_cut.push((page, from));
        } else {
            shard.directory.handle_request(page, from, request.access, &mut shard.home_actions)?;
        }
        Ok(())
    }
}

/// Doing what the state machines ask.
impl Machine {
    pub(super) fn settle(&self, shard: &mut Shard) {
        if self.cx.pool.is_nearly_empty() {
            self.trim(shard);
        }
        self.act(shard);
    }

    pub(super) fn act(&self, shard: &mut Shard) {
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
                HolderAction::Unmap { page, reason: Reason::Cut, .. } => {
                    shard.holdings.handle_unmapped(page, &mut shard.holder_actions)
                }
                HolderAction::Unmap { page, keep, users, reason } => {
                    self.unmap(shard, page, keep, users, reason)
                }

                HolderAction::Release { page, is_written, keep, frame, reason } => {
                    self.release(shard, page, is_written, keep, frame, reason)
                }
                HolderAction::WriteBack { page, frame, is_dormant } => {
                    self.write_back(shard, page, frame, is_dormant)
                }
                HolderAction::Pack { page, frame } => self.pack(shard, page, frame),
                HolderAction::Wake { page, waiter: NOBODY } => {
                    shard.holdings.unpin(page, &mut shard.holder_actions)
                }
                HolderAction::Wake { page, waiter: VISITORS } => self.wake_visitors(shard, page),
                HolderAction::Wake { page, waiter: DEVICES } => self.wake_devices(page),
                HolderAction::Wake { waiter, .. } => self.notify(waiter.0.into(), Note::Granted),
            },
        );
    }

    fn request(&self, shard: &mut Shard, page: PageNumber, access: Access) {
        let unraised =
            if access == Access::Read && self.pressing.has(page) { Claim::Hasty } else { Claim::Ordinary };
        let request = Request { access, claim: shard.claims.get(&page).copied().unwrap_or(unraised) };
        match self.view.home_of(page) {
            home if home == self.cx.me => self.admit(shard, page, home, request).expect(OWN_MESSAGE),
            _ => self.tell_home(shard, page, Coherence::Request(request), true),
        }
    }

    fn take_grant(
        &self,
        shard: &mut Shard,
        page: PageNumber,
        access: Access,
        place: Place<Frame>,
    ) -> Result<(), Refused> {
        let frame = shard.holdings.handle_grant(page, access, place, &mut shard.holder_actions)?;
        self.record(shard.epoch, page, Some(access), frame);
        if access == Access::Write {
            shard.claims.remove(&page);
        }
        Ok(())
    }

    fn take_recall(&self, shard: &mut Shard, page: PageNumber, keep: Option<Access>) {
        self.cx.meter.add(Count::OwnerChanges, shard.holdings.lookup(page, Access::Write).is_some().into());
        self.contested.handle_recall(page);
        let stays_mapped = planted("stale-copy")
            && keep.is_none()
            && !shard.holdings.has_right(page, Access::Write)
            && strikes_in_run("stale-copy", page.0.into());
        shard.holdings.handle_recall(page, keep, &mut shard.holder_actions);
        if stays_mapped
            && let Some(HolderAction::Unmap { users, .. }) = shard.holder_actions.iter_mut().last()
        {
            *users = Users::default();
        }
    }

    fn record(&self, epoch: Epoch, page: PageNumber, access: Option<Access>, frame: Frame) {
        self.cx.host.record_handover(Handover { view: self.view.id, epoch, page, access, frame });
    }

    fn unmap(&self, shard: &mut Shard, page: PageNumber, keep: Option<Access>, users: Users, reason: Reason) {
        let skipped =
            keep.is_none() && self.view.home_of(page) != self.cx.me && strikes("skipped-invalidation", 200);
        let users = if skipped { Users::default() } else { users };
        let call_back = |seat: usize| {
            if reason == Reason::Recall {
                self.seats[seat].attention.store(true, Relaxed)
            }
        };
        let is_lent = |&user: &User| !self.tlbs.forget(user, page, keep, call_back);
        match users.below(self.tlbs.len()).filter(is_lent).count() {
            0 => shard.holdings.handle_unmapped(page, &mut shard.holder_actions),
            lent => drop(shard.unmapping.insert(page, lent)),
        }
    }

    fn release(
        &self,
        shard: &mut Shard,
        page: PageNumber,
        is_written: bool,
        keep: Option<Access>,
        own_frame: Option<Frame>,
        reason: Reason,
    ) {
        let frame = Self::frame_to_read(shard, page, own_frame);
        self.record(shard.epoch, page, keep, frame);
        let home = self.view.home_of(page);
        if home == self.cx.me {
            if keep.is_none() {
                self.cx.meter.add(Count::ShedFrames, shard.vault.shed_if_blank(page).into());
            }
            return shard
                .directory
                .handle_release(page, home, keep, &mut shard.home_actions)
                .expect(OWN_MESSAGE);
        }
        let packer = &mut Packer::default();
        let content = if is_written { Content::of(Some(frame), packer) } else { Content::Unchanged };
        self.tell_home(shard, page, Coherence::Release(keep, content), reason != Reason::Eviction);
        if reason == Reason::Eviction {
            self.cx.meter.add(Count::Evictions, 1);
        }
        if keep.is_none() {
            own_frame.into_iter().for_each(|frame| self.cx.pool.free(frame));
            shard.packing.attic.remove(page, &self.cx.pool);
        }
    }

    fn write_back(&self, shard: &Shard, page: PageNumber, frame: Option<Frame>, is_dormant: bool) {
        let frame = Self::frame_to_read(shard, page, frame);
        self.record(shard.epoch, page, Some(Access::Read), frame);
        self.record(self.epoch, page, Some(Access::Write), frame);
        self.cx.meter.add(Count::WriteBacks, 1);
        if strikes("dropped-write-back", 10) {
            return;
        }
        let packer = &mut Packer::default();
        let message = Coherence::WriteBack { content: Content::of(Some(frame), packer), is_dormant };
        self.send(self.view.home_of(page), Message::Coherence(page, message));
    }

    fn tell_home(&self, shard: &Shard, page: PageNumber, message: Coherence, is_awaited: bool) {
        let (host, home) = (&self.cx.host, self.view.home_of(page));
        self.encode(home, shard.epoch, Message::Coherence(page, message), |lane, bytes| {
            if is_awaited {
                self.send_about(page, home, lane, bytes)
            } else {
                host.send_unhurried(home, lane, bytes)
            }
        });
    }

    fn tell_holder(&self, holder: NodeId, page: PageNumber, message: Coherence) {
        self.encode(holder, self.epoch, Message::Coherence(page, message), |lane, bytes| {
            self.send_about(page, holder, lane, bytes)
        });
    }

    fn send_about(&self, page: PageNumber, to: NodeId, lane: Lane, bytes: &[u8]) {
        let host = &self.cx.host;
        if self.pressing.has(page) { host.send_at_once(to, lane, bytes) } else { host.send(to, lane, bytes) }
    }

    fn act_as_home(&self, shard: &mut Shard, action: HomeAction) {
        if let HomeAction::Grant { page, access, .. } = action {
            self.cx.turnover.handle_grant(page, access);
        }
        match action {
            HomeAction::Recall { page, from, keep } if from == self.cx.me => {
                self.take_recall(shard, page, keep);
            }
            HomeAction::Recall { page, from, keep: None } if strikes("two-writers", 2000) => {
                shard.directory.handle_release(page, from, None, &mut shard.home_actions).expect(OWN_MESSAGE);
            }
            HomeAction::Recall { page, from, keep } => self.tell_holder(from, page, Coherence::Recall(keep)),
            HomeAction::Grant { page, to, access, upgrade } if to == self.cx.me => {
                if shard.vault.frame(page).is_none() {
                    shard.newcomers.add(page);
                }
                let frame = match access {
                    Access::Read => shard.vault.frame_to_read(page),
                    Access::Write => self.frame_to_write(&mut shard.vault, page),
                };
                let place = if upgrade { Place::Unchanged } else { Place::Home(frame) };
                self.take_grant(shard, page, access, place).expect(OWN_MESSAGE);
            }
            HomeAction::Grant { page, to, access, upgrade } => {
                let packer = &mut Packer::default();
                let content =
                    if upgrade { Content::Unchanged } else { Content::of(shard.vault.frame(page), packer) };
                self.tell_holder(to, page, Coherence::Grant(access, content));
            }
        }
    }

    fn act_for_vault(&self, shard: &mut Shard, action: protection::Action) {
        match action {
            protection::Action::Send(to, page, message) => self.send(to, Message::Vault(page, message)),
            protection::Action::Found(page) => {
                for (from, request) in shard.awaiting_rebuild.remove(&page).unwrap_or_default() {
                    report_if_refused(from, self.admit(shard, page, from, request));
                }
            }
        }
    }
}

/// For a request that had to wait, and so can no longer be refused at the door.
fn report_if_refused(from: NodeId, outcome: Result<(), Violation>) {
    if let Err(violation) = outcome {
        tracing::error!("refused from node {from}: {violation}");
    }
}

/// Acts on what is in one of a shard's lists now, in order. Acting may add to the list.
fn drain<A>(shard: &mut Shard, list: impl Fn(&mut Shard) -> &mut Vec<A>, mut act: impl FnMut(&mut Shard, A)) {
    let mut batch = std::mem::take(list(shard));
    batch.drain(..).for_each(|action| act(shard, action));
    if list(shard).is_empty() {
        *list(shard) = batch;
    }
}
