//! The size of an epoch follows what its pages really cost, and its length who waits for it.

use std::time::Duration;

use spanvm_protection::{Awaited, Pace};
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

/// How long an epoch lasts that begins so long into its view, after one that wrote widely.
fn busy_epoch(view_age: Duration, awaited: Awaited) -> Duration {
    let mut pace = Pace::new(ROOM_PAGES, Duration::ZERO);
    pace.handle_cut(0, view_age);
    pace.handle_busiest_writer(20_000);
    pace.cut_due_at(false, awaited) - view_age
}

#[test]
fn output_waits_for_a_busy_epoch_only_in_an_old_view() {
    assert_eq!(busy_epoch(Duration::from_secs(60), Awaited::InPassing), Duration::from_secs(1));
    assert!(busy_epoch(Duration::from_secs(2), Awaited::InPassing) <= Duration::from_millis(250));
}

#[test]
fn six_exchanges_in_a_row_take_well_under_five_seconds_however_much_is_written() {
    assert!(6 * busy_epoch(Duration::from_secs(60), Awaited::InExchange) < Duration::from_secs(2));
}

#[test]
fn guest_that_has_stopped_for_a_view_does_not_wait_out_its_epoch() {
    assert!(busy_epoch(Duration::from_secs(60), Awaited::AtStandstill) < Duration::from_millis(10));
}

#[test]
fn limit_recovers_from_slow_commits_on_a_link_that_is_never_quick() {
    let mut pace = Pace::new(ROOM_PAGES, Duration::ZERO);
    let mut limit_after = |epochs, commit_ms| {
        for _ in 0..epochs {
            let pages = pace.limit_pages();
            pace.handle_cut(pages, Duration::ZERO);
            pace.handle_commit(pages * PAGE_BYTES, Duration::from_millis(commit_ms));
        }
        pace.limit_pages()
    };
    assert!(limit_after(5, 600) < ROOM_PAGES / 4);
    assert_eq!(limit_after(30, 250), ROOM_PAGES);
}

/// The longest of the last commits, where one takes `idle_ms` and a millisecond for every twenty pages.
fn settled_commit_ms(idle_ms: u64, is_hurried: bool, is_link_slow: bool) -> u64 {
    let (mut pace, mut now) = (Pace::new(100 * ROOM_PAGES, Duration::ZERO), Duration::ZERO);
    let commits = (0..100).map(|_| {
        let pages = pace.limit_pages();
        pace.handle_cut(pages, now);
        if is_hurried {
            pace.hurry(is_link_slow);
        }
        let took_ms = idle_ms + pages as u64 / 20;
        now += Duration::from_millis(took_ms);
        pace.handle_commit(pages * PAGE_BYTES, now);
        took_ms
    });
    Vec::from_iter(commits)[50..].iter().copied().max().unwrap()
}

#[test]
fn heavy_writers_add_little_to_commits_that_are_hurried() {
    assert!(settled_commit_ms(10, false, false) >= 350);
    assert!((80..150).contains(&settled_commit_ms(10, true, false)));
    assert!(
        settled_commit_ms(200, true, false) >= 250,
        "a cluster that is always slow must still get to write"
    );
}

#[test]
fn exchange_on_a_slow_link_waits_for_short_epochs_and_quick_commits() {
    assert!(settled_commit_ms(10, true, true) < settled_commit_ms(10, true, false) * 3 / 4);
    let epoch_ms = |commit_ms, awaited| {
        let mut pace = Pace::new(ROOM_PAGES, Duration::ZERO);
        pace.handle_commit(0, Duration::from_millis(commit_ms));
        pace.cut_due_at(false, awaited).as_millis()
    };
    assert_eq!(
        [2, 20, 40, 400].map(|commit_ms| epoch_ms(commit_ms, Awaited::InSlowExchange)),
        [12, 50, 80, 150]
    );
    assert_eq!(epoch_ms(20, Awaited::InExchange), 120);
}

/// The limits of two homes, of which the second begins to be filled when the first's commits take as long as they may.
fn limits_in_a_fill(is_shared: bool) -> [usize; 2] {
    let mut paces = [(); 2].map(|()| Pace::new(100 * ROOM_PAGES, Duration::ZERO));
    for epoch in 0..100 {
        let pages = [paces[0].limit_pages(), if epoch < 50 { 0 } else { paces[1].limit_pages() }];
        paces.iter_mut().zip(pages).for_each(|(pace, pages)| pace.handle_cut(pages, Duration::ZERO));
        let highest = paces[0].limit_in_use().max(paces[1].limit_in_use());
        for (pace, own) in paces.iter_mut().zip(pages) {
            pace.handle_fill(if is_shared { highest } else { 0 });
            pace.handle_commit(own * PAGE_BYTES, Duration::from_millis(pages[0].max(pages[1]) as u64 / 20));
        }
    }
    paces.map(|pace| pace.limit_pages())
}

#[test]
fn home_that_begins_a_fill_late_gets_the_limit_of_the_others() {
    let ([early, late], [first, second]) = (limits_in_a_fill(false), limits_in_a_fill(true));
    assert!(late < early / 10, "{late} and {early}");
    assert!(first == second && first >= early, "{first} and {second}");
}

#[test]
fn patient_fill_grows_although_some_node_is_late_in_every_commit() {
    let settled_limit = |is_patient| {
        let mut pace = Pace::new(100 * ROOM_PAGES, Duration::ZERO);
        for _ in 0..100 {
            let pages = pace.limit_pages();
            pace.handle_cut(pages, Duration::ZERO);
            if is_patient {
                pace.be_patient();
            }
            pace.handle_commit(pages * PAGE_BYTES, Duration::from_millis(400 + pages as u64 / 20));
        }
        pace.limit_pages()
    };
    assert!(settled_limit(false) < ROOM_PAGES);
    assert!((2500..7000).contains(&settled_limit(true)));
}
