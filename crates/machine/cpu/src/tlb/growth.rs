//! When a table should grow.
//!
//! A small one grows when it has pushed out twice its size. A large one costs megabytes, and a sweep over memory would
//! fill any size. So it counts only the misses that the next size would not have had, which it finds in a sample.

use spanvm_units::PAGE_BYTES;

use super::GROWTH;

const LARGE_ENTRIES: usize = 32_768;
const SAMPLE_BITS: u32 = 8;

/// The evidence since a table last grew.
#[derive(Default)]
pub(super) struct Growth {
    avoidable_misses: usize,
    evictions: u64,
    /// Sampled pages, with `evictions` as it was when they last came in.
    sample: Vec<(u64, u64)>,
}

impl Growth {
    /// An address has pushed a useful translation out of a table of so many entries. Says whether it should grow.
    pub fn handle_eviction(&mut self, address: u64, entries: usize) -> bool {
        self.evictions += 1;
        if entries < LARGE_ENTRIES {
            self.avoidable_misses += 1;
        } else if self.is_sampled_return(address / PAGE_BYTES as u64, GROWTH * entries) {
            self.avoidable_misses += 1 << SAMPLE_BITS;
        }
        self.avoidable_misses > 2 * entries
    }

    /// Whether a page is in the sample, and would still be in a table of `reach` entries.
    fn is_sampled_return(&mut self, page: u64, reach: usize) -> bool {
        let hash = page.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if hash.leading_zeros() < SAMPLE_BITS {
            return false;
        }
        let places = (4 * reach) >> SAMPLE_BITS;
        self.sample.resize(places, (u64::MAX, 0));
        let place = &mut self.sample[(hash >> 32) as usize % places];
        let (last_page, came_at) = std::mem::replace(place, (page, self.evictions));
        last_page == page && self.evictions - came_at <= reach as u64
    }
}
