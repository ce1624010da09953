//! A vCPU as the rest of the guest sees it: a hart, and what it is waiting for. All of it is saved.
//!
//! Sending an interrupt does not wait for the target. A target's queue is still [bounded](crate::room): when it has no
//! room, the sender sleeps at the sending instruction, taking interrupts as usual, until there is some.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spanvm_board::sbi::{self, Call, Fence, HartSet};
use spanvm_board::{LINE_CHANGES_PER_RECEIPT, MOST_UNHEARD_LINE_CHANGES, Request, imsic};
use spanvm_cpu::{AccessFault, DeviceAccess, Hart, Interrupt, Progress};
use spanvm_units::{GuestTime, VcpuId};

use crate::room::{Windows, has_room};
use crate::{Payload, VcpuMessage};

/// About ten times what Linux spends on a tick.
const TIMER_SPACING_INSTRUCTIONS: u64 = 50_000;

/// What a vCPU needs done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Deliver a message.
    Send(VcpuMessage),
    /// Fence these vCPUs, and do not run this one until they all have.
    Fence(HartSet, Fence),
}

/// One vCPU.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vcpu {
    /// Its processor.
    pub hart: Hart,
    id: VcpuId,
    activity: Activity,
    windows: Windows,
    /// The senders that it has no room for.
    throttling: BTreeSet<VcpuId>,
    /// The changes of its line from the PLIC for which it has sent no receipt.
    line_changes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Activity {
    Stopped,
    Running,
    Idle,
    AccessingDevice,
    InCall,
}

impl Vcpu {
    /// A vCPU that waits to be started.
    pub fn new(id: VcpuId) -> Self {
        let (windows, throttling, line_changes) = Default::default();
        let mut hart = Hart::new(id);
        hart.space_timer_interrupts(TIMER_SPACING_INSTRUCTIONS);
        Self { hart, id, activity: Activity::Stopped, windows, throttling, line_changes }
    }

    /// Its number.
    pub fn id(&self) -> VcpuId {
        self.id
    }

    /// Starts it, as firmware would.
    pub fn start(&mut self, pc: u64, opaque: u64) {
        self.hart.start(pc, opaque);
        self.activity = Activity::Running;
    }

    /// Makes it the stand-in for a vCPU on another node, whose program it runs.
    pub fn borrow(&mut self, hart: Hart) {
        (self.hart, self.activity) = (hart, Activity::Running);
        self.hart.retry();
    }

    /// Whether it is neither stopped nor idle, and awaits no answer.
    pub fn is_running(&self) -> bool {
        self.activity == Activity::Running
    }

    /// Whether it has instructions to run. The clock is read only if it is idle.
    pub fn poll_runnable(&mut self, now: impl FnOnce() -> GuestTime) -> bool {
        // A `wfi` may end for no reason, and the PLIC tells no more until this vCPU has run and sent a receipt.
        let owes_receipt = self.line_changes >= MOST_UNHEARD_LINE_CHANGES;
        if self.activity == Activity::Idle && (owes_receipt || self.hart.has_wakeup(now())) {
            self.activity = Activity::Running;
        }
        self.activity == Activity::Running
    }

    /// When its timer will end its idleness.
    pub fn alarm(&self) -> Option<GuestTime> {
        self.hart.alarm().filter(|_| self.activity == Activity::Idle)
    }

    /// Whether it has translated an address and not yet finished the access, which a fence must wait for.
    pub fn is_accessing_device(&self) -> bool {
        self.activity == Activity::AccessingDevice
    }

    /// Whether it waits for the devices or another vCPU to answer it.
    pub fn awaits_reply(&self) -> bool {
        self.hart.unanswered().is_some()
    }

    /// Some of its instructions have been run at a page's home.
    pub fn handle_delegation(&mut self, progress: &Progress) {
        self.hart.take_back(progress);
    }

    /// Another vCPU interrupts it.
    pub fn queue_interrupt(&mut self, from: VcpuId, interrupt: Interrupt) {
        self.hart.interrupts.push(from, interrupt);
    }

    /// Whether it waits for an interrupt.
    pub fn is_idle(&self) -> bool {
        self.activity == Activity::Idle
    }

    /// The hart waits for an interrupt.
    pub fn handle_idle(&mut self) {
        self.activity = Activity::Idle;
    }

    /// The hart has run, and may have taken interrupts.
    pub fn handle_progress(&mut self, out: &mut Vec<Action>) {
        let unblocked = self.throttling.extract_if(.., |&sender| has_room(&self.hart.interrupts, sender));
        out.extend(unblocked.map(|sender| send(sender, Payload::RoomGranted { by: self.id })));
        while self.line_changes >= LINE_CHANGES_PER_RECEIPT {
            self.line_changes -= LINE_CHANGES_PER_RECEIPT;
            out.push(Action::Send(VcpuMessage::ToDevices(self.id, Request::LineReceipt)));
        }
    }

    /// The hart loads or stores outside RAM. `has_lane_room` says whether the lane to a vCPU has room.
    pub fn handle_device_access(
        &mut self,
        DeviceAccess { address, bytes, store }: DeviceAccess,
        vcpus: usize,
        has_lane_room: impl Fn(VcpuId) -> bool,
        out: &mut Vec<Action>,
    ) {
        match (imsic::decode(address, bytes, store, vcpus), store) {
            (Some(imsic::Action::Send { to, vector }), _) => {
                if self.interrupt(|| [to].into_iter(), Interrupt::Vector(vector), vcpus, has_lane_room, out) {
                    self.hart.complete_device(Ok(0));
                }
            }
            (Some(imsic::Action::Ignore), _) => self.hart.complete_device(Ok(0)),
            (None, Some(value)) => {
                self.ask_board(Request::Store { address, bytes, value }, Activity::AccessingDevice, out)
            }
            (None, None) => self.ask_board(Request::Load { address, bytes }, Activity::AccessingDevice, out),
        }
    }

