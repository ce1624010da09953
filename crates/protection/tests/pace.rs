//! The size of an epoch follows what its pages really cost.

use std::time::Duration;

use spanvm_protection::Pace;
use spanvm_units::PAGE_BYTES;

const ROOM_PAGES: usize = 1000;

/// Runs epochs that each change a part of their limit, and commit at once.
fn run(pace: &mut Pace, epochs: usize, percent: usize, bytes_per_page: usize) {
    for _ in 0..epochs {
        let pages = pace.limit_pages() * percent / 100;
        pace.handle_cut(pages, Duration::ZERO);
        pace.handle_commit(pages * bytes_per_page, Duration::ZERO);
    }
}

fn after_sparse_writes() -> Pace {
    let mut pace = Pace::new(ROOM_PAGES, Duration::ZERO);
    run(&mut pace, 5, 80, 400);
    pace
}

#[test]
fn sparse_writes_lengthen_epochs_and_still_fit() {
    let pace = after_sparse_writes();
    assert!(pace.limit_pages() > 7 * ROOM_PAGES && pace.limit_pages() * 400 < pace.room_bytes());
}

#[test]
fn one_dense_epoch_brings_the_limit_back() {
    let mut pace = after_sparse_writes();
    run(&mut pace, 1, 10, PAGE_BYTES);
    assert_eq!(pace.limit_pages(), ROOM_PAGES);
}

#[test]
fn limit_that_is_not_needed_is_given_up() {
    let mut pace = after_sparse_writes();
    run(&mut pace, 100, 1, 400);
    assert_eq!(pace.limit_pages(), ROOM_PAGES);
}
