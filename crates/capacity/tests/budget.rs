//! The budget of a node that is given none.

use spanvm_capacity::budget_within;

#[test]
fn default_budget_leaves_room_on_a_server_of_any_size() {
    for (server_mib, budget_mib) in [(0, 0), (256, 128), (1280, 784), (16_384, 13_056), (196_608, 182_016)] {
        assert_eq!(budget_within(server_mib << 20), budget_mib << 20);
    }
}
