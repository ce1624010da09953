//! Each limit is found, and named.

use std::path::Path;

use spanvm_capacity::{Limit, Limits, Needs, Resource};
use spanvm_units::Shape;

const GIB_PAGES: u32 = 1 << 18;

fn local(nodes: usize, ram_gib: u32, boots_linux: bool) -> Needs {
    let shape = Shape::new(nodes as u16, ram_gib * GIB_PAGES, nodes, true);
    Needs {
        shape,
        boots_linux,
        nodes,
        nodes_here: nodes,
        has_client: true,
        budget_pages: GIB_PAGES,
        file_pages: 9,
        replica_bytes: 0,
    }
}

fn only(resource: Resource, available: u64) -> Limits {
    Limits(vec![Limit { resource, available, source: "the limit" }])
}

#[test]
fn each_shortage_is_told_in_one_line_with_its_limit() {
    let needs = local(256, 1, false);
    for (resource, words) in [
        (Resource::Memory, "too little memory"),
        (Resource::AddressSpace, "too little memory"),
        (Resource::FilesOfOneProcess, "too few file descriptors"),
        (Resource::Files, "too few file descriptors"),
        (Resource::Threads, "too few threads"),
        (Resource::Disk, "too little disk"),
    ] {
        needs.check(&only(resource, needs.of(resource))).unwrap();
        let told = needs.check(&only(resource, needs.of(resource) - 1)).unwrap_err().to_string();
        assert!(
            told.starts_with(words) && told.contains("the limit allows") && !told.contains('\n'),
            "{told}"
        );
    }
}

#[test]
fn a_guest_may_be_larger_than_its_machine_as_long_as_it_can_boot() {
    local(10, 1536, false).check(&only(Resource::Memory, 1 << 30)).unwrap();
    local(10, 1536, true).check(&only(Resource::Memory, 32 << 30)).unwrap();
    local(10, 1536, true).check(&only(Resource::Memory, 16 << 30)).unwrap_err();
}

#[test]
fn this_machines_limits_can_be_read() {
    let Limits(limits) = Limits::of_this_process(Path::new("."));
    for resource in [Resource::Memory, Resource::FilesOfOneProcess, Resource::Disk] {
        assert!(limits.iter().any(|limit| limit.resource == resource && limit.available > 0), "{limits:?}");
    }
}

#[test]
fn a_server_of_its_own_must_have_room_for_its_share_of_the_guest() {
    let needs = Needs { nodes_here: 1, has_client: false, ..local(10, 8, true) };
    needs.check_server(2 << 30, GIB_PAGES.into()).unwrap();
    let told = needs.check_server(1 << 30, GIB_PAGES.into()).unwrap_err().to_string();
    assert!(told.starts_with("too little memory") && told.contains("--node-memory"), "{told}");
}
