//! A read, and its answer. Both go with the first page that they are about.

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, Lane, NodeId, PageNumber, StripeId};

use crate::Changes;

/// Why pages are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// It is their turn.
    Sweep,
    /// A vCPU waits for a lost page.
    Miss,
    /// The same, after a commit has overtaken the first answer.
    RepeatedMiss,
}

/// A parity's holder asks for pages of a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Read {
    pub(crate) reader: NodeId,
    pub(crate) stripe: StripeId,
    pub(crate) purpose: Purpose,
    /// A sweep passes over untouched pages, which do not count.
    pub(crate) most_pages: u8,
}

/// Consecutive rows of a column, as differences from zero.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    pub(crate) read: Read,
    pub(crate) rows: u32,
    /// The home's last commit.
    pub(crate) epoch: Epoch,
    /// The pages as of then. One that is left out was zero.
    pub(crate) committed: Changes,
    /// If the home has staged the next epoch, those that it changed, as it left them.
    pub(crate) staged: Option<Changes>,
    /// The pages that are lost too, and stand for their XOR with the page that the reader has lost.
    pub(crate) paired: Vec<PageNumber>,
}

impl Purpose {
    /// A miss must not wait behind a sweep.
    pub(crate) fn lane(self) -> Lane {
        if self == Self::Miss { Lane::Pages } else { Lane::Bulk }
    }
}

impl Answer {
    /// The pages as of a commit, if it has them.
    pub(crate) fn pages_at(&self, epoch: Epoch) -> Option<impl Iterator<Item = (PageNumber, &[u8])>> {
        let changed = match &self.staged {
            _ if epoch == self.epoch => Vec::new(),
            Some(staged) if epoch == self.epoch.next() => staged.records().collect(),
            _ => return None,
        };
        Some(
            self.committed
                .records()
                .map(move |old| changed.iter().copied().find(|new| new.0 == old.0).unwrap_or(old)),
        )
    }
}
