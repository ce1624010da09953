//! Routing what one owner needs of another, on this node or on a peer.
//!
//! Each of [`Dispatcher::memory`], [`Dispatcher::request`] and [`Dispatcher::stage`] calls one owner, and routes its
//! effects after that owner's locks are free. No effect outlives the caller's hold on the stop-the-world lock, so a cut
//! never finds one pending.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;

use spanvm_board::sbi::{Fence, HartSet};
use spanvm_board::{Dma, Miss};
use spanvm_chunks::Answer;
use spanvm_memory::Frame;
use spanvm_planted::planted;
use spanvm_policy::Heuristic;
use spanvm_profile::Count;
use spanvm_units::{Access, NodeId, PageNumber, VcpuId};
use spanvm_vcpu::{Action, Payload, VcpuMessage};

use super::Dispatcher;
use crate::backend::Backend;
use crate::checkpoint::{Effect, Event, InFlight, Saved, SavedState};
use crate::devices::Wiring;
use crate::memory::{Call, Requester, Wake};
use crate::node::Crossing;
use crate::vcpus::{Effects, LoanStep, Request};
use crate::wire::{Claim, Message, Outcome, Refused, Step};

/// Calling the owners.
impl Dispatcher {
    pub(super) fn memory<R>(&self, call: impl FnOnce(&mut Call) -> R) -> R {
        let (result, mut wakes) = self.memory.call(&self.node, call);
        if wakes.len() > 1 && self.node.policy.heeds_seniority(self.vcpus.len(), self.node.is_gathered()) {
            self.put_seniors_first(&mut wakes);
        }
        for &wake in &wakes {
            match wake {
                Wake::Page(Requester::Slot(slot), _) => self.request(slot, Request::Granted),
                Wake::Page(Requester::Devices, page) => self.devices().handle_grant(&self.node, page),
                Wake::Lines(vcpu) => self
                    .vcpus
                    .slot_of(vcpu)
                    .into_iter()
                    .for_each(|slot| self.request(slot, Request::LinesGranted)),
                Wake::Chunk(slot) => self.request(slot, Request::EndChunk),
                Wake::Ready(request) => super::chunk::send_answer(self, request, Answer::Ready),
                Wake::Inbox(vcpu) => {
                    self.node.cpus.set_kicked(self.vcpus.slot_of(vcpu).expect("the vCPU runs here"), true)
                }
            }
        }
        result
    }

    fn put_seniors_first(&self, wakes: &mut [Wake]) {
        let now = self.node.now();
        wakes.sort_by_cached_key(|wake| match *wake {
            Wake::Page(Requester::Slot(slot), _) => Some(Reverse(self.vcpus.seniority_ticks(slot, now))),
            _ => None,
        });
    }

    pub(super) fn request(&self, slot: usize, request: Request) {
        self.route(slot, self.vcpus.request(&self.node, slot, request));
    }

    pub(super) fn route(
        &self,
        slot: usize,
        Effects { withdraw, recall, recall_from, fenced, actions }: Effects,
    ) {
        let id = self.vcpus.id_in(slot);
        if withdraw.is_some_and(|page| self.memory(|memory| memory.withdraw(page, slot))) {
            self.request(slot, Request::Withdrawn);
        }
        if let Some(page) = recall {
            self.node.send(self.node.view.home_of(page), Message::Delegation(id, page, Step::Recall));
        }
        if let Some(borrower) = recall_from {
            self.node.send(borrower, Message::Loan(id, LoanStep::Recall));
        }
        for sender in fenced {
            self.acknowledge_fence(sender).expect("a fence is counted before its targets hear of it");
        }
        for action in actions {
            match action {
                Action::Send(message) => self.send(message),
                Action::Fence(harts, fence) => self.start_fence(id, harts, &fence),
            }
        }
    }

    pub(super) fn stage(&self, event: Event) -> Result<(), Refused> {
        let mut effects = Vec::new();
        self.checkpoints.handle(&self.node, event, &mut effects)?;
        for effect in effects {
            match effect {
                Effect::Arrive(vcpu, saved) => self.handle_arrival(vcpu, saved).expect("it has a slot"),
                Effect::CrossingDone => {
                    self.count_arrival().expect("the messages are for vCPUs that are here")
                }
                Effect::Commit(epoch) => {
                    self.devices
                        .iter()
                        .for_each(|devices| devices.commit(&self.node, epoch, &mut DeviceWiring(self)));
                    // Logs that have lapsed take the commit for the mark.
                    self.node.cx.redo.iter().for_each(|log| self.handle_durable(log.mark()));
                    self.checkpoints.handle_undo_freed(&self.node, self.memory.commit(&self.node, epoch));
                }
            }
        }
        Ok(())
    }

    /// As [`Dispatcher::stage`], for an event that does not come from a peer.
    pub(super) fn stage_own(&self, event: Event) {
        self.stage(event).expect("a node keeps the order of its own steps");
    }
}

