//! The file beside each image: a header in its first sector, a checksum for each block, and the last [`Intent`].
//!
//! A block and its checksum are in two files, so a loss of power can leave the old one of either with the new one
//! of the other. So a change takes three syncs, in this order: its intent, its data, and its checksums with the stamp.
//! A block that matches neither the table nor the intent is damaged. So is one whose checksum the [`Ledger`] does not know.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use spanvm_protection::redo::Point;
use xxhash_rust::xxh3::xxh3_64;

use crate::Stamp;
use crate::intent::Intent;
use crate::layout::at;
use crate::ledger::{Ledger, SECTOR_SPAN_BYTES, SUMS_PER_SECTOR, Totals, sectors_of};
use crate::paced_file::{Access, PacedFile};
use crate::pulse::Pulse;
use crate::sparse::{BLOCK_BYTES, is_zero};

/// One sector, which a disk writes whole or not at all.
const HEADER_BYTES: usize = 512;
/// The checksums start on a page of their own.
const TABLE_OFFSET: u64 = 4096;
/// An intent follows its length and its CRC.
const INTENT_PREFIX_BYTES: usize = 8;
/// Far more than the largest change needs.
const MAX_INTENT_BYTES: usize = 64 << 20;
const SUM_BYTES: u64 = 4;
const SECTOR_BYTES: u64 = SUMS_PER_SECTOR as u64 * SUM_BYTES;

pub(crate) type Sum = [u8; SUM_BYTES as usize];

/// How a file's checksums are made. Zeros sum to zero, so that the table is as sparse as the image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Digest {
    /// That of a header from an older build, which has a zero here. All blocks that hold their own CRC have the same one.
    Crc32,
    #[default]
    Xxh3,
}

impl Digest {
    pub fn sum_of(self, block: &[u8]) -> Sum {
        let sum = match self {
            Self::Crc32 => {
                let mut hasher = crc32fast::Hasher::new_with_initial(!0);
                hasher.update(block);
                !hasher.finalize()
            }
            Self::Xxh3 if is_zero(block) => 0,
            Self::Xxh3 => (xxh3_64(block) as u32).max(1),
        };
        sum.to_le_bytes()
    }
}

/// Its methods take ranges of the disk, in bytes, that start on a block.
#[derive(Debug)]
pub(crate) struct Checksums {
    file: PacedFile,
    header: Header,
    /// The stamp that the file is known to have, if this is its writer.
    written: Option<Stamp>,
    /// Where the intent is.
    end_of_table: u64,
    /// What the table should hold, if this is its writer.
    ledger: Option<Ledger>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Header {
    stamp: Stamp,
    /// The CRC of an intent whose data may be yet to reach the disk. The header can get there before that intent does.
    under_way: Option<u32>,
    digest: Digest,
    /// Those of the table at the last sync. Formats 1 and 2 have none.
    totals: Option<Totals>,
    /// The durable mark that the last change rests on, if the guest keeps redo logs. It reaches the disk with the intent, before any data.
    mark: Point,
}

/// The stamp and the durable mark in a file of checksums, unless its header is damaged.
pub(crate) fn read_stamp(path: &Path) -> Option<(Stamp, Point)> {
    let mut sector = [0; HEADER_BYTES];
    io::Read::read_exact(&mut std::fs::File::open(path).ok()?, &mut sector).ok()?;
    Header::decode(&sector).map(|header| (header.stamp, header.mark))
}

impl Checksums {
    pub fn open(path: PathBuf, disk_bytes: u64, access: Access, pulse: Pulse) -> io::Result<Self> {
        let end_of_table = end_in_table(disk_bytes);
        let file = PacedFile::open(path, end_of_table, access, pulse)?;
        let mut sums = Self { file, header: Header::default(), written: None, end_of_table, ledger: None };
        if access == Access::Create {
            sums.keep_ledger(Ledger::default());
            sums.write_header()?;
        } else {
            let mut sector = [0; HEADER_BYTES];
            sums.file.read(0, &mut sector)?;
            sums.header = Header::decode(&sector).unwrap_or_default();
            sums.written = Header::decode(&sector).filter(|_| access == Access::Write).map(|it| it.stamp);
        }
        Ok(sums)
    }

    /// Refuses a file that has been wiped, or overwritten by a backup, under its writer. Its table may match an image that was too.
    pub fn check_header(&self) -> io::Result<()> {
        let Some(written) = self.written else { return Ok(()) };
        let mut sector = [0; HEADER_BYTES];
        self.file.read(0, &mut sector)?;
        if sector == [0; HEADER_BYTES] || Header::decode(&sector).is_some_and(|it| it.stamp != written) {
            return Err(at(self.file.path())(io::Error::other("it was overwritten while in use")));
        }
        Ok(())
    }

    pub fn file(&mut self) -> &mut PacedFile {
        &mut self.file
    }

    pub fn digest(&self) -> Digest {
        self.header.digest
    }

