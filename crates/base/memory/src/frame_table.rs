//! A node's second-level page table: from a guest-physical page to its frame, by arithmetic and with no lock.
//!
//! It has four bytes for each page, which every core's TLB shares. An *entry* is the frame's distance from an *origin*,
//! with a bit for each right. Only the *pieces* that have been filled take memory, and those are limited. Translated code reads it too.
//!
//! The entries of one page are changed by one thread at a time. A reader may go on using what it has read, so whoever
//! takes a right away must then wait for the readers, as for any TLB.

use std::io;
use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use spanvm_units::{Access, PAGE_BYTES, PageNumber};

use crate::Frame;
use crate::region::{HUGE_FROM_BYTES, HUGE_PAGE_BYTES, Region};

const RIGHTS: u32 = 3;
/// An entry reaches 4 TiB, of which this much lies below the frame that the table was made for.
const BYTES_BELOW: usize = 1 << 40;
/// A piece is one of the host's huge pages, and has the entries of 2 GiB.
const PIECE_PAGES: usize = HUGE_PAGE_BYTES / size_of::<u32>();

/// The table.
pub struct FrameTable {
    region: Region,
    shape: FrameTableShape,
    is_piece_used: Box<[AtomicBool]>,
    spare_pieces: AtomicUsize,
}

/// A table has no room for the page, or cannot express the frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutOfReach;

/// What translated code needs in order to read a [`FrameTable`]. The default stands for none.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct FrameTableShape {
    /// The host address of the first page's entry.
    pub entries: usize,
    /// How many entries there are.
    pub pages: usize,
    /// What an entry's distance counts from.
    pub origin: usize,
}

impl FrameTableShape {
    /// The bits of an entry that are its distance.
    pub const DISTANCE: u32 = !RIGHTS;
    /// Shifted so far to the left, they are a number of bytes.
    pub const DISTANCE_SHIFT: u32 = PAGE_BYTES.ilog2() - RIGHTS.count_ones();

    /// The bit of an entry that allows an access.
    pub const fn right(access: Access) -> u32 {
        match access {
            Access::Read => 1,
            Access::Write => 2,
        }
    }
}

impl FrameTable {
    /// An empty table for so many pages, which takes `most_bytes` or one piece. It can hold the frames that lie within a terabyte or more of `near`.
    pub fn new(pages: usize, near: Frame, most_bytes: usize) -> io::Result<Self> {
        // In huge pages a lookup does not miss the host's TLB.
        let region = Region::in_ram((pages * size_of::<u32>()).max(HUGE_FROM_BYTES).div_ceil(PAGE_BYTES))?;
        let entries = region.frame(0).as_ptr().expose_provenance();
        let origin = near.as_ptr().addr().saturating_sub(BYTES_BELOW);
        Ok(Self {
            region,
            shape: FrameTableShape { entries, pages, origin },
            is_piece_used: (0..pages.div_ceil(PIECE_PAGES)).map(|_| false.into()).collect(),
            spare_pieces: (most_bytes / HUGE_PAGE_BYTES).max(1).into(),
        })
    }

    /// For translated code. It lasts as long as the table.
    pub fn shape(&self) -> FrameTableShape {
        self.shape
    }

    /// A page's frame, and the most that may be done with it.
    #[inline]
    pub fn get(&self, page: PageNumber) -> Option<(Frame, Access)> {
        let entry = self.entry(page)?.load(SeqCst);
        let access = access_of(entry)?;
        let distance = ((entry & FrameTableShape::DISTANCE) as usize) << FrameTableShape::DISTANCE_SHIFT;
        let start = ptr::with_exposed_provenance_mut(self.shape.origin + distance);
        // SAFETY: an entry with a right was made from a frame, by `insert`.
        Some((unsafe { Frame::at(NonNull::new_unchecked(start)) }, access))
    }

    /// Allows an access to a page, beside what was allowed before, which it returns.
    pub fn insert(
        &self,
        page: PageNumber,
        frame: Frame,
        access: Access,
    ) -> Result<Option<Access>, OutOfReach> {
        let distance = frame.as_ptr().expose_provenance().wrapping_sub(self.shape.origin);
        let distance = u32::try_from(distance >> FrameTableShape::DISTANCE_SHIFT).ok();
        let (entry, distance) = self.entry(page).zip(distance).ok_or(OutOfReach)?;
        let is_piece_used = &self.is_piece_used[page.index() / PIECE_PAGES];
        if !is_piece_used.load(Relaxed) {
            self.spare_pieces
                .fetch_update(Relaxed, Relaxed, |spare| spare.checked_sub(1))
                .or(Err(OutOfReach))?;
            self.spare_pieces.fetch_add(is_piece_used.swap(true, Relaxed).into(), Relaxed);
        }
        let old = entry.fetch_or(distance | rights_to(Some(access)), SeqCst);
        assert!(old == 0 || old & FrameTableShape::DISTANCE == distance, "page {page} has changed its frame");
        Ok(access_of(old))
    }

    /// Takes away all but `keep` of the access to a page. Says whether there was more.
    pub fn restrict(&self, page: PageNumber, keep: Option<Access>) -> bool {
        // An entry that is only read takes no memory.
        let entry = self.entry(page).filter(|entry| access_of(entry.load(SeqCst)) > keep);
        let kept = keep.map_or(0, |_| FrameTableShape::DISTANCE | rights_to(keep));
        entry.map(|entry| entry.fetch_and(kept, SeqCst)).is_some()
    }

    #[inline]
    fn entry(&self, page: PageNumber) -> Option<&AtomicU32> {
        let first = self.region.frame(0).as_ptr().cast::<u32>();
        // SAFETY: the region has a word for each page, which is used only atomically.
        (page.index() < self.shape.pages).then(|| unsafe { AtomicU32::from_ptr(first.add(page.index())) })
    }
}

impl Drop for FrameTable {
    fn drop(&mut self) {
        self.region.retire();
    }
}

fn rights_to(most: Option<Access>) -> u32 {
    let allowed = [Access::Read, Access::Write].into_iter().filter(|&access| Some(access) <= most);
    allowed.map(FrameTableShape::right).sum()
}

#[inline]
fn access_of(entry: u32) -> Option<Access> {
    [Access::Write, Access::Read].into_iter().find(|&access| entry & FrameTableShape::right(access) != 0)
}
