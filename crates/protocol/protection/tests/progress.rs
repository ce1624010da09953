//! The time that a repair has left.

use std::time::Duration;

use spanvm_protection::RepairProgress;

/// The estimate, in seconds, after so many at each rate in pages a second.
fn estimate(mut pages_left: i64, spells: &[(u64, i64)]) -> Option<u64> {
    let (mut progress, mut now) = (RepairProgress::default(), Duration::from_secs(1000));
    progress.handle_count(pages_left as u64, now);
    for rate in spells.iter().flat_map(|&(seconds, rate)| (0..seconds).map(move |_| rate)) {
        (pages_left, now) = (pages_left - rate, now + Duration::from_secs(1));
        progress.handle_count(pages_left as u64, now);
    }
    assert_eq!(progress.pages_left(), pages_left as u64);
    progress.time_left().map(|time| time.as_secs_f64().round() as u64)
}

#[test]
fn wait_before_the_repair_begins_does_not_count() {
    assert_eq!(estimate(1000, &[(3, 0), (2, 100)]), Some(8));
}

#[test]
fn estimate_follows_the_recent_rate_with_its_pauses() {
    assert_eq!(estimate(10_000, &[(60, 100), (40, 10)]), Some(360));
    assert_eq!(estimate(10_000, &[(1, 100), (1, 0)].repeat(30)), Some(140));
}

#[test]
fn repair_that_stands_still_or_falls_behind_has_no_estimate() {
    assert_eq!(estimate(1000, &[]), None);
    assert_eq!(estimate(1000, &[(5, 100), (45, 0)]), None);
    assert_eq!(estimate(10_000, &[(20, 100), (20, -10)]), None);
}
