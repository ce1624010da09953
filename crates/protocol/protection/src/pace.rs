//! How much an epoch may write, and how long it may last.
//!
//! An epoch must fit in its share of the node's memory, and must be staged in about half a second, or a
//! failover would wait behind it. The link's speed is not known, so the limit follows how long staging took.
//!
//! Half a second is too long while somebody waits for one commit after another, or for one miss after another on the links
//! that staging fills. Commits are then *hurried*: what their load adds to them counts several times.

use std::time::Duration;

use crate::room::Room;

const LONGEST_EPOCH: Duration = Duration::from_secs(1);
/// After a cut, each page that a vCPU writes costs it a round trip. So even an epoch that is awaited lasts
/// several times as long as the last took to commit, within these bounds.
const AWAITED_EPOCH_COMMITS: u32 = 6;
const SHORTEST_AWAITED_EPOCH: Duration = Duration::from_millis(4);
const LONGEST_AWAITED_EPOCH: Duration = Duration::from_millis(150);
/// A cut also costs its busiest writer a few microseconds a page, which must stay a small part of an epoch.
const EPOCH_PER_WRITTEN_PAGE: Duration = Duration::from_micros(70);
/// But the first output of a view ends a pause. So a young view has short epochs.
const LEAST_EPOCHS_IN_VIEW_AGE: u32 = 8;
/// And a record that comes by TCP and is synced waits for five or six commits in a row.
const LONGEST_EPOCH_IN_EXCHANGE: Duration = Duration::from_millis(250);
/// Where misses are slow, such a record takes a second even so, and a failover adds three. With epochs any shorter than
/// these, the guest would have too little time between cuts.
const SLOW_EXCHANGE_COMMITS: u32 = 2;
const SHORTEST_SLOW_EPOCH: Duration = Duration::from_millis(50);
/// A stream's buffers are written over and over, and go home once in each epoch.
const LONGEST_EPOCH_IN_STREAM: Duration = Duration::from_millis(24);
const SLOW_STAGING: Duration = Duration::from_millis(500);
/// Up to this, a limit that is used still creeps up. Or else a few commits that were slow for another reason, as in
/// a rebuild, would hold it down for good.
const EASY_STAGING: Duration = Duration::from_millis(350);
/// With twice as long, a lender of hundreds is so busy that its vCPUs queue for seconds at the kernel's locks.
const PATIENT_PERCENT: u32 = 150;
const HURRY: u32 = 4;
/// There the misses between two commits take long too, and all the longer while the links are full.
const SLOW_LINK_HURRY: u32 = 8;
/// Longer than the gaps in most exchanges.
const HURRIED_FOR: Duration = Duration::from_secs(3);
/// A failover's pause lasts until a view's second commit, and the deltas of a whole stripe may then meet on one slow link.
const FIRST_LIMIT_PAGES: usize = 512;
const LEAST_LIMIT_PAGES: usize = 128;

/// What waits for the running epoch to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// Nothing does.
    No,
    /// Output or protection does, while the guest runs on.
    InPassing,
    /// A disk request or a network frame does, and the next will follow its answer.
    InExchange,
    /// The same, where misses are slow. The pages that are being written stay writable there, so a cut costs few.
    InSlowExchange,
    /// A part of a fast stream does, which has room to go on meanwhile.
    InStream,
    /// Output does, and the guest can do nothing about it but wait.
    Pressingly,
    /// The guest has stopped for a planned view, so a longer epoch would save nothing.
    AtStandstill,
}

/// The limits on one node's epochs, in one view.
#[derive(Clone, Debug)]
pub struct Pace {
    room: Room,
    limit_pages: usize,
    began_at: Duration,
    cut_at: Duration,
    awaited_epoch: Duration,
    busy_epoch: Duration,
    /// How many pages the epoch that is being staged was allowed to change.
    staged_pages: usize,
    /// The limit that all homes go on from, if it was part of a fill. Else zero.
    shared_limit_pages: usize,
    is_patient: bool,
    hurried_until: Duration,
    hurry: u32,
    /// What a commit takes here with no load, as far as is known.
    quickest_commit: Duration,
    last_commit: Duration,
}

impl Pace {
    /// Limits for a node that has room for the undo of `room_pages` in each epoch.
    pub fn new(room_pages: usize, now: Duration) -> Self {
        Self {
            room: Room::new(room_pages),
            limit_pages: room_pages.min(FIRST_LIMIT_PAGES),
            began_at: now,
            cut_at: now,
            awaited_epoch: SHORTEST_AWAITED_EPOCH,
            busy_epoch: Duration::ZERO,
            staged_pages: 0,
            shared_limit_pages: 0,
            is_patient: false,
            hurried_until: Duration::ZERO,
            hurry: HURRY,
            quickest_commit: Duration::MAX,
            last_commit: SHORTEST_AWAITED_EPOCH,
        }
    }

