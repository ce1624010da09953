//! The first view: what fits, and how evenly it is spread.

use std::collections::BTreeSet;

use spanvm_membership::{
    DoesNotFit, MAX_STRIPE_WIDTH, Member, Shape, View, first_view, hub_of, layout_of, numa_ranges,
};
use spanvm_units::{Medium, NodeId, Tolerance};

const MIB: u32 = 256;
const GIB: u32 = 1024 * MIB;

fn place(
    vcpus: u16,
    ram_pages: u32,
    nodes: u32,
    budget_pages: u32,
    protect: bool,
) -> Result<View, DoesNotFit> {
    first_view(Shape::new(vcpus, ram_pages, nodes as usize, protect), members(nodes, budget_pages))
}

fn members(nodes: u32, budget_pages: u32) -> Vec<Member> {
    let member = |n| Member {
        id: NodeId(n),
        address: ([127, 0, 0, 1], n as u16).into(),
        pid: n,
        budget_pages,
        spill_pages: u32::MAX,
        file_system: 0,
    };
    (1..=nodes).map(member).collect()
}

fn widest(view: &View) -> usize {
    view.stripes.iter().map(|stripe| stripe.slabs.len()).max().unwrap()
}

#[test]
fn ten_nodes_with_an_eighth_of_the_ram_each_hold_it_protected() {
    for ram_pages in (1..=256).map(|n| n * 64 * MIB) {
        let view = place(20, ram_pages, 10, ram_pages / 8 + 32 * MIB, true).unwrap();
        let spare: Vec<u32> = storage_nodes(&view).map(|node| view.spare_pages(node)).collect();
        assert!(spare.len() == 10 || spare.len() == 9 && !view.homes.contains(&view.devices));
        assert!(spare.iter().max().unwrap() - spare.iter().min().unwrap() <= 2 * view.shape.slab_pages);
        assert!(widest(&view) <= MAX_STRIPE_WIDTH);
    }
}

fn storage_nodes(view: &View) -> impl Iterator<Item = NodeId> {
    view.members.iter().map(|member| member.id).filter(|node| view.homes.contains(node))
}

#[test]
fn the_first_node_is_left_as_a_hub_only_where_memory_is_short_but_not_too_short() {
    let views =
        [GIB, 160 * MIB, 130 * MIB].map(|budget_pages| place(20, GIB, 10, budget_pages, true).unwrap());
    assert_eq!(views.each_ref().map(|view| storage_nodes(view).count()), [10, 9, 10]);
    assert_eq!(views.each_ref().map(hub_of), [None, Some(views[1].devices), None]);
    assert_eq!(views[1].spare_pages(views[1].devices), 160 * MIB);
    assert_eq!(numa_ranges(&views[1]), numa_ranges(&views[0]), "the guest can tell");
}

#[test]
fn every_node_is_a_home_where_a_hub_is_forbidden() {
    let with_hub = place(20, GIB, 10, 160 * MIB, true).unwrap();
    let view = first_view(Shape { allows_hub: false, ..with_hub.shape }, with_hub.members).unwrap();
    assert_eq!((storage_nodes(&view).count(), hub_of(&view)), (10, None));
}

#[test]
fn the_full_size_guest_fits_ten_servers_but_not_nine() {
    assert_eq!(widest(&place(384, 1536 * GIB, 10, 184 * GIB, true).unwrap()), 9);
    assert_eq!(
        place(384, 1536 * GIB, 9, 184 * GIB, true).unwrap_err().to_string(),
        "a guest with 1536 GiB of RAM does not fit on 9 nodes: a node needs 172 GiB of guest memory + 20 GiB of \
         parity (stripes of 8+1) + 4 MiB for copies and undo = 192 GiB, but may hold only 184 GiB"
    );
    place(384, 1536 * GIB, 9, 184 * GIB, false).unwrap();
}

#[test]
fn one_node_needs_only_the_guests_ram() {
    let view = place(4, GIB, 1, GIB, true).unwrap();
    assert!(!view.shape.protect && view.stripes.is_empty() && view.backups.is_empty());
    place(4, GIB, 1, GIB - 1, true).unwrap_err();
}

#[test]
fn stripes_narrow_only_with_ample_room() {
    let width = |budget_pages| widest(&place(8, GIB, 8, budget_pages, true).unwrap());
    assert_eq!([width(GIB), width(400 * MIB), width(160 * MIB)], [1, 2, 7]);
    assert_eq!(width(260 * MIB), 6, "as wide as the seven beside the hub allow");
}

