//! How a worker shares its core between a preferred vCPU and the others.

#![allow(dead_code, reason = "the scheduler uses the rest")]

#[path = "../src/scheduler/run_queues.rs"]
mod run_queues;

use run_queues::{Cursor, RunQueues};
use spanvm_policy::Effort;

/// As much of the scheduler's tasks and ranks as the queues need.
#[derive(Clone, Copy, PartialEq)]
enum Task {
    Vcpu(usize),
    Other,
}

enum Rank {
    Pinning,
    Resuming,
    Ordinary,
}

/// How often a worker finds nothing before it takes a vCPU whose last slice got so far, while its preferred one waits.
fn tries_after(instructions: u64) -> usize {
    let (queues, mut cursor) = (RunQueues::new(4, 2, 1000), Cursor::numbered(0));
    let (preferred, other) = (0, 2);
    for (slot, instructions) in [(preferred, 100), (preferred, 100), (other, instructions)] {
        queues.handle_slice(&mut cursor, slot, Effort { instructions, misses: 1 }, true);
    }
    queues.push(Task::Vcpu(other), Rank::Pinning);
    std::iter::repeat_with(|| queues.pop(&mut cursor)).take_while(Option::is_none).count()
}

#[test]
fn a_vcpu_that_lost_its_page_unused_is_not_kept_waiting_again() {
    assert!(tries_after(1) > 0);
    assert_eq!(tries_after(0), 0);
}

#[test]
fn a_preferred_vcpu_that_never_misses_leaves_the_others_one_slice_in_five() {
    let (queues, mut cursor) = (RunQueues::new(4, 2, 1000), Cursor::numbered(0));
    let (preferred, slice) = (Task::Vcpu(0), Effort { instructions: 200_000, misses: 0 });
    queues.handle_slice(&mut cursor, 0, slice, true);
    queues.push(Task::Vcpu(2), Rank::Ordinary);
    let is_anothers = |_: &usize| {
        queues.begin_turn(&mut cursor);
        if queues.lets_keep_core(&cursor, preferred) {
            return false;
        }
        queues.push(preferred, Rank::Ordinary);
        let is_anothers = matches!(queues.pop(&mut cursor), Some(Task::Vcpu(2)));
        if is_anothers {
            queues.push(Task::Vcpu(2), Rank::Ordinary);
        }
        is_anothers
    };
    assert_eq!((0..100).filter(is_anothers).count(), 20);
}
