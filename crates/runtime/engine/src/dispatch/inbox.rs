//! What a message must pass before any owner sees it.
//!
//! Most messages are of the present view and epoch, and go straight through while the world runs. Of the rest:
//!
//! - one from an older view is dropped, as is any that follows a [refusal](crate::refusal) in its view;
//! - one from a newer view waits until this node has entered that view and has all of its parts;
//! - one from a later epoch makes this node cut first.

use std::sync::Arc;
use std::time::Duration;

use spanvm_board::boot::Segment;
use spanvm_membership::View;
use spanvm_units::NodeId;

use super::lifecycle::Legacy;
use super::{BootSpec, Dispatcher, Share, planted};
use crate::context::Context;
use crate::memory::DeferredFree;
use crate::status::Rollback;
use crate::wire::{Envelope, Message, Refused, Stamp};

/// The guest as it is in the present view, and the messages that wait for a later one.
#[derive(Default)]
pub(crate) struct Inbox {
    /// `None` until a joining node has a view.
    pub guest: Option<Dispatcher>,
    /// Messages that came too early, in order.
    early: Vec<(NodeId, Vec<u8>)>,
    pub frozen_at: Option<Duration>,
    pub rollback: Option<Rollback>,
}

impl Inbox {
    pub fn power_on(cx: Arc<Context>, spec: &BootSpec, segments: &[Segment]) -> Self {
        Self { guest: Some(Dispatcher::power_on(cx, spec, segments)), ..Self::default() }
    }

    /// Goes on from a snapshot, in the view that follows the held one.
    pub fn from_share(cx: &Arc<Context>, view: Arc<View>, share: Share, has_lost_member: bool) -> Self {
        let guest = Dispatcher::resume(cx.clone(), view, Legacy::of(cx, share, has_lost_member));
        let mut inbox = Self { guest: Some(guest), ..Self::default() };
        inbox.start_if_restored();
        inbox
    }

    /// Takes a message, unless it needs the world stopped and [`Inbox::admit`].
    pub fn try_admit(&self, from: NodeId, stamp: Stamp, message: Message) -> Option<Result<(), Refused>> {
        let guest = self.guest.as_ref()?;
        if self.is_stale(stamp) {
            planted::mishandle_stale(guest, message);
            return Some(Ok(()));
        }
        let is_current =
            stamp.view == guest.view().id && is_in_open_epoch(guest, stamp) && !guest.is_restoring();
        (is_current && guest.view().member(from).is_some()).then(|| {
            guest.handle_message(from, stamp, message).inspect_err(|why| guest.node.refuse(from, why))
        })
    }

    /// Takes any message about the guest.
    pub fn admit(&mut self, from: NodeId, bytes: &[u8]) -> Result<(), Refused> {
        self.sort(from, bytes).inspect_err(|why| self.guest.iter().for_each(|it| it.node.refuse(from, why)))
    }

    fn sort(&mut self, from: NodeId, bytes: &[u8]) -> Result<(), Refused> {
        let Envelope::Guest(stamp, message) = Envelope::decode(bytes)? else {
            unreachable!("the engine sorts messages")
        };
        if self.is_stale(stamp) {
            return Ok(());
        }
        match (self.guest.as_mut().filter(|guest| guest.view().id == stamp.view), message) {
            (Some(guest), _) if guest.view().member(from).is_none() => Err(Refused::Stranger),
            (Some(guest), Message::Restore(part, piece, is_last)) => {
                guest.restore_piece(part, piece, is_last).map(|()| self.start_if_restored())
            }
            (Some(guest), message) if !guest.is_restoring() => {
                if !is_in_open_epoch(guest, stamp) {
                    guest.catch_up(stamp.epoch)?;
                }
                guest.handle_message(from, stamp, message)
            }
            _ => {
                self.early.push((from, bytes.to_vec()));
                Ok(())
            }
        }
    }

    /// Undoes everything since the last commit, and goes on in a new view.
    pub fn enter(&mut self, cx: &Arc<Context>, view: Arc<View>, deferred: &mut DeferredFree) {
        let epoch = view.resume.as_ref().expect("only the first view has no commit").epoch;
        let legacy = match self.guest.take() {
            Some(guest) => {
                guest.commit(epoch);
                let work_lost = guest.uncommitted_work(self.frozen_at);
                if let Some(work_lost) = work_lost {
                    tracing::warn!("view {} undoes the {work_lost:.2?} of work since epoch {epoch}", view.id);
                    self.rollback = Some(Rollback { view: view.id, epoch, work_lost });
                }
                guest.leave(work_lost.is_some(), deferred)
            }
            None => Legacy::empty(cx, &view),
        };
        self.guest = Some(Dispatcher::resume(cx.clone(), view, legacy));
        self.start_if_restored();
        self.admit_early();
    }

    fn is_stale(&self, stamp: Stamp) -> bool {
        self.guest
            .as_ref()
            .is_some_and(|guest| stamp.view < guest.view().id || guest.node.cx.refusals.has_ended(stamp.view))
    }

    fn start_if_restored(&mut self) {
        if let Some(guest) = self.guest.as_mut().filter(|guest| !guest.is_restoring()) {
            guest.start();
            self.admit_early();
        }
    }

    /// Tries the early messages again. Those that are still early come back, in the same order.
    fn admit_early(&mut self) {
        for (from, bytes) in std::mem::take(&mut self.early) {
            // `admit` has acted on any refusal.
            let _ = self.admit(from, &bytes);
        }
    }
}

fn is_in_open_epoch(guest: &Dispatcher, stamp: Stamp) -> bool {
    stamp.epoch == guest.node.epoch || stamp.epoch.next() == guest.node.epoch
}
