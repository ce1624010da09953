//! Keeping a gathered node's cache warm, where a miss takes milliseconds.
//!
//! On such a link a guest that must miss even a few thousand pages, one after the other, stands still for seconds.
//! So a gathered node times its round trips, and while they are slow:
//!
//! - a copy that it has written lately stays writable through epochs that leave it alone;
//! - it tells its second its *working set* now and then. Whichever node the vCPUs are gathered on next, be it in a
//!   later view, is given that list, and asks for all of it at once.
//!
//! The list is only a guess, and leads to requests like any other.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use spanvm_coherence::{Fate, HolderAction};
use spanvm_membership::View;
use spanvm_profile::Count;
use spanvm_units::{Access, NodeId, PageNumber};

use super::Machine;
use super::pages::Shard;
use crate::runs::Guess;
use crate::steering::Seating;
use crate::wire::{Message, Refused};

const ECHO_INTERVAL: Duration = Duration::from_millis(250);
const LIST_INTERVAL: Duration = Duration::from_secs(1);
/// A link is slow if so many round trips in a row have taken this long.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(1);
const SLOW_IN_A_ROW: u32 = 4;
/// A working set has so many written pages of each shard, and as many others: 32 MiB, or half a second at 65 MB/s.
const MOST_PER_SHARD: usize = 64;
/// Each epoch that writes a page keeps it writable for so many more.
const EPOCHS_PER_WRITE: u8 = 32;

/// What nodes say for the sake of this. Nothing but speed depends on it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Hint {
    /// Asks for an echo of the sender's time.
    Call(Duration),
    Echo(Duration),
    WorkingSet(Vec<Guess>),
}

/// A node's side of this.
#[derive(Default)]
pub(super) struct Warmth {
    slow_in_a_row: u32,
    echoed_at: Duration,
    listed_at: Duration,
    /// The latest that this node has made or been sent.
    working_set: Vec<Guess>,
    /// Where the vCPUs were at the last look.
    seating: Seating,
}

/// One shard's pages that were written lately, each with the number of idle epochs that it has left.
#[derive(Default)]
pub(super) struct Embers {
    pages: FxHashMap<PageNumber, u8>,
    /// Nought unless the link is slow.
    most: usize,
}

impl Warmth {
    /// What the next view starts with.
    pub fn bequeath(self) -> Self {
        Self { working_set: self.working_set, ..Self::default() }
    }
}

impl Embers {
    pub fn len(&self) -> usize {
        self.pages.len()
    }

    fn feed(&mut self, page: PageNumber) {
        if self.pages.len() < self.most || self.pages.contains_key(&page) {
            let epochs = self.pages.entry(page).or_default();
            *epochs = epochs.saturating_add(EPOCHS_PER_WRITE);
        }
    }

    fn cool(&mut self) {
        self.pages.retain(|_, epochs| {
            *epochs -= 1;
            *epochs > 0 && self.most > 0
        });
    }
}

/// How many embers a shard may have. No home has reserved undo for them, so all of them must fit in any home's room.
fn most_embers(view: &View, shards: usize) -> usize {
    let least_room = view.rooms().map(|(_, room)| room.undo_pages as usize).min().unwrap_or(0);
    MOST_PER_SHARD.min(least_room.div_ceil(shards))
}

impl Machine {
    /// Gives up the rights to write that an epoch's end takes, and notes what it wrote.
    pub(super) fn end_epoch_of(&self, Shard { holdings, embers, holder_actions, .. }: &mut Shard) {
        embers.cool();
        let usual =
            if self.is_gathered_here() && embers.most == 0 { Fate::Dormant } else { Fate::KeptIfUsed };
        let fate = |page| if embers.pages.contains_key(&page) { Fate::Kept } else { usual };
        holdings.end_epoch(fate, holder_actions);
        if embers.most == 0 {
            return;
        }
        for &action in holder_actions.iter() {
            match action {
                HolderAction::WriteBack { page, .. } => embers.feed(page),
                // A home's own pages are given up at every cut, but the next node will have to fetch them.
                HolderAction::Unmap { page, .. } if self.view.home_of(page) == self.cx.me => {
                    embers.feed(page)
                }
                _ => {}
            }
        }
    }

