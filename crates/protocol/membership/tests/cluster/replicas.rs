//! Who keeps the disks, when disks are full or hang.

use spanvm_membership::{DrainRefused, Gate, Shape, Suspension, SuspensionStep, first_view, place_replicas};
use spanvm_units::{NodeId, Replica};

use crate::world::{RAM_PAGES, Setup, World, secs};

fn settled(nodes: usize, seed: u64) -> (World, Vec<NodeId>) {
    let mut world = World::start(Setup { budget_pages: RAM_PAGES, ..Setup::new(nodes, seed) });
    world.settle();
    let members = world.members();
    (world, members)
}

/// The members that have sealed copies, oldest first.
fn copies(world: &World) -> Vec<NodeId> {
    let mut members = world.members();
    let replicas = world.status(members[0]).replicas;
    members.retain(|&node| replicas.contains(&Replica { node, seeded: true }));
    members
}

#[test]
fn bad_disk_costs_its_replica_and_neither_a_member_nor_protection() {
    for seed in 0..12 {
        let (mut world, mut members) = settled(4, seed);
        assert_eq!(copies(&world), members[..3]);
        let bad = members.remove(seed as usize % 3);
        world.set_disk(bad, true);
        world.run_until(secs(10), |world| {
            assert!(world.status(bad).protected);
            copies(world) == members
        });
        assert!(world.members().len() == 4 && world.view().devices != bad);
    }
}

#[test]
fn bad_copy_beside_the_devices_is_given_up_during_a_repair_and_they_move_after_it() {
    for seed in 0..8 {
        let setup = Setup { budget_pages: RAM_PAGES, seeding: secs(20)..secs(21), ..Setup::new(4, seed) };
        let mut world = World::start(setup);
        world.settle();
        let members = world.members();
        world.crash(members[3]);
        world.run_until(secs(5), |world| world.members().len() == 3);
        let view = world.view().id;
        world.set_disk(members[0], true);
        world.run_until(secs(1), |world| copies(world) == members[1..3]);
        world.set_disk(members[0], seed % 2 == 0);
        assert_eq!((world.view().id, world.view().devices), (view, members[0]));
        world.run_until(secs(22), |world| world.view().devices == members[1]);
    }
}

#[test]
fn copy_on_a_bad_disk_stays_until_two_others_are_whole() {
    for (is_in_turn, kept) in [(true, 2), (false, 3)] {
        let (mut world, members) = settled(3, 0);
        world.set_disk(members[2], true);
        if is_in_turn {
            world.run_until(secs(1), |world| copies(world).len() == 2);
        }
        world.set_disk(members[1], true);
        world.run(secs(10));
        assert!(copies(&world).len() == kept && !world.status(members[0]).protected);
        let joiner = world.add_node();
        world.run_until(secs(20), |world| copies(world) == [members[0], joiner]);
        world.set_disk(members[1], false);
        world.run_until(secs(10), |world| copies(world).len() == 3);
    }
}

#[test]
fn member_is_evicted_while_a_replica_is_still_being_filled() {
    for seed in 0..6 {
        let (mut world, members) = settled(5, seed);
        world.slow_fills_down(secs(3600));
        for victim in [members[seed as usize % 3], members[(seed as usize + 1) % 3]] {
            world.crash(victim);
            world.run_until(secs(5), |world| world.view().member(victim).is_none());
            world.run(secs(10));
        }
        let advice = world.status(members[4]).advice.unwrap();
        assert!(copies(&world).len() == 1 && advice.contains("Disk writes wait"), "{advice}");
    }
}

#[test]
fn output_waits_while_a_loss_and_a_bad_disk_leave_one_good_copy() {
    for seed in 0..6 {
        let (mut world, members) = settled(5, seed);
        let (lost, bad, other) = (members[seed as usize % 3], members[(seed as usize + 1) % 3], members[4]);
        let gate = |world: &World| world.nodes[&other].membership.gate();
        world.slow_fills_down(secs(30));
        world.crash(lost);
        world.run_until(secs(5), |world| world.view().member(lost).is_none());
        world.set_disk(bad, true);
        world.run(secs(15));
        assert_eq!((world.status(other).survives, gate(&world)), (0, Gate::AwaitsReplica));
        world.run_until(secs(90), |world| gate(world) == Gate::Open);
        assert_eq!(world.status(other).survives, 1);
    }
}

#[test]
fn output_waits_for_a_copy_that_no_disk_can_take_until_one_is_mended() {
    let (mut world, members) = settled(4, 0);
    let state =
        |world: &World| (world.status(members[0]).survives, world.nodes[&members[0]].membership.gate());
    members[1..].iter().for_each(|&node| world.set_disk(node, true));
    world.run(secs(20));
    assert_eq!(state(&world), (0, Gate::AwaitsDisk));
    world.set_disk(members[1], false);
    world.run_until(secs(90), |world| state(world) == (1, Gate::Open));
}

