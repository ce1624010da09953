//! Arrays that a chunk reads in order, a line at a time.
//!
//! Such an array is usually the program's input, and decides which other lines it will use. A pass that must guess it finds
//! nothing, or ends. So its pages are bought ahead of need, however slowly they are read. There are three signs of one:
//!
//! - A pass wants lines whose predecessors the chunk has used.
//! - A pass wants several lines of one page, close together. Threads that take an array's items in turn show only this.
//! - Pass after pass ends at a guess of the next line. That array leads to the input, as a deque's map does.

use std::collections::VecDeque;

use spanvm_units::{LineNumber, PAGE_LINES, PageNumber};

const MOST_STREAMS: usize = 16;
const PAGES_AHEAD: u32 = 6;
/// A page is read densely if a pass wants so many of its lines, with few other pages' between them.
const DENSE_LINES: u8 = 3;
const RECENT_PAGES: usize = 64;
const MOST_DENSE_PAGES_PER_PASS: usize = 4;
/// The last guesses of two passes are in one array if the second is at most so many lines further.
const LONGEST_STEP_LINES: u64 = PAGE_LINES as u64;

/// One vCPU's streams.
#[derive(Default)]
pub struct LineStreams {
    /// Each follows two lines that were read in order.
    next_lines: VecDeque<LineNumber>,
    /// Each has been bought for a stream that has yet to reach it.
    next_pages: VecDeque<PageNumber>,
    last_guess: Option<LineNumber>,
    /// The next page of the array that has ended passes.
    next_vital_page: Option<PageNumber>,
}

impl LineStreams {
    /// A pass wants to read these lines, in this order. Returns the pages that streams are about to read.
    pub fn handle_reads(
        &mut self,
        lines: impl Iterator<Item = LineNumber>,
        is_used: impl Fn(LineNumber) -> bool,
    ) -> Vec<PageNumber> {
        let (mut pages, mut recent, mut dense_pages) = (Vec::new(), [(PageNumber(0), 0u8); RECENT_PAGES], 0);
        for line in lines {
            let (page, count) = &mut recent[line.page().index() % RECENT_PAGES];
            (*page, *count) = (line.page(), if *page == line.page() { count.saturating_add(1) } else { 1 });
            let is_dense = *count == DENSE_LINES && dense_pages < MOST_DENSE_PAGES_PER_PASS;
            dense_pages += usize::from(is_dense);
            if is_dense || is_used(LineNumber(line.0.saturating_sub(1))) && self.handle_successor(line) {
                add(&mut self.next_pages, line.page());
                pages.push(line.page());
            }
        }
        pages
    }

    /// A deep pass has ended, and this line was its last guess. Says whether its page keeps ending passes.
    pub fn handle_last_guess(&mut self, line: LineNumber) -> bool {
        let step = self.last_guess.replace(line).map(|last| line.0.wrapping_sub(last.0));
        let is_vital = step.is_some_and(|step| (1..=LONGEST_STEP_LINES).contains(&step));
        self.next_vital_page = is_vital.then_some(line.page()).or(self.next_vital_page);
        is_vital
    }

    /// A page is read whole. If it is of that array, returns the next, without which a pass would end.
    pub fn handle_vital_use(&mut self, page: PageNumber) -> Option<PageNumber> {
        self.next_vital_page.take_if(|next| *next == page)?;
        self.next_vital_page = page.0.checked_add(1).map(PageNumber);
        self.next_vital_page
    }

    /// A page is read whole. Returns those that follow it, if a stream has reached it.
    pub fn handle_use(&mut self, page: PageNumber) -> impl Iterator<Item = PageNumber> + use<> {
        let ahead = if take(&mut self.next_pages, page) { PAGES_AHEAD } else { 0 };
        let pages = (1..=ahead).map_while(move |step| page.0.checked_add(step).map(PageNumber));
        pages.clone().next().inspect(|&next| add(&mut self.next_pages, next));
        pages
    }

    /// Says whether a line whose predecessor has been used is in a stream.
    fn handle_successor(&mut self, line: LineNumber) -> bool {
        let is_stream = take(&mut self.next_lines, line);
        if !is_stream {
            add(&mut self.next_lines, LineNumber(line.0 + 1))
        }
        is_stream
    }
}

fn take<T: PartialEq>(list: &mut VecDeque<T>, item: T) -> bool {
    list.iter().position(|listed| *listed == item).and_then(|position| list.remove(position)).is_some()
}

fn add<T>(list: &mut VecDeque<T>, item: T) {
    list.truncate(MOST_STREAMS - 1);
    list.push_front(item);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reads(streams: &mut LineStreams, lines: impl Iterator<Item = u64>) -> Vec<u32> {
        streams.handle_reads(lines.map(LineNumber), |_| false).iter().map(|page| page.0).collect()
    }

    #[test]
    fn input_that_threads_take_in_turn_is_bought_ahead_and_a_table_is_not() {
        let mut streams = LineStreams::default();
        let table = |number: u64| 1_000_000 + number * 40_503 % 1_000_000;
        assert_eq!(reads(&mut streams, (0..1000).map(table)), []);
        assert_eq!(reads(&mut streams, (0..5).flat_map(|item| [640 + 10 * item, table(item)])), [10]);
        assert_eq!(streams.handle_use(PageNumber(9)).count(), 0);
        assert_eq!(streams.handle_use(PageNumber(10)).next(), Some(PageNumber(11)));
        assert_eq!(streams.handle_use(PageNumber(11)).last(), Some(PageNumber(11 + PAGES_AHEAD)));
    }

    #[test]
    fn only_an_array_that_ends_pass_after_pass_is_bought() {
        let mut streams = LineStreams::default();
        let answers = [500, 9000, 9000, 9001, 9003, 8000].map(|it| streams.handle_last_guess(LineNumber(it)));
        assert_eq!(answers, [false, false, false, true, true, false]);
        let next = [139, 140, 140, 141].map(|page| streams.handle_vital_use(PageNumber(page)).map(|it| it.0));
        assert_eq!(next, [None, Some(141), None, Some(142)]);
    }
}
