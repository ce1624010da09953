//! Who is coming and going. An identity that has left never comes back.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spanvm_units::{Member, NodeId, View};

use super::{Change, Ledger};
use crate::event::Departure;
use crate::suspension::Suspension;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub member: Member,
    /// Whether the next planned view takes it in.
    pub admitted: bool,
}

/// Why a member wants to stop as if by a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StopReason {
    Signal,
    /// Its memory is damaged, so it would be of no use to a snapshot.
    Damage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Admission {
    pub applicants: Vec<Applicant>,
    /// The member that may stop as if by a crash. There is one at a time, since two would be two losses.
    pub excused: Option<NodeId>,
    /// The silent members that are known to be gone. A commit shows that all members are there, and empties this.
    pub gone: BTreeSet<NodeId>,
    pub departed: BTreeMap<NodeId, Departure>,
}

impl Admission {
    pub fn applicant(&self, node: NodeId) -> Option<&Applicant> {
        self.applicants.iter().find(|applicant| applicant.member.id == node)
    }

    pub(super) fn admitted(&self) -> Vec<Member> {
        self.applicants.iter().filter(|applicant| applicant.admitted).map(|a| a.member).collect()
    }

    pub(super) fn admit(&mut self, node: NodeId) {
        self.applicants.iter_mut().filter(|it| it.member.id == node).for_each(|it| it.admitted = true);
    }

    /// An applicant that the view leaves out must be admitted again.
    pub(super) fn enter(&mut self, view: &View) {
        self.applicants.retain(|applicant| view.member(applicant.member.id).is_none());
        self.applicants.iter_mut().for_each(|applicant| applicant.admitted = false);
    }

    fn depart(&mut self, node: NodeId, departure: Departure) {
        self.applicants.retain(|applicant| applicant.member.id != node);
        self.departed.insert(node, departure);
        self.excused.take_if(|excused| *excused == node);
    }
}

impl Ledger {
    /// Every node that follows the log.
    pub fn followers(&self) -> impl Iterator<Item = Member> {
        self.view
            .members
            .iter()
            .copied()
            .chain(self.admission.applicants.iter().map(|applicant| applicant.member))
    }

    /// Applicants come in one at a time, and only when a planned view can follow at once. One that was admitted to wait
    /// might be dead by the time of its view, and two silent members cannot be evicted.
    pub fn can_admit(&self, node: NodeId) -> bool {
        let is_free =
            self.is_repaired() && self.planner.moving.is_none() && self.admission.admitted().is_empty();
        is_free && self.admission.applicant(node).is_some()
    }

    pub fn knows(&self, node: NodeId) -> bool {
        self.admission.departed.contains_key(&node) || self.followers().any(|member| member.id == node)
    }

    pub fn can_excuse(&self, node: NodeId, reason: StopReason) -> bool {
        self.admission.excused.is_none()
            && !self.commits.exposed
            && (self.is_redundant() || self.commits.view.member(node).is_none())
            && self.can_spare(&[node])
            && (reason == StopReason::Damage
                || self.is_suspension_in_vain()
                || self.could_be_saved_without(node))
    }

    /// Whether the others' folders would have room for a snapshot, beside all that a failover gives them.
    ///
    /// They may be told to stop next. So a member whose loss would leave them none stays, and has the guest suspended while it can be.
    fn could_be_saved_without(&self, node: NodeId) -> bool {
        let mut rest = self.successor();
        rest.members.retain(|member| member.id != node);
        let mut planner = self.planner.clone();
        planner.leaving = None;
        let rest = planner.fail_over(rest, &[node], &[]);
        (rest.members.iter().zip(rest.rooms())).all(|(member, (_, room))| {
            room.most_disk_pages() + room.snapshot_pages() <= member.spill_pages.into()
        })
    }

    /// Whether these members cannot save the guest either: one has a bad disk, or they have tried.
    fn is_suspension_in_vain(&self) -> bool {
        let has_failed = matches!(self.snapshots.suspension, Suspension::Failed(..))
            && self
                .snapshots
                .last
                .as_ref()
                .is_some_and(|last| last.holders.iter().all(|&it| self.view.member(it).is_some()));
        has_failed || !self.planner.bad_disks.is_empty()
    }

    pub(super) fn depart(&mut self, node: NodeId, departure: Departure, changes: &mut Vec<Change>) {
        self.admission.depart(node, departure);
        self.planner.spill_pages.remove(&node);
        self.planner.bad_disks.remove(&node);
        changes.push(Change::Departed(node, departure));
    }
}
