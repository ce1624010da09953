//! A member has refused a message, so its view cannot go on. The guest goes back to the last commit, with the same members.
//!
//! If that keeps happening, or there is no commit, the guest freezes for the rest of the view. An eviction can still end that.

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, NodeId, ViewId};

use super::{Change, Ledger};

/// So many refusals in a row are undone.
const MOST_UNDONE: u32 = 2;
/// Refusals are in a row unless so many commits come between them.
const COMMITS_BETWEEN_ROWS: u64 = 32;

/// The last refusal that the log has heard of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Refusal {
    pub view: ViewId,
    pub node: NodeId,
    /// What happened, for the operator.
    pub account: String,
    epoch: Epoch,
    in_a_row: u32,
}

impl Ledger {
    /// A held view runs nothing, and is saved as it began.
    pub(super) fn note_refusal(
        &mut self,
        view: ViewId,
        node: NodeId,
        account: String,
        changes: &mut Vec<Change>,
    ) {
        if view != self.view.id || self.view.is_held() || self.freezing_refusal().is_some() {
            return;
        }
        let epoch = self.commits.epoch;
        let earlier = self.refusal.take().filter(|last| epoch.0 < last.epoch.0 + COMMITS_BETWEEN_ROWS);
        let in_a_row = earlier.map_or(0, |last| last.in_a_row) + 1;
        if in_a_row <= MOST_UNDONE && epoch > Epoch(0) {
            // A failover that loses nobody gives up half-made parity, and leaves every checkpoint and replica in place.
            let before = (self.commits.exposed, self.replicas.is_refilling);
            self.evict(&[], &[], changes);
            (self.commits.exposed, self.replicas.is_refilling) = before;
            self.record(format!("{account}, so the guest went back to the commit of epoch {epoch}"));
        } else {
            self.record(format!("{account}, so the guest is frozen"));
        }
        self.refusal = Some(Refusal { view, node, account, epoch, in_a_row });
    }

    /// The refusal for which the guest is frozen, if it is.
    pub fn freezing_refusal(&self) -> Option<&Refusal> {
        self.refusal.as_ref().filter(|refusal| refusal.view == self.view.id)
    }
}
