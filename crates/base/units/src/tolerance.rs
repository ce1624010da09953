//! How many losses a guest is meant to survive, and what it does when it has had them.

use serde::{Deserialize, Serialize};

/// The fewest members that can lose two at once: a majority must be left.
pub const MIN_MEMBERS_FOR_TWO_LOSSES: usize = 5;

/// What the user has asked of a guest's protection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Tolerance {
    /// One parity, and one backup of each checkpoint.
    #[default]
    OneLoss,
    /// Two of each, so any two nodes may be lost, and output stays protected through the repair of one loss.
    ///
    /// It is off by default, because it doubles the RAM and the traffic of parity, and the second parity cannot go to disk.
    /// Turn it on for long jobs on five nodes or more that have the RAM. See `journal/second-parity.md`.
    TwoLosses {
        /// For how many seconds two members may be silent together before they count as gone. By default silence never does.
        evict_after_s: Option<u32>,
        /// Whether output may leave although one more loss would take the state behind it.
        unprotected_output: bool,
    },
}

impl Tolerance {
    /// How many losses that is.
    pub fn losses(self) -> usize {
        if self == Self::OneLoss { 1 } else { 2 }
    }

    /// Whether output waits for protection for as long as that takes.
    pub fn always_protects_output(self) -> bool {
        matches!(self, Self::TwoLosses { unprotected_output: false, .. })
    }
}
