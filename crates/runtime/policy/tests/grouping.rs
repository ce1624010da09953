//! Grouping, against made-up programs on four nodes of two vCPUs each.

use spanvm_policy::{Activity, Grouping, Offer, Space, WINDOW_TICKS};
use spanvm_units::{NodeId, VcpuId};

const IDLE: Space = 0;
/// Spaces from this one up have threads that fight.
const FIGHTER: Space = 100;

fn new() -> Grouping {
    Grouping::new((0..4).map(NodeId).collect(), (0..8).map(|vcpu| NodeId(vcpu / 2)).collect())
}

/// Has each vCPU run in a space for so many windows, and returns their nodes.
fn run(grouping: &mut Grouping, spaces: [Space; 8], windows: usize) -> Option<Vec<u32>> {
    let offer = Some(Offer { cores: 3, room_pages: 1000, node: NodeId(2) });
    for _ in 0..windows {
        let (hosts, active) = (grouping.hosts(), WINDOW_TICKS as u32);
        let host_of = |vcpu: usize| hosts.as_ref().map_or(NodeId(vcpu as u32 / 2), |hosts| hosts[vcpu]);
        let activity = |vcpu: usize| {
            let has_rival =
                (0..8).any(|other| spaces[other] == spaces[vcpu] && host_of(other) != host_of(vcpu));
            let fighting = if spaces[vcpu] >= FIGHTER && has_rival { active / 10 * 9 } else { 0 };
            Activity {
                vcpu: VcpuId(vcpu as u16),
                space: spaces[vcpu],
                running: active - fighting,
                active,
                fighting,
            }
        };
        let activities = Vec::from_iter((0..8).filter(|&vcpu| spaces[vcpu] != IDLE).map(activity));
        grouping.handle_epoch(WINDOW_TICKS, &activities, offer, false);
    }
    grouping.hosts().map(|hosts| hosts.iter().map(|node| node.0).collect())
}

#[test]
fn two_programs_that_fight_get_a_node_each_and_the_rest_make_way() {
    let hosts = run(&mut new(), [100, 101, 100, 101, 100, 101, 1, 2], 2);
    assert_eq!(hosts.unwrap(), [2, 0, 2, 0, 2, 0, 3, 3]);
}

#[test]
fn a_program_that_is_alone_is_left_to_steering_and_one_that_does_not_fight_is_left_spread() {
    assert_eq!(run(&mut new(), [100, 100, 100, 100, 100, 100, 100, 1], 50), None);
    assert_eq!(run(&mut new(), [1, 1, 1, 1, 2, 2, 2, 2], 50), None);
}

#[test]
fn a_group_follows_its_threads_and_ends_with_its_program() {
    let grouping = &mut new();
    assert_eq!(run(grouping, [100, 1, 100, 1, 1, 1, IDLE, IDLE], 2).unwrap()[..3], [2, 0, 2]);
    assert_eq!(run(grouping, [100, 1, IDLE, 1, 1, 1, IDLE, 100], 4).unwrap()[7], 2);
    assert_eq!(run(grouping, [1; 8], 40), None);
}

#[test]
fn a_group_that_lacks_cores_is_dissolved_ever_more_seldom() {
    let grouping = &mut new();
    let dissolved =
        (0..1000).filter(|_| run(grouping, [100, 100, 100, 100, 100, 1, 2, 3], 1).is_none()).count();
    assert!((2..6).contains(&dissolved), "{dissolved}");
}
