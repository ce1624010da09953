//! More RAM for a running guest. The oracle sees to it that each planned view keeps the guest protected.

use spanvm_membership::GrowthRefused;

use crate::world::*;

fn grow_to(world: &mut World, ram_pages: u32) {
    world.grow(world.members()[1], ram_pages).unwrap();
    world.run_until(secs(60), |world| world.view().shape.ram_pages == ram_pages);
    world.settle();
}

#[test]
fn growth_is_refused_with_what_it_lacks_until_nodes_have_joined() {
    let mut world = World::start(Setup::new(5, 0));
    let refusal = world.grow(world.members()[0], RAM_PAGES * 3 / 2).unwrap_err();
    assert!(matches!(refusal, GrowthRefused::NoRoom(_)) && refusal.to_string().starts_with("a node lacks "));
    world.run(secs(2));
    assert_eq!(world.oracle.views.len(), 1);
    (0..2).for_each(|_| _ = world.add_node());
    world.settle();
    let before = world.view();
    grow_to(&mut world, RAM_PAGES * 3 / 2);
    let grown = world.oracle.views.iter().find(|view| view.shape.ram_pages > RAM_PAGES).unwrap();
    assert!(grown.homes.starts_with(&before.homes) && grown.is_striped());
    assert!(world.view().rooms().all(|(_, room)| room.file_pages == 0));
}

#[test]
fn guest_with_mirrors_grows_to_a_size_that_needs_wide_stripes() {
    let mut world = World::start(Setup { budget_pages: RAM_PAGES, ..Setup::new(6, 0) });
    assert!(world.view().stripes.iter().all(|stripe| stripe.slabs.len() == 1));
    grow_to(&mut world, RAM_PAGES * 9 / 2);
}

#[test]
fn growth_is_whole_or_called_off_after_a_crash_at_any_moment() {
    let mut overtaken = 0;
    for step in 0..90 {
        let mut world = World::start(Setup { budget_pages: RAM_PAGES, ..Setup::new(5, step) });
        let members = world.members();
        world.grow(members[3], 2 * RAM_PAGES + 7).unwrap();
        world.run(ms(step / 3 * 10));
        world.crash(members[step as usize % 3]);
        world.run(secs(6));
        world.settle();
        overtaken += u32::from(world.view().shape.ram_pages == RAM_PAGES);
        grow_to(&mut world, 2 * RAM_PAGES + 7);
    }
    assert!((1..90).contains(&overtaken), "the crashes must fall both before and after the growth");
}
