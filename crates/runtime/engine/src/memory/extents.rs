//! This node's [`Leases`] on blank extents, joined to the shards and the lanes.
//!
//! An extent's pages are in every shard, so the leases have one lock, which may be taken under a shard's. Nearly every
//! request and every access finds from its extent's flags that no lease concerns it, and does not take it.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{Acquire, Release};

use rustc_hash::FxHashMap;
use spanvm_coherence::{Extent, LeaseAction, LeaseMessage, LeaseUse, Leases};
use spanvm_memory::sparse_table;
use spanvm_planted::planted;
use spanvm_policy::lease_ahead::{self as advice, Trail};
use spanvm_policy::{Guess, Heuristic};
use spanvm_profile::Count;
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Access, Epoch, NodeId, PageNumber, VcpuId};

use super::drafts::{Sheet, SliceLeases};
use super::shard::OWN_MESSAGE;
use super::{Call, Memory, Wake};
use crate::node::LocalNode;
use crate::wire::{Claim, Draft, Message, Refused};

/// Those of a huge page, which a kernel clears all at once.
pub(super) const MOST_EXTENT_PAGES: u32 = 512;
/// No home has reserved undo for what is written under a sole lease, so a node keeps only the latest of those that it has used, beside some for each vCPU,
/// and of those that it has not.
const MOST_USED_SOLE_LEASES: usize = 64;
const USED_SOLE_LEASES_PER_VCPU: usize = 2;
const MOST_UNUSED_SOLE_LEASES: usize = 320;
/// So many pages of a run take as much undo as one that is written.
const RUN_PAGES_PER_WRITTEN_PAGE: usize = 32;
/// A node is a *filler* in an epoch once it has sent a home this part of an extent's pages without credit.
const FILLERS_PART: u32 = 8;

/// See [`LeaseAction::Close`] and [`LeaseAction::Share`]. Neither is ever cleared.
const CLOSED: u8 = 1;
const SHARED: u8 = 2;
/// This node has a lease, or has asked for one.
const HELD: u8 = 4;
const SOLE: u8 = 8;
/// A vCPU of this node has used a lease.
const USED: u8 = 16;
/// See [`LeaseAction::StopGuessing`].
const TAKEN: u8 = 32;

pub(super) struct Extents {
    state: Mutex<State>,
    /// For each extent. They change under the lock.
    flags: Box<[AtomicU8]>,
    /// An extent has two to the power of so many pages.
    bits: u32,
}

struct State {
    leases: Leases,
    /// For each sole lease that has been used, and is not in use.
    sheets: FxHashMap<PageNumber, Sheet>,
    /// The extents of the sole leases that this node has asked for, and of those that it has then used, the oldest first. Some have gone back.
    unused: VecDeque<Extent>,
    used: VecDeque<Extent>,
    trail: Trail,
    /// The last epoch in which each node has sent this home drafts without credit, and how many. A full epoch has a filler wait for its next sole lease.
    unpaid: FxHashMap<NodeId, (Epoch, u32)>,
    awaiting_cut: Vec<(NodeId, Extent, LeaseMessage)>,
}

impl Extents {
    pub fn new(node: &LocalNode) -> Self {
        let pages = MOST_EXTENT_PAGES.min(node.view.shape.slab_pages);
        let (sheets, unused, used, trail, unpaid, awaiting_cut) = Default::default();
        let state = State { leases: Leases::new(node.id), sheets, unused, used, trail, unpaid, awaiting_cut };
        Self {
            state: Mutex::new(Level::Lines, state),
            flags: sparse_table(node.view.shape.ram_pages.div_ceil(pages) as usize),
            bits: pages.ilog2(),
        }
    }

    /// See [`Leases::handle_request`].
    pub fn handle_request(&self, node: &LocalNode, page: PageNumber, access: Access) -> bool {
        if self.has(page, if access == Access::Write { CLOSED } else { CLOSED | SHARED }) {
            return true;
        }
        let extent = self.around(node, page);
        let (may_go_ahead, left) =
            self.change(node, |state, out| state.leases.handle_request(extent, page, access, out));
        assert!(left.is_empty(), "a request ends no other wait");
        may_go_ahead
            || planted(if access == Access::Write { "write-under-lease" } else { "read-under-lease" })
    }

    /// Whether this node seems to have a lease that allows an access, or to have asked for one.
    #[inline]
    fn may_allow(&self, page: PageNumber, access: Access) -> bool {
        self.has(page, if access == Access::Write { SOLE } else { HELD })
    }

    pub fn is_closed(&self, page: PageNumber) -> bool {
        self.has(page, CLOSED)
    }

