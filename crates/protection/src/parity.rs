//! The parity that a node holds for other nodes' slabs.
//!
//! A parity is always that of the last commit. An epoch's deltas wait beside it, and go in when the epoch
//! commits. A parity page gets its frame with its first delta and keeps it, so a missing frame proves that
//! the page has been zero in every slab of the stripe.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use spanvm_memory::Pool;
use spanvm_units::StripeId;

use crate::column::Column;
use crate::scratch::Scratch;
use crate::shelf::Shelf;
use crate::{Delta, Violation};

#[derive(Debug)]
pub(crate) struct Parities {
    pool: Arc<Pool>,
    pub stripes: FxHashMap<StripeId, Column>,
    /// The XOR of the deltas of the epoch that is being staged, by stripe and row.
    staged: Shelf<(StripeId, usize)>,
}

impl Parities {
    pub fn new(pool: Arc<Pool>) -> Self {
        Self { pool, stripes: FxHashMap::default(), staged: Shelf::default() }
    }

    /// Takes a delta that has been checked.
    pub fn stage(&mut self, stripe: StripeId, row: usize, delta: &[u8]) -> Result<(), Violation> {
        let column = self.stripes.get(&stripe).ok_or(Violation::NotTheHolder(stripe))?;
        // The commit must not wait for the disk one page at a time.
        column.get(row).into_iter().for_each(|parity| self.pool.expect_use(parity));
        Scratch::with(|Scratch { sum, term, .. }| {
            self.staged.take((stripe, row), term);
            sum.combine(&term.0, delta);
            self.staged.put((stripe, row), &sum.0, &self.pool);
        });
        Ok(())
    }

    /// A seed need not wait: if its epoch does not commit, the stripe is not seeded, and is thrown away.
    pub fn seed(&mut self, stripe: StripeId, row: usize, content: &Delta) -> Result<(), Violation> {
        let column = self.stripes.get_mut(&stripe).ok_or(Violation::NotTheHolder(stripe))?;
        content.apply(column.touch(row, &self.pool));
        Ok(())
    }

    pub fn commit(&mut self) {
        Scratch::with(|Scratch { sum, .. }| {
            for key @ (stripe, row) in self.staged.keys() {
                let column = self.stripes.get_mut(&stripe).expect("only a stripe that is here is staged");
                self.staged.read(key, sum);
                sum.apply(column.touch(row, &self.pool));
            }
        });
        self.staged.clear(&self.pool);
    }

    pub fn roll_back(&mut self) {
        self.staged.clear(&self.pool);
    }
}
