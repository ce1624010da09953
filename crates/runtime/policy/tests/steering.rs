//! Steering, against made-up guests whose speeds are known.

use spanvm_policy::{Offer, Steering, Tally, WINDOW_TICKS};
use spanvm_units::NodeId;

const HUB: NodeId = NodeId(7);
const CORES: u64 = 3;

/// A window in which so many vCPUs had work, ran and fought, and got through so many million instructions.
fn window(active: u64, running: u64, fighting: u64, millions: u64) -> Tally {
    let [active, running, fighting] = [active, running, fighting].map(|vcpus| vcpus * WINDOW_TICKS);
    let offer = Some(Offer { cores: CORES, room_pages: 1000, node: HUB });
    let instructions = millions * 1_000_000;
    Tally { elapsed: WINDOW_TICKS, instructions, running, active, fighting, offer, ..Tally::default() }
}

/// How many of so many windows the vCPUs spend gathered.
fn windows_gathered(steering: &mut Steering, count: usize, spread: Tally, gathered: Tally) -> usize {
    let mut placement = steering.handle_tally(Tally::default());
    let mut next = |_: &usize| {
        placement = steering.handle_tally(if placement.is_some() { gathered } else { spread });
        placement == Some(HUB)
    };
    (0..count).filter(&mut next).count()
}

#[test]
fn vcpus_that_keep_to_themselves_are_never_gathered() {
    let (spread, gathered) = (window(20, 19, 1, 2000), window(20, 3, 0, 300));
    assert_eq!(windows_gathered(&mut Steering::default(), 1000, spread, gathered), 0);
}

#[test]
fn vcpus_that_thrash_stay_gathered_but_for_the_odd_trial() {
    let (spread, gathered) = (window(20, 1, 18, 10), window(20, 3, 0, 300));
    let windows = windows_gathered(&mut Steering::default(), 3000, spread, gathered);
    assert!((2900..3000).contains(&windows), "{windows}");
}

#[test]
fn vcpus_that_rely_on_lines_go_wherever_they_are_faster() {
    let by_lines = |tally| Tally { relies_on_lines: true, ..tally };
    let (mut steering, gathered) = (Steering::default(), by_lines(window(20, 3, 0, 50)));
    let windows = windows_gathered(&mut steering, 3000, by_lines(window(20, 1, 18, 1)), gathered);
    assert!((2900..3000).contains(&windows), "{windows}");
    let windows = windows_gathered(&mut steering, 3000, by_lines(window(20, 10, 8, 150)), gathered);
    assert!(windows <= 600, "{windows}");
}

#[test]
fn a_gathering_that_turns_out_slower_is_undone() {
    let (spread, gathered) = (window(20, 5, 12, 500), window(20, 3, 0, 300));
    assert!(windows_gathered(&mut Steering::default(), 3000, spread, gathered) < 300);
}

#[test]
fn a_new_program_after_a_lull_is_soon_spread() {
    let (steering, busy, idle) = (&mut Steering::default(), window(20, 3, 0, 300), window(1, 1, 0, 100));
    windows_gathered(steering, 1000, window(20, 1, 18, 10), busy);
    assert_eq!(windows_gathered(steering, 50, window(1, 0, 1, 1), idle), 50);
    assert!(windows_gathered(steering, 100, window(20, 19, 0, 2000), busy) < 15);
}

#[test]
fn a_new_view_gathers_at_once_if_that_had_won_and_tries_again_later() {
    let (spread, gathered) = (window(20, 1, 18, 10), window(20, 3, 0, 300));
    let (before, after) = (&mut Steering::default(), &mut Steering::default());
    windows_gathered(before, 20, spread, gathered);
    // A newcomer's tally has no lesson.
    let mut first = Tally { offer: spread.offer, ..Tally::default() };
    first.merge(Tally { lesson: before.lesson(), ..Tally::default() });
    assert_eq!(after.handle_tally(first), Some(HUB));
    assert_eq!(windows_gathered(after, 50, spread, gathered), 50);
    assert!(windows_gathered(after, 400, window(20, 19, 0, 2000), gathered) < 100);
}

#[test]
fn vcpus_are_not_left_spread_while_one_stands_still_however_fast_the_rest_are() {
    let spread = Tally { longest_fight: 5 * WINDOW_TICKS, ..window(20, 19, 1, 2000) };
    assert!(windows_gathered(&mut Steering::default(), 1000, spread, window(20, 3, 0, 300)) > 990);
}

#[test]
fn spreading_is_not_tried_during_a_repair_or_just_after_it() {
    let (spread, gathered) = (window(20, 1, 18, 10), window(20, 3, 0, 300));
    let steering = &mut Steering::default();
    windows_gathered(steering, 5, spread, gathered);
    assert_eq!(windows_gathered(steering, 1000, spread, Tally { is_repairing: true, ..gathered }), 1000);
    assert_eq!(windows_gathered(steering, 25, spread, gathered), 25);
    assert!(windows_gathered(steering, 25, spread, gathered) < 25);
}

#[test]
fn on_a_slow_link_the_vcpus_join_the_devices_however_much_room_there_is_elsewhere() {
    const DEVICES: NodeId = NodeId(1);
    let choice = |is_link_slow, room_pages| {
        let devices_offer = Some(Offer { cores: CORES, room_pages, node: DEVICES });
        Steering::default().handle_tally(Tally { devices_offer, is_link_slow, ..window(20, 1, 18, 10) })
    };
    assert_eq!([choice(true, 600), choice(true, 1), choice(false, 600)], [DEVICES, DEVICES, HUB].map(Some));
}

