//! Commits, and the loss of one member.

use std::hash::Hasher;
use std::time::Duration;

use rand::Rng;
use spanvm_membership::{Departure, State};
use spanvm_units::NodeId;

use crate::world::{RAM_PAGES, Setup, World, ms, secs};

/// Runs until every member but the victim runs in a view without it.
pub fn await_failover(world: &mut World, victim: NodeId) -> Duration {
    world.run_until(secs(20), |world| {
        let runs = |node| world.engine(node).view == Some(world.view()) && !world.engine(node).is_frozen;
        world.view().member(victim).is_none() && world.members().into_iter().all(runs)
    })
}

#[test]
fn any_member_is_replaced_within_two_and_a_half_seconds() {
    let faults: [fn(&mut World, NodeId); 3] = [World::crash, World::pause, World::isolate];
    let mut pauses = Vec::new();
    for nodes in [3, 4, 5, 10, 16] {
        for (seed, rank) in (0..3 * nodes).map(|n| (n as u64, n / 3)) {
            let mut world = World::start(Setup::new(nodes, seed));
            let victim = world.members()[rank];
            faults[seed as usize % 3](&mut world, victim);
            pauses.push(await_failover(&mut world, victim));
            world.crash(victim);
            world.settle();
            assert_eq!(world.oracle.evicted, [victim]);
        }
    }
    pauses.sort_unstable();
    println!("{} failovers: median {:?}, worst {:?}", pauses.len(), pauses[pauses.len() / 2], pauses.last());
    assert!(pauses.iter().all(|&pause| pause <= ms(2500)));
}

#[test]
fn a_large_cluster_loses_its_leader_quickly_on_modest_traffic() {
    for nodes in [64, 256] {
        let budget_pages = 1 << 14;
        let mut world =
            World::start(Setup { budget_pages, epoch_length: secs(1000), ..Setup::new(nodes, 1) });
        let before = world.messages;
        world.run(secs(10));
        let rate = (world.messages - before) / 10 / nodes as u64;
        let leader = world.members()[0];
        assert_eq!(world.status(leader).leader, Some(leader));
        world.crash(leader);
        let pause = await_failover(&mut world, leader);
        println!("{nodes} nodes: {rate} messages per node and second, failover in {pause:?}");
        assert!(rate < 130 && pause <= ms(2500));
        // Nobody sees the new work until it commits.
        let has_committed = |world: &World| world.oracle.commits.last().unwrap().0 == world.view().id;
        world.run_until(ms(2500) - pause, has_committed);
        world.settle();
        assert_eq!((&world.oracle.evicted[..], world.members().len()), (&[leader][..], nodes - 1));
    }
}

#[test]
fn losses_one_after_another_are_survived_down_to_two_members() {
    let mut world = World::start(Setup::new(8, 2));
    for (left, voters) in [(7, 5), (6, 5), (5, 5), (4, 3), (3, 3), (2, 2)] {
        let leader = world.status(world.members()[0]).leader.unwrap();
        world.crash(leader);
        assert!(await_failover(&mut world, leader) <= ms(2500));
        world.settle();
        assert_eq!((world.members().len(), world.status(world.members()[0]).voters.len()), (left, voters));
    }
    let status = world.status(world.members()[0]);
    assert!(!status.protected && status.failovers == 6 && status.advice.unwrap().contains("Add a node"));
}

#[test]
fn paused_node_is_told_that_it_was_dropped_and_blames_nobody() {
    for (rank, is_lossy) in [(0, false), (0, true), (3, false), (3, true)] {
        let mut world = World::start(Setup::new(4, 3));
        let victim = world.members()[rank];
        world.network.is_lossy = is_lossy;
        world.pause(victim);
        world.isolate(victim);
        world.run(secs(60));
        world.resume(victim);
        world.run(ms(40));
        assert!(world.engine(victim).is_frozen && world.status(victim).silent.is_empty());
        world.heal(|_, _| true);
        world.run(secs(1));
        assert_eq!(world.engine(victim).departure, Some(Departure::Evicted));
        assert_eq!(world.status(victim).state, State::Stopped);
        assert!(world.members().iter().all(|&node| !world.engine(node).lanes.contains(&victim)));
        assert_eq!(world.oracle.evicted, [victim]);
    }
}

#[test]
fn heartbeats_that_are_a_second_late_trouble_nobody() {
    for nodes in [3, 10, 24] {
        let mut world = World::start(Setup::new(nodes, 4));
        for _ in 0..5 {
            world.setup.delay = ms(1000)..ms(1001);
            world.run(secs(6));
            world.setup.delay = ms(1)..ms(3);
            world.run(secs(3));
        }
        assert!(world.members().iter().all(|&node| world.engine(node).freezes == 0));
    }
}