    pub(super) fn keep_warm(&self, now: Duration) {
        let Some(mut warmth) = self.warmth.try_lock() else { return };
        let seating = self.gathering.seating();
        if std::mem::replace(&mut warmth.seating, seating) != seating {
            self.follow_move(&mut warmth, now);
        }
        let Some(&second) = self.view.seconds.get(&self.cx.me).filter(|_| seating == Some(self.cx.me)) else {
            return;
        };
        if now >= warmth.echoed_at + ECHO_INTERVAL {
            warmth.echoed_at = now;
            self.send(second, Message::Hint(Hint::Call(now)));
        }
        if warmth.slow_in_a_row >= SLOW_IN_A_ROW && now >= warmth.listed_at + LIST_INTERVAL {
            (warmth.listed_at, warmth.working_set) = (now, self.list_working_set());
            self.send(second, Message::Hint(Hint::WorkingSet(warmth.working_set.clone())));
        }
    }

    pub(super) fn handle_hint(&self, from: NodeId, hint: Hint) -> Result<(), Refused> {
        let warmth = &mut *self.warmth.lock();
        let is_gathered_here = self.is_gathered_here();
        match hint {
            Hint::Call(at) => self.send(from, Message::Hint(Hint::Echo(at))),
            Hint::Echo(at) => {
                let is_slow = is_gathered_here && self.cx.host.now().saturating_sub(at) >= SLOW_ROUND_TRIP;
                self.set_slow_in_a_row(warmth, if is_slow { warmth.slow_in_a_row + 1 } else { 0 });
            }
            Hint::WorkingSet(pages) if pages.iter().any(|(page, _)| page.0 >= self.view.shape.ram_pages) => {
                return Err(Refused::Misplaced("a page that is not in RAM"));
            }
            Hint::WorkingSet(pages) if is_gathered_here => self.fetch_working_set(warmth, pages),
            Hint::WorkingSet(pages) => warmth.working_set = pages,
        }
        Ok(())
    }

    fn follow_move(&self, warmth: &mut Warmth, now: Duration) {
        self.set_slow_in_a_row(warmth, 0);
        warmth.listed_at = now;
        let Some(node) = warmth.seating.filter(|_| !warmth.working_set.is_empty()) else { return };
        match std::mem::take(&mut warmth.working_set) {
            pages if node == self.cx.me => self.fetch_working_set(warmth, pages),
            pages => self.send(node, Message::Hint(Hint::WorkingSet(pages))),
        }
    }

    fn set_slow_in_a_row(&self, warmth: &mut Warmth, count: u32) {
        let was_slow = warmth.slow_in_a_row == SLOW_IN_A_ROW;
        warmth.slow_in_a_row = count.min(SLOW_IN_A_ROW);
        if was_slow != (count >= SLOW_IN_A_ROW) {
            let most = if was_slow { 0 } else { most_embers(&self.view, self.shards.len()) };
            self.shards.iter().for_each(|shard| shard.lock().embers.most = most);
        }
    }

    /// Written pages first, since a guest misses most of those twice.
    fn list_working_set(&self) -> Vec<Guess> {
        let (mut written, mut read) = (Vec::new(), Vec::new());
        for number in 0..self.shards.len() {
            let Shard { holdings, embers, .. } = &*self.shard_numbered(number);
            written.extend(embers.pages.keys().map(|&page| (page, Access::Write)));
            let is_cold = |page: &PageNumber| !embers.pages.contains_key(page);
            let others = holdings.most_used(MOST_PER_SHARD + embers.len()).into_iter().filter(is_cold);
            read.extend(others.take(MOST_PER_SHARD).map(|page| (page, Access::Read)));
        }
        [written, read].concat()
    }

    /// Only a node on a slow link makes a list, so having one says that this node's is slow too.
    fn fetch_working_set(&self, warmth: &mut Warmth, pages: Vec<Guess>) {
        self.set_slow_in_a_row(warmth, SLOW_IN_A_ROW);
        for (page, access) in pages.into_iter().take(self.cx.pool.free_pages() / 2) {
            if access == Access::Write {
                self.shard(page).embers.feed(page);
            }
            self.cx.meter.add(Count::WarmedPages, self.ask_ahead((page, access)).into());
        }
    }
}
