//! Which pages a loop of system calls takes whole.

use std::ops::Range;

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
