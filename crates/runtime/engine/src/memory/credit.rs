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
use spanvm_units::{NodeId, PageNumber};

use super::undo_budget::UndoBudget;
use crate::node::LocalNode;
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

    /// Spends a page of the credit with a page's home, if there is any.
    pub fn spend(&self, node: &LocalNode, page: PageNumber) -> bool {
        let home = node.view.home_of(page);
        let Credit { pages, portion, is_asked_for } = &self.0[&home];
        let had = pages.fetch_update(Relaxed, Relaxed, |pages| pages.checked_sub(1));
        if had.unwrap_or(0) <= portion.load(Relaxed) && !is_asked_for.swap(true, Relaxed) {
            node.send(home, Message::CreditWanted);
        }
        had.is_ok()
    }

    pub fn handle_portion(&self, home: NodeId, pages: u16) -> Result<(), Refused> {
        let credit = &self.0[&home];
        if !credit.is_asked_for.load(Relaxed) {
            return Err(Refused::Misplaced("credit that was not asked for"));
        }
        credit.pages.fetch_add(pages.into(), Relaxed);
        credit.portion.store(pages.into(), Relaxed);
        credit.is_asked_for.store(false, Relaxed);
        Ok(())
    }
}

/// The home's side: how many pages it can give a node now.
pub(super) fn reserve_portion(node: &LocalNode, undo: &UndoBudget) -> u16 {
    let portion = (undo.limit_pages() / PORTIONS_PER_EPOCH).clamp(1, MOST_PORTION_PAGES);
    if undo.reserve(node, portion, Claim::Ordinary) { portion as u16 } else { 0 }
}
