//! Which pages are served in time slices.

use spanvm_policy::{Advice, Cpu, Grains, History, LineUse, Miss, Policy, Situation};
use spanvm_units::{Access, Epoch, GuestTime, PageNumber, Words};

/// The advice for the last of so many writes that a vCPU misses.
fn miss(policy: &Policy, page: PageNumber, count: u64) -> Option<Advice> {
    let (mut history, now, line) = (History::default(), GuestTime(0), Some((page.line_at(0), Words(1))));
    let situation = Situation { epoch: Epoch(1), now, vcpus: 2, is_gathered: false, write_limit_pages: None };
    (0..count).fold(None, |_, retired| {
        let cpu = Cpu { retired, ..Cpu::default() };
        let miss = Miss { page, access: Access::Write, is_load: false, line, cpu };
        Some(policy.on_miss(&mut history, miss, true, situation))
    })
}

#[test]
fn pages_that_were_hot_once_do_not_keep_the_next_from_being_so() {
    let policy = Policy::default();
    (0..1000).for_each(|page| assert_eq!(miss(&policy, PageNumber(page), 20), Some(Advice::TimeSlice)));
}

#[test]
fn a_hot_page_still_comes_whole_once_its_node_rents() {
    let mut policy = Policy::default();
    policy.grains = Grains::new(LineUse::Adaptive, 1000, 1000, 1000);
    miss(&policy, PageNumber(7), 20);
    policy.grains.renting.join();
    assert_eq!(miss(&policy, PageNumber(7), 1), Some(Advice::TimeSlice));
    assert!(matches!(miss(&policy, PageNumber(9), 1), Some(Advice::FetchLine(..))));
}
