//! Translations that are kept apart from any frame: for pages that a node has only lines of, and for those that it
//! finds in its [frame table](super::wide).
//!
//! Such pages are far too many for the table, and have no frame to lend or to forget. So their translations are in two
//! direct-mapped arrays, which translated code reads too: one item for each 2 MiB *superpage*, or else one for a page. Like
//! the windows they serve one address space, and a key is of it only if it has the present *stamp*.
//!
//! A superpage's item has four bytes, and no key. The 512 of one gigabyte are a *row*, which has the key. A row that
//! keeps missing is [filled](Leaves::fill) from its page table all at once, so a terabyte takes a few thousand walks.

use spanvm_memory::sparse_table;
use spanvm_units::{PAGE_BYTES, PageNumber};

use crate::walk::{Flags, Translation, span_bits};

/// The logarithms of what a superpage's item maps, and a row.
pub(crate) const SUPERPAGE_BITS: u32 = span_bits(1);
pub(crate) const ROW_BITS: u32 = span_bits(2);
const ROW_ITEMS: usize = 1 << (ROW_BITS - SUPERPAGE_BITS);
/// They reach 4 TiB in superpages and 2 GiB in pages. Only those in use take memory.
pub(crate) const ROWS: usize = 1 << 12;
pub(crate) const PAGE_ITEMS: usize = 1 << 19;
pub(super) const MOST_BYTES: usize =
    PAGE_ITEMS * size_of::<PageItem>() + ROWS * (size_of::<Row>() + ROW_ITEMS * size_of::<u32>());
/// A superpage's item has the [bits](bits_of) of its flags, then its level, and then its first page, whose low bits are zero.
const LEVEL_SHIFT: u32 = 7;
const LEVEL: u32 = 3 << LEVEL_SHIFT;
pub(crate) const FIRST_PAGE: u32 = u32::MAX << (SUPERPAGE_BITS - span_bits(0));
/// A row is filled at every so many walks. Filling costs about as much as they have.
const WALKS_PER_FILL: u64 = 4;

/// A key, which is the virtual address plus the stamp, and a value. That has the bits of the flags, and the page in its upper half.
pub(crate) type PageItem = [u64; 2];
/// A key, and how many walks have ended in the row.
pub(crate) type Row = [u64; 2];

pub(crate) struct Leaves {
    pages: Box<[PageItem]>,
    rows: Box<[Row]>,
    superpages: Box<[u32]>,
    /// Never zero, and less than a page.
    stamp: u64,
    has_pages: bool,
    has_superpages: bool,
    revision: u64,
}

/// The host addresses of the arrays.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct Arrays {
    /// The items for pages.
    pub pages: usize,
    /// The rows.
    pub rows: usize,
    /// The items for superpages.
    pub superpages: usize,
    /// What live keys end with.
    pub stamp: u64,
    /// It changes whenever an item does.
    pub revision: u64,
}

/// The low bits of an item that has these flags. Every leaf is valid, so that bit is left out.
pub(crate) fn bits_of(flags: Flags) -> u32 {
    u32::from(flags.0 >> 1)
}

fn flags_of(bits: u32) -> Flags {
    Flags((bits << 1 | 1) as u8)
}

impl Default for Leaves {
    fn default() -> Self {
        Self {
            pages: sparse_table(PAGE_ITEMS),
            rows: sparse_table(ROWS),
            superpages: sparse_table(ROWS * ROW_ITEMS),
            stamp: 1,
            has_pages: false,
            has_superpages: false,
            revision: 0,
        }
    }
}

impl Leaves {
    pub fn arrays(&self) -> Arrays {
        Arrays {
            pages: self.pages.as_ptr().expose_provenance(),
            rows: self.rows.as_ptr().expose_provenance(),
            superpages: self.superpages.as_ptr().expose_provenance(),
            stamp: self.stamp,
            revision: self.revision,
        }
    }

    #[inline]
    pub fn translation(&self, address: u64) -> Option<Translation> {
        if let Some(item) = self.superpage(address) {
            let base = PageNumber(item & FIRST_PAGE).address() + inside_superpage(address);
            return Some(Translation {
                base,
                flags: flags_of(item),
                level: ((item & LEVEL) >> LEVEL_SHIFT) as u8,
            });
        }
        let value = self.page(address)?;
        Some(Translation {
            base: PageNumber((value >> 32) as u32).address(),
            flags: flags_of(value as u32),
            level: 0,
        })
    }

