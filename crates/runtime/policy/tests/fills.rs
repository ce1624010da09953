//! What counts as a fill, and where the vCPUs run during one.

use spanvm_policy::lease_ahead::{Drafting, Terms};
use spanvm_policy::{Cpu, Crowd, FillSteering, Lending, Outings, Scanner, Tally, WINDOW_TICKS};
use spanvm_units::PageNumber;

/// How many of some mixed pages are drafted, and how many of those on credit.
fn draft(is_cleared: bool, pages: impl Iterator<Item = u32>) -> (usize, usize) {
    let mut drafting = Drafting::default();
    if is_cleared {
        drafting.on_clear();
    }
    let terms = pages.enumerate().map(|(before, page)| drafting.on_page(PageNumber(page), before > 0));
    let terms = Vec::from_iter(terms.take_while(|&terms| terms != Terms::Refused));
    (terms.len(), terms.iter().filter(|&&terms| terms == Terms::OnCredit).count())
}

#[test]
fn only_cleared_memory_that_is_written_in_order_is_a_fill() {
    assert_eq!([draft(true, 0..512), draft(true, (0..512).rev())], [(512, 511); 2]);
    assert_eq!([draft(false, 0..512), draft(true, (0..512).map(|step| step * 37 % 512))], [(3, 0); 2]);
}

fn filling(vcpus: u64) -> Tally {
    let active = vcpus * WINDOW_TICKS;
    Tally { elapsed: WINDOW_TICKS, instructions: 3_000_000, active, filled_pages: 1000, ..Tally::default() }
}

fn windows_until(steering: &mut FillSteering, tally: Tally, is_spread: bool) -> Option<usize> {
    (1..=100).find(|_| steering.handle_tally(tally, false) == is_spread)
}

#[test]
fn a_lasting_fill_spreads_the_vcpus_until_it_has_ended() {
    let steering = &mut FillSteering::default();
    assert!((0..10).all(|_| !steering.handle_tally(filling(8), true)));
    assert_eq!(windows_until(steering, filling(8), true), Some(3));
    assert_eq!(windows_until(steering, Tally { longest_fight: u64::MAX, ..filling(8) }, false), None);
    assert!(!steering.awaits_tally(WINDOW_TICKS) && steering.awaits_tally(15 * WINDOW_TICKS));
    assert_eq!(windows_until(steering, Tally { filled_pages: 0, ..filling(8) }, false), Some(15));
}

#[test]
fn a_lone_filler_does_not_and_nor_do_threads_that_mostly_compute() {
    for tally in [filling(1), Tally { instructions: 100_000_000, ..filling(8) }] {
        assert_eq!(windows_until(&mut FillSteering::default(), tally, true), None);
    }
}

#[test]
fn a_hart_is_lent_for_the_huge_page_that_was_cleared_for_it_and_its_other_programs_are_not() {
    let (crowd, mut outings) = (Crowd::new(Lending::AfterStall, 8), Outings::default());
    let [filler, shell] = [7, 8].map(|space| Cpu { space, is_user: true, ..Cpu::default() });
    let mut leaves_after = |cleared_pages, was_interrupt, cpu| {
        (0..cleared_pages).for_each(|_| outings.handle_clear());
        outings.handle_return(was_interrupt) && outings.should_leave(cpu, &crowd, true)
    };
    assert!(!leaves_after(1, false, filler));
    assert!(leaves_after(512, false, filler));
    assert!(!leaves_after(0, true, shell) && !leaves_after(0, false, shell));
    assert!(leaves_after(0, true, filler));
}

#[test]
fn a_fill_outlasts_the_cold_start_of_a_view_for_a_while_but_not_its_own_end() {
    let stalled = Tally { filled_pages: 0, longest_stall: 5 * WINDOW_TICKS, ..filling(8) };
    let mut before = FillSteering::default();
    assert_eq!(windows_until(&mut before.for_next_view(), stalled, true), None);
    assert_eq!(windows_until(&mut before, filling(8), true), Some(3));
    let ended = Tally { longest_stall: 0, ..stalled };
    assert_eq!(windows_until(&mut before.for_next_view(), ended, false), Some(15));
    let cold = &mut before.for_next_view();
    assert_eq!(windows_until(cold, stalled, false), None);
    let in_repair = Tally { is_repairing: true, ..stalled };
    assert_eq!(windows_until(cold, Tally { filled_pages: 1, ..in_repair }, false), None);
    assert_eq!(windows_until(cold, in_repair, false), Some(15));
}

#[test]
fn a_hart_that_writes_pages_in_order_is_lent_during_a_fill_although_no_clear_was_seen() {
    let leaves = |pages: [u32; 3], has_fill| {
        let (crowd, mut outings) = (Crowd::new(Lending::AfterStall, 8), Outings::default());
        pages.into_iter().for_each(|page| outings.handle_write_miss(PageNumber(page), || has_fill));
        outings.should_leave(Cpu { is_user: true, ..Cpu::default() }, &crowd, true)
    };
    assert!(leaves([700, 701, 705], true));
    assert!(!leaves([700, 701, 705], false) && !leaves([700, 701, 40], true) && !leaves([700; 3], true));
}

#[test]
fn a_scan_prolongs_a_fill_and_a_wide_one_takes_it_up_again_but_none_begins_one() {
    let (steering, scanning) =
        (&mut FillSteering::default(), Tally { filled_pages: 0, scanned_pages: 1000, ..filling(8) });
    let wide = Tally { active: 100 * WINDOW_TICKS, ..scanning };
    assert_eq!(windows_until(steering, wide, true), None);
    assert_eq!(windows_until(steering, filling(8), true), Some(3));
    assert_eq!(windows_until(steering, scanning, false), None);
    assert_eq!(windows_until(steering, Tally { instructions: 100_000_000, ..scanning }, false), Some(15));
    assert_eq!([scanning, wide].map(|tally| windows_until(steering, tally, true)), [None, Some(3)]);
}

#[test]
fn only_pages_that_follow_their_neighbours_are_scanned() {
    let mut scanner = Scanner::default();
    [50, 51, 51, 52, 900, 7, 8].into_iter().for_each(|page| scanner.handle_read(PageNumber(page)));
    assert_eq!([scanner.take_pages(), scanner.take_pages()], [3, 0]);
}
