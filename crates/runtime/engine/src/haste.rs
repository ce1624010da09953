//! Whether other vCPUs are likely to be waiting for this one.
//!
//! They are when it has just been interrupted, or has just interrupted or fenced others. Such a vCPU is *hasty* for a few
//! thousand instructions: it runs before other work, and may write when the epoch is too full for others. One that
//! was busy when it was interrupted is hasty only until its handler returns.

use spanvm_cpu::Hart;

/// Enough for a kernel to take an interrupt and act on it.
const HASTY_INSTRUCTIONS: u64 = 4_000;

#[derive(Default)]
pub(crate) struct Haste {
    /// The count of retired instructions at which it ends.
    until: u64,
    ends_with_handler: bool,
}

impl Haste {
    pub fn handle_interrupt(&mut self, hart: &Hart, was_idle: bool) {
        self.ends_with_handler = !was_idle && (self.ends_with_handler || hart.retired() >= self.until);
        self.until = hart.retired() + HASTY_INSTRUCTIONS;
    }

    pub fn handle_sending(&mut self, hart: &Hart) {
        self.handle_interrupt(hart, true);
    }

    /// For how many more instructions it is hasty, if it is.
    pub fn instructions_left(&self, hart: &Hart) -> Option<u64> {
        let is_pressed = !self.ends_with_handler || hart.is_interrupt_due() || hart.are_interrupts_masked();
        self.until.checked_sub(hart.retired()).filter(|&left| left > 0 && is_pressed)
    }

    pub fn is_on(&self, hart: &Hart) -> bool {
        self.instructions_left(hart).is_some()
    }
}
