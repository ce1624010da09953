//! A guest on two members outlives either, since each mirrors the other.
//!
//! The survivor *abandons* the other, on a [warrant](crate::Warrant). The guest then stays frozen in its view, and the ledger takes only
//! applications. The first applicant that is ready comes in with the failover's view, so no view has one member.

use spanvm_units::{Epoch, NodeId};

use super::{Change, Command, Ledger};
use crate::event::Departure;
use crate::suspension::Suspension;

impl Ledger {
    /// Whether the rest hold all of the last commit. There are more than two members only while a third waits for its vote.
    pub fn can_abandon(&self, node: NodeId) -> bool {
        (self.view.members.len() == 2 || self.view.members.len() == 3 && self.can_evict(&[node]))
            && self.view.member(node).is_some()
            && self.commits.epoch > Epoch(0)
            && self.snapshots.suspension != Suspension::Done
            && self.leaves_a_copy(&[node])
            && self.leaves_the_commit(&[node])
    }

    /// The member that is out, although no view has followed yet.
    pub fn abandoned(&self) -> Option<NodeId> {
        let [first, second] = self.view.members[..] else { return None };
        [first.id, second.id].into_iter().find(|node| self.admission.departed.contains_key(node))
    }

    pub(super) fn abandon(&mut self, node: NodeId, changes: &mut Vec<Change>) {
        if self.view.members.len() > 2 {
            return self.evict(&[node], &[], changes);
        }
        self.commits.exposed = true;
        // No node joins a guest that is being saved.
        self.snapshots.save_later();
        self.record(format!("node {node} is gone for good, so the guest waits for a new node"));
        self.depart(node, Departure::Evicted, changes);
    }

    /// Whether an applicant can take the place of an abandoned member.
    pub fn can_stand_in(&self, node: NodeId) -> bool {
        self.abandoned().is_some() && self.admission.applicant(node).is_some()
    }

    pub(super) fn stand_in(&mut self, node: NodeId, changes: &mut Vec<Change>) {
        let (lost, joiner) = (self.abandoned(), self.admission.applicant(node).map(|it| it.member));
        let (lost, joiner) = lost.zip(joiner).expect("it can stand in");
        self.fail_over(&[lost], Some(joiner), &[], changes);
        self.record(format!("node {node} at {} joined", joiner.address));
    }

    /// Whether a command is void, since the guest waits for a new member.
    pub(super) fn is_void_for_survivor(&self, command: &Command) -> bool {
        self.abandoned().is_some()
            && !matches!(
                command,
                Command::Apply(_) | Command::Admit(_) | Command::Withdraw(_) | Command::SpillRoom(..)
            )
    }
}
