//! Pages that hasty vCPUs have lately missed.
//!
//! A busy node lets messages about pages gather, but not those about these: each is a link in a chain that many
//! vCPUs may be waiting for. A home hears of such a page from the claim in a request. These are hints, whose updates
//! may race.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::PageNumber;

const REMEMBERED_PAGES: usize = 251;

pub(crate) struct Pressing([AtomicU32; REMEMBERED_PAGES]);

impl Default for Pressing {
    fn default() -> Self {
        Self(std::array::from_fn(|_| u32::MAX.into()))
    }
}

impl Pressing {
    pub fn add(&self, page: PageNumber) {
        self.place(page).store(page.0, Relaxed);
    }

    pub fn has(&self, page: PageNumber) -> bool {
        self.place(page).load(Relaxed) == page.0
    }

    fn place(&self, page: PageNumber) -> &AtomicU32 {
        &self.0[page.index() % REMEMBERED_PAGES]
    }
}
