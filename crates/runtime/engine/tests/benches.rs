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
