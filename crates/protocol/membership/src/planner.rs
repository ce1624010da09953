//! Planned views: taking nodes in, evening the load, and emptying a node.
//!
//! A move takes two views, and no moment of it is unprotected. The first only adds: a mirror of each
//! moving slab on its next home, and whatever stripes and replica the target needs. Once those are
//! seeded, the second switches over and drops what is no longer needed. An emptied node leaves in a third.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spanvm_units::{
    Inheritance, Load, MIN_PROTECTED_MEMBERS, Member, NodeId, Replica, SlabId, Stripe, StripeId, View,
};

use crate::assign::{ids, ring, spread};
use crate::fit::{DoesNotFit, check_fit};
use crate::hub;
use crate::stripes::{Striper, leaves_ample_room};

/// What has to be remembered from one view to the next in order to make it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Planner {
    /// For each of the guest's NUMA nodes, the member that owns it or last did.
    pub owners: Vec<NodeId>,
    pub next_stripe: StripeId,
    /// The member that is being drained.
    pub leaving: Option<NodeId>,
    /// The move that the current view prepares.
    pub moving: Option<Move>,
}

/// Where things will be after the switch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Move {
    /// This stripe and all later ones were made for the move. The earlier ones cover each slab once.
    pub first_new_stripe: StripeId,
    homes: Vec<NodeId>,
    hosts: Vec<NodeId>,
    stripes: BTreeSet<StripeId>,
    replicas: Vec<NodeId>,
}

impl Planner {
    pub fn new(first: &View) -> Self {
        let next_stripe = first.stripes.iter().map(|stripe| stripe.id.next()).max().unwrap_or_default();
        Self { owners: ids(&first.members), next_stripe, leaving: None, moving: None }
    }

    /// Turns a copy of a whole view into the next planned one, unless nothing is left to do.
    pub fn plan(&mut self, mut view: View, joiners: &[Member]) -> Option<View> {
        if let Some(prepared) = self.moving.take() {
            return Some(prepared.switch(view));
        }
        view.members.extend(joiners);
        let staying = self.staying(&view);
        if staying.len() < MIN_PROTECTED_MEMBERS {
            return None;
        }
        let prepared = self.prepare(&view, &staying);
        if prepared.is_some() {
            return prepared;
        }
        let emptied = self.leaving.take()?;
        view.members = staying;
        view.backups.remove(&emptied);
        Some(view)
    }

    /// The view in which the next node in turn is filled in the place of `declining`, unless there is no such node.
    ///
    /// Memory must be whole in `view`. Joiners come in with nothing, since one of them may be the only choice.
    pub fn pass_replica_on(&self, view: &View, declining: NodeId, joiners: &[Member]) -> Option<View> {
        let mut next = View { replicas: view.replicas.clone(), ..view.successor(true) };
        next.members.extend(joiners);
        let (members, staying) = (ids(&next.members), ids(&self.staying(&next)));
        let in_turn = members.iter().skip_while(|&&node| node != declining).chain(&members);
        let mut free = in_turn.filter(|&&node| view.replicas.iter().all(|replica| replica.node != node));
        let taker = *free.find(|node| staying.contains(node))?;
        next.replicas.iter_mut().find(|replica| replica.node == declining && !replica.seeded)?.node = taker;
        next.backups = self.backups(&staying);
        Some(next)
    }

    /// Checks that the others could hold the guest without `node`.
    pub fn check_room_without(&self, view: &View, node: NodeId) -> Result<(), DoesNotFit> {
        let mut trial = Self { leaving: Some(node), moving: None, ..self.clone() };
        let staying = trial.staying(view);
        let (homes, _) = trial.targets(view, &staying);
        let striper = Striper::new(view.shape, &staying, &homes, &homes);
        let stripes = striper.cover(all_slabs(view), &[], &mut trial.next_stripe);
        check_fit(view.shape, &staying, &homes, &stripes)
    }

    pub fn staying(&self, view: &View) -> Vec<Member> {
        view.members.iter().filter(|member| Some(member.id) != self.leaving).copied().collect()
    }

    /// A node that is leaving keeps nobody's checkpoints.
    pub fn backups(&self, staying: &[NodeId]) -> BTreeMap<NodeId, NodeId> {
        let mut backups = ring(staying);
        backups.extend(self.leaving.map(|leaving| (leaving, staying[0])));
        backups
    }

