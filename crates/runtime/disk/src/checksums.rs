//! The file beside each image: a header in its first sector, a checksum for each block, and the last [`Intent`].
//!
//! A block and its checksum are in two files, so a loss of power can leave the old one of either with the new one
//! of the other. So a change takes three syncs, in this order: its intent, its data, and its checksums with the stamp.
//! A block that matches neither the table nor the intent is damaged.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Stamp;
use crate::intent::Intent;
use crate::layout::at;
use crate::paced_file::{Access, PacedFile};
use crate::pulse::Pulse;
use crate::sparse::BLOCK_BYTES;

/// One sector, which a disk writes whole or not at all.
const HEADER_BYTES: usize = 512;
/// The checksums start on a page of their own.
const TABLE_OFFSET: u64 = 4096;
/// An intent follows its length and its CRC.
const INTENT_PREFIX_BYTES: usize = 8;
/// Far more than the largest change needs.
const MAX_INTENT_BYTES: usize = 64 << 20;
const SUM_BYTES: u64 = 4;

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
            Self::Xxh3 if block.iter().fold(0, |all, byte| all | byte) == 0 => 0,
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
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Header {
    stamp: Stamp,
    /// The CRC of an intent whose data may be yet to reach the disk. The header can get there before that intent does.
    under_way: Option<u32>,
    digest: Digest,
}

/// The stamp in a file of checksums, unless its header is damaged.
pub(crate) fn read_stamp(path: &Path) -> Option<Stamp> {
    let mut sector = [0; HEADER_BYTES];
    io::Read::read_exact(&mut std::fs::File::open(path).ok()?, &mut sector).ok()?;
    Some(Header::decode(&sector)?.stamp)
}

impl Checksums {
    pub fn open(path: PathBuf, disk_bytes: u64, access: Access, pulse: Pulse) -> io::Result<Self> {
        let end_of_table = end_in_table(disk_bytes);
        let file = PacedFile::open(path, end_of_table, access, pulse)?;
        let mut sums = Self { file, header: Header::default(), written: None, end_of_table };
        if access == Access::Create {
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

    pub fn read(&self, range: &Range<u64>) -> io::Result<Vec<Sum>> {
        let start = end_in_table(range.start);
        let mut sums = vec![Sum::default(); ((end_in_table(range.end) - start) / SUM_BYTES) as usize];
        self.file.read(start, sums.as_flattened_mut())?;
        self.check_header().map(|()| sums)
    }

    pub fn write(&mut self, offset: u64, sums: &[Sum]) -> io::Result<()> {
        self.file.write(end_in_table(offset), sums.as_flattened())
    }

    pub fn zero(&mut self, range: &Range<u64>) -> io::Result<()> {
        self.file.zero(end_in_table(range.start)..end_in_table(range.end))
    }

    /// The first block in a range that should not be all zeros.
    pub fn next_written(&self, range: Range<u64>) -> io::Result<Option<u64>> {
        const STRIDE_BYTES: u64 = 1024 * BLOCK_BYTES;
        let mut from = range.start;
        while from < range.end
            && let Some(found) = self.file.next_data(end_in_table(from))?.filter(|&at| at < self.end_of_table)
        {
            let start = ((found - TABLE_OFFSET) / SUM_BYTES * BLOCK_BYTES).min(range.end);
            from = range.end.min(start + STRIDE_BYTES);
            if let Some(index) = self.read(&(start..from))?.iter().position(|&sum| sum != Sum::default()) {
                return Ok(Some(start + index as u64 * BLOCK_BYTES));
            }
        }
        self.check_header().map(|()| None)
    }

    /// Must succeed before the change is begun, and only after the last one has been synced.
    pub fn write_intent(&mut self, intent: &Intent) -> io::Result<()> {
        let body = postcard::to_stdvec(intent).expect("an intent is plain data");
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
            let mut intent: Intent =
                postcard::from_bytes(&body).ok().filter(|_| crc == crc32fast::hash(&body))?;
            intent.is_carried_out = self.header.under_way != Some(crc);
            Some(intent)
        };
        read().unwrap_or_default()
    }

    /// Only after the image is synced. The stamp never goes back, although a resumed node begins with none.
    pub fn sync(&mut self, stamp: Option<Stamp>) -> io::Result<()> {
        if self.header.under_way.take().is_none() && stamp.is_none() {
            return self.file.sync();
        }
        self.header.stamp = self.header.stamp.merge(stamp.unwrap_or_default());
        self.write_header()?;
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
        let oldest = |stamp| Self { stamp, under_way: None, digest: Digest::Crc32 };
        let parse = || postcard::from_bytes(body).or_else(|_| postcard::from_bytes(body).map(oldest)).ok();
        (sum == crc32fast::hash(body).to_le_bytes()).then(parse)?
    }
}

/// Where the checksums of the disk's first so many bytes end.
fn end_in_table(bytes: u64) -> u64 {
    TABLE_OFFSET + bytes.div_ceil(BLOCK_BYTES) * SUM_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_of_an_older_build_keeps_its_crcs() {
        let mut sector = [0; HEADER_BYTES];
        let (sum, body) = sector.split_at_mut(size_of::<Sum>());
        postcard::to_slice(&(Stamp::default(), Some(u32::MAX)), body).unwrap();
        sum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        assert_eq!(Header::decode(&sector).unwrap().digest, Digest::Crc32);
    }
}
