//! Paths that carry heartbeats and lose pages.

use std::collections::BTreeMap;

use spanvm_membership::State;
use spanvm_units::NodeId;

use crate::world::{Setup, World, ms, secs};

fn narrow(world: &mut World, is_chosen: impl Fn(NodeId, NodeId) -> bool) {
    let links = world.nodes.keys().flat_map(|&from| world.nodes.keys().map(move |&to| (from, to)));
    world.network.narrow.extend(links.filter(|&(from, to)| is_chosen(from, to)));
}

fn large_setup(nodes: usize, seed: u64) -> Setup {
    Setup { budget_pages: 1 << 15, epoch_length: secs(1000), ..Setup::new(nodes, seed) }
}

#[test]
fn member_that_loses_its_large_packets_is_replaced_within_three_and_a_half_seconds() {
    let small = [3, 4, 10, 16].into_iter().flat_map(|nodes| (0..nodes).map(move |rank| (nodes, rank)));
    for (seed, (nodes, rank)) in (0..).zip(small.chain([(64, 0), (64, 5), (64, 40), (256, 200)])) {
        let mut world =
            World::start(if nodes < 64 { Setup::new(nodes, seed) } else { large_setup(nodes, seed) });
        let victim = world.members()[rank];
        narrow(&mut world, |from, to| from == victim || to == victim);
        world.run_until(ms(3500), |world| world.oracle.evicted == [victim]);
    }
}

/// The transport drops a peer's heartbeats once the lane to it has been stuck for 0.8 s.
#[test]
fn member_that_gets_no_large_packets_is_replaced_within_four_seconds() {
    let small = [4, 11, 16].into_iter().flat_map(|nodes| (0..nodes).map(move |rank| (nodes, rank)));
    for (seed, (nodes, rank)) in (0..).zip(small.chain([(40, 0), (40, 30), (64, 5), (64, 40), (256, 200)])) {
        let mut world =
            World::start(if nodes < 40 { Setup::new(nodes, seed) } else { large_setup(nodes, seed) });
        let (victim, mut stuck_for) = (world.members()[rank], BTreeMap::new());
        narrow(&mut world, |_, to| to == victim);
        for _ in 0..200 {
            world.run(ms(20));
            for node in world.members() {
                let stuck = stuck_for.entry(node).or_insert(ms(0));
                *stuck += ms(20) * world.network.is_cut((node, victim)).into();
                if *stuck == ms(800) {
                    world.network.cut((victim, node));
                }
            }
        }
        assert_eq!(world.oracle.evicted, [victim], "{nodes} nodes, rank {rank}");
    }
}

#[test]
fn one_link_that_loses_large_packets_freezes_the_guest_and_is_named() {
    for (seed, (nodes, a, b)) in (0..).zip([(3, 0, 1), (4, 2, 3), (10, 8, 9), (20, 1, 18)]) {
        let mut world = World::start(Setup::new(nodes, seed));
        let (a, b) = (world.members()[a], world.members()[b]);
        narrow(&mut world, |from, to| (from, to) == (a, b) || seed % 2 == 0 && (from, to) == (b, a));
        world.run(secs(10));
        assert!(world.members().iter().all(|&node| world.status(node).state == State::Frozen));
        let advice = world.status(world.members()[0]).advice.unwrap();
        let named = format!("link between nodes {} and {} is", a.min(b), a.max(b));
        assert!(advice.contains(&named) && advice.matches("link between").count() == 1, "{advice}");
        world.heal(|_, _| true);
        world.settle();
        assert_eq!(world.oracle.evicted, []);
    }
}

#[test]
fn node_that_loses_large_packets_to_one_member_is_not_let_in() {
    let mut world = World::start(Setup::new(20, 1));
    let (joiner, member) = (world.add_node(), world.members()[15]);
    narrow(&mut world, |from, to| (from, to) == (joiner, member));
    world.run(secs(20));
    assert!(world.view().member(joiner).is_none());
    assert!(world.members().iter().all(|&node| world.engine(node).freezes == 0));
}

#[test]
fn large_cluster_sends_few_probes() {
    let mut world = World::start(large_setup(128, 1));
    let before = world.probes;
    world.run(secs(10));
    assert!((world.probes - before) / 10 / 128 < 25);
}
