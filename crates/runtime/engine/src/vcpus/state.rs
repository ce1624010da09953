//! A vCPU's state on its node: what is saved with it, why it waits, and what it does with a request.
//!
//! An access that needs a missing page parks the vCPU with the instruction not begun. So it can give up that wait to
//! take an interrupt.

use spanvm_board::sbi::Fence;
use spanvm_chunks::{Answer, Ticket};
use spanvm_cpu::Exit;
use spanvm_planted::{planted, strikes};
use spanvm_policy::{Cpu, History};
use spanvm_profile::{Awaited, Doing};
use spanvm_units::{Access, Epoch, GuestTime, Lane, NodeId, PageNumber, VcpuId};
use spanvm_vcpu::{Action, Payload, Vcpu, VcpuMessage};

use super::loan::{LoanStep, Loans};
use super::pins::Pins;
use crate::backend::{Backend, Serial, Stop, VcpuContext, observe};
use crate::chunker::{Chunker, Stage};
use crate::node::LocalNode;
use crate::probe::{Clues, Probe, Subject};
use crate::scheduler::spinners::{Laps, WordWait};
use crate::scheduler::{Rank, Task};
use crate::wire::{Claim, Outcome};

/// A vCPU, with all that a new view starts without. It belongs to its slot, or to the worker that has taken it out.
pub(crate) struct VcpuState {
    pub vcpu: Vcpu,
    pub context: VcpuContext,
    pub history: History,
    pub pins: Pins,
    /// Made when it first misses a far page.
    pub chunker: Option<Box<Chunker>>,
    /// The hot page on which it has a time slice when it next runs.
    pub time_slice: Option<PageNumber>,
    /// While one node has the kernel.
    pub loans: Option<Loans>,
    /// What it has run since its account was last sampled.
    pub unsampled_instructions: u64,
    /// When it stops waiting for credit in order to take a tick, if its last slice ended for want of that.
    pub credit_wait_ends: Option<GuestTime>,
    /// Only those waits that a checkpoint forgets. The others are part of `vcpu`.
    pub(super) parked: Option<Wait>,
    alarm: Option<GuestTime>,
    laps: Laps,
    /// The count of retired instructions when it last missed a page that it would write.
    write_missed_at: Option<u64>,
    /// Senders of fences that wait for its device access or its delegation to end.
    fences_owed: Vec<VcpuId>,
    /// For probes: the miss that ended its last slice, and what its TLB knew then.
    missed: Option<(PageNumber, Access)>,
    clues: Clues,
}

/// Why a vCPU is not running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wait {
    /// For a page that it has missed.
    Page(PageNumber),
    /// For the lines that it has asked for.
    Lines,
    /// For the homes of far pages, to answer its chunk or to be ready for another.
    Homes,
    /// For its time slice on a hot page, which it has pinned.
    TimeSlice,
    /// For its instructions to come back from a page's home, which it may have asked them to.
    Delegation { page: PageNumber, is_recalled: bool },
    /// For the targets of its remote fence.
    Fence,
    /// For the devices or another vCPU to answer it.
    Reply,
    /// For an interrupt, or to be started.
    Interrupt,
    /// For its hart, which another node has.
    Hart,
}

/// Something that concerns a vCPU, from any thread.
#[derive(Clone, Debug)]
pub(crate) enum Request {
    Deliver(Payload),
    /// The page that it missed is here, and pinned.
    Granted,
    /// The lines that it has asked for have come. It may have stopped waiting for them.
    LinesGranted,
    /// From the home of far pages.
    Answer(Ticket, Answer),
    /// Something waits for its open chunk, if it still has one.
    EndChunk,
    /// It no longer waits for the page that it missed.
    Withdrawn,
    /// Its delegation has ended.
    Returned(Box<Outcome>),
    /// It may run on the hot page that it has pinned.
    TimeSlice,
    Fence(VcpuId, Fence, Serial),
    FenceDone,
    Loan(LoanStep),
    Alarm,
    Probe(Probe),
}

/// What a vCPU needs done, in this order, once its slot is unlocked.
#[derive(Default)]
#[must_use]
pub(crate) struct Effects {
    /// Stop its wait for this page, so that it can take an interrupt.
    pub withdraw: Option<PageNumber>,
    /// Ask its delegation to come back from this page.
    pub recall: Option<PageNumber>,
    /// Ask this node to give its hart back.
    pub recall_from: Option<NodeId>,
    /// Tell these senders that it has done their fences.
    pub fenced: Vec<VcpuId>,
    pub actions: Vec<Action>,
}

