//! What one vCPU has been missing lately, which decides between fetching a page, visiting it and taking turns.

use spanvm_units::{Access, PageNumber};

/// A miss that comes within so many instructions of the last is part of a burst.
const BURST_INSTRUCTIONS: u64 = 256;
/// A fetch costs about as much as two visits.
const MOST_VISITS_IN_A_BURST: u32 = 2;

#[derive(Default)]
pub(crate) struct Habits {
    /// The page that it missed last.
    page: Option<PageNumber>,
    /// How often in a row it has missed that page to write it.
    pub write_streak: u32,
    /// The visits of this burst, and the count of retired instructions when the last ended.
    visits: u32,
    returned_at: u64,
    first_pc: u64,
    /// Its last visit did nothing, so it must fetch the page to be sure of progress.
    pub came_back_empty: bool,
    /// The page that it is visiting now, and whether it has been asked to come back.
    pub visiting: Option<PageNumber>,
    is_summoned: bool,
    /// The page on which it takes a turn when it next runs.
    pub turn_on: Option<PageNumber>,
}

impl Habits {
    pub fn handle_miss(&mut self, page: PageNumber, access: Access, retired: u64) {
        if self.page.replace(page) != Some(page) {
            (self.write_streak, self.visits) = (0, 0);
        }
        if retired - self.returned_at > BURST_INSTRUCTIONS {
            self.visits = 0;
        }
        self.write_streak = self.write_streak.saturating_add((access == Access::Write).into());
    }

    /// It is about to visit from `pc`. If that would be once too often, returns where the burst began.
    pub fn poll_burst(&mut self, pc: u64) -> Option<u64> {
        if self.visits == 0 {
            self.first_pc = pc;
        }
        (self.visits >= MOST_VISITS_IN_A_BURST).then_some(self.first_pc)
    }

    /// The page that it is visiting, unless it has been summoned from there before.
    pub fn summon(&mut self) -> Option<PageNumber> {
        self.visiting.filter(|_| !std::mem::replace(&mut self.is_summoned, true))
    }

    /// A visitor that had to wait for another vCPU would have gained nothing from a copy. It might from a turn, so its
    /// streak goes on.
    pub fn handle_return(&mut self, retired: u64, did_nothing: bool, has_waited: bool) {
        (self.visiting, self.is_summoned) = (None, false);
        (self.returned_at, self.came_back_empty) = (retired, did_nothing);
        self.visits += 1;
        if has_waited {
            self.visits = 0;
        }
    }
}
