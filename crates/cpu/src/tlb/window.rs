//! Windows: what a hart may touch at once, with no question left to ask.
//!
//! A window serves one address space and one kind of privilege, so its lines name neither, and a lookup is a
//! subtraction and a comparison. Translated code does that inline. Every line repeats an entry of the table,
//! and ends no later than that entry does.
//!
//! The lookup has no time for a hash, and the heaps of threads start at multiples of 64 MiB. So a window may have
//! many more lines than the table has entries. Those that are never filled cost nothing.

use bytemuck::Zeroable;
use spanvm_memory::{huge_table, sparse_table};
use spanvm_units::PAGE_BYTES;

use super::{FIRST_ENTRIES, GROWTH, Tlb};

/// A window that has had more lines filled is cleared by way of the table.
const MOST_LINES_CLEARED: usize = 16_384;

/// One virtual page. An address is in it if, less the tag, it is an offset within a page.
#[derive(Clone, Copy, Zeroable)]
#[zeroable(bound = "Option<T>: Zeroable")]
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
    /// All but the first line are empty when they are zero.
    fn empty(index: usize) -> Self {
        let never = if index == 0 { PAGE_BYTES as u64 } else { 0 };
        Self { read_tag: never, write_tag: never, target: None, physical: 0 }
    }
}

pub(crate) struct Window<T> {
    /// A power of two of them.
    lines: Box<[Line<T>]>,
    /// The lines that were filled since the last clearing. Once it is full, any may have been.
    filled: Vec<u32>,
    evictions: usize,
}

impl<T: Copy> Window<T>
where
    Option<T>: Zeroable,
{
    pub fn new() -> Self {
        Self::with_lines(FIRST_ENTRIES / GROWTH, false)
    }

    fn with_lines(count: usize, is_sparse: bool) -> Self {
        let mut lines = if is_sparse { sparse_table(count) } else { huge_table(count, Line::empty) };
        lines[0] = Line::empty(0);
        Self { lines, filled: Vec::new(), evictions: 0 }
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

    /// Shows a page. A window that thrashes starts again with more lines, for the table's `entries`.
    pub fn show(&mut self, page: u64, physical: u64, target: T, is_writable: bool, entries: usize) {
        if self.evictions > self.lines.len().min(entries) / 2 && self.lines.len() < Tlb::places_for(entries) {
            let count = Tlb::places_for(entries).min(GROWTH * self.lines.len());
            *self = Self::with_lines(count, count > GROWTH * entries);
        }
        let index = self.index_of(page);
        if self.lines[index].target.is_some() {
            self.evictions += usize::from(self.lines[index].read_tag != page);
        } else if !self.has_lost_count() {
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

    /// Hides every line, unless the window [has lost count](Self::has_lost_count).
    pub fn clear(&mut self) {
        self.filled.drain(..).for_each(|index| self.lines[index as usize] = Line::empty(index as usize));
    }

    pub fn has_lost_count(&self) -> bool {
        self.filled.len() == MOST_LINES_CLEARED
    }
}