impl VcpuState {
    pub(super) fn new(id: VcpuId, node: &LocalNode) -> Self {
        let (context, history, time_slice, alarm, write_missed_at, fences_owed, missed, clues) =
            Default::default();
        let (vcpu, pins) = (Vcpu::new(id), Pins::new(node.policy.pin_hold()));
        Self {
            vcpu,
            context,
            history,
            pins,
            chunker: None,
            time_slice,
            loans: node.loan_peer(id).map(|peer| Loans::new(peer, node.is_borrower())),
            unsampled_instructions: 0,
            credit_wait_ends: None,
            parked: node.is_borrower().then_some(Wait::Hart),
            alarm,
            laps: Laps::default(),
            write_missed_at,
            fences_owed,
            missed,
            clues,
        }
    }

    pub fn cpu(&self) -> Cpu {
        observe(&self.vcpu)
    }

    pub fn is_boosted(&self) -> bool {
        self.history.is_boosted(self.cpu())
    }

    pub fn park(&mut self, wait: Wait) {
        assert_eq!(self.parked.replace(wait), None, "a vCPU waits for one thing at a time");
    }

    pub fn is_in_chunk(&self) -> bool {
        self.chunker.as_ref().is_some_and(|chunker| chunker.open.is_some())
    }

    pub fn keeps_holds(&self) -> bool {
        self.chunker.as_ref().is_some_and(|chunker| chunker.coordinator.keeps_holds())
    }

    pub fn awaits_homes(&self) -> bool {
        self.chunker.as_ref().is_some_and(|chunker| chunker.awaits_homes())
    }

    /// Whether the far lines that its chunk asks for were found by runahead.
    pub fn awaits_batch(&self) -> bool {
        matches!(self.chunk_stage(), Some(Stage::Fetching { .. }))
    }

    fn chunk_stage(&self) -> Option<&Stage> {
        Some(&self.chunker.as_ref()?.open.as_ref()?.stage)
    }

    pub fn is_parked_for_homes(&self) -> bool {
        self.parked == Some(Wait::Homes)
    }

    pub fn is_delegated(&self) -> bool {
        matches!(self.parked, Some(Wait::Delegation { .. }))
    }

    /// How full an epoch may be, and still serve the miss that has just ended a slice.
    pub fn claim_for(&mut self, access: Access, epoch: Epoch) -> Claim {
        let Cpu { retired, is_user, .. } = self.cpu();
        match access {
            Access::Write if self.write_missed_at.replace(retired) == Some(retired) => Claim::Overdraft,
            Access::Write if self.is_boosted() => Claim::Boosted,
            Access::Write if self.history.takes_share(epoch, is_user) => Claim::Share,
            _ => Claim::Ordinary,
        }
    }

    /// A slice has ended. The caller has seen to a miss.
    pub fn handle_stop(&mut self, node: &LocalNode, Stop { exit, clues, .. }: Stop) -> Effects {
        (self.missed, self.clues) = (None, clues);
        let (vcpus, mut actions) = (node.view.hosts.len(), Vec::new());
        let has_lane_room = |target| {
            let host = node.host_of(target);
            host == node.id || node.cx.host.has_lane_room(host, Lane::Urgent)
        };
        match exit {
            Exit::Limit => {}
            Exit::Spin => {
                let hart = &self.vcpu.hart;
                if let Some(reserved) = hart.reservation() {
                    self.laps.handle_wait(reserved.address, hart.retired(), &hart.x, || node.now().0);
                }
            }
            Exit::Miss { page, access } => self.missed = Some((page, access)),
            Exit::Idle => {
                self.vcpu.handle_idle();
                node.policy.on_idle(
                    &mut self.history,
                    observe(&self.vcpu),
                    node.view.shape.vcpus,
                    node.now(),
                );
            }
            Exit::Device(access) => {
                self.vcpu.handle_device_access(access, vcpus, has_lane_room, &mut actions)
            }
            Exit::Sbi => self.vcpu.handle_sbi_call(vcpus, has_lane_room, &mut actions),
        }
        self.vcpu.handle_progress(&mut actions);
        let fences = actions.iter().any(|action| matches!(action, Action::Fence(..)));
        let is_interrupt =
            |action: &_| matches!(action, Action::Send(VcpuMessage::ToVcpu(_, Payload::Interrupt { .. })));
        if fences {
            self.park(Wait::Fence);
        }
        if fences || actions.iter().any(is_interrupt) {
            node.policy.on_interrupt(&mut self.history, observe(&self.vcpu), true);
        }
        let fenced =
            if self.is_using_translation() { Vec::new() } else { std::mem::take(&mut self.fences_owed) };
        Effects { actions, fenced, ..Effects::default() }
    }

