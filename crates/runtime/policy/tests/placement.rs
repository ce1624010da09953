//! How many vCPUs one node may be asked to run, and what a new view remembers.

use spanvm_policy::{CachePages, Offer, Placer, Policy, Report, Tally, WINDOW_TICKS};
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

#[test]
fn a_new_view_hears_of_the_table_that_the_last_one_used() {
    let (mut policy, offer) = (Policy::default(), Offer::of(NODE, CORES, 20));
    let tally = Tally { is_busy_with_lines: true, rented_pages: 9000, offer, ..Tally::default() };
    policy.placer.on_report(Report { tally, ..Report::default() });
    policy.placer.decide(false);
    policy.on_view(GuestTime(0), offer, None);
    let mut next_tally = || {
        let tally =
            policy.placer.on_cut(GuestTime(1), CachePages { written: 0, room: 0 }, false, false).tally;
        (tally.is_busy_with_lines, tally.rented_pages)
    };
    assert_eq!([next_tally(), next_tally()], [(true, 9000), (false, 0)]);
}
