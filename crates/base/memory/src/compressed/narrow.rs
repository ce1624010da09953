//! Compressing eight pairs at a time, with shuffles from a table. Every x86-64 server can.

use std::arch::x86_64::*;

use super::MASK_BYTES;

/// The pairs of one byte of the mask.
const GROUP_BYTES: usize = 16;

/// For each such byte, the shuffle that compresses its group, and the one that decompresses it.
static SHUFFLES: [[[u8; GROUP_BYTES]; 256]; 2] = shuffles();

pub fn is_supported() -> bool {
    is_x86_feature_detected!("ssse3") && is_x86_feature_detected!("popcnt")
}

/// # Safety
/// `from` must be a page, and `to` must have room for the longest compressed page.
#[target_feature(enable = "ssse3,popcnt")]
pub unsafe fn compress(from: *const u8, to: *mut u8) -> usize {
    let mut length = MASK_BYTES;
    for group in 0..MASK_BYTES {
        // SAFETY: each earlier group has added its own size at the most, so a whole one still fits.
        unsafe {
            let pairs = _mm_loadu_si128(from.add(group * GROUP_BYTES).cast());
            let zeros = _mm_cmpeq_epi16(pairs, _mm_setzero_si128());
            let mask = !_mm_movemask_epi8(_mm_packs_epi16(zeros, zeros)) as u8;
            let shuffle = _mm_loadu_si128(SHUFFLES[0][usize::from(mask)].as_ptr().cast());
            to.add(group).write(mask);
            _mm_storeu_si128(to.add(length).cast(), _mm_shuffle_epi8(pairs, shuffle));
            length += 2 * mask.count_ones() as usize;
        }
    }
    length
}

/// # Safety
/// `to` must be a page.
#[target_feature(enable = "ssse3,popcnt")]
pub unsafe fn decompress(compressed: &[u8], to: *mut u8) {
    let (masks, mut pairs) = compressed.split_at(MASK_BYTES);
    // A group is always read whole, so the last few are read from a copy with room after it.
    let mut end = [0; 2 * GROUP_BYTES];
    let mut masks = masks.iter().enumerate();
    let mut decompress_from = |pairs: &mut &[u8]| {
        while pairs.len() >= GROUP_BYTES
            && let Some((group, &mask)) = masks.next()
        {
            // SAFETY: a whole group is there to be read, and its place is inside the page.
            unsafe {
                let shuffle = _mm_loadu_si128(SHUFFLES[1][usize::from(mask)].as_ptr().cast());
                let decompressed = _mm_shuffle_epi8(_mm_loadu_si128(pairs.as_ptr().cast()), shuffle);
                _mm_storeu_si128(to.add(group * GROUP_BYTES).cast(), decompressed);
            }
            *pairs = &pairs[2 * mask.count_ones() as usize..];
        }
    };
    decompress_from(&mut pairs);
    end[..pairs.len()].copy_from_slice(pairs);
    decompress_from(&mut &end[..]);
}

const fn shuffles() -> [[[u8; GROUP_BYTES]; 256]; 2] {
    /// Makes a shuffle put a zero there.
    const ZERO: u8 = 0x80;
    let mut shuffles = [[[ZERO; GROUP_BYTES]; 256]; 2];
    let mut mask = 0;
    while mask < 256 {
        let (mut decompressed, mut compressed) = (0, 0);
        while decompressed < GROUP_BYTES {
            if mask >> (decompressed / 2) & 1 == 1 {
                shuffles[0][mask][compressed] = decompressed as u8;
                shuffles[1][mask][decompressed] = compressed as u8;
                compressed += 1;
            }
            decompressed += 1;
        }
        mask += 1;
    }
    shuffles
}
