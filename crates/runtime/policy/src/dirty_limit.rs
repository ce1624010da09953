//! Keeping commits quick while the guest's output is held up by them.
//!
//! A commit takes time in proportion to what its epoch wrote. A program that syncs record after record, or that has filled
//! a stream, waits for one commit after another, and so for every other program's writes. Such output is *pressing*. While
//! it is, epochs are as short as can be, and a vCPU whose program has written its share of pages rests until the next cut.
//!
//! Live migration has the same dirty limit. A home's limit on undo would not do, since it also refuses the few pages that the
//! waiting program needs. The kernel's writes are not counted: they are often the output, and a kernel may hold locks.

use spanvm_units::{Epoch, GuestTime};

use crate::Tally;

const MILLISECOND: u64 = GuestTime::TICKS_PER_SECOND / 1000;
/// Waits form a chain if each begins so soon after the last one's commit.
const LONGEST_GAP_TICKS: u64 = 50 * MILLISECOND;
/// A shorter chain is over before a limit could help it.
const PRESSING_WAITS: u32 = 3;
/// Streams that flow this fast would be full again at once, if epochs grew long.
const FLOWING_BYTES: u64 = 1 << 20;
/// A millisecond or two of staging.
const SHARE_PAGES: u32 = 128;
/// A fast stream's epochs are several times as long.
const STREAMING_SHARE_PAGES: u32 = 4 * SHARE_PAGES;
/// If the cut is slow to come, a vCPU has another share after this.
const LONGEST_REST_TICKS: u64 = 50 * MILLISECOND;

/// The output's waits for commits, on the node with the devices.
#[derive(Default)]
pub struct Pressure {
    /// How many there have been in a row.
    waits: u32,
    /// The epoch that the last one is for, until that commits, and the time at which it did.
    awaited: Option<Epoch>,
    ended_at: GuestTime,
    /// How much the streams had been given when it began.
    streamed_bytes: u64,
}

/// What a vCPU's programs have written in the running epoch.
#[derive(Default)]
pub(crate) struct Dirtying {
    epoch: Epoch,
    pages: u32,
    rests_until: Option<GuestTime>,
}

impl Pressure {
    /// The running epoch has output. The guest `is_waiting` if that is a change to a disk, or has filled a stream.
    pub fn on_output(&mut self, epoch: Epoch, is_waiting: bool, streamed_bytes: u64, now: GuestTime) {
        let is_flowing = self.is_pressing(now) && streamed_bytes >= self.streamed_bytes + FLOWING_BYTES;
        if (is_waiting || is_flowing) && self.awaited != Some(epoch) {
            self.waits = if self.is_in_chain(now) { self.waits.saturating_add(1) } else { 1 };
            (self.awaited, self.streamed_bytes) = (Some(epoch), streamed_bytes);
        }
    }

    /// An epoch has committed.
    pub fn on_commit(&mut self, epoch: Epoch, now: GuestTime) {
        if self.awaited.take_if(|awaited| *awaited <= epoch).is_some() {
            self.ended_at = now;
        }
    }

    /// Whether commits are what holds the output up.
    pub fn is_pressing(&self, now: GuestTime) -> bool {
        self.waits >= PRESSING_WAITS && self.is_in_chain(now)
    }

    fn is_in_chain(&self, now: GuestTime) -> bool {
        self.awaited.is_some() || now.0 <= self.ended_at.0 + LONGEST_GAP_TICKS
    }
}

impl Dirtying {
    /// The limit that follows from an epoch's tally, if any does.
    pub fn share_pages(tally: &Tally) -> Option<u32> {
        let pages = if tally.is_streaming { STREAMING_SHARE_PAGES } else { SHARE_PAGES };
        (tally.is_output_pressing && !tally.is_repairing).then_some(pages)
    }

    /// A program has begun to write so many pages. It should rest if it has had its share, unless that is zero.
    pub fn handle_slice(&mut self, epoch: Epoch, pages: u32, share_pages: u32, now: GuestTime) {
        if self.epoch != epoch || self.rests_until.is_some_and(|until| until <= now) {
            *self = Self { epoch, ..Self::default() };
        }
        self.pages = self.pages.saturating_add(pages);
        if (1..=self.pages).contains(&share_pages) {
            self.rests_until.get_or_insert(GuestTime(now.0 + LONGEST_REST_TICKS));
        }
    }

    pub fn has_rested(&self) -> bool {
        self.rests_until.is_some()
    }

    pub fn rests_until(&self, epoch: Epoch) -> Option<GuestTime> {
        self.rests_until.filter(|_| self.epoch == epoch)
    }
}
