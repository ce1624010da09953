//! Keeping an epoch's undo within its room.
//!
//! A home counts the pages that it lets an epoch change, against the limit that [`Pace`] guesses will fit, and the
//! bytes of undo that they have really taken so far. When either is at its end, first writes wait for the next epoch.
//!
//! A few heavy writers can use all of that up at once. So beside it there is a *reserve*, for the [share](WriteShare) of
//! each vCPU and of the devices. It is never more than the room.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use spanvm_policy::{Heuristic, WriteShare};
use spanvm_protection::{HomeStore, Pace, Piece};
use spanvm_units::{Epoch, PAGE_BYTES};

use super::LINES_PER_WRITTEN_PAGE;
use crate::node::LocalNode;
use crate::wire::Claim;

/// One page in so many of an epoch's limit is kept for boosted vCPUs.
const BOOSTED_SHARE: usize = 8;

/// Some tens of microseconds of staging, and less on a node that has little room.
const PIECE_BYTES: usize = 32 << 10;
const LEAST_PIECES_PER_ROOM: usize = 64;

pub(super) struct UndoBudget {
    /// How many of this home's pages the running epoch has been allowed to change, and the most that it may.
    written_pages: AtomicUsize,
    limit_pages: usize,
    /// How many of those came from the reserve.
    reserve_used: AtomicUsize,
    /// The bytes of undo that each of the two open epochs has taken, and the room for one.
    bytes: [AtomicUsize; 2],
    room_bytes: usize,
    /// The most that the limit may be while the pool is cramped.
    cramped_pages: usize,
    /// Whether the running epoch has refused a line.
    is_out_of_room: AtomicBool,
}

impl UndoBudget {
    pub fn new(node: &LocalNode, pace: &Pace) -> Self {
        let (written_pages, reserve_used, bytes, is_out_of_room) = Default::default();
        Self {
            written_pages,
            reserve_used,
            limit_pages: pace.limit_pages(),
            bytes,
            is_out_of_room,
            room_bytes: pace.room_bytes(),
            cramped_pages: node.view.cramped_undo_pages(node.id).max(2) as usize,
        }
    }

    pub fn limit_pages(&self) -> usize {
        self.limit_pages
    }

    /// Counts so many more pages against the running epoch's limit, unless it is full.
    pub fn reserve(&self, node: &LocalNode, pages: usize, claim: Claim) -> bool {
        let (limit, spent) = (self.limit_pages, self.spent_pages(node.epoch));
        let allowed = match claim {
            Claim::Ordinary | Claim::Share => limit - limit / BOOSTED_SHARE,
            Claim::Boosted => limit,
            Claim::Overdraft => usize::MAX,
        };
        let take = |written: usize| (written.max(spent) + pages <= allowed).then_some(written + pages);
        let written = self.written_pages.fetch_update(Relaxed, Relaxed, take);
        let is_due = |pages| Pace::is_nearly_full(pages, limit);
        if written.is_ok_and(|written| is_due(written + pages) && !is_due(written)) || written.is_err() {
            node.cx.alarm.ring_now();
        }
        written.is_ok() || claim != Claim::Ordinary && self.take_from_reserve(node, pages)
    }

    fn take_from_reserve(&self, node: &LocalNode, pages: usize) -> bool {
        let most = WriteShare::pages_of_all(node.view.shape.vcpus.into()).min(self.room_bytes / PAGE_BYTES);
        let take = |used: usize| (used + pages <= most).then_some(used + pages);
        node.policy.uses(Heuristic::WriteShare)
            && self.reserve_used.fetch_update(Relaxed, Relaxed, take).inspect(|_| self.charge(pages)).is_ok()
    }

    /// Whether the running epoch may still grant lines for writing.
    pub fn has_room_for_lines(&self, node: &LocalNode) -> bool {
        let (limit, bytes) = (self.limit_pages, self.bytes_of(node.epoch).load(Relaxed));
        let has_room = bytes < self.room_bytes - self.room_bytes / BOOSTED_SHARE
            && self.written_pages.load(Relaxed) < limit - limit / BOOSTED_SHARE;
        if !has_room && !self.is_out_of_room.swap(true, Relaxed) {
            node.cx.alarm.ring_now();
        }
        has_room
    }

    /// Counts so many more pages, whether or not they fit.
    pub fn charge(&self, pages: usize) {
        self.written_pages.fetch_add(pages, Relaxed);
    }

    /// Changes a store, and counts the undo that this takes.
    pub fn meter<R>(
        &self,
        store: &mut HomeStore,
        epoch: Epoch,
        change: impl FnOnce(&mut HomeStore) -> R,
    ) -> R {
        let before = store.undo_bytes(epoch);
        let result = change(store);
        if let grown @ 1.. = store.undo_bytes(epoch) - before {
            self.bytes_of(epoch).fetch_add(grown, Relaxed);
        }
        result
    }

    /// A chunk has written so many lines, which have taken so much undo.
    pub fn count_lines(&self, node: &LocalNode, epoch: Epoch, lines: usize, undo_bytes: usize) {
        if undo_bytes > 0 {
            self.bytes_of(epoch).fetch_add(undo_bytes, Relaxed);
            self.reserve(node, lines / LINES_PER_WRITTEN_PAGE, Claim::Overdraft);
        }
    }

    /// By the limit that refuses writes, and not the pace's, which a commit may have raised since.
    pub fn is_nearly_full(&self, running: Epoch) -> bool {
        self.is_out_of_room.load(Relaxed)
            || Pace::is_nearly_full(
                self.written_pages.load(Relaxed).max(self.spent_pages(running)),
                self.limit_pages,
            )
    }

    /// Returns how many pages the epoch was allowed to change.
    pub fn end_epoch(&mut self) -> usize {
        (self.is_out_of_room, self.reserve_used) = Default::default();
        std::mem::take(self.written_pages.get_mut())
    }

    pub fn set_limit(&mut self, node: &LocalNode, pages: usize) {
        self.limit_pages = if node.cx.pool.is_cramped() { pages.min(self.cramped_pages) } else { pages };
    }

    /// An epoch has committed. Returns the bytes that it took.
    pub fn close(&self, epoch: Epoch) -> usize {
        self.bytes_of(epoch).swap(0, Relaxed)
    }

    /// How much of an epoch is staged, or committed, at a time.
    pub fn piece(&self) -> Piece {
        Piece::of_bytes(PIECE_BYTES.min(self.room_bytes / LEAST_PIECES_PER_ROOM))
    }

    /// The part of the limit that stands for the bytes that are taken.
    fn spent_pages(&self, epoch: Epoch) -> usize {
        self.bytes_of(epoch).load(Relaxed) / (self.room_bytes / self.limit_pages)
    }

    fn bytes_of(&self, epoch: Epoch) -> &AtomicUsize {
        &self.bytes[epoch.index() % 2]
    }
}
