//! How many vCPUs one node may be asked to run.

use spanvm_policy::{Offer, Placer, Report, Tally, WINDOW_TICKS};
use spanvm_units::{GuestTime, NodeId, Shape, View, ViewId};

const NODE: NodeId = NodeId(1);
const CORES: usize = 3;

fn gathers_after_a_stall(vcpus: u16, is_repairing: bool) -> bool {
    let (members, homes, stripes, inheritances, degraded, replicas, backups) = Default::default();
    let mut placer = Placer::default();
    placer.learn_hosts(&View {
        id: ViewId(1),
        shape: Shape::new(vcpus, 4096, 3, true),
        hosts: vec![NODE; vcpus.into()],
        devices: NODE,
        resume: None,
        members,
        homes,
        stripes,
        inheritances,
        degraded,
        replicas,
        backups,
    });
    let tally = Tally {
        elapsed: WINDOW_TICKS,
        longest_fight: GuestTime::TICKS_PER_SECOND,
        offer: Offer::of(NODE, CORES, vcpus.into()),
        is_repairing,
        ..Tally::default()
    };
    placer.on_report(Report { tally, ..Report::default() });
    placer.decide(false);
    placer.advice().gathered_on == Some(NODE)
}

#[test]
fn the_full_size_guest_is_gathered_but_thousands_of_vcpus_are_not() {
    assert!(gathers_after_a_stall(384, false));
    assert!(!gathers_after_a_stall(2048, false));
}

#[test]
fn only_few_vcpus_for_each_core_are_gathered_in_a_repair() {
    assert!(gathers_after_a_stall(144, true));
    assert!(!gathers_after_a_stall(384, true));
}
