//! Where the vCPUs' time goes, for [steering](crate::steering).
//!
//! Each vCPU keeps a sheet of its own, and hands it in now and then, so that a short slice touches nothing shared.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::{GuestTime, PageNumber};

use crate::steering::Tally;

/// A sheet is handed in when it covers this long.
const SHEET_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 1000;
const REMEMBERED_PAGES: usize = 4096;

/// What a vCPU does between two slices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Wait {
    /// It is idle, spins, or waits for a device or a fence.
    #[default]
    Other,
    Core,
    Page,
    /// For a page that another node had taken away.
    ContestedPage,
}

#[derive(Default)]
pub(crate) struct Timesheet {
    tally: Tally,
    wait: Wait,
    since: GuestTime,
}

/// The pages that were recalled from this node lately.
pub(crate) struct Contested(Box<[AtomicU32]>);

impl Timesheet {
    /// Notes the wait that a slice ended, and returns how much of it was for a contested page.
    pub fn begin_slice(&mut self, now: GuestTime) -> u64 {
        let waited = self.advance(now);
        self.tally.active += if self.wait == Wait::Other { 0 } else { waited };
        let fought = if self.wait == Wait::ContestedPage { waited } else { 0 };
        self.tally.fighting += fought;
        fought
    }

    /// Notes a slice that got through so many instructions, or `None` if it spun.
    pub fn end_slice(&mut self, now: GuestTime, instructions: Option<u64>, wait: Wait) {
        let ran = self.advance(now);
        if let Some(instructions) = instructions {
            self.tally.merge(Tally { instructions, running: ran, active: ran, ..Tally::default() });
        }
        self.wait = wait;
    }

    /// What seemed to be a wait for a page was a wait for another vCPU.
    pub fn handle_spinning_elsewhere(&mut self) {
        self.wait = Wait::Other;
    }

    /// What has been noted, if it is time to hand it in.
    pub fn poll_full(&mut self) -> Option<Tally> {
        (self.tally.active >= SHEET_TICKS).then(|| std::mem::take(&mut self.tally))
    }

    /// All that has been noted, and the wait so far, for the end of an epoch.
    pub fn close(&mut self, now: GuestTime) -> Tally {
        self.begin_slice(now);
        std::mem::take(&mut self.tally)
    }

    fn advance(&mut self, now: GuestTime) -> u64 {
        now.0.saturating_sub(std::mem::replace(&mut self.since, now).0)
    }
}

impl Default for Contested {
    fn default() -> Self {
        Self((0..REMEMBERED_PAGES).map(|_| u32::MAX.into()).collect())
    }
}

impl Contested {
    pub fn handle_recall(&self, page: PageNumber) {
        self.place(page).store(page.0, Relaxed);
    }

    pub fn wait_for(&self, page: PageNumber) -> Wait {
        if self.place(page).load(Relaxed) == page.0 { Wait::ContestedPage } else { Wait::Page }
    }

    fn place(&self, page: PageNumber) -> &AtomicU32 {
        &self.0[page.index() % REMEMBERED_PAGES]
    }
}
