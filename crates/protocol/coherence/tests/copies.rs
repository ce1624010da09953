//! Which copies a cache gives up when it has to shrink.

use spanvm_coherence::{PageCache, Place, TlbId, Waiter};
use spanvm_units::{Access, PageNumber};

const BUSY_PAGES: u32 = 20;
const PAGES: u32 = 100;

/// The pages that are left of a new cache, whose first pages are used often and the rest twice, once it has shrunk to a quarter.
fn survivors(busy_pages: u32, choose: fn(&mut PageCache<()>) -> Option<PageNumber>) -> Vec<u32> {
    let (mut cache, out) = (PageCache::default(), &mut Vec::new());
    for page in (0..PAGES).map(PageNumber) {
        cache.handle_miss(page, Access::Read, Waiter(0), out);
        cache.handle_grant(page, Access::Read, Place::Copy(()), out).unwrap();
        for _ in 0..if page.0 < busy_pages { 16 } else { 2 } {
            cache.map(page, Access::Read, TlbId(0)).unwrap();
        }
        cache.unpin(page, out);
    }
    while cache.copies() > PAGES as usize / 4 {
        let page = choose(&mut cache).unwrap();
        cache.evict(page, out);
        cache.handle_unmapped(page, out);
    }
    cache.pages().map(|(page, ..)| page.0).collect()
}

#[test]
fn busy_copies_outlast_idle_ones_though_none_has_been_missed_twice() {
    let busy = |pages: Vec<u32>| pages.into_iter().filter(|&page| page < BUSY_PAGES).count() as u32;
    assert_eq!(busy(survivors(BUSY_PAGES, PageCache::choose_idle_copy)), BUSY_PAGES);
    assert!(busy(survivors(BUSY_PAGES, PageCache::choose_copy)) < BUSY_PAGES / 2);
}

#[test]
fn cache_shrinks_even_if_every_copy_is_busy() {
    assert_eq!(survivors(PAGES, PageCache::choose_idle_copy).len(), PAGES as usize / 4);
}
