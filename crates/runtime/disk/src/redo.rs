//! The files of a node's [redo log](spanvm_protection::redo): one for each segment, beside its copy of the disks.
//!
//! Bytes are sent on to the disk as they come, and leave the host's cache. So a sync finds little to do, and the log takes no RAM from
//! the guest. Linux may drop the pages of a failed write or sync, and reports that only once. So after any failure, all else fails too.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, fadvise};
use spanvm_protection::redo::{Encoder, Io, Record, SegmentId, Survey};

use crate::layout::{self, if_present};
use crate::{Error, RunId};

const PREFIX: &str = "redo-";
/// Small enough to stay in a core's cache between its checksum and its write.
const BUFFER_BYTES: usize = 256 << 10;
const WRITE_BACK_BYTES: usize = 8 << 20;

/// The segments that a folder has of a run.
#[derive(Debug)]
pub struct RedoFiles {
    directory: PathBuf,
    segments: BTreeSet<SegmentId>,
}

/// Does what a log asks of its disk.
#[derive(Debug)]
pub struct RedoAppender {
    files: RedoFiles,
    open: Option<OpenSegment>,
    /// Whether the directory may have names that are not durable.
    has_new_names: bool,
    has_failed: bool,
}

#[derive(Debug)]
struct OpenSegment {
    file: File,
    encoder: Encoder,
    buffer: Vec<u8>,
    /// What has been written since the disk was last set going.
    cached_bytes: usize,
}

impl RedoFiles {
    /// Looks in a folder, and changes nothing.
    pub fn of(folder: &Path, run: RunId) -> Result<Self, Error> {
        let directory = layout::run_path(folder, run);
        let names = layout::entries(&directory, PREFIX)?.into_iter();
        let segments = names.filter_map(|(_, number)| number.parse().ok().map(SegmentId)).collect();
        Ok(Self { directory, segments })
    }

    /// Reads what a recovery must know, which is little more than the newest segments.
    pub fn survey(&self) -> Result<Survey, Error> {
        let mut survey = Survey::default();
        for &segment in self.segments.iter().rev() {
            survey
                .add_segment(segment, self.read(segment)?)
                .map_err(Error::on("read", &self.path(segment)))?;
        }
        Ok(survey)
    }

    /// A segment's bytes.
    pub fn read(&self, segment: SegmentId) -> Result<impl Read + use<>, Error> {
        let path = self.path(segment);
        let file = File::open(&path).map_err(Error::on("open", &path))?;
        // It is only advice.
        let _ = fadvise(&file, 0, None, Advice::Sequential);
        Ok(BufReader::new(file))
    }

    /// The number with which the node's next life begins.
    pub fn unused_segment(&self) -> SegmentId {
        self.segments.last().map_or(SegmentId(0), |last| last.next())
    }

    fn path(&self, segment: SegmentId) -> PathBuf {
        self.directory.join(format!("{PREFIX}{}", segment.0))
    }
}

impl RedoAppender {
    /// Syncs what earlier lives have left, since a node may have replayed what was only in the host's cache.
    pub fn new(files: RedoFiles) -> Result<Self, Error> {
        layout::create_directory(&files.directory).map_err(Error::on("make", &files.directory))?;
        for path in files.segments.iter().map(|&segment| files.path(segment)) {
            File::open(&path).and_then(|file| file.sync_data()).map_err(Error::on("sync", &path))?;
        }
        Ok(Self { files, open: None, has_new_names: true, has_failed: false })
    }

    /// Returns once that is done.
    pub fn perform(&mut self, io: &Io) -> Result<(), Error> {
        let outcome = match io {
            _ if self.has_failed => Err(io::Error::other("an earlier write or sync has failed")),
            Io::Append(record) => self.append(record),
            Io::Sync => self.sync(),
            Io::FreeBefore(first) => self.free_before(*first),
        };
        self.has_failed = outcome.is_err();
        outcome.map_err(Error::on("write the redo log in", &self.files.directory))
    }

    fn append(&mut self, record: &Record) -> io::Result<()> {
        if let Record::Header(header) = record {
            self.open.take().map(|mut full| full.sync()).transpose()?;
            let path = self.files.path(header.segment);
            let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
            self.open =
                Some(OpenSegment { file, encoder: Encoder::default(), buffer: Vec::new(), cached_bytes: 0 });
            self.files.segments.insert(header.segment);
            self.has_new_names = true;
        }
        let open = self.open.as_mut().expect("a log begins with a header");
        open.encoder.encode(record, &mut open.buffer);
        if open.buffer.len() >= BUFFER_BYTES { open.write() } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.open.iter_mut().try_for_each(OpenSegment::sync)?;
        if std::mem::take(&mut self.has_new_names) {
            File::open(&self.files.directory)?.sync_all()?;
        }
        Ok(())
    }

    /// A segment that a power cut brings back does no harm.
    fn free_before(&mut self, first: SegmentId) -> io::Result<()> {
        let kept = self.files.segments.split_off(&first);
        let freed = std::mem::replace(&mut self.files.segments, kept);
        freed
            .into_iter()
            .try_for_each(|segment| if_present(fs::remove_file(self.files.path(segment))).map(drop))
    }
}

impl OpenSegment {
    fn write(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer)?;
        self.cached_bytes += self.buffer.len();
        self.buffer.clear();
        if self.cached_bytes >= WRITE_BACK_BYTES {
            self.leave_cache();
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.write()?;
        self.file.sync_data()
    }

    /// Starts writing the dirty pages, and drops the clean ones. It is only advice, and the next sync reports any failure.
    fn leave_cache(&mut self) {
        self.cached_bytes = 0;
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
    }
}
