//! The recovery grace, against made-up tallies.

use std::time::Duration;

use spanvm_policy::{RecoveryGrace, Tally, WINDOW_TICKS};

const EPOCH: Duration = Duration::from_millis(100);

fn epoch(is_repairing: bool, has_stalled: bool) -> Tally {
    let longest_stall = if has_stalled { 5 * WINDOW_TICKS } else { 0 };
    Tally { elapsed: WINDOW_TICKS, is_repairing, longest_stall, ..Tally::default() }
}

/// The grace in each of these epochs, on a host that takes `length` for each.
fn follow(mut grace: RecoveryGrace, length: Duration, epochs: &[Tally]) -> Vec<RecoveryGrace> {
    let step = |(number, tally)| {
        grace.advance(length * number);
        grace.handle_tally(tally, length * number);
        grace
    };
    (1..).zip(epochs).map(step).collect()
}

#[test]
fn repair_that_stalls_nobody_waits_only_for_the_first_second_of_a_failover() {
    let graces = follow(RecoveryGrace::after_failover(Duration::ZERO), EPOCH, &[epoch(true, false); 100]);
    assert!(graces[..9].iter().all(|grace| grace.is_failovers()));
    assert!(!graces[9..].iter().any(|grace| grace.defers_rebuild()));
    assert!(!graces[29..].iter().any(|grace| grace.defers_views()));
}

#[test]
fn repair_and_a_guest_that_it_stalls_share_the_time() {
    let graces = follow(RecoveryGrace::default(), EPOCH, &[epoch(true, true); 100]);
    for two_seconds in graces.windows(20) {
        assert_eq!(two_seconds.iter().filter(|grace| grace.defers_rebuild()).count(), 10);
    }
    assert!(!graces.iter().any(|grace| grace.is_failovers()));
}

#[test]
fn repair_goes_on_though_every_epoch_is_longer_than_a_grace_and_its_turn() {
    let long_epoch = Tally { elapsed: 30 * WINDOW_TICKS, ..epoch(true, true) };
    let graces = follow(RecoveryGrace::default(), 30 * EPOCH, &[long_epoch; 10]);
    assert_eq!(graces.iter().filter(|grace| grace.defers_rebuild()).count(), 5);
}

#[test]
fn hosts_whose_clocks_differ_begin_each_grace_in_the_same_epoch() {
    let beginnings = |length| {
        let graces = follow(RecoveryGrace::default(), length, &[epoch(true, true); 100]);
        let begins = |pair: &[RecoveryGrace]| !pair[0].defers_rebuild() && pair[1].defers_rebuild();
        graces.windows(2).map(begins).collect::<Vec<_>>()
    };
    assert_eq!(beginnings(EPOCH.mul_f64(0.99)), beginnings(EPOCH.mul_f64(1.01)));
}

#[test]
fn planned_view_waits_one_second_after_a_repair_that_has_stalled_the_guest() {
    let epochs =
        [vec![epoch(true, true)], vec![epoch(true, false); 49], vec![epoch(false, true); 50]].concat();
    let graces = follow(RecoveryGrace::default(), EPOCH, &epochs);
    assert!(graces[..59].iter().all(|grace| grace.defers_views()));
    assert!(!graces[59..].iter().any(|grace| grace.defers_views() || grace.defers_rebuild()));
}

#[test]
fn repair_does_not_wait_while_output_is_held_for_it() {
    let mut epochs = [epoch(true, false); 8];
    epochs[1..4].iter_mut().for_each(|tally| tally.is_repair_awaited = true);
    let graces = follow(RecoveryGrace::after_failover(Duration::ZERO), EPOCH, &epochs);
    let deferring: Vec<_> = graces.iter().map(|grace| grace.defers_rebuild()).collect();
    assert_eq!(deferring, [true, false, false, false, true, true, true, true]);
    assert!(graces.iter().all(|grace| grace.is_failovers() && grace.defers_views()));
}

#[test]
fn planned_view_waits_no_longer_once_a_node_has_stopped_for_it() {
    let epochs = [epoch(true, true), Tally { is_quiesced: true, ..epoch(true, true) }];
    let graces = follow(RecoveryGrace::default(), EPOCH, &epochs);
    assert_eq!([graces[0].defers_views(), graces[1].defers_views()], [true, false]);
}

#[test]
fn exchange_on_a_slow_link_prolongs_a_failovers_grace_to_three_seconds_and_no_more() {
    let deferring_epochs = |is_link_slow| {
        let tally = Tally { has_exchange: true, is_link_slow, ..epoch(true, false) };
        let graces = follow(RecoveryGrace::after_failover(Duration::ZERO), EPOCH, &[tally; 100]);
        graces.iter().filter(|grace| grace.defers_rebuild()).count()
    };
    assert_eq!([deferring_epochs(true), deferring_epochs(false)], [28, 9]);
}

#[test]
fn repair_on_a_slow_link_gives_way_to_a_new_view_and_to_exchanges_that_would_gain() {
    let slows_after = |epochs, tally: Tally| {
        let mut grace = RecoveryGrace::default();
        (0..epochs).for_each(|_| _ = grace.handle_tally(&tally, Duration::ZERO));
        grace.slows_repair(&tally)
    };
    let exchange = Tally { has_exchange: true, is_link_slow: true, ..epoch(true, false) };
    assert!(slows_after(100, exchange));
    for other in [
        Tally { has_exchange: false, ..exchange },
        Tally { written_pages: 5_000, ..exchange },
        Tally { is_host_loaded: true, ..exchange },
    ] {
        assert!(slows_after(19, other) && !slows_after(20, other));
    }
    assert!(!slows_after(1, Tally { is_link_slow: false, ..exchange }));
    assert!(!slows_after(1, Tally { is_repair_awaited: true, ..exchange }));
}
