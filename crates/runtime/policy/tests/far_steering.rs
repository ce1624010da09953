//! Where the vCPUs run while programs use a large table.

use spanvm_policy::{Course, FarSteering, Offer, Tally, WINDOW_TICKS};
use spanvm_units::NodeId;

const SPREAD: Option<Course> = Some(Course::Spread);
const GATHER: Option<Course> = Some(Course::Gather);

fn quiet() -> Tally {
    let offer = Some(Offer { cores: 3, room_pages: 1000, node: NodeId(7) });
    Tally { elapsed: WINDOW_TICKS, instructions: 100_000_000, offer, ..Tally::default() }
}

fn busy() -> Tally {
    Tally { is_busy_with_lines: true, rented_pages: 9000, lost_chunks: 100, ..quiet() }
}

fn fighting() -> Tally {
    Tally { instructions: 1_000_000, ..busy() }
}

/// How many such windows it takes to change the course, and to which.
fn next_change(steering: &mut FarSteering, tally: Tally) -> Option<(usize, Option<Course>)> {
    let before = steering.course();
    (1..=1000)
        .map(|windows| (windows, steering.handle_tally(tally, false)))
        .find(|&(_, course)| course != before)
}

#[test]
fn vcpus_are_spread_at_the_first_sign_of_a_table_and_until_it_has_long_been_quiet() {
    let steering = &mut FarSteering::default();
    assert_eq!(next_change(steering, quiet()), None);
    assert_eq!(next_change(steering, busy()), Some((1, SPREAD)));
    assert_eq!(next_change(steering, busy()), None);
    assert_eq!(next_change(steering, quiet()), Some((50, None)));
}

#[test]
fn a_table_that_one_node_may_hold_is_left_to_trials() {
    let course = |rented_pages| FarSteering::default().handle_tally(Tally { rented_pages, ..busy() }, false);
    assert_eq!([course(1200), course(9000)], [None, SPREAD]);
    let course =
        |has_hub| FarSteering::default().handle_tally(Tally { has_hub, rented_pages: 2500, ..busy() }, false);
    assert_eq!([course(true), course(false)], [None, SPREAD]);
}

#[test]
fn a_table_that_is_only_read_is_not() {
    let tally = Tally { rented_pages: 1200, is_table_only_read: true, ..busy() };
    assert_eq!(FarSteering::default().handle_tally(tally, false), SPREAD);
}

#[test]
fn threads_that_fight_are_gathered_for_longer_each_time_until_there_is_peace() {
    let steering = &mut FarSteering::default();
    steering.handle_tally(busy(), false);
    let mut stay = |peaceful_windows| {
        (0..peaceful_windows).for_each(|_| assert_eq!(steering.handle_tally(busy(), false), SPREAD));
        assert_eq!(next_change(steering, fighting()), Some((5, GATHER)));
        next_change(steering, busy()).expect("they are spread again").0
    };
    assert_eq!([0, 0, 0, 50].map(&mut stay), [20, 40, 80, 20]);
}

#[test]
fn a_vcpu_that_stands_still_gathers_them_however_fast_the_rest_are() {
    for stuck in [
        Tally { longest_fight: 5 * WINDOW_TICKS, ..busy() },
        Tally { longest_stall: 8 * WINDOW_TICKS, ..busy() },
    ] {
        let steering = &mut FarSteering::default();
        steering.handle_tally(busy(), false);
        assert_eq!(steering.handle_tally(stuck, false), GATHER);
    }
}

#[test]
fn they_stay_spread_if_no_node_will_have_them() {
    let steering = &mut FarSteering::default();
    steering.handle_tally(busy(), false);
    assert_eq!(next_change(steering, Tally { offer: None, ..fighting() }), None);
}

#[test]
fn threads_that_vote_all_the_time_are_gathered_too() {
    let steering = &mut FarSteering::default();
    steering.handle_tally(busy(), false);
    assert_eq!(next_change(steering, Tally { voted_chunks: 10_000, ..busy() }), None);
    assert_eq!(next_change(steering, Tally { voted_chunks: 500_000, ..busy() }), Some((5, GATHER)));
}

#[test]
fn no_table_spreads_vcpus_that_must_stay_gathered() {
    assert_eq!(FarSteering::default().handle_tally(busy(), true), None);
}

#[test]
fn behind_slow_links_they_are_gathered_if_one_nodes_cores_would_do() {
    let change = |is_link_slow, cores: u64| {
        let tally = Tally { is_link_slow, relies_on_lines: true, running: cores * WINDOW_TICKS, ..busy() };
        let mut steering = FarSteering::default();
        assert_eq!(next_change(&mut steering, tally), Some((1, SPREAD)));
        next_change(&mut steering, tally)
    };
    assert_eq!([change(true, 2), change(true, 4), change(false, 2)], [Some((30, GATHER)), None, None]);
}

#[test]
fn and_they_stay_so_until_they_keep_its_cores_busy() {
    let waiting = Tally { is_link_slow: true, relies_on_lines: true, ..busy() };
    let mut steering = FarSteering::default();
    assert_eq!(
        [(); 3].map(|()| next_change(&mut steering, waiting)),
        [Some((1, SPREAD)), Some((30, GATHER)), None]
    );
    assert_eq!(
        next_change(&mut steering, Tally { running: 3 * WINDOW_TICKS, ..waiting }),
        Some((30, SPREAD))
    );
}

#[test]
fn a_table_that_is_dear_to_one_node_spreads_them_until_it_has_long_been_quiet() {
    let small = Tally { rented_pages: 1200, active: 20 * WINDOW_TICKS, ..busy() };
    let rewritten = Tally { written_pages: 100_000, is_busy_with_lines: false, ..small };
    let rented = Tally { relies_on_lines: true, fetched_lines: 100_000, ..small };
    for cheap in [
        small,
        Tally { active: WINDOW_TICKS, ..rewritten },
        Tally { rented_pages: 0, ..rewritten },
        Tally { is_link_slow: true, ..rewritten },
        Tally { has_hub: true, ..rented },
        Tally { fetched_lines: 1_000, ..rented },
        Tally { instructions: 1_000_000, ..rented },
    ] {
        assert_eq!(next_change(&mut FarSteering::default(), cheap), None);
    }
    for dear in [rewritten, rented] {
        let steering = &mut FarSteering::default();
        assert_eq!(next_change(steering, dear), Some((15, SPREAD)));
        assert_eq!(next_change(steering, Tally { active: WINDOW_TICKS, ..dear }), None);
        assert_eq!(next_change(steering, quiet()), Some((249, None)));
    }
}

#[test]
fn a_vcpu_that_falls_behind_gathers_them_only_until_it_has_caught_up_if_that_slows_all() {
    let behind = Tally { longest_stall: 8 * WINDOW_TICKS, ..busy() };
    let slowed = Tally { instructions: 20_000_000, lost_chunks: 0, ..busy() };
    let stay_for = |gathered| {
        let steering = &mut FarSteering::default();
        assert_eq!(next_change(steering, busy()), Some((1, SPREAD)));
        assert_eq!(next_change(steering, behind), Some((1, GATHER)));
        next_change(steering, gathered)
    };
    assert_eq!(stay_for(slowed), Some((5, SPREAD)));
    for kept in [
        busy(),
        Tally { longest_stall: 2 * WINDOW_TICKS, ..slowed },
        Tally { is_link_slow: true, ..slowed },
        Tally { is_host_loaded: true, ..slowed },
        Tally { is_repairing: true, ..slowed },
    ] {
        assert_eq!(stay_for(kept), Some((20, SPREAD)));
    }
}
