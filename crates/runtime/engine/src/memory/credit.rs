//! Room for undo that a node has been given in advance, so that a first write takes no round trip.
//!
//! A node keeps a little *credit* with each home, and asks for more before that runs out. It has two uses.
//!
//! - A gathered node has no rivals, so a cut leaves its copies *dormant*: still its alone, but not to be written until their home has room.
//!   A page of credit wakes one. With none left, the copy is given up and asked for again, like any other.
//!   So it is with a lender's. But fills use up its homes' room, and hundreds of vCPUs would queue behind one that missed its stack inside a lock.
//!   So each epoch first gives a lender an *allowance* with each home, which is part of the smallest room, and which nobody is asked for.
//! - A vCPU that fills new memory in order pays a page for each [draft](super::drafts), and waits if there is none. Its node's request
//!   follows those drafts in their lane, so credit also bounds what is in flight.
//!
//! A home charges credit to the epoch that gives it, and a full epoch leaves the answer to the next. Credit may be spent in a later
//! epoch, which a writer thus overdraws by two portions at the most.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use spanvm_planted::planted;
use spanvm_sync::Mutex;
use spanvm_units::{Epoch, NodeId, PageNumber, VcpuId};

use super::shard::OWN_MESSAGE;
use super::{Call, Wake};
use crate::node::LocalNode;
use crate::wire::{Claim, Message, Refused};

/// A home gives this part of its epoch's limit at a time, and less where many nodes may ask.
const PORTIONS_PER_EPOCH: usize = 8;
const PORTIONS_PER_SPREAD_NODE: usize = 2;
/// A few milliseconds of first writes.
const MOST_PORTION_PAGES: usize = 256;
const ALLOWANCES_PER_ROOM: usize = 4;

/// A node's credit with each home, and the nodes that wait for credit from it.
pub(super) struct Credits {
    accounts: FxHashMap<NodeId, Account>,
    awaiting_cut: Mutex<BTreeSet<NodeId>>,
}

#[derive(Default)]
#[repr(align(128))]
struct Account(Mutex<Credit>);

#[derive(Default)]
struct Credit {
    pages: usize,
    /// The last that came. More is asked for when less than that is left.
    portion: usize,
    is_asked_for: bool,
    waiters: BTreeSet<VcpuId>,
    /// The last epoch that has used its allowance, and how much.
    allowed: (Epoch, usize),
    allowance: Option<usize>,
}

impl Credits {
    pub fn new(node: &LocalNode) -> Self {
        let accounts = node.view.members.iter().map(|member| (member.id, Account::default())).collect();
        Self { accounts, awaiting_cut: Mutex::default() }
    }

    /// Spends a page of the allowance or the credit with a copy's home, if there is any.
    pub fn spend_on_copy(&self, node: &LocalNode, page: PageNumber) -> bool {
        let home = node.view.home_of(page);
        node.is_lender() && self.spend_allowance(node, home)
            || self.spend(home, || node.send(home, Message::CreditWanted))
    }

    fn spend_allowance(&self, node: &LocalNode, home: NodeId) -> bool {
        let Credit { allowed: (last, pages), allowance, .. } = &mut *self.accounts[&home].0.lock();
        *pages = if std::mem::replace(last, node.epoch) == node.epoch { *pages + 1 } else { 1 };
        // A home may be cramped, and then keeps only so much free.
        let spare_pages = || node.view.cramped_undo_pages(home) as usize / 2;
        *pages
            <= *allowance
                .get_or_insert_with(|| spare_pages().min(node.least_undo_pages / ALLOWANCES_PER_ROOM))
    }

    /// Says whether credit with a home has yet to come. If so, the vCPU will be woken.
    pub fn wait(&self, home: NodeId, vcpu: VcpuId) -> bool {
        let credit = &mut *self.accounts[&home].0.lock();
        let must_wait = credit.pages == 0 && credit.is_asked_for;
        credit.waiters.extend(must_wait.then_some(vcpu));
        must_wait
    }

    fn spend(&self, home: NodeId, ask: impl FnOnce()) -> bool {
        let mut credit = self.accounts[&home].0.lock();
        let had = credit.pages;
        credit.pages = had.saturating_sub(1);
        if had <= credit.portion && !std::mem::replace(&mut credit.is_asked_for, true) {
            drop(credit);
            ask();
        }
        had > 0
    }
}

impl Call<'_> {
    /// Spends a page of the credit with a home, which may be this node, if there is any.
    pub(super) fn spend_credit(&mut self, home: NodeId) -> bool {
        let (credits, node) = (&self.memory.common.credits, self.node);
        credits.spend(home, || match home == node.id {
            true => self.give_credit(home),
            false => node.send(home, Message::CreditWanted),
        })
    }

    pub fn handle_credit(&mut self, home: NodeId, pages: u16) -> Result<(), Refused> {
        let credit = &mut *self.memory.common.credits.accounts[&home].0.lock();
        if pages == 0 || !std::mem::take(&mut credit.is_asked_for) {
            return Err(Refused::Misplaced("credit that was not asked for"));
        }
        (credit.pages, credit.portion) = (credit.pages + usize::from(pages), pages.into());
        self.pending.wakes.extend(std::mem::take(&mut credit.waiters).into_iter().map(Wake::Lines));
        Ok(())
    }

    /// Gives a node a portion of this home's room for undo, now or in the next epoch.
    pub fn give_credit(&mut self, to: NodeId) {
        if !self.give_portion(to, Claim::Ordinary) && !planted("forgotten-credit") {
            self.memory.common.credits.awaiting_cut.lock().insert(to);
        }
    }

    /// A new epoch answers those whom the last had no room for, whatever its limit.
    pub(super) fn give_overdue_credit(&mut self) {
        let waiting = std::mem::take(&mut *self.memory.common.credits.awaiting_cut.lock());
        for to in waiting {
            self.give_portion(to, Claim::Overdraft);
        }
    }

    fn give_portion(&mut self, to: NodeId, claim: Claim) -> bool {
        let (node, undo) = (self.node, &self.memory.common.undo);
        let askers = if node.is_gathered() { 1 } else { node.view.members.len() };
        let limit = self.memory.write_limit_pages(node).unwrap_or(usize::MAX);
        let portions = PORTIONS_PER_EPOCH.max(PORTIONS_PER_SPREAD_NODE * askers);
        let pages = (limit / portions).clamp(1, MOST_PORTION_PAGES);
        // The rest of an epoch that fills have nearly used up is for their kernel, whose writes must not wait for the cut.
        let is_kept_back = claim == Claim::Ordinary && !node.is_gathered() && undo.is_nearly_full(node.epoch);
        if is_kept_back {
            node.cx.alarm.ring_now();
        }
        let has_room = !node.is_protected() || !is_kept_back && undo.reserve(node, pages, claim);
        match to {
            _ if !has_room => {}
            me if me == node.id => self.handle_credit(me, pages as u16).expect(OWN_MESSAGE),
            peer => node.send(peer, Message::Credit(pages as u16)),
        }
        has_room
    }
}
