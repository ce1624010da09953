//! Peeking at what an array of pointers leads to, while a chunk reads that array in order.
//!
//! That is how a program visits every item of a chained table. Runahead does badly there, since what the program does next
//! depends on each item's content. The lines go with the chunk's next peeks, one link of each chain at a time.

use spanvm_cpu::Tlb;
use spanvm_memory::{Frame, LineCache};
use spanvm_units::{LINE_BYTES, LineNumber, PAGE_BYTES};

const POINTER_BYTES: usize = size_of::<u64>();
const ITEM_BYTES: u64 = 56;
const MOST_LINKS: u8 = 6;
const MOST_POINTERS: usize = 2 * PAGE_BYTES / POINTER_BYTES;

#[derive(Default)]
pub(crate) struct Pointers {
    /// Words that may be virtual addresses, each with the number of links that have led to it.
    unfetched: Vec<(u64, u8)>,
    /// Where in which line those of the last peek point.
    fetched: Vec<(LineNumber, usize, u8)>,
}

impl Pointers {
    /// The array goes on in this page.
    pub fn scan(&mut self, page: Frame) {
        let words = (0..PAGE_BYTES).step_by(POINTER_BYTES).map(|offset| (page.load::<8>(offset), 0));
        self.unfetched.extend(words.take(MOST_POINTERS.saturating_sub(self.unfetched.len())));
    }

    /// The lines for the next peek. An item's first word is taken for its link.
    pub fn take_lines(
        &mut self,
        tlb: &Tlb,
        cache: &LineCache,
        is_far: impl Fn(LineNumber) -> bool,
    ) -> Vec<LineNumber> {
        for (line, offset, links) in self.fetched.drain(..).filter(|&(.., links)| links < MOST_LINKS) {
            let link = cache.peek(line).and_then(|(bytes, _)| bytes[offset..].first_chunk().copied());
            self.unfetched.extend(link.map(|link| (u64::from_le_bytes(link), links + 1)));
        }
        let mut lines = Vec::new();
        for (pointer, links) in self.unfetched.drain(..) {
            let Some(line) = tlb.far_line_at(pointer).filter(|&line| is_far(line)) else { continue };
            self.fetched.push((line, pointer as usize % LINE_BYTES, links));
            let item = [line].into_iter().chain(
                tlb.far_line_at(pointer.wrapping_add(ITEM_BYTES - 1))
                    .filter(|&end| end != line && is_far(end)),
            );
            lines.extend(item.filter(|&line| cache.way_of(line).is_none()));
        }
        lines
    }
}
