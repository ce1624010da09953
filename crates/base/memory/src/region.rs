//! A region: one host mapping, cut into frames from front to back.
//!
//! A region is never unmapped, which is what makes a [`Frame`] safe to keep.

use std::io;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use spanvm_units::PAGE_BYTES;

use crate::Frame;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A region asks the host for a quarter more than it has handed out, up to this many huge pages.
const MOST_HUGE_PAGES_AHEAD: usize = 32;

/// Smaller regions stay in small pages, so that the host's rounding is a small part of them.
pub(crate) const HUGE_FROM_BYTES: usize = 16 << 20;

/// Regions of pools that are gone. Only a simulator makes more than one pool.
static RETIRED: Mutex<Vec<Region>> = Mutex::new(Vec::new());

pub(crate) struct Region {
    first: Frame,
    pages: usize,
    taken: AtomicUsize,
    is_paged: bool,
}

impl Region {
    /// Zeroed RAM, which costs nothing until it is touched.
    pub fn in_ram(pages: usize) -> io::Result<Self> {
        if let Some(region) = RETIRED.lock().extract_if(.., |region| region.pages == pages).next() {
            return Ok(region);
        }
        let region = Self::map(pages)?;
        if pages * PAGE_BYTES >= HUGE_FROM_BYTES {
            region.advise(libc::MADV_HUGEPAGE);
        }
        Ok(region)
    }

    /// Addresses for frames that a pager fills one at a time.
    pub fn for_paging(pages: usize) -> io::Result<Self> {
        let region = Self::map(pages)?;
        region.advise(libc::MADV_NOHUGEPAGE);
        Ok(Self { is_paged: true, ..region })
    }

    /// The same addresses, for looking frames up and not for taking them.
    pub fn alias(&self) -> Self {
        Self { taken: AtomicUsize::new(self.pages), ..*self }
    }

    fn map(pages: usize) -> io::Result<Self> {
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the kernel chooses the address, so nothing of ours is replaced.
        let start = unsafe { libc::mmap(ptr::null_mut(), pages * PAGE_BYTES, protection, flags, -1, 0) };
        let start =
            NonNull::new(start).filter(|_| start != libc::MAP_FAILED).ok_or_else(io::Error::last_os_error)?;
        // SAFETY: the mapping is page-aligned, not empty, and never unmapped.
        let first = unsafe { Frame::at(start.cast()) };
        let region = Self { first, pages, taken: AtomicUsize::new(0), is_paged: false };
        region.advise(libc::MADV_DONTDUMP);
        Ok(region)
    }

    fn advise(&self, advice: i32) {
        // SAFETY: the range is our own mapping, to which no Rust reference exists.
        unsafe { libc::madvise(self.first.as_ptr().cast(), self.pages * PAGE_BYTES, advice) };
    }

    /// Sets what the host allows for the frames that have been taken.
    pub fn protect_taken(&self, protection: i32) {
        // SAFETY: the range is our own mapping, to which no Rust reference exists.
        unsafe { libc::mprotect(self.first.as_ptr().cast(), self.taken() * PAGE_BYTES, protection) };
    }

    /// A frame that has never been used, and so is zero.
    pub fn take(&self) -> Option<Frame> {
        let bump = |taken| (taken < self.pages).then_some(taken + 1);
        let index = self.taken.fetch_update(Ordering::Relaxed, Ordering::Relaxed, bump).ok()?;
        if !self.is_paged && (index * PAGE_BYTES).is_multiple_of(HUGE_PAGE_BYTES) {
            self.populate_ahead(index * PAGE_BYTES / HUGE_PAGE_BYTES);
        }
        Some(self.frame(index))
    }

    /// The first touch of a huge page can take the host milliseconds, and whoever takes a frame holds a lock
    /// that every vCPU soon needs. So other threads touch them first, several at a time.
    fn populate_ahead(&self, current: usize) {
        let reach = |current: usize| current + (current / 4).min(MOST_HUGE_PAGES_AHEAD);
        let end = reach(current + 1).min(self.pages * PAGE_BYTES / HUGE_PAGE_BYTES);
        for ahead in reach(current).max(current + 1)..end {
            let first = self.first;
            // SAFETY: the range is inside a mapping that is never unmapped, and its content does not change.
            let populate = move || unsafe {
                let start = first.as_ptr().add(ahead * HUGE_PAGE_BYTES);
                libc::madvise(start.cast(), HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE)
            };
            // If there is no thread to be had, the page is merely touched later.
            let _ = std::thread::Builder::new().stack_size(64 << 10).spawn(populate);
        }
    }

    /// Any frame, for an owner that uses the whole region and takes none.
    #[inline]
    pub fn frame(&self, index: usize) -> Frame {
        assert!(index < self.pages);
        // SAFETY: the page is inside the mapping.
        unsafe { Frame::at(NonNull::new_unchecked(self.first.as_ptr().add(index * PAGE_BYTES))) }
    }

    pub fn pages(&self) -> usize {
        self.pages
    }

    /// How many frames have ever been taken.
    pub fn taken(&self) -> usize {
        self.taken.load(Ordering::Relaxed)
    }

    pub fn contains(&self, frame: Frame) -> bool {
        self.index_of(frame.as_ptr().addr()).is_some()
    }

    /// Which of its frames a host address is in.
    pub fn index_of(&self, address: usize) -> Option<usize> {
        Some(address.wrapping_sub(self.first.as_ptr().addr()) / PAGE_BYTES)
            .filter(|&index| index < self.pages)
    }

    /// Gives a RAM region's memory back to the host, and keeps its addresses for a later pool.
    pub fn retire(&mut self) {
        self.advise(libc::MADV_DONTNEED);
        RETIRED.lock().push(Self { taken: AtomicUsize::new(0), ..*self });
        self.pages = 0;
    }
}