#[test]
fn a_nodes_slabs_have_many_rebuild_targets() {
    for budget_pages in [4 * GIB, 80 * MIB] {
        let view = place(16, GIB, 16, budget_pages, true).unwrap();
        for member in &view.members {
            let covering =
                view.stripes.iter().filter(|s| s.slabs.iter().any(|s| view.homes[s.index()] == member.id));
            let rebuild_targets: BTreeSet<NodeId> = covering.map(|stripe| stripe.holder).collect();
            assert!(rebuild_targets.len() >= 8, "{rebuild_targets:?}");
        }
    }
}

#[test]
fn numa_ranges_tile_the_guest_and_match_the_homes() {
    for (vcpus, ram_pages, nodes) in [(20, GIB + 7, 10), (2, 64 * MIB, 5), (1024, 4 * GIB, 256)] {
        let view = place(vcpus, ram_pages, nodes, GIB, true).unwrap();
        let (mut vcpu, mut page) = (0, 0);
        for range in numa_ranges(&view) {
            assert_eq!((range.vcpus.start, range.pages.start), (vcpu, page));
            assert!(range.vcpus.clone().all(|vcpu| view.hosts[vcpu as usize] == range.node));
            assert!(
                range
                    .pages
                    .clone()
                    .all(|page| view.homes[(page / view.shape.slab_pages) as usize] == range.node)
            );
            (vcpu, page) = (range.vcpus.end, range.pages.end);
        }
        assert_eq!((vcpu, page), (vcpus, ram_pages));
    }
}

#[test]
fn view_with_slabs_of_no_size_fails_its_check() {
    let mut view = place(3, GIB, 3, GIB, true).unwrap();
    view.shape.slab_pages = 0;
    assert!(view.check().is_err());
}

#[test]
fn disk_is_used_only_if_ram_is_not_enough_and_only_so_much() {
    let on = |nodes, disk_pages| {
        let shape = Shape::new(384, 1536 * GIB, nodes as usize, true);
        spanvm_membership::place(shape, members(nodes, 184 * GIB), disk_pages)
    };
    assert_eq!(on(10, None), place(384, 1536 * GIB, 10, 184 * GIB, true));
    for view in [8, 9].map(|nodes| on(nodes, None).unwrap()) {
        view.check().unwrap();
        for (_, room) in view.rooms() {
            assert!(room.ram_pages() + room.working_pages <= (184 * GIB).into());
            assert!(room.file_pages > 0 && room.working_pages == (23 * GIB).into());
        }
    }
    assert!(on(7, None).is_err() && on(7, Some(120 * GIB)).is_ok() && on(9, Some(0)).is_err());
}

#[test]
fn home_of_a_short_slab_takes_no_more_of_a_repair_than_the_others() {
    for nodes in [8, 16] {
        let view = place(8, nodes * 3068 * MIB + 3, nodes, 64 * GIB, true).unwrap();
        for (lost, heir) in
            (1..=nodes).flat_map(|lost| (1..=nodes).map(move |heir| (NodeId(lost), NodeId(heir))))
        {
            let mirrors =
                Vec::from_iter(view.stripes.iter().filter(|it| view.homes[it.slabs[0].index()] == lost));
            let inherited = mirrors.iter().filter(|it| it.holder == heir).count();
            assert!(
                2 * inherited <= 3 * mirrors.len().div_ceil(nodes as usize - 1),
                "{inherited} of {} slabs",
                mirrors.len()
            );
        }
    }
}

#[test]
fn second_parity_in_ram_is_made_only_where_it_stays_there() {
    let tolerance = Tolerance::two_losses(Medium::Ram);
    let survives = |nodes: u32| {
        let shape = Shape { tolerance, ..Shape::new(320, 1536 * GIB, nodes as usize, true) };
        let view = first_view(shape, members(nodes, 174 * GIB)).unwrap();
        view.check().unwrap();
        layout_of(&view).survives
    };
    assert_eq!([11, 13].map(survives), [1, 2]);
}

#[test]
fn nodes_that_fill_their_memory_in_step_send_their_changes_to_many_holders() {
    let view = place(64, 200 * GIB, 10, 26 * GIB, true).unwrap();
    let slabs_each = view.homes.len() / 10;
    let most_streams = |offset: usize| {
        let is_filled = |slab: usize| slab % slabs_each == offset;
        let streams_to = |node| {
            let held = view.stripes.iter().filter(|stripe| stripe.holders().any(|holder| holder == node));
            held.flat_map(|stripe| &stripe.slabs).filter(|slab| is_filled(slab.index())).count()
        };
        view.members.iter().map(|member| streams_to(member.id)).max().unwrap()
    };
    let sum: usize = (0..slabs_each).map(most_streams).sum();
    assert!(sum <= 3 * slabs_each, "{sum} streams on the busiest links of {slabs_each} offsets");
}
