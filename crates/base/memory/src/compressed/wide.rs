//! Compressing a cache line at a time, with the instructions that AVX-512 has for just that.

use std::arch::x86_64::*;

use spanvm_units::PAGE_BYTES;

use super::MASK_BYTES;

const LINE_BYTES: usize = 64;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("avx512bw")
}

/// # Safety
/// `from` must be a page, and `to` must have room for the longest compressed page.
#[target_feature(enable = "avx512vbmi2,avx512bw,popcnt")]
pub unsafe fn compress(from: *const u8, to: *mut u8) -> usize {
    let mut length = MASK_BYTES;
    for line in 0..PAGE_BYTES / LINE_BYTES {
        // SAFETY: each earlier line has added its own size at the most, so a whole one still fits.
        unsafe {
            let pairs = _mm512_loadu_si512(from.add(line * LINE_BYTES).cast());
            let mask = _mm512_test_epi16_mask(pairs, pairs);
            to.cast::<u32>().add(line).write_unaligned(mask);
            _mm512_storeu_si512(to.add(length).cast(), _mm512_maskz_compress_epi16(mask, pairs));
            length += 2 * mask.count_ones() as usize;
        }
    }
    length
}

/// # Safety
/// `to` must be a page.
#[target_feature(enable = "avx512vbmi2,avx512bw,popcnt")]
pub unsafe fn decompress(compressed: &[u8], to: *mut u8) {
    let (masks, mut rest) = compressed.split_at(MASK_BYTES);
    for (line, &mask) in masks.as_chunks().0.iter().enumerate() {
        let mask = u32::from_le_bytes(mask);
        let (pairs, after) = rest.split_at(2 * mask.count_ones() as usize);
        // SAFETY: the load takes one pair for each bit of the mask, and the line is inside the page.
        unsafe {
            let decompressed = _mm512_maskz_expandloadu_epi16(mask, pairs.as_ptr().cast());
            _mm512_storeu_si512(to.add(line * LINE_BYTES).cast(), decompressed);
        }
        rest = after;
    }
}
