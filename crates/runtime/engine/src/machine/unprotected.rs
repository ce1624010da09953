//! Ending an epoch of a guest that is not protected, and so has no log.
//!
//! It has epochs only so that its vCPUs can move. Nothing is kept from them, and no output waits for them.

use spanvm_units::Epoch;

use super::Machine;
use super::epochs::Staging;
use crate::wire::{Message, Refused};

impl Machine {
    /// This node has staged. The one with the devices counts those that have.
    pub(super) fn report_unprotected(&self, staging: &mut Staging) {
        match self.view.devices {
            counter if counter == self.cx.me => {
                self.handle_unprotected_report(staging).expect("it has been cut")
            }
            counter => self.send(counter, Message::Staged),
        }
    }

    pub(super) fn handle_unprotected_report(&self, staging: &mut Staging) -> Result<(), Refused> {
        let epoch = staging.epochs.staging().filter(|_| !self.view.shape.protect);
        let epoch = epoch.ok_or(Refused::Misplaced("a report"))?;
        staging.reports = (staging.reports + 1) % self.view.members.len();
        if staging.reports == 0 {
            self.view.peers_of(self.cx.me).for_each(|peer| self.send(peer, Message::Committed(epoch)));
            self.commit_in(staging, epoch);
        }
        Ok(())
    }

    pub(super) fn handle_unprotected_commit(&self, epoch: Epoch) -> Result<(), Refused> {
        let is_expected = !self.view.shape.protect && epoch < self.epoch;
        is_expected.then(|| self.commit(epoch)).ok_or(Refused::Misplaced("a commit"))
    }
}