    /// The view that prepares a move, unless everything is where it belongs.
    fn prepare(&mut self, view: &View, staying: &[Member]) -> Option<View> {
        let nodes = ids(staying);
        let (homes, hosts) = self.targets(view, staying);
        let first_new_stripe = self.next_stripe;
        let stripes = self.target_stripes(view, staying, &homes);
        let replicas = target_replicas(view, &nodes);

        let mut next = View { backups: self.backups(&nodes), ..view.clone() };
        next.stripes.extend(stripes.iter().filter(|stripe| !stripe.seeded).cloned());
        for slab in all_slabs(view).filter(|slab| homes[slab.index()] != view.homes[slab.index()]) {
            let holder = homes[slab.index()];
            next.stripes.push(Stripe { id: self.next_stripe, slabs: vec![slab], holder, seeded: false });
            self.next_stripe = self.next_stripe.next();
        }
        let fresh = replicas.iter().filter(|&&node| view.replicas.iter().all(|old| old.node != node));
        next.replicas.extend(fresh.map(|&node| Replica { node, seeded: false }));
        if next == *view && hosts == view.hosts {
            return None;
        }
        let stripes = stripes.iter().map(|stripe| stripe.id).collect();
        self.moving = Some(Move { first_new_stripe, homes, hosts, stripes, replicas });
        Some(next)
    }

    /// Finds new owners for NUMA nodes that have lost theirs, and says where each slab and each vCPU belongs.
    fn targets(&mut self, view: &View, members: &[Member]) -> (Vec<NodeId>, Vec<NodeId>) {
        let staying = &ids(members);
        let newcomers: Vec<NodeId> =
            staying.iter().copied().filter(|node| !self.owners.contains(node)).collect();
        for (owner, node) in self.owners.iter_mut().filter(|owner| !staying.contains(owner)).zip(newcomers) {
            *owner = node;
        }
        let storage_nodes = ids(&hub::storage_nodes(view.shape, members, self.owners.iter().copied()));
        (spread(&view.homes, &self.owners, &storage_nodes), spread(&view.hosts, &self.owners, staying))
    }

    /// Keeps the stripes that still hold after the move, unless starting afresh frees room that is needed.
    fn target_stripes(&mut self, view: &View, staying: &[Member], homes: &[NodeId]) -> Vec<Stripe> {
        let striper = Striper::new(view.shape, staying, &view.homes, homes);
        let (mut patched, broken): (Vec<Stripe>, Vec<Stripe>) = (view.stripes.iter().cloned())
            .partition(|stripe| striper.may_hold_parity(stripe.holder) && stripe.is_spread_over(homes));
        let uncovered = broken.into_iter().flat_map(|stripe| stripe.slabs);
        patched.extend(striper.cover(uncovered, &patched, &mut self.next_stripe));
        let (member, load) = Load::tightest(view.shape, staying, homes, &patched);
        if leaves_ample_room(view.shape, &member, load) {
            return patched;
        }
        let afresh = striper.cover(all_slabs(view), &[], &mut self.next_stripe);
        let (best_member, best_load) = Load::tightest(view.shape, staying, homes, &afresh);
        let (spare, best_spare) = (load.spare_on(&member), best_load.spare_on(&best_member));
        // Beside a hub, the others' room is no cache that matters, and new stripes cost the hub its own twice.
        let has_hub = staying.iter().any(|member| !striper.may_hold_parity(member.id));
        let much = best_spare.abs() / if has_hub { 5 } else { 8 };
        let gains_much = best_spare - spare > much.max(view.shape.slab_pages.into());
        let ends_spilling = (spare + 1..=best_spare).contains(&view.shape.reserve_pages().into());
        if gains_much || ends_spilling { afresh } else { patched }
    }
}

impl Move {
    fn switch(self, mut view: View) -> View {
        let (kept, spent): (Vec<Stripe>, Vec<Stripe>) =
            view.stripes.drain(..).partition(|stripe| self.stripes.contains(&stripe.id));
        let mirrors = spent.into_iter().filter(|stripe| stripe.id >= self.first_new_stripe);
        View {
            inheritances: mirrors.map(|from| Inheritance { slab: from.slabs[0], from }).collect(),
            stripes: kept,
            homes: self.homes,
            hosts: self.hosts,
            devices: if self.replicas.contains(&view.devices) { view.devices } else { self.replicas[0] },
            replicas: self.replicas.iter().map(|&node| Replica { node, seeded: true }).collect(),
            ..view
        }
    }
}

/// The two nodes that should keep the disks: those that do, as far as they stay.
pub(crate) fn target_replicas(view: &View, staying: &[NodeId]) -> Vec<NodeId> {
    let mut nodes = staying.to_vec();
    nodes.sort_by_key(|&node| (node != view.devices, view.replicas.iter().all(|old| old.node != node)));
    nodes.truncate(2);
    nodes
}

fn all_slabs(view: &View) -> impl Iterator<Item = SlabId> + use<> {
    (0..view.shape.slabs()).map(SlabId)
}