    /// Must come before the first write to a file that was not made here.
    pub fn keep_ledger(&mut self, ledger: Ledger) {
        self.ledger = Some(ledger);
    }

    pub fn stored_totals(&self) -> Option<Totals> {
        self.header.totals
    }

    pub fn sector_count(&self) -> u64 {
        (self.end_of_table - TABLE_OFFSET).div_ceil(SECTOR_BYTES)
    }

    /// The table's sectors with their numbers, but for holes.
    pub fn sectors(&self) -> impl Iterator<Item = (u64, io::Result<Vec<Sum>>)> {
        let next = |from| self.next_sector(from).unwrap_or(Some(from)).filter(|&it| it < self.sector_count());
        std::iter::successors(next(0), move |last| next(last + 1))
            .map(|sector| (sector, self.read_sectors(sector..sector + 1)))
    }

    pub fn read(&self, range: &Range<u64>) -> io::Result<Vec<Sum>> {
        let count = (range.end - range.start).div_ceil(BLOCK_BYTES) as usize;
        Ok(self.read_screened(sectors_of(range))?[place_in_sector(range.start)..][..count].to_vec())
    }

    /// Writes whole sectors, so that the ledger never vouches for a checksum that was lost beside these.
    pub fn write(&mut self, offset: u64, sums: &[Sum]) -> io::Result<()> {
        let sectors = sectors_of(&(offset..offset + sums.len() as u64 * BLOCK_BYTES));
        let mut whole = self.read_screened(sectors.clone())?;
        whole[place_in_sector(offset)..][..sums.len()].copy_from_slice(sums);
        let outcome = self.file.write(start_of(sectors.start), whole.as_flattened());
        for (sector, sums) in sectors.zip(whole.chunks(SUMS_PER_SECTOR)) {
            if outcome.is_ok() || self.read_sectors(sector..sector + 1).is_ok_and(|found| found == sums) {
                self.ledger().note(sector, sums);
            }
        }
        outcome
    }

    pub fn zero(&mut self, range: &Range<u64>) -> io::Result<()> {
        let start = range.start.next_multiple_of(SECTOR_SPAN_BYTES).min(range.end);
        let end = (range.end - range.end % SECTOR_SPAN_BYTES).max(start);
        if start < end {
            self.file.zero(end_in_table(start)..end_in_table(end))?;
            let written = Vec::from_iter(self.ledger().written(sectors_of(&(start..end))));
            written.into_iter().for_each(|sector| self.ledger().note(sector, &[]));
        }
        for edge in [range.start..start, end..range.end].into_iter().filter(|edge| !edge.is_empty()) {
            let sums = self.read(&edge)?;
            if sums.iter().any(|&sum| sum != Sum::default()) {
                self.write(edge.start, &vec![Sum::default(); sums.len()])?;
            }
        }
        Ok(())
    }

    /// The first block in a range that should not be all zeros.
    pub fn next_written(&self, range: Range<u64>) -> io::Result<Option<u64>> {
        const STRIDE_BYTES: u64 = 1024 * BLOCK_BYTES;
        let mut from = range.start;
        while from < range.end
            && let Some(sector) = self.next_sector(from / SECTOR_SPAN_BYTES)?
            && sector < sectors_of(&range).end
        {
            let start = from.max(sector * SECTOR_SPAN_BYTES);
            from = range.end.min(start + STRIDE_BYTES);
            if let Some(index) = self.read(&(start..from))?.iter().position(|&sum| sum != Sum::default()) {
                return Ok(Some(start + index as u64 * BLOCK_BYTES));
            }
        }
        self.check_header().map(|()| None)
    }

    /// Skips the file's holes, but not one where the ledger says that there should be checksums.
    fn next_sector(&self, from: u64) -> io::Result<Option<u64>> {
        let found = self.file.next_data(start_of(from))?.map(|at| (at - TABLE_OFFSET) / SECTOR_BYTES);
        let hole = from..found.unwrap_or(u64::MAX);
        Ok(self.ledger.as_ref().and_then(|ledger| ledger.written(hole).next()).or(found))
    }

    fn read_sectors(&self, sectors: Range<u64>) -> io::Result<Vec<Sum>> {
        let (start, end) = (start_of(sectors.start), start_of(sectors.end).min(self.end_of_table));
        let mut sums = vec![Sum::default(); ((end - start) / SUM_BYTES) as usize];
        self.file.read(start, sums.as_flattened_mut()).map(|()| sums)
    }

    fn read_screened(&self, sectors: Range<u64>) -> io::Result<Vec<Sum>> {
        let mut sums = self.read_sectors(sectors.clone())?;
        if let Some(ledger) = &self.ledger {
            sectors
                .zip(sums.chunks_mut(SUMS_PER_SECTOR))
                .for_each(|(sector, sums)| ledger.screen(sector, sums));
        }
        self.check_header().map(|()| sums)
    }

