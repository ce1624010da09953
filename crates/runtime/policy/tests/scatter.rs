//! How soon a node with chunks turns to lines.

use std::time::Duration;

use spanvm_policy::{
    Advice, Arrangement, Cpu, Grains, Hint, History, LineUse, Miss, Offer, Policy, Situation, Tally,
};
use spanvm_units::{Access, Epoch, GuestTime, NodeId, PageNumber, Words};

const CACHE_PAGES: u32 = 8192;

/// After how many misses, of at most 10,000, a spread node rents.
fn misses_before_renting(instructions: u64, was_taken: bool, page_of: impl Fn(u32) -> u32) -> Option<u32> {
    let mut policy = Policy::default();
    policy.grains = Grains::new(LineUse::Chunks, 1 << 22, 1 << 16, CACHE_PAGES as usize);
    policy.on_tally(&Tally { has_booted: true, ..Tally::default() });
    (1..=10_000).find(|&miss| {
        policy.grains.on_page_miss(PageNumber(page_of(miss)), instructions, was_taken, true);
        if was_taken {
            policy.grains.on_rivals_recall(PageNumber(page_of(miss)));
        }
        policy.grains.are_far()
    })
}

fn at_random_among(pages: u32) -> impl Fn(u32) -> u32 {
    move |miss| (u64::from(miss).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 % pages
}

#[test]
fn first_touches_all_over_a_vast_table_start_it_long_before_the_cache_is_full() {
    assert_eq!(misses_before_renting(500, false, at_random_among(100 * CACHE_PAGES)), Some(256));
}

#[test]
fn a_table_that_may_fit_a_sweep_and_rare_misses_do_not() {
    assert_eq!(misses_before_renting(500, false, at_random_among(2 * CACHE_PAGES)), None);
    assert_eq!(misses_before_renting(500, false, |miss| miss * 64), None);
    assert_eq!(misses_before_renting(500_000, false, at_random_among(100 * CACHE_PAGES)), None);
}

#[test]
fn a_fight_for_a_table_starts_it_and_a_rare_one_or_one_for_a_few_pages_does_not() {
    assert_eq!(misses_before_renting(500, true, at_random_among(100)), Some(256));
    assert_eq!(misses_before_renting(50_000, true, at_random_among(100)), None);
    assert_eq!(misses_before_renting(500, true, at_random_among(10)), None);
    assert_eq!(misses_before_renting(500, true, at_random_among(2)), None);
}

#[test]
fn rivals_that_take_pages_all_over_a_table_start_it_before_any_is_missed_again() {
    let rents = |instructions, table_pages, lost_one_in: u32| {
        let mut policy = Policy::default();
        policy.grains = Grains::new(LineUse::Chunks, 1 << 22, 1 << 16, CACHE_PAGES as usize);
        policy.on_tally(&Tally { has_booted: true, ..Tally::default() });
        for miss in 1..=512 {
            let page = PageNumber(at_random_among(table_pages)(miss));
            policy.grains.on_page_miss(page, instructions, false, true);
            if miss.is_multiple_of(lost_one_in) {
                policy.grains.on_rivals_recall(page);
            }
        }
        policy.grains.are_far()
    };
    assert!(rents(500, 3 * CACHE_PAGES, 1));
    assert!(!rents(500, 3 * CACHE_PAGES, 4), "most of its pages stay");
    assert!(!rents(50_000, 3 * CACHE_PAGES, 1), "it seldom misses");
    assert!(!rents(500, CACHE_PAGES / 2, 1), "that may be a buffer that is handed over");
}

/// Whether a program, and whether its kernel, then gets a line, on a node that has gathered the vCPUs behind a slow link.
fn lines_behind_a_slow_link(table_pages: u32) -> [bool; 2] {
    let mut policy = Policy::default();
    policy.grains = Grains::new(LineUse::Chunks, 1 << 22, 1 << 16, CACHE_PAGES as usize);
    let node = NodeId(1);
    policy.on_move(Duration::ZERO, false, &Arrangement { gathered_on: Some(node), ..Arrangement::default() });
    policy.working_set.on_hint(Duration::ZERO, NodeId(2), Hint::WorkingSet(Vec::new()), true, false);
    let offer = Some(Offer { cores: 3, room_pages: 4 * u64::from(CACHE_PAGES), node });
    let tally = Tally { has_booted: true, offer, ..Tally::default() };
    policy.on_tally(&tally);
    let mut history = History::default();
    let mut gets_line = |miss: u32, is_user| {
        let page = PageNumber(at_random_among(table_pages)(miss));
        let cpu = Cpu { retired: 500 * u64::from(miss), is_user, ..Cpu::default() };
        let line = Some((page.line_at(64), Words(1)));
        let miss = Miss { page, access: Access::Write, is_load: false, line, cpu };
        let situation = Situation {
            epoch: Epoch(1),
            now: GuestTime(0),
            vcpus: 20,
            is_gathered: true,
            write_limit_pages: None,
        };
        matches!(policy.on_miss(&mut history, miss, true, situation), Advice::FetchLine(..))
    };
    assert!(!(1..=1000).any(|miss| gets_line(miss, true)));
    policy.on_tally(&Tally { scattered_pages: policy.grains.scattered_pages(), ..tally });
    policy.on_tally(&Tally { relies_on_lines: policy.grains.renting.is_on(), ..tally });
    [gets_line(1001, true), gets_line(1002, false)]
}

#[test]
fn behind_a_slow_link_only_a_program_whose_table_outgrows_the_node_gets_lines() {
    assert_eq!(lines_behind_a_slow_link(6 * CACHE_PAGES), [false, false]);
    assert_eq!(lines_behind_a_slow_link(12 * CACHE_PAGES), [true, false]);
}

#[test]
fn on_a_quick_link_gathered_vcpus_all_take_pages_while_one_is_stalled() {
    let mut policy = Policy::default();
    policy.grains = Grains::new(LineUse::Chunks, 1 << 22, 1 << 16, CACHE_PAGES as usize);
    let gathered = Arrangement { gathered_on: Some(NodeId(1)), ..Arrangement::default() };
    policy.on_move(Duration::ZERO, false, &gathered);
    policy.grains.renting.join();
    let gets_line = |longest_stall| {
        policy.on_tally(&Tally { has_booted: true, longest_stall, ..Tally::default() });
        let (page, now) = (PageNumber(7), GuestTime(0));
        let (line, cpu) = (Some((page.line_at(64), Words(1))), Cpu { is_user: true, ..Cpu::default() });
        let miss = Miss { page, access: Access::Write, is_load: false, line, cpu };
        let situation =
            Situation { epoch: Epoch(1), now, vcpus: 20, is_gathered: true, write_limit_pages: None };
        matches!(policy.on_miss(&mut History::default(), miss, true, situation), Advice::FetchLine(..))
    };
    assert_eq!([0, GuestTime::TICKS_PER_SECOND, 0].map(gets_line), [true, false, true]);
}