    /// Whether a page's extent, which this node has not needed yet, is likely to be another's to fill or, for a borrower, its lender's to clear.
    fn is_anothers(&self, node: &LocalNode, page: PageNumber) -> bool {
        (self.has(page, TAKEN) || node.is_borrower()) && !self.has(page, CLOSED | SHARED | HELD)
    }

    pub fn around(&self, node: &LocalNode, page: PageNumber) -> Extent {
        Extent { first: PageNumber(page.0 >> self.bits << self.bits), home: node.view.home_of(page) }
    }

    /// The first page of the extent that is so many further on, if that is RAM.
    fn beside(&self, page: PageNumber, extents: i32) -> Option<PageNumber> {
        let number = (page.0 >> self.bits).checked_add_signed(extents)?;
        ((number as usize) < self.flags.len()).then(|| PageNumber(number << self.bits))
    }

    #[inline]
    fn has(&self, page: PageNumber, any: u8) -> bool {
        self.flags_of(page).load(Acquire) & any != 0
    }

    #[inline]
    fn flags_of(&self, page: PageNumber) -> &AtomicU8 {
        &self.flags[page.index() >> self.bits]
    }

    /// Only under the lock.
    fn set(&self, Extent { first, .. }: Extent, cleared: u8, set: u8) {
        let flags = self.flags_of(first);
        flags.store(flags.load(Acquire) & !cleared | set, Release);
    }

    /// What this home would grant. Only under the lock.
    fn offer(&self, Extent { first, .. }: Extent, most: Option<Access>) -> Option<Access> {
        let is_shared = self.has(first, SHARED) && !planted("sole-lease-beside-reader");
        most.filter(|_| !self.is_closed(first)).min(Some(if is_shared {
            Access::Read
        } else {
            Access::Write
        }))
    }

    /// Also returns the actions that must wait until the lock is free.
    fn change<R>(
        &self,
        node: &LocalNode,
        change: impl FnOnce(&mut State, &mut Vec<LeaseAction>) -> R,
    ) -> (R, Vec<LeaseAction>) {
        let (mut state, mut actions) = (self.state.lock(), Vec::new());
        let result = change(&mut state, &mut actions);
        actions.retain(|&action| {
            match action {
                LeaseAction::Send(to, ..) if to == node.id => return true,
                LeaseAction::Send(to, extent, message) => {
                    node.send(to, Message::Lease(extent.first, message))
                }
                LeaseAction::Close(extent) => self.set(extent, 0, CLOSED),
                LeaseAction::Share(extent) => self.set(extent, 0, SHARED),
                LeaseAction::StopGuessing(extent) => self.set(extent, 0, TAKEN),
                LeaseAction::Hold(extent, Some(Access::Write)) => self.set(extent, 0, HELD | SOLE),
                LeaseAction::Hold(extent, Some(Access::Read)) => self.set(extent, SOLE, HELD),
                LeaseAction::Hold(extent, None) => {
                    self.set(extent, HELD | SOLE, 0);
                    state.sheets.remove(&extent.first);
                }
                LeaseAction::Wake(_) | LeaseAction::Admit(_) => return true,
            }
            false
        });
        (result, actions)
    }
}

impl Memory {
    /// Whether a lease seems to serve an access, whose request would end it.
    #[inline]
    pub fn is_leased(&self, node: &LocalNode, (page, access): Guess) -> bool {
        node.policy.uses(Heuristic::Drafts) && self.common.extents.may_allow(page, access)
    }
}

