//! Folders with little room for spilling. The oracle sees to it that every view fits.

use spanvm_membership::{Departure, DrainRefused, Shape};

use crate::world::{RAM_PAGES, Setup, World, secs};

/// Nodes that hold the guest and its parity with so many hundredths to spare, and have no room on disk.
fn cramped(nodes: usize, spare_percent: u32) -> World {
    let budget_pages = RAM_PAGES / (nodes as u32 - 1) * (100 + spare_percent) / 100;
    World::start(Setup { budget_pages, spill_pages: 0, ..Setup::new(nodes, 1) })
}

fn lose_last(world: &mut World) {
    world.crash(*world.members().last().unwrap());
    world.settle();
}

#[test]
fn parity_that_does_not_fit_is_left_unmade_until_there_is_room() {
    let mut world = cramped(4, 15);
    lose_last(&mut world);
    let status = world.status(world.members()[0]);
    assert!(!status.protected && status.lacks_room && status.advice.unwrap().contains("no room"));
    assert!(world.view().rooms().all(|(_, room)| room.file_pages == 0));

    world.members().into_iter().for_each(|node| world.set_spill_room(node, RAM_PAGES));
    world.run_until(secs(10), |world| world.status(world.members()[0]).protected);
    assert!(world.oracle.is_protected());
    lose_last(&mut world);
    assert_eq!(world.members().len(), 2);
}

#[test]
fn room_that_has_gone_since_the_start_is_not_counted_on() {
    let mut world = World::start(Setup::new(4, 1));
    world.members().into_iter().for_each(|node| world.set_spill_room(node, 0));
    world.run(secs(1));
    lose_last(&mut world);
    assert!(world.status(world.members()[0]).lacks_room);
}

fn roomy(nodes: usize) -> World {
    World::start(Setup { spill_pages: RAM_PAGES, ..Setup::new(nodes, 1) })
}

#[test]
fn room_that_goes_just_before_a_failover_costs_only_the_new_parity() {
    for hangs in [false, true] {
        let mut world = roomy(4);
        let short = world.members()[1];
        for node in [short, world.members()[2]] {
            if hangs { world.hang_folder(node, true) } else { world.fill_folder(node, 0) }
        }
        lose_last(&mut world);
        let status = world.status(short);
        assert!(!status.protected && status.lacks_room && !world.oracle.is_protected());
        assert!(status.history.iter().any(|news| news.contains("is full or hung")));

        world.hang_folder(short, false);
        world.set_spill_room(short, RAM_PAGES);
        world.run_until(secs(10), |world| world.status(short).protected);
        assert!(world.oracle.is_protected());
        lose_last(&mut world);
    }
}

#[test]
fn room_that_goes_just_before_a_move_leaves_the_guest_protected() {
    let mut world = roomy(8);
    let members = world.members();
    members.iter().for_each(|&node| world.fill_folder(node, 0));
    world.drain(members[0], members[1]).unwrap();
    world.run(secs(1));
    world.run_until(secs(30), |world| {
        assert!(world.oracle.is_protected());
        world.status(members[0]).draining.is_none()
    });
    assert!(!world.oracle.given_up.is_empty());
    lose_last(&mut world);
}

#[test]
fn disk_that_is_only_slow_is_waited_for_in_the_end() {
    let mut world = roomy(4);
    let slow = world.members()[1];
    // Or the other two would do without it.
    world.set_spill_room(world.members()[2], 0);
    world.run(secs(1));
    world.hang_folder(slow, true);
    world.crash(world.members()[3]);
    for view in [2, 3] {
        world.run_until(secs(10), |world| world.view().id.0 == view);
        world.hang_folder(slow, true);
        world.run(secs(5));
        world.hang_folder(slow, false);
    }
    world.settle();
    assert!(world.oracle.is_protected() && world.oracle.given_up.len() == 1);
}

#[test]
fn member_whose_slabs_have_no_parity_is_waited_for() {
    let mut world = cramped(4, 15);
    lose_last(&mut world);
    let paused = world.members()[2];
    world.pause(paused);
    world.run(secs(20));
    world.resume(paused);
    world.settle();
    assert_eq!(world.members().len(), 3);
}

#[test]
fn replacement_protects_the_guest_again_with_no_disk_at_all() {
    for (nodes, spare_percent) in [(3, 10), (4, 5), (4, 15), (5, 10), (7, 10), (10, 5)] {
        let mut world = cramped(nodes, spare_percent);
        for _ in 0..3 {
            lose_last(&mut world);
            world.add_node();
            world.settle();
            assert!(world.oracle.is_protected(), "{nodes} nodes with {spare_percent}% to spare");
        }
    }
}

#[test]
fn joiner_that_dies_while_it_is_given_the_missing_parity_is_survived() {
    let mut world = cramped(4, 15);
    lose_last(&mut world);
    world.setup.seeding = secs(3)..secs(4);
    let joiner = world.add_node();
    world.run_until(secs(5), |world| world.members().len() == 4);
    world.run(secs(1));
    world.crash(joiner);
    world.settle();
    assert_eq!(world.members().len(), 3);
}

