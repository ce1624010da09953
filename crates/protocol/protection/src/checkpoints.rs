//! The saved vCPUs and devices that a node keeps: its own, and those of the nodes whose backup it is.
//!
//! Every epoch saves every part afresh. The committed set is kept until the next commit, through any number
//! of views, since any of them may have to start from it.
//!
//! The devices' checkpoint can hold megabytes of disk writes. So a checkpoint comes in pieces, and is put together
//! in the memory of the one that the last commit has replaced.

use std::collections::BTreeMap;

use crate::Violation;

/// Saved state, by the `Part` of the guest that it belongs to.
#[derive(Debug)]
pub struct Checkpoints<Part> {
    staged: BTreeMap<Part, Vec<u8>>,
    committed: BTreeMap<Part, Vec<u8>>,
    /// Empty, with room for about as much as they last held.
    spares: BTreeMap<Part, Vec<u8>>,
}

impl<Part> Default for Checkpoints<Part> {
    fn default() -> Self {
        Self { staged: BTreeMap::new(), committed: BTreeMap::new(), spares: BTreeMap::new() }
    }
}

impl<Part: Ord> Checkpoints<Part> {
    /// Keeps the next piece of a part, as the epoch that is being staged left it.
    pub fn stage(&mut self, part: Part, offset: usize, piece: &[u8]) -> Result<(), Violation> {
        if offset != self.staged.get(&part).map_or(0, Vec::len) {
            return Err(Violation::MisplacedPiece);
        }
        let spare = |part: &Part| self.spares.remove(part).unwrap_or_default();
        self.staged.entry(part).or_insert_with_key(spare).extend_from_slice(piece);
        Ok(())
    }

    /// The parts that this epoch has left here so far.
    pub fn staged_parts(&self) -> impl Iterator<Item = &Part> {
        self.staged.keys()
    }

    /// That epoch has committed.
    pub fn commit(&mut self) {
        self.spares = std::mem::replace(&mut self.committed, std::mem::take(&mut self.staged));
        for spare in self.spares.values_mut() {
            spare.shrink_to(2 * spare.len());
            spare.clear();
        }
    }

    /// That epoch will never commit.
    pub fn roll_back(&mut self) {
        self.staged.clear();
    }

    /// Takes a part from a snapshot.
    pub fn load(&mut self, part: Part, saved: Vec<u8>) {
        self.committed.insert(part, saved);
    }

    /// The parts that the last commit left here.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.committed.keys()
    }

    /// A part as of the last commit.
    pub fn committed(&self, part: &Part) -> Option<&[u8]> {
        self.committed.get(part).map(Vec::as_slice)
    }
}
