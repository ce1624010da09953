//! The messages between the parts of a guest.

use serde::{Deserialize, Serialize};
use spanvm_board::{AccessFault, Event, Request};
use spanvm_cpu::Interrupt;
use spanvm_units::VcpuId;

/// A part of the guest that runs on one node, and is saved as one piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Part {
    /// A vCPU.
    Vcpu(VcpuId),
    /// All of the devices.
    Devices,
}

/// A message to a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VcpuMessage {
    /// To this vCPU.
    ToVcpu(VcpuId, Payload),
    /// To the devices, from this vCPU, which waits for [`Payload::BoardReply`] unless this is a receipt.
    ToDevices(VcpuId, Request),
}

/// What a vCPU can be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the SBI specification")]
pub enum Payload {
    /// A vCPU interrupts it.
    Interrupt { from: VcpuId, interrupt: Interrupt },
    /// Its line from the PLIC has a new level.
    ExternalLine(bool),
    /// The devices have done what it asked.
    BoardReply(Result<u64, AccessFault>),
    /// A vCPU wants to start it, and waits for [`Payload::HartReply`].
    Start { from: VcpuId, pc: u64, opaque: u64 },
    /// A vCPU asks whether it has started, and waits for [`Payload::HartReply`].
    Status { from: VcpuId },
    /// The outcome of its SBI call.
    HartReply { error: i64, value: u64 },
    /// A vCPU has filled its window of interrupts, and awaits [`Payload::RoomGranted`] before it starts another run.
    RoomWanted { from: VcpuId },
    /// A target has room for another window of its interrupts.
    RoomGranted { by: VcpuId },
}

impl VcpuMessage {
    /// The vCPU that an answer would go to, if it names one.
    pub fn sender(&self) -> Option<VcpuId> {
        match *self {
            Self::ToDevices(from, _)
            | Self::ToVcpu(
                _,
                Payload::Interrupt { from, .. } | Payload::Start { from, .. } | Payload::Status { from },
            )
            | Self::ToVcpu(_, Payload::RoomWanted { from } | Payload::RoomGranted { by: from }) => Some(from),
            Self::ToVcpu(
                _,
                Payload::ExternalLine(_) | Payload::BoardReply(_) | Payload::HartReply { .. },
            ) => None,
        }
    }

    /// Who it is for.
    pub fn recipient(&self) -> Part {
        match *self {
            Self::ToVcpu(vcpu, _) => Part::Vcpu(vcpu),
            Self::ToDevices(..) => Part::Devices,
        }
    }
}

impl From<Event> for VcpuMessage {
    fn from(event: Event) -> Self {
        match event {
            Event::Reply { to, result } => Self::ToVcpu(to, Payload::BoardReply(result)),
            Event::ExternalLine { vcpu, raised } => Self::ToVcpu(vcpu, Payload::ExternalLine(raised)),
        }
    }
}
