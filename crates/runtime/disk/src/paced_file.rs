//! A file that is synced in small steps.
//!
//! A sync may have gigabytes to write, and until it returns a slow disk looks like a hung one. So what has been
//! written is first sent to the disk piece by piece, with a beat of the pulse for each, and the sync itself finds
//! little left.
//!
//! Linux may drop the pages of a failed sync, and reports that only once. So every later sync fails too, with one exception. A file that
//! [keeps its writes](PacedFile::keep_writes) and has only lacked room makes all of them again before the next sync.
//!
//! A file that has been cut short from outside is neither read nor written. A write would make it long again, with zeros for what it lost.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, Stat, fstat};
use rustix::io::Errno;

use crate::layout::{at, lacks_room, sync_parent};
use crate::pulse::Pulse;
use crate::sparse::{self, CHUNK_BYTES};

const PIECE_BYTES: u64 = 256 << 10;
/// Pieces go to the disk in batches, which double up to this size while each takes less than `BRISK`.
const MAX_BATCH_PIECES: usize = 128;
const BRISK: Duration = Duration::from_millis(250);
const GROWTH_BYTES: u64 = 64 << 10;
pub(crate) const BEGIN_WRITE_BACK: u32 = libc::SYNC_FILE_RANGE_WRITE;
pub(crate) const AWAIT_WRITE_BACK: u32 =
    libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;

/// Every error names the file.
#[derive(Debug)]
pub(crate) struct PacedFile {
    path: PathBuf,
    file: File,
    /// How long it must be, at least.
    bytes: u64,
    pulse: Pulse,
    is_synced: bool,
    /// The pieces that have been written since the last sync.
    written: BTreeSet<u64>,
    sync_failure: Option<String>,
    /// The writes since the last sync that succeeded, oldest first, if they are kept.
    kept: Option<Vec<KeptWrite>>,
    /// Whether a sync has lacked room, so that the host may have dropped any of those.
    must_rewrite: bool,
}

#[derive(Debug)]
struct KeptWrite {
    range: Range<u64>,
    content: Content,
}

#[derive(Debug)]
enum Content {
    Bytes(Vec<u8>),
    Zeros,
    Hole,
}

/// How a file is opened.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Access {
    Create,
    Write,
    Read,
}

impl PacedFile {
    /// Makes a file of so many zeros, or opens one that must not be shorter.
    pub fn open(path: PathBuf, bytes: u64, access: Access, pulse: Pulse) -> io::Result<Self> {
        let is_new = access == Access::Create;
        let open = || {
            let mut options = File::options();
            let file = options
                .read(true)
                .write(access != Access::Read)
                .create_new(is_new)
                .mode(0o600)
                .open(&path)?;
            match file.metadata()?.len() {
                _ if is_new => file.set_len(bytes).map(|()| (file, bytes)),
                found if found >= bytes => Ok((file, found)),
                found => Err(wrong_length(found, bytes)),
            }
        };
        let (file, bytes) = open().map_err(at(&path))?;
        let (written, sync_failure, must_rewrite) = Default::default();
        let kept = (access == Access::Write).then(Vec::new);
        Ok(Self { path, file, bytes, pulse, is_synced: !is_new, written, sync_failure, kept, must_rewrite })
    }

    /// From now on, each write stays in memory until it is synced, as in a file that is opened with [`Access::Write`].
    pub fn keep_writes(&mut self) {
        assert!(self.is_synced || self.kept.is_some(), "no earlier write is left to be lost");
        self.kept.get_or_insert_default();
    }

    pub fn path(&self) -> &PathBuf {
        &self.path
    }

    /// Refuses a file that was longer than this when it was opened.
    pub fn exactly(self, bytes: u64) -> io::Result<Self> {
        if self.bytes == bytes { Ok(self) } else { Err(at(&self.path)(wrong_length(self.bytes, bytes))) }
    }

    /// Makes it longer than a write that ends at `end`, which so cannot hide a cut that comes just before it.
    pub fn grow_beyond(&mut self, end: u64) -> io::Result<()> {
        if self.bytes <= end {
            let bytes = (end + 1).next_multiple_of(GROWTH_BYTES);
            self.check_length()?;
            self.file.set_len(bytes).map_err(at(&self.path))?;
            self.bytes = bytes;
        }
        Ok(())
    }

