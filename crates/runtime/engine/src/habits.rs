//! What one vCPU has been missing lately, which decides between fetching a page, visiting it and taking turns.

use spanvm_units::{Access, PageNumber};

#[derive(Default)]
pub(crate) struct Habits {
    /// The page that it missed last.
    page: Option<PageNumber>,
    /// How often in a row it has missed that page to write it.
    pub write_streak: u32,
    /// Its last visit did nothing, so it must fetch the page to be sure of progress.
    pub came_back_empty: bool,
    /// The page that it is visiting now, and whether it has been asked to come back.
    pub visiting: Option<PageNumber>,
    is_summoned: bool,
    /// The page on which it takes a turn when it next runs.
    pub turn_on: Option<PageNumber>,
}

impl Habits {
    pub fn handle_miss(&mut self, page: PageNumber, access: Access) {
        if self.page.replace(page) != Some(page) {
            self.write_streak = 0;
        }
        self.write_streak = self.write_streak.saturating_add((access == Access::Write).into());
    }

    /// The page that it is visiting, unless it has been summoned from there before.
    pub fn summon(&mut self) -> Option<PageNumber> {
        self.visiting.filter(|_| !std::mem::replace(&mut self.is_summoned, true))
    }

    pub fn handle_return(&mut self, did_nothing: bool) {
        (self.visiting, self.is_summoned, self.came_back_empty) = (None, false, did_nothing);
    }
}
