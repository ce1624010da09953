//! Keeping a gathered node's cache warm, where a miss takes milliseconds.
//!
//! On such a link a guest that must miss even a few thousand pages, one after the other, stands still for seconds.
//! So a gathered node times its round trips, and while they are slow:
//!
//! - a copy that it has written often lately stays writable through epochs that leave it alone;
//! - it evicts idle copies before busy ones, and keeps more of them when a repair takes its room;
//! - it tells its backup its *working set* now and then. Whichever node the vCPUs are gathered on next, be it in a
//!   later view, is given that list, and prefetches all of it at once.
//!
//! A node that runs chunks times its round trips too, but only so that [steering](crate::Steering) knows.
//!
//! Whoever has a list takes the link for slow, and passes that on with it. So the lists are withdrawn once round trips are quick again.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use spanvm_sync::Mutex;
use spanvm_units::{NodeId, PageNumber};

use crate::{Guess, Placement};

/// A working set has so many written pages of each shard, and as many others: 32 MiB, or half a second at 65 MB/s.
pub const WORKING_SET_PAGES_PER_SHARD: usize = 64;

const PING_INTERVAL: Duration = Duration::from_millis(250);
const LIST_INTERVAL: Duration = Duration::from_secs(1);
/// Long enough for the next node to make a list of its own, or for its loss to be noticed.
const KEPT_AFTER_HANDOVER: Duration = Duration::from_secs(5);
/// A link is slow if so many round trips in a row have taken this long.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(1);
const SLOW_IN_A_ROW: u32 = 4;
/// Busy nodes are often late with an echo, so beside chunks it takes more of them, and they are asked for more often.
const SLOW_BESIDE_CHUNKS: u32 = 12;
const PING_BESIDE_CHUNKS: Duration = Duration::from_millis(50);
const QUICK_BEFORE_WITHDRAWAL: u32 = 8;
/// Each epoch that writes a page has it remembered for so many more, which are several seconds.
const EPOCHS_PER_WRITE: u16 = 128;
const EXPECTED_EPOCHS: u16 = 3 * EPOCHS_PER_WRITE;
const MOST_EPOCHS: u16 = 6 * EPOCHS_PER_WRITE;
const REMEMBERED_PER_KEPT: usize = 8;

/// What nodes say to each other for the sake of this.
#[derive(Debug, Serialize, Deserialize)]
pub enum Hint {
    /// Asks for an echo of the sender's time.
    Ping(Duration),
    /// That echo.
    Echo(Duration),
    /// The pages that gathered vCPUs were using.
    WorkingSet(Vec<Guess>),
}

/// What a node should do for its working set.
#[derive(Debug)]
pub enum WorkingSetAdvice {
    /// Send a hint.
    Send(NodeId, Hint),
    /// Prefetch these pages.
    Prefetch(Vec<Guess>),
    /// List the working set, give it to [`WorkingSet::on_list`], and send it to this node.
    List(NodeId),
    /// Send every other node an empty list.
    Withdraw,
}

/// A node's side of this.
#[derive(Default)]
pub struct WorkingSet {
    is_link_slow: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    slow_in_a_row: u32,
    /// The same, for a node that does not have all the vCPUs.
    slow_beside_chunks: u32,
    /// How many quick round trips it still takes, if the link has been slow.
    quick_to_withdrawal: u32,
    pinged_at: Duration,
    listed_at: Duration,
    /// The latest list that this node has made or been sent.
    pages: Vec<Guess>,
    /// When it was given to the node with the vCPUs. It is kept for a while, since another view may come at once.
    handed_over_at: Option<Duration>,
    /// Where the vCPUs were at the last look.
    placement: Placement,
}

/// One shard's pages that were written lately. Few can stay writable, and a program that writes all over a large table
/// would take every place. So many more are remembered, and the places go to those that are written again and again.
#[derive(Default)]
pub struct RecentWrites {
    epochs_left: FxHashMap<PageNumber, u16>,
    kept: Vec<PageNumber>,
}

impl WorkingSet {
    pub(crate) fn enter_view(&mut self) {
        let pages = std::mem::take(&mut self.state.get_mut().pages);
        *self = Self { is_link_slow: false.into(), state: Mutex::leaf(State { pages, ..State::default() }) };
    }

    /// Whether the vCPUs are gathered here, behind a slow link.
    pub fn is_link_slow(&self) -> bool {
        self.is_link_slow.load(Relaxed)
    }

    /// How few copies a shard keeps, where a quick link would have it keep the `usual` number. A node that spills has an eighth
    /// of its budget for copies and undo, and a quarter of that may not even hold the kernel's busy pages.
    pub fn least_copies(&self, usual: usize) -> usize {
        if self.is_link_slow() { usual.max(WORKING_SET_PAGES_PER_SHARD.min(2 * usual)) } else { usual }
    }

    /// Whether the link is slow, or this node's chunks are behind one, or it has a list, which only a slow link leads to.
    pub fn knows_of_slow_link(&self) -> bool {
        let state = self.state.lock();
        self.is_link_slow() || state.slow_beside_chunks >= SLOW_BESIDE_CHUNKS || !state.pages.is_empty()
    }

    /// Time has passed on a node that `runs_chunks` or not. Returns a ping for another, if one is due.
    pub fn poll_ping_for_chunks(&self, now: Duration, runs_chunks: bool) -> Option<Hint> {
        let mut state = self.state.try_lock()?;
        state.slow_beside_chunks *= u32::from(runs_chunks);
        let is_due = runs_chunks && state.placement.is_none() && now >= state.pinged_at + PING_BESIDE_CHUNKS;
        is_due.then(|| {
            state.pinged_at = now;
            Hint::Ping(now)
        })
    }

