//! Telling a vCPU that keeps losing a lock from one that merely reads a contested page.

use spanvm_policy::{Advice, Cpu, History, Miss, Policy, Situation};
use spanvm_units::{Access, Epoch, GuestTime, PageNumber};

const LOCK: PageNumber = PageNumber(1);

fn ms(count: u64) -> GuestTime {
    GuestTime(count * GuestTime::TICKS_PER_SECOND / 1000)
}

/// Whether the last of these loads asks to write, on a node that the vCPU has just come to.
fn asks_to_write(pcs: &[u64], ms_since_headway: u64, is_gathered: bool) -> bool {
    let (policy, mut history, now) = (Policy::default(), History::default(), ms(10_000));
    policy.on_recall(LOCK, is_gathered);
    let situation = Situation { epoch: Epoch(1), now, vcpus: 26, is_gathered, write_limit_pages: None };
    let advise = |&pc: &u64| {
        let cpu = Cpu { pc, headway_at: ms(10_000 - ms_since_headway), ..Cpu::default() };
        let miss = Miss { page: LOCK, access: Access::Read, is_load: true, line: None, cpu };
        policy.on_miss(&mut history, miss, true, situation)
    };
    Vec::from_iter(pcs.iter().map(advise)).ends_with(&[Advice::FetchPage(Access::Write)])
}

#[test]
fn only_a_spread_vcpu_that_has_polled_for_long_asks_to_write() {
    assert!(asks_to_write(&[8; 4], 1000, false));
    assert!(!asks_to_write(&[8; 4], 100, false), "its turn is likely to come");
    assert!(!asks_to_write(&[8, 8, 16, 8, 8], 1000, false), "it is slow, but it does not poll");
    assert!(!asks_to_write(&[8; 4], 1000, true), "no other node reads the lock");
}

#[test]
fn vcpus_that_never_make_headway_become_equal() {
    let seniority =
        |headway_ms| Cpu { headway_at: ms(headway_ms), ..Cpu::default() }.seniority_ticks(ms(60_000));
    assert!(seniority(58_000) > seniority(59_000));
    assert_eq!(seniority(0), seniority(1000));
}
