//! Checksums of the end of the [spool](crate::stdin), which may wait for a suspended guest for weeks, and be copied meanwhile.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::if_present;

pub(crate) const BLOCK_BYTES: u64 = 4096;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SpoolSums {
    /// How long the spool was when it was last synced.
    end: u64,
    /// The CRCs of the last blocks before that. The very last may be short.
    sums: Vec<u32>,
}

impl SpoolSums {
    pub fn load(path: &Path) -> io::Result<Self> {
        let parse = |bytes: Vec<u8>| postcard::from_bytes(&bytes).map_err(|_| damage());
        if_present(fs::read(path))?.map_or(Ok(Self::default()), parse)
    }

    pub fn store(&self, path: &Path) -> io::Result<()> {
        let draft = path.with_extension("draft");
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&postcard::to_allocvec(self).map_err(io::Error::other)?)?;
        file.sync_data()?;
        fs::rename(draft, path)
    }

    /// Covers the last `kept_bytes` of a spool that has grown. It sums no byte twice, so damage never gets a good checksum.
    pub fn extended(&self, spool: &File, kept_bytes: u64) -> io::Result<Self> {
        let end = spool.metadata()?.len();
        let sum_of = |block: u64| {
            let (start, old) = (block * BLOCK_BYTES, self.sum_of(block));
            let from = if old.is_some() { self.end } else { start };
            append(old.unwrap_or(0), spool, from..end.min(start + BLOCK_BYTES))
        };
        Ok(Self {
            end,
            sums: blocks_of(end.saturating_sub(kept_bytes)..end).map(sum_of).collect::<Result<_, _>>()?,
        })
    }

    /// Fails if a block that has some of these bytes has changed.
    pub fn check(&self, spool: &File, bytes: Range<u64>) -> io::Result<()> {
        for (block, sum) in blocks_of(bytes).filter_map(|block| Some((block, self.sum_of(block)?))) {
            if append(0, spool, block * BLOCK_BYTES..self.end.min((block + 1) * BLOCK_BYTES))? != sum {
                return Err(damage());
            }
        }
        Ok(())
    }

    /// Fails if the spool has been cut short.
    pub fn check_length(&self, bytes: u64) -> io::Result<u64> {
        if bytes < self.end { Err(damage()) } else { Ok(bytes) }
    }

    /// For bytes that are about to be written again.
    pub fn forget_from(&mut self, offset: u64) {
        if offset < self.end {
            self.sums.truncate(self.sums.len().saturating_sub(blocks_of(offset..self.end).count()));
            self.end = offset - offset % BLOCK_BYTES;
        }
    }

    /// For blocks that are about to become a hole.
    pub fn forget_before(&mut self, offset: u64) {
        self.sums.drain(..self.sums.len().saturating_sub(blocks_of(offset..self.end).count()));
    }

    fn sum_of(&self, block: u64) -> Option<u32> {
        let from_last = self.end.div_ceil(BLOCK_BYTES).checked_sub(block + 1)?;
        self.sums.iter().nth_back(from_last as usize).copied()
    }
}

fn blocks_of(bytes: Range<u64>) -> Range<u64> {
    if bytes.is_empty() { 0..0 } else { bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES) }
}

fn append(sum: u32, spool: &File, bytes: Range<u64>) -> io::Result<u32> {
    let buffer = &mut [0; BLOCK_BYTES as usize][..bytes.end.saturating_sub(bytes.start) as usize];
    spool.read_exact_at(buffer, bytes.start)?;
    Ok(crc32c::crc32c_append(sum, buffer))
}

fn damage() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged: put a sound copy in its place, and attach")
}
