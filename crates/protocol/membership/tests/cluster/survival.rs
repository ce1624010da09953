//! A guest with two parities survives as many losses as its status says, and only a fault or a drain lowers that number.

use rand::Rng;
use rand::seq::IndexedRandom;
use spanvm_membership::{Shape, State, Warrant};
use spanvm_units::{Medium, NodeId, Tolerance};

use crate::world::{RAM_PAGES, Setup, World, ms, secs};

/// Nodes that keep the second parity in their folders.
fn two_parities(nodes: usize, seed: u64) -> World {
    let setup = Setup::new(nodes, seed);
    let shape = Shape { tolerance: Tolerance::two_losses(Medium::Disk), allows_hub: false, ..setup.shape };
    let budget_pages = setup.budget_pages / 4 * (4 + seed as u32 % 3);
    let world = World::start(Setup { shape, budget_pages, spill_pages: RAM_PAGES, ..setup });
    assert_eq!(survives(&world), 2);
    world
}

/// What the member says that knows the least.
fn survives(world: &World) -> usize {
    let statuses = world.members().into_iter().map(|node| world.status(node));
    statuses.map(|it| if it.view == world.view().id { it.survives } else { 0 }).min().unwrap()
}

fn join(world: &mut World, spill_pages: u32) -> NodeId {
    world.setup.spill_pages = spill_pages;
    let joiner = world.add_node();
    world.set_spill_room(joiner, spill_pages);
    world.setup.spill_pages = RAM_PAGES;
    joiner
}

fn run_surviving(world: &mut World, losses: usize, seconds: u64) {
    let (end, witness) = (world.now + secs(seconds), world.members()[0]);
    world.run_until(secs(seconds + 1), |world| {
        assert!(world.status(witness).survives >= losses, "{:#?}", world.status(witness));
        world.now >= end
    });
}

/// Declares dead members gone, until the guest runs without them. The survivor of a pair gets a warrant and a new node.
fn evict(world: &mut World, dead: &[NodeId]) {
    let runs = |world: &World| {
        world.members().iter().all(|it| !dead.contains(it) && world.status(*it).state == State::Running)
    };
    for _ in 0..200 {
        if runs(world) {
            return;
        }
        let mut needs_node = false;
        for (&id, node) in &mut world.nodes {
            dead.iter().for_each(|&it| node.membership.declare_gone(it));
            let status = node.membership.status();
            if let Some(gone) = status.outlivable {
                node.membership.go_on_alone(Warrant::after(None, id, gone, status.epoch).unwrap());
                needs_node = true;
            }
        }
        if needs_node {
            join(world, RAM_PAGES);
        }
        world.run(ms(100));
    }
    world.run_until(secs(1), runs);
}

#[test]
fn drain_that_is_asked_for_after_two_deaths_costs_no_majority() {
    for (seed, delay) in (0..10).flat_map(|seed| [(seed, ms(0)), (seed, secs(4))]) {
        let mut world = two_parities(5, 3 * seed + 1);
        let mut members = world.members();
        members.rotate_left(seed as usize % 5);
        members.swap(1, 1 + seed as usize / 5);
        members[..2].iter().for_each(|&node| world.crash(node));
        world.run(delay);
        world.drain(members[2], members[2]).unwrap();
        world.run(secs(4));
        evict(&mut world, &members[..2]);
    }
}

#[test]
fn loss_and_join_keep_the_last_parity_however_little_room_there_is() {
    for percent in (0..30).step_by(2) {
        let mut world = two_parities(6, 0);
        let members = world.members();
        members.iter().for_each(|&node| world.set_spill_room(node, RAM_PAGES / 100 * percent));
        run_surviving(&mut world, 2, 1);
        world.crash(members[5]);
        evict(&mut world, &members[5..]);
        run_surviving(&mut world, 1, 5);
        let joiner = join(&mut world, 0);
        run_surviving(&mut world, 1, 20);
        assert!(world.members().contains(&joiner) && !world.status(joiner).moving);
    }
}

#[test]
fn joiners_with_no_room_in_their_folders_take_slabs_and_cost_no_parity() {
    let mut world = two_parities(6, 1);
    for _ in 0..2 {
        let joiner = join(&mut world, 0);
        run_surviving(&mut world, 2, 20);
        assert!(world.view().homes.contains(&joiner));
    }
}

#[test]
fn joiner_with_little_memory_costs_no_parity() {
    let mut world = World::start(Setup::new(6, 1).with_keepalives());
    world.setup.budget_pages = RAM_PAGES / 7;
    let joiner = world.add_node();
    run_surviving(&mut world, 2, 20);
    assert!(world.members().contains(&joiner));
}

#[test]
fn second_parity_leaves_a_dead_disk() {
    let mut world = two_parities(7, 1);
    let node = world.members()[4];
    world.set_spill_room(node, 0);
    assert!(world.nodes.get_mut(&node).unwrap().membership.report_lost_parity());
    world.run_until(secs(1), |world| survives(world) == 1);
    world.run_until(secs(20), |world| survives(world) == 2);
}

#[test]
fn as_many_nodes_as_the_status_says_can_die_at_any_moment() {
    let mut deaths = [0; 3];
    for seed in 0..24 {
        println!("seed {seed}");
        let mut world = two_parities(5 + seed as usize % 4, seed);
        for _ in 0..25 {
            let members = world.members();
            let node = *members.choose(&mut world.rng).unwrap();
            let room =
                *[0, RAM_PAGES / 8, RAM_PAGES / 4, RAM_PAGES, RAM_PAGES].choose(&mut world.rng).unwrap();
            match world.rng.random_range(0..8) {
                0 => world.set_spill_room(node, room),
                1 => world.fill_folder(node, room),
                2 => _ = world.drain(node, node),
                3..6 if members.len() < 9 => _ = join(&mut world, room),
                _ => {
                    // The commit that ends a step of a drain may be on its way, and that may lower the number.
                    let may_fall = members
                        .iter()
                        .any(|&it| world.engine(it).is_quiescing && world.status(it).draining.is_some());
                    let count = survives(&world).min(if may_fall { 1 } else { 2 });
                    let dead = Vec::from_iter(members.choose_multiple(&mut world.rng, count).copied());
                    dead.iter().for_each(|&it| world.crash(it));
                    evict(&mut world, &dead);
                    deaths[count] += 1;
                }
            }
            let span = world.rng.random_range(ms(0)..secs(3));
            world.run(span);
        }
        world.run_until(secs(120), |world| world.members().iter().all(|&it| !world.status(it).moving));
    }
    assert!(deaths[1] > 10 && deaths[2] > 10, "{deaths:?}");
}

#[test]
fn full_disk_keeps_its_replica_while_the_nodes_of_the_other_two_are_dead() {
    let mut world = two_parities(5, 0);
    let status = world.status(world.members()[0]);
    let leader = status.leader.unwrap();
    let dead = Vec::from_iter(status.replicas.iter().map(|it| it.node).filter(|&node| node != leader));
    assert_eq!(dead.len(), 2);
    dead.iter().for_each(|&node| world.crash(node));
    world.set_disk(leader, true);
    world.run_until(secs(5), |world| world.status(leader).bad_disks == [leader]);
    evict(&mut world, &dead);
}
