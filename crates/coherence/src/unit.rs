//! What the protocol needs to know of the things that it moves.

use std::fmt::{Debug, Display};
use std::hash::Hash;

use spanvm_units::{Block, PAGE_LINES, PageNumber};

/// A page, or a [`Block`]. The protocol takes no two units to overlap.
pub trait Unit: Copy + Debug + Display + Eq + Hash {
    /// What a whole page costs in a cache.
    const PAGE_WEIGHT: usize;

    /// The page that it is in.
    fn page(self) -> PageNumber;
    /// What a copy of it costs.
    fn weight(self) -> usize;
}

impl Unit for PageNumber {
    const PAGE_WEIGHT: usize = 1;

    fn page(self) -> PageNumber {
        self
    }

    fn weight(self) -> usize {
        1
    }
}

impl Unit for Block {
    /// A line counts twice, since keeping track of it takes as much room again.
    const PAGE_WEIGHT: usize = PAGE_LINES / 2;

    fn page(self) -> PageNumber {
        self.page
    }

    fn weight(self) -> usize {
        if self.line.is_some() { 1 } else { Self::PAGE_WEIGHT }
    }
}
