//! What the placer makes of all nodes' tallies.

use spanvm_policy::{Arrangement, CachePages, Offer, Placer, Policy, Report, Tally, WINDOW_TICKS};
use spanvm_units::{GuestTime, Member, NodeId, Shape, View, ViewId};

const NODE: NodeId = NodeId(1);
const CORES: usize = 3;

fn advice_after(vcpus: u16, tally: Tally) -> Arrangement {
    let address = ([127, 0, 0, 1], 1).into();
    let member = |id| Member { id, address, pid: 0, budget_pages: 0, spill_pages: 0, file_system: 0 };
    let members = vec![member(NODE), member(NodeId(2))];
    let (homes, stripes, inheritances, degraded, replicas, backups) = Default::default();
    let mut placer = Placer::default();
    placer.learn_hosts(
        &View {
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
        },
        false,
    );
    placer.on_report(Report { tally, ..Report::default() });
    placer.decide(false);
    placer.advice()
}

fn gathers_after_a_stall(vcpus: u16, is_repairing: bool) -> bool {
    let tally = Tally {
        elapsed: WINDOW_TICKS,
        longest_fight: GuestTime::TICKS_PER_SECOND,
        offer: Offer::of(NODE, CORES, vcpus.into()),
        is_repairing,
        ..Tally::default()
    };
    advice_after(vcpus, tally).gathered_on == Some(NODE)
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

#[test]
fn a_table_behind_slow_links_has_its_harts_lent_or_is_gathered_for_an_exchange_that_one_node_can_run() {
    let advice = |is_link_slow, has_exchange, busy_vcpus| {
        let tally = Tally {
            elapsed: WINDOW_TICKS,
            active: busy_vcpus * WINDOW_TICKS,
            offer: Offer::of(NODE, CORES, 20),
            relies_on_lines: true,
            is_busy_with_lines: true,
            rented_pages: 9000,
            is_link_slow,
            has_exchange,
            ..Tally::default()
        };
        let advice = advice_after(20, tally);
        (advice.gathered_on, advice.lender)
    };
    assert_eq!(advice(false, true, 2), (None, None));
    assert_eq!(advice(true, false, 2), (None, Some(NODE)));
    assert_eq!(advice(true, true, 20), (None, Some(NODE)));
    assert_eq!(advice(true, true, 2), (Some(NODE), None));
}
