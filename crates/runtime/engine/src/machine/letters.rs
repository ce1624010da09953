//! Carrying letters and fences to the parts that they are for, here or on another node.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use spanvm_board::sbi::{Fence, HartSet};
use spanvm_units::{Epoch, NodeId, VcpuId};
use spanvm_vcpu::{Letter, Post};

use super::Machine;
use crate::seat::Note;
use crate::wire::{Message, Refused};

impl Machine {
    pub(super) fn post(&self, letter: Letter) {
        match self.node_of(letter.recipient()) {
            node if node == self.cx.me => self.deliver(letter).expect("the view puts the recipient here"),
            node => {
                self.note_crossing(letter);
                self.send(node, Message::Letter(letter));
            }
        }
    }

    fn note_crossing(&self, letter: Letter) {
        if matches!(letter, Letter::ToVcpu(_, Post::Interrupt { .. })) {
            self.cx.host.expect_haste(1);
        }
    }

    pub(super) fn handle_letter(&self, sent_in: Epoch, letter: Letter) -> Result<(), Refused> {
        if letter.sender().is_some_and(|sender| sender.index() >= self.view.hosts.len()) {
            return Err(Refused::Misplaced("a letter from no vCPU"));
        }
        self.note_crossing(letter);
        let has_left = matches!(letter, Letter::ToVcpu(..)) && self.gathering.moved_after(sent_in);
        if !has_left && !self.mishandle(letter) {
            self.deliver(letter)?;
        }
        if sent_in < self.epoch {
            self.save_crossing_letter(letter)?;
        }
        Ok(())
    }

    fn deliver(&self, letter: Letter) -> Result<(), Refused> {
        if matches!(letter, Letter::ToVcpu(..)) && self.gathering.holds_back(letter) {
            return Ok(());
        }
        self.deliver_now(letter)
    }

    pub(super) fn deliver_now(&self, letter: Letter) -> Result<(), Refused> {
        match letter {
            Letter::ToVcpu(vcpu, post) => self.notify(self.seat_of(vcpu)?, Note::Post(post)),
            Letter::ToDevices(from, request) => {
                let taken = self.with_board(|board, _| board.handle_request(from, request, self.now()));
                taken.ok_or(Refused::Misplaced("a request for the devices"))?;
            }
        }
        Ok(())
    }

    pub(super) fn seat_of(&self, vcpu: VcpuId) -> Result<usize, Refused> {
        self.seats.binary_search_by_key(&vcpu, |seat| seat.id).map_err(|_| Refused::Misplaced("a vCPU"))
    }

    pub(super) fn start_fence(&self, sender: VcpuId, harts: HartSet, fence: &Fence) {
        let hosts = harts.iter().map(|hart| self.host_of(hart));
        let others: BTreeSet<NodeId> = hosts.filter(|&node| node != self.cx.me).collect();
        self.fence_here(sender, harts, fence, &others).expect("a vCPU waits for its fence");
    }

    pub(super) fn handle_fence(&self, sender: VcpuId, harts: HartSet, fence: &Fence) -> Result<(), Refused> {
        if sender.index() >= self.view.hosts.len() {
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
        let seats: Vec<usize> = harts.iter().filter_map(|hart| self.seat_of(hart).ok()).collect();
        // One more, which is counted below, so that a fence with no targets ends too.
        if !self.fences.lock().begin(sender, NonZeroUsize::MIN.saturating_add(seats.len() + others.len())) {
            return Err(Refused::Misplaced("a second fence from one vCPU"));
        }
        others.iter().for_each(|&node| self.send(node, Message::Fence(sender, harts, fence.clone())));
        if !others.is_empty() || self.seat_of(sender).is_err() {
            self.cx.host.expect_haste(seats.len().max(1));
        }
        let serial = self.tlbs.next_serial();
        seats.into_iter().for_each(|seat| self.notify(seat, Note::Fence(sender, fence.clone(), serial)));
        self.acknowledge_fence(sender)
    }

    pub(super) fn acknowledge_fence(&self, sender: VcpuId) -> Result<(), Refused> {
        let last =
            self.fences.lock().handle_acknowledgment(sender).ok_or(Refused::Misplaced("a fence's end"))?;
        match self.seat_of(sender) {
            _ if !last => {}
            Ok(seat) => self.notify(seat, Note::FenceDone),
            Err(_) => self.send(self.host_of(sender), Message::Fenced(sender)),
        }
        Ok(())
    }
}
