//! The contract with the engine, checked from what the nodes staged and what they were told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use spanvm_membership::{Staged, View};
use spanvm_units::{Epoch, NodeId, SlabId, ViewId};

pub struct Oracle {
    /// Every view, in order.
    pub views: Vec<Arc<View>>,
    /// Each commit in order: its view, and what all of the members said.
    pub commits: Vec<(ViewId, Staged)>,
    pub evicted: Vec<NodeId>,
    staged: BTreeMap<(ViewId, Epoch), BTreeMap<NodeId, Staged>>,
    pub draining: BTreeSet<NodeId>,
    /// The views in which a member has declined its replica.
    pub declined: BTreeSet<ViewId>,
}

impl Oracle {
    pub fn new(first: Arc<View>) -> Self {
        first.check().unwrap();
        let (commits, evicted, staged, draining) = Default::default();
        Self { views: vec![first], commits, evicted, staged, draining, declined: BTreeSet::new() }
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
        let is_memory_whole = reports.values().all(|s| s.is_memory_whole);
        self.commits.push((view.id, Staged { whole, is_memory_whole, quiesced }));
    }

    pub fn observe_view(&mut self, view: &Arc<View>) {
        if let Some(known) = self.views.get(view.id.index() - 1) {
            return assert_eq!(known, view, "two views have one number");
        }
        let before = self.view().clone();
        view.check().unwrap();
        if self.declined.contains(&before.id) && before.members.iter().all(|m| view.member(m.id).is_some()) {
            return self.observe_passed_replica(view);
        }
        view.check_follows(&before, self.is_whole()).unwrap();
        let (resume, then) = (view.resume.as_ref().unwrap(), self.last_committed_in().unwrap());
        assert_eq!(resume.epoch.index(), self.commits.len());
        let sources =
            resume.vcpu_sources.iter().zip(&then.hosts).chain([(&resume.devices_source, &then.devices)]);
        sources.for_each(|(source, host)| assert!(source == host || *source == then.backups[host]));

        let gone: Vec<NodeId> =
            before.members.iter().map(|m| m.id).filter(|&id| view.member(id).is_none()).collect();
        let (was_protected, was_whole, then) = (self.is_protected(), self.is_whole(), then.clone());
        let &(last_view, last) = self.commits.last().unwrap();
        let may_be_planned = was_whole && last_view == before.id && last.quiesced;
        let could_spare = self.survives_loss_of(|home| gone.contains(&home));
        self.views.push(view.clone());
        match gone[..] {
            [] => assert!(may_be_planned && (!was_protected || self.is_protected())),
            [node]
                if may_be_planned
                    && self.draining.contains(&node)
                    && self.survives_loss_of(|home| was_protected || home == node) => {}
            [node] => {
                assert!(could_spare || then.member(node).is_none(), "a failover without protection");
                self.evicted.push(node);
            }
            _ => panic!("{gone:?} left at once"),
        }
    }

    /// Memory stays where it is, and no replica counts as seeded that was not.
    fn observe_passed_replica(&mut self, view: &Arc<View>) {
        let (before, &(last_view, last)) = (self.view(), self.commits.last().unwrap());
        assert!(last_view == before.id && last.is_memory_whole && last.quiesced);
        view.check_follows(before, true).unwrap();
        assert_eq!(
            (&view.homes, view.resume.as_ref().unwrap().epoch.index()),
            (&before.homes, self.commits.len())
        );
        assert!(view.replicas.iter().all(|replica| replica.seeded == before.replicas.contains(replica)));
        self.views.push(view.clone());
    }

    pub fn is_protected(&self) -> bool {
        self.survives_loss_of(|_| true)
    }

    /// Whether the guest is protected, but for the slabs of homes that a rule does not pick.
    fn survives_loss_of(&self, is_chosen: impl Fn(NodeId) -> bool) -> bool {
        let (view, whole) = (self.view(), self.is_whole());
        let Some(then) = self.last_committed_in() else { return false };
        let covered: BTreeSet<_> =
            view.stripes.iter().filter(|s| s.seeded || whole).flat_map(|s| &s.slabs).collect();
        let mut sources =
            then.hosts.iter().chain([&then.devices]).flat_map(|host| [*host, then.backups[host]]);
        (0..).zip(&view.homes).all(|(slab, &home)| !is_chosen(home) || covered.contains(&SlabId(slab)))
            && view.replicas.iter().filter(|replica| replica.seeded || whole).count() >= 2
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
