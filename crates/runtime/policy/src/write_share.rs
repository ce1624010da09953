//! The pages that a writer may begin to write in an epoch, however much the others have written.
//!
//! A tick or a system call writes dozens of pages in a row. If each had to wait for the next epoch, that would take many seconds.
//! A vCPU's kernel has a share apart from its programs', since one of those may be the heavy writer. The devices have one too.

use spanvm_units::Epoch;

const PAGES: usize = 64;

/// How much of one share has been taken.
#[derive(Debug, Default)]
pub struct WriteShare {
    epoch: Epoch,
    taken_pages: usize,
}

impl WriteShare {
    /// What the shares of a guest with so many vCPUs add up to.
    pub fn pages_of_all(vcpus: usize) -> usize {
        (2 * vcpus + 1) * PAGES
    }

    /// Takes a page, and says whether there was one left.
    pub(crate) fn take(&mut self, epoch: Epoch) -> bool {
        if self.epoch != epoch {
            *self = Self { epoch, taken_pages: 0 };
        }
        self.taken_pages += 1;
        self.taken_pages <= PAGES
    }
}
