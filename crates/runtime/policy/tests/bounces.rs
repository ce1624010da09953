//! Which pages are far while programs share little.

use spanvm_policy::{
    Activity, Cpu, Grain, Grains, History, LineUse, Load, Policy, Report, Situation, Switches, Tally,
};
use spanvm_units::{Epoch, GuestTime, PageNumber};

const SECOND: u64 = GuestTime::TICKS_PER_SECOND;

fn spread_node() -> Policy {
    let mut policy = Policy::default();
    policy.grains = Grains::new(LineUse::Chunks, 1 << 16, 1 << 16, 1 << 15);
    policy.on_tally(&Tally { has_booted: true, ..Tally::default() });
    policy
}

/// A thread misses these pages, one in so many ticks. A rival has taken each just before.
fn fight(policy: &Policy, ticks: u64, pages: impl Iterator<Item = u32>) {
    let history = &mut History::default();
    for (number, page) in (0..).zip(pages.map(PageNumber)) {
        let now = GuestTime(number * ticks);
        let situation =
            Situation { epoch: Epoch(1), now, vcpus: 2, is_gathered: false, write_limit_pages: None };
        policy.on_recall(page, false);
        policy.on_program_miss(history, page, Cpu { retired: number * 500, ..Cpu::default() }, situation);
        policy.grains.on_grant(page);
    }
}

fn far_pages(policy: &Policy) -> Vec<u32> {
    (0..1 << 16).filter(|&page| policy.grains.of(PageNumber(page)) == Grain::Line).collect()
}

#[test]
fn pages_that_bounce_turn_far_by_themselves_until_one_vcpu_alone_uses_them() {
    let policy = spread_node();
    fight(&policy, 100, (0..1000).map(|miss| 100 + miss % 3 * 100));
    assert_eq!(far_pages(&policy), [100, 200, 300]);
    policy.grains.on_own(PageNumber(200));
    assert_eq!(far_pages(&policy), [100, 300]);
}

#[test]
fn a_page_that_seldom_changes_hands_a_hot_page_and_a_buffer_stay_whole() {
    let policy = spread_node();
    fight(&policy, SECOND / 100, (0..100).map(|miss| 100 + miss % 3 * 100));
    fight(&policy, 100, std::iter::repeat_n(500, 1000));
    fight(&policy, 100, (0..5000).map(|miss| 1000 + miss % 512));
    assert_eq!(far_pages(&policy), []);
}

#[test]
fn a_page_that_is_all_that_a_thread_misses_turns_far_if_it_works_between() {
    let (policy, history, page) = (spread_node(), &mut History::default(), PageNumber(500));
    let situation = Situation {
        epoch: Epoch(1),
        now: GuestTime(0),
        vcpus: 2,
        is_gathered: false,
        write_limit_pages: None,
    };
    for retired in (0..8).map(|miss| miss * 300_000) {
        policy.on_recall(page, false);
        policy.on_program_miss(history, page, Cpu { retired, ..Cpu::default() }, situation);
    }
    assert_eq!(far_pages(&policy), [500]);
}

#[test]
fn a_table_behind_locks_that_bounce_turns_far_at_its_first_touches() {
    let is_far = |is_in_chunk| {
        let (policy, history) = (spread_node(), &mut History::default());
        let situation = Situation {
            epoch: Epoch(1),
            now: GuestTime(0),
            vcpus: 2,
            is_gathered: false,
            write_limit_pages: None,
        };
        for miss in 1..=256 {
            let (page, cpu) =
                (PageNumber(miss * 37), Cpu { retired: u64::from(miss) * 500, ..Cpu::default() });
            if is_in_chunk {
                policy.on_chunk_slice(history, cpu, situation.now);
            }
            policy.on_program_miss(history, page, cpu, situation);
            policy.on_recall(page, false);
        }
        policy.grains.are_far()
    };
    assert!(is_far(true) && !is_far(false));
}

#[test]
fn a_thread_that_has_come_back_from_another_node_takes_its_pages_whole() {
    let (policy, pages) = (spread_node(), (0..2000).map(|number| PageNumber(number * 37 % 2000)));
    pages.clone().for_each(|page| policy.on_recall(page, false));
    pages.for_each(|page| policy.grains.on_page_miss(page, 500, true, true));
    assert_eq!(far_pages(&policy), []);
}

#[test]
fn nodes_stop_renting_when_lines_are_used_sparsely_unless_their_pages_would_not_fit() {
    let rents_after = |fetched_lines, rented_pages| {
        let (policy, busy) =
            (spread_node(), Tally { has_booted: true, is_busy_with_lines: true, ..Tally::default() });
        policy.on_tally(&busy);
        let (elapsed, instructions) = (SECOND, 1_000_000_000);
        policy.on_tally(&Tally {
            relies_on_lines: true,
            elapsed,
            instructions,
            fetched_lines,
            rented_pages,
            ..busy
        });
        policy.grains.are_far()
    };
    assert!(!rents_after(50_000, 1000));
    assert!(rents_after(500_000, 1000) && rents_after(50_000, 30_000));
}

#[test]
fn a_lone_thread_takes_whole_pages_where_there_is_ample_room_for_them() {
    let rents_after = |threads, rented_pages, room_pages| {
        let (mut policy, busy) =
            (spread_node(), Tally { has_booted: true, is_busy_with_lines: true, ..Tally::default() });
        policy.on_tally(&busy);
        policy.grains.on_room(room_pages, Switches::default());
        let tally =
            Tally { relies_on_lines: true, elapsed: SECOND, fetched_lines: 10_000, rented_pages, ..busy };
        let activities = vec![Activity { space: 1, active: SECOND as u32 }; threads];
        policy.placer.on_report(Report { tally, activities, ..Report::default() });
        policy.on_tally(&policy.placer.decide(false));
        policy.grains.are_far()
    };
    assert!(!rents_after(1, 20_000, 70_000));
    assert!(rents_after(4, 20_000, 70_000) && rents_after(1, 30_000, 70_000) && rents_after(1, 1000, 10_000));
}

#[test]
fn a_process_that_changes_its_vcpu_is_not_taken_for_threads() {
    let load = |vcpus: &[(u32, u32)]| {
        let activity = |&(space, active)| Activity { space, active };
        Load::of(&Vec::from_iter(vcpus.iter().map(activity)), 100)
    };
    assert_eq!(load(&[(1, 100), (1, 100), (2, 10)]), Load::Threads);
    assert_eq!(load(&[(1, 60), (1, 40), (2, 10)]), Load::Light);
    assert_eq!(load(&[(1, 60), (1, 40), (2, 100), (3, 100)]), Load::Processes);
}
