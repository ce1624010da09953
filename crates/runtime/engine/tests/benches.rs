//! How long a core is kept for a favourite that waits for a page.

#![allow(dead_code, reason = "the schedule uses the rest")]

#[path = "../src/benches.rs"]
mod benches;
#[path = "../src/waiting.rs"]
mod waiting;

use benches::{Benches, Place};
use parking_lot as patience;
use schedule::{Rank, Task};
use waiting::Effort;

/// As much of it as the benches need.
mod schedule {
    #[derive(Clone, Copy)]
    pub enum Task {
        Seat(usize),
        Other,
    }

    pub enum Rank {
        Pinning,
        Resuming,
        Ordinary,
    }
}

/// How often a worker finds nothing before it takes a vCPU whose last slice got so far, while its favourite waits.
fn tries_after(instructions: u64) -> usize {
    let (benches, mut place) = (Benches::new(4, 2, 1000), Place::numbered(0));
    let (favourite, other) = (0, 2);
    for (seat, instructions) in [(favourite, 100), (favourite, 100), (other, instructions)] {
        benches.handle_slice(&mut place, seat, Effort { instructions, misses: 1 }, true);
    }
    benches.push(Task::Seat(other), Rank::Pinning);
    std::iter::repeat_with(|| benches.pop(&mut place)).take_while(Option::is_none).count()
}

#[test]
fn a_vcpu_that_lost_its_page_unused_is_not_kept_waiting_again() {
    assert!(tries_after(1) > 0);
    assert_eq!(tries_after(0), 0);
}

#[test]
fn a_favourite_that_never_misses_leaves_the_others_one_slice_in_five() {
    let (benches, mut place) = (Benches::new(4, 2, 1000), Place::numbered(0));
    let (favourite, slice) = (Task::Seat(0), Effort { instructions: 200_000, misses: 0 });
    benches.handle_slice(&mut place, 0, slice, true);
    benches.push(Task::Seat(2), Rank::Ordinary);
    let is_anothers = |_: &usize| {
        benches.begin_turn(&mut place);
        if benches.lets_keep_core(&place, favourite) {
            return false;
        }
        benches.push(favourite, Rank::Ordinary);
        let is_anothers = matches!(benches.pop(&mut place), Some(Task::Seat(2)));
        if is_anothers {
            benches.push(Task::Seat(2), Rank::Ordinary);
        }
        is_anothers
    };
    assert_eq!((0..100).filter(is_anothers).count(), 20);
}
