//! The local interrupt controller: one ordered queue with two front ends.
//!
//! An SBI IPI shows as `sip.SSIP`, and the guest takes it by clearing that bit. A vectored message shows in
//! the IMSIC file's `eip` array, and the guest takes it by claiming it through `stopei`, or by clearing its
//! bit. Taking consumes exactly one send: if another waits, the bit is simply still set afterwards.

mod imsic;
mod queue;

use serde::{Deserialize, Serialize};
use spanvm_units::VcpuId;

use crate::trap::Line;
use imsic::File;
use queue::Queue;

/// An interrupt that one hart sends to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Interrupt {
    /// An SBI IPI.
    Software,
    /// A message to the IMSIC file. Identities start at 1.
    Vector(u8),
}

/// The interrupts that wait for one hart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InterruptController {
    queue: Queue,
    file: File,
    /// The line from the PLIC.
    external: bool,
}

impl InterruptController {
    /// Queues an interrupt behind everything that its sender has sent before.
    pub fn push(&mut self, from: VcpuId, interrupt: Interrupt) {
        // Identity 0 can never be claimed, so it would block its sender for ever.
        if interrupt != Interrupt::Vector(0) {
            self.queue.push(from, interrupt);
        }
    }

    /// Raises or lowers the line from the PLIC.
    pub fn set_external(&mut self, is_raised: bool) {
        self.external = is_raised;
    }

    /// How many runs of equal interrupts from this sender have not been wholly taken.
    pub fn backlog(&self, from: VcpuId) -> usize {
        self.queue.runs_from(from)
    }

    /// The same for all senders together.
    pub fn total_backlog(&self) -> usize {
        self.queue.runs()
    }

    /// The software and external bits of `sip`.
    pub(crate) fn raised_lines(&self) -> u64 {
        let has_message = self.file.is_delivering && self.top_vector().is_some();
        Line::Software.bit_if(self.queue.is_raised(Interrupt::Software))
            | Line::External.bit_if(self.external || has_message)
    }

    /// The guest writes `sip.SSIP`.
    pub(crate) fn write_software(&mut self, is_set: bool) {
        self.queue.write(Interrupt::Software, is_set);
    }
}
