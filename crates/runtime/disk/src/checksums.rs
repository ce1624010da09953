//! The file beside each image: a header in its first sector, and then a checksum for each block.
//!
//! A block and its checksum are in two files, so a loss of power can leave the old one of either with the new one
//! of the other. To tell that from damage, the header durably lists **windows** of the disk before anything in
//! them is written, and forgets them once both files are synced. A mismatch outside every window is damage.
//!
//! Each window costs a sync. Each is sixteen times as wide as the last, so only a few are opened between flushes.
//!
//! A process that is killed can be in the middle of only one change. So the rest of the first page says what else the
//! blocks of the last change may sum to, and a mere kill leaves no block that cannot be checked. That costs no sync.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Stamp;
use crate::paced_file::{Access, PacedFile};
use crate::pulse::Pulse;
use crate::sparse::BLOCK_BYTES;

/// One sector, which a disk writes whole or not at all.
const HEADER_BYTES: usize = 512;
/// The checksums start on a page of their own.
const TABLE_OFFSET: u64 = 4096;
const ALTERNATIVES_OFFSET: u64 = HEADER_BYTES as u64;
/// The most that one change may write, for its old checksums to fit beside the header.
pub(crate) const MAX_CHANGE_BYTES: usize = 2 << 20;
const SUM_BYTES: u64 = 4;
const FIRST_WINDOW_BYTES: u64 = 64 << 10;

pub(crate) type Sum = [u8; SUM_BYTES as usize];

/// CRC-32 without its inversions, so that zeros sum to zero, and the table is as sparse as the image.
pub(crate) fn sum_of(block: &[u8]) -> Sum {
    let mut hasher = crc32fast::Hasher::new_with_initial(!0);
    hasher.update(block);
    (!hasher.finalize()).to_le_bytes()
}

/// Its methods take ranges of the disk, in bytes, that start on a block.
#[derive(Debug)]
pub(crate) struct Checksums {
    file: PacedFile,
    header: Header,
    alternatives: Alternatives,
}

/// What the blocks of a change sum to while the image and the table disagree. Those beyond `sums` are zeros.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Alternatives {
    range: Range<u64>,
    sums: Vec<Sum>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Header {
    stamp: Stamp,
    windows: Vec<Range<u64>>,
}

/// The stamp in a file of checksums, unless its header is damaged.
pub(crate) fn read_stamp(path: &Path) -> Option<Stamp> {
    let mut sector = [0; HEADER_BYTES];
    io::Read::read_exact(&mut std::fs::File::open(path).ok()?, &mut sector).ok()?;
    Some(Header::decode(&sector)?.stamp)
}

impl Checksums {
    /// A new file has one window over the whole disk. A damaged header has none, so it excuses no mismatch.
    pub fn open(path: PathBuf, disk_bytes: u64, access: Access, pulse: Pulse) -> io::Result<Self> {
        let file = PacedFile::open(path, end_in_table(disk_bytes), access, pulse)?;
        let mut sums = Self { file, header: Header::default(), alternatives: Alternatives::default() };
        if access == Access::Create {
            sums.header.windows.push(0..disk_bytes);
            sums.write_header()?;
        } else {
            let mut page = [0; TABLE_OFFSET as usize];
            sums.file.read(0, &mut page)?;
            let (sector, rest) = page.split_first_chunk().expect("a page is larger than a sector");
            sums.header = Header::decode(sector).unwrap_or_default();
            sums.alternatives = Alternatives::decode(rest).unwrap_or_default();
        }
        Ok(sums)
    }

    pub fn read(&self, range: &Range<u64>) -> io::Result<Vec<Sum>> {
        let start = end_in_table(range.start);
        let mut sums = vec![Sum::default(); ((end_in_table(range.end) - start) / SUM_BYTES) as usize];
        self.file.read(start, sums.as_flattened_mut()).map(|()| sums)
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
            && let Some(found) = self.file.next_data(end_in_table(from))?
        {
            let start = ((found - TABLE_OFFSET) / SUM_BYTES * BLOCK_BYTES).min(range.end);
            from = range.end.min(start + STRIDE_BYTES);
            if let Some(index) = self.read(&(start..from))?.iter().position(|&sum| sum != Sum::default()) {
                return Ok(Some(start + index as u64 * BLOCK_BYTES));
            }
        }
        Ok(None)
    }

