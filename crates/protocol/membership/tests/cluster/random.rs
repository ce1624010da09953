//! Faults, joins and drains at random. The oracle judges safety throughout, and progress once they end.
//!
//! `SPANVM_SEEDS=first..end` runs other seeds.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;
use spanvm_membership::Shape;
use spanvm_units::{NodeId, Tolerance};

use crate::world::{RAM_PAGES, Setup, World, ms, secs};

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("SPANVM_SEEDS") else { return 0..300 };
    let (first, end) = text.split_once("..").expect("a range");
    first.parse().unwrap()..end.parse().unwrap()
}

fn live_nodes(world: &World) -> Vec<NodeId> {
    world.nodes.iter().filter(|(_, node)| node.engine.departure.is_none()).map(|(&id, _)| id).collect()
}

fn end_faults(world: &mut World) {
    world.heal(|_, _| true);
    world.nodes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|node| world.resume(node));
}

/// A crash is survived for certain only if nothing else is wrong, so all is mended first.
fn crash_when_protected(world: &mut World, node: NodeId) {
    end_faults(world);
    world.run(secs(3));
    if world
        .members()
        .iter()
        .all(|&member| world.nodes.contains_key(&member) && world.status(member).protected)
    {
        world.crash(node);
        world.run_until(secs(5), |world| world.view().member(node).is_none());
    }
}

fn disturb(world: &mut World) {
    let live = live_nodes(world);
    let (a, b) = (*live.choose(&mut world.rng).unwrap(), *live.choose(&mut world.rng).unwrap());
    match world.rng.random_range(0..16) {
        0 | 1 => world.pause(a),
        2 => world.isolate(a),
        3 => world.cut(|from, to| (from, to) == (a, b)),
        4 => world.cut(|from, _| from == a),
        5 => world.cut(|from, to| (from <= a) != (to <= a)),
        6 => world.heal(|from, to| from == a || to == a),
        7 => world.jump_clock(a, secs(100)),
        8 | 9 if live.len() < 14 => _ = world.add_node(),
        10 if !world.network.is_paused(a) => _ = world.drain(a, b),
        11 => crash_when_protected(world, a),
        _ => end_faults(world),
    }
}

fn change_room(world: &mut World) {
    let node = *live_nodes(world).choose(&mut world.rng).unwrap();
    let pages = *[0, 0, RAM_PAGES / 100, RAM_PAGES / 10].choose(&mut world.rng).unwrap();
    world.set_spill_room(node, pages);
    if world.setup.seed % 2 == 1 {
        // What the log knows of this folder is wrong from the start.
        world.fill_folder(node, pages / 2);
    }
}

fn setup(seed: u64) -> Setup {
    let mut setup = Setup { seeding: ms(10)..ms(1500), ..Setup::new(3 + seed as usize % 10, seed) };
    if seed.is_multiple_of(3) {
        setup.budget_pages = RAM_PAGES * 2;
    }
    setup.delay.end = ms([2, 3, 20, 60][seed as usize / 10 % 4]);
    setup
}

fn survive(setups: impl Iterator<Item = Setup>) {
    survive_with(setups, disturb);
}

fn survive_with(setups: impl Iterator<Item = Setup>, disturb: fn(&mut World)) {
    let (mut views, mut evictions) = (0, 0);
    for setup in setups {
        println!("seed {}", setup.seed);
        let mut world = World::start(setup);
        world.network.is_lossy = world.setup.seed / 40 % 2 == 1;
        for _ in 0..40 {
            disturb(&mut world);
            if world.setup.spill_pages < u32::MAX {
                change_room(&mut world);
            }
            let longest = *[ms(100), ms(1000), ms(2500), ms(7000)].choose(&mut world.rng).unwrap();
            let span = world.rng.random_range(ms(0)..longest);
            world.run(span);
        }
        end_faults(&mut world);
        live_nodes(&world).into_iter().for_each(|node| world.set_disk(node, false));
        world.run(secs(5));
        world.settle();
        let commits = world.oracle.commits.len();
        world.run(secs(2));
        assert!(world.oracle.commits.len() > commits);
        views += world.oracle.views.len();
        evictions += world.oracle.evicted.len();
    }
    println!("{views} views, {evictions} evictions");
}

