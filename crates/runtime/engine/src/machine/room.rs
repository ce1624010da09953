//! Keeping an epoch's undo within its room.
//!
//! A home counts the pages that it lets an epoch change, against the limit that [`Pace`] guesses will fit, and the
//! bytes of undo that they have really taken so far. When either is at its end, first writes wait for the next epoch.
//!
//! [`Pace`]: spanvm_protection::Pace

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashSet;
use spanvm_memory::{Frame, PageBytes};
use spanvm_protection::{Pace, Piece, Vault};
use spanvm_units::{Epoch, PageNumber};

use super::Machine;
use crate::wire::Claim;

/// One page in so many of an epoch's limit is kept for hasty vCPUs.
const HASTY_SHARE: usize = 8;

/// Some tens of microseconds of staging, and less on a node that has little room.
const PIECE_BYTES: usize = 32 << 10;
const LEAST_PIECES_PER_ROOM: usize = 64;

/// The bytes of undo that each of the two open epochs has taken.
pub(super) struct UndoMeter {
    bytes: [AtomicUsize; 2],
    room_bytes: usize,
}

impl UndoMeter {
    pub fn new(pace: &Pace) -> Self {
        Self { bytes: Default::default(), room_bytes: pace.room_bytes() }
    }

    /// How much of an epoch is staged, or committed, at a time.
    pub fn piece(&self) -> Piece {
        Piece::of_bytes(PIECE_BYTES.min(self.room_bytes / LEAST_PIECES_PER_ROOM))
    }

    /// An epoch has committed. Returns what it took.
    pub fn close(&self, epoch: Epoch) -> usize {
        self.of(epoch).swap(0, Relaxed)
    }

    fn of(&self, epoch: Epoch) -> &AtomicUsize {
        &self.bytes[epoch.index() % 2]
    }
}

impl Machine {
    /// Makes sure that the epoch has room for a page's undo, unless it is full.
    pub(super) fn reserve_undo(
        &self,
        page: PageNumber,
        claim: Claim,
        reserved: &mut FxHashSet<PageNumber>,
    ) -> bool {
        !self.view.shape.protect
            || reserved.contains(&page)
            || self.reserve_pages(1, claim) && reserved.insert(page)
    }

    /// Counts so many more pages against the epoch's limit, unless it is full.
    pub(super) fn reserve_pages(&self, pages: usize, claim: Claim) -> bool {
        let (limit, spent) = (self.write_limit_pages, self.spent_pages());
        let allowed = match claim {
            Claim::Ordinary => limit - limit / HASTY_SHARE,
            Claim::Hasty => limit,
            Claim::Overdraft => usize::MAX,
        };
        let take = |written: usize| (written.max(spent) + pages <= allowed).then_some(written + pages);
        let written = self.written_pages.fetch_update(Relaxed, Relaxed, take);
        let is_due = |pages| Pace::is_nearly_full(pages, limit);
        if written.is_ok_and(|written| is_due(written + pages) && !is_due(written)) || written.is_err() {
            self.cx.alarm.ring_now();
        }
        written.is_ok()
    }

    /// How much of its limit the running epoch has used, by whichever count says more.
    pub(super) fn filled_pages(&self) -> usize {
        self.written_pages.load(Relaxed).max(self.spent_pages())
    }

    /// The part of the limit that stands for the bytes that are taken.
    fn spent_pages(&self) -> usize {
        self.undo.of(self.epoch).load(Relaxed) / (self.undo.room_bytes / self.write_limit_pages)
    }

    /// A home page's frame, for this node to write in place.
    pub(super) fn frame_to_write(&self, vault: &mut Vault, page: PageNumber) -> Frame {
        self.metered(vault, self.epoch, |vault| vault.frame_to_write(page, self.epoch))
    }

    /// Another node returns a home page, as its writes in an epoch have left it.
    pub(super) fn take_back(&self, vault: &mut Vault, page: PageNumber, epoch: Epoch, content: &PageBytes) {
        self.metered(vault, epoch, |vault| vault.take_back(page, epoch, content));
    }

    fn metered<R>(&self, vault: &mut Vault, epoch: Epoch, change: impl FnOnce(&mut Vault) -> R) -> R {
        let before = vault.undo_bytes(epoch);
        let result = change(vault);
        if let grown @ 1.. = vault.undo_bytes(epoch) - before {
            self.undo.of(epoch).fetch_add(grown, Relaxed);
        }
        result
    }
}