    pub(super) fn apply(&mut self, node: &LocalNode, request: Request, effects: &mut Effects) {
        if let (Request::Deliver(_) | Request::Fence(..), Some(Wait::Delegation { page, is_recalled })) =
            (&request, &mut self.parked)
            && !std::mem::replace(is_recalled, true)
        {
            effects.recall = Some(*page);
        }
        if matches!(request, Request::Deliver(_) | Request::Fence(..)) {
            self.recall_hart(effects);
        }
        let hurries = match request {
            Request::Deliver(_)
            | Request::Fence(..)
            | Request::EndChunk
            | Request::Loan(LoanStep::Recall) => self.chunker.as_mut().is_some_and(|it| it.hurry()),
            _ => false,
        };
        match request {
            Request::Answer(ticket, answer) => {
                _ = self.chunker.as_mut().map(|it| it.coordinator.handle_answer(ticket, answer))
            }
            Request::EndChunk => {}
            Request::Deliver(Payload::Interrupt { .. })
                if self.is_away() && strikes("interrupt-left-behind", 5) => {}
            Request::Deliver(payload) => self.deliver(node, payload, effects),
            Request::Granted => {
                self.parked = None;
                self.pins.handle_grant();
            }
            Request::LinesGranted => _ = self.parked.take_if(|wait| *wait == Wait::Lines),
            Request::Withdrawn => (self.parked, self.time_slice) = (None, None),
            Request::Returned(outcome) if self.is_delegated() => {
                self.vcpu.handle_delegation(&outcome.progress);
                self.history.on_return(outcome.progress.retired.into(), outcome.has_waited);
                self.parked = None;
            }
            Request::Returned(_) => {}
            Request::Fence(sender, fence, serial) => {
                // Every fetch goes to coherent memory, so a fence of instructions has nothing to forget.
                if let Fence::Translations { range, asid } = fence
                    && !strikes("stale-tlb-entry", 20)
                {
                    let serial = (!self.is_using_translation()).then_some(serial);
                    node.cpus.fence(&mut self.context, range, asid, serial);
                }
                self.fences_owed.push(sender);
            }
            Request::FenceDone | Request::TimeSlice => self.parked = None,
            Request::Loan(step) => self.handle_loan(node, step, effects),
            Request::Alarm => self.alarm = None,
            // The node that has the hart accounts for it.
            Request::Probe(_) if self.is_away() => {}
            Request::Probe(probe) => probe.look_at(self.subject(), &mut self.unsampled_instructions),
        }
        match self.parked {
            Some(Wait::Page(page)) if hurries => effects.withdraw = Some(page),
            Some(Wait::Homes)
                if !self.awaits_homes() || !self.is_in_chunk() && self.cpu().is_interrupt_due =>
            {
                self.parked = None
            }
            _ => {}
        }
        if !self.is_using_translation() {
            effects.fenced.append(&mut self.fences_owed);
        }
    }

    /// Whether an access that it has translated is still under way, which a fence must wait for.
    fn is_using_translation(&self) -> bool {
        self.vcpu.is_accessing_device()
            || self.is_delegated()
            || self.is_in_chunk()
            || self.is_away() && !planted("fence-passes-loan")
    }

    fn deliver(&mut self, node: &LocalNode, payload: Payload, effects: &mut Effects) {
        let is_interrupt = matches!(payload, Payload::Interrupt { .. });
        if is_interrupt {
            node.policy.on_interrupt(&mut self.history, observe(&self.vcpu), self.vcpu.is_idle());
        }
        self.vcpu.handle_message(payload, &mut effects.actions);
        if self.parked == Some(Wait::Lines) && self.cpu().is_interrupt_due {
            self.parked = None;
        }
        if is_interrupt {
            effects.withdraw = match self.parked {
                Some(Wait::Page(page)) if self.cpu().is_interrupt_due => Some(page),
                _ => None,
            };
        }
    }

