//! One vCPU's account on one node: what it has run there, and what it has waited for.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{Doing, Tally};

/// What a vCPU that waits for memory lacks. These divide [`Doing::Page`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Awaited {
    /// Far lines that runahead has found.
    Batch,
    /// A far line that it has missed, with no runahead.
    Line,
    /// The homes' votes on its chunk.
    Vote,
    /// A home that was too busy to vote.
    BusyHome,
    /// Lines that it will own.
    OwnedLines,
    /// Any memory, in the guest's kernel.
    KernelPage,
    /// A whole page, or its turn on one, in a program.
    UserPage,
}

/// Totals as of the latest sample. They cover the same time, so their ratios are not stale.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The instructions that it has run.
    pub instructions: u64,
    /// Its time.
    pub nanos: Tally<Doing>,
    /// The part of that in which it waited for memory.
    pub memory_nanos: Tally<Awaited>,
}

impl AddAssign<&Self> for Account {
    fn add_assign(&mut self, other: &Self) {
        self.instructions = self.instructions.saturating_add(other.instructions);
        self.nanos += &other.nanos;
        self.memory_nanos += &other.memory_nanos;
    }
}
