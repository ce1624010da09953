//! The parity that a node holds for other nodes' slabs.
//!
//! Whoever reads a parity finds that of the last commit. An epoch's deltas wait beside it, and are *due* once the
//! epoch commits. They go in a few at a time, and all before the next epoch's come or a view begins.
//!
//! A parity page gets its frame with its first delta and keeps it, so a missing frame proves that the page has been
//! zero in every slab of the stripe.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, Pool};
use spanvm_units::{PAGE_BYTES, StripeId};

use crate::column::Column;
use crate::delta::{self, LONGEST_KEPT_BYTES};
use crate::piece::Piece;
use crate::scratch::Scratch;
use crate::shelf::Shelf;
use crate::{Delta, Violation};

type Row = (StripeId, usize);

#[derive(Debug)]
pub(crate) struct Parities {
    pool: Arc<Pool>,
    pub stripes: FxHashMap<StripeId, Column>,
    /// The XOR of one epoch's deltas: short ones on a shelf, and long ones in a frame. A row may have both.
    sparse: Shelf<Row>,
    dense: BTreeMap<Row, Frame>,
    /// If that epoch has committed, the rows of the shelf that have yet to go in.
    due: Option<Vec<Row>>,
}

impl Parities {
    pub fn new(pool: Arc<Pool>) -> Self {
        let (stripes, sparse, dense, due) = Default::default();
        Self { pool, stripes, sparse, dense, due }
    }

    /// Takes a delta that has been checked.
    pub fn stage(&mut self, stripe: StripeId, row: usize, delta: &[u8]) -> Result<(), Violation> {
        self.update(Piece::WHOLE);
        let column = self.stripes.get(&stripe).ok_or(Violation::NotTheHolder(stripe))?;
        // The commit must not wait for the disk one page at a time.
        column.get(row).into_iter().for_each(|parity| self.pool.expect_use(parity));
        if delta.len() > LONGEST_KEPT_BYTES {
            let sum = self.dense.entry((stripe, row)).or_insert_with(|| self.pool.allocate_zeroed());
            delta::apply(delta, *sum);
            return Ok(());
        }
        Scratch::with(|Scratch { sum, term, .. }| {
            self.sparse.take((stripe, row), term);
            sum.combine(&term.0, delta);
            self.sparse.put((stripe, row), &sum.0, &self.pool);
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
        self.due.get_or_insert_with(|| self.sparse.keys().collect());
    }

    /// Puts in some of the deltas that are due, and says whether any are left.
    pub fn update(&mut self, mut piece: Piece) -> bool {
        while let Some(due) = &mut self.due
            && !piece.is_done()
        {
            if let Some((row, sum)) = self.dense.pop_first() {
                delta::add_frame(sum, self.frame_of(row));
                self.pool.free(sum);
                piece.count(PAGE_BYTES);
            } else if let Some(row) = due.pop() {
                Scratch::with(|Scratch { sum, .. }| {
                    self.sparse.read(row, sum);
                    sum.apply(self.frame_of(row));
                    piece.count(sum.0.len());
                });
            } else {
                self.sparse.clear(&self.pool);
                self.due = None;
            }
        }
        self.due.is_some()
    }

    /// Leaves every parity as of the last commit, and nothing beside it.
    pub fn roll_back(&mut self) {
        self.update(Piece::WHOLE);
        self.sparse.clear(&self.pool);
        std::mem::take(&mut self.dense).into_values().for_each(|sum| self.pool.free(sum));
    }

    fn frame_of(&mut self, (stripe, row): Row) -> Frame {
        self.stripes.get_mut(&stripe).expect("only a stripe that is here is staged").touch(row, &self.pool)
    }
}
