//! The checkpoint of a part: one vCPU, or all of the devices.

use serde::{Deserialize, Serialize};
use spanvm_board::Board;
use spanvm_cpu::{Hart, Progress};
use spanvm_protection::Excerpt;
use spanvm_units::{GuestTime, VcpuId};
use spanvm_vcpu::{Part, Payload, Vcpu, VcpuMessage};

#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    pub state: SavedState,
    /// No later than this can the part have seen the clock.
    pub time: GuestTime,
    /// Sent before their senders' cuts, and delivered after this one.
    pub crossing: Vec<VcpuMessage>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SavedState {
    Vcpu(Box<Vcpu>),
    Devices(Box<Board>),
}

/// A piece of what a node keeps from view to view, in a share or in the redo log.
#[derive(Serialize, Deserialize)]
pub(crate) enum ShareRecord {
    Memory { shard: usize, excerpt: Excerpt },
    Checkpoint(Part, #[serde(with = "serde_bytes")] Vec<u8>),
    Time(GuestTime),
}

/// Work that was in flight to a part at its cut, and so [belongs in its checkpoint](crate::node::Crossing).
pub(crate) enum InFlight<'a> {
    Message(VcpuMessage),
    /// What a delegation has done. The vCPU was parked at the cut, so its checkpoint is the state in which it left.
    Delegation(VcpuId, &'a Progress),
    /// How far a borrower has got with the vCPU's program.
    Loan(&'a Hart),
}

impl ShareRecord {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a record can be encoded")
    }
}

impl InFlight<'_> {
    pub fn recipient(&self) -> Part {
        match *self {
            Self::Message(message) => message.recipient(),
            Self::Delegation(vcpu, _) => Part::Vcpu(vcpu),
            Self::Loan(hart) => Part::Vcpu(hart.id()),
        }
    }
}

impl Saved {
    pub(super) fn amend(&mut self, work: InFlight) {
        match (work, &mut self.state) {
            // The queue keeps repeats as a count, so it is bounded where a list of messages is not.
            (
                InFlight::Message(VcpuMessage::ToVcpu(_, Payload::Interrupt { from, interrupt })),
                SavedState::Vcpu(vcpu),
            ) => vcpu.queue_interrupt(from, interrupt),
            (InFlight::Message(message), _) => self.crossing.push(message),
            (InFlight::Delegation(_, progress), SavedState::Vcpu(vcpu)) => vcpu.handle_delegation(progress),
            (InFlight::Loan(hart), SavedState::Vcpu(vcpu)) => vcpu.hart.catch_up_with(hart),
            (_, SavedState::Devices(_)) => unreachable!("only a vCPU runs instructions"),
        }
    }
}
