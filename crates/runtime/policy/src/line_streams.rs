//! Arrays that a chunk reads in order, a line at a time.
//!
//! Such an array is usually the program's input, and decides which other lines it will use. A runahead that must guess it
//! finds nothing. So its pages are bought ahead of need, however slowly they are read.

use std::collections::VecDeque;

use spanvm_units::{LineNumber, PageNumber};

const MOST_STREAMS: usize = 16;

/// One vCPU's streams.
#[derive(Default)]
pub(crate) struct LineStreams {
    /// Each follows two lines that were read in order.
    next_lines: VecDeque<LineNumber>,
    /// Each has been bought for a stream that has yet to reach it.
    next_pages: VecDeque<PageNumber>,
}

impl LineStreams {
    /// A line is to be fetched for reading, and the one before it has been used. Says whether they are in a stream.
    pub fn handle_successor(&mut self, line: LineNumber) -> bool {
        let is_stream = take(&mut self.next_lines, line);
        if is_stream {
            add(&mut self.next_pages, line.page())
        } else {
            add(&mut self.next_lines, LineNumber(line.0 + 1))
        }
        is_stream
    }

    /// A page is read whole. Returns the next, if a stream has reached it.
    pub fn handle_use(&mut self, page: PageNumber) -> Option<PageNumber> {
        let next = take(&mut self.next_pages, page).then_some(PageNumber(page.0.checked_add(1)?));
        next.inspect(|&next| add(&mut self.next_pages, next))
    }
}

fn take<T: PartialEq>(list: &mut VecDeque<T>, item: T) -> bool {
    list.iter().position(|listed| *listed == item).and_then(|position| list.remove(position)).is_some()
}

fn add<T>(list: &mut VecDeque<T>, item: T) {
    list.truncate(MOST_STREAMS - 1);
    list.push_front(item);
}
