//! Joins and drains. The oracle sees to it that each planned view keeps the guest protected.

use spanvm_membership::{Departure, DrainRefused, View, hub_of, numa_ranges};
use spanvm_units::NodeId;

use crate::world::{RAM_PAGES, Setup, World, ms, secs};

#[track_caller]
fn assert_even(view: &View) {
    let has_slabs = |node: &NodeId| view.homes.contains(node);
    let all: Vec<NodeId> = view.members.iter().map(|member| member.id).collect();
    let storage_nodes: Vec<NodeId> = all.iter().copied().filter(has_slabs).collect();
    let fresh = spanvm_membership::first_view(view.shape, view.members.clone());
    let has_hub = fresh.is_ok_and(|fresh| all.iter().any(|node| !fresh.homes.contains(node)));
    assert_eq!(
        all.len() - storage_nodes.len(),
        has_hub.into(),
        "only where a new cluster would have a hub is one without slabs"
    );
    assert!(view.stripes.iter().all(|stripe| has_slabs(&stripe.holder)), "the hub holds parity");
    for (places, nodes) in [(&view.homes, storage_nodes), (&view.hosts, all)] {
        let counts = || nodes.iter().map(|&node| places.iter().filter(|&&n| n == node).count());
        assert!(counts().max().unwrap() - counts().min().unwrap() <= 1, "{:?}", counts().collect::<Vec<_>>());
    }
    let covered: usize = view.stripes.iter().map(|stripe| stripe.slabs.len()).sum();
    assert_eq!(covered, view.homes.len(), "stripes are left over from a move");
}

#[track_caller]
fn assert_replaced(first: &View, now: &View, old: NodeId, new: NodeId) {
    let renamed =
        |places: &[NodeId]| places.iter().map(|&n| if n == old { new } else { n }).collect::<Vec<_>>();
    assert_eq!((&now.homes, &now.hosts), (&renamed(&first.homes), &renamed(&first.hosts)));
    let least_spare = |view: &View| view.members.iter().map(|m| view.spare_pages(m.id)).min().unwrap();
    assert!(least_spare(now) >= least_spare(first) * 3 / 4, "{} of {}", least_spare(now), least_spare(first));
}

#[test]
fn a_replacement_gets_the_lost_nodes_numa_range_and_the_next_loss_is_survived() {
    for (nodes, budget_pages) in
        [(3, RAM_PAGES * 5 / 8), (3, 2 * RAM_PAGES), (4, RAM_PAGES), (10, RAM_PAGES / 8)]
    {
        let mut world = World::start(Setup { budget_pages, ..Setup::new(nodes, 1) });
        for round in 0..2 * nodes {
            let (before, victim) = (world.view(), world.members()[round % 3]);
            world.crash(victim);
            if round % 2 == 0 {
                world.settle();
            }
            let joiner = world.add_node();
            world.settle();
            assert_replaced(&before, &world.view(), victim, joiner);
            assert_even(&world.view());
            assert!(world.view().id.0 - before.id.0 <= 5);
            assert_eq!(world.oracle.evicted.len(), round + 1);
        }
    }
}

#[test]
fn a_hub_keeps_its_whole_cache_while_another_node_is_lost_and_replaced() {
    let mut world = World::start(Setup { budget_pages: RAM_PAGES / 8 + RAM_PAGES / 28, ..Setup::new(10, 1) });
    let (first, victim) = (world.view(), world.members()[5]);
    let hub = hub_of(&first).expect("memory is short");
    let has_nothing =
        |view: &View| hub_of(view) == Some(hub) && view.spare_pages(hub) == first.spare_pages(hub);
    world.crash(victim);
    world.settle();
    assert!(has_nothing(&world.view()) && world.view().members.len() == 9);
    let joiner = world.add_node();
    world.settle();
    assert!(has_nothing(&world.view()));
    // The hub's own range is nobody's, so it may be dealt out differently.
    let (hubs_slabs, mut expected) =
        (numa_ranges(&first)[1].pages.start / first.shape.slab_pages, (*first).clone());
    expected.homes.splice(..hubs_slabs as usize, world.view().homes[..hubs_slabs as usize].to_vec());
    assert_replaced(&expected, &world.view(), victim, joiner);
    assert_even(&world.view());
    assert_eq!(world.view().id.0 - first.id.0, 3, "each view empties the cache");
}

