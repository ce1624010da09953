//! Handing the working set to the node that the vCPUs are gathered on.

use std::time::Duration;

use spanvm_policy::{Hint, Policy, WorkingSetAdvice};
use spanvm_units::{Access, GuestTime, NodeId, PageNumber};

const ME: NodeId = NodeId(1);
const OTHER: NodeId = NodeId(2);

fn list() -> Hint {
    Hint::WorkingSet(vec![(PageNumber(7), Access::Write)])
}

/// Whether a node hands a list over, when it sees the vCPUs gathered on the other at this second.
fn hands_over(policy: &Policy, second: u64) -> bool {
    let advice = policy.working_set.on_time(Duration::from_secs(second), ME, None, Some(OTHER));
    matches!(advice[..], [WorkingSetAdvice::Send(OTHER, Hint::WorkingSet(_))])
}

#[test]
fn list_outlives_a_view_that_ends_at_once_but_does_not_go_stale() {
    let mut policy = Policy::default();
    policy.working_set.on_hint(Duration::ZERO, OTHER, list(), false);
    for second in [0, 4] {
        policy.on_view(GuestTime(0), None, None);
        assert!(hands_over(&policy, second));
        assert!(!hands_over(&policy, second + 3));
    }
    assert!(!hands_over(&policy, 10));
    policy.on_view(GuestTime(0), None, None);
    assert!(!hands_over(&policy, 10));
}

#[test]
fn list_that_comes_right_behind_the_vcpus_says_that_the_link_is_slow() {
    let policy = Policy::default();
    policy.working_set.on_hint(Duration::ZERO, OTHER, list(), true);
    policy.working_set.on_time(Duration::ZERO, ME, None, Some(ME));
    assert!(policy.working_set.is_link_slow());
}
