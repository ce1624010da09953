//! Which pages a loop of system calls takes whole.

use std::ops::Range;
use std::time::Duration;

use spanvm_policy::Calls;
use spanvm_units::PageNumber;

const LAP_INSTRUCTIONS: u64 = 5000;

/// The laps in which a page is taken, if each uses the one that `page_of` says.
fn takings(calls: &mut Calls, laps: Range<u64>, page_of: impl Fn(u64) -> u32) -> Vec<u64> {
    let mut takes = |&lap: &u64| {
        !calls.handle_lap([PageNumber(page_of(lap)); 3].into_iter(), lap * LAP_INSTRUCTIONS).is_empty()
    };
    laps.filter(|lap| takes(lap)).collect()
}

#[test]
fn page_that_others_keep_wanting_back_is_seldom_taken() {
    let taken = takings(&mut Calls::default(), 0..10_000, |_| 7);
    assert_eq!(taken, [4, 20, 148, 1172, 9364]);
}

#[test]
fn page_that_stayed_for_long_is_cheap_again() {
    let mut calls = Calls::default();
    assert_eq!(takings(&mut calls, 0..21, |_| 7), [4, 20]);
    assert_eq!(takings(&mut calls, 5000..5002, |_| 7), [5001]);
}

#[test]
fn loop_that_looks_items_up_in_a_table_takes_none_of_it() {
    assert_eq!(takings(&mut Calls::default(), 0..10_000, |lap| lap as u32 % 50), []);
}

#[test]
fn only_a_loop_has_buffers() {
    let (mut calls, page) = (Calls::default(), PageNumber(9));
    assert!(!calls.handle_kernel_write(page));
    takings(&mut calls, 0..4, |_| 7);
    assert!(calls.handle_kernel_write(page) && calls.is_buffer(page));
    calls.handle_long_chunk();
    assert!(!calls.is_buffer(page) && !calls.handle_kernel_write(page));
}

const MILLISECOND: Duration = Duration::from_millis(1);

/// The laps after which a turn begins, if each uses one page and `writes` it or not.
fn turns(calls: &mut Calls, laps: Range<u64>, writes: bool) -> Vec<u64> {
    let mut begins = |lap: u64| {
        takings(calls, lap..lap + 1, |_| 7);
        calls.handle_writes(writes.then_some(PageNumber(7)).into_iter(), Duration::ZERO)
    };
    laps.filter(|&lap| begins(lap)).collect()
}

#[test]
fn only_a_loop_that_writes_a_page_which_bounces_takes_turns() {
    assert_eq!(turns(&mut Calls::default(), 0..45, true), [16, 28, 40]);
    assert_eq!(turns(&mut Calls::default(), 0..45, false), []);
}

#[test]
fn turn_keeps_only_the_loops_pages_and_ends_with_its_time_or_in_a_table() {
    let mut calls = Calls::default();
    assert!(!calls.handle_far_miss(Duration::ZERO));
    turns(&mut calls, 0..17, true);
    let kept = [8, 7, 7].map(|page| calls.handle_whole_write(PageNumber(page), MILLISECOND));
    assert_eq!(kept, [None, Some(10 * MILLISECOND), None]);
    assert_eq!((0..100).filter(|_| calls.handle_far_miss(MILLISECOND)).count(), 12);

    turns(&mut calls, 17..29, true);
    assert!(!calls.handle_far_miss(10 * MILLISECOND));
    assert_eq!(calls.handle_whole_write(PageNumber(7), 10 * MILLISECOND), None);
}

#[test]
fn turns_that_are_used_up_get_longer_and_others_get_a_pause_after_each() {
    let (mut calls, mut now, mut laps) = (Calls::default(), Duration::ZERO, 0..);
    // Laps take a millisecond. Returns how long the pause was, and how long the turn might be.
    let mut take_turn = |used: u32| {
        let paused_at = now;
        while !calls.has_turn() {
            let lap = laps.next().unwrap();
            takings(&mut calls, lap..lap + 1, |_| 7);
            now += MILLISECOND;
            calls.handle_writes([PageNumber(7)].into_iter(), now);
        }
        let times = (now - paused_at, calls.handle_whole_write(PageNumber(7), now).unwrap() - now);
        now += used * MILLISECOND;
        calls.end_turn(now);
        (times.0.as_millis(), times.1.as_millis())
    };
    let times = [10, 20, 40, 500, 1, 1].map(&mut take_turn);
    assert_eq!(times, [(17, 10), (4, 20), (5, 40), (10, 40), (4, 40), (4, 10)]);
}
