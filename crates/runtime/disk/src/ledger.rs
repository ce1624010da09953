//! What a table of checksums should hold, in 8 bytes for each 512 KiB of the disk that have data.
//!
//! A host's disk may lose a block together with its checksum, and the old pair matches. So the table's writer keeps a digest of
//! each of its sectors in memory, and stores their [`Totals`] with each stamp.

use std::collections::BTreeMap;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checksums::Sum;
use crate::sparse::BLOCK_BYTES;

pub(crate) const SUMS_PER_SECTOR: usize = 128;
/// How much of the disk one sector of the table covers.
pub(crate) const SECTOR_SPAN_BYTES: u64 = SUMS_PER_SECTOR as u64 * BLOCK_BYTES;
/// The table's sectors are dealt in turn to so many columns.
pub(crate) const COLUMNS: usize = 32;
/// Stands for a checksum that is lost, so that its block is damaged until it is written whole.
const LOST: Sum = [0xff; 4];

/// For each column, the exclusive or of its sectors' digests.
pub(crate) type Totals = [u64; COLUMNS];

#[derive(Debug, Default)]
pub(crate) struct Ledger {
    /// The digests of the sectors. One that is all zeros has the digest zero.
    rows: BTreeMap<u64, Box<[u64; COLUMNS]>>,
    totals: Totals,
}

/// What one checksum adds to its sector's digest: itself, below a hash of it and its block's number.
pub(crate) fn term(block: u64, sum: Sum) -> u64 {
    match u32::from_le_bytes(sum) {
        0 => 0,
        low => xxh3_64_with_seed(&block.to_le_bytes(), low.into()) << 32 | u64::from(low),
    }
}

pub(crate) fn column_of(sector: u64) -> usize {
    (sector % COLUMNS as u64) as usize
}

/// The sectors that have the checksums of a range of the disk.
pub(crate) fn sectors_of(range: &Range<u64>) -> Range<u64> {
    range.start / SECTOR_SPAN_BYTES..range.end.div_ceil(SECTOR_SPAN_BYTES)
}

fn digest_of(sector: u64, sums: &[Sum]) -> u64 {
    (sector * SUMS_PER_SECTOR as u64..).zip(sums).fold(0, |all, (block, &sum)| all ^ term(block, sum))
}

impl Ledger {
    pub fn note(&mut self, sector: u64, sums: &[Sum]) {
        let change = self.digest(sector) ^ digest_of(sector, sums);
        if change != 0 {
            self.rows.entry(sector / COLUMNS as u64).or_default()[column_of(sector)] ^= change;
            self.totals[column_of(sector)] ^= change;
        }
    }

    /// Spoils the checksums of a sector that are not what was noted. If that is more than one, it spoils them all.
    pub fn screen(&self, sector: u64, sums: &mut [Sum]) {
        let change = self.digest(sector) ^ digest_of(sector, sums);
        if change == 0 {
            return;
        }
        let explains = |(block, &sum): (u64, &Sum)| {
            term(block, sum) ^ term(block, (u32::from_le_bytes(sum) ^ change as u32).to_le_bytes()) == change
        };
        match (sector * SUMS_PER_SECTOR as u64..).zip(&*sums).position(explains) {
            Some(index) => sums[index] = LOST,
            None => sums.fill(LOST),
        }
    }

    /// Those of some sectors that should not be all zeros.
    pub fn written(&self, sectors: Range<u64>) -> impl Iterator<Item = u64> {
        let rows = self.rows.range(sectors.start / COLUMNS as u64..);
        rows.flat_map(|(row, digests)| (row * COLUMNS as u64..).zip(digests.iter()))
            .take_while(move |&(sector, _)| sector < sectors.end)
            .filter_map(move |(sector, &digest)| (sector >= sectors.start && digest != 0).then_some(sector))
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// The totals of all sectors but those for some ranges of the disk, which may overlap.
    pub fn totals_beside(&self, ranges: impl Iterator<Item = Range<u64>>) -> Totals {
        let mut left_out = Vec::from_iter(ranges.map(|range| sectors_of(&range)));
        left_out.sort_by_key(|sectors| sectors.start);
        let (mut totals, mut done) = (self.totals, 0);
        for Range { start, end } in left_out {
            self.written(start.max(done)..end).for_each(|it| totals[column_of(it)] ^= self.digest(it));
            done = done.max(end);
        }
        totals
    }

    pub fn digest(&self, sector: u64) -> u64 {
        self.rows.get(&(sector / COLUMNS as u64)).map_or(0, |row| row[column_of(sector)])
    }
}
