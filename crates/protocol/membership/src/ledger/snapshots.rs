//! The ledger's record of a [suspension](crate::suspension), and of the snapshot that it leaves.

use serde::{Deserialize, Serialize};

use super::{Change, Ledger};
use crate::assign::ids;
use crate::suspension::{LastSnapshot, Suspension, SuspensionStep};

/// Enough for dropped redo logs to begin anew, catch up, and be heard of.
const MOST_POSTPONEMENTS: u8 = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshots {
    pub suspension: Suspension,
    pub last: Option<LastSnapshot>,
    postponements: u8,
}

impl Snapshots {
    /// A member is lost, so a suspension that is under way begins anew after the repair.
    pub(super) fn save_later(&mut self) {
        if let Suspension::Saving(_) = self.suspension {
            self.suspension = Suspension::Asked;
        }
    }
}

impl Ledger {
    pub(super) fn enter_held_view(&mut self, changes: &mut Vec<Change>) {
        self.snapshots.suspension = Suspension::Saving(ids(&self.view.members).into_iter().collect());
        self.enter(self.successor(), changes);
        self.snapshots.last = Some(LastSnapshot::of(&self.view));
    }

    pub(super) fn advance_suspension(&mut self, step: SuspensionStep, changes: &mut Vec<Change>) {
        changes.push(Change::SuspensionAdvanced);
        match (step, &mut self.snapshots.suspension) {
            (SuspensionStep::Ask, Suspension::Unasked | Suspension::Failed(..)) => {
                (self.snapshots.suspension, self.snapshots.postponements) = (Suspension::Asked, 0);
                self.review();
            }
            (SuspensionStep::Saved(node), Suspension::Saving(unsaved)) => {
                unsaved.remove(&node);
                if unsaved.is_empty() {
                    self.snapshots.suspension = Suspension::Done;
                }
            }
            (SuspensionStep::Postponed(_), Suspension::Saving(_))
                if self.snapshots.postponements < MOST_POSTPONEMENTS =>
            {
                self.snapshots.postponements += 1;
                self.snapshots.save_later();
                self.enter(self.successor(), changes);
            }
            (SuspensionStep::Failed(node) | SuspensionStep::Postponed(node), Suspension::Saving(_)) => {
                self.snapshots.suspension = Suspension::Failed(self.view.id, node);
                self.enter(self.successor(), changes);
                self.record(format!("node {node} could not save its share, so the guest is not suspended"));
            }
            (_, Suspension::Saving(_)) => {}
            (SuspensionStep::Spend, _) => self.snapshots.last.iter_mut().for_each(|it| it.is_given_up = true),
            (SuspensionStep::Spent { node, had_share }, _) => {
                if let Some(snapshot) = self.snapshots.last.as_mut().filter(|it| it.is_given_up) {
                    snapshot.witnesses.insert(node);
                    snapshot.with_share.extend(had_share.then_some(node));
                    snapshot.review(&self.view);
                }
            }
            _ => {}
        }
    }
}