/// Messages between the parts of the guest.
impl Dispatcher {
    pub(super) fn send(&self, message: VcpuMessage) {
        match self.node.node_of(message.recipient()) {
            host if host == self.node.id => self.deliver(message).expect("the view puts the recipient here"),
            host => {
                self.note_remote(message);
                self.node.send(host, Message::Vcpu(message));
            }
        }
    }

    pub(super) fn receive(&self, crossing: Crossing, message: VcpuMessage) -> Result<(), Refused> {
        if message.sender().is_some_and(|sender| sender.index() >= self.node.view.hosts.len()) {
            return Err(Refused::Misplaced("a message from no vCPU"));
        }
        self.note_remote(message);
        let has_left = crossing == Crossing::Move && matches!(message, VcpuMessage::ToVcpu(..));
        if !has_left && !super::planted::mishandles(self, message) {
            self.deliver(message)?;
        }
        self.amend_checkpoint(crossing, InFlight::Message(message))
    }

    fn amend_checkpoint(&self, crossing: Crossing, work: InFlight) -> Result<(), Refused> {
        if crossing == Crossing::None { Ok(()) } else { self.checkpoints.amend(work) }
    }

    fn note_remote(&self, message: VcpuMessage) {
        if matches!(message, VcpuMessage::ToVcpu(_, Payload::Interrupt { .. })) {
            self.node.cx.host.expect_boosts(1);
        }
    }

    fn deliver(&self, message: VcpuMessage) -> Result<(), Refused> {
        let is_held = matches!(message, VcpuMessage::ToVcpu(..)) && self.vcpus.holds_back(message);
        if is_held { Ok(()) } else { self.deliver_now(message) }
    }

    fn deliver_now(&self, message: VcpuMessage) -> Result<(), Refused> {
        match message {
            VcpuMessage::ToVcpu(vcpu, payload) => {
                self.request(self.vcpus.slot_of(vcpu)?, Request::Deliver(payload))
            }
            VcpuMessage::ToDevices(from, request) => self
                .with_board(|board, _| board.handle_request(from, request, self.node.now()))
                .ok_or(Refused::Misplaced("a request for the devices"))?,
        }
        Ok(())
    }

    /// A vCPU has come, since the vCPUs moved at the last cut.
    pub(super) fn handle_arrival(&self, id: VcpuId, saved: Saved) -> Result<(), Refused> {
        let SavedState::Vcpu(vcpu) = saved.state else {
            return Err(Refused::Misplaced("the checkpoint of another part"));
        };
        self.vcpus.handle_arrival(id, *vcpu, saved.crossing)?;
        self.count_arrival()
    }

    /// After the last arrival, the guest runs.
    fn count_arrival(&self) -> Result<(), Refused> {
        if self.vcpus.count_arrival()? {
            while let Some(messages) = self.vcpus.take_held_messages() {
                messages.into_iter().try_for_each(|message| self.deliver_now(message))?;
            }
            (0..self.vcpus.len()).for_each(|slot| self.request(slot, Request::Alarm));
            self.node.cx.host.wake_worker();
        }
        Ok(())
    }
}

/// Remote fences.
impl Dispatcher {
    fn start_fence(&self, sender: VcpuId, harts: HartSet, fence: &Fence) {
        let hosts = harts.iter().map(|hart| self.node.host_of(hart));
        let others: BTreeSet<NodeId> = hosts.filter(|&host| host != self.node.id).collect();
        self.fence_here(sender, harts, fence, &others).expect("a vCPU waits for its fence");
    }

    pub(super) fn handle_fence(&self, sender: VcpuId, harts: HartSet, fence: &Fence) -> Result<(), Refused> {
        if sender.index() >= self.node.view.hosts.len() {
            return Err(Refused::Misplaced("a fence from no vCPU"));
        }
        self.fence_here(sender, harts, fence, &BTreeSet::new())
    }

    /// Fences the targets on this node, and has `others` fence theirs.
    fn fence_here(
        &self,
        sender: VcpuId,
        harts: HartSet,
        fence: &Fence,
        others: &BTreeSet<NodeId>,
    ) -> Result<(), Refused> {
        let slots: Vec<usize> = harts.iter().filter_map(|hart| self.vcpus.slot_of(hart).ok()).collect();
        // One more, which is counted below, so that a fence with no targets ends too.
        self.vcpus.begin_fence(sender, NonZeroUsize::MIN.saturating_add(slots.len() + others.len()))?;
        others.iter().for_each(|&host| self.node.send(host, Message::Fence(sender, harts, fence.clone())));
        if !others.is_empty() || self.vcpus.slot_of(sender).is_err() {
            self.node.cx.host.expect_boosts(slots.len().max(1));
        }
        let serial = self.node.cpus.next_fence();
        slots.into_iter().for_each(|slot| self.request(slot, Request::Fence(sender, fence.clone(), serial)));
        self.acknowledge_fence(sender)
    }

