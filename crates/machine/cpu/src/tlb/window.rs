//! Windows for data: what a hart may touch at once, with no question left to ask.
//!
//! A window serves one address space and one kind of privilege, so its rows name neither, and a lookup is a
//! subtraction and a comparison. Translated code does that inline. Every row repeats an entry of the table,
//! and ends no later than that entry does.
//!
//! The lookup has no time for a hash, and heaps lie far apart. So a window has many more rows than the table has
//! entries. They take memory a *patch* at a time, as they are filled, and a window that takes too much gets fewer.
//!
//! An access to a far line finds no row, but still waits for the host to fetch one. So a window that has little to show may be
//! *narrow*, with so few rows that they stay in the host's cache.

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, Rows};
use spanvm_units::PAGE_BYTES;

/// A window that has had more rows filled is cleared by way of the table.
const MOST_ROWS_CLEARED: usize = 16_384;
const PATCH_ROWS: usize = PAGE_BYTES / size_of::<u64>();
/// A row has three words.
pub(super) const PATCH_BYTES: usize = 3 * PAGE_BYTES;
/// Each process uses other patches. All are given back after an *era* that has left many of them idle.
const ERA_CLEARINGS: u32 = 64;
const MOST_IDLE_PATCHES: usize = 128;
/// A *sweep* over memory fills patch after patch and never comes back, so they are given back when there are so many.
const SWEPT_PATCHES: usize = 256;
/// A narrow window has two to the power of so many rows. It is widened if it is shown so many pages in one era, for so many eras.
const NARROW_BITS: u8 = 11;
const MOST_NARROW_SHOWINGS: usize = 32_768;
const WIDENED_ERAS: u8 = 8;

#[derive(Default)]
pub(crate) struct Window {
    width: Width,
    rows: Option<Rows>,
    /// The pages that were shown since the last clearing. Once it is full, any may have been.
    shown: Vec<u64>,
    /// Each patch that has been filled, and whether it has in this era.
    patches: FxHashMap<u16, bool>,
    clearings: u32,
    showings: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Width {
    #[default]
    Wide,
    Narrow,
    Widened {
        eras_left: u8,
    },
}

impl Window {
    pub fn narrow() -> Self {
        Self { width: Width::Narrow, ..Self::default() }
    }

    #[inline]
    pub fn rows(&mut self) -> &mut Rows {
        self.rows.get_or_insert_with(|| {
            Rows::new(if self.width == Width::Narrow { NARROW_BITS } else { Rows::most_bits() })
        })
    }

    /// Gives its rows back.
    fn start_again(&mut self, width: Width) {
        *self = Self { width, ..Self::default() };
    }

    /// The frame for so many bytes, if they are all in one page that is here.
    #[inline(always)]
    pub fn hit(&self, address: u64, bytes: usize, writes: bool) -> Option<Frame> {
        self.rows.as_ref()?.hit(address, bytes, writes)
    }

    /// `most_patches` is a power of two, and always the same.
    pub fn show(&mut self, page: u64, frame: Frame, is_writable: bool, most_patches: usize) {
        if self.width == Width::Narrow && self.showings >= MOST_NARROW_SHOWINGS {
            self.start_again(Width::Widened { eras_left: WIDENED_ERAS });
        } else if self.patches.len() > most_patches {
            let bits = (most_patches * PATCH_ROWS).ilog2() as u8;
            *self = Self { rows: Some(Rows::new(bits)), width: self.width, ..Self::default() };
        } else if self.patches.len() == SWEPT_PATCHES && self.showings >= SWEPT_PATCHES * PATCH_ROWS / 2 {
            self.start_again(self.width);
        }
        self.showings += 1;
        self.rows().show(page, frame, is_writable);
        if !self.has_lost_count() {
            self.shown.push(page);
        }
        let patch = patch_of(self.rows(), page);
        if self.patches.get(&patch) != Some(&true) {
            self.patches.insert(patch, true);
        }
    }

    pub fn hide(&mut self, page: u64) {
        self.rows_with(page).into_iter().for_each(|rows| rows.hide(page));
    }

    /// Lets a page be only read.
    pub fn protect(&mut self, page: u64) {
        self.rows_with(page).into_iter().for_each(|rows| rows.protect(page));
    }

    /// The page may have been shown in rows that have since been given back, and changing it must take no memory.
    fn rows_with(&mut self, page: u64) -> Option<&mut Rows> {
        self.rows.as_mut().filter(|rows| self.patches.contains_key(&patch_of(rows, page)))
    }

    /// Hides every row, unless the window [has lost count](Self::has_lost_count).
    pub fn clear(&mut self) {
        let Some(rows) = self.rows.as_mut().filter(|_| !self.shown.is_empty()) else { return };
        self.shown.drain(..).for_each(|page| rows.hide(page));
        self.clearings += 1;
        if self.clearings == ERA_CLEARINGS {
            self.end_era();
        }
    }

    /// An era also ends with time, since a window that serves one program for long is never cleared.
    pub fn end_era(&mut self) {
        self.clearings = 0;
        let used = self.patches.values_mut().map(std::mem::take).filter(|&is_used| is_used).count();
        if self.patches.len() > MOST_IDLE_PATCHES + 2 * used {
            self.start_again(self.width);
        }
        match &mut self.width {
            Width::Wide => {}
            Width::Narrow => self.showings = 0,
            Width::Widened { eras_left: 0 } => *self = Self::narrow(),
            Width::Widened { eras_left } => *eras_left -= 1,
        }
    }

    pub fn has_lost_count(&self) -> bool {
        self.shown.len() == MOST_ROWS_CLEARED
    }
}

fn patch_of(rows: &Rows, page: u64) -> u16 {
    (rows.index_of(page) / PATCH_ROWS) as u16
}
