//! The contract with the engine, checked from what the nodes staged and what they were told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use spanvm_membership::{Replica, Staged, View};
use spanvm_units::{Epoch, NodeId, SlabId, ViewId};

pub struct Oracle {
    /// Every view, in order.
    pub views: Vec<Arc<View>>,
    /// Each commit in order: its view, and what all of the members said.
    pub commits: Vec<(ViewId, Staged)>,
    pub evicted: Vec<NodeId>,
    staged: BTreeMap<(ViewId, Epoch), BTreeMap<NodeId, Staged>>,
    pub draining: BTreeSet<NodeId>,
    /// The replicas that were filled in each view.
    pub sealed: BTreeSet<(ViewId, NodeId)>,
    /// The members that had the room that each view asked for.
    pub claimed: BTreeSet<(ViewId, NodeId)>,
    /// The views whose new stripes were never seeded.
    pub given_up: BTreeSet<ViewId>,
}

impl Oracle {
    pub fn new(first: Arc<View>) -> Self {
        first.check().unwrap();
        let (commits, evicted, staged, draining, sealed, claimed, given_up) = Default::default();
        Self { views: vec![first], commits, evicted, staged, draining, sealed, claimed, given_up }
    }

    pub fn view(&self) -> &Arc<View> {
        self.views.last().unwrap()
    }

    pub fn observe_staged(&mut self, node: NodeId, view: ViewId, epoch: Epoch, staged: Staged) {
        self.staged.entry((view, epoch)).or_default().insert(node, staged);
    }

    pub fn observe_commit(&mut self, view: &View, epoch: Epoch) {
        if let Some((committed_in, _)) = self.commits.get(epoch.index() - 1) {
            return assert_eq!(*committed_in, view.id, "epoch {epoch} was committed in two views");
        }
        assert_eq!(view.id, self.view().id, "a commit was announced after its view ended");
        let reports = self.staged.remove(&(view.id, epoch)).unwrap();
        assert_eq!(reports.len(), view.members.len(), "epoch {epoch} was committed before all had staged it");
        let (whole, quiesced) = (reports.values().all(|s| s.whole), reports.values().all(|s| s.quiesced));
        self.commits.push((view.id, Staged { whole, quiesced }));
    }

    pub fn observe_seeding(&self, view: &View) {
        let has_room = |node| self.claimed.contains(&(view.id, node));
        assert!(view.claimants().into_iter().all(has_room), "parity is made where there is no room");
    }

    pub fn observe_view(&mut self, view: &Arc<View>) {
        if let Some(known) = self.views.get(view.id.index() - 1) {
            return assert_eq!(known, view, "two views have one number");
        }
        let mut before = View::clone(self.view());
        before.stripes.retain(|stripe| stripe.seeded || !self.given_up.contains(&before.id));
        view.check().unwrap();
        let copies = Vec::from_iter(view.replicas.iter().filter(|it| it.seeded).map(|it| it.node));
        assert!(copies.iter().all(|&node| self.has_copy(&before, node)), "a replica was never filled");
        view.check_follows(&before, self.is_whole()).unwrap();
        let (resume, then) = (view.resume.as_ref().unwrap(), self.last_committed_in().unwrap());
        assert_eq!(resume.epoch.index(), self.commits.len());
        let sources =
            resume.vcpu_sources.iter().zip(&then.hosts).chain([(&resume.devices_source, &then.devices)]);
        let has_two = before.shape.tolerance.losses() == 2;
        for (source, host) in sources {
            let backup = &then.backups[host];
            assert!(source == host || source == backup || has_two && *source == then.backups[backup]);
        }

        let gone: Vec<NodeId> =
            before.members.iter().map(|m| m.id).filter(|&id| view.member(id).is_none()).collect();
        let (was_protected, was_whole, then) = (self.is_memory_protected(), self.is_whole(), then.clone());
        let &(last_view, last) = self.commits.last().unwrap();
        let may_be_planned = was_whole && last_view == before.id && last.quiesced;
        // Only where parity has no room may a guest that is not protected lose a node, whose own slabs have parity.
        let is_cramped =
            self.given_up.contains(&before.id) || before.members.iter().any(|it| it.spill_pages != u32::MAX);
        // A second parity allows a failover in a repair, and a mirror that of a pair.
        let could_spare = has_two
            && then.members.len().min(before.members.len()) >= 3
            && has_parity_for(&before, was_whole, &gone)
            || then.members.len() == 2 && has_parity_for(&before, was_whole, &gone)
            || self.survives_loss_of(|home| gone.contains(&home) || !is_cramped);
        let keeps_copies = copies.len() >= before.replicas.iter().filter(|it| it.seeded).count().min(2);
        assert!(keeps_copies || !gone.is_empty(), "a copy was given up that the guest needs");
        self.views.push(view.clone());
        match gone[..] {
            [] => assert!(may_be_planned && (!was_protected || self.is_memory_protected())),
            [node]
                if may_be_planned
                    && self.draining.contains(&node)
                    && self.survives_loss_of(|home| was_protected || home == node) =>
            {
                assert!(keeps_copies)
            }
            [node] => {
                assert!(could_spare || then.member(node).is_none(), "a failover without protection");
                self.evicted.push(node);
            }
            [_, _] if has_two && could_spare => self.evicted.extend(gone),
            _ => panic!("{gone:?} left at once"),
        }
    }

