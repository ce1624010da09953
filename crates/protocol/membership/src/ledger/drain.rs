//! Taking a member out at the operator's wish. A drain is refused, or called off, unless the rest stay protected.

use serde::{Deserialize, Serialize};
use spanvm_units::{MIN_COPIES, MIN_PROTECTED_MEMBERS, NodeId};

use super::{Change, Ledger};
use crate::fit::DoesNotFit;

/// Why a node cannot be drained.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DrainRefused {
    /// The guest has only its first view.
    #[error("the guest runs without protection, so nothing can move")]
    Unprotected,
    /// There is no such member.
    #[error("node {0} is not a member")]
    NoMember(NodeId),
    /// One node is drained at a time.
    #[error("node {0} is being drained: wait until it has left")]
    Busy(NodeId),
    /// The rest could not survive a loss.
    #[error(
        "fewer than {MIN_PROTECTED_MEMBERS} nodes would be left, too few for protection: add a node first"
    )]
    TooFew,
    /// The rest have too little memory.
    #[error("there is no room, so add a node first: {0}")]
    NoRoom(DoesNotFit),
    /// They could hold the guest, but not the old parity beside the new on the way.
    #[error(
        "there is no room for the move in the other nodes' memory and folders: free some disk there, or add a node first"
    )]
    NoRoomToMove,
    /// The rest cannot take over its replica.
    #[error(
        "fewer than {MIN_COPIES} other nodes have a good disk with room for a replica: make room, or add a node"
    )]
    NoDisk,
}

impl Ledger {
    pub fn check_drain(&self, node: NodeId) -> Result<(), DrainRefused> {
        self.view.member(node).ok_or(DrainRefused::NoMember(node))?;
        if let Some(other) = self.planner.leaving.filter(|&leaving| leaving != node) {
            return Err(DrainRefused::Busy(other));
        }
        if self.view.members.len() <= MIN_PROTECTED_MEMBERS {
            return Err(DrainRefused::TooFew);
        }
        if self.relies_on_disk_of(node) {
            return Err(DrainRefused::NoDisk);
        }
        self.planner.check_room_without(&self.view, node).map_err(DrainRefused::NoRoom)?;
        let can_move = self.planner.leaving == Some(node) || self.planner.can_empty(&self.view, node);
        can_move.then_some(()).ok_or(DrainRefused::NoRoomToMove)
    }

    /// Whether a member has a replica that the others have too few good disks to take over.
    pub(super) fn relies_on_disk_of(&self, node: NodeId) -> bool {
        let good_disks = self.view.peers_of(node).filter(|peer| !self.planner.bad_disks.contains(peer));
        self.replicas.current.iter().any(|replica| replica.node == node) && good_disks.count() < MIN_COPIES
    }

    pub(super) fn drain(&mut self, node: NodeId, changes: &mut Vec<Change>) {
        changes.push(Change::DrainAnswered(node));
        if self.planner.leaving == Some(node) || self.admission.departed.contains_key(&node) {
            return;
        }
        match self.check_drain(node) {
            Ok(()) => {
                (self.planner.leaving, self.planner.wanted_ram_pages, self.unsettled) =
                    (Some(node), None, true);
                self.record(format!("node {node} is being drained"));
                self.review();
            }
            Err(refusal) => self.record(format!("node {node} cannot be drained: {refusal}")),
        }
    }

    /// Calls a drain off if a failover or a bad disk has taken away its room.
    pub(super) fn review_drain(&mut self) {
        let Some(node) = self.planner.leaving else { return };
        if let Err(refusal) = self.check_drain(node) {
            self.planner.leaving = None;
            self.record(format!("the drain of node {node} is called off: {refusal}"));
        }
    }
}