    /// How many of its pages a home lets an epoch change. Further first writes wait for the next.
    pub fn limit_pages(&self) -> usize {
        self.limit_pages
    }

    /// The room for one epoch's undo.
    pub fn room_bytes(&self) -> usize {
        self.room.bytes
    }

    /// Whether an epoch should end for its size, so that it need not refuse a write before it has.
    pub fn is_nearly_full(written_pages: usize, limit_pages: usize) -> bool {
        written_pages * 4 >= limit_pages * 3
    }

    /// When the running epoch should end.
    pub fn cut_due_at(&self, is_nearly_full: bool, awaited: Awaited) -> Duration {
        let young_epoch = self.cut_at.saturating_sub(self.began_at) / LEAST_EPOCHS_IN_VIEW_AGE;
        let in_passing = self.awaited_epoch.max(self.busy_epoch.min(young_epoch));
        self.cut_at
            + match awaited {
                _ if is_nearly_full => Duration::ZERO,
                Awaited::Pressingly | Awaited::AtStandstill => SHORTEST_AWAITED_EPOCH,
                Awaited::InStream => in_passing.min(LONGEST_EPOCH_IN_STREAM),
                Awaited::InExchange => in_passing.min(LONGEST_EPOCH_IN_EXCHANGE),
                Awaited::InSlowExchange => {
                    self.awaited_epoch.min(SHORTEST_SLOW_EPOCH.max(self.last_commit * SLOW_EXCHANGE_COMMITS))
                }
                Awaited::InPassing => in_passing,
                Awaited::No => LONGEST_EPOCH,
            }
    }

    /// An epoch was cut.
    pub fn handle_cut(&mut self, written_pages: usize, now: Duration) {
        self.cut_at = now;
        self.staged_pages = written_pages;
    }

    /// In that epoch, no node's vCPUs wrote more pages than this.
    pub fn handle_busiest_writer(&mut self, pages: u64) {
        self.busy_epoch = LONGEST_EPOCH.min(EPOCH_PER_WRITTEN_PAGE * pages.try_into().unwrap_or(u32::MAX));
    }

    /// The limit, if that epoch had a use for it. Else zero.
    pub fn limit_in_use(&self) -> usize {
        if self.staged_pages * 2 >= self.limit_pages { self.limit_pages } else { 0 }
    }

    /// In that epoch many homes were being filled, and this was the highest limit in use. A commit takes as long for all of them, so
    /// it cannot tell those that began late that they have less than their share.
    pub fn handle_fill(&mut self, limit_pages: usize) {
        self.shared_limit_pages = limit_pages;
    }

    /// That fill has so many homes that one is late in nearly every commit, whatever the load. So this one may take longer.
    pub fn be_patient(&mut self) {
        self.is_patient = true;
    }

    /// In that epoch, an exchange waited for the commit, or a vCPU was stalled.
    pub fn hurry(&mut self, is_link_slow: bool) {
        self.hurry = if is_link_slow { SLOW_LINK_HURRY } else { HURRY };
        self.hurried_until = self.cut_at + HURRIED_FOR;
    }

    /// How long that epoch's commit counts as having taken, if it comes now.
    pub fn weighted_commit(&self, now: Duration) -> Duration {
        let took = now.saturating_sub(self.cut_at);
        let weight = if self.cut_at < self.hurried_until { self.hurry } else { 1 };
        took + took.saturating_sub(self.quickest_commit) * (weight - 1)
    }

    /// That epoch has committed, and has needed so much undo.
    pub fn handle_commit(&mut self, undo_bytes: usize, now: Duration) {
        let took = now.saturating_sub(self.cut_at);
        self.awaited_epoch =
            (took * AWAITED_EPOCH_COMMITS).clamp(SHORTEST_AWAITED_EPOCH, LONGEST_AWAITED_EPOCH);
        self.quickest_commit = self.quickest_commit.min(took);
        self.last_commit = took;
        let percent = if std::mem::take(&mut self.is_patient) { PATIENT_PERCENT } else { 100 };
        let weighted = self.weighted_commit(now) * 100 / percent;
        let shared = std::mem::take(&mut self.shared_limit_pages);
        let is_in_use = self.limit_in_use().max(shared) > 0;
        if shared > 0 {
            self.limit_pages = shared;
        }
        if weighted > SLOW_STAGING {
            let least =
                if took > SLOW_STAGING { LEAST_LIMIT_PAGES } else { FIRST_LIMIT_PAGES.min(self.limit_pages) };
            self.limit_pages = (self.limit_pages / 2).max(least);
        } else if weighted < EASY_STAGING && is_in_use {
            self.limit_pages +=
                if weighted < SLOW_STAGING / 3 { self.limit_pages } else { self.limit_pages / 8 };
        }
        self.room.learn(self.staged_pages, undo_bytes);
        self.limit_pages = self.limit_pages.min(self.room.limit_pages());
    }
}
