//! What vCPUs ask of the board, and what the board tells them.

use serde::{Deserialize, Serialize};
use spanvm_units::VcpuId;

/// One operation of one vCPU, which waits for its [`Event::Reply`] before it asks again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// A load from outside RAM. The reply is the value, zero-extended.
    Load {
        /// The guest-physical address.
        address: u64,
        /// The width.
        bytes: u8,
    },
    /// A store to outside RAM.
    Store {
        /// The guest-physical address.
        address: u64,
        /// The width.
        bytes: u8,
        /// The value. Bits beyond the width are ignored.
        value: u64,
    },
    /// SBI `console_write`. The reply says how many bytes were taken.
    ConsoleWrite {
        /// The guest-physical address of the text.
        address: u64,
        /// Its length.
        len: u64,
    },
    /// SBI `console_read`. The reply says how many bytes were there.
    ConsoleRead {
        /// The guest-physical address of the buffer.
        address: u64,
        /// Its length.
        len: u64,
    },
    /// SBI `console_write_byte`.
    ConsoleWriteByte(u8),
    /// SBI `system_reset`. It never gets a reply.
    Halt(Halt),
    /// The vCPU has heard [`LINE_CHANGES_PER_RECEIPT`](crate::LINE_CHANGES_PER_RECEIPT) more changes of its line.
    /// It waits for no reply.
    LineReceipt,
}

/// How the guest ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Halt {
    /// It switched itself off.
    Shutdown {
        /// The SBI reset reason, which is 0 unless something failed.
        reason: u32,
    },
    /// It asked to start again, as Linux does after a panic.
    Reboot,
    /// A request to a disk that [halts on error](crate::DiskConfig::halts_on_error) failed. The guest was not told.
    DiskFailed,
}

impl Halt {
    /// The exit status of a run that ends this way.
    pub fn exit_status(self) -> u8 {
        u8::from(self != Self::Shutdown { reason: 0 })
    }
}

/// Something that a vCPU must hear. Events are to be delivered in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A [`Request`] is done.
    Reply {
        /// The vCPU that asked.
        to: VcpuId,
        /// The outcome. [`sbi::outcome`](crate::sbi::outcome) turns it into an SBI call's.
        result: Result<u64, AccessFault>,
    },
    /// A vCPU's supervisor external interrupt line changed.
    ExternalLine {
        /// Whose line it is.
        vcpu: VcpuId,
        /// Its new level.
        raised: bool,
    },
}

/// Nothing answers to that address and width.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("nothing answers to that address and width")]
pub struct AccessFault;
