//! Handing the working set to the node that the vCPUs are gathered on.

use std::time::Duration;

use spanvm_policy::{Hint, Policy, RecentWrites, WorkingSetAdvice};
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
    policy.working_set.on_hint(Duration::ZERO, OTHER, list(), false, false);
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
    policy.working_set.on_hint(Duration::ZERO, OTHER, list(), true, false);
    policy.working_set.on_time(Duration::ZERO, ME, None, Some(ME));
    assert!(policy.working_set.is_link_slow());
}

#[test]
fn small_cache_keeps_more_copies_behind_a_slow_link() {
    let policy = Policy::default();
    let least = || [1, 20, 40, 1000].map(|usual| policy.working_set.least_copies(usual));
    assert_eq!(least(), [1, 20, 40, 1000]);
    policy.working_set.on_hint(Duration::ZERO, OTHER, list(), true, false);
    assert_eq!(least(), [2, 40, 64, 1000]);
}

#[test]
fn quick_echoes_on_a_loaded_host_say_that_the_link_is_slow() {
    let is_slow = |is_host_loaded| {
        let policy = Policy::default();
        for _ in 0..4 {
            policy.working_set.on_hint(
                Duration::ZERO,
                OTHER,
                Hint::Echo(Duration::ZERO),
                true,
                is_host_loaded,
            );
        }
        policy.working_set.knows_of_slow_link()
    };
    assert_eq!([is_slow(true), is_slow(false)], [true, false]);
}

/// Expected to fail: see journal/bugs/shared-cores-taken-for-a-slow-link.md.
#[test]
#[should_panic = "shared cores are taken for a slow link"]
fn expected_failure_late_echoes_and_a_load_that_both_come_and_go_do_not_make_a_link_slow() {
    let policy = Policy::default();
    for (round_trip_us, is_host_loaded) in [(50, true), (2000, false), (50, true), (2000, false)] {
        let (now, echo) = (Duration::from_micros(round_trip_us), Hint::Echo(Duration::ZERO));
        policy.working_set.on_hint(now, OTHER, echo, true, is_host_loaded);
    }
    assert!(!policy.working_set.knows_of_slow_link(), "shared cores are taken for a slow link");
}

#[test]
fn page_that_is_written_now_and_then_keeps_its_place_among_many_that_are_written_once() {
    const MOST: usize = 20;
    let (mut recent, mut table) = (RecentWrites::default(), (100..).map(PageNumber));
    for epoch in 0..300 {
        recent.age(MOST);
        assert!(recent.pages().len() <= MOST);
        assert!(epoch < 60 || recent.rewritten_pages().eq([PageNumber(7)]));
        table
            .by_ref()
            .take(3)
            .chain((epoch % 25 == 24).then_some(PageNumber(7)))
            .for_each(|page| recent.add(page));
    }
    recent.age(0);
    assert!(!recent.contains(PageNumber(7)));
}

#[test]
fn lists_are_withdrawn_once_a_link_that_seemed_slow_has_been_quick_for_two_seconds() {
    let policy = Policy::default();
    let withdrawals = |echoes, round_trip_ms| {
        let now = Duration::from_millis(round_trip_ms);
        let echo = |_| policy.working_set.on_hint(now, OTHER, Hint::Echo(Duration::ZERO), true, false);
        (0..echoes).filter_map(echo).filter(|advice| matches!(advice, WorkingSetAdvice::Withdraw)).count()
    };
    assert_eq!([withdrawals(20, 0), withdrawals(20, 3)], [0, 0]);
    policy.working_set.on_list(vec![(PageNumber(7), Access::Write)]);
    assert_eq!([withdrawals(7, 0), withdrawals(1, 0), withdrawals(20, 0)], [0, 1, 0]);
    assert!(!policy.working_set.knows_of_slow_link());
}

#[test]
fn a_node_that_runs_chunks_learns_of_a_slow_link_but_keeps_its_lines() {
    let (set, mut now) = (Policy::default().working_set, Duration::ZERO);
    let mut knows_after = |pings, round_trip_us| {
        for _ in 0..pings {
            now += Duration::from_millis(50);
            let Some(Hint::Ping(at)) = set.poll_ping_for_chunks(now, true) else { panic!("no ping is due") };
            set.on_hint(now + Duration::from_micros(round_trip_us), OTHER, Hint::Echo(at), false, false);
        }
        set.knows_of_slow_link()
    };
    assert_eq!([knows_after(11, 1200), knows_after(1, 200), knows_after(12, 1200)], [false, false, true]);
    assert!(!set.is_link_slow());
    assert!(set.poll_ping_for_chunks(now * 2, false).is_none() && !set.knows_of_slow_link());
}
