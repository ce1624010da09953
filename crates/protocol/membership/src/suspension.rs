//! Suspending a guest, as the log sees it, and going on from a snapshot.
//!
//! A suspension is a planned view in which the guest is *held* at its commit. Each member saves its share of that view,
//! and says so in the log. The last to do so ends the log: no view follows, so the shares stay current. If a member is
//! lost first, the guest fails over and is held again once it is whole. So it is if a member asks for time, a few times over. If one cannot
//! save its share, the guest runs on.
//!
//! To resume is to found a new log on the view that follows the held one. A member whose share is gone is evicted from it.
//!
//! A guest that has gone on from a held view may give no client anything new, and change no disk, until that snapshot is *spent*.
//! It takes the word of two members, since the snapshot could be resumed without the folder of one.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, NodeId, View, ViewId};

use crate::assign::ids;
use crate::ledger::Ledger;

const WITNESSES: usize = 2;

/// How far a suspension has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Suspension {
    /// Nobody has asked for one.
    #[default]
    Unasked,
    /// The guest will be held once nothing is being rebuilt or moved.
    Asked,
    /// It is held, and these members have yet to save their shares.
    Saving(BTreeSet<NodeId>),
    /// Every share is saved, and the members may go.
    Done,
    /// A member could not save its share of this view, so the guest runs on.
    Failed(ViewId, NodeId),
}

/// A request about a suspension. It is void outside the view that it is made in, and may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SuspensionStep {
    /// The operator wants one.
    Ask,
    /// A member's share would now survive a loss of power.
    Saved(NodeId),
    /// A member has given up.
    Failed(NodeId),
    /// The node with the devices has something for a client or a disk, and so needs the last snapshot spent.
    Spend,
    /// A member's folder has no current share of that snapshot, and never will.
    Spent {
        /// That member.
        node: NodeId,
        /// Whether its folder has one that is marked as spent.
        had_share: bool,
    },
    /// A member could not save its share now, but may once the guest has run on.
    Postponed(NodeId),
}

/// The snapshot of the last held view, whether or not it was finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastSnapshot {
    /// That view.
    pub view: ViewId,
    /// The commit that it holds.
    pub epoch: Epoch,
    /// Whether every member is to spend its share.
    pub is_given_up: bool,
    /// Whether enough of them have.
    pub is_spent: bool,
    /// Those that have.
    pub witnesses: BTreeSet<NodeId>,
    /// The members that may have a share.
    pub holders: BTreeSet<NodeId>,
    /// The witnesses that had one. A node that was restarted on its folder is no holder, and yet among these.
    pub(crate) with_share: BTreeSet<NodeId>,
}

impl LastSnapshot {
    pub(crate) fn of(held: &View) -> Self {
        let holders = ids(&held.members).into_iter().collect();
        let epoch = held.resume.as_ref().expect("a held view starts from a commit").epoch;
        Self {
            view: held.id,
            epoch,
            is_given_up: false,
            is_spent: false,
            witnesses: BTreeSet::new(),
            holders,
            with_share: BTreeSet::new(),
        }
    }

    /// A member with no share has only a note to show, on a server that `resume` may never ask. So it counts only where
    /// too few holders are left.
    pub(crate) fn review(&mut self, view: &View) {
        let holders_left = view.members.iter().filter(|member| self.holders.contains(&member.id)).count();
        let counts = |node: &&NodeId| {
            holders_left < WITNESSES || self.holders.contains(node) || self.with_share.contains(node)
        };
        self.is_spent |= self.witnesses.iter().filter(counts).count() >= WITNESSES;
    }
}

/// The view in which a guest goes on from the shares of a held one, if it can do without the member that is `lost`.
pub fn view_after_suspension(held: Arc<View>, lost: Option<NodeId>) -> Option<Arc<View>> {
    Ledger::after_suspension(held, lost).map(|ledger| ledger.view)
}
