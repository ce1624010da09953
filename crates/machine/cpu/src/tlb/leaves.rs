//! Translations for pages that a node has only lines of.
//!
//! Such pages are far too many for the table, and have no frame to lend or to forget. So their translations are kept
//! apart, in two direct-mapped arrays: one item for a whole 2 MiB superpage, or else one for a page. Translated code
//! reads them too. Like the windows they serve one address space, and an item is of it only if it has the present
//! *stamp*.

use spanvm_memory::sparse_table;
use spanvm_units::{PAGE_BYTES, PageNumber};

use super::Reach;
use crate::trap::Purpose;
use crate::walk::{Flags, Translation, span_bits};

/// The logarithms of what an item maps, in each array.
pub(crate) const SPAN_BITS: [u32; 2] = [span_bits(1), span_bits(0)];
/// Each array has so many items, which reach 1 TiB in superpages and 2 GiB in pages. Only those in use take memory.
pub(crate) const ITEMS: usize = 1 << 19;
pub(super) const MOST_BYTES: usize = SPAN_BITS.len() * ITEMS * size_of::<Item>();
/// A value has the flags of the page-table entry, its level, a [`pass`] for each use, and then the first page.
const LEVEL_SHIFT: u32 = 8;
const PASS_SHIFT: u32 = 10;
pub(crate) const PAGE_SHIFT: u32 = 16;

/// A key, which is the virtual address of the first byte plus the stamp, and a value.
pub(crate) type Item = [u64; 2];

pub(crate) struct Leaves {
    items: Box<[Item]>,
    /// Never zero, and less than a page.
    stamp: u64,
    is_empty: bool,
}

/// The bit of a value which says that loads, or stores, need no further check.
pub(crate) fn pass(reach: Reach, writes: bool) -> u32 {
    1 << (PASS_SHIFT + 2 * reach as u32 + u32::from(writes))
}

impl Default for Leaves {
    fn default() -> Self {
        Self { items: sparse_table(SPAN_BITS.len() * ITEMS), stamp: 1, is_empty: true }
    }
}

impl Leaves {
    /// The host address of the items, and the stamp.
    pub fn whereabouts(&self) -> (usize, u64) {
        (self.items.as_ptr().expose_provenance(), self.stamp)
    }

    #[inline]
    pub fn translation(&self, address: u64) -> Option<Translation> {
        if self.is_empty {
            return None;
        }
        (0..SPAN_BITS.len()).find_map(|array| {
            let (index, key) = self.place(array, address);
            let value = Some(self.items[index]).filter(|item| item[0] == key)?[1];
            let first = PageNumber((value >> PAGE_SHIFT) as u32).address();
            Some(Translation {
                base: first + (inside(array, address) & !(PAGE_BYTES as u64 - 1)),
                flags: Flags(value as u8),
                level: (value >> LEVEL_SHIFT) as u8 % (1 << (PASS_SHIFT - LEVEL_SHIFT)),
            })
        })
    }

    /// Keeps a translation to RAM. Whoever shows it has checked that the page is the user's, or not, as it must be.
    pub fn show(&mut self, address: u64, Translation { base, flags, level }: Translation, reach: Reach) {
        let array = usize::from(level == 0);
        let first = base - (inside(array, address) & !(PAGE_BYTES as u64 - 1));
        let first = PageNumber::containing(first).expect("RAM starts and ends with a superpage");
        let passes = |purpose| flags.allow(purpose) && flags.record(purpose);
        let passes = [(Purpose::Load, false), (Purpose::Store, true)]
            .map(|(purpose, writes)| if passes(purpose) { pass(reach, writes) } else { 0 });
        let low = passes[0] | passes[1] | u32::from(level) << LEVEL_SHIFT | u32::from(flags.0);
        if level == 0 {
            // The superpages are looked at first, and a stale one would hide this for ever.
            self.hide(address);
        }
        let (index, key) = self.place(array, address);
        self.items[index] = [key, u64::from(first.0) << PAGE_SHIFT | u64::from(low)];
        self.is_empty = false;
    }

    /// Ends whatever maps an address.
    pub fn hide(&mut self, address: u64) {
        for array in 0..SPAN_BITS.len() {
            let (index, key) = self.place(array, address);
            if !self.is_empty && self.items[index][0] == key {
                self.items[index] = [0; 2];
            }
        }
    }

    pub fn clear(&mut self) {
        if !std::mem::replace(&mut self.is_empty, true) {
            self.stamp += 1;
            if self.stamp == PAGE_BYTES as u64 {
                *self = Self::default();
            }
        }
    }

    /// The index and the key of the only item of an array that can map an address.
    #[inline]
    fn place(&self, array: usize, address: u64) -> (usize, u64) {
        let index = array * ITEMS + (address >> SPAN_BITS[array]) as usize % ITEMS;
        (index, address - inside(array, address) + self.stamp)
    }
}

/// How far an address is into what an item of an array maps.
fn inside(array: usize, address: u64) -> u64 {
    address % (1 << SPAN_BITS[array])
}
