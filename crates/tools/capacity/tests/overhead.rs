//! What a node takes beside its budget, and the budget of one that is given none.

use spanvm_capacity::{Overhead, budget_within};

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

#[test]
fn default_budget_leaves_room_for_its_overhead_and_wastes_none() {
    for (server_bytes, cores) in [(8 * GIB, 2), (32 * GIB, 8), (192 * GIB, 48), (2048 * GIB, 256)] {
        let needed = |budget| budget + Overhead::of(budget, cores, 8 * cores).bytes();
        let budget = budget_within(server_bytes, cores);
        assert!(
            needed(budget) <= server_bytes && needed(budget + MIB) > server_bytes,
            "{budget} of {server_bytes}"
        );
    }
}

#[test]
fn default_budget_is_half_of_a_server_that_is_too_small_for_the_worst_case() {
    assert_eq!(budget_within(0, 1), 0);
    assert_eq!(budget_within(256 * MIB, 4), 128 * MIB);
}

#[test]
fn the_budget_that_the_documents_recommend_fits_its_server() {
    assert!(174 * GIB + Overhead::of(174 * GIB, 48, 384).bytes() <= 192 * GIB);
    assert_eq!(budget_within(192 * GIB, 48) / GIB, 174);
}

#[test]
fn lines_stop_growing_with_the_number_of_vcpus() {
    let [few, many] = [256, 4096].map(|vcpus| Overhead::of(256 * MIB, 8, vcpus));
    assert!(many.line_bytes <= few.line_bytes, "{many:?}");
}
