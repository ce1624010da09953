//! Where idle vCPUs are while one thread uses a far table.

use spanvm_policy::{Activity, Huddle, Offer, Tally, WINDOW_TICKS};
use spanvm_units::{NodeId, VcpuId};

const HOSTS: [NodeId; 4] = [NodeId(1), NodeId(1), NodeId(2), NodeId(2)];

/// After so many windows in which so many vCPUs have work, of which the third has most.
fn node_after(huddle: &mut Huddle, windows: usize, busy_vcpus: u64, cores: Option<u64>) -> Option<NodeId> {
    let offer = cores.map(|cores| Offer { cores, room_pages: 0, node: NodeId(1) });
    let tally = Tally { elapsed: WINDOW_TICKS, active: busy_vcpus * WINDOW_TICKS, offer, ..Tally::default() };
    let activity = |(vcpu, active)| Activity { vcpu: VcpuId(vcpu), active, ..Activity::default() };
    (0..windows).for_each(|_| huddle.handle_epoch(tally, &[(0, 1), (2, 9)].map(activity), &HOSTS));
    huddle.node()
}

#[test]
fn they_join_a_lone_thread_after_a_second_and_leave_as_soon_as_its_node_lacks_cores() {
    let huddle = &mut Huddle::default();
    assert_eq!(node_after(huddle, 9, 1, Some(3)), None);
    assert_eq!(node_after(huddle, 1, 1, Some(3)), Some(NodeId(2)));
    assert_eq!(node_after(huddle, 50, 3, Some(3)), Some(NodeId(2)));
    assert_eq!(node_after(huddle, 1, 4, Some(3)), None);
    assert_eq!(node_after(huddle, 50, 3, Some(3)), None);
}

#[test]
fn they_stay_spread_if_no_node_will_have_them() {
    assert_eq!(node_after(&mut Huddle::default(), 50, 1, None), None);
}