#[test]
fn a_hub_that_inherits_a_slab_gets_a_stripe_for_it() {
    for victim in 1..6 {
        let mut world = World::start(Setup {
            budget_pages: RAM_PAGES / 4,
            seeding: secs(5)..secs(6),
            ..Setup::new(7, 1)
        });
        assert!(hub_of(&world.view()).is_some());
        // Six are too few to spare a hub, so it takes parity. With two more on their way, it is a hub again.
        world.crash(world.members()[6]);
        world.settle();
        (0..2).for_each(|_| _ = world.add_node());
        world.run_until(secs(30), |world| world.members().len() == 8);
        world.crash(world.members()[victim]);
        world.settle();
    }
}

#[test]
fn extra_nodes_take_an_even_share() {
    let mut world = World::start(Setup::new(4, 2));
    world.add_node();
    world.settle();
    assert_even(&world.view());
    for _ in 0..9 {
        world.add_node();
        world.run(ms(300));
    }
    world.settle();
    assert_even(&world.view());
    assert_eq!((world.members().len(), world.status(world.members()[0]).voters.len()), (14, 5));
    assert!(world.members().iter().all(|&node| world.engine(node).freezes == 0));
}

#[test]
fn any_member_is_drained_without_a_pause_or_an_unprotected_moment() {
    for (nodes, rank) in [(4, 0), (4, 1), (4, 3), (5, 0), (6, 2), (10, 0), (10, 9), (20, 0)] {
        let mut world =
            World::start(Setup { budget_pages: RAM_PAGES * 5 / 2 / nodes as u32, ..Setup::new(nodes, 3) });
        let (leaver, asker) = (world.members()[rank], world.members()[(rank + 2) % nodes]);
        world.drain(asker, leaver).unwrap();
        world.run_until(secs(5), |world| {
            assert!(world.status(asker).protected && world.oracle.is_protected());
            world.engine(leaver).departure == Some(Departure::Drained)
        });
        world.crash(leaver);
        let commits = world.oracle.commits.len();
        world.run(ms(500));
        assert!(world.oracle.commits.len() >= commits + 3);
        world.settle();
        assert_even(&world.view());
        assert!(world.oracle.evicted.is_empty() && world.engine(asker).freezes == 0);
    }
}

#[test]
fn a_drain_is_refused_with_its_reason() {
    let mut world = World::start(Setup::new(3, 4));
    let node = world.members()[0];
    assert_eq!(world.drain(node, node), Err(DrainRefused::TooFew));
    assert_eq!(world.drain(node, NodeId(7)), Err(DrainRefused::NoMember(NodeId(7))));

    let mut world = World::start(Setup { budget_pages: RAM_PAGES / 8, ..Setup::new(10, 4) });
    let (first, node, other) = (world.view(), world.members()[0], world.members()[1]);
    let refusal = world.drain(other, node).unwrap_err().to_string();
    assert!(refusal.contains("does not fit on 9 nodes"), "{refusal}");
    let spare = world.add_node();
    world.settle();
    world.drain(other, node).unwrap();
    world.run(ms(100));
    assert_eq!(world.drain(node, other), Err(DrainRefused::Busy(node)));
    world.settle();
    assert_replaced(&first, &world.view(), node, spare);
}

/// Crashes one of five members, or the node that is joining or leaving, at each step of the move.
fn crash_during_moves(budget_pages: u32, three_have_room: bool) {
    // Three nodes need half of the RAM each, for their slabs and the parity, and then some to work in.
    assert_eq!(three_have_room, budget_pages > RAM_PAGES / 2);
    let mut overtaken_drains = 0;
    for (step, is_drain) in (0..150).flat_map(|step| [(step, false), (step, true)]) {
        let mut world =
            World::start(Setup { budget_pages, seeding: ms(100)..ms(200), ..Setup::new(5, step) });
        let members = world.members();
        let mover = if is_drain { members[0] } else { world.add_node() };
        if is_drain {
            world.drain(members[3], mover).unwrap();
        }
        world.run(ms(step / 3 * 20));
        let victim = [mover, members[1], members[4]][step as usize % 3];
        world.crash(victim);
        world.run(secs(6));
        world.settle();
        assert!(world.oracle.evicted.iter().all(|&node| node == victim));

        let first_without_victim = world.oracle.views.iter().find(|view| view.member(victim).is_none());
        let was_overtaken = victim != mover && first_without_victim.unwrap().member(mover).is_some();
        let lost_its_room = is_drain && was_overtaken && !three_have_room;
        overtaken_drains += usize::from(is_drain && was_overtaken);
        let tells_why =
            |news: &String| news.contains("there is no room") && news.contains(&mover.to_string());
        for member in world.members() {
            assert_eq!(world.status(member).history.iter().any(tells_why), lost_its_room);
        }
        if is_drain && victim != mover {
            assert_eq!(world.engine(mover).departure, (!lost_its_room).then_some(Departure::Drained));
        }
        assert_eq!(world.view().member(mover).is_some(), (!is_drain && victim != mover) || lost_its_room);
    }
    println!("a crash overtook {overtaken_drains} of 100 drains");
    assert!(
        (1..100).contains(&overtaken_drains),
        "the crashes must fall both before and after a drain's end"
    );
}

