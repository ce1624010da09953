//! What a change may leave in a disk if the power fails while it is being made.
//!
//! A host's disk writes a sector whole or not at all, and promises no more than that. So a block that is being
//! changed may be left with any mixture of its versions' sectors, beside the checksum of any of them. An intent has a
//! checksum for each sector of each version, so that such a block can still be told from a damaged one.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::checksums::{Digest, Sum};
use crate::ledger::Totals;
use crate::sparse::BLOCK_BYTES;

const SECTOR_BYTES: usize = 512;

/// The checksums of a block's sectors.
type Version = Vec<Sum>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Intent {
    /// The versions of the blocks that are written, oldest first, by their offsets.
    blocks: BTreeMap<u64, Vec<Version>>,
    /// Whole blocks that are zeroed. They may be gigabytes, so their old versions are not read.
    holes: Vec<Range<u64>>,
    /// The totals of the table's sectors that the change leaves alone. They are stored after the rest, except in formats 1 and 2.
    #[serde(skip)]
    pub totals_beside: Option<Totals>,
    /// Whether the change's data is known to be durable, so that only the last versions can be right.
    #[serde(skip)]
    pub is_carried_out: bool,
}

impl Intent {
    pub fn add_version(&mut self, offset: u64, block: &[u8], digest: Digest) {
        self.blocks.entry(offset).or_default().push(version_of(block, digest));
    }

    pub fn add_hole(&mut self, hole: Range<u64>) {
        for (_, versions) in self.blocks.range_mut(hole.clone()) {
            versions.push(vec![Sum::default(); versions[0].len()]);
        }
        self.holes.push(hole);
    }

    /// The parts of the disk that are changed.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.blocks.keys().map(|&offset| offset..offset + BLOCK_BYTES).chain(self.holes.iter().cloned())
    }

    pub fn has_block_at(&self, offset: u64) -> bool {
        self.blocks.contains_key(&offset)
    }

    pub fn has_hole_at(&self, offset: u64) -> bool {
        self.holes.iter().any(|hole| hole.contains(&offset))
    }

    /// Checks a block that does not match the table, and says whether it is sound. A hole that was begun is finished.
    pub fn settle(&self, offset: u64, block: &mut [u8], digest: Digest) -> bool {
        let all = self.blocks.get(&offset).map_or(&[][..], Vec::as_slice);
        let possible = if self.is_carried_out { &all[all.len().saturating_sub(1)..] } else { all };
        let is_possible = |(sector, sum)| possible.iter().any(|version| version.get(sector) == Some(&sum));
        if version_of(block, digest).into_iter().enumerate().all(is_possible) {
            return true;
        }
        let may_be_hole = self.has_hole_at(offset) && (all.is_empty() || !self.is_carried_out);
        if may_be_hole {
            block.fill(0);
        }
        may_be_hole
    }
}

fn version_of(block: &[u8], digest: Digest) -> Version {
    block.chunks(SECTOR_BYTES).map(|sector| digest.sum_of(sector)).collect()
}
