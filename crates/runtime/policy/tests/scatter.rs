//! How soon a node with chunks turns to lines.

use spanvm_policy::{Grains, LineUse, Policy, Tally};
use spanvm_units::PageNumber;

const CACHE_PAGES: u32 = 8192;

/// After how many misses, of at most 10,000, a spread node rents.
fn misses_before_renting(instructions: u64, was_taken: bool, page_of: impl Fn(u32) -> u32) -> Option<u32> {
    let mut policy = Policy::default();
    policy.grains = Grains::new(LineUse::Chunks, 1 << 22, 1 << 16, CACHE_PAGES as usize);
    policy.on_tally(&Tally { has_booted: true, ..Tally::default() });
    (1..=10_000).find(|&miss| {
        policy.grains.on_page_miss(PageNumber(page_of(miss)), instructions, was_taken);
        policy.grains.are_far()
    })
}

fn at_random_among(pages: u32) -> impl Fn(u32) -> u32 {
    move |miss| (u64::from(miss).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 % pages
}

#[test]
fn first_touches_all_over_a_vast_table_start_it_long_before_the_cache_is_full() {
    assert_eq!(misses_before_renting(500, false, at_random_among(100 * CACHE_PAGES)), Some(256));
}

#[test]
fn a_table_that_may_fit_a_sweep_and_rare_misses_do_not() {
    assert_eq!(misses_before_renting(500, false, at_random_among(2 * CACHE_PAGES)), None);
    assert_eq!(misses_before_renting(500, false, |miss| miss * 64), None);
    assert_eq!(misses_before_renting(500_000, false, at_random_among(100 * CACHE_PAGES)), None);
}

#[test]
fn a_fight_for_several_pages_starts_it_and_one_for_a_lock_does_not() {
    assert_eq!(misses_before_renting(500, true, at_random_among(10)), Some(256));
    assert_eq!(misses_before_renting(500, true, at_random_among(2)), None);
}