#[test]
fn join_that_does_not_fit_at_once_is_made_in_batches() {
    let mut world = cramped(4, 8);
    let joiner = world.add_node();
    world.run_until(secs(60), |world| {
        assert!(world.oracle.is_protected());
        world.members().len() == 5 && !world.status(joiner).moving
    });
    let view = world.view();
    let share = view.homes.iter().filter(|&&home| home == joiner).count();
    assert!(view.id.0 > 3 && share > view.homes.len() / 10, "{share} slabs in view {}", view.id);
}

#[test]
fn drain_is_finished_in_batches_or_refused_at_once() {
    let (mut drained, mut refused) = (0, 0);
    for spare_percent in (34..70).step_by(2) {
        let mut world = cramped(5, spare_percent);
        let (leaver, asker) = (world.members()[1], world.members()[0]);
        match world.drain(asker, leaver) {
            Ok(()) => {
                world.run_until(secs(60), |world| world.engine(leaver).departure == Some(Departure::Drained));
                drained += usize::from(world.view().id.0 > 4);
            }
            Err(refusal) => refused += usize::from(refusal == DrainRefused::NoRoomToMove),
        }
    }
    assert!(drained > 0 && refused > 0, "{drained} were drained in batches, and {refused} refused");
}

#[test]
fn drain_is_called_off_when_the_room_for_its_move_goes() {
    let budget_pages = RAM_PAGES / 4 * 136 / 100;
    let mut world = World::start(Setup { budget_pages, seeding: secs(2)..secs(3), ..Setup::new(6, 1) });
    let (leaver, asker) = (world.members()[1], world.members()[0]);
    world.crash(world.members()[5]);
    world.run_until(secs(5), |world| world.status(asker).failovers == 1);
    world.drain(asker, leaver).unwrap();
    world.run_until(secs(1), |world| world.status(asker).draining.is_some());
    world.members().into_iter().for_each(|node| world.set_spill_room(node, 0));
    world.run(secs(2));
    world.settle();
    let status = world.status(asker);
    assert!(
        status.draining.is_none() && status.history.iter().any(|news| news.contains("no room for the move"))
    );
}

#[test]
fn as_many_nodes_as_the_guest_began_on_protect_it_again_whatever_batches_came_between() {
    for (nodes, spare_percent, victim) in
        (4..8).flat_map(|nodes| [(nodes, 8, 0), (nodes, 15, 1), (nodes, 10, 2)])
    {
        let mut world = cramped(nodes, spare_percent);
        lose_last(&mut world);
        (0..2).for_each(|_| _ = world.add_node());
        world.settle();
        world.crash(world.members()[victim]);
        world.settle();
        assert!(world.oracle.is_protected(), "{nodes} nodes with {spare_percent}% to spare");
    }
}

/// `spanvm plan` asks for 43.9 GiB in each folder, which a node reports as 40.
#[test]
fn largest_guest_is_protected_again_with_the_room_that_its_plan_asks_for() {
    let gib = |count: u32| count << 18;
    for victim in 0..10 {
        let (shape, budget_pages) = (Shape::new(384, gib(1536), 10, true), gib(184));
        let mut world =
            World::start(Setup { shape, budget_pages, spill_pages: gib(40), ..Setup::new(10, 1) });
        world.crash(world.members()[victim]);
        world.settle();
        assert!(world.oracle.is_protected() && world.view().id.0 == 2);
        world.add_node();
        world.settle();
        assert!(world.oracle.is_protected());
        assert!(world.view().rooms().all(|(_, room)| room.home_pages >= gib(152).into()));
    }
}

#[test]
fn one_full_or_hung_folder_among_three_costs_no_protection() {
    for hangs in [false, true] {
        let mut world = roomy(4);
        let short = world.members()[1];
        if hangs {
            world.hang_folder(short, true)
        } else {
            world.fill_folder(short, 0)
        }
        lose_last(&mut world);
        assert!(world.status(short).protected && world.oracle.is_protected());
        assert!(world.view().stripes.iter().all(|stripe| stripe.seeded || stripe.holder != short));
        lose_last(&mut world);
    }
}

#[test]
fn member_is_excused_only_if_the_rest_could_save_the_guest() {
    for (spill_pages, is_excused) in [(RAM_PAGES / 4, false), (2 * RAM_PAGES, true)] {
        let mut world = World::start(Setup { spill_pages, ..Setup::new(3, 1) });
        let node = world.members()[1];
        world.nodes.get_mut(&node).unwrap().membership.ask_to_be_excused();
        world.run(secs(1));
        assert_eq!(world.status(node).excused, is_excused.then_some(node));
    }
}

#[test]
fn one_damaged_member_is_excused_even_if_the_rest_could_not_save_the_guest() {
    let mut world = World::start(Setup { spill_pages: RAM_PAGES / 4, ..Setup::new(3, 1) });
    world.nodes.values_mut().for_each(|node| node.membership.ask_to_be_excused_for_damage());
    world.run(secs(1));
    let excused = world.members().into_iter().filter(|&node| world.status(node).excused == Some(node));
    assert_eq!(excused.count(), 1);
}
