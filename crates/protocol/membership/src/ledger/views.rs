//! When one view gives way to the next: as planned, after a quiesced commit, or at once, for an eviction.

use std::sync::Arc;

use spanvm_units::{MIN_PROTECTED_MEMBERS, Member, NodeId, View};

use super::{Change, DrainRefused, Ledger};
use crate::event::Departure;
use crate::margin::margin_of;
use crate::suspension::Suspension;

impl Ledger {
    /// Whether memory is whole, and no replica is being filled. A view would begin a fill anew, so most wait for this.
    pub(super) fn is_repaired(&self) -> bool {
        self.commits.whole && self.replicas.current.iter().all(|replica| replica.seeded)
    }

    /// The current view, as the next one finds it.
    pub(super) fn successor(&self) -> View {
        let degraded = self.degraded().into();
        View { replicas: self.replicas.current.clone(), degraded, ..self.view.successor(self.commits.whole) }
    }

    /// Decides whether a planned view is due: for a move, for the replicas, or else for a suspension.
    pub(super) fn review(&mut self) {
        if self.planner.moving.is_none() && self.planner.leaving.is_some_and(|it| self.relies_on_disk_of(it))
        {
            self.review_drain();
        }
        if self.is_repaired() && self.unsettled {
            self.review_plan();
        }
        let (is_repaired, replicas_move) = (self.is_repaired(), self.view_with_other_replicas().is_some());
        self.replicas.is_refilling &=
            !is_repaired || replicas_move || self.view.members.len() < MIN_PROTECTED_MEMBERS;
        self.quiescing = replicas_move
            || (is_repaired && (self.unsettled || self.snapshots.suspension == Suspension::Asked));
    }

    /// Finds out whether anything is left to move, and calls off a drain that can get no further.
    fn review_plan(&mut self) {
        let mut trial = self.planner.clone();
        self.unsettled = trial.plan(self.successor(), &self.admission.admitted()).is_some();
        self.planner.is_cramped = trial.is_cramped;
        if !self.unsettled {
            self.planner.wanted_ram_pages = None;
        }
        if let Some(node) = self.planner.leaving.take_if(|_| !self.unsettled) {
            self.record(format!("the drain of node {node} is called off: {}", DrainRefused::NoRoomToMove));
            self.review_plan();
        }
    }

    pub(super) fn enter_due_view(&mut self, changes: &mut Vec<Change>) {
        if self.is_repaired() && self.unsettled {
            self.enter_planned_view(changes);
        } else if let Some(view) = self.view_with_other_replicas() {
            self.enter(view, changes);
        } else {
            self.enter_held_view(changes);
        }
    }

    pub(super) fn evict(&mut self, lost: &[NodeId], doubtful_disks: &[NodeId], changes: &mut Vec<Change>) {
        self.fail_over(lost, None, doubtful_disks, changes);
    }

    pub(super) fn fail_over(
        &mut self,
        lost: &[NodeId],
        joiner: Option<Member>,
        doubtful_disks: &[NodeId],
        changes: &mut Vec<Change>,
    ) {
        let (mut rest, epoch) = (self.successor(), self.commits.epoch);
        rest.members.extend(joiner);
        let evicted = Vec::from_iter(rest.members.extract_if(.., |member| lost.contains(&member.id)));
        // From here on the ledger speaks of the new view, so that a drain is judged by who is left.
        self.view = Arc::new(rest.clone());
        for Member { id, address, .. } in &evicted {
            self.record(format!(
                "node {id} was lost at {address}, and the guest went back to the commit of epoch {epoch}"
            ));
        }
        self.planner.leaving.take_if(|leaving| lost.contains(leaving));
        self.planner.wanted_ram_pages = None;
        self.review_drain();
        let least_margin = self.spare_parities(lost).unwrap_or(0);
        let view = self.planner.fail_over(rest, lost, doubtful_disks);
        debug_assert!(margin_of(&view) >= least_margin, "a failover drops parity that protects the guest");
        self.unsettled |= view.members.iter().any(|member| !self.planner.owners.contains(&member.id));
        self.unsettled |= !view.covers_all(&view.stripes);
        self.planner.is_cramped |= view.shape.tolerance.losses() > 1 && !view.has_second_parity();
        (self.commits.exposed, self.replicas.is_refilling, self.commits.failovers) =
            (true, true, self.commits.failovers + evicted.len() as u32);
        self.snapshots.save_later();
        self.enter(view, changes);
        evicted.iter().for_each(|member| self.depart(member.id, Departure::Evicted, changes));
    }

    pub(super) fn enter(&mut self, mut view: View, changes: &mut Vec<Change>) {
        let is_held = matches!(self.snapshots.suspension, Suspension::Saving(_));
        view.resume = Some(self.commits.resume_in(&view, is_held));
        (self.view, self.commits.whole, self.quiescing) = (Arc::new(view), false, false);
        self.admission.enter(&self.view);
        (self.replicas.current, self.claimants) = (self.view.replicas.clone(), self.view.claimants());
        self.snapshots.last.iter_mut().for_each(|snapshot| snapshot.review(&self.view));
        changes.push(Change::Entered(self.view.clone()));
    }
}
