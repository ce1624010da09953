//! Who keeps the guest's disks.
//!
//! Three members do, as far as so many have good disks, and a write needs two. So the loss of one holds no write up.
//! A replica is added by a view. It is sealed, or given up, by the log within a view, which costs memory nothing.
//!
//! A sealed copy is given up only while two others are good, so every confirmed write stays on two nodes.

use std::collections::BTreeSet;

use spanvm_units::{MIN_COPIES, NodeId, REPLICAS, Replica, View};

use crate::assign::ids;
use crate::planner::Planner;

impl Planner {
    /// Gives a new view the replicas that it should have, and puts the devices beside the best of them.
    ///
    /// A `doubtful` disk may be bad or only busy. It is the last choice for the devices and for a new copy, and keeps any that it has.
    pub(crate) fn arrange_replicas(&self, view: &mut View, doubtful: &[NodeId]) {
        let mut wanted = ids(&self.staying(view));
        wanted.retain(|node| !self.bad_disks.contains(node));
        let (replicas, devices) = (&mut view.replicas, view.devices);
        let sealed = replicas.iter().filter(|it| it.seeded).map(|it| it.node);
        let rank = |node: &NodeId| {
            (self.bad_disks.contains(node), doubtful.contains(node), !wanted.contains(node), *node != devices)
        };
        view.devices = sealed.min_by_key(rank).expect("a sealed copy is left");

        let copy_on = |node: &NodeId| replicas.iter().find(|it| it.node == *node).map(|it| it.seeded);
        wanted.sort_by_key(|node| {
            let copy = copy_on(node);
            let is_last_choice = copy != Some(true) && doubtful.contains(node);
            (*node != view.devices, copy != Some(true), is_last_choice, copy.is_none())
        });
        wanted.truncate(REPLICAS);
        let is_done = wanted.len() >= MIN_COPIES && wanted.iter().all(|node| copy_on(node) == Some(true));
        let fresh = Vec::from_iter(wanted.iter().filter(|node| copy_on(node).is_none()));
        replicas.retain(|it| wanted.contains(&it.node) || (it.seeded && !is_done));
        replicas.extend(fresh.into_iter().map(|&node| Replica { node, seeded: false }));
        self.give_up_bad_replicas(replicas, Some(view.devices));
    }

    /// Takes away every replica on a bad disk that the guest can do without, but for that of `kept`.
    pub(crate) fn give_up_bad_replicas(&self, replicas: &mut Vec<Replica>, kept: Option<NodeId>) {
        let has_enough = self.good_copies(replicas) >= MIN_COPIES;
        replicas.retain(|it| {
            !self.bad_disks.contains(&it.node) || Some(it.node) == kept || (it.seeded && !has_enough)
        });
    }

    /// How many replicas are sealed, on disks that are not bad.
    pub(crate) fn good_copies(&self, replicas: &[Replica]) -> usize {
        replicas.iter().filter(|it| it.seeded && !self.bad_disks.contains(&it.node)).count()
    }
}

/// Places the first replicas on the first founders that have room for one. If too few have, others are named, and refuse.
pub fn place_replicas(first: &mut View, has_room: impl Fn(NodeId) -> bool) {
    let (fewest, most) = if first.shape.protect { (MIN_COPIES, REPLICAS) } else { (1, 1) };
    let mut nodes = ids(&first.members);
    nodes.sort_by_key(|&node| !has_room(node));
    nodes.truncate(nodes.partition_point(|&node| has_room(node)).clamp(fewest, most));
    first.devices = nodes[0];
    first.replicas = nodes.into_iter().map(|node| Replica { node, seeded: true }).collect();
}

/// The founders that [`place_replicas`] passed over for lack of room.
pub(crate) fn passed_over(first: &View) -> BTreeSet<NodeId> {
    let last = first.replicas.get(REPLICAS - 1).map(|replica| replica.node);
    let considered = ids(&first.members).into_iter().take_while(|&node| Some(node) != last);
    considered.filter(|&node| first.resume.is_none() && first.replica(node).is_none()).collect()
}
