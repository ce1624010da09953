//! Pages that a chunk *dwells* on: it has had to wait for several of their lines in a short while.
//!
//! No page of a large table is ever so. A thread's own heap is, and a buffer that it has its turn at, so those should come whole.
//! One that it dwells on again at once is shared, and should not.

use std::collections::VecDeque;

use spanvm_units::{GuestTime, LineNumber, PageNumber};

const REMEMBERED: usize = 32;
const LEAST_LINES: usize = 3;
const RELAPSE_TICKS: u64 = GuestTime::TICKS_PER_SECOND;

/// One vCPU's latest waits, each for a different line, and the latest pages that it has dwelt on.
#[derive(Default)]
pub(crate) struct Dwelling {
    lines: VecDeque<LineNumber>,
    pages: VecDeque<(PageNumber, GuestTime)>,
}

impl Dwelling {
    /// Says whether to take the line's page.
    pub fn handle_miss(&mut self, line: LineNumber, now: GuestTime) -> bool {
        let (Self { lines, pages }, page) = (self, line.page());
        lines.retain(|&missed| missed != line);
        lines.truncate(REMEMBERED - 1);
        lines.push_front(line);
        if lines.iter().filter(|missed| missed.page() == page).count() < LEAST_LINES {
            return false;
        }
        let is_relapse = pages.iter().any(|&(known, at)| known == page && now.0 < at.0 + RELAPSE_TICKS);
        lines.retain(|missed| missed.page() != page);
        pages.retain(|&(known, _)| known != page);
        pages.truncate(REMEMBERED - 1);
        pages.push_front((page, now));
        !is_relapse
    }
}
