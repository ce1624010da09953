//! The first view of a small protected guest.

use std::net::SocketAddr;

use spanvm_board::Config;
use spanvm_membership::{Member, Shape, View, first_view};
use spanvm_units::{NodeId, PAGE_BYTES, Tolerance};

const SHAPE: Shape = Shape {
    vcpus: 0,
    ram_pages: 24,
    slab_pages: 4,
    protect: true,
    interpret: true,
    disk_pages: 0,
    allows_hub: true,
    tolerance: Tolerance::ONE_LOSS,
};

pub fn view(vcpus: u16) -> View {
    view_on(vcpus, 3, Tolerance::ONE_LOSS)
}

pub fn view_on(vcpus: u16, nodes: u32, tolerance: Tolerance) -> View {
    let address = |id| SocketAddr::from(([127, 0, 0, 1], id as u16));
    let member = |id| Member {
        id: NodeId(id),
        address: address(id),
        pid: id,
        budget_pages: 256,
        spill_pages: u32::MAX,
        file_system: 0,
    };
    first_view(Shape { vcpus, tolerance, ..SHAPE }, (1..=nodes).map(member).collect()).expect("it fits")
}

pub fn board(vcpus: u16) -> Config {
    let ram_bytes = u64::from(SHAPE.ram_pages) * PAGE_BYTES as u64;
    Config { vcpus: vcpus.into(), ram_bytes, ..Config::default() }
}
