//! Letting a vCPU keep its core for many slices.
//!
//! A vCPU that gets a core back finds the host's caches full of the others' data. So while all that wait for the core
//! are ordinary vCPUs, one that runs a program has a *stint*. Stints are as long as a *round* allows, in which each of
//! them has one.

use spanvm_cpu::Privilege;

/// Some tens of milliseconds.
const ROUND_INSTRUCTIONS: u64 = 40_000_000;
/// A slice that ends early still takes time.
const LEAST_SLICE_INSTRUCTIONS: u64 = 8192;

#[derive(Debug, Default)]
pub(crate) struct Stint {
    instructions: u64,
    /// A kernel that has not run a program may be polling, for all that we know.
    has_run_program: bool,
}

impl Stint {
    /// A slice has ended with the hart in this mode.
    pub fn handle_slice(&mut self, instructions: u64, privilege: Privilege) {
        self.instructions += instructions.max(LEAST_SLICE_INSTRUCTIONS);
        self.has_run_program |= privilege == Privilege::User;
    }

    /// Whether it goes on, while so many others wait.
    pub fn goes_on(&self, waiting: usize) -> bool {
        self.has_run_program && self.instructions.saturating_mul(waiting as u64) < ROUND_INSTRUCTIONS
    }
}
