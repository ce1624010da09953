//! What a vCPU learns from chunks that fail.

use std::time::Duration;

use spanvm_policy::Conflicts;
use spanvm_units::{LineNumber, Words};

#[test]
fn only_failures_in_a_row_claim_a_word() {
    let is_claimed = |commits_between: bool| {
        let (mut conflicts, line, word) = (Conflicts::default(), LineNumber(7), Words::single(3));
        for _ in 0..8 {
            conflicts.on_stale(line, word, word, Duration::ZERO);
            if commits_between {
                conflicts.on_commit(Duration::ZERO);
            }
        }
        !conflicts.rights_to(line).unwrap().writable.contains(word)
    };
    assert!(is_claimed(false) && !is_claimed(true));
}

/// Counts the chunks that fail before each of so many accesses, if none can commit.
fn failures_before_accesses(conflicts: &mut Conflicts, accesses: std::ops::Range<u64>) -> Vec<u32> {
    let failures_before = |retired| {
        let mut failures = 0;
        while !conflicts.falls_back(retired) {
            conflicts.on_failure(0);
            failures += 1;
        }
        assert!(conflicts.falls_back(retired), "an instruction gets all of its pages");
        failures
    };
    accesses.map(failures_before).collect()
}

#[test]
fn thread_whose_chunks_all_fail_waits_for_few_of_them() {
    let failures = failures_before_accesses(&mut Conflicts::default(), 0..10_000);
    assert_eq!(failures[..8], [10, 2, 0, 2, 0, 0, 0, 2]);
    assert!(failures.iter().sum::<u32>() < 120);
}

#[test]
fn spells_on_pages_shorten_again_as_chunks_commit() {
    let mut conflicts = Conflicts::default();
    failures_before_accesses(&mut conflicts, 0..255);
    (0..20).for_each(|_| conflicts.on_commit(Duration::ZERO));
    assert_eq!(failures_before_accesses(&mut conflicts, 255..258), [10, 2, 0]);
}

#[test]
fn chunks_stay_short_while_long_ones_are_hit_by_chance() {
    let (mut conflicts, longest) = (Conflicts::default(), Conflicts::default().chunk_instructions(false));
    let mut run = |is_stale| {
        let instructions = conflicts.chunk_instructions(false);
        conflicts.on_verdict(instructions, is_stale);
        if is_stale {
            conflicts.on_failure(instructions)
        } else {
            conflicts.on_commit(Duration::ZERO)
        }
        instructions
    };
    let lengths = Vec::from_iter((0..40).map(|turn| run(turn % 2 == 0)));
    assert!(lengths[20..].iter().all(|length| (100_000..longest / 10).contains(length)), "{lengths:?}");
    assert_eq!((0..20).map(|_| run(false)).last(), Some(longest));
}
