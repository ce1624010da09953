//! The log's side of [claims](crate::claim): new parity is built only after each node has reserved space for it.

use std::sync::Arc;

use spanvm_units::NodeId;

use super::{Change, Ledger};

impl Ledger {
    pub(super) fn note_claim(&mut self, node: NodeId, is_met: bool, changes: &mut Vec<Change>) {
        match is_met {
            _ if !self.claimants.remove(&node) => {}
            true if self.claimants.is_empty() => changes.push(Change::ClaimsMet),
            true => changes.push(Change::RoomNoted),
            false => self.give_up_new_stripes(node, changes),
        }
    }

    /// A move goes with them. The next plan takes the member to have no room, until it reports some again.
    fn give_up_new_stripes(&mut self, short: NodeId, changes: &mut Vec<Change>) {
        Arc::make_mut(&mut self.view).stripes.retain(|stripe| stripe.seeded);
        self.claimants.clear();
        self.planner.spill_pages.insert(short, 0);
        (self.planner.moving, self.unsettled) = (None, true);
        self.record(format!("the folder of node {short} is full or hung, so the new parity is not made"));
        self.tell_of_last_parity();
        changes.push(Change::ClaimFailed);
    }
}
