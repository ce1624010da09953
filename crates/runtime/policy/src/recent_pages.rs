//! Small direct-mapped tables of pages that something has lately happened to. Pages share places, and updates may race.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use spanvm_units::{Access, Epoch, PageNumber};

const REQUESTS: usize = 1024;

/// A set that forgets a page when another takes its place.
pub(crate) struct RecentPages<const PLACES: usize>(Box<[AtomicU32]>);

/// The pages that a node has requested in this epoch.
///
/// Such a page is here, or on its way, or has been taken away again, so runahead neither starts from it nor asks for
/// it. A cut takes pages without any rival, so earlier epochs do not count.
pub(crate) struct RecentRequests(Box<[AtomicU64]>);

impl<const PLACES: usize> Default for RecentPages<PLACES> {
    fn default() -> Self {
        Self((0..PLACES).map(|_| u32::MAX.into()).collect())
    }
}

impl<const PLACES: usize> RecentPages<PLACES> {
    pub fn add(&self, page: PageNumber) {
        self.0[page.index() % PLACES].store(page.0, Relaxed);
    }

    pub fn has(&self, page: PageNumber) -> bool {
        self.0[page.index() % PLACES].load(Relaxed) == page.0
    }
}

impl Default for RecentRequests {
    fn default() -> Self {
        Self((0..REQUESTS).map(|_| AtomicU64::new(u64::MAX)).collect())
    }
}

impl RecentRequests {
    /// Whether at least this access has been requested in this epoch.
    pub fn has(&self, page: PageNumber, access: Access, epoch: Epoch) -> bool {
        let known = self.0[page.index() % REQUESTS].load(Relaxed);
        known == entry(page, access, epoch) || known == entry(page, Access::Write, epoch)
    }

    pub fn add(&self, page: PageNumber, access: Access, epoch: Epoch) {
        if !self.has(page, access, epoch) {
            self.0[page.index() % REQUESTS].store(entry(page, access, epoch), Relaxed);
        }
    }
}

fn entry(page: PageNumber, access: Access, epoch: Epoch) -> u64 {
    epoch.0 << 33 | u64::from(access == Access::Write) << 32 | u64::from(page.0)
}