    pub fn check_length(&self) -> io::Result<()> {
        let found = self.file.metadata().map_err(at(&self.path))?.len();
        if found < self.bytes { Err(at(&self.path)(wrong_length(found, self.bytes))) } else { Ok(()) }
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let outcome = self.file.read_exact_at(buffer, offset).map_err(at(&self.path));
        self.check_length().and(outcome)?;
        if self.must_rewrite {
            self.kept.iter().flatten().for_each(|write| write.show_in(offset, buffer));
        }
        self.pulse.beat();
        Ok(())
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.put_and_keep(offset, data, |taken| Content::Bytes(taken.to_vec()))
    }

    fn put_and_keep(&mut self, offset: u64, data: &[u8], content: fn(&[u8]) -> Content) -> io::Result<()> {
        let mut count = 0;
        let outcome = self.put(offset, data, &mut count);
        self.keep(offset..offset + count as u64, || content(&data[..count]));
        outcome
    }

    /// Punches a hole, if the file system can.
    pub fn zero(&mut self, range: Range<u64>) -> io::Result<()> {
        self.is_synced = false;
        match self.punch(&range) {
            Ok(()) => self.keep(range, || Content::Hole),
            Err(Errno::NOTSUP | Errno::NOSYS) => self.write_zeros(range)?,
            Err(errno) => return Err(at(&self.path)(errno.into())),
        }
        Ok(())
    }

    /// A discard may cover the whole disk, and must not fill its holes.
    fn write_zeros(&mut self, range: Range<u64>) -> io::Result<()> {
        let (zeros, end) = (vec![0; CHUNK_BYTES as usize], range.end);
        let mut found = zeros.clone();
        for start in range.step_by(zeros.len()) {
            let count = CHUNK_BYTES.min(end - start) as usize;
            self.read(start, &mut found[..count])?;
            if found[..count] != zeros[..count] {
                self.put_and_keep(start, &zeros[..count], |_| Content::Zeros)?;
            }
        }
        Ok(())
    }

    fn keep(&mut self, range: Range<u64>, content: impl FnOnce() -> Content) {
        let Some(kept) = &mut self.kept else { return };
        // What is tried again and again during the wait for room must not pile up.
        if self.must_rewrite {
            kept.retain(|earlier| earlier.range != range);
        }
        kept.push(KeptWrite { range, content: content() });
    }

    /// Even after an error, `count` says how many bytes the file has taken.
    fn put(&mut self, offset: u64, data: &[u8], count: &mut usize) -> io::Result<()> {
        self.check_length()?;
        self.is_synced = false;
        self.written.extend(offset / PIECE_BYTES..(offset + data.len() as u64).div_ceil(PIECE_BYTES));
        while *count < data.len() {
            match self.file.write_at(&data[*count..], offset + *count as u64) {
                Ok(0) => return Err(at(&self.path)(io::ErrorKind::WriteZero.into())),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                taken => *count += taken.map_err(at(&self.path))?,
            }
        }
        self.pulse.beat();
        Ok(())
    }

