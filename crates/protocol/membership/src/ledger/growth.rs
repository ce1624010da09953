//! [More RAM](crate::growth) at the operator's wish. A loss or a drain calls it off, and whoever wants it then asks again.

use super::{Change, Ledger};
use crate::growth::GrowthRefused;

impl Ledger {
    /// Says whether a request for so much RAM is worth making now. It is judged once nodes that are on their way have come.
    pub fn check_growth(&self, ram_pages: u32) -> Result<bool, GrowthRefused> {
        let is_new = ram_pages > self.planner.wanted_ram_pages.unwrap_or(self.view.shape.ram_pages);
        let is_due = is_new && self.is_repaired() && self.admission.applicants.is_empty();
        if is_due && !self.view.is_held() {
            return self.planner.check_growth(&self.successor(), ram_pages).map(|()| true);
        }
        Ok(false)
    }

    pub(super) fn grow(&mut self, ram_pages: u32, changes: &mut Vec<Change>) {
        changes.push(Change::RoomNoted);
        if self.check_growth(ram_pages) == Ok(true) {
            (self.planner.wanted_ram_pages, self.unsettled) = (Some(ram_pages), true);
            self.review();
        }
    }
}