    /// Time has passed on the node `me`, whose checkpoints `backup` keeps.
    pub fn on_time(
        &self,
        now: Duration,
        me: NodeId,
        backup: Option<NodeId>,
        placement: Placement,
    ) -> Vec<WorkingSetAdvice> {
        let mut advice = Vec::new();
        let Some(mut state) = self.state.try_lock() else { return advice };
        if state.handed_over_at.take_if(|at| now >= *at + KEPT_AFTER_HANDOVER).is_some() {
            state.pages = Vec::new();
        }
        if std::mem::replace(&mut state.placement, placement) != placement {
            state.slow_beside_chunks = 0;
            // A list may have come before this look, and told the node with the vCPUs that its link is slow.
            if placement != Some(me) {
                self.set_slow_in_a_row(&mut state, 0);
            }
            state.listed_at = now;
            if let Some(node) = placement.filter(|_| !state.pages.is_empty()) {
                state.handed_over_at = Some(now);
                advice.push(match state.pages.clone() {
                    pages if node == me => self.prefetch(&mut state, pages),
                    pages => WorkingSetAdvice::Send(node, Hint::WorkingSet(pages)),
                });
            }
        }
        let Some(backup) = backup.filter(|_| placement == Some(me)) else { return advice };
        if now >= state.pinged_at + PING_INTERVAL {
            state.pinged_at = now;
            advice.push(WorkingSetAdvice::Send(backup, Hint::Ping(now)));
        }
        if self.is_link_slow() && now >= state.listed_at + LIST_INTERVAL {
            state.listed_at = now;
            advice.push(WorkingSetAdvice::List(backup));
        }
        advice
    }

    /// A hint has come. On a loaded host many round trips are quick, but the others take tens of milliseconds.
    pub fn on_hint(
        &self,
        now: Duration,
        from: NodeId,
        hint: Hint,
        has_vcpus: bool,
        is_host_loaded: bool,
    ) -> Option<WorkingSetAdvice> {
        let state = &mut *self.state.lock();
        match hint {
            Hint::Ping(at) => return Some(WorkingSetAdvice::Send(from, Hint::Echo(at))),
            Hint::Echo(at) => {
                let is_late = now.saturating_sub(at) >= SLOW_ROUND_TRIP;
                state.slow_beside_chunks =
                    if is_late && !has_vcpus { state.slow_beside_chunks.saturating_add(1) } else { 0 };
                let is_slow = has_vcpus && (is_host_loaded || is_late);
                self.set_slow_in_a_row(state, if is_slow { state.slow_in_a_row + 1 } else { 0 });
                if has_vcpus && !is_slow && state.quick_to_withdrawal > 0 {
                    state.quick_to_withdrawal -= 1;
                    if state.quick_to_withdrawal == 0 {
                        state.pages = Vec::new();
                        return Some(WorkingSetAdvice::Withdraw);
                    }
                }
            }
            Hint::WorkingSet(pages) if has_vcpus => return Some(self.prefetch(state, pages)),
            Hint::WorkingSet(pages) => (state.pages, state.handed_over_at) = (pages, None),
        }
        None
    }

    /// This node has listed its working set.
    pub fn on_list(&self, pages: Vec<Guess>) {
        let state = &mut *self.state.lock();
        (state.pages, state.handed_over_at) = (pages, None);
    }

    /// Only a node on a slow link makes a list, so having one says that this node's link is slow too.
    fn prefetch(&self, state: &mut State, pages: Vec<Guess>) -> WorkingSetAdvice {
        self.set_slow_in_a_row(state, SLOW_IN_A_ROW);
        WorkingSetAdvice::Prefetch(pages)
    }

    fn set_slow_in_a_row(&self, state: &mut State, count: u32) {
        state.slow_in_a_row = count.min(SLOW_IN_A_ROW);
        self.is_link_slow.store(count >= SLOW_IN_A_ROW, Relaxed);
        if count >= SLOW_IN_A_ROW {
            state.quick_to_withdrawal = QUICK_BEFORE_WITHDRAWAL;
        }
    }
}

impl RecentWrites {
    /// The pages that should stay writable, the most written first.
    pub fn pages(&self) -> impl ExactSizeIterator<Item = PageNumber> {
        self.kept.iter().copied()
    }

    /// Whether a page should stay writable.
    pub fn contains(&self, page: PageNumber) -> bool {
        self.kept.contains(&page)
    }

    /// Those of them that have been written more than once.
    pub fn rewritten_pages(&self) -> impl Iterator<Item = PageNumber> {
        self.pages().filter(|page| self.epochs_left[page] > EPOCHS_PER_WRITE)
    }

    /// An epoch has written a page.
    pub fn add(&mut self, page: PageNumber) {
        let epochs = self.epochs_left.entry(page).or_default();
        *epochs = MOST_EPOCHS.min(*epochs + EPOCHS_PER_WRITE);
    }

    /// A page was rewritten on the node that the vCPUs have come from.
    pub fn expect(&mut self, page: PageNumber) {
        let epochs = self.epochs_left.entry(page).or_default();
        *epochs = EXPECTED_EPOCHS.max(*epochs);
    }

    /// An epoch has ended, and the `most` written pages should stay writable through the next. With none, all are forgotten.
    pub fn age(&mut self, most: usize) {
        let aged = self.epochs_left.drain().map(|(page, epochs)| (epochs - 1, page));
        let mut ranked: Vec<_> = aged.filter(|&(epochs, _)| epochs > 0).collect();
        ranked.sort_unstable_by(|one, other| other.cmp(one));
        ranked.truncate(most * REMEMBERED_PER_KEPT);
        self.kept = ranked.iter().take(most).map(|&(_, page)| page).collect();
        self.epochs_left.extend(ranked.into_iter().map(|(epochs, page)| (page, epochs)));
    }
}