    pub(super) fn acknowledge_fence(&self, sender: VcpuId) -> Result<(), Refused> {
        if self.vcpus.acknowledge_fence(sender)? {
            match self.vcpus.slot_of(sender) {
                Ok(slot) => self.request(slot, Request::FenceDone),
                Err(_) => self.node.send(self.node.host_of(sender), Message::Fenced(sender)),
            }
        }
        Ok(())
    }
}

/// Delegation.
impl Dispatcher {
    pub(super) fn handle_delegation(
        &self,
        from: NodeId,
        crossing: Crossing,
        vcpu: VcpuId,
        page: PageNumber,
        step: Step,
    ) -> Result<(), Refused> {
        let home = if let Step::Return(_) = step { from } else { self.node.id };
        if !self.node.is_ram(page) || self.node.view.home_of(page) != home {
            return Err(Refused::Misplaced("a delegation to a page with another home"));
        }
        match step {
            Step::Run(work) | Step::RunBoosted(work) => match crossing {
                Crossing::None if self.guest_may_run() => {
                    self.memory(|memory| memory.accept_delegation(from, vcpu, page, work))
                }
                // It has nowhere to go back to, and its checkpoint has not begun these instructions.
                Crossing::Move => {}
                _ => {
                    let untouched = Outcome { progress: work.progress, has_waited: false };
                    self.node.send(from, Message::returning(vcpu, page, untouched));
                }
            },
            Step::Recall => self.memory(|memory| memory.recall_delegation(vcpu, page)),
            Step::Return(outcome) => return self.handle_return(crossing, vcpu, page, outcome),
        }
        Ok(())
    }

    fn handle_return(
        &self,
        crossing: Crossing,
        vcpu: VcpuId,
        page: PageNumber,
        outcome: Box<Outcome>,
    ) -> Result<(), Refused> {
        if outcome.progress.retired > 0 {
            self.node.policy.on_delegation(page, outcome.has_waited);
            if !planted("unsaved-delegation") {
                self.node.count(Count::CrossingDelegations, (crossing != Crossing::None).into());
                self.amend_checkpoint(crossing, InFlight::Delegation(vcpu, &outcome.progress))?;
            }
        }
        if crossing != Crossing::Move {
            self.request(self.vcpus.slot_of(vcpu)?, Request::Returned(outcome));
        }
        Ok(())
    }
}

/// Memory and the vCPUs, as the devices see them.
pub(super) struct DeviceWiring<'a>(pub &'a Dispatcher);

impl DeviceWiring<'_> {
    fn touch<R>(&self, page: PageNumber, access: Access, touch: impl FnOnce(Frame) -> R) -> Result<R, Miss> {
        self.0.memory(|memory| memory.touch(page, access, touch)).ok_or(Miss { page, access })
    }

    fn touch_fenced<R>(
        &self,
        page: PageNumber,
        access: Access,
        touch: impl FnOnce(Frame) -> R,
    ) -> Result<R, Miss> {
        fence(SeqCst);
        let result = self.touch(page, access, touch);
        fence(SeqCst);
        result
    }
}

impl Wiring for DeviceWiring<'_> {
    fn send(&mut self, message: VcpuMessage) {
        self.0.send(message);
    }

    fn request(&mut self, Miss { page, access }: Miss) {
        let has_share = access == Access::Write && self.0.node.policy.devices_take_share(self.0.node.epoch);
        let claim = if has_share { Claim::Share } else { Claim::Ordinary };
        self.0.memory(|memory| memory.request(page, access, claim, Requester::Devices));
    }

    fn unpin(&mut self, page: PageNumber) {
        self.0.memory(|memory| memory.unpin(page));
    }
}

impl Dma for DeviceWiring<'_> {
    fn read(&mut self, page: PageNumber, offset: usize, into: &mut [u8]) -> Result<(), Miss> {
        self.touch(page, Access::Read, |frame| frame.read(offset, into))
    }

    fn write(&mut self, page: PageNumber, offset: usize, from: &[u8]) -> Result<(), Miss> {
        self.touch(page, Access::Write, |frame| frame.write(offset, from))
    }

    fn load_u16(&mut self, page: PageNumber, offset: usize) -> Result<u16, Miss> {
        self.touch_fenced(page, Access::Read, |frame| frame.load::<2>(offset) as u16)
    }

    fn store_u16(&mut self, page: PageNumber, offset: usize, value: u16) -> Result<(), Miss> {
        self.touch_fenced(page, Access::Write, |frame| frame.store::<2>(offset, value.into()))
    }

    fn expect(&mut self, page: PageNumber, access: Access) {
        if self.0.node.policy.uses(Heuristic::DmaPrefetch) {
            self.0
                .node
                .count(Count::Prefetches, self.0.memory(|memory| memory.prefetch((page, access))).into());
        }
    }
}
