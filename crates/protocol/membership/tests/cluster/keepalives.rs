//! Members that are overdue before they are silent.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use spanvm_units::NodeId;

use crate::failover::await_failover;
use crate::world::{Setup, World, ms, secs};

/// A cluster whose nodes have learned each other's usual gaps.
fn start(setup: Setup) -> World {
    let mut world = World::start(setup.with_keepalives());
    world.run(secs(4));
    world
}

fn pause_for(world: &mut World, node: NodeId, span: Duration) {
    world.pause(node);
    world.run(span);
    world.resume(node);
}

#[track_caller]
fn assert_untroubled(world: &mut World) {
    world.run(secs(5));
    assert_eq!(world.oracle.evicted, []);
    assert!(world.members().iter().all(|&node| world.engine(node).freezes == 0));
}

#[test]
fn any_member_is_replaced_well_within_a_second() {
    let faults: [fn(&mut World, NodeId); 3] = [World::crash, World::pause, World::isolate];
    for (nodes, longest) in [(3, ms(600)), (4, ms(600)), (5, ms(600)), (10, ms(600)), (16, ms(850))] {
        for (seed, rank) in (0..3 * nodes).map(|n| (n as u64, n / 3)) {
            let mut world = start(Setup::new(nodes, seed));
            let victim = world.members()[rank];
            faults[seed as usize % 3](&mut world, victim);
            let pause = await_failover(&mut world, victim);
            assert!(pause <= longest, "{nodes} nodes, rank {rank}: {pause:?}");
            assert!(world.members().iter().all(|&node| world.engine(node).freezes == 1));
            world.crash(victim);
            world.settle();
            assert_eq!(world.oracle.evicted, [victim]);
        }
    }
}

#[test]
fn short_cut_of_anything_but_one_whole_node_troubles_nobody() {
    type Cut = fn(NodeId, NodeId, NodeId, NodeId) -> bool;
    let cuts: [Cut; 6] = [
        |a, b, from, to| (from, to) == (a, b),
        |a, b, from, to| (from, to) == (a, b) || (from, to) == (b, a),
        |a, _, _, to| to == a,
        |a, b, from, to| [a, b].contains(&from) || [a, b].contains(&to),
        |a, b, from, to| (from == a && to != b) || (to == a && from != b),
        |_, _, _, _| true,
    ];
    for (nodes, a, b) in [(3, 0, 1), (3, 2, 0), (5, 0, 4), (10, 8, 9), (10, 1, 0), (20, 17, 18)] {
        for (seed, cut) in (0..).zip(cuts) {
            let mut world = start(Setup::new(nodes, seed));
            let (a, b) = (world.members()[a], world.members()[b]);
            world.cut(|from, to| cut(a, b, from, to));
            world.run(ms(1200));
            world.heal(|_, _| true);
            assert_untroubled(&mut world);
        }
    }
}

#[test]
fn short_pause_of_two_nodes_or_of_all_troubles_nobody() {
    for (seed, (nodes, paused)) in (0..).zip([(3, 2), (3, 3), (5, 2), (5, 4), (5, 5), (12, 2)]) {
        let mut world = start(Setup::new(nodes, seed));
        let members = world.members();
        members[..paused].iter().for_each(|&node| world.pause(node));
        world.run(ms(700));
        members[1..paused].iter().for_each(|&node| world.resume(node));
        world.run(ms(500));
        world.resume(members[0]);
        assert_untroubled(&mut world);
    }
}

#[test]
fn one_long_gap_makes_all_patient_for_ten_minutes_or_more() {
    let mut world = start(Setup { epoch_length: secs(10), ..Setup::new(4, 1) });
    let (first, second) = (world.members()[1], world.members()[2]);
    pause_for(&mut world, first, ms(300));
    world.run(secs(560));
    pause_for(&mut world, second, ms(1200));
    assert_untroubled(&mut world);
    world.run(secs(1300));
    world.crash(second);
    assert!(await_failover(&mut world, second) <= ms(600));
}

#[test]
fn hour_of_load_that_comes_and_goes_troubles_nobody() {
    let mut world = start(Setup { epoch_length: secs(10), ..Setup::new(5, 2) });
    while world.now < secs(3600) {
        let worst_ms = 40 + 1200 * (900 - (world.now.as_secs() % 1800).abs_diff(900)) / 900;
        let node = *world.members().choose(&mut world.rng).unwrap();
        let span = ms(world.rng.random_range(0..worst_ms));
        pause_for(&mut world, node, span);
        world.run(secs(1));
    }
    assert_untroubled(&mut world);
}

#[test]
fn nobody_is_given_up_on_early_while_a_disk_is_bad() {
    let mut world = start(Setup::new(5, 3));
    let (bad, paused) = (world.view().replicas[1].node, world.members()[4]);
    world.set_disk(bad, true);
    world.run(secs(10));
    assert!(world.status(paused).protected);
    pause_for(&mut world, paused, ms(1200));
    assert_untroubled(&mut world);
}

#[test]
fn nobody_is_given_up_on_early_if_that_would_leave_the_guest_unprotected() {
    let mut world = World::start(Setup { has_keepalives: true, ..Setup::new(5, 4) });
    world.run(secs(10));
    let paused = world.members()[4];
    pause_for(&mut world, paused, ms(1200));
    assert_untroubled(&mut world);
}
