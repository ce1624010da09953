//! Planned views: taking nodes in, evening the load, and emptying a node.
//!
//! A move takes two views, and no moment of it is unprotected. The first only adds: a mirror of each
//! moving slab on its next home, and whatever stripes and replica the target needs. Once those are
//! seeded, the second switches over and drops what is no longer needed. An emptied node leaves in a third.
//! A move that does not fit is made in [batches](crate::batch), of two views each.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, Inheritance, MIN_PROTECTED_MEMBERS, Member, NodeId, Stripe, StripeId, View};

use crate::assign::{ids, ring, spread};
use crate::batch::{Batch, all_slabs};
use crate::fit::{DoesNotFit, check_fit};
use crate::hub;
use crate::margin::{drop_useless_parity, margin_of};
use crate::replicas::passed_over;
use crate::stripes::Striper;

/// What has to be remembered from one view to the next in order to make it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Planner {
    /// For each of the guest's NUMA nodes, the member that owns it or last did.
    pub owners: Vec<NodeId>,
    /// A snapshot does not keep them. If they are not its members in order, slabs and vCPUs move only to even the load.
    pub are_owners_known: bool,
    pub next_stripe: StripeId,
    /// The member that is being drained.
    pub leaving: Option<NodeId>,
    /// The RAM that the guest is to [grow](crate::growth) to.
    pub wanted_ram_pages: Option<u32>,
    /// The move that the current view prepares.
    pub moving: Option<Move>,
    /// Whether the last plan stopped short for lack of room.
    pub is_cramped: bool,
    /// The room for spilling that nodes have reported since they came.
    pub spill_pages: BTreeMap<NodeId, u32>,
    /// The members whose disks are full, failing or hung, and so are given no replica.
    pub bad_disks: BTreeSet<NodeId>,
    /// The members whose disks take no more of their second parities, each with the commit at which those are given up.
    pub stuck_parities: BTreeMap<NodeId, Epoch>,
}

/// Where things will be after the switch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Move {
    /// This stripe and all later ones were made for the move. The earlier ones cover each slab once.
    pub first_new_stripe: StripeId,
    homes: Vec<NodeId>,
    hosts: Vec<NodeId>,
    stripes: BTreeSet<StripeId>,
    /// The [margin](crate::margin) that the switch may go down to.
    least_margin: usize,
}

impl Planner {
    pub fn new(first: &View) -> Self {
        let broken = first.degraded.iter().chain(first.inheritances.iter().map(|it| &it.from));
        let stripes = first.stripes.iter().map(|stripe| stripe.id).chain(broken.map(|it| it.stripe));
        let next_stripe = stripes.map(|id| id.next()).max().unwrap_or_default();
        let (mut owners, hub) = (ids(&first.members), hub::hub_of(first).filter(|_| first.is_held()));
        owners.sort_by_key(|&node| Some(node) != hub);
        let mut planner = Self {
            owners,
            are_owners_known: true,
            next_stripe,
            leaving: None,
            wanted_ram_pages: None,
            moving: None,
            is_cramped: false,
            spill_pages: BTreeMap::new(),
            bad_disks: passed_over(first),
            stuck_parities: BTreeMap::new(),
        };
        if first.is_held() {
            planner.are_owners_known = planner.targets(first, &first.members).0 == first.homes;
        }
        planner
    }

    /// Turns a copy of a whole view into the next planned one, unless nothing is left to do.
    pub fn plan(&mut self, mut view: View, joiners: &[Member]) -> Option<View> {
        if self.moving.is_none() {
            view.members.extend(joiners);
        }
        self.update_rooms(&mut view);
        if let Some(prepared) = self.moving.take() {
            let mut view = prepared.switch(view);
            self.arrange_replicas(&mut view, &[]);
            return Some(view);
        }
        let staying = self.staying(&view);
        if staying.len() < MIN_PROTECTED_MEMBERS {
            return None;
        }
        view.shape = view.shape.grown_to(staying.len());
        let prepared = self
            .prepare(&view, &staying)
            .or_else(|| drop_useless_parity(&mut view).then(|| self.prepare(&view, &staying))?);
        if prepared.is_some() {
            return prepared;
        } else if self.leaving.is_none() {
            return self.grow(&view);
        }
        let emptied = self.leaving.take_if(|leaving| !view.loads().contains_key(leaving))?;
        view.members = staying;
        view.backups.remove(&emptied);
        Some(view)
    }

