//! Compressed pages, and the compressed cache that keeps them.

use std::collections::BTreeMap;

use proptest::prelude::*;
use spanvm_memory::{Compressed, CompressedCache, Compressor, Frame, PageBytes, Pool};
use spanvm_units::{PAGE_BYTES, PageNumber};

thread_local!(static FRAME: Frame = Frame::leak());

/// From blank to full, so that every rack is used.
fn any_page() -> impl Strategy<Value = PageBytes> {
    (0..=256u64, any::<u64>()).prop_map(|(density, seed)| {
        let noise = |at: usize| (seed ^ at as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
        std::array::from_fn(|at| if noise(at / 2) < density { noise(at + PAGE_BYTES) as u8 } else { 0 })
    })
}

fn compress<'a>(page: &PageBytes, compressor: &'a mut Compressor) -> Compressed<'a> {
    let frame = FRAME.with(|&frame| frame);
    frame.write(0, page);
    compressor.compress(frame)
}

proptest! {
    #[test]
    fn a_compressed_page_comes_back_and_only_its_own_length_parses(page in any_page()) {
        let mut bytes = compress(&page, &mut Compressor::default()).bytes().to_vec();
        prop_assert_eq!(Compressed::parse(&bytes).map(Compressed::to_page), Some(page));
        prop_assert!(Compressed::parse(&bytes[..bytes.len() - 2]).is_none());
        bytes.extend([1, 1]);
        prop_assert!(Compressed::parse(&bytes).is_none());
    }

    #[test]
    fn a_compressed_cache_keeps_every_page_and_no_frame_too_many(
        changes in prop::collection::vec((0..24u32, prop::option::weighted(0.7, any_page())), 1..100),
    ) {
        let (pool, frame) = (Pool::new(64, None).unwrap(), FRAME.with(|&frame| frame));
        let (mut compressed_cache, mut kept) = (CompressedCache::default(), BTreeMap::new());
        for (page, content) in changes.into_iter().map(|(page, content)| (PageNumber(page), content)) {
            match content {
                Some(content) => compressed_cache.put(page, compress(&content, &mut Compressor::default()), 0, &pool),
                None => compressed_cache.remove(page, &pool),
            }
            kept.remove(&page);
            kept.extend(content.map(|content| (page, content)));
            prop_assert_eq!(compressed_cache.frames(), pool.usage().ram_pages);
        }
        for (page, content) in kept {
            compressed_cache.decompress(page, frame);
            prop_assert_eq!(frame.to_bytes(), content);
            compressed_cache.remove(page, &pool);
        }
        prop_assert_eq!(pool.usage().ram_pages, 0);
    }
}

#[test]
fn the_page_that_has_been_idle_longest_is_found_across_a_wrap_of_the_clock() {
    let (pool, mut compressed_cache) = (Pool::new(8, None).unwrap(), CompressedCache::default());
    assert_eq!(compressed_cache.find_idle(0), None);
    for (page, put_at) in [(1, 2), (2, u32::MAX - 4)] {
        compressed_cache.put(
            PageNumber(page),
            compress(&[1; PAGE_BYTES], &mut Compressor::default()),
            put_at,
            &pool,
        );
    }
    assert_eq!(
        compressed_cache.find_idle(5),
        Some((PageNumber(2), 10 * Compressed::MOST_BYTES / PAGE_BYTES))
    );
}
