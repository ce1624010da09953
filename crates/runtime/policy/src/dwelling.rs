//! Pages that a chunk *dwells* on: it has had to wait for several of their lines in a short while.
//!
//! No page of a large table is ever so. A thread's own heap is, and a buffer that it has its turn at, so those should come whole.

use std::collections::VecDeque;

use spanvm_units::LineNumber;

const REMEMBERED_MISSES: usize = 32;
const LEAST_LINES: usize = 3;

/// One vCPU's latest waits, each for a different line.
#[derive(Default)]
pub(crate) struct Dwelling(VecDeque<LineNumber>);

impl Dwelling {
    /// Says whether it dwells on the line's page.
    pub fn handle_miss(&mut self, line: LineNumber) -> bool {
        self.0.retain(|&missed| missed != line);
        self.0.truncate(REMEMBERED_MISSES - 1);
        self.0.push_front(line);
        let dwells = self.0.iter().filter(|missed| missed.page() == line.page()).count() >= LEAST_LINES;
        self.0.retain(|missed| !dwells || missed.page() != line.page());
        dwells
    }
}
