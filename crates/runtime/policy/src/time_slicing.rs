//! Finding *hot* pages: those that vCPUs of several nodes write every few instructions.
//!
//! No message is cheap enough for such a page, so it stays on each node for a while, and the vCPUs there that want it
//! get a time slice each. A page is put on trial when one vCPU keeps missing it, and stays hot while the slices are
//! of use. A node that lacked them, or fetched the page by the line, would get a small part of its share.

use spanvm_sync::{Mutex, MutexGuard};
use spanvm_units::{Access, PageNumber};

/// A page is tried when one vCPU has missed nothing else so often. Each trial that fails doubles that.
const ENOUGH_WRITE_STREAK: u32 = 8;
const MOST_FAILED_TRIALS: u32 = 10;
/// It is no longer hot when each vCPU could have had so many time slices, and none was of use.
const USELESS_ROUNDS: usize = 4;
const PLACES: usize = 61;

/// Pages share the places.
pub(crate) struct HotPages([Mutex<Trial>; PLACES]);

#[derive(Default)]
struct Trial {
    page: Option<PageNumber>,
    useless_slices_left: usize,
    failed_trials: u32,
}

/// How often in a row one vCPU has missed one page to write it.
#[derive(Default)]
pub(crate) struct WriteStreak {
    page: Option<PageNumber>,
    length: u32,
}

impl Default for HotPages {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl HotPages {
    /// One of a node's so many `vcpus` has missed a page. Says whether the page is hot.
    pub fn handle_miss(
        &self,
        streak: &mut WriteStreak,
        page: PageNumber,
        access: Access,
        vcpus: usize,
    ) -> bool {
        if streak.page.replace(page) != Some(page) {
            streak.length = 0;
        }
        streak.length = streak.length.saturating_add((access == Access::Write).into());

        let mut trial = self.place(page);
        let failed_trials = if trial.page == Some(page) { trial.failed_trials } else { 0 };
        // The page in the way may be out of use, and then has no slices that could end its trial.
        if trial.page != Some(page) && streak.length >= ENOUGH_WRITE_STREAK {
            trial.useless_slices_left = trial.useless_slices_left.saturating_sub(1);
        }
        if trial.useless_slices_left == 0 && streak.length >= ENOUGH_WRITE_STREAK << failed_trials {
            trial.page = Some(page);
            trial.useless_slices_left = USELESS_ROUNDS * vcpus;
            trial.failed_trials = MOST_FAILED_TRIALS.min(failed_trials + 1);
        }
        let is_hot = trial.page == Some(page) && trial.useless_slices_left > 0;
        if is_hot {
            streak.length = 0;
        }
        is_hot
    }

    pub fn has(&self, page: PageNumber) -> bool {
        let trial = self.place(page);
        trial.page == Some(page) && trial.useless_slices_left > 0
    }

    pub fn handle_time_slice(&self, page: PageNumber, was_useful: bool, vcpus: usize) {
        let mut trial = self.place(page);
        if trial.page == Some(page) && was_useful {
            (trial.useless_slices_left, trial.failed_trials) = (USELESS_ROUNDS * vcpus, 0);
        } else {
            trial.useless_slices_left = trial.useless_slices_left.saturating_sub(1);
        }
    }

    fn place(&self, page: PageNumber) -> MutexGuard<'_, Trial> {
        self.0[page.index() % PLACES].lock()
    }
}
