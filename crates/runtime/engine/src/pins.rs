//! The pages that a vCPU has waited for, and how long it may keep other nodes from them.
//!
//! While it waits for a page, a vCPU keeps pins only on lower pages, so waiting cannot close a cycle. Of those:
//!
//! - It keeps every page of the instruction that it is at, which so gets all of its pages in the end.
//! - It keeps a page that it got for writing for a short while longer, since that often has a lock or a count
//!   that will be written again in a moment.

use spanvm_units::{Access, PageNumber};

/// The most instructions, and the most further misses, for which a page is held.
const HOLD_INSTRUCTIONS: u64 = 1_000;
const HOLD_MISSES: u64 = 8;

/// One vCPU's pins. Each method calls `unpin` for those that it gives up.
#[derive(Default)]
pub(crate) struct Pins {
    pins: Vec<Pin>,
    /// The pin that the vCPU will have when it is woken.
    awaited: Option<Pin>,
    misses: u64,
}

struct Pin {
    page: PageNumber,
    access: Access,
    /// The counts of retired instructions and of misses when it was missed.
    retired: u64,
    misses: u64,
}

impl Pins {
    pub fn is_empty(&self) -> bool {
        self.pins.is_empty()
    }

    /// For how many more instructions anything is held.
    pub fn instructions_left(&self, retired: u64) -> Option<u64> {
        self.pins.last().map(|pin| HOLD_INSTRUCTIONS.saturating_sub(retired - pin.retired).max(1))
    }

    pub fn handle_miss(
        &mut self,
        page: PageNumber,
        access: Access,
        retired: u64,
        unpin: impl FnMut(PageNumber),
    ) {
        let misses = self.misses + 1;
        let is_fresh =
            |pin: &Pin| retired - pin.retired < HOLD_INSTRUCTIONS && misses - pin.misses <= HOLD_MISSES;
        let is_wanted = |pin: &Pin| pin.retired == retired || pin.access == Access::Write && is_fresh(pin);
        self.keep(|pin| pin.page < page && is_wanted(pin), unpin);
        (self.misses, self.awaited) = (misses, Some(Pin { page, access, retired, misses }));
    }

    pub fn handle_grant(&mut self) {
        self.pins.push(self.awaited.take().expect("a grant answers a miss"));
    }

    /// The vCPU goes on a visit, and holds nothing but its code page, which it has just pinned.
    pub fn replace_with(&mut self, code: PageNumber, retired: u64, unpin: impl FnMut(PageNumber)) {
        self.clear(unpin);
        self.pins.push(Pin { page: code, access: Access::Read, retired, misses: self.misses });
    }

    /// The vCPU was called back to its seat, and will run on.
    pub fn handle_pause(&mut self, retired: u64, unpin: impl FnMut(PageNumber)) {
        self.keep(|pin| retired - pin.retired < HOLD_INSTRUCTIONS, unpin);
    }

    /// The hold has run out, or the vCPU waits for something other than a page.
    pub fn clear(&mut self, unpin: impl FnMut(PageNumber)) {
        self.keep(|_| false, unpin);
    }

    fn keep(&mut self, keep: impl Fn(&Pin) -> bool, unpin: impl FnMut(PageNumber)) {
        self.pins.extract_if(.., |pin| !keep(pin)).map(|pin| pin.page).for_each(unpin);
    }
}
