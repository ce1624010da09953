//! Every silence that is not the loss of one member: all sides stop, and go on when it ends.

use spanvm_membership::{Departure, DrainRefused, State};
use spanvm_units::NodeId;

use crate::world::{Setup, World, ms, secs};

#[track_caller]
fn assert_stays_frozen(world: &mut World) {
    world.run(secs(6));
    let (commits, views) = (world.oracle.commits.len(), world.oracle.views.len());
    for _ in 0..20 {
        world.run(secs(1));
        for &node in world.nodes.keys().filter(|&&node| !world.network.is_paused(node)) {
            assert!(world.engine(node).is_frozen && world.status(node).state == State::Frozen);
        }
    }
    assert_eq!((world.oracle.commits.len(), world.oracle.views.len()), (commits, views));
}

#[track_caller]
fn assert_goes_on_unharmed(world: &mut World) {
    let commits = world.oracle.commits.len();
    world.heal(|_, _| true);
    world.settle();
    world.run(secs(6));
    assert!(world.oracle.commits.len() > commits && world.oracle.evicted.is_empty());
}

#[test]
fn any_cut_but_that_of_one_whole_node_freezes_every_side() {
    type Cut = fn(NodeId, NodeId, NodeId, NodeId) -> bool;
    let cuts: [Cut; 5] = [
        |a, b, from, to| (from, to) == (a, b),
        |a, b, from, to| (from, to) == (a, b) || (from, to) == (b, a),
        |a, _, _, to| to == a,
        |a, b, from, to| [a, b].contains(&from) || [a, b].contains(&to),
        |a, b, from, to| (from == a && to != b) || (to == a && from != b),
    ];
    for (nodes, a, b) in [(3, 0, 1), (3, 2, 0), (5, 0, 4), (10, 8, 9), (10, 1, 0), (20, 17, 18)] {
        for (seed, cut) in (0..).zip(cuts) {
            let mut world = World::start(Setup::new(nodes, seed));
            let (a, b) = (world.members()[a], world.members()[b]);
            world.network.is_lossy = (seed + nodes as u64) % 2 == 1;
            world.cut(|from, to| cut(a, b, from, to));
            assert_stays_frozen(&mut world);
            assert_goes_on_unharmed(&mut world);
        }
    }
}

#[test]
fn a_partition_that_heals_in_stages_evicts_nobody() {
    for (nodes, first, last) in [(3, 0, 1), (3, 1, 0), (5, 3, 4), (5, 0, 1), (10, 9, 0), (20, 18, 19)] {
        for by_pausing in [false, true] {
            let mut world = World::start(Setup::new(nodes, 1));
            let (first, last) = (world.members()[first], world.members()[last]);
            let fault = if by_pausing { World::pause } else { World::isolate };
            fault(&mut world, first);
            fault(&mut world, last);
            assert_stays_frozen(&mut world);
            world.heal(|from, to| from != last && to != last);
            world.resume(first);
            world.run(secs(3));
            world.resume(last);
            assert_goes_on_unharmed(&mut world);
        }
    }
}

#[test]
fn of_two_silent_members_the_one_that_stays_away_is_replaced() {
    let mut world = World::start(Setup::new(5, 2));
    let (dead, paused) = (world.members()[0], world.members()[1]);
    world.crash(dead);
    world.pause(paused);
    assert_stays_frozen(&mut world);
    let status = world.status(world.members()[2]);
    assert!(status.silent.len() == 2 && status.advice.unwrap().contains("frozen"));
    world.resume(paused);
    world.settle();
    assert_eq!(world.oracle.evicted, [dead]);
}

#[test]
fn member_that_stays_away_is_replaced_well_within_five_seconds_of_the_other_ones_return() {
    for (seed, (dead, paused, gap_ms)) in (0..).zip([(0, 1, 0), (1, 0, 1300), (3, 4, 0), (4, 1, 1300)]) {
        let mut world = World::start(Setup::new(5, seed));
        let (dead, paused) = (world.members()[dead], world.members()[paused]);
        world.crash(dead);
        world.run(ms(gap_ms));
        world.pause(paused);
        world.run(secs(4));
        world.resume(paused);
        world.run_until(ms(3900), |world| world.oracle.evicted == [dead]);
    }
}

