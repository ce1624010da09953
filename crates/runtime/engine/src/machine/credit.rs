//! Room for undo that a node has been given in advance, so that the first write to a copy takes no round trip.
//!
//! A gathered node has no rivals, so a cut leaves its copies *dormant*: still its alone, but not to be written until
//! their home has room. It keeps a little *credit* with each home, a page of which wakes any copy, and asks for more
//! before that runs out. With none left, the copy is given up and asked for again, like any other.
//!
//! A home charges credit to the epoch that gives it. It may be spent in a later one, which a writer thus overdraws by two
//! portions at the most.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rustc_hash::FxHashMap;
use spanvm_membership::View;
use spanvm_profile::Count;
use spanvm_units::{NodeId, PageNumber};

use super::Machine;
use super::pages::Shard;
use crate::wire::{Claim, Message, Refused};

/// A home gives this part of its epoch's limit at a time.
const PORTIONS_PER_EPOCH: usize = 8;
/// A few milliseconds of first writes.
const MOST_PORTION_PAGES: usize = 256;

/// A node's credit with each home.
pub(super) struct Credits(FxHashMap<NodeId, Credit>);

#[derive(Default)]
#[repr(align(128))]
struct Credit {
    pages: AtomicUsize,
    /// The last that came. More is asked for when less than that is left.
    portion: AtomicUsize,
    is_asked_for: AtomicBool,
}

impl Credits {
    pub fn new(view: &View) -> Self {
        Self(view.members.iter().map(|member| (member.id, Credit::default())).collect())
    }
}

/// The writer's side.
impl Machine {
    /// Lets a page be written, if it is dormant and there is credit for it. Says whether it has.
    pub(super) fn wake_if_dormant(&self, shard: &mut Shard, page: PageNumber) -> bool {
        let is_woken = shard.holdings.is_dormant(page) && self.spend_credit(self.view.home_of(page));
        if is_woken {
            self.cx.meter.add(Count::CreditedWrites, 1);
            shard.holdings.wake(page);
        }
        is_woken
    }

    fn spend_credit(&self, home: NodeId) -> bool {
        let Credit { pages, portion, is_asked_for } = &self.credits.0[&home];
        let had = pages.fetch_update(Relaxed, Relaxed, |pages| pages.checked_sub(1));
        if had.unwrap_or(0) <= portion.load(Relaxed) && !is_asked_for.swap(true, Relaxed) {
            self.send(home, Message::CreditWanted);
        }
        had.is_ok()
    }

    pub(super) fn handle_credit(&self, home: NodeId, pages: u16) -> Result<(), Refused> {
        let credit = &self.credits.0[&home];
        credit.pages.fetch_add(pages.into(), Relaxed);
        credit.portion.store(pages.into(), Relaxed);
        let was_asked_for = credit.is_asked_for.swap(false, Relaxed);
        was_asked_for.then_some(()).ok_or(Refused::Misplaced("credit that was not asked for"))
    }
}

/// The home's side.
impl Machine {
    /// Gives a portion, or none if the epoch is full.
    pub(super) fn give_credit(&self, to: NodeId) {
        let portion = (self.write_limit_pages / PORTIONS_PER_EPOCH).clamp(1, MOST_PORTION_PAGES);
        let pages = if self.reserve_pages(portion, Claim::Ordinary) { portion } else { 0 };
        self.send(to, Message::Credit(pages as u16));
    }
}