    /// Checks that the others could hold the guest without `node`. It is enough that some could, since the smallest only add room.
    pub fn check_room_without(&self, view: &View, node: NodeId) -> Result<(), DoesNotFit> {
        let staying = Vec::from_iter(view.members.iter().copied().filter(|member| member.id != node));
        let budgets = BTreeSet::from_iter(staying.iter().map(|member| member.budget_pages));
        let fits_above = |budget: &u32| {
            let larger = Vec::from_iter(staying.iter().copied().filter(|it| it.budget_pages > *budget));
            larger.len() >= MIN_PROTECTED_MEMBERS && self.check_room_on(view, &larger).is_ok()
        };
        self.check_room_on(view, &staying)
            .or_else(|why| budgets.iter().any(fits_above).then_some(()).ok_or(why))
    }

    fn check_room_on(&self, view: &View, members: &[Member]) -> Result<(), DoesNotFit> {
        let (homes, _) = self.clone().targets(view, members);
        let striper = Striper::new(view.shape, members, &homes, &homes).with_at_most(1);
        let stripes = striper.cover(all_slabs(view), &[], &mut StripeId(0));
        check_fit(view.shape, members, &homes, &stripes)
    }

    /// Whether every view on the way to one without `node` would fit.
    pub fn can_empty(&self, view: &View, node: NodeId) -> bool {
        let (mut trial, mut view) = (Self { leaving: Some(node), ..self.clone() }, view.clone());
        while let Some(next) = trial.leaving.and_then(|_| trial.plan(view.successor(true), &[])) {
            view = next;
        }
        trial.leaving.is_none()
    }

    /// The room for spilling that the next view takes a node to have.
    pub fn spill_pages_of(&self, member: &Member) -> u32 {
        self.spill_pages.get(&member.id).copied().unwrap_or(member.spill_pages)
    }

    pub(crate) fn update_rooms(&self, view: &mut View) {
        view.members.iter_mut().for_each(|member| member.spill_pages = self.spill_pages_of(member));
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
        let Batch { homes, stripes, added, next_stripe, is_partial, least_margin } =
            Batch::towards(view, staying, &homes, first_new_stripe);
        let lacks_parity =
            stripes.iter().any(|stripe| stripe.holders().count() < view.shape.tolerance.losses());
        (self.next_stripe, self.is_cramped) = (next_stripe, is_partial || lacks_parity);

        let mut next = View { backups: self.backups(&nodes), ..view.clone() };
        next.stripes.extend(added);
        self.arrange_replicas(&mut next, &[]);
        if next == *view && hosts == view.hosts && stripes == view.stripes {
            return None;
        }
        let stripes = stripes.iter().map(|stripe| stripe.id).collect();
        self.moving = Some(Move { first_new_stripe, homes, hosts, stripes, least_margin });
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
        let owners = if self.are_owners_known { &self.owners[..] } else { &[] };
        (spread(&view.homes, owners, &storage_nodes), spread(&view.hosts, owners, staying))
    }
}

impl Move {
    /// The move is given up instead if a disk has lost some of its new parity, and the old is better.
    fn switch(self, mut view: View) -> View {
        let (kept, spent): (Vec<Stripe>, Vec<Stripe>) =
            view.stripes.iter().cloned().partition(|stripe| self.stripes.contains(&stripe.id));
        let mirrors =
            spent.iter().filter(|stripe| stripe.id >= self.first_new_stripe).flat_map(Stripe::parities);
        let switched = View {
            inheritances: mirrors.map(|from| Inheritance { slab: from.slabs[0], from }).collect(),
            degraded: if self.homes == view.homes && !view.covers_all(&kept) {
                view.degraded.clone()
            } else {
                Vec::new()
            },
            stripes: kept,
            homes: self.homes,
            hosts: self.hosts,
            ..view.clone()
        };
        view.stripes.retain(|stripe| stripe.id < self.first_new_stripe);
        if margin_of(&switched) >= self.least_margin.min(margin_of(&view)) { switched } else { view }
    }
}
