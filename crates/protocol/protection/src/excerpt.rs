//! A home store's content in pieces, for a snapshot.

use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, SlabId, StripeId, View};

use crate::column::Column;
use crate::logged_column::{BIN_ROWS, LoggedColumn};
use crate::{Delta, Violation};

/// Few enough that the shard's lock is soon free again.
const MOST_ROWS: usize = BIN_ROWS;

/// What one column of a home store is a part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Holding {
    /// A slab that the node is the home of.
    Slab(SlabId),
    /// A parity that it holds.
    Parity(StripeId),
}

/// Some rows of one column. A row that has no frame is left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub(crate) holding: Holding,
    rows: Vec<(usize, Delta)>,
}

impl Holding {
    /// All that a view gives to a node.
    pub fn all_of(view: &View, node: NodeId) -> impl Iterator<Item = Self> {
        let slabs = (0..).map(SlabId).zip(&view.homes).filter(move |&(_, &home)| home == node);
        let parities = view.parities_on(node).map(|parity| Self::Parity(parity.stripe));
        slabs.map(|(slab, _)| Self::Slab(slab)).chain(parities)
    }
}

impl Excerpt {
    /// A blank row with a frame stays in: the rebuild takes a missing parity frame for proof that its pages are zero.
    pub(crate) fn of(holding: Holding, column: &Column, first_row: usize) -> Self {
        let rows = std::iter::successors(column.next_from(first_row), |row| column.next_from(row + 1));
        let copy = |row| {
            let mut content = Delta::default();
            content.compare(None, column.get(row));
            (row, content)
        };
        Self { holding, rows: rows.take(MOST_ROWS).map(copy).collect() }
    }

    pub(crate) fn of_logged(holding: Holding, logged: &LoggedColumn, first_row: usize) -> Option<Self> {
        let rows = logged.next_from(first_row).map_or(Some(Vec::new()), |row| logged.rows_beside(row))?;
        Some(Self { holding, rows: rows.into_iter().filter(|(row, _)| *row >= first_row).collect() })
    }

    /// The row at which the next excerpt begins, unless this one is empty.
    pub fn next_row(&self) -> Option<usize> {
        self.rows.last().map(|(row, _)| row + 1)
    }

    /// Its rows, if they are sound and fit a column of some length.
    pub(crate) fn checked_rows(&self, column_rows: usize) -> Result<&[(usize, Delta)], Violation> {
        self.rows.iter().try_for_each(|(_, content)| content.check())?;
        let fits = self.rows.iter().all(|(row, _)| *row < column_rows);
        fits.then_some(&self.rows[..]).ok_or(Violation::MisplacedPiece)
    }
}