#[test]
fn a_leader_is_replaced_even_on_links_that_take_a_second() {
    let mut world = World::start(Setup::new(5, 5));
    world.setup.delay = ms(900)..ms(1000);
    let leader = world.members()[0];
    world.crash(leader);
    world.run_until(secs(60), |world| world.oracle.evicted == [leader]);
}

#[test]
fn nodes_that_take_turns_on_a_few_cores_evict_nobody() {
    let mut world = World::start(Setup { budget_pages: 1 << 14, epoch_length: secs(2), ..Setup::new(64, 6) });
    let mut queue = world.members();
    queue.iter().for_each(|&node| world.pause(node));
    for _ in 0..600 {
        // Four run at a time, for 60 ms, and so wait for about a second.
        queue[..4].iter().for_each(|&node| world.resume(node));
        world.run(ms(60));
        queue[..4].iter().for_each(|&node| world.pause(node));
        queue.rotate_left(4);
        queue.swap(60, world.rng.random_range(52..64));
    }
    queue.iter().for_each(|&node| world.resume(node));
    world.settle();
    assert_eq!(world.oracle.evicted, []);
}

#[test]
fn commits_wait_for_no_tick_and_the_log_stays_short() {
    let delay = Duration::from_micros(100)..Duration::from_micros(101);
    let mut world = World::start(Setup { delay, epoch_length: Duration::ZERO, ..Setup::new(7, 7) });
    let before = world.oracle.commits.len();
    world.run(secs(1));
    // A marker, the report, the append, its answer and the commit: five hops, with two epochs in flight.
    assert!(world.oracle.commits.len() - before >= 3900, "{}", world.oracle.commits.len() - before);
    assert!(world.members().iter().all(|&node| world.status(node).log_entries < 10));
}

#[test]
fn a_seed_replays_exactly() {
    let trace = |seed| {
        let mut world = World::start(Setup::new(7, seed));
        world.crash(world.members()[0]);
        world.add_node();
        world.settle();
        world.trace.finish()
    };
    assert_eq!(trace(8), trace(8));
    assert_ne!(trace(8), trace(9));
}

#[test]
fn a_loss_at_the_instant_that_protection_is_back_is_survived() {
    for seed in 0..240 {
        let (nodes, delay, seeding) = (3 + seed as usize % 2, ms(1)..ms(150), ms(0)..ms(1));
        let mut world =
            World::start(Setup { delay, seeding, epoch_length: ms(0), ..Setup::new(nodes, seed) });
        let first = world.members()[0];
        world.crash(first);
        await_failover(&mut world, first);
        if nodes == 3 {
            world.add_node();
        }
        world.run_until(secs(20), |world| world.members().iter().any(|&node| world.status(node).protected));
        let second = world.members()[seed as usize / 2 % 3];
        world.isolate(second);
        await_failover(&mut world, second);
    }
}

#[test]
fn replica_is_passed_on_until_a_disk_takes_it() {
    for (seed, nodes) in (0..40).zip([3, 4, 5, 8].into_iter().cycle()) {
        let mut world = World::start(Setup::new(nodes, seed));
        let members = world.members();
        // Only the last member's disk is left to take it, or with three members none.
        members[2..3.max(nodes - 1)].iter().for_each(|&node| world.set_disk(node, true));
        let victim = members[seed as usize / 4 % 2];
        world.crash(victim);
        await_failover(&mut world, victim);
        let taker = if nodes == 3 { world.add_node() } else { members[nodes - 1] };
        world.settle();
        assert!(world.view().replicas.iter().any(|replica| replica.node == taker));

        let victim = world.view().devices;
        world.crash(victim);
        await_failover(&mut world, victim);
    }
}

#[test]
fn drain_of_the_leader_does_not_delay_the_failover_of_its_successor() {
    for (seed, (nodes, gap_ms)) in (0..).zip([(4, 0), (4, 1300), (5, 0), (5, 700), (5, 1300), (8, 1500)]) {
        let mut world = World::start(Setup { budget_pages: RAM_PAGES, ..Setup::new(nodes, seed) });
        let (leader, dead) = (world.members()[0], world.members()[1]);
        world.crash(dead);
        world.run(ms(gap_ms));
        world.drain(leader, leader).unwrap();
        world.run_until(ms(2200 - gap_ms), |world| world.oracle.evicted == [dead]);
        world.settle();
    }
}
