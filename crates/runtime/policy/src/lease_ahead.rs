//! Which leases on blank extents to ask for ahead of need, and for how long drafts pay under one.
//!
//! A kernel hands huge pages out upwards or downwards, and in pairs that may go the other way. So there is no stream to follow:
//! a node that has lately used several extents on one side of this one asks for twice as many on the other.

use std::collections::VecDeque;

use spanvm_units::{GuestTime, PageNumber};

use crate::Cpu;

const NEAR_EXTENTS: i32 = 8;
const TRAIL_EXTENTS: usize = 128;
/// A stream that comes to an extent of which nothing is known waits for the answer, so it asks about several.
const EXTENTS_PER_STREAM: i32 = 4;
/// A fill may have a header before it, and something else behind it.
const MOST_MIXED_PAGES: usize = 2;
/// A page that so many slices come back to is better held.
const MOST_RETURNS: usize = 16;
/// Every tick of a lent hart is a visit to its lender, which could not serve a hundred a second for each of hundreds.
const LATEST_TICK: u64 = GuestTime::TICKS_PER_SECOND / 20;

/// The numbers of the extents whose leases a node has begun to use last.
#[derive(Default)]
pub struct Trail(VecDeque<u32>);

impl Trail {
    /// A lease is used for the first time. Returns the extents to ask for, by their distance from that one.
    pub fn on_use(&mut self, extent: u32) -> impl Iterator<Item = i32> + use<> {
        self.0.truncate(TRAIL_EXTENTS - 1);
        self.0.push_front(extent);
        let ahead = |step: i32| {
            let is_behind =
                |used: &&u32| (1..=NEAR_EXTENTS).contains(&(extent.wrapping_sub(**used) as i32 * step));
            let behind = NEAR_EXTENTS.min(self.0.iter().filter(is_behind).count() as i32);
            (1..=if behind > 1 { 2 * behind } else { 0 }).map(move |distance| step * distance)
        };
        ahead(1).chain(ahead(-1))
    }
}

/// The extents to ask for when a stream comes to one, by their distance from it.
pub fn for_stream(is_rising: bool) -> impl Iterator<Item = i32> {
    (0..EXTENTS_PER_STREAM).map(move |distance| if is_rising { distance } else { -distance })
}

/// When a vCPU that begins to wait for credit should stop. That may take an epoch, and its other tasks run only if it ticks.
pub fn credit_wait_ends(cpu: Cpu, now: GuestTime) -> Option<GuestTime> {
    cpu.timer.map(|due| GuestTime(due.max(now).0.saturating_add(LATEST_TICK)))
}

/// How drafts have fared in one extent. A page that is *mixed*, and so repeats no line, is likely to be wanted back.
///
/// The exception is a *fill*, which goes in order through memory that has just been cleared. If its pages are wanted back, that costs
/// each of them one fetch, and fetching them blank would have cost as much.
#[derive(Clone, Copy, Default)]
pub struct Drafting {
    mixed_pages: usize,
    returns: usize,
    is_cleared: bool,
    last: Option<PageNumber>,
}

/// Whether to draft a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Terms {
    /// It should be fetched.
    Refused,
    /// It is likely to take next to no undo, or is one of a few.
    Free,
    /// It continues a fill.
    OnCredit,
}

impl Drafting {
    /// A vCPU clears one of the extent's pages.
    pub fn on_clear(&mut self) {
        self.is_cleared = true;
    }

    /// It comes to another page.
    pub fn on_page(&mut self, page: PageNumber, follows_mixed: bool) -> Terms {
        let is_in_order = self.last.replace(page).is_some_and(|last| last.0.abs_diff(page.0) == 1);
        let fills = follows_mixed && is_in_order && self.is_cleared;
        (self.mixed_pages, self.returns) = (self.mixed_pages + usize::from(follows_mixed && !fills), 0);
        self.unless_wanted_back(if fills { Terms::OnCredit } else { Terms::Free })
    }

    /// It comes back to the last page, in another slice.
    pub fn on_return(&mut self, page: PageNumber) -> Terms {
        (self.last, self.returns) = (Some(page), self.returns + 1);
        self.unless_wanted_back(Terms::Free)
    }

    /// A slice has left so many pages mixed, and has not paid for them. The last may be only half filled.
    pub fn on_slice(&mut self, mixed_pages: usize) {
        self.mixed_pages = self.mixed_pages.max(mixed_pages.saturating_sub(1));
    }

    fn unless_wanted_back(&self, terms: Terms) -> Terms {
        if self.returns <= MOST_RETURNS && self.mixed_pages <= MOST_MIXED_PAGES {
            terms
        } else {
            Terms::Refused
        }
    }
}
