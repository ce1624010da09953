//! The saved vCPUs and devices that a node keeps: its own, and those of the nodes whose backup it is.
//!
//! Every epoch saves every part afresh. The committed set is kept until the next commit, through any number
//! of views, since any of them may have to start from it.
//!
//! The devices' checkpoint can hold megabytes of disk writes and output, which stay in it for several epochs. So a checkpoint
//! comes in pieces, and a piece may *repeat* a range of the committed one. That range is then shared, and is neither sent nor copied.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::Violation;

/// Saved state, by the `Part` of the guest that it belongs to.
#[derive(Debug)]
pub struct Checkpoints<Part> {
    staged: BTreeMap<Part, Pieces>,
    committed: BTreeMap<Part, Pieces>,
}

/// One checkpoint. Each piece has the offset at which it ends.
#[derive(Debug, Default)]
struct Pieces(Vec<(usize, Bytes)>);

impl<Part> Default for Checkpoints<Part> {
    fn default() -> Self {
        Self { staged: BTreeMap::new(), committed: BTreeMap::new() }
    }
}

impl<Part: Ord> Checkpoints<Part> {
    /// Keeps the next piece of a part, as the epoch that is being staged left it.
    pub fn stage(&mut self, part: Part, offset: usize, piece: impl Into<Bytes>) -> Result<(), Violation> {
        self.check_place(&part, offset)?;
        self.staged.entry(part).or_default().push(piece.into());
        Ok(())
    }

    /// The same for a piece that is this range of the part's committed checkpoint.
    pub fn repeat(&mut self, part: Part, offset: usize, range: Range<usize>) -> Result<(), Violation> {
        self.check_place(&part, offset)?;
        let committed = self.committed.get(&part).filter(|it| !range.is_empty() && range.end <= it.len());
        let (slices, staged) =
            (committed.ok_or(Violation::MisplacedPiece)?.slices(range), self.staged.entry(part));
        slices.fold(staged.or_default(), Pieces::push);
        Ok(())
    }

    fn check_place(&self, part: &Part, offset: usize) -> Result<(), Violation> {
        let is_next = offset == self.staged.get(part).map_or(0, Pieces::len);
        if is_next { Ok(()) } else { Err(Violation::MisplacedPiece) }
    }

    /// The parts that this epoch has left here so far.
    pub fn staged_parts(&self) -> impl Iterator<Item = &Part> {
        self.staged.keys()
    }

    /// That epoch has committed.
    pub fn commit(&mut self) {
        self.committed = std::mem::take(&mut self.staged);
    }

    /// That epoch will never commit.
    pub fn roll_back(&mut self) {
        self.staged.clear();
    }

    /// Takes a part from a snapshot.
    pub fn load(&mut self, part: Part, saved: Vec<u8>) {
        self.committed.insert(part, Pieces(vec![(saved.len(), saved.into())]));
    }

    /// The parts that the last commit left here.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.committed.keys()
    }

    /// A part as of the last commit.
    pub fn committed(&self, part: &Part) -> Option<Vec<u8>> {
        self.committed.get(part).map(|it| Vec::from_iter(it.0.iter().map(|(_, piece)| &piece[..])).concat())
    }
}

impl Pieces {
    fn len(&self) -> usize {
        self.0.last().map_or(0, |&(end, _)| end)
    }

    fn push(&mut self, piece: Bytes) -> &mut Self {
        self.0.push((self.len() + piece.len(), piece));
        self
    }

    fn slices(&self, range: Range<usize>) -> impl Iterator<Item = Bytes> {
        let from_first = &self.0[self.0.partition_point(|&(end, _)| end <= range.start)..];
        from_first.iter().map_while(move |(end, piece)| {
            let start = end - piece.len();
            (start < range.end)
                .then(|| piece.slice(range.start.saturating_sub(start)..range.end.min(*end) - start))
        })
    }
}
