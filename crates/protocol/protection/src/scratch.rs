//! Deltas to work in, which each thread keeps, so that a page's change needs no allocation.

use std::cell::RefCell;

use crate::Delta;

/// Room to add deltas up.
#[derive(Default)]
pub(crate) struct Scratch {
    pub sum: Delta,
    pub term: Delta,
    spare: Delta,
}

impl Scratch {
    /// Lends this thread's, with anything in it. The calls must not nest.
    pub fn with<R>(work: impl FnOnce(&mut Self) -> R) -> R {
        thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());
        SCRATCH.with_borrow_mut(work)
    }

    /// XORs the term into the sum.
    pub fn add_term(&mut self) {
        if !self.term.is_empty() {
            self.spare.combine(&self.sum.0, &self.term.0);
            std::mem::swap(&mut self.sum, &mut self.spare);
        }
    }
}
