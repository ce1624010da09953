//! Making a refused message known: to the log, or to every member of a guest that has no log, and so no commit to go back to.

use spanvm_units::{NodeId, ViewId};

use super::Membership;
use crate::event::FreezeReason;
use crate::ledger::{Command, Ledger};
use crate::message::Body;

impl Membership {
    /// Says once that this node has refused a message, and takes no further part in a view. Repeat it until the view ends.
    pub fn report_refusal(&mut self, view: ViewId, reason: String) {
        let me = self.me.id;
        if self.departure.is_some() || self.freezing_refusal().is_some() {
            return;
        }
        let account = format!("node {me} refused a message {reason}");
        if self.log.is_some() {
            self.ask_leader(Body::Refusal(view, account));
        } else {
            for peer in self.view.iter().flat_map(|view| view.peers_of(me)) {
                self.out.send(peer, Body::Refusal(view, account.clone()));
            }
            self.handle_refusal(me, view, account);
        }
        self.settle(false);
    }

    /// Whether the last refusal in the log is this node's, of that view.
    pub fn has_heard_refusal(&self, view: ViewId) -> bool {
        let last = self.ledger().and_then(|ledger| ledger.refusal.as_ref());
        last.is_some_and(|last| (last.view, last.node) == (view, self.me.id))
    }

    pub(super) fn handle_refusal(&mut self, node: NodeId, view: ViewId, account: String) {
        match self.log {
            Some(_) => self.propose(Command::Refusal { view, node, account }),
            None => _ = self.unlogged_refusal.get_or_insert(account),
        }
    }

    /// Why the vCPUs must stop, if they must.
    pub(crate) fn freeze_reason(&self) -> Option<FreezeReason> {
        if let Some(node) = self.ledger().and_then(Ledger::abandoned) {
            return Some(FreezeReason::Silent(vec![node]));
        }
        self.detector.freeze_reason().or_else(|| self.freezing_refusal().cloned().map(FreezeReason::Refusal))
    }

    /// What the operator is told of a guest that is frozen for a refusal.
    pub(crate) fn describe_refusal(&self, account: &str) -> String {
        let remedy = match self.ledger() {
            Some(ledger) if ledger.is_protected() => {
                "Going back to the last commit has not helped. Kill one of those nodes, and the guest tries again without it."
            }
            _ => "The guest cannot go on: stop it, and recover its disk, which has every confirmed write.",
        };
        format!("The guest is frozen: {account}. That is a fault of spanvm or of a host's memory. {remedy}")
    }

    fn freezing_refusal(&self) -> Option<&String> {
        self.unlogged_refusal.as_ref().or_else(|| Some(&self.ledger()?.freezing_refusal()?.account))
    }
}
