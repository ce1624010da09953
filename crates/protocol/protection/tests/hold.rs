//! How long output is held after a failover, on a made-up clock that starts at the failure.

use std::time::Duration;

use spanvm_protection::Hold;

const FAILOVER_MS: u64 = 1700;

/// When the hold gives up, in a view whose commits each take so long and repair so many pages. `None` if the repair ends first.
fn given_up_at_ms(view_at_ms: u64, commit_ms: u64, pages: u64, pages_per_commit: u64) -> Option<u64> {
    let mut hold = Hold::new(Duration::ZERO, false, Duration::from_millis(view_at_ms));
    for commits in 0..pages.div_ceil(pages_per_commit) {
        let now = Duration::from_millis(view_at_ms + (commits + 1) * commit_ms);
        if hold.ends_at() < now {
            return Some(view_at_ms.max(hold.ends_at().as_millis() as u64));
        }
        if !hold.handle_commit(pages - commits * pages_per_commit, false, now) {
            return Some(now.as_millis() as u64);
        }
    }
    None
}

#[test]
fn output_is_held_through_a_repair_that_ends_in_time() {
    assert_eq!(given_up_at_ms(FAILOVER_MS, 10, 7000, 1000), None);
    assert_eq!(given_up_at_ms(FAILOVER_MS, 100, 180_000, 10_000), None);
}

#[test]
fn a_repair_that_is_too_large_holds_nothing_beyond_the_first_commit() {
    assert_eq!(given_up_at_ms(FAILOVER_MS, 10, 1 << 20, 10_000), Some(FAILOVER_MS + 10));
}

#[test]
fn a_repair_that_proves_too_slow_is_not_waited_for_to_the_end() {
    assert!(given_up_at_ms(FAILOVER_MS, 50, 100_000, 100).is_some_and(|ms| ms <= FAILOVER_MS + 800));
}

#[test]
fn a_failover_that_is_late_or_commits_slowly_holds_nothing_beyond_the_first_commit() {
    assert_eq!(given_up_at_ms(4000, 10, 10, 1), Some(4000));
    assert_eq!(given_up_at_ms(FAILOVER_MS, 700, 10, 1), Some(FAILOVER_MS + 700));
}

#[test]
fn no_hold_leaves_the_guest_less_than_three_commits_or_a_second_to_catch_up() {
    for commit_ms in (5..650).step_by(5) {
        for pages_per_commit in [10, 1000, 3000, 10_000] {
            let released_ms = given_up_at_ms(FAILOVER_MS, commit_ms, 100_000, pages_per_commit);
            assert!(released_ms.is_none_or(|ms| ms + 1000.max(3 * commit_ms) <= 5000), "{commit_ms} ms");
        }
    }
}

#[test]
fn a_repair_is_hurried_only_once_its_size_is_known() {
    for (pages, has_programs) in [(1000, false), (50_000, true)] {
        let mut hold = Hold::new(Duration::ZERO, has_programs, Duration::from_millis(FAILOVER_MS));
        assert!(!hold.awaits_repair());
        assert!(hold.handle_commit(pages, true, Duration::from_millis(FAILOVER_MS + 10)));
        assert!(hold.awaits_repair());
    }
}

#[test]
fn a_busy_guest_catches_up_first_for_as_long_as_the_repair_can_spare() {
    let repair_begins_ms = |pages, busy_ms| {
        let mut hold = Hold::new(Duration::ZERO, true, Duration::from_millis(FAILOVER_MS));
        (10..).step_by(10).find(|&ms| {
            assert!(hold.handle_commit(pages, ms <= busy_ms, Duration::from_millis(FAILOVER_MS + ms)));
            hold.awaits_repair()
        })
    };
    assert_eq!([0, 300, 5000].map(|busy_ms| repair_begins_ms(10_000, busy_ms)), [100, 400, 900].map(Some));
    assert_eq!([22_500, 30_000].map(|pages| repair_begins_ms(pages, 5000)), [400, 10].map(Some));
}

#[test]
fn a_large_repair_that_is_half_as_quick_as_it_must_be_is_soon_given_up_if_the_guest_is_busy() {
    let given_up_after_ms = |is_guest_busy| {
        let mut hold = Hold::new(Duration::ZERO, true, Duration::from_millis(FAILOVER_MS));
        let now = |ms| Duration::from_millis(FAILOVER_MS + ms);
        (100..).step_by(100).find(|&ms| !hold.handle_commit(240_000 - 60 * ms, is_guest_busy, now(ms)))
    };
    assert_eq!([true, false].map(given_up_after_ms), [900, 1400].map(Some));
}

#[test]
fn a_small_repair_that_has_yet_to_get_its_room_is_waited_for() {
    assert!(given_up_at_ms(FAILOVER_MS, 10, 10_000, 1).is_some_and(|ms| ms >= FAILOVER_MS + 1500));
}

#[test]
fn on_a_slow_link_only_a_small_repair_is_waited_for() {
    let goes_on = |pages_left| {
        let mut hold = Hold::new(Duration::ZERO, true, Duration::from_millis(1700));
        hold.handle_slow_link();
        hold.handle_commit(pages_left, false, Duration::from_millis(1800))
    };
    assert_eq!([goes_on(5_000), goes_on(40_000)], [true, false]);
}

#[test]
fn round_trips_that_the_recovery_has_slowed_do_not_end_the_hold() {
    let mut hold = Hold::new(Duration::ZERO, true, Duration::from_millis(FAILOVER_MS));
    for ms in (10..1500).step_by(10) {
        assert!(hold.handle_commit(5000, true, Duration::from_millis(FAILOVER_MS + ms)));
        hold.handle_slow_link();
    }
}
