//! The quota of seeds.

use std::time::Duration;

use spanvm_protection::Seeding;

const ROOM_PAGES: usize = 10_000;

fn quota_after(seeding: &mut Seeding, commit_ms: u64) -> usize {
    (0..50).for_each(|_| seeding.handle_commit(Duration::from_millis(commit_ms), 128));
    seeding.pages()
}

#[test]
fn seeding_fills_a_fast_link_up_to_its_room_and_never_stops_on_a_slow_one() {
    let mut seeding = Seeding::new(ROOM_PAGES);
    assert_eq!(quota_after(&mut seeding, 10), ROOM_PAGES);
    assert!((1..ROOM_PAGES / 10).contains(&quota_after(&mut seeding, 1000)));
}

#[test]
fn quota_is_judged_only_by_epochs_that_use_it() {
    let seeding = Seeding::new(ROOM_PAGES);
    assert!(seeding.is_tried_by(seeding.pages()) && !seeding.is_tried_by(seeding.pages() / 10));
}

#[test]
fn each_stall_halves_the_quota_but_none_ends_it() {
    let mut seeding = Seeding::new(ROOM_PAGES);
    let first_pages = seeding.pages();
    quota_after(&mut seeding, 10);
    seeding.handle_stall();
    assert_eq!(seeding.pages(), ROOM_PAGES / 2);
    (0..50).for_each(|_| seeding.handle_stall());
    assert_eq!(seeding.pages(), first_pages);
}
