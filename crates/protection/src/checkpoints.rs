//! The saved vCPUs and devices that a node keeps: its own, and those of the nodes whose second it is.
//!
//! Every epoch saves every part afresh. The committed set is kept until the next commit, through any number
//! of views, since any of them may have to start from it.

use std::collections::BTreeMap;

/// Saved state, by the `Part` of the guest that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Checkpoints<Part> {
    staged: BTreeMap<Part, Vec<u8>>,
    committed: BTreeMap<Part, Vec<u8>>,
}

impl<Part> Default for Checkpoints<Part> {
    fn default() -> Self {
        Self { staged: BTreeMap::new(), committed: BTreeMap::new() }
    }
}

impl<Part: Ord> Checkpoints<Part> {
    /// Keeps a part as the epoch that is being staged left it.
    pub fn stage(&mut self, part: Part, saved: Vec<u8>) {
        self.staged.insert(part, saved);
    }

    /// That epoch has committed.
    pub fn commit(&mut self) {
        self.committed = std::mem::take(&mut self.staged);
    }

    /// That epoch will never commit.
    pub fn roll_back(&mut self) {
        self.staged.clear();
    }

    /// A part as of the last commit.
    pub fn committed(&self, part: &Part) -> Option<&[u8]> {
        self.committed.get(part).map(Vec::as_slice)
    }
}
