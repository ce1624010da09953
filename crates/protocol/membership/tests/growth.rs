//! Making views for many nodes. The bytes that it allocates stand for its work, since no machine's speed changes them.

use spanvm_membership::{Member, Shape, aftermath_of, first_view};
use spanvm_units::NodeId;

fn bytes_to_forecast(nodes: u32) -> u64 {
    let member = |n| Member {
        id: NodeId(n),
        address: ([127, 0, 0, 1], n as u16).into(),
        pid: n,
        budget_pages: 1 << 17,
        spill_pages: u32::MAX,
        file_system: 0,
    };
    let (shape, members) =
        (Shape::new(512, nodes << 16, nodes as usize, true), (1..=nodes).map(member).collect());
    allocation_counter::measure(|| assert!(aftermath_of(&first_view(shape, members).unwrap()).is_some()))
        .bytes_total
}

#[test]
fn a_forecast_grows_with_the_nodes_and_not_with_their_square() {
    let (few, many) = (bytes_to_forecast(64), bytes_to_forecast(256));
    assert!(many < 6 * few, "{many} bytes, against {few}");
}
