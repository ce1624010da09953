//! A frame: 4 KiB of host memory that several vCPUs may use at once.
//!
//! Frames are never unmapped, so a stale handle can give a wrong value but never touches anything except
//! guest memory. Who may use a frame, and when, is the business of coherence.

use std::ptr::NonNull;

use spanvm_units::PAGE_BYTES;

/// A handle to one page of host memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Frame(NonNull<u8>);

// SAFETY: the memory lives for ever, and no Rust reference to it is ever made.
unsafe impl Send for Frame {}
// SAFETY: as for `Send`.
unsafe impl Sync for Frame {}

impl Frame {
    /// A zeroed frame of its own, outside any pool, that is never freed. For tests and tools.
    pub fn leak() -> Self {
        #[repr(align(4096))]
        struct Aligned(#[expect(dead_code)] [u8; PAGE_BYTES]);
        Self(NonNull::from(Box::leak(Box::new(Aligned([0; PAGE_BYTES])))).cast())
    }

    /// The frame's first byte, which is page-aligned and valid for [`PAGE_BYTES`] for ever.
    pub fn as_ptr(self) -> *mut u8 {
        self.0.as_ptr()
    }

    /// Copies bytes out, as DMA does: in no particular order, and not atomically.
    pub fn read(self, offset: usize, into: &mut [u8]) {
        assert!(offset <= PAGE_BYTES && into.len() <= PAGE_BYTES - offset);
        // SAFETY: the range is inside the frame, which no slice can overlap.
        unsafe { self.as_ptr().add(offset).copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
    }

    /// Copies bytes in, as DMA does: in no particular order, and not atomically.
    pub fn write(self, offset: usize, from: &[u8]) {
        assert!(offset <= PAGE_BYTES && from.len() <= PAGE_BYTES - offset);
        // SAFETY: the range is inside the frame, which no slice can overlap.
        unsafe { self.as_ptr().add(offset).copy_from_nonoverlapping(from.as_ptr(), from.len()) }
    }
}