/// The holder's side.
impl Call<'_> {
    /// Asks for a lease, unless this node has asked for as much, or knows that it would not get it. One that allows less goes back first.
    pub(super) fn ask_for_lease(&mut self, page: PageNumber, wanted: Access) {
        self.ask_or_guess(page, wanted, false);
    }

    /// The same ahead of need. A shared extent has no sole lease to spare.
    pub(super) fn guess_at_lease(&mut self, page: PageNumber, wanted: Access) {
        let extents = &self.memory.common.extents;
        if !extents.is_anothers(self.node, page) {
            self.ask_or_guess(page, wanted, !extents.has(page, SHARED));
        }
    }

    /// A borrowed hart is about to write a page, which its lender may just have cleared.
    pub fn take_over_lease(&mut self, page: PageNumber) {
        if self.node.policy.uses(Heuristic::Drafts) && !self.memory.common.extents.has(page, SHARED | HELD) {
            self.ask_for_lease(page, Access::Write);
        }
    }

    fn ask_or_guess(&mut self, page: PageNumber, wanted: Access, is_guess: bool) {
        let (extents, node) = (&self.memory.common.extents, self.node);
        let access = if extents.has(page, SHARED) { Access::Read } else { wanted };
        if extents.is_closed(page) || extents.may_allow(page, access) {
            return;
        }
        let extent = extents.around(node, page);
        if extents.has(page, HELD) {
            self.change_leases(|state, out| state.leases.give_back(extent, out));
        }
        let oldest = self.change_leases(|state, out| {
            if extents.is_closed(page) || state.leases.held(extent).is_some() {
                return None;
            }
            node.count(Count::LeaseRequests, 1);
            state.leases.ask(extent, access, is_guess, out);
            state.unused.extend((access == Access::Write).then_some(extent));
            state.unused.drain(..state.unused.len().saturating_sub(MOST_UNUSED_SOLE_LEASES)).next()
        });
        oldest.inspect(|&oldest| self.give_back_if_sole(oldest));
    }

    /// One that has been used is exchanged for a lease for reading.
    fn give_back_if_sole(&mut self, extent: Extent) {
        let extents = &self.memory.common.extents;
        if extents.has(extent.first, SOLE) {
            self.change_leases(|state, out| state.leases.give_back(extent, out));
            if extents.has(extent.first, USED) {
                self.ask_for_lease(extent.first, Access::Read);
            }
        }
    }

    /// A stream is about to come to a page. Says whether it should leave that to a lease, whether this node's or another's.
    /// Asks for one if that is not known.
    pub fn lease_for_stream(&mut self, guess @ (page, access): Guess) -> bool {
        let extents = &self.memory.common.extents;
        let is_hopeless = extents.has(page, if access == Access::Write { CLOSED | SHARED } else { CLOSED });
        if self.node.policy.uses(Heuristic::Drafts)
            && !is_hopeless
            && !self.memory.is_leased(self.node, guess)
        {
            let is_rising = page.0 >> extents.bits.saturating_sub(1) & 1 == 0;
            for next in advice::for_stream(is_rising).filter_map(|distance| extents.beside(page, distance)) {
                self.guess_at_lease(next, access);
            }
        }
        self.memory.is_leased(self.node, guess) || extents.is_anothers(self.node, page)
    }

    /// As [`Leases::begin_use`]. The user of a sole lease has its sheet meanwhile.
    pub(super) fn begin_lease_use(&mut self, extent: Extent) -> (LeaseUse, Option<Sheet>) {
        let extents = &self.memory.common.extents;
        let (node, mut ahead, mut oldest) = (self.node, None, None);
        let (begun, sheet) = self.change_leases(|state, _| {
            let begun = state.leases.begin_use(extent);
            let LeaseUse::Begun(access) = begun else { return (begun, None) };
            let (is_sole, sheet) = (access == Access::Write, state.sheets.remove(&extent.first));
            if is_sole && sheet.is_none() {
                state.unused.retain(|&it| it != extent);
                state.used.push_back(extent);
                let most = MOST_USED_SOLE_LEASES + USED_SOLE_LEASES_PER_VCPU * node.vcpus().count();
                oldest = (state.used.len() > most).then(|| state.used.pop_front()).flatten();
            } else if is_sole && let Some(position) = state.used.iter().rposition(|&it| it == extent) {
                state.used.remove(position);
                state.used.push_back(extent);
            }
            if is_sole && sheet.is_none() || !extents.has(extent.first, USED) {
                ahead = Some((access, state.trail.on_use(extent.first.0 >> extents.bits)));
                extents.set(extent, 0, USED);
            }
            (begun, is_sole.then(|| sheet.unwrap_or_else(|| Sheet::new(node))))
        });
        oldest.filter(|&oldest| oldest != extent).inspect(|&oldest| self.give_back_if_sole(oldest));
        if let Some((access, distances)) = ahead.filter(|_| self.node.policy.uses(Heuristic::Drafts)) {
            for next in distances.filter_map(|distance| extents.beside(extent.first, distance)) {
                self.guess_at_lease(next, access);
            }
        }
        (begun, sheet)
    }

    pub(super) fn end_lease_use(&mut self, extent: Extent, sheet: Option<Sheet>) {
        self.change_leases(|state, out| {
            state.leases.end_use(extent, sheet.as_ref().is_some_and(Sheet::is_written), out);
            state.sheets.extend(sheet.map(|sheet| (extent.first, sheet)));
        });
    }

    /// Says whether the lease or the credit that a page is blocked for has yet to come. If so, the vCPU will be woken as if it had asked for lines.
    pub fn await_lease(&mut self, page: PageNumber, leases: &SliceLeases, vcpu: VcpuId) -> bool {
        let extent = self.memory.common.extents.around(self.node, page);
        match leases.lacks_credit {
            true => self.memory.common.credits.wait(extent.home, vcpu),
            false => self.change_leases(|state, _| state.leases.wait(extent, vcpu)),
        }
    }
}

