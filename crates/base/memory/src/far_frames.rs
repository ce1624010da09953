//! The frames of a home's far pages, in a table that is read with no lock and no search.
//!
//! It takes 8 bytes for each page of every 16 MiB in which a page has had an entry.

use std::ptr::{NonNull, without_provenance_mut};
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

use spanvm_units::{Access, PAGE_BYTES, PageNumber};

use crate::Frame;

const LEAF_PAGES: usize = 4096;
/// An entry is a frame's address or zero, and one of these.
const READABLE: usize = 1;
const WRITABLE: usize = 2;

type Leaf = [AtomicPtr<u8>; LEAF_PAGES];

/// For some pages, what may be done with each, and its frame unless it is zero.
pub struct FarFrames {
    pages: usize,
    leaves: OnceLock<Box<[OnceLock<Box<Leaf>>]>>,
}

impl FarFrames {
    /// An empty one, for a guest of so many pages.
    pub fn new(pages: usize) -> Self {
        Self { pages, leaves: OnceLock::new() }
    }

    /// A page's entry.
    #[inline]
    pub fn get(&self, page: PageNumber) -> Option<(Access, Option<Frame>)> {
        let leaf = self.leaves.get()?.get(page.index() / LEAF_PAGES)?.get()?;
        let entry = NonNull::new(leaf[page.index() % LEAF_PAGES].load(Acquire))?.as_ptr();
        let access = if entry.addr() & WRITABLE == 0 { Access::Read } else { Access::Write };
        let start = NonNull::new(entry.map_addr(|address| address & !(PAGE_BYTES - 1)));
        // SAFETY: `set` took this address from a frame.
        Some((access, start.map(|start| unsafe { Frame::at(start) })))
    }

    /// Replaces it.
    pub fn set(&self, page: PageNumber, entry: Option<(Access, Option<Frame>)>) {
        let leaves = self
            .leaves
            .get_or_init(|| (0..self.pages.div_ceil(LEAF_PAGES)).map(|_| OnceLock::new()).collect());
        let leaf = leaves[page.index() / LEAF_PAGES].get_or_init(|| Box::new(bytemuck::Zeroable::zeroed()));
        let entry = entry.map_or(without_provenance_mut(0), |(access, frame)| {
            let tag = if access == Access::Write { WRITABLE } else { READABLE };
            frame.map_or(without_provenance_mut(0), Frame::as_ptr).map_addr(|address| address | tag)
        });
        leaf[page.index() % LEAF_PAGES].store(entry, Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_page_keeps_its_last_entry() {
        let (table, frame) = (FarFrames::new(2 * LEAF_PAGES + 1), Frame::leak());
        let entries =
            [Access::Read, Access::Write].map(|it| [Some((it, None)), Some((it, Some(frame))), None]);
        for page in [0, LEAF_PAGES - 1, 2 * LEAF_PAGES].map(|page| PageNumber(page as u32)) {
            assert_eq!(table.get(page), None);
            for &entry in entries.as_flattened() {
                table.set(page, entry);
                assert_eq!((table.get(page), table.get(PageNumber(page.0 + 1))), (entry, None));
            }
        }
    }
}