    /// Keeps a translation to RAM.
    pub fn show(&mut self, address: u64, translation: Translation) {
        if self.translation(address) == Some(translation) {
            return;
        }
        self.revision += 1;
        if translation.level > 0 {
            let item = superpage_item(address, translation).expect("RAM starts and ends with a superpage");
            self.take_row(address);
            self.superpages[superpage_index(address)] = item;
            return;
        }
        // The superpages are looked at first, and a stale one would hide this for ever.
        self.hide(address);
        let page = PageNumber::containing(translation.base).expect("the translation is to RAM");
        let value = u64::from(page.0) << 32 | u64::from(bits_of(translation.flags));
        self.pages[page_index(address)] = [self.key(address, span_bits(0)), value];
        self.has_pages = true;
    }

    /// A walk has found the superpage that was just shown. Says whether its row should be filled.
    pub fn count_walk(&mut self, address: u64) -> bool {
        let [_, walks] = &mut self.rows[row_index(address)];
        *walks += 1;
        walks.is_multiple_of(WALKS_PER_FILL)
    }

    /// Keeps whatever leads to RAM of the superpages in an address's row, which `find` gives by their first addresses.
    pub fn fill(&mut self, address: u64, find: impl Fn(u64) -> Option<Translation>) {
        self.revision += 1;
        self.take_row(address);
        for address in row_around(address) {
            if let Some(item) = find(address).and_then(|translation| superpage_item(address, translation)) {
                self.superpages[superpage_index(address)] = item;
            }
        }
    }

    /// Ends whatever maps an address.
    pub fn hide(&mut self, address: u64) {
        self.revision += 1;
        if self.superpage(address).is_some() {
            self.superpages[superpage_index(address)] = 0;
        }
        if self.page(address).is_some() {
            self.pages[page_index(address)] = [0; 2];
        }
    }

    pub fn clear(&mut self) {
        if std::mem::take(&mut self.has_pages) | std::mem::take(&mut self.has_superpages) {
            (self.stamp, self.revision) = (self.stamp + 1, self.revision + 1);
            if self.stamp == PAGE_BYTES as u64 {
                *self = Self { revision: self.revision, ..Self::default() };
            }
        }
    }

    #[inline]
    fn superpage(&self, address: u64) -> Option<u32> {
        let is_live = self.has_superpages && self.rows[row_index(address)][0] == self.key(address, ROW_BITS);
        is_live.then(|| self.superpages[superpage_index(address)]).filter(|&item| item != 0)
    }

    #[inline]
    fn page(&self, address: u64) -> Option<u64> {
        let [key, value] = self.has_pages.then(|| self.pages[page_index(address)])?;
        (key == self.key(address, span_bits(0))).then_some(value)
    }

    /// Empties the only row that can have an address, unless it is that address's already.
    fn take_row(&mut self, address: u64) {
        let (index, key) = (row_index(address), self.key(address, ROW_BITS));
        if self.rows[index][0] != key {
            self.rows[index] = [key, 0];
            self.superpages[index * ROW_ITEMS..][..ROW_ITEMS].fill(0);
            self.has_superpages = true;
        }
    }

    #[inline]
    fn key(&self, address: u64, span_bits: u32) -> u64 {
        address >> span_bits << span_bits | self.stamp
    }
}

/// The first address of each superpage in an address's row.
pub(super) fn row_around(address: u64) -> impl Iterator<Item = u64> {
    (0..ROW_ITEMS as u64).map(move |item| address >> ROW_BITS << ROW_BITS | item << SUPERPAGE_BITS)
}

fn superpage_item(address: u64, Translation { base, flags, level }: Translation) -> Option<u32> {
    let first = PageNumber::containing(base - inside_superpage(address))?;
    Some(first.0 | u32::from(level) << LEVEL_SHIFT | bits_of(flags))
}

/// How far an address's page is into its superpage.
fn inside_superpage(address: u64) -> u64 {
    (address % (1 << SUPERPAGE_BITS)) & !(PAGE_BYTES as u64 - 1)
}

fn row_index(address: u64) -> usize {
    (address >> ROW_BITS) as usize % ROWS
}

fn superpage_index(address: u64) -> usize {
    (address >> SUPERPAGE_BITS) as usize % (ROWS * ROW_ITEMS)
}

fn page_index(address: u64) -> usize {
    address as usize / PAGE_BYTES % PAGE_ITEMS
}

const _: () = assert!(LEVEL & FIRST_PAGE == 0 && spanvm_units::RAM_BASE.is_multiple_of(1 << SUPERPAGE_BITS));
