//! Parity that goes within a view: that of degraded stripes once it has been replaced, and any that a disk has lost.

use std::sync::Arc;

use spanvm_units::{Code, NodeId, Parity};

use super::{Change, Ledger};
use crate::suspension::Suspension;

impl Ledger {
    /// Whether the guest counts on a second parity of a member's.
    pub fn relies_on_second_parity_of(&self, node: NodeId) -> bool {
        let view = &self.view;
        view.stripes.iter().any(|stripe| stripe.second_holder == Some(node))
            || view.degraded.iter().any(|parity| is_second_of(parity, node))
    }

    /// A member's disk takes no more of its second parities. They stop counting towards `survives` at once, but stay whole, since
    /// another member may have died unnoticed. Every member cuts the epoch after next only after this entry, so its commit rules that out.
    pub(super) fn note_stuck_parities(&mut self, node: NodeId, changes: &mut Vec<Change>) {
        if self.relies_on_second_parity_of(node) {
            self.planner.stuck_parities.entry(node).or_insert(self.commits.epoch.next().next());
            changes.push(Change::DiskNoted);
        }
    }

    pub(super) fn give_up_stuck_parities(&mut self, changes: &mut Vec<Change>) {
        let (epoch, is_held) = (self.commits.epoch, self.view.is_held());
        let due = self.planner.stuck_parities.extract_if(.., |_, due| *due <= epoch && !is_held);
        for (node, _) in Vec::from_iter(due) {
            if self.relies_on_second_parity_of(node) {
                self.give_up_second_parities(node, changes);
            }
        }
    }

    /// A member's disk has lost some of its second parities. A planned view makes all of them anew.
    ///
    /// A held view can only be saved as it began, so the guest is held again after that.
    pub(super) fn give_up_second_parities(&mut self, node: NodeId, changes: &mut Vec<Change>) {
        let view = Arc::make_mut(&mut self.view);
        view.stripes.iter_mut().for_each(|stripe| _ = stripe.second_holder.take_if(|holder| *holder == node));
        view.degraded.retain(|parity| !is_second_of(parity, node));
        self.record(format!(
            "the disk of node {node} is full, failing or hung, so its second parity is given up"
        ));
        self.tell_of_last_parity();
        changes.push(Change::ParityGivenUp);
        self.unsettled = true;
        if self.view.is_held() {
            self.snapshots.suspension = Suspension::Asked;
            self.enter(self.successor(), changes);
        }
        self.review();
    }

    /// To be called when parity has been given up. It goes into the history, since `status` may never be asked before it is mended.
    pub(super) fn tell_of_last_parity(&mut self) {
        if self.view.shape.tolerance.losses() > 1 && self.spare_parities(&[]) == Some(1) {
            self.record("the guest runs on its last parity until more is made".into());
        }
    }

    /// The degraded stripes' parities that are still kept up to date. They outlast the repair if there was no room for others.
    pub(super) fn degraded(&self) -> &[Parity] {
        if self.has_retired_degraded() { &[] } else { &self.view.degraded }
    }

    pub(super) fn has_retired_degraded(&self) -> bool {
        self.commits.whole && self.view.covers_all(self.stripes_relied_on())
    }
}

fn is_second_of(parity: &Parity, node: NodeId) -> bool {
    (parity.holder, parity.code) == (node, Code::Weighted)
}
