//! The parity that a node holds for other nodes' slabs.
//!
//! A parity is always that of the last commit. An epoch's deltas wait beside it, and go in when the epoch
//! commits. A parity page gets its frame with its first delta and keeps it, so a missing frame proves that
//! the page has been zero in every slab of the stripe.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, Pool};
use spanvm_units::StripeId;

use crate::column::Column;
use crate::delta::xor_frames;
use crate::{Delta, Violation};

#[derive(Debug)]
pub(crate) struct Parities {
    pool: Arc<Pool>,
    pub stripes: FxHashMap<StripeId, Column>,
    /// The XOR of the deltas of the epoch that is being staged, by stripe and row.
    staged: FxHashMap<(StripeId, usize), Frame>,
}

impl Parities {
    pub fn new(pool: Arc<Pool>) -> Self {
        Self { pool, stripes: FxHashMap::default(), staged: FxHashMap::default() }
    }

    pub fn stage(&mut self, stripe: StripeId, row: usize, delta: &Delta) -> Result<(), Violation> {
        if !self.stripes.contains_key(&stripe) {
            return Err(Violation::NotTheHolder(stripe));
        }
        delta.apply(*self.staged.entry((stripe, row)).or_insert_with(|| self.pool.allocate_zeroed()));
        Ok(())
    }

    /// A seed need not wait: if its epoch does not commit, the stripe is not seeded, and is thrown away.
    pub fn seed(&mut self, stripe: StripeId, row: usize, content: &Delta) -> Result<(), Violation> {
        let column = self.stripes.get_mut(&stripe).ok_or(Violation::NotTheHolder(stripe))?;
        content.apply(column.touch(row, &self.pool));
        Ok(())
    }

    pub fn commit(&mut self) {
        for ((stripe, row), change) in self.staged.drain() {
            match self.stripes.get_mut(&stripe).expect("only a stripe that is here is staged").slot(row) {
                Some(parity) => {
                    xor_frames(*parity, change);
                    self.pool.free(change);
                }
                empty => *empty = Some(change),
            }
        }
    }

    pub fn roll_back(&mut self) {
        self.staged.drain().for_each(|(_, change)| self.pool.free(change));
    }
}