#[test]
fn member_that_dies_in_a_freeze_is_replaced_well_within_five_seconds_of_its_end() {
    let mut world = World::start(Setup::new(5, 0));
    let (dead, paused) = (world.members()[4], [world.members()[1], world.members()[2]]);
    paused.into_iter().for_each(|node| world.pause(node));
    world.run(secs(3));
    world.crash(dead);
    world.run(secs(3));
    paused.into_iter().for_each(|node| world.resume(node));
    let wait = world.run_until(secs(10), |world| world.oracle.evicted == [dead]);
    assert!(wait < ms(3900), "the failover is late: it came after {wait:?}");
}

#[test]
fn a_crash_beside_a_cut_link_waits_for_the_link() {
    let mut world = World::start(Setup::new(40, 3));
    let (dead, a, b) = (world.members()[7], world.members()[30], world.members()[31]);
    world.cut(|from, to| (from, to) == (a, b));
    world.crash(dead);
    assert_stays_frozen(&mut world);
    assert_eq!(world.oracle.evicted, []);
    world.heal(|_, _| true);
    world.settle();
    assert_eq!(world.oracle.evicted, [dead]);
}

#[test]
fn a_second_loss_before_protection_is_back_freezes() {
    let mut world = World::start(Setup { seeding: secs(5)..secs(6), ..Setup::new(6, 4) });
    let (first, second) = (world.members()[1], world.members()[2]);
    world.crash(first);
    world.run(secs(3));
    assert!(world.status(second).state == State::Running && !world.status(second).protected);
    world.pause(second);
    assert_stays_frozen(&mut world);
    world.resume(second);
    world.settle();
    assert_eq!(world.oracle.evicted, [first]);
}

#[test]
fn nothing_is_survived_before_the_first_commit() {
    let mut world = World::boot(Setup::new(5, 5));
    world.isolate(world.members()[0]);
    assert_stays_frozen(&mut world);
    assert_goes_on_unharmed(&mut world);
}

#[test]
fn a_guest_without_protection_can_only_freeze() {
    let mut setup = Setup::new(4, 6);
    setup.shape.protect = false;
    let mut world = World::start(setup);
    let (asker, paused) = (world.members()[0], world.members()[3]);
    world.pause(paused);
    assert_stays_frozen(&mut world);
    world.resume(paused);
    world.run(ms(500));
    assert!(world.members().iter().all(|&node| !world.engine(node).is_frozen));
    assert_eq!(world.drain(asker, paused), Err(DrainRefused::Unprotected));
    let joiner = world.add_node();
    world.settle();
    assert_eq!(world.engine(joiner).departure, Some(Departure::Refused));
    assert_eq!(world.status(asker).leader, None);
}

/// Pauses the two oldest of four members, the leader among them, until the others have long been frozen.
fn pause_two_voters(world: &mut World) -> (NodeId, NodeId) {
    let (first, last) = (world.members()[0], world.members()[1]);
    world.pause(first);
    world.pause(last);
    assert_stays_frozen(world);
    (first, last)
}

#[test]
fn nobody_speaks_of_a_failover_while_a_freeze_ends() {
    for (seed, gap_ticks) in (0..).zip([0, 1, 2, 5, 10, 50, 100, 150]) {
        let mut world = World::start(Setup::new(4, seed));
        let (first, last) = pause_two_voters(&mut world);
        world.resume(first);
        for tick in 0..200 {
            if tick == gap_ticks {
                world.resume(last);
            }
            world.run(ms(20));
            assert!(world.members().iter().all(|&node| world.status(node).state != State::Recovering));
        }
        assert_goes_on_unharmed(&mut world);
    }
}

#[test]
fn old_message_from_the_last_node_back_does_not_cost_it_its_grace() {
    for seed in 0..12 {
        let mut world = World::start(Setup::new(4, seed));
        let late_link = (world.members()[1], world.members()[[0, 2, 3][seed as usize % 3]]);
        world.cut(|from, to| (from, to) == late_link);
        world.run(ms(250));
        let (first, last) = pause_two_voters(&mut world);
        world.resume(first);
        world.run(ms(500));
        world.heal(|_, _| true);
        world.run(ms(2500));
        world.resume(last);
        assert_goes_on_unharmed(&mut world);
    }
}
