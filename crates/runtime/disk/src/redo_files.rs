//! The files of a node's [redo log](spanvm_protection::redo): one for each segment, beside its copy of the disks.
//!
//! Bytes are sent on to the disk as they come, and leave the host's cache. So a sync finds little to do, a slow disk can be told from a
//! hung one, and the log takes no RAM from the guest.
//!
//! Linux may drop the pages of a failed write or sync, and reports that only once. So after any failure, all else fails too, and a replay
//! reads from the disk itself. Only a write that lacks room has lost nothing, and is tried again.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::num::NonZeroU64;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};
use spanvm_protection::redo::{Encoder, Io, Record, SegmentId, Survey};

use crate::layout::{self, if_present, lacks_room};
use crate::paced_file::{AWAIT_WRITE_BACK, BEGIN_WRITE_BACK, write_back};
use crate::{Error, Holdings, RunId};

const PREFIX: &str = "redo-";
/// Small enough to stay in a core's cache between its checksum and its write.
const BUFFER_BYTES: usize = 256 << 10;
/// The disk is set going after each piece, and may be so many pieces behind.
const PIECE_BYTES: u64 = 2 << 20;
const PIECES_IN_FLIGHT: u64 = 8;

/// The segments that a folder has of a run.
#[derive(Debug)]
pub struct RedoFiles {
    directory: PathBuf,
    segments: BTreeSet<SegmentId>,
}

/// All that a recovery from logs must know of a folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RedoReport {
    /// Its log.
    pub survey: Survey,
    /// Its copies of the disks.
    pub holdings: Holdings,
}

/// Does what one log asks of its disk.
pub struct RedoAppender {
    directory: PathBuf,
    open: Option<OpenSegment>,
    /// Whether the directory may have names that are not durable.
    has_new_names: bool,
    has_failed: bool,
    await_room: Box<dyn FnMut() -> bool + Send>,
}

struct OpenSegment {
    file: File,
    encoder: Encoder,
    buffer: Vec<u8>,
    written_bytes: u64,
    /// How many pieces the disk has been sent.
    sent_pieces: u64,
}

/// A segment that shows progress as it is read, and then leaves the host's cache.
struct SegmentReader<F> {
    file: File,
    progress: F,
}

impl RedoReport {
    /// Looks in a folder, and changes nothing. It reads little more than the newest segments, and shows `progress` meanwhile.
    pub fn of(folder: &Path, run: RunId, progress: impl FnMut()) -> Result<Self, Error> {
        let mut survey = RedoFiles::of(folder, run)?.survey(progress)?;
        survey.condense();
        Ok(Self { survey, holdings: Holdings::of(folder, run)? })
    }
}

impl RedoFiles {
    /// Looks in a folder, and changes nothing.
    pub fn of(folder: &Path, run: RunId) -> Result<Self, Error> {
        let directory = layout::run_path(folder, run);
        let names = layout::entries(&directory, PREFIX)?.into_iter();
        let segments = names.filter_map(|(_, number)| number.parse().ok().map(SegmentId)).collect();
        Ok(Self { directory, segments })
    }

    /// Whether the folder has no log.
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    /// Reads what a recovery must know. A log that is still being written may free segments meanwhile.
    pub fn survey(&self, mut progress: impl FnMut()) -> Result<Survey, Error> {
        let mut survey = Survey::default();
        for &segment in self.segments.iter().rev() {
            let path = segment_path(&self.directory, segment);
            let add = |file| {
                survey.add_segment(segment, BufReader::new(SegmentReader { file, progress: &mut progress }))
            };
            if_present(File::open(&path).and_then(add)).map_err(Error::on("read", &path))?;
        }
        Ok(survey)
    }

    /// A segment's bytes, as they would outlive a loss of power from now on. Its writer may have died before a sync, or after one that failed.
    pub fn read<F: FnMut()>(&self, segment: SegmentId, progress: F) -> Result<impl Read + use<F>, Error> {
        let path = segment_path(&self.directory, segment);
        let file = File::open(&path).map_err(Error::on("open", &path))?;
        file.sync_data().map_err(Error::on("sync", &path))?;
        advise(&file, None, Advice::DontNeed);
        advise(&file, None, Advice::Sequential);
        Ok(BufReader::new(SegmentReader { file, progress }))
    }

    /// The number with which the node's next life begins.
    pub fn unused_segment(&self) -> SegmentId {
        self.segments.last().map_or(SegmentId(0), |last| last.next())
    }

    /// Removes the segments before one, so that a power cut brings back at most the last. Else, in a lapse, an old commit could be whole
    /// again while a later one is not.
    pub fn remove_before(&self, first: SegmentId) -> Result<(), Error> {
        self.remove_each_before(first, layout::sync_parent)
    }