#[test]
fn a_join_or_a_drain_is_finished_after_a_crash_at_any_moment() {
    crash_during_moves(RAM_PAGES * 9 / 16, true);
}

#[test]
fn a_drain_is_called_off_when_a_crash_takes_its_room() {
    crash_during_moves(RAM_PAGES / 2, false);
}

#[test]
fn two_survivors_outlive_a_joiner_that_dies_at_any_moment() {
    for step in 0..80 {
        let mut world = World::start(Setup { seeding: ms(100)..ms(200), ..Setup::new(3, step) });
        world.crash(world.members()[0]);
        world.settle();
        let joiner = world.add_node();
        world.run(ms(step * 20));
        world.crash(joiner);
        world.run(secs(6));
        world.settle();
        world.add_node();
        world.settle();
        assert_eq!(world.members().len(), 3);
    }
}

#[test]
fn a_joiner_that_one_member_cannot_hear_is_kept_waiting() {
    let mut world = World::start(Setup::new(4, 5));
    let (deaf, joiner) = (world.members()[3], world.add_node());
    world.cut(|from, to| (from, to) == (joiner, deaf));
    world.run(secs(20));
    assert!(world.members().len() == 4 && world.engine(deaf).freezes == 0);
    assert_eq!(world.status(deaf).joining, [joiner]);
    world.heal(|_, _| true);
    world.settle();
    assert_eq!(world.members().len(), 5);
}

#[test]
fn joiners_that_died_while_they_waited_for_a_rebuild_never_become_members() {
    let mut world = World::start(Setup { seeding: secs(6)..secs(7), ..Setup::new(4, 6) });
    world.crash(world.members()[3]);
    world.run_until(secs(5), |world| world.members().len() == 3);
    for _ in 0..5 {
        let joiner = world.add_node();
        world.run(secs(1));
        world.crash(joiner);
    }
    world.run(secs(10));
    world.settle();
    assert_eq!((world.members().len(), world.oracle.evicted.len()), (3, 1));
}

#[test]
fn joiner_that_dies_while_its_view_is_put_off_costs_no_failover() {
    let mut world = World::start(Setup::new(4, 0));
    world.nodes.values_mut().for_each(|node| node.engine.is_in_grace = true);
    let (members, joiner) = (world.members(), world.add_node());
    world.run_until(secs(5), |world| world.engine(members[0]).is_quiescing);
    world.crash(joiner);
    world.run(secs(2));
    world.nodes.values_mut().for_each(|node| node.engine.is_in_grace = false);
    world.run(secs(10));
    assert_eq!((world.members(), &world.oracle.evicted[..]), (members, &[][..]));
}

#[test]
fn two_joiners_that_die_together_before_either_has_a_slab_are_survived() {
    for (nodes, step) in (3..6).flat_map(|nodes| (0..40).map(move |step| (nodes, step))) {
        let mut world = World::start(Setup { seeding: secs(1)..secs(2), ..Setup::new(nodes, step) });
        let joiners = [world.add_node(), world.add_node()];
        world.run(ms(step * 25));
        joiners.into_iter().for_each(|joiner| world.crash(joiner));
        world.run(secs(8));
        world.settle();
        assert_eq!(world.members().len(), nodes);
    }
}

#[test]
fn of_members_that_all_want_to_stop_only_one_that_can_be_spared_is_excused() {
    let mut world = World::start(Setup::new(3, 1));
    let ask = |world: &mut World| {
        world.nodes.values_mut().for_each(|node| node.membership.ask_to_be_excused());
        world.run(secs(1));
        Vec::from_iter(world.members().into_iter().filter(|&node| world.status(node).excused == Some(node)))
    };
    let excused = ask(&mut world);
    assert!(excused.len() == 1 && ask(&mut world) == excused);
    world.crash(excused[0]);
    world.settle();
    assert_eq!(ask(&mut world), []);
    world.add_node();
    world.settle();
    assert_eq!(ask(&mut world).len(), 1);
}