#[test]
fn a_program_whose_phases_differ_is_spread_for_most_of_those_that_gain() {
    let (steering, gathered) = (&mut Steering::default(), window(20, 3, 0, 300));
    let (mut placement, mut wasted) = (None, 0);
    for number in 0..1000 {
        let shares_much = number % 40 >= 30;
        let spread = if shares_much { window(20, 1, 18, 10) } else { window(20, 19, 1, 2000) };
        wasted += usize::from(placement.is_some() && !shares_much);
        placement = steering.handle_tally(if placement.is_some() { gathered } else { spread });
    }
    assert!(wasted < 150, "{wasted} of 750");
}

#[test]
fn spreading_is_not_tried_during_an_exchange_where_misses_are_slow() {
    let (spread, gathered) = (window(20, 1, 18, 10), window(20, 3, 0, 300));
    let is_tried = |has_exchange, is_link_slow, is_host_loaded| {
        let gathered = Tally { has_exchange, is_link_slow, is_host_loaded, ..gathered };
        windows_gathered(&mut Steering::default(), 1000, spread, gathered) < 1000
    };
    assert!(!is_tried(true, true, false) && !is_tried(true, false, true));
    assert!(is_tried(true, false, false) && is_tried(false, true, true));
}

#[test]
fn vcpus_that_stalled_while_spread_stay_with_the_devices_until_the_link_is_known_to_be_quick() {
    const DEVICES: NodeId = NodeId(1);
    let devices_offer = Some(Offer { cores: CORES, room_pages: 600, node: DEVICES });
    let steering = &mut Steering::default();
    let stalled = Tally { devices_offer, longest_stall: 5 * WINDOW_TICKS, ..window(20, 1, 18, 10) };
    assert_eq!(steering.handle_tally(stalled), Some(DEVICES));
    let mut after = |windows, is_host_loaded| {
        let gathered = Tally { devices_offer, is_host_loaded, ..window(3, 3, 0, 300) };
        (0..windows).fold(None, |_, _| steering.handle_tally(gathered))
    };
    assert_eq!([after(15, false), after(15, true), after(1, false)], [DEVICES, DEVICES, HUB].map(Some));
}

#[test]
fn gathered_vcpus_do_not_follow_room_while_a_failovers_pause_may_last() {
    const ROOMIER: NodeId = NodeId(1);
    let steering = &mut Steering::default();
    assert_eq!(steering.handle_tally(window(20, 1, 18, 10)), Some(HUB));
    let offer = Some(Offer { cores: CORES, room_pages: 2000, node: ROOMIER });
    let gathered = Tally { offer, ..window(3, 3, 0, 300) };
    let mut after = |windows| (0..windows).fold(None, |_, _| steering.handle_tally(gathered));
    assert_eq!([after(28), after(1)], [HUB, ROOMIER].map(Some));
}

#[test]
fn a_stall_and_a_slow_exchange_keep_the_vcpus_gathered_whatever_they_use() {
    let offer = Some(Offer { cores: 3, room_pages: 1000, node: NodeId(7) });
    let calm = Tally { elapsed: WINDOW_TICKS, offer, ..Tally::default() };
    let slow_exchange = Tally { has_exchange: true, is_link_slow: true, ..calm };
    let steering = &mut Steering::default();
    assert!(!steering.keeps_gathered(&slow_exchange));
    steering.handle_tally(Tally { longest_fight: 5 * WINDOW_TICKS, ..calm });
    let mut windows_kept = |tally: Tally| {
        let is_kept = |_: &usize| steering.handle_tally(tally).is_some() && steering.keeps_gathered(&tally);
        (0..1000).take_while(is_kept).count()
    };
    assert_eq!([calm, slow_exchange].map(&mut windows_kept), [99, 1000]);
}

#[test]
fn chunks_must_be_twice_as_fast_as_a_hub() {
    let gathered = Tally { has_hub: true, ..window(20, 3, 0, 100) };
    let windows = |millions| {
        let steering = &mut Steering::default();
        windows_gathered(steering, 20, window(20, 1, 18, 1), gathered);
        let chunks =
            Tally { has_hub: true, relies_on_lines: true, voted_chunks: 500, ..window(20, 10, 2, millions) };
        windows_gathered(steering, 3000, chunks, gathered)
    };
    assert!(windows(150) > 2700 && windows(250) < 300);
}

#[test]
fn threads_whose_chunks_keep_losing_are_gathered_however_busy_their_cores_are() {
    let (steering, gathered) = (&mut Steering::default(), window(20, 3, 0, 300));
    let losing = |lost_chunks, millions| Tally { lost_chunks, ..window(20, 15, 2, millions) };
    assert_eq!(windows_gathered(steering, 100, losing(200, 1000), gathered), 0);
    assert!(windows_gathered(steering, 100, losing(1000, 30), gathered) > 80);
}

#[test]
fn where_moves_are_cheap_the_end_of_a_fight_is_soon_seen_and_an_endless_one_is_seldom_disturbed() {
    let offer = Some(Offer { cores: CORES, room_pages: 1 << 20, node: HUB });
    let roomy = |tally| Tally { offer, has_booted: true, ..tally };
    let (fight, gathered) = (roomy(window(20, 1, 18, 10)), roomy(window(20, 3, 0, 300)));
    for length in [10, 30, 100, 300] {
        let steering = &mut Steering::default();
        windows_gathered(steering, length, fight, gathered);
        assert!(windows_gathered(steering, 1000, roomy(window(20, 19, 0, 2000)), gathered) <= 4 + length / 3);
    }
    assert!(windows_gathered(&mut Steering::default(), 3000, fight, gathered) > 2900);
}
