//! The gate: what a message must pass before the machine sees it.
//!
//! Workers hold the gate open, as readers of its lock, while they run a vCPU or handle a message. A cut or a
//! new view shuts it. Most messages are of the present view and epoch, and go straight through. Of the rest:
//!
//! - one from an older view is dropped;
//! - one from a newer view waits until this node has entered that view and has all of its parts;
//! - one from a later epoch makes this node cut first.

use std::sync::Arc;
use std::time::Duration;

use spanvm_membership::View;
use spanvm_units::NodeId;

use crate::Rollback;
use crate::context::Context;
use crate::machine::{Legacy, Machine};
use crate::wire::{Envelope, Message, Refused, Stamp};

#[derive(Default)]
pub(crate) struct Gate {
    /// `None` until a joining node has a view.
    pub machine: Option<Machine>,
    /// Messages that came too early, in order.
    early: Vec<(NodeId, Vec<u8>)>,
    pub frozen_at: Option<Duration>,
    pub rollback: Option<Rollback>,
}

impl Gate {
    pub fn new(machine: Option<Machine>) -> Self {
        Self { machine, ..Self::default() }
    }

    /// The machine, if a message can go straight to it.
    pub fn open_to(&self, from: NodeId, stamp: Stamp) -> Option<&Machine> {
        self.machine.as_ref().filter(|machine| {
            stamp.view == machine.view.id
                && (stamp.epoch == machine.epoch || stamp.epoch.next() == machine.epoch)
                && !machine.is_restoring()
                && machine.view.member(from).is_some()
        })
    }

    pub fn is_stale(&self, stamp: Stamp) -> bool {
        self.machine.as_ref().is_some_and(|machine| stamp.view < machine.view.id)
    }

    /// Takes any message about the guest.
    pub fn admit(&mut self, from: NodeId, bytes: &[u8]) -> Result<(), Refused> {
        let Envelope::Guest(stamp, message) = Envelope::decode(bytes)? else {
            unreachable!("the engine sorts messages")
        };
        if self.is_stale(stamp) {
            return Ok(());
        }
        match (self.machine.as_mut().filter(|machine| machine.view.id == stamp.view), message) {
            (Some(machine), _) if machine.view.member(from).is_none() => {
                Err(Refused::Misplaced("not a member"))
            }
            (Some(machine), Message::Restore(part, saved)) => {
                machine.restore(part, saved).map(|()| self.start_if_restored())
            }
            (Some(machine), message) if !machine.is_restoring() => {
                if stamp.epoch != machine.epoch && stamp.epoch.next() != machine.epoch {
                    machine.catch_up(stamp.epoch)?;
                }
                machine.handle_message(from, stamp, message)
            }
            _ => {
                self.early.push((from, bytes.to_vec()));
                Ok(())
            }
        }
    }

    /// Undoes everything since the last commit, and goes on in a new view.
    pub fn enter(&mut self, cx: &Arc<Context>, view: Arc<View>) {
        let epoch = view.resume.as_ref().expect("only the first view has no commit").epoch;
        let legacy = match self.machine.take() {
            Some(machine) => {
                machine.commit(epoch);
                let work_lost = machine.uncommitted_work(self.frozen_at);
                if let Some(work_lost) = work_lost {
                    tracing::warn!("view {} undoes the {work_lost:.2?} of work since epoch {epoch}", view.id);
                    self.rollback = Some(Rollback { view: view.id, epoch, work_lost });
                }
                machine.leave(work_lost.is_some())
            }
            None => Legacy::empty(cx, view.shape),
        };
        self.machine = Some(Machine::resume(cx.clone(), view, legacy));
        self.start_if_restored();
        self.admit_early();
    }

    fn start_if_restored(&mut self) {
        if let Some(machine) = self.machine.as_mut().filter(|machine| !machine.is_restoring()) {
            machine.start();
            self.admit_early();
        }
    }

    /// Tries the early messages again. Those that are still early come back, in the same order.
    fn admit_early(&mut self) {
        for (from, bytes) in std::mem::take(&mut self.early) {
            if let Err(refused) = self.admit(from, &bytes) {
                tracing::error!("refused from node {from}: {refused}");
            }
        }
    }
}