    fn ledger(&mut self) -> &mut Ledger {
        self.ledger.as_mut().expect("a writer has a ledger")
    }

    pub fn note_mark(&mut self, mark: Point) {
        self.header.mark = self.header.mark.max(mark);
    }

    /// Must succeed before the change is begun, and only after the last one has been synced.
    pub fn write_intent(&mut self, intent: &Intent) -> io::Result<()> {
        let totals_beside = self.ledger().totals_beside(intent.ranges());
        let body = postcard::to_stdvec(&(intent, totals_beside)).expect("an intent is plain data");
        let crc = crc32fast::hash(&body);
        let prefix = [body.len() as u32, crc].map(u32::to_le_bytes);
        self.file.grow_beyond(self.end_of_table + (INTENT_PREFIX_BYTES + body.len()) as u64)?;
        self.file.write(self.end_of_table, &[prefix.as_flattened(), &body].concat())?;
        self.header.under_way = Some(crc);
        self.write_header()?;
        self.file.sync()
    }

    /// An intent that is absent, half written or damaged is empty, and so excuses nothing.
    pub fn read_intent(&self) -> Intent {
        let read = || {
            let mut prefix = [[0; 4]; 2];
            self.file.read(self.end_of_table, prefix.as_flattened_mut()).ok()?;
            let [bytes, crc] = prefix.map(u32::from_le_bytes);
            let mut body = vec![0; MAX_INTENT_BYTES.min(bytes as usize)];
            self.file.read(self.end_of_table + INTENT_PREFIX_BYTES as u64, &mut body).ok()?;
            let (mut intent, rest): (Intent, _) =
                postcard::take_from_bytes(&body).ok().filter(|_| crc == crc32fast::hash(&body))?;
            intent.totals_beside = postcard::from_bytes(rest).ok();
            intent.is_carried_out = self.header.under_way != Some(crc);
            Some(intent)
        };
        read().unwrap_or_default()
    }

    /// Only after the image is synced. The stamp never goes back, although a resumed node begins with none.
    pub fn sync(&mut self, stamp: Stamp) -> io::Result<()> {
        let totals = Some(self.ledger().totals());
        self.header.under_way = None;
        let stored = std::mem::replace(&mut self.header.totals, totals);
        self.header.stamp = self.header.stamp.merge(stamp);
        self.write_header().inspect_err(|_| self.header.totals = stored)?;
        self.file.sync()
    }

    pub fn used_bytes(&self) -> io::Result<u64> {
        self.file.used_bytes()
    }

    fn write_header(&mut self) -> io::Result<()> {
        self.check_header()?;
        self.file.write(0, &self.header.encode())?;
        self.written = Some(self.header.stamp);
        Ok(())
    }
}

impl Header {
    fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut sector = [0; HEADER_BYTES];
        let (sum, body) = sector.split_at_mut(size_of::<Sum>());
        postcard::to_slice(self, body).expect("a header fits in a sector");
        sum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        sector
    }

    fn decode(sector: &[u8; HEADER_BYTES]) -> Option<Self> {
        let (sum, body) = sector.split_at(size_of::<Sum>());
        // The oldest builds list ranges after the stamp, and those do not parse.
        let oldest = |stamp| Self { stamp, digest: Digest::Crc32, ..Self::default() };
        let parse = || postcard::from_bytes(body).or_else(|_| postcard::from_bytes(body).map(oldest)).ok();
        (sum == crc32fast::hash(body).to_le_bytes()).then(parse)?
    }
}

/// Where the checksums of the disk's first so many bytes end.
fn end_in_table(bytes: u64) -> u64 {
    TABLE_OFFSET + bytes.div_ceil(BLOCK_BYTES) * SUM_BYTES
}

fn start_of(sector: u64) -> u64 {
    TABLE_OFFSET + sector * SECTOR_BYTES
}

fn place_in_sector(offset: u64) -> usize {
    (offset % SECTOR_SPAN_BYTES / BLOCK_BYTES) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_header_fits_in_its_sector() {
        let last = crate::FlushNumber { view: spanvm_units::ViewId(!0), count: !0 };
        let (stamp, totals) = (Stamp { synced: last, confirmed: last }, Some([!0; _]));
        let mark = Point { view: last.view, epoch: spanvm_units::Epoch(!0) };
        let header = Header { stamp, under_way: Some(!0), digest: Digest::Xxh3, totals, mark };
        assert_eq!(Header::decode(&header.encode()).unwrap().totals, totals);
    }

    #[test]
    fn header_of_an_older_build_keeps_its_crcs() {
        let mut sector = [0; HEADER_BYTES];
        let (sum, body) = sector.split_at_mut(size_of::<Sum>());
        postcard::to_slice(&(Stamp::default(), Some(u32::MAX)), body).unwrap();
        sum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        assert_eq!(Header::decode(&sector).unwrap().digest, Digest::Crc32);
    }
}