    fn remove_each_before(
        &self,
        first: SegmentId,
        prepare: fn(&Path) -> io::Result<()>,
    ) -> Result<(), Error> {
        self.segments.range(..first).try_for_each(|&segment| {
            let path = segment_path(&self.directory, segment);
            let removed = prepare(&path).and_then(|()| fs::remove_file(&path));
            if_present(removed).map(drop).map_err(Error::on("remove", &path))
        })
    }
}

/// Removes a run's log from a folder.
pub fn remove_redo_log(folder: &Path, run: RunId) -> Result<(), Error> {
    let files = RedoFiles::of(folder, run)?;
    files.remove_each_before(files.unused_segment(), |_| Ok(()))
}

impl RedoAppender {
    /// One for a new log, or for one that goes on from what has been [read](RedoFiles::read). It touches no file yet.
    ///
    /// While the disk is full it calls `await_room`, which should sleep, and says whether to try again.
    pub fn new(folder: &Path, run: RunId, await_room: impl FnMut() -> bool + Send + 'static) -> Self {
        let (directory, await_room) = (layout::run_path(folder, run), Box::new(await_room));
        Self { directory, open: None, has_new_names: false, has_failed: false, await_room }
    }

    /// Returns once that is done.
    pub fn perform(&mut self, io: &Io) -> Result<(), Error> {
        let outcome = match io {
            _ if self.has_failed => Err(io::Error::other("an earlier write or sync has failed")),
            Io::Append(record) => self.append(record),
            Io::Sync => self.sync(),
        };
        self.has_failed = outcome.is_err();
        outcome.map_err(Error::on("write the redo log in", &self.directory))
    }

    fn append(&mut self, record: &Record) -> io::Result<()> {
        if let Record::Header(header) = record {
            match self.open.take() {
                Some(mut full) => full.sync(&mut self.await_room)?,
                None => with_room(&mut self.await_room, || layout::create_directory(&self.directory))?,
            }
            let path = segment_path(&self.directory, header.segment);
            let create = || File::options().write(true).create_new(true).mode(0o600).open(&path);
            let (file, (encoder, buffer)) = (with_room(&mut self.await_room, create)?, Default::default());
            self.open = Some(OpenSegment { file, encoder, buffer, written_bytes: 0, sent_pieces: 0 });
            self.has_new_names = true;
        }
        let open = self.open.as_mut().expect("a log begins with a header");
        open.encoder.encode(record, &mut open.buffer);
        if open.buffer.len() >= BUFFER_BYTES { open.write(&mut self.await_room) } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.open.as_mut().expect("a log begins with a header").sync(&mut self.await_room)?;
        if std::mem::take(&mut self.has_new_names) {
            File::open(&self.directory)?.sync_all()?;
        }
        Ok(())
    }
}

impl OpenSegment {
    fn write(&mut self, await_room: &mut impl FnMut() -> bool) -> io::Result<()> {
        let mut rest = &self.buffer[..];
        while !rest.is_empty() {
            match with_room(await_room, || self.file.write(rest))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                bytes => rest = &rest[bytes..],
            }
        }
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        while self.sent_pieces < self.written_bytes / PIECE_BYTES {
            write_back(&self.file, self.sent_pieces * PIECE_BYTES, PIECE_BYTES, BEGIN_WRITE_BACK)?;
            if let Some(oldest) = self.sent_pieces.checked_sub(PIECES_IN_FLIGHT) {
                write_back(&self.file, oldest * PIECE_BYTES, PIECE_BYTES, AWAIT_WRITE_BACK)?;
                advise(&self.file, NonZeroU64::new((oldest + 1) * PIECE_BYTES), Advice::DontNeed);
            }
            self.sent_pieces += 1;
        }
        Ok(())
    }

    fn sync(&mut self, await_room: &mut impl FnMut() -> bool) -> io::Result<()> {
        self.write(await_room)?;
        self.file.sync_data()?;
        if self.file.metadata()?.nlink() == 0 { Err(io::Error::other("it has been removed")) } else { Ok(()) }
    }
}

impl Drop for OpenSegment {
    fn drop(&mut self) {
        advise(&self.file, None, Advice::DontNeed);
    }
}

impl<F: FnMut()> Read for SegmentReader<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (self.progress)();
        self.file.read(buffer)
    }
}

impl<F> Drop for SegmentReader<F> {
    fn drop(&mut self) {
        advise(&self.file, None, Advice::DontNeed);
    }
}

fn segment_path(directory: &Path, segment: SegmentId) -> PathBuf {
    directory.join(format!("{PREFIX}{}", segment.0))
}

fn with_room<T>(
    await_room: &mut impl FnMut() -> bool,
    mut step: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    loop {
        match step() {
            Err(error)
                if error.kind() == io::ErrorKind::Interrupted || lacks_room(&error) && await_room() => {}
            outcome => return outcome,
        }
    }
}

/// About a file's first bytes, or all. It is only advice, so it may fail.
fn advise(file: &File, bytes: Option<NonZeroU64>, advice: Advice) {
    let _ = fadvise(file, 0, bytes, advice);
}
