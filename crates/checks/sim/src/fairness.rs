//! Tests that vCPUs which share a core get like shares of it, whatever they do with theirs.
//!
//! One node of one core runs `guest/rivals.S`. Time is counted in instructions, so the host's speed is no part of it.

use std::sync::Arc;
use std::time::Duration;

use spanvm_board::Config;
use spanvm_board::boot::Segment;
use spanvm_engine::{BootSpec, Engine};
use spanvm_membership::{Shape, first_view};
use spanvm_profile::Count;
use spanvm_units::{NodeId, PAGE_BYTES, PageNumber, Tolerance};

use crate::node::{Node, Skew};
use crate::scenario::member;
use crate::{Cores, Faults, Frames, Setup, Work};

const CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/rivals.bin"));
const SHAPE: Shape = Shape {
    vcpus: 4,
    ram_pages: 4,
    slab_pages: 4,
    protect: false,
    interpret: false,
    disk_pages: 0,
    allows_hub: true,
    tolerance: Tolerance::ONE_LOSS,
};
const STEPS: u64 = 2000;
/// The steps are a few quanta's work, and so should take a few rounds of 40 million instructions.
const MOST_INSTRUCTIONS: u64 = 400_000_000;

/// In the order of the guest's table.
#[derive(Clone, Copy)]
enum Step {
    ReadDevice,
    CallFirmware,
    SwitchAddressSpace,
    Compute,
}

fn boot(step: Step) -> Node {
    let me = member(NodeId(1), 1, 4096);
    let spec = BootSpec {
        view: Arc::new(first_view(SHAPE, vec![me]).expect("the guest fits")),
        board: Config {
            vcpus: SHAPE.vcpus.into(),
            ram_bytes: u64::from(SHAPE.ram_pages) * PAGE_BYTES as u64,
            ..Config::default()
        },
        entry: PageNumber(0).address(),
        device_tree: 0,
    };
    let plan = [STEPS.to_le_bytes(), CODE.as_chunks().0[1 + step as usize]].concat();
    let segments = [(0, CODE.to_vec()), (1, plan)]
        .map(|(page, bytes)| Segment { address: PageNumber(page).address(), bytes });
    let setup =
        Setup { faults: Faults::Network, work: Work::Mixed, cores: Cores::One, frames: Frames::Plenty };
    let clock = Skew { ahead: Duration::ZERO, rate: 1.0 };
    Node::on(
        Node::host(me, setup, Default::default(), usize::MAX, None),
        me,
        clock,
        setup,
        Duration::ZERO,
        |host, pool| Engine::boot(me.id, host, pool, &spec, &segments),
    )
}

fn assert_gets_its_share(step: Step) {
    let Node { engine, workers: [mut worker, _], .. } = boot(step);
    let view = engine.view().expect("a founder has a view").id;
    let instructions = || engine.readings().counts.get(Count::Instructions);
    // Lending the board wakes it, which would disturb the schedule if it were done often.
    for limit in (0..=MOST_INSTRUCTIONS).step_by(MOST_INSTRUCTIONS as usize / 10) {
        while instructions() < limit {
            engine.work(&mut worker);
        }
        if engine.with_board(view, |board, released| board.halt(released)).flatten().is_some() {
            return;
        }
    }
    panic!("vCPU 0 has not taken {STEPS} steps in {MOST_INSTRUCTIONS} instructions");
}

#[test]
fn a_device_access_does_not_cost_a_vcpu_its_quantum() {
    assert_gets_its_share(Step::ReadDevice);
}

#[test]
fn a_call_of_the_firmware_does_not_cost_a_vcpu_its_quantum() {
    assert_gets_its_share(Step::CallFirmware);
}

#[test]
fn a_change_of_address_space_does_not_cost_a_vcpu_its_quantum() {
    assert_gets_its_share(Step::SwitchAddressSpace);
}

#[test]
fn a_vcpu_in_its_kernel_has_as_long_a_quantum_as_one_in_a_program() {
    assert_gets_its_share(Step::Compute);
}