#[test]
fn a_few_nodes_go_on_once_random_faults_end() {
    survive(seeds().map(setup).filter(|setup| setup.nodes < 10));
}

#[test]
fn nodes_whose_disks_fail_and_mend_too_go_on_once_random_faults_end() {
    survive_with(seeds().map(setup).filter(|setup| setup.nodes < 7), |world| {
        let node = *live_nodes(world).choose(&mut world.rng).unwrap();
        let (is_bad, lag) = (world.rng.random_bool(0.4), world.rng.random_range(ms(0)..secs(3)));
        world.set_disk(node, is_bad);
        world.slow_fills_down(lag);
        disturb(world);
    });
}

#[test]
fn nodes_with_keepalives_go_on_once_random_faults_end() {
    survive(seeds().step_by(13).map(setup).map(Setup::with_keepalives));
}

#[test]
fn many_nodes_go_on_once_random_faults_end() {
    survive(seeds().map(setup).filter(|setup| setup.nodes >= 10));
}

#[test]
fn nodes_so_short_of_memory_that_one_is_a_hub_go_on_once_random_faults_end() {
    let tight = |setup: Setup| Setup { budget_pages: RAM_PAGES * 7 / 4 / setup.nodes as u32, ..setup };
    survive(seeds().map(setup).filter(|setup| (7..10).contains(&setup.nodes)).map(tight));
}

#[test]
fn a_guest_of_a_few_slabs_goes_on_once_random_faults_end() {
    survive(seeds().map(setup).filter(|setup| setup.nodes < 7).map(|setup| {
        let (ram_pages, vcpus) = (2 + setup.seed as u32 * 7 % 53, 1 + setup.seed as u16 % 7);
        let shape = Shape {
            vcpus,
            ram_pages,
            slab_pages: 4,
            protect: true,
            interpret: false,
            disk_pages: 0,
            allows_hub: true,
            tolerance: Tolerance::ONE_LOSS,
        };
        Setup { shape, budget_pages: ram_pages + 8, ..setup }
    }));
}

#[test]
fn nodes_whose_folders_fill_and_empty_go_on_once_random_faults_end() {
    let cramped = |setup: Setup| Setup { spill_pages: 0, ..setup };
    survive(
        seeds().map(setup).filter(|setup| setup.nodes < 8 && setup.budget_pages < RAM_PAGES).map(cramped),
    );
}

#[test]
fn a_guest_of_a_few_slabs_with_little_room_goes_on_once_random_faults_end() {
    survive(seeds().map(setup).filter(|setup| setup.nodes < 8).map(|setup| {
        let ram_pages = 2 + setup.seed as u32 * 7 % 253;
        let shape = Shape { ram_pages, slab_pages: 4, disk_pages: setup.seed as u32 % 3 * 8, ..setup.shape };
        let fits = |&budget_pages: &u32| Setup { shape, budget_pages, ..setup.clone() }.fits();
        let budget_pages = (8..).filter(fits).nth(setup.seed as usize % 11).unwrap();
        Setup { shape, budget_pages, spill_pages: 0, ..setup }
    }));
}

#[test]
fn nodes_with_unequal_memory_and_little_room_go_on_once_random_faults_end() {
    survive(seeds().map(setup).filter(|setup| setup.nodes < 8).map(|setup| {
        let ram_pages = 40 + setup.seed as u32 * 7 % 453;
        let shape = Shape { ram_pages, slab_pages: 4, disk_pages: setup.seed as u32 % 3 * 8, ..setup.shape };
        let extra_pages = ram_pages / [1, 3, 8, 20][setup.seed as usize / 10 % 4];
        let with = |budget_pages| Setup { shape, budget_pages, extra_pages, spill_pages: 0, ..setup.clone() };
        (8..).map(with).find(Setup::fits).unwrap()
    }));
}
