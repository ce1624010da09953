//! Windows: what a hart may touch at once, with no question left to ask.
//!
//! A window serves one address space and one kind of privilege, so its lines name neither, and a lookup is a
//! subtraction and a comparison. Translated code does that inline. Every line repeats an entry of the table,
//! and ends no later than that entry does.

use spanvm_memory::huge_table;
use spanvm_units::PAGE_BYTES;

use super::{FIRST_ENTRIES, GROWTH};

/// One virtual page. An address is in it if, less the tag, it is an offset within a page.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
pub(crate) struct Line<T> {
    /// The page's virtual address, for loads or fetches. If they may not pass, a page of another line.
    pub read_tag: u64,
    /// The same for stores.
    pub write_tag: u64,
    pub target: Option<T>,
    /// The page's guest-physical address.
    pub physical: u64,
}

impl<T> Line<T> {
    fn empty(index: usize) -> Self {
        let never = (!index as u64).wrapping_mul(PAGE_BYTES as u64);
        Self { read_tag: never, write_tag: never, target: None, physical: 0 }
    }
}

pub(crate) struct Window<T> {
    /// A power of two of them.
    lines: Box<[Line<T>]>,
    /// The lines that were filled since the last clearing. Once it is as long as `lines`, any may have been.
    filled: Vec<u32>,
    evictions: usize,
}

impl<T: Copy> Window<T> {
    pub fn new() -> Self {
        Self::with_lines(FIRST_ENTRIES / GROWTH)
    }

    fn with_lines(count: usize) -> Self {
        Self { lines: huge_table(count, Line::empty), filled: Vec::new(), evictions: 0 }
    }

    pub fn lines(&self) -> &[Line<T>] {
        &self.lines
    }

    #[inline(always)]
    fn index_of(&self, address: u64) -> usize {
        (address / PAGE_BYTES as u64) as usize & self.lines.len().wrapping_sub(1)
    }

    /// The target for so many bytes, if they are all in one page that is here.
    #[inline(always)]
    pub fn hit(&self, address: u64, bytes: usize, writes: bool) -> Option<T> {
        let line = &self.lines[self.index_of(address)];
        let tag = if writes { line.write_tag } else { line.read_tag };
        line.target.filter(|_| address.wrapping_sub(tag) <= (PAGE_BYTES - bytes) as u64)
    }

    /// Shows a page. A window that thrashes starts again with more lines, up to `most_lines`.
    pub fn show(&mut self, page: u64, physical: u64, target: T, is_writable: bool, most_lines: usize) {
        if self.evictions > self.lines.len() / 2 && self.lines.len() < most_lines {
            *self = Self::with_lines(most_lines.min(GROWTH * self.lines.len()));
        }
        let index = self.index_of(page);
        if self.lines[index].target.is_some() {
            self.evictions += usize::from(self.lines[index].read_tag != page);
        } else if self.filled.len() < self.lines.len() {
            self.filled.push(index as u32);
        }
        let write_tag = if is_writable { page } else { Line::<T>::empty(index).write_tag };
        self.lines[index] = Line { read_tag: page, write_tag, target: Some(target), physical };
    }

    pub fn hide(&mut self, page: u64) {
        let index = self.index_of(page);
        if self.lines[index].read_tag == page {
            self.lines[index] = Line::empty(index);
        }
    }

    pub fn clear(&mut self) {
        let empty = |index: usize| (index, Line::empty(index));
        if self.filled.len() == self.lines.len() {
            (0..self.lines.len()).map(empty).for_each(|(index, line)| self.lines[index] = line);
        } else {
            self.filled
                .iter()
                .map(|&index| empty(index as usize))
                .for_each(|(index, line)| self.lines[index] = line);
        }
        self.filled.clear();
    }
}
