//! A vCPU's *quantum*: its share of a round, in which every vCPU on its core runs.
//!
//! A vCPU that gets a core back finds the host's caches full of the others' data, so a quantum lasts for many slices.
//! It is measured in work done, and outlives a slice that ends early, as one does at every device access and change of
//! address space. Such a vCPU resumes ahead of those that await a new quantum: were it to wait a round each time, it
//! would run a few instructions to the others' millions. This is virtual round robin.
//!
//! Where the gathered vCPUs' programs miss all the time, every vCPU resumes so, and each miss waits for a round of short slices.
//! A kernel would then take seconds over its interrupts, or to start a process. So a vCPU that is in its kernel resumes first.

/// Some tens of milliseconds.
const ROUND_INSTRUCTIONS: u64 = 40_000_000;
/// The longest that a worker stays away from the network and the other vCPUs.
pub const LONGEST_SLICE_INSTRUCTIONS: u64 = 200_000;
/// A slice that ends early still takes time.
const LEAST_SLICE_INSTRUCTIONS: u64 = 8192;

/// What is left of one vCPU's quantum.
#[derive(Debug, Default)]
pub struct Quantum {
    instructions_left: u64,
    was_cut_short: bool,
}

impl Quantum {
    /// A new quantum, for a vCPU whose core has so many others.
    pub fn among(rivals: usize) -> Self {
        Self { instructions_left: ROUND_INSTRUCTIONS / rivals.max(1) as u64, was_cut_short: false }
    }

    /// The vCPU has run.
    pub fn handle_slice(&mut self, instructions: u64, was_cut_short: bool) {
        let cost = instructions.max(LEAST_SLICE_INSTRUCTIONS);
        *self = Self { instructions_left: self.instructions_left.saturating_sub(cost), was_cut_short };
    }

    /// Whether the vCPU must wait for the next round.
    pub fn is_spent(&self) -> bool {
        self.instructions_left == 0
    }

    /// Whether the next slice may be its last.
    pub fn is_ending(&self) -> bool {
        self.instructions_left <= LONGEST_SLICE_INSTRUCTIONS
    }

    /// Whether its last slice ended early.
    pub fn was_cut_short(&self) -> bool {
        self.was_cut_short
    }
}