    pub fn is_in_window(&self, range: &Range<u64>) -> bool {
        self.header.windows.iter().any(|window| window.start <= range.start && range.end <= window.end)
    }

    /// Whether a block is as it was before the last change, or as it is to be after it, and no flush has come since.
    pub fn is_alternative(&self, offset: u64, sum: Sum) -> bool {
        let Alternatives { range, sums } = &self.alternatives;
        let index = offset.saturating_sub(range.start) / BLOCK_BYTES;
        range.contains(&offset) && sum == sums.get(index as usize).copied().unwrap_or_default()
    }

    /// Must succeed before a range, or its checksums, are changed. `alternatives` are the sums that the table will
    /// not have for a moment, and none if those are of zeros.
    pub fn begin_change(&mut self, range: &Range<u64>, alternatives: &[Sum]) -> io::Result<()> {
        self.open_window(range)?;
        self.write_alternatives(Alternatives { range: range.clone(), sums: alternatives.to_vec() })
    }

    fn write_alternatives(&mut self, alternatives: Alternatives) -> io::Result<()> {
        let bytes = alternatives.encode();
        assert!(ALTERNATIVES_OFFSET + bytes.len() as u64 <= TABLE_OFFSET, "a change is too large");
        self.alternatives = alternatives;
        self.file.write(ALTERNATIVES_OFFSET, &bytes)
    }

    fn open_window(&mut self, range: &Range<u64>) -> io::Result<()> {
        if self.is_in_window(range) {
            return Ok(());
        }
        let width = FIRST_WINDOW_BYTES << (4 * self.header.windows.len()).min(46);
        self.header.windows.push(range.start / width * width..range.end.next_multiple_of(width));
        self.write_header().and_then(|()| self.file.sync()).inspect_err(|_| _ = self.header.windows.pop())
    }

    /// Only after both files are synced. It need not be durable, since a window too many does no harm.
    pub fn close_windows(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.header.windows).is_empty() { Ok(()) } else { self.write_header() }
    }

    /// Only after the image is synced.
    pub fn sync(&mut self, stamp: Option<Stamp>) -> io::Result<()> {
        if !self.alternatives.range.is_empty() {
            self.write_alternatives(Alternatives::default())?;
        }
        if let Some(stamp) = stamp {
            self.header.stamp = stamp;
            self.write_header()?;
        }
        self.file.sync()
    }

    pub fn used_bytes(&self) -> io::Result<u64> {
        self.file.used_bytes()
    }

    fn write_header(&mut self) -> io::Result<()> {
        self.file.write(0, &self.header.encode())
    }
}

impl Header {
    fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut sector = [0; HEADER_BYTES];
        let (sum, body) = sector.split_at_mut(size_of::<Sum>());
        postcard::to_slice(self, body).expect("the thirteenth window covers any disk");
        sum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        sector
    }

    fn decode(sector: &[u8; HEADER_BYTES]) -> Option<Self> {
        let (sum, body) = sector.split_at(size_of::<Sum>());
        (sum == crc32fast::hash(body).to_le_bytes()).then(|| postcard::from_bytes(body).ok())?
    }
}

impl Alternatives {
    fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("sums can be encoded");
        [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (sum, body) = bytes.split_first_chunk()?;
        let (alternatives, rest) = postcard::take_from_bytes(body).ok()?;
        (*sum == crc32fast::hash(&body[..body.len() - rest.len()]).to_le_bytes()).then_some(alternatives)
    }
}

/// Where the checksums of the disk's first so many bytes end.
fn end_in_table(bytes: u64) -> u64 {
    TABLE_OFFSET + bytes.div_ceil(BLOCK_BYTES) * SUM_BYTES
}
