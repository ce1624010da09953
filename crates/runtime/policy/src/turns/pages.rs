//! The pages that a node requests for its turn: those that it has missed, for as long as it goes on using them.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use spanvm_units::{Access, GuestTime, PageNumber};

use super::MILLISECOND;
use crate::Guess;

/// About a round of turns. Uses are counted by the period, and are remembered for 32.
const PERIOD_TICKS: u64 = 400 * MILLISECOND;
/// A program may have far more pages than a turn has time for, so each must have been used this often.
const OFTEN_PERIODS: u32 = 3;
/// What another node's word counts as: two uses, which are forgotten in some seconds.
const HEARSAY: u32 = 0b11 << 24;
const MOST_REQUESTED_PAGES: usize = 600;
const MOST_NOTED_PAGES: usize = 8192;

#[derive(Default)]
pub(super) struct Pages(FxHashMap<PageNumber, Uses>);

/// A bit for each period in which a page was used, and in which it was written. The lowest is for `period`.
#[derive(Clone, Copy, Default)]
struct Uses {
    period: u64,
    used: u32,
    written: u32,
    is_kernels: bool,
}

impl Pages {
    /// Says whether the page has been used lately.
    pub fn handle_miss(&mut self, (page, access): Guess, is_user: bool, now: GuestTime) -> bool {
        if self.0.len() >= MOST_NOTED_PAGES {
            self.0 = self.most_used(now).collect();
        }
        let uses = self.0.entry(page).or_default();
        let was_used = uses.at(now).used != 0;
        uses.is_kernels |= !is_user;
        uses.add(1, access, now);
        was_used
    }

    pub fn handle_use(&mut self, (page, access): Guess, now: GuestTime) {
        if let Some(uses) = self.0.get_mut(&page) {
            uses.add(1, access, now);
        }
    }

    /// Another node uses these pages often.
    pub fn learn(&mut self, often_used: Vec<Guess>, now: GuestTime) {
        for (page, access) in often_used.into_iter().take(MOST_REQUESTED_PAGES) {
            let uses = self.0.entry(page).or_default();
            uses.is_kernels = true;
            uses.add(HEARSAY, access, now);
        }
    }

    pub fn likely(&self, now: GuestTime) -> Vec<Guess> {
        self.most_used(now).map(|(page, uses)| (page, uses.access())).collect()
    }

    pub fn often_used(&self, now: GuestTime) -> Vec<Guess> {
        self.most_used(now)
            .filter(|(_, uses)| uses.is_often())
            .map(|(page, uses)| (page, uses.access()))
            .collect()
    }

    fn most_used(&self, now: GuestTime) -> impl Iterator<Item = (PageNumber, Uses)> + use<> {
        let aged = self.0.iter().map(|(&page, uses)| (page, uses.at(now)));
        let mut pages: Vec<_> =
            aged.filter(|(_, uses)| uses.is_kernels && uses.used != 0 || uses.is_often()).collect();
        pages.sort_unstable_by_key(|&(page, uses)| (Reverse(uses.used.count_ones()), uses.used, page));
        pages.into_iter().take(MOST_REQUESTED_PAGES)
    }
}

impl Uses {
    fn at(self, now: GuestTime) -> Self {
        let period = now.0 / PERIOD_TICKS;
        let passed = period.saturating_sub(self.period).try_into().unwrap_or(u32::MAX);
        Self {
            period,
            used: self.used.unbounded_shl(passed),
            written: self.written.unbounded_shl(passed),
            ..self
        }
    }

    fn add(&mut self, periods: u32, access: Access, now: GuestTime) {
        *self = self.at(now);
        self.used |= periods;
        self.written |= if access == Access::Write { periods } else { 0 };
    }

    fn is_often(self) -> bool {
        self.used.count_ones() >= OFTEN_PERIODS
    }

    fn access(self) -> Access {
        if self.written == 0 { Access::Read } else { Access::Write }
    }
}
