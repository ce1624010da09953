//! A compressed page: a mask with a bit for each pair of bytes, and then the pairs that are not zero.
//!
//! Small counts, pointers and padding leave most programs' memory half zeros. Leaving those out saves about as much as
//! a general compressor does, in a tenth of the time.
//!
//! This file is part of the wire format: see `make protocol`.

mod narrow;
mod wide;

use std::mem::MaybeUninit;

use spanvm_units::PAGE_BYTES;

use crate::{Frame, PageBytes};

const MASK_BYTES: usize = PAGE_BYTES / 2 / 8;

/// Room for a compressed page, on the stack.
#[repr(align(64))]
pub struct Compressor([MaybeUninit<u8>; Compressed::MOST_BYTES]);

/// The bytes of a compressed page, whose mask and length agree.
#[derive(Clone, Copy, Debug)]
pub struct Compressed<'a>(&'a [u8]);

impl Default for Compressor {
    fn default() -> Self {
        Self([MaybeUninit::uninit(); Compressed::MOST_BYTES])
    }
}

impl Compressor {
    /// Compresses a frame. If something is writing it, the page is a mixture of its versions.
    pub fn compress(&mut self, frame: Frame) -> Compressed<'_> {
        assert!(narrow::is_supported());
        let compress = if wide::is_supported() { wide::compress } else { narrow::compress };
        let to = self.0.as_mut_ptr().cast();
        // SAFETY: the host has the instructions, the frame is a page, and `compress` says how much it has written.
        Compressed(unsafe { std::slice::from_raw_parts(to, compress(frame.as_ptr(), to)) })
    }

    /// Joins the pieces of a compressed page, each at some offset in a frame.
    pub(crate) fn join(&mut self, pieces: impl Iterator<Item = (Frame, usize, usize)>) -> Compressed<'_> {
        let mut length = 0;
        for (frame, offset, bytes) in pieces {
            let to = &mut self.0[length..length + bytes];
            assert!(offset + bytes <= PAGE_BYTES);
            // SAFETY: both ranges have just been checked, and no slice can overlap a frame.
            unsafe { frame.as_ptr().add(offset).copy_to_nonoverlapping(to.as_mut_ptr().cast(), bytes) };
            length += bytes;
        }
        // SAFETY: so many bytes have been written.
        Compressed(unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), length) })
    }
}

impl<'a> Compressed<'a> {
    /// The size of a page that has no zeros.
    pub const MOST_BYTES: usize = MASK_BYTES + PAGE_BYTES;

    /// Checks that bytes are exactly one compressed page.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (masks, pairs) = bytes.split_first_chunk::<MASK_BYTES>()?;
        let count: u32 = masks.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word).count_ones()).sum();
        (2 * count as usize == pairs.len()).then_some(Self(bytes))
    }

    /// The mask, and then the pairs.
    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    /// Whether the page holds only zeros.
    pub fn is_blank(self) -> bool {
        self.0.len() == MASK_BYTES
    }

    /// Gives a frame the page's content.
    pub fn decompress(self, frame: Frame) {
        // SAFETY: a frame is a page.
        unsafe { self.decompress_to(frame.as_ptr()) }
    }

    /// The page's content.
    pub fn to_page(self) -> PageBytes {
        let mut page = [0; PAGE_BYTES];
        // SAFETY: it is a page.
        unsafe { self.decompress_to(page.as_mut_ptr()) };
        page
    }

    /// # Safety
    /// `to` must be a page.
    unsafe fn decompress_to(self, to: *mut u8) {
        assert!(narrow::is_supported());
        let decompress = if wide::is_supported() { wide::decompress } else { narrow::decompress };
        // SAFETY: the host has the instructions.
        unsafe { decompress(self.0, to) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A host only ever uses one of them.
    #[test]
    fn narrow_compressing_is_the_same_as_wide() {
        for stride in 1..200 {
            let frame = Frame::leak();
            (0..PAGE_BYTES).step_by(stride).for_each(|at| frame.store::<1>(at, (at * at + stride) as u64));
            let (mut compressor, mut narrow, mut back) =
                (Compressor::default(), [0; Compressed::MOST_BYTES], [1; PAGE_BYTES]);
            // SAFETY: the buffers have the sizes that are asked for.
            let length = unsafe { narrow::compress(frame.as_ptr(), narrow.as_mut_ptr()) };
            assert_eq!(&narrow[..length], compressor.compress(frame).bytes());
            // SAFETY: as above.
            unsafe { narrow::decompress(&narrow[..length], back.as_mut_ptr()) };
            assert_eq!(back, frame.to_bytes());
        }
    }
}
