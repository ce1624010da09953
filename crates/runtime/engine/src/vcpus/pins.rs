//! The pages that a vCPU has waited for, and how long it may keep other nodes from them.
//!
//! While it waits for a page, a vCPU keeps pins only on lower pages, so waiting cannot close a cycle. Of those:
//!
//! - It keeps every page of the instruction that it is at, which so gets all of its pages in the end.
//! - It keeps a page that it got for writing for as much longer as policy advises.

use spanvm_policy::PinHold;
use spanvm_units::{Access, PageNumber};

/// One vCPU's pins. Each method calls `unpin` for those that it gives up.
pub(crate) struct Pins {
    pins: Vec<Pin>,
    /// The pin that the vCPU will have when it is woken.
    awaited: Option<Pin>,
    misses: u64,
    hold: PinHold,
}

struct Pin {
    page: PageNumber,
    access: Access,
    /// The counts of retired instructions and of misses when it was missed.
    retired: u64,
    misses: u64,
}

impl Pins {
    pub fn new(hold: PinHold) -> Self {
        Self { pins: Vec::new(), awaited: None, misses: 0, hold }
    }

    pub fn is_empty(&self) -> bool {
        self.pins.is_empty()
    }

    /// For how many more instructions anything is held.
    pub fn instructions_left(&self, retired: u64) -> Option<u64> {
        self.pins.last().map(|pin| self.hold.instructions.saturating_sub(retired - pin.retired).max(1))
    }

    pub fn handle_miss(
        &mut self,
        page: PageNumber,
        access: Access,
        retired: u64,
        unpin: impl FnMut(PageNumber),
    ) {
        let (misses, hold) = (self.misses + 1, self.hold);
        let is_fresh =
            |pin: &Pin| retired - pin.retired < hold.instructions && misses - pin.misses <= hold.misses;
        let is_wanted = |pin: &Pin| pin.retired == retired || pin.access == Access::Write && is_fresh(pin);
        self.keep(|pin| pin.page < page && is_wanted(pin), unpin);
        (self.misses, self.awaited) = (misses, Some(Pin { page, access, retired, misses }));
    }

    pub fn handle_grant(&mut self) {
        self.pins.push(self.awaited.take().expect("a grant answers a miss"));
    }

    /// The vCPU is delegated, and holds nothing but its code page, which it has just pinned.
    pub fn replace_with(&mut self, code: PageNumber, retired: u64, unpin: impl FnMut(PageNumber)) {
        self.clear(unpin);
        self.pins.push(Pin { page: code, access: Access::Read, retired, misses: self.misses });
    }

    /// The vCPU was kicked, and will run on.
    pub fn handle_pause(&mut self, retired: u64, unpin: impl FnMut(PageNumber)) {
        let hold = self.hold;
        self.keep(|pin| retired - pin.retired < hold.instructions, unpin);
    }

    /// The hold has run out, or the vCPU waits for something other than a page.
    pub fn clear(&mut self, unpin: impl FnMut(PageNumber)) {
        self.keep(|_| false, unpin);
    }

    fn keep(&mut self, keep: impl Fn(&Pin) -> bool, unpin: impl FnMut(PageNumber)) {
        self.pins.extract_if(.., |pin| !keep(pin)).map(|pin| pin.page).for_each(unpin);
    }
}
