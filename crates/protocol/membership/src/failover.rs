//! The view that follows the loss of one member, or of two.
//!
//! Only what the lost member held moves. Each of its slabs goes to the holder of its parity, and takes the
//! parity's place there, so the survivors resume at once. A move that was being prepared is given up. New parity is
//! made only if all of it fits, since a part would protect nothing. A parity that a degraded stripe can spare protects
//! the guest until then. The new stripes are the old ones, mended, unless fresh ones leave more room.

use std::collections::{BTreeMap, BTreeSet};

use spanvm_units::{Inheritance, Load, Member, NodeId, SlabId, Stripe, View};

use crate::assign::ids;
use crate::fit::has_room_for;
use crate::hub;
use crate::margin::drop_useless_parity;
use crate::planner::Planner;
use crate::stripes::{Striper, leaves_ample_room};

impl Planner {
    /// Finds a new place for everything that a view still gives to the `lost` nodes, which are no longer members.
    pub(crate) fn fail_over(&mut self, mut view: View, lost: &[NodeId], doubtful_disks: &[NodeId]) -> View {
        self.update_rooms(&mut view);
        if let Some(abandoned) = self.moving.take() {
            view.stripes.retain(|stripe| stripe.id < abandoned.first_new_stripe);
        }
        let staying = self.staying(&view);
        let nodes = ids(&staying);
        self.inherit_slabs(&mut view, lost, &staying);
        spread_vcpus(&mut view.hosts, lost, &nodes);
        view.replicas.retain(|replica| !lost.contains(&replica.node));
        self.arrange_replicas(&mut view, doubtful_disks);
        view.backups = self.backups(&nodes);
        view
    }

    fn inherit_slabs(&mut self, view: &mut View, lost: &[NodeId], staying: &[Member]) {
        let (hub, uncovered) = (hub::hub_of(view), degrade_stripes(view, lost));
        // A node that is being drained still has slabs, which need stripes like any others.
        let has_slabs = self.leaving.is_some_and(|leaving| view.homes.contains(&leaving));
        let members = if has_slabs { &view.members } else { staying };
        // So does a hub that held parity, and has just inherited one.
        let hub = hub.filter(|hub| !view.homes.contains(hub));
        let storage_nodes = hub::storage_nodes_after_loss(view.shape, members, hub);
        let stripers = (1..=view.shape.tolerance.losses()).rev().map(|parities| {
            Striper::new(view.shape, &storage_nodes, &view.homes, &view.homes).with_at_most(parities)
        });
        let stripers = stripers.clone().chain(stripers.filter_map(|it| it.passing_over_full(view)));
        // Mended stripes may cost a join two more views, each of which would empty a hub's cache.
        let (may_mend, mut choices) = (storage_nodes.len() == members.len(), Vec::new());
        for striper in stripers {
            let afresh = striper.cover(uncovered.clone(), &view.stripes, &mut self.next_stripe);
            let mended = may_mend.then(|| striper.mend(view, &uncovered, &mut self.next_stripe));
            choices.extend(mended.filter(|mended| is_as_good(view, mended, &afresh)));
            choices.push(afresh);
        }
        let fitting = |view: &View| choices.iter().find(|fresh| has_room_for(view, fresh));
        if let Some(fresh) = fitting(view).or_else(|| drop_useless_parity(view).then(|| fitting(view))?) {
            view.stripes.extend_from_slice(fresh);
        }
    }
}

/// Whether mended stripes have as many parities as fresh ones, and leave the fullest member ample room or nearly as much.
fn is_as_good(view: &View, mended: &[Stripe], afresh: &[Stripe]) -> bool {
    let tightest =
        |added| Load::tightest(view.shape, &view.members, &view.homes, &[&view.stripes[..], added].concat());
    let ((member, load), (best_member, best_load)) = (tightest(mended), tightest(afresh));
    let best_spare = best_load.spare_on(&best_member);
    let slack_pages =
        i64::from((2 * view.shape.slab_pages).max(member.budget_pages / 32)).max(best_spare / 8);
    let parities = |stripes: &[Stripe]| stripes.iter().map(|stripe| stripe.holders().count()).min();
    parities(mended) >= parities(afresh)
        && (load.spare_on(&member) + slack_pages >= best_spare
            || leaves_ample_room(view.shape, &member, load))
}

/// Takes apart the stripes that have lost a part or were never filled, and returns the slabs that are in no other. Each lost slab takes the
/// first parity that its stripe has left.
fn degrade_stripes(view: &mut View, lost: &[NodeId]) -> Vec<SlabId> {
    let View { stripes, homes, degraded, inheritances, .. } = view;
    let is_broken = |stripe: &mut Stripe| {
        let mut nodes = stripe.slabs.iter().map(|slab| homes[slab.index()]).chain(stripe.holders());
        !stripe.seeded || nodes.any(|node| lost.contains(&node))
    };
    let broken = Vec::from_iter(stripes.extract_if(.., is_broken));
    degraded.extend(broken.iter().filter(|stripe| stripe.seeded).flat_map(Stripe::parities));
    inheritances.retain(|inheritance| !lost.contains(&inheritance.from.holder));
    for from in std::mem::take(degraded).into_iter().filter(|parity| !lost.contains(&parity.holder)) {
        match from.slabs.iter().copied().find(|slab| lost.contains(&homes[slab.index()])) {
            Some(slab) => {
                homes[slab.index()] = from.holder;
                inheritances.push(Inheritance { slab, from });
            }
            None => degraded.push(from),
        }
    }
    assert!(!homes.iter().any(|home| lost.contains(home)), "a lost slab has no parity");
    let striped = BTreeSet::from_iter(stripes.iter().chain(&broken).flat_map(|stripe| &stripe.slabs));
    let bare = (0..homes.len() as u32).map(SlabId).filter(|slab| !striped.contains(slab));
    broken.iter().flat_map(|stripe| &stripe.slabs).copied().chain(bare).collect()
}

/// Gives each of the lost members' vCPUs to the node that runs the fewest.
fn spread_vcpus(hosts: &mut [NodeId], lost: &[NodeId], nodes: &[NodeId]) {
    let mut counts = BTreeMap::<NodeId, usize>::new();
    hosts.iter().for_each(|&host| *counts.entry(host).or_default() += 1);
    for host in hosts.iter_mut().filter(|host| lost.contains(host)) {
        *host = *nodes.iter().min_by_key(|node| counts.get(node)).expect("a member survives");
        *counts.entry(*host).or_default() += 1;
    }
}