    /// Within a view no copy counts that was not filled, and two are never made fewer. The devices have one beside them, or two elsewhere.
    pub fn observe_replicas(&self, view: ViewId, replicas: &[Replica]) {
        let view = &self.views[view.index() - 1];
        let copies = || replicas.iter().filter(|it| it.seeded);
        assert!(copies().all(|it| self.has_copy(view, it.node)));
        assert!(copies().any(|it| it.node == view.devices) || copies().count() >= 2);
        assert!(copies().count() >= view.replicas.iter().filter(|it| it.seeded).count().min(2));
    }

    fn has_copy(&self, view: &View, node: NodeId) -> bool {
        view.replica(node).is_some_and(|it| it.seeded || self.sealed.contains(&(view.id, node)))
    }

    pub fn is_protected(&self) -> bool {
        let view = self.view();
        self.is_memory_protected()
            && view.replicas.iter().filter(|it| self.has_copy(view, it.node)).count() >= 2
    }

    fn is_memory_protected(&self) -> bool {
        self.survives_loss_of(|_| true)
    }

    /// Whether memory is protected, but for the slabs of homes that a rule does not pick.
    fn survives_loss_of(&self, is_chosen: impl Fn(NodeId) -> bool) -> bool {
        let (view, whole) = (self.view(), self.is_whole() && !self.given_up.contains(&self.view().id));
        let Some(then) = self.last_committed_in() else { return false };
        let covered: BTreeSet<_> =
            view.stripes.iter().filter(|s| s.seeded || whole).flat_map(|s| &s.slabs).collect();
        let mut sources =
            then.hosts.iter().chain([&then.devices]).flat_map(|host| [*host, then.backups[host]]);
        (0..).zip(&view.homes).all(|(slab, &home)| !is_chosen(home) || covered.contains(&SlabId(slab)))
            && sources.all(|node| view.member(node).is_some())
            && view.members.len() >= 3
    }

    fn is_whole(&self) -> bool {
        let of_this_view = self.commits.iter().rev().take_while(|(view, _)| *view == self.view().id);
        of_this_view.into_iter().any(|(_, staged)| staged.whole)
    }

    fn last_committed_in(&self) -> Option<&Arc<View>> {
        self.commits.last().map(|(view, _)| &self.views[view.index() - 1])
    }
}

/// Whether each slab of the `gone` nodes is in a stripe that has a complete parity left for every slab that it loses.
fn has_parity_for(view: &View, is_whole: bool, gone: &[NodeId]) -> bool {
    let filled = view.stripes.iter().filter(|it| it.seeded || is_whole).flat_map(|it| it.parities());
    let left = Vec::from_iter(filled.chain(view.degraded.clone()).filter(|it| !gone.contains(&it.holder)));
    let is_lost = |slab: &SlabId| gone.contains(&view.homes[slab.index()]);
    (0..view.homes.len() as u32).map(SlabId).filter(is_lost).all(|slab| {
        left.iter().filter(|parity| parity.slabs.contains(&slab)).any(|parity| {
            left.iter().filter(|it| it.stripe == parity.stripe).count()
                >= parity.slabs.iter().copied().filter(is_lost).count()
        })
    })
}
