//! The view that follows the loss of a member.
//!
//! Only what the lost member held moves. Each of its slabs goes to the holder of its parity, and takes the
//! parity's place there, so the survivors resume at once. A move that was being prepared is given up. New parity is
//! made only if all of it fits, since a part would protect nothing.

use std::collections::BTreeMap;

use spanvm_units::{Inheritance, Member, NodeId, Stripe, View};

use crate::assign::ids;
use crate::fit::has_room_for;
use crate::hub;
use crate::planner::Planner;
use crate::stripes::Striper;

impl Planner {
    /// Finds a new place for everything that a view still gives to `lost`, which is no longer a member.
    pub(crate) fn fail_over(&mut self, mut view: View, lost: NodeId, doubtful_disks: &[NodeId]) -> View {
        self.update_rooms(&mut view);
        if let Some(abandoned) = self.moving.take() {
            view.stripes.retain(|stripe| stripe.id < abandoned.first_new_stripe);
        }
        let staying = self.staying(&view);
        let nodes = ids(&staying);
        self.inherit_slabs(&mut view, lost, &staying);
        spread_vcpus(&mut view.hosts, lost, &nodes);
        view.replicas.retain(|replica| replica.node != lost);
        self.arrange_replicas(&mut view, doubtful_disks);
        view.backups = self.backups(&nodes);
        view
    }

    fn inherit_slabs(&mut self, view: &mut View, lost: NodeId, staying: &[Member]) {
        let (mut uncovered, hub) = (Vec::new(), hub::hub_of(view));
        for stripe in std::mem::take(&mut view.stripes) {
            let orphan = stripe.slabs.iter().copied().find(|slab| view.homes[slab.index()] == lost);
            if orphan.is_none() && stripe.holder != lost {
                view.stripes.push(stripe);
                continue;
            }
            uncovered.extend(&stripe.slabs);
            if let Some(slab) = orphan {
                view.homes[slab.index()] = stripe.holder;
                view.inheritances.extend(stripe.parities().map(|from| Inheritance { slab, from }));
            }
        }
        // A node that is being drained still has slabs, which need stripes like any others.
        let has_slabs = self.leaving.is_some_and(|leaving| view.homes.contains(&leaving));
        let members = if has_slabs { &view.members } else { staying };
        // So does a hub that held parity, and has just inherited one.
        let hub = hub.filter(|hub| !view.homes.contains(hub));
        let storage_nodes = hub::storage_nodes_after_loss(view.shape, members, hub);
        let striper = Striper::new(view.shape, &storage_nodes, &view.homes, &view.homes);
        let fresh: Vec<Stripe> = striper.cover(uncovered, &view.stripes, &mut self.next_stripe);
        if has_room_for(view, &fresh) {
            view.stripes.extend(fresh);
        }
    }
}

/// Gives each of the lost member's vCPUs to the node that runs the fewest.
fn spread_vcpus(hosts: &mut [NodeId], lost: NodeId, nodes: &[NodeId]) {
    let mut counts = BTreeMap::<NodeId, usize>::new();
    hosts.iter().for_each(|&host| *counts.entry(host).or_default() += 1);
    for host in hosts.iter_mut().filter(|host| **host == lost) {
        *host = *nodes.iter().min_by_key(|node| counts.get(node)).expect("a member survives");
        *counts.entry(*host).or_default() += 1;
    }
}
