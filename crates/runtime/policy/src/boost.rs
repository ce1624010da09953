//! Whether other vCPUs are likely to be waiting for this one.
//!
//! They are when it has just been interrupted, or has just interrupted or fenced others. Such a vCPU is *boosted* for a
//! few thousand instructions: it runs before other work, and may write when the epoch is too full for others. One that
//! was busy when it was interrupted is boosted only until its handler returns.

use crate::Cpu;

/// Enough for a kernel to take an interrupt and act on it.
const BOOSTED_INSTRUCTIONS: u64 = 4_000;

#[derive(Default)]
pub(crate) struct Boost {
    /// The count of retired instructions at which it ends.
    until: u64,
    ends_with_handler: bool,
}

impl Boost {
    pub fn handle_interrupt(&mut self, cpu: Cpu, was_idle: bool) {
        self.ends_with_handler = !was_idle && (self.ends_with_handler || cpu.retired >= self.until);
        self.until = cpu.retired + BOOSTED_INSTRUCTIONS;
    }

    /// For how many more instructions it is boosted, if it is.
    pub fn instructions_left(&self, cpu: Cpu) -> Option<u64> {
        let is_needed = !self.ends_with_handler || cpu.is_interrupt_due || cpu.are_interrupts_masked;
        self.until.checked_sub(cpu.retired).filter(|&left| left > 0 && is_needed)
    }
}