    /// The hart makes an SBI call.
    pub fn handle_sbi_call(
        &mut self,
        vcpus: usize,
        has_lane_room: impl Fn(VcpuId) -> bool,
        out: &mut Vec<Action>,
    ) {
        let from = self.id;
        match sbi::decode(self.hart.sbi_arguments(), vcpus) {
            Call::Return { error, value } => return self.hart.complete_sbi(error, value),
            Call::Board(request) => return self.ask_board(request, Activity::InCall, out),
            Call::HartStart { hart, pc, opaque } => {
                return self.ask_hart(hart, Payload::Start { from, pc, opaque }, out);
            }
            Call::HartStatus(hart) => return self.ask_hart(hart, Payload::Status { from }, out),
            Call::SendIpi(harts) => {
                if !self.interrupt(|| harts.iter(), Interrupt::Software, vcpus, has_lane_room, out) {
                    return;
                }
            }
            Call::SetTimer(deadline) => self.hart.set_timer(deadline),
            Call::RemoteFence { harts, fence } => out.push(Action::Fence(harts, fence)),
            Call::HartSuspend => self.activity = Activity::Idle,
            Call::HartStop => {
                self.activity = Activity::Stopped;
                let itself = HartSet::Mask { base: from.0, mask: 1 };
                out.push(Action::Fence(itself, Fence::Translations { range: None, asid: None }));
            }
        }
        self.hart.complete_sbi(sbi::SUCCESS, 0);
    }

    /// A message for it has come.
    pub fn handle_message(&mut self, payload: Payload, out: &mut Vec<Action>) {
        let stopped = self.activity == Activity::Stopped;
        match payload {
            Payload::Interrupt { from, interrupt } => self.queue_interrupt(from, interrupt),
            Payload::RoomWanted { from } if has_room(&self.hart.interrupts, from) => {
                out.push(send(from, Payload::RoomGranted { by: self.id }))
            }
            Payload::RoomWanted { from } => _ = self.throttling.insert(from),
            Payload::RoomGranted { by } => {
                self.windows.handle_grant(by);
                // If it was in a `wfi` instead, that may end for no reason.
                if self.is_idle() {
                    self.activity = Activity::Running;
                }
            }
            Payload::ExternalLine(raised) => {
                self.hart.interrupts.set_external(raised);
                self.line_changes = self.line_changes.saturating_add(1);
            }
            Payload::Start { from, pc, opaque } => {
                if stopped {
                    self.start(pc, opaque);
                }
                let error = if stopped { sbi::SUCCESS } else { sbi::ERR_ALREADY_AVAILABLE };
                out.push(send(from, Payload::HartReply { error, value: 0 }));
            }
            Payload::Status { from } => {
                let value = if stopped { sbi::HART_STOPPED } else { sbi::HART_STARTED };
                out.push(send(from, Payload::HartReply { error: sbi::SUCCESS, value }));
            }
            Payload::BoardReply(result) if self.is_accessing_device() => {
                self.hart.complete_device(result.map_err(|_| AccessFault));
                self.activity = Activity::Running;
            }
            Payload::BoardReply(result) => self.return_from_call(sbi::outcome(result)),
            Payload::HartReply { error, value } => self.return_from_call((error, value)),
        }
    }

    /// Interrupts all of the targets, or else none and leaves the instruction to be tried again.
    fn interrupt<Targets: Iterator<Item = VcpuId>>(
        &mut self,
        targets: impl Fn() -> Targets,
        interrupt: Interrupt,
        vcpus: usize,
        has_lane_room: impl Fn(VcpuId) -> bool,
        out: &mut Vec<Action>,
    ) -> bool {
        let has_room = targets().all(|to| self.windows.allows(to, interrupt, vcpus));
        if !has_room {
            self.activity = Activity::Idle;
        }
        if !has_room || !targets().all(has_lane_room) {
            self.hart.retry();
            return false;
        }
        for to in targets() {
            out.push(send(to, Payload::Interrupt { from: self.id, interrupt }));
            if self.windows.handle_send(to, interrupt, vcpus) {
                out.push(send(to, Payload::RoomWanted { from: self.id }));
            }
        }
        true
    }

    fn ask_board(&mut self, request: Request, waiting: Activity, out: &mut Vec<Action>) {
        self.activity = waiting;
        out.push(Action::Send(VcpuMessage::ToDevices(self.id, request)));
    }

    fn ask_hart(&mut self, hart: VcpuId, question: Payload, out: &mut Vec<Action>) {
        self.activity = Activity::InCall;
        out.push(send(hart, question));
    }

    fn return_from_call(&mut self, (error, value): (i64, u64)) {
        assert_eq!(self.activity, Activity::InCall, "vCPU {} got a reply that it did not ask for", self.id);
        self.hart.complete_sbi(error, value);
        self.activity = Activity::Running;
    }
}

fn send(to: VcpuId, payload: Payload) -> Action {
    Action::Send(VcpuMessage::ToVcpu(to, payload))
}
