//! How many losses a guest is meant to survive, and what it does when it has had them.

use serde::{Deserialize, Serialize};

/// The fewest members that can lose two at once: a majority must be left.
pub const MIN_MEMBERS_FOR_TWO_LOSSES: usize = 5;
/// The most disk that a page of a second parity takes, with the changes that have not been added to it yet.
pub const LOG_PAGES_PER_PARITY_PAGE: u64 = 3;

/// How a guest is protected. It changes only when the guest [has grown](Self::grown_to).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tolerance {
    /// Where its stripes have a second parity. With one, each checkpoint has a second backup too.
    pub second_parity: Option<Medium>,
    /// Whether it has none yet, and gets one on disk once it has members enough.
    #[serde(default)]
    pub awaits_second_parity: bool,
    /// For how many seconds two members may be silent together before they count as gone. By default silence never does.
    pub evict_after_s: Option<u32>,
    /// Whether output may leave although one more loss would take the state behind it.
    pub unprotected_output: bool,
    /// The most that a second parity may take of a member's disk, if the user has said.
    #[serde(default)]
    pub most_log_pages: Option<u32>,
}

/// Where a parity is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Medium {
    /// In its holder's frames.
    Ram,
    /// In a log on its holder's disk.
    Disk,
}

impl Tolerance {
    /// One parity, and one backup of each checkpoint.
    pub const ONE_LOSS: Self = Self {
        second_parity: None,
        awaits_second_parity: false,
        evict_after_s: None,
        unprotected_output: false,
        most_log_pages: None,
    };

    /// Two of each.
    pub const fn two_losses(medium: Medium) -> Self {
        Self { second_parity: Some(medium), ..Self::ONE_LOSS }
    }

    /// How many losses that is.
    pub fn losses(self) -> usize {
        1 + usize::from(self.second_parity.is_some())
    }

    /// What it becomes among so many members.
    #[must_use]
    pub fn grown_to(self, members: usize) -> Self {
        match self.awaits_second_parity && members >= MIN_MEMBERS_FOR_TWO_LOSSES {
            true => Self { second_parity: Some(Medium::Disk), awaits_second_parity: false, ..self },
            false => self,
        }
    }

    /// Whether any second parity of this view or a later one is on disk.
    pub fn will_log_parity(self) -> bool {
        self.grown_to(usize::MAX).logs_parity()
    }

    /// Whether second parities are on disk.
    pub fn logs_parity(self) -> bool {
        self.second_parity == Some(Medium::Disk)
    }
}
