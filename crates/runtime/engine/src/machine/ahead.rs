//! Asking for pages before a vCPU misses them.
//!
//! A guess becomes a request like any other, so a wrong one costs time and nothing else. Nobody waits for the page,
//! so it is not pinned. A page that another node has taken away is never asked for on a guess.

use spanvm_profile::Count;
use spanvm_units::{Access, PageNumber};

use super::Machine;
use super::pages::NOBODY;
use crate::runs::{Guess, Runs};
use crate::timesheet::Wait;

/// The most pages that one run is ahead, and that a node's vCPUs are if each follows one.
const WIDEST_WINDOW: usize = 128;
const MOST_AHEAD_PER_NODE: usize = 2560;
/// A cut takes back what was fetched for writing, so a window is small beside what an epoch may write.
const WINDOWS_PER_EPOCH: usize = 4;

impl Machine {
    /// A vCPU wants a page in its TLB.
    pub(super) fn note_use(&self, runs: &mut Runs, page: PageNumber, access: Access) {
        // A scout may have hidden the waits that start a run.
        if runs.handle_use(page, access) | (self.worth.handle_use(page) && runs.handle_wait(page, access)) {
            self.extend_run(runs);
        }
    }

    /// A vCPU has missed a page, and its request has been made. Says whether it waits for one that nothing foresaw.
    pub(super) fn look_ahead(&self, runs: &mut Runs, page: PageNumber, access: Access) -> bool {
        if self.shard(page).holdings.lookup(page, access).is_some() {
            return false;
        }
        let is_known = self.lately.has(page, access, self.epoch);
        self.lately.note(page, access, self.epoch);
        let is_in_run = !self.is_contested(page) && runs.handle_wait(page, access);
        if is_in_run {
            self.extend_run(runs);
        }
        !is_known && !is_in_run
    }

    fn extend_run(&self, runs: &mut Runs) {
        let widest = |access| {
            let needs_undo = access == Access::Write && self.view.shape.protect;
            let room =
                if needs_undo { self.write_limit_pages.div_ceil(WINDOWS_PER_EPOCH) } else { usize::MAX };
            WIDEST_WINDOW.min(MOST_AHEAD_PER_NODE / self.seats.len()).min(room) as u32
        };
        runs.extend(widest, |guess| self.cx.meter.add(Count::Prefetches, self.ask_ahead(guess).into()));
    }

    /// Says whether the page is now on its way.
    pub(super) fn ask_ahead(&self, (page, access): Guess) -> bool {
        if page.0 >= self.view.shape.ram_pages || self.is_contested(page) {
            return false;
        }
        let shard = &mut *self.shard(page);
        if !shard.holdings.has_right(page, access) {
            self.lately.note(page, access, self.epoch);
            self.wait_for(shard, page, access, NOBODY);
            self.settle(shard);
        }
        !shard.holdings.has_right(page, access)
    }

    pub(super) fn is_contested(&self, page: PageNumber) -> bool {
        self.contested.wait_for(page) == Wait::ContestedPage
    }
}