    fn punch(&self, range: &Range<u64>) -> Result<(), Errno> {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&self.file, punch, range.start, range.end - range.start)
            .inspect(|()| self.pulse.beat())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if self.sync_failure.is_none() && !self.is_synced {
            let outcome = self.rewrite().and_then(|()| {
                let pieces = Vec::from_iter(std::mem::take(&mut self.written));
                self.write_back(&pieces).and_then(|()| self.file.sync_data()).map_err(at(&self.path))
            });
            self.pulse.beat();
            self.must_rewrite = self.kept.is_some() && outcome.as_ref().is_err_and(lacks_room);
            if self.must_rewrite {
                return outcome;
            }
            self.sync_failure = outcome.err().map(|error| error.to_string());
            self.is_synced = true;
            self.kept.iter_mut().for_each(Vec::clear);
        }
        self.sync_failure.as_deref().map_or(Ok(()), |reason| Err(io::Error::other(reason)))
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let Some(kept) = self.kept.take_if(|_| self.must_rewrite) else { return Ok(()) };
        let outcome = kept.iter().try_for_each(|KeptWrite { range, content }| match content {
            Content::Bytes(data) => self.put(range.start, data, &mut 0),
            Content::Zeros => self.put(range.start, &vec![0; (range.end - range.start) as usize], &mut 0),
            Content::Hole => self.punch(range).map_err(|errno| at(&self.path)(errno.into())),
        });
        self.kept = Some(kept);
        outcome
    }

    pub fn next_data(&self, from: u64) -> io::Result<Option<u64>> {
        let found = sparse::next_data(&self.file, from).map_err(at(&self.path));
        self.check_length().and(found)
    }

    pub fn used_bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(at(&self.path))?.blocks() * 512)
    }

    /// Another descriptor of it.
    pub fn share(&self) -> io::Result<File> {
        self.file.try_clone().map_err(at(&self.path))
    }

    /// Whether this is the file that was found under some name.
    pub fn is(&self, found: &Stat) -> io::Result<bool> {
        let own = fstat(&self.file)?;
        Ok((own.st_dev, own.st_ino) == (found.st_dev, found.st_ino))
    }

    /// Durably copies a file that has lost its name back to its path, and goes on with the copy.
    ///
    /// The pulse does not beat meanwhile, so a replica that holds the guest's writes up for long is given up like a hung one.
    pub fn restore(&mut self) -> io::Result<()> {
        let draft = self.path.with_added_extension("new");
        let copy = self.copy_to(&draft).and_then(|copy| fs::rename(&draft, &self.path).map(|()| copy));
        let copy = copy.inspect_err(|_| _ = fs::remove_file(&draft)).map_err(at(&self.path))?;
        sync_parent(&self.path).map_err(at(&self.path))?;
        self.file = copy;
        Ok(())
    }

    fn copy_to(&self, path: &Path) -> io::Result<File> {
        let copy =
            File::options().read(true).write(true).create(true).truncate(true).mode(0o600).open(path)?;
        copy.set_len(self.file.metadata()?.len())?;
        sparse::for_each_chunk(&self.file, |chunk| sparse::write_sparsely(&copy, &chunk))?;
        copy.sync_all().map(|()| copy)
    }

    /// Leaves the last few pieces to the sync, so that a small flush is one call.
    fn write_back(&self, mut pieces: &[u64]) -> io::Result<()> {
        const SMALLEST_BATCH: usize = 2;
        let mut size = SMALLEST_BATCH;
        while pieces.len() > SMALLEST_BATCH {
            let (batch, began) = (&pieces[..size.min(pieces.len())], Instant::now());
            for flags in [BEGIN_WRITE_BACK, AWAIT_WRITE_BACK] {
                batch.iter().try_for_each(|&piece| self.sync_piece(piece, flags))?;
            }
            pieces = &pieces[batch.len()..];
            size = if began.elapsed() < BRISK { size * 2 } else { size / 2 }
                .clamp(SMALLEST_BATCH, MAX_BATCH_PIECES);
        }
        Ok(())
    }

    fn sync_piece(&self, piece: u64, flags: u32) -> io::Result<()> {
        write_back(&self.file, piece * PIECE_BYTES, PIECE_BYTES, flags).inspect(|()| self.pulse.beat())
    }
}

/// Sends a part of a file to its disk, where the host can. That makes nothing durable, but an error is that of a sync.
#[allow(unsafe_code, reason = "rustix lacks this call")]
pub(crate) fn write_back(file: &File, offset: u64, bytes: u64, flags: u32) -> io::Result<()> {
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    let failed = unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, bytes as i64, flags) } != 0;
    match io::Error::last_os_error() {
        error if failed && error.kind() != io::ErrorKind::Unsupported => Err(error),
        _ => Ok(()),
    }
}

fn wrong_length(found: u64, bytes: u64) -> io::Error {
    io::Error::other(format!("it has {found} bytes and should have {bytes}"))
}

impl KeptWrite {
    /// Copies its part of the bytes that begin at `offset`.
    fn show_in(&self, offset: u64, buffer: &mut [u8]) {
        let (start, end) = (self.range.start.max(offset), self.range.end.min(offset + buffer.len() as u64));
        if start < end {
            let part = &mut buffer[(start - offset) as usize..(end - offset) as usize];
            match &self.content {
                Content::Bytes(data) => {
                    part.copy_from_slice(&data[(start - self.range.start) as usize..][..part.len()])
                }
                Content::Zeros | Content::Hole => part.fill(0),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_sync_shows_progress_for_every_piece() {
        let (folder, pulse) = (tempfile::tempdir().unwrap(), Pulse::new());
        let mut file =
            PacedFile::open(folder.path().join("file"), 1 << 30, Access::Create, pulse.clone()).unwrap();
        (0..100).for_each(|piece| file.write(piece * 3 * PIECE_BYTES, b"x").unwrap());
        let before = pulse.beats();
        file.sync().unwrap();
        assert!(pulse.beats() - before >= 100);
    }

    #[test]
    fn every_hole_shows_progress() {
        let (folder, pulse) = (tempfile::tempdir().unwrap(), Pulse::new());
        let mut file =
            PacedFile::open(folder.path().join("file"), 1 << 30, Access::Create, pulse.clone()).unwrap();
        (0..100).for_each(|piece| file.zero(piece * PIECE_BYTES..(piece + 1) * PIECE_BYTES).unwrap());
        assert!(pulse.beats() >= 100);
    }
}