/// The home's side, and what comes to both.
impl Call<'_> {
    pub fn handle_lease(
        &mut self,
        from: NodeId,
        page: PageNumber,
        message: LeaseMessage,
    ) -> Result<(), Refused> {
        let (extents, node) = (&self.memory.common.extents, self.node);
        let extent = Extent { first: page, home: if message.is_for_home() { node.id } else { from } };
        if !node.is_ram(page) || extents.around(node, page) != extent {
            return Err(Refused::Misplaced("an extent with another home"));
        }
        let (LeaseMessage::Request(wanted) | LeaseMessage::Guess(wanted)) = message else {
            return self.offer_lease(from, extent, message, None);
        };
        let most = (!extents.is_closed(page) && self.is_untouched(extent)).then_some(wanted);
        if most == Some(Access::Write) && !self.has_room() {
            let (mut state, least) = (extents.state.lock(), (1u32 << extents.bits).div_ceil(FILLERS_PART));
            if state.unpaid.get(&from) >= Some(&(node.epoch, least)) {
                state.awaiting_cut.push((from, extent, message));
                return Ok(());
            }
        }
        self.offer_lease(from, extent, message, most)
    }

    /// A new epoch has room for the fills that the last had none for.
    pub(super) fn admit_fills(&mut self) {
        let waiting = std::mem::take(&mut self.memory.common.extents.state.lock().awaiting_cut);
        for (from, extent, request) in waiting {
            self.offer_lease(from, extent, request, Some(Access::Write)).expect("a request breaks no rule");
        }
    }

    fn offer_lease(
        &mut self,
        from: NodeId,
        extent: Extent,
        message: LeaseMessage,
        most: Option<Access>,
    ) -> Result<(), Refused> {
        let extents = &self.memory.common.extents;
        Ok(self.change_leases(|state, out| {
            state.leases.handle_message(from, extent, message, extents.offer(extent, most), out)
        })?)
    }

    /// Takes what a node has written under a sole lease, from a page on.
    pub fn handle_draft(
        &mut self,
        from: NodeId,
        written_in: Epoch,
        first: PageNumber,
        draft: Draft,
    ) -> Result<(), Refused> {
        let (extents, node) = (&self.memory.common.extents, self.node);
        let last = PageNumber(first.0.saturating_add(draft.pages().into()).saturating_sub(1));
        if last < first || !node.is_ram(last) || extents.around(node, first) != extents.around(node, last) {
            return Err(Refused::Misplaced("pages that are not of one extent"));
        }
        let unpaid = if let Draft::Page { is_paid: true, .. } = draft { 0 } else { draft.pages() };
        self.change_leases(|state, _| {
            let (epoch, pages) = state.unpaid.entry(from).or_default();
            let earlier = if std::mem::replace(epoch, node.epoch) == node.epoch { *pages } else { 0 };
            *pages = earlier.saturating_add(unpaid.into());
            state.leases.handle_written(from, extents.around(node, first))
        })?;
        for page in (first.0..=last.0).map(PageNumber) {
            self.change(page, |shard| {
                shard.home.store().check_open(written_in)?;
                shard.home.take_draft(&shard.common.undo, page, written_in, draft);
                Ok::<_, Refused>(())
            })?;
        }
        if node.is_protected() && unpaid > 0 {
            let pages = usize::from(unpaid).div_ceil(RUN_PAGES_PER_WRITTEN_PAGE);
            self.memory.common.undo.reserve(node, pages, Claim::Overdraft);
        }
        Ok(())
    }

    fn has_room(&self) -> bool {
        !self.node.is_protected() || self.memory.common.undo.has_room_for_lines(self.node)
    }

    /// Whether this home stores nothing of an extent. Unless that is closed afterwards, it is blank.
    fn is_untouched(&mut self, Extent { first, .. }: Extent) -> bool {
        let end = self.node.view.shape.ram_pages.min(first.0 + (1 << self.memory.common.extents.bits));
        let shards = self.memory.shards();
        (first.0..end).take(shards).all(|start| {
            self.at(PageNumber(start), |shard| {
                let (store, mut pages) = (shard.home.store(), (start..end).step_by(shards).map(PageNumber));
                pages.all(|page| {
                    store.frame(page).is_none() && (!store.is_lost(page) || planted("lost-taken-for-blank"))
                })
            })
        })
    }

    fn change_leases<R>(&mut self, change: impl FnOnce(&mut State, &mut Vec<LeaseAction>) -> R) -> R {
        let (result, left) = self.memory.common.extents.change(self.node, change);
        for action in left {
            match action {
                LeaseAction::Wake(vcpu) => self.pending.wakes.push(Wake::Lines(vcpu)),
                LeaseAction::Admit(page) => {
                    self.change(page, |shard| shard.home.serve_deferred(shard.node, &shard.common.undo, page))
                }
                LeaseAction::Send(me, extent, message) => {
                    self.handle_lease(me, extent.first, message).expect(OWN_MESSAGE)
                }
                _ => unreachable!("it was done under the lock"),
            }
        }
        result
    }
}