#[test]
fn drain_passes_a_replica_on_past_a_full_disk() {
    for seed in 0..6 {
        let (mut world, members) = settled(5, seed);
        let leaver = members[seed as usize % 3];
        world.set_disk(members[3], true);
        world.drain(members[4], leaver).unwrap();
        world.run_until(secs(30), |world| world.view().member(leaver).is_none());
        assert!(copies(&world).len() == 3 && !copies(&world).contains(&members[3]));
    }
}

#[test]
fn drain_is_called_off_when_too_few_disks_can_take_a_replica() {
    let (mut world, members) = settled(4, 0);
    members[2..].iter().for_each(|&node| world.set_disk(node, true));
    world.drain(members[0], members[1]).unwrap();
    let is_called_off = |line: &String| line.contains("called off") && line.contains("good disk");
    world.run_until(secs(30), |world| world.status(members[0]).history.iter().any(is_called_off));
    world.settle();
    assert_eq!(world.drain(members[0], members[1]), Err(DrainRefused::NoDisk));
    assert_eq!(copies(&world), members[..2]);
}

#[test]
fn third_copy_that_nobody_can_take_holds_up_no_join_drain_or_suspension() {
    let (mut world, members) = settled(4, 0);
    members[2..].iter().for_each(|&node| world.set_disk(node, true));
    let joiner = world.add_node();
    world.set_disk(joiner, true);
    world.run_until(secs(30), |world| world.view().member(joiner).is_some());
    world.settle();
    world.drain(members[0], members[2]).unwrap();
    world.run_until(secs(30), |world| world.view().member(members[2]).is_none());
    world.settle();
    let view = world.view().id;
    world.nodes.get_mut(&members[0]).unwrap().membership.request_suspension(view, SuspensionStep::Ask);
    world.run_until(secs(10), |world| matches!(world.status(members[0]).suspension, Suspension::Saving(_)));
}

#[test]
fn first_replicas_go_to_founders_with_room() {
    let founders = settled(5, 0).0.view().members.clone();
    let mut view = first_view(Shape::new(4, 4096, 5, true), founders.clone()).unwrap();
    for (roomy, expected) in [(&[1, 3, 4][..], &[1, 3, 4][..]), (&[2, 4], &[2, 4]), (&[3], &[3, 0])] {
        place_replicas(&mut view, |node| roomy.iter().any(|&rank| founders[rank].id == node));
        assert!(view.replicas.iter().map(|it| it.node).eq(expected.iter().map(|&rank| founders[rank].id)));
        view.check().unwrap();
    }
}

#[test]
fn failover_passes_over_disks_in_doubt_which_costs_neither_a_view_nor_a_copy() {
    // Who is lost, whose disks are in doubt, who then has the devices, and who the copies.
    let cases = [
        (0, &[][..], 1, [1, 2, 3]),
        (0, &[1], 2, [1, 2, 3]),
        (0, &[1, 3], 2, [1, 2, 4]),
        (1, &[0], 2, [0, 2, 3]),
        (4, &[0, 1], 2, [0, 1, 2]),
        (0, &[1, 2, 3, 4], 1, [1, 2, 3]),
    ];
    for (seed, (lost, doubtful, devices, keepers)) in (0..).zip(cases) {
        let (mut world, members) = settled(5, seed);
        let before = world.view().id;
        doubtful.iter().for_each(|&rank: &usize| world.slow_disk_down(members[rank]));
        world.crash(members[lost]);
        world.run(secs(20));
        assert_eq!((world.view().id, world.view().devices), (before.next(), members[devices]), "case {seed}");
        assert_eq!(copies(&world), keepers.map(|rank| members[rank]), "case {seed}");
    }
}

#[test]
fn copy_that_lags_behind_two_others_is_given_up() {
    for (nodes, rank) in [(3, 0), (3, 2), (5, 0), (5, 1), (30, 2)] {
        let (mut world, members) = settled(nodes, 0);
        world.stop_disk(members[rank], true);
        world.run_until(secs(4), |world| !copies(world).contains(&members[rank]));
        assert_eq!(world.members(), members);
    }
}

#[test]
fn disks_that_stop_together_and_go_on_in_turn_keep_their_copies() {
    for stopped in [&[0, 1][..], &[2, 1], &[0, 1, 2], &[2, 1, 0]] {
        let (mut world, members) = settled(5, 0);
        let before = world.view().id;
        stopped.iter().for_each(|&rank| world.stop_disk(members[rank], true));
        world.run(secs(6));
        for &rank in stopped {
            assert_eq!(world.status(members[4]).bad_disks, []);
            world.stop_disk(members[rank], false);
            world.run(secs(1));
        }
        assert_eq!((world.view().id, &copies(&world)[..]), (before, &members[..3]));
    }
}
