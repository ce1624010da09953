//! The unit of coherence: a whole page, or one line of a page that is split.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{PAGE_BYTES, PageNumber};

/// The size of a line. No aligned access crosses one.
pub const LINE_BYTES: usize = 64;
/// How many lines a page has.
pub const PAGE_LINES: usize = PAGE_BYTES / LINE_BYTES;

/// What moves between nodes as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Block {
    /// The page that it is, or is in.
    pub page: PageNumber,
    /// Which line, unless it is all of the page.
    pub line: Option<u8>,
}

impl Block {
    /// The line that has the byte at an offset.
    pub fn line_at(page: PageNumber, offset: usize) -> Self {
        Self { page, line: Some((offset / LINE_BYTES) as u8) }
    }

    /// Every line of a page.
    pub fn lines_of(page: PageNumber) -> impl Iterator<Item = Self> {
        (0..PAGE_LINES).map(move |line| Self::line_at(page, line * LINE_BYTES))
    }

    /// Where in its page it is.
    pub fn bytes(self) -> Range<usize> {
        let line = |line| usize::from(line) * LINE_BYTES..(usize::from(line) + 1) * LINE_BYTES;
        self.line.map_or(0..PAGE_BYTES, line)
    }

    /// Whether all of it lies below all of another.
    pub fn is_below(self, other: Self) -> bool {
        self.page < other.page || self.page == other.page && self.bytes().end <= other.bytes().start
    }
}

impl From<PageNumber> for Block {
    fn from(page: PageNumber) -> Self {
        Self { page, line: None }
    }
}

impl fmt::Display for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.page.fmt(f)?;
        self.line.map_or(Ok(()), |line| write!(f, ".{line}"))
    }
}
