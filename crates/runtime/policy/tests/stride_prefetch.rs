//! What a vCPU's streams of pages ask for, when every page is missing until it has been asked for.

use std::collections::HashMap;

use spanvm_policy::Streams;
use spanvm_units::Access::{self, Read, Write};
use spanvm_units::PageNumber;

const WINDOW: u32 = 32;

#[derive(Default)]
struct Outcome {
    waits: usize,
    guesses: usize,
}

fn replay(accesses: impl IntoIterator<Item = (u32, Access)>) -> Outcome {
    let (mut streams, mut held, mut outcome) = (Streams::default(), HashMap::new(), Outcome::default());
    for (page, access) in accesses.into_iter().map(|(page, access)| (PageNumber(page), access)) {
        let mut is_in_stream = streams.handle_use(page, access);
        if held.get(&page) < Some(&access) {
            held.insert(page, access);
            outcome.waits += 1;
            is_in_stream |= streams.handle_wait(page, access);
        }
        if is_in_stream {
            let ask = |(page, access): spanvm_policy::Guess| {
                outcome.guesses += 1;
                held.entry(page).and_modify(|had| *had = access.max(*had)).or_insert(access);
                true
            };
            streams.extend(|_| WINDOW, ask);
        }
    }
    outcome
}

#[test]
fn a_stream_in_either_direction_waits_only_at_its_start() {
    assert_eq!(replay((0..1000).map(|page| (page, Read))).waits, 3);
    assert_eq!(replay((0..1000).rev().map(|page| (page, Write))).waits, 3);
}

#[test]
fn a_walk_that_touches_both_ends_of_large_records_is_two_streams() {
    assert_eq!(replay((0..1000).flat_map(|record| [(8 * record, Read), (8 * record + 7, Read)])).waits, 10);
}

#[test]
fn a_copy_is_two_streams() {
    assert_eq!(replay((0..1000).flat_map(|page| [(page, Read), (5000 + page, Write)])).waits, 6);
}

#[test]
fn pages_that_are_read_and_then_written_are_fetched_for_writing() {
    assert_eq!(replay((0..1000).flat_map(|page| [(page, Read), (page, Write)])).waits, 6);
}

#[test]
fn a_stream_that_ends_has_wasted_no_more_than_its_length_or_a_window() {
    for length in 1..200 {
        let Outcome { waits, guesses } = replay((0..length).map(|page| (page, Read)));
        assert!(waits + guesses - length as usize <= length.min(WINDOW) as usize);
    }
}

#[test]
fn scattered_pages_start_no_stream() {
    assert_eq!(replay((0..10_000).map(|step| (step * 7919 % 100_003, Read))).guesses, 0);
}

#[test]
fn a_stream_through_scattered_huge_pages_waits_once_for_each_and_leaves_their_neighbours() {
    let pages = || (0..20).flat_map(|huge| (0..512).map(move |page| (huge * 7 % 20 * 4 + 1) * 512 + page));
    for pages in [Vec::from_iter(pages()), pages().rev().collect()] {
        let Outcome { waits, guesses } = replay(pages.iter().map(|&page| (page, Read)));
        assert_eq!(waits, 3 + 19);
        assert!(waits + guesses - pages.len() <= WINDOW as usize);
    }
}