    /// Whether it can run. If it is idle, its timer will wake it.
    pub(super) fn poll_runnable(&mut self, node: &LocalNode, slot: usize) -> bool {
        if let Some(until) = self.rests_until(node).filter(|&until| until > node.now()) {
            node.set_alarm(Task::Vcpu(slot), &mut self.alarm, Some(until));
            return false;
        }
        match self.credit_wait_ends.filter(|_| self.parked == Some(Wait::Lines)) {
            Some(end) if end <= node.now() => self.parked = None,
            Some(end) => node.set_alarm(Task::Vcpu(slot), &mut self.alarm, Some(end)),
            None => {}
        }
        let is_runnable = self.parked.is_none() && self.vcpu.poll_runnable(|| node.now());
        self.attend(node);
        if let Some(alarm) = self.vcpu.alarm() {
            node.set_alarm(Task::Vcpu(slot), &mut self.alarm, Some(alarm));
        }
        is_runnable
    }

    /// One that has pinned a page must use it first, and a chunk and its holds must end.
    fn rests_until(&self, node: &LocalNode) -> Option<GuestTime> {
        let cpu =
            (self.parked.is_none() && self.pins.is_empty() && !self.is_in_chunk() && !self.keeps_holds())
                .then(|| self.cpu())?;
        let doze = self.history.dozes_until(cpu).filter(|_| self.vcpu.is_idle() && !node.policy.has_booted());
        self.history.rests_until(node.epoch, cpu).or(self.history.backs_off_until(cpu)).or(doze)
    }

    pub fn rank(&self) -> Rank {
        let cpu = self.cpu();
        match () {
            _ if self.chunker.as_ref().is_some_and(|chunker| chunker.is_awaited()) => Rank::Pinning,
            _ if self.history.was_spinning() && !cpu.is_interrupt_due => Rank::Spinning,
            _ if self.history.is_boosted(cpu) || self.history.resumes_first(cpu) => Rank::Boosted,
            _ if self.is_visiting() => Rank::Boosted,
            // A hart on another node may be waiting for the line that it has missed.
            _ if !self.pins.is_empty() || self.loans.is_some() && self.missed.is_some() => Rank::Pinning,
            _ if self.history.quantum.is_spent() => Rank::Ordinary,
            _ if self.history.quantum.was_cut_short() => Rank::Resuming,
            _ => Rank::Continuing,
        }
    }

    /// The word that it spins on, if that is known.
    pub(super) fn word_wait(&self) -> Option<WordWait> {
        self.laps.wait(self.vcpu.hart.retired())
    }

    /// What a vCPU that cannot run waits for.
    pub(super) fn wait(&self) -> Wait {
        self.parked.unwrap_or(if self.vcpu.awaits_reply() { Wait::Reply } else { Wait::Interrupt })
    }

    /// What it lacks, if it waits for memory.
    fn awaited(&self) -> Awaited {
        match (self.parked, self.chunk_stage()) {
            (Some(Wait::Homes), _)
                if self.chunker.as_ref().is_some_and(|it| !it.coordinator.awaits_answers()) =>
            {
                Awaited::BusyHome
            }
            (Some(Wait::Homes), Some(Stage::Voting(..))) => Awaited::Vote,
            (Some(Wait::Homes), _) if self.awaits_batch() => Awaited::Batch,
            (Some(Wait::Homes), _) => Awaited::Line,
            _ if !self.cpu().is_user => Awaited::KernelPage,
            (Some(Wait::Lines), _) => Awaited::OwnedLines,
            _ => Awaited::UserPage,
        }
    }

    fn subject(&self) -> Subject {
        Subject {
            id: self.vcpu.id(),
            cpu: self.cpu(),
            clues: self.clues,
            was_spinning: self.history.was_spinning(),
            missed: self.missed,
            is_waiting: self.parked.is_some(),
            awaited: self.awaited(),
        }
    }
}

impl From<Wait> for Doing {
    fn from(wait: Wait) -> Self {
        match wait {
            Wait::Page(_) | Wait::Lines | Wait::Homes | Wait::TimeSlice | Wait::Delegation { .. } => {
                Self::Page
            }
            Wait::Fence => Self::Fence,
            Wait::Reply => Self::Device,
            Wait::Interrupt | Wait::Hart => Self::Idle,
        }
    }
}
