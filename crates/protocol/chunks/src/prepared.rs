//! A proposal that a home has said yes to. It is its own list of holds.

use std::sync::Arc;

use spanvm_units::{Epoch, LineNumber};

use crate::{Change, Proposal};

const FILTER_BITS_PER_LINE: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Prepared {
    pub epoch: Epoch,
    pub proposal: Arc<Proposal>,
    /// A Bloom filter with two bits for each hash: whether it uses such a line, and whether it writes one.
    filter: Box<[u64]>,
}

impl Prepared {
    pub fn new(epoch: Epoch, proposal: Arc<Proposal>) -> Self {
        let words = (proposal.lines().len() * 2 * FILTER_BITS_PER_LINE).div_ceil(u64::BITS as usize);
        let mut filter = vec![0; words.next_power_of_two()].into_boxed_slice();
        for change in proposal.changes() {
            let (word, bit) = place(change.line, filter.len());
            filter[word] |= bit | bit << u8::from(change.writes());
        }
        Self { epoch, proposal, filter }
    }

    /// Its change to the line of another, unless neither writes it.
    #[inline]
    pub fn meeting(&self, other: &Change) -> Option<Change<'_>> {
        let (word, bit) = place(other.line, self.filter.len());
        let may_meet = self.filter[word] & bit << u8::from(!other.writes()) != 0;
        may_meet.then(|| self.proposal.change_of(other.line)).flatten()
    }
}

fn place(line: LineNumber, words: usize) -> (usize, u64) {
    let hash = line.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    ((hash / 32) as usize & (words - 1), 1 << (hash % 32 * 2))
}
