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
