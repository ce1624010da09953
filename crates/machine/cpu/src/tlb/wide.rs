//! Reaching more frames than a table has entries.
//!
//! A TLB that thrashes becomes *wide*: it finds a program's superpages in its [leaves](super::leaves), and their frames
//! in the node's [`FrameTable`]. It keeps nothing for each page, and translated code does that without leaving. A window is
//! faster still. So translated code leaves a sample of those accesses to the interpreter, and a page that turns up again,
//! or that follows its neighbour, gets an entry after all.

use std::sync::Arc;

use spanvm_memory::FrameTable;
use spanvm_units::PAGE_BYTES;

use super::GROWTH;
use super::leaves::SUPERPAGE_BITS;
use crate::walk::Translation;

/// A working set of up to so many pages gets its entries within a few samples each.
const REMEMBERED_PAGES: usize = 16_384;
/// Up to 512 MiB a TLB's own table is faster than the node's. One that can reach all of a program's pages has grown before this.
const MOST_SCATTERED: usize = 1 << 18;
/// So many sweeps at once are told from scattered misses.
const SWEEPS: usize = 4;

/// The evidence, since a table last grew, that it is too small for a program's superpages.
#[derive(Default)]
pub(super) struct Scatter {
    misses: usize,
    /// The numbers of the superpages that have missed last.
    recent: [u64; SWEEPS],
}

/// Whether a wide TLB looks a translation's frame up in the node's table.
pub(super) fn counts(translation: Translation) -> bool {
    translation.level > 0 && translation.flags.is_user()
}

impl Scatter {
    /// An address has pushed a useful translation out of the table. A sweep would do that to any.
    pub fn handle_eviction(&mut self, address: u64, translation: Translation) {
        if counts(translation) && !self.recent.contains(&(address >> SUPERPAGE_BITS)) {
            self.recent[self.misses % SWEEPS] = address >> SUPERPAGE_BITS;
            self.misses += 1;
        }
    }

    /// For a table that can grow to so many entries.
    pub fn calls_for_width(&self, most_entries: usize) -> bool {
        self.misses > MOST_SCATTERED.min(GROWTH * most_entries)
    }
}

pub(crate) struct Wide {
    pub frames: Arc<FrameTable>,
    /// Whether all pages count, as in tests. A kernel's often change nodes, and each would then stop every wide TLB.
    pub is_eager: bool,
    /// The low bits of the numbers of recent virtual pages.
    seen: Box<[u32]>,
}

impl Wide {
    pub fn new(frames: Arc<FrameTable>, is_eager: bool) -> Self {
        Self { frames, is_eager, seen: vec![0; REMEMBERED_PAGES].into() }
    }

    /// The interpreter has come to an address, which `was_missing` from the frame table or not. Says whether it deserves an entry.
    pub fn handle_use(&mut self, address: u64, was_missing: bool) -> bool {
        let page = (address / PAGE_BYTES as u64) as u32;
        let follows = self.seen[place_of(page.wrapping_sub(1))] == page.wrapping_sub(1);
        // A first load and a first store both miss.
        let is_back = std::mem::replace(&mut self.seen[place_of(page)], page) == page && !was_missing;
        follows || is_back
    }
}

fn place_of(page: u32) -> usize {
    (page.wrapping_mul(0x9e37_79b9) >> (u32::BITS - REMEMBERED_PAGES.ilog2())) as usize
}
