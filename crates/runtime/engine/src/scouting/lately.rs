//! The pages that a node has asked for lately, which a scout neither sets out from nor asks for.
//!
//! Such a page is here, or on its way, or has been taken away again. So no stretch of the guest is scouted at each of
//! its misses. A cut takes pages without any rival, and wipes the slate.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::{Access, Epoch, PageNumber};

const PAGES: usize = 1024;

/// Pages share places, and updates may race.
pub(crate) struct Lately(Box<[AtomicU64]>);

impl Default for Lately {
    fn default() -> Self {
        Self((0..PAGES).map(|_| AtomicU64::new(u64::MAX)).collect())
    }
}

impl Lately {
    /// Whether as much has been asked for in this epoch.
    pub fn has(&self, page: PageNumber, access: Access, epoch: Epoch) -> bool {
        let known = self.0[page.index() % PAGES].load(Relaxed);
        known == mark(page, access, epoch) || known == mark(page, Access::Write, epoch)
    }

    pub fn note(&self, page: PageNumber, access: Access, epoch: Epoch) {
        if !self.has(page, access, epoch) {
            self.0[page.index() % PAGES].store(mark(page, access, epoch), Relaxed);
        }
    }
}

fn mark(page: PageNumber, access: Access, epoch: Epoch) -> u64 {
    epoch.0 << 33 | u64::from(access == Access::Write) << 32 | u64::from(page.0)
}
