//! Reading a disk without its zeros, which is how it travels and why copies stay sparse.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::SeekFrom;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::Error;

/// How much of a disk is read at a time, and so the size of the largest extent.
pub(crate) const CHUNK_BYTES: u64 = 256 << 10;
/// The smallest hole that a host's file can have. Zeros are left out, and checksums kept, block by block.
pub(crate) const BLOCK_BYTES: u64 = 4096;

/// Some consecutive bytes of a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Where they start.
    pub offset: u64,
    /// The bytes.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

/// The parts of a file that are not zero, in order, in extents of at most 256 KiB.
#[derive(Debug)]
pub struct Extents {
    path: PathBuf,
    file: File,
    bytes: u64,
    offset: u64,
    /// Kept, since fresh memory costs more than reading into it.
    chunk: Vec<u8>,
    ready: VecDeque<Extent>,
}

impl Extents {
    /// Opens a disk image.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let mut file = File::open(path).map_err(Error::on("open", path))?;
        let bytes = file.seek(io::SeekFrom::End(0)).map_err(Error::on("measure", path))?;
        Ok(Self { path: path.to_owned(), file, bytes, offset: 0, chunk: Vec::new(), ready: VecDeque::new() })
    }

    /// The size of the whole file.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_chunk(&mut self) -> io::Result<()> {
        let start = next_data(&self.file, self.offset)?.map_or(self.bytes, |start| start.min(self.bytes));
        self.chunk.resize(CHUNK_BYTES.min(self.bytes - start) as usize, 0);
        self.file.read_exact_at(&mut self.chunk, start)?;
        self.offset = start + self.chunk.len() as u64;
        self.ready = non_zero_extents(start, &self.chunk).into();
        Ok(())
    }
}

impl Iterator for Extents {
    type Item = Result<Extent, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.ready.is_empty() && self.offset < self.bytes {
            if let Err(error) = self.read_chunk() {
                self.offset = self.bytes;
                return Some(Err(Error::on("read", &self.path)(error)));
            }
        }
        self.ready.pop_front().map(Ok)
    }
}

/// Skips a file's holes. A file system that cannot say where they are has none.
pub(crate) fn next_data(file: &File, from: u64) -> io::Result<Option<u64>> {
    match rustix::fs::seek(file, SeekFrom::Data(from)) {
        Ok(start) => Ok(Some(start)),
        Err(Errno::NXIO) => Ok(None),
        Err(Errno::INVAL | Errno::NOTSUP) => Ok(Some(from)),
        Err(errno) => Err(errno.into()),
    }
}

/// The runs of blocks that are not zero, in a chunk that was read at `start`.
pub(crate) fn non_zero_extents(start: u64, chunk: &[u8]) -> Vec<Extent> {
    const BLOCK: usize = BLOCK_BYTES as usize;
    let mut runs: Vec<Range<usize>> = Vec::new();
    for (at, block) in (0..).step_by(BLOCK).zip(chunk.chunks(BLOCK)) {
        if block == &[0; BLOCK][..block.len()] {
            continue;
        }
        match runs.last_mut() {
            Some(last) if last.end == at => last.end += block.len(),
            _ => runs.push(at..at + block.len()),
        }
    }
    runs.into_iter()
        .map(|run| Extent { offset: start + run.start as u64, data: chunk[run].to_vec() })
        .collect()
}

/// Whether a block, or a part of one, is all zeros.
pub(crate) fn is_zero(block: &[u8]) -> bool {
    static ZEROS: [u8; BLOCK_BYTES as usize] = [0; _];
    block == &ZEROS[..block.len()]
}

/// Reads a file, but for its holes.
pub(crate) fn for_each_chunk(file: &File, mut sink: impl FnMut(Extent) -> io::Result<()>) -> io::Result<()> {
    let (bytes, mut done) = (file.metadata()?.len(), 0);
    while let Some(offset) = next_data(file, done)?.filter(|&offset| offset < bytes) {
        let mut data = vec![0; CHUNK_BYTES.min(bytes - offset) as usize];
        file.read_exact_at(&mut data, offset)?;
        done = offset + data.len() as u64;
        sink(Extent { offset, data })?;
    }
    Ok(())
}

/// Writes a chunk to a new file, and leaves holes for its zeros.
pub(crate) fn write_sparsely(file: &File, chunk: &Extent) -> io::Result<()> {
    let extents = non_zero_extents(chunk.offset, &chunk.data);
    extents.iter().try_for_each(|extent| file.write_all_at(&extent.data, extent.offset))
}
