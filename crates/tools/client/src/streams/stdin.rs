//! Whether this client's stdin goes on where the last client's stopped.
//!
//! A job's unfinished input goes on only from the same pipe, or from the same unchanged file, moved or not, at its recorded offset. Anything else
//! needs `--new-stdin`, unless the input has not begun. The source is recorded once, before any of it is read, so reading costs nothing more.
//!
//! A pipe whose writer [may have died with the last client](crate::streams::pipe_end) needs that flag too, even if the job has had its end.

use std::fs::{self, File};
use std::io::{self, IsTerminal};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::SystemTime;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FsWord, OFlags, fcntl_getfl, fcntl_setfl, fstatfs};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};
use serde::{Deserialize, Serialize};
use spanvm_control::SHUTDOWN_SKEW;
use spanvm_control::folder::{load_json, save_json_durably};
use spanvm_job::{Job, JobError, if_present, wait_for_turn_at_terminal};

use super::pipe_end::{DOUBT, Writer};
use super::{read_ahead, stdin_version};
use crate::folder::copied;
use crate::host::files::this_boot;
use crate::host::signals;
use crate::{Error, StateFolder};

/// The file system of the pipes that have no name, from statfs(2).
const PIPEFS_MAGIC: FsWord = 0x5049_5045;
/// Stands for the capacity of a named pipe that is open only for reading, and yet has `O_APPEND`.
const FLAGGED: usize = 0;

/// What to do with a stdin that is not sure to go on where a job's unfinished input stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OtherStdin {
    /// Fail, and leave the job as it is.
    Refuse,
    /// All of it is the rest of the input.
    Take,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Source {
    File {
        inode: u64,
        bytes: u64,
        modified: (i64, i64),
    },
    Pipe {
        boot: u64,
        device: u64,
        inode: u64,
        capacity: Option<usize>,
    },
    /// `/dev/null`, or a terminal at which nothing has been typed. No input is lost with it.
    Empty,
    /// A terminal, a socket or a device. A read from it may have died with its client.
    Other,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Record {
    source: Source,
    name: String,
    /// Where the source's part of the input begins.
    offset: u64,
    /// Where a file has that byte.
    position: u64,
}

/// A stdin that may be read, once [`Stdin::go_on`] has found the place.
pub(crate) struct Stdin {
    path: PathBuf,
    end_path: PathBuf,
    file: File,
    record: Record,
    is_same: bool,
    /// Whether it takes the place of a pipe that gave nothing. It counts only once it has a byte, since its mere end could cut the input.
    is_on_trial: bool,
    other: OtherStdin,
    /// When the last client was signalled, if the writer of this pipe may yet die of the same cause.
    pub signalled: Option<SystemTime>,
}

/// Fails if the job cannot go on with this stdin. It changes nothing.
pub(crate) fn check(state: &StateFolder, job: &Job, other: OtherStdin) -> Result<(), Error> {
    let may_be_cut = is_end_in_doubt(state)?;
    let taken = match (job.unfinished_stdin(), other) {
        (Some(taken), OtherStdin::Refuse) => taken,
        (None, OtherStdin::Refuse) if may_be_cut => return Err(Error::StdinMayBeCut),
        // The job would never get the rest.
        (None, OtherStdin::Take) if may_be_cut && has_more().map_err(JobError::Stdin)? => {
            return Err(Error::StdinMayBeCut);
        }
        (Some(taken), OtherStdin::Take) => return refuse_repeat(state, taken),
        _ => return Ok(()),
    };
    let source = open().and_then(|file| Source::of(&file)).map_err(JobError::Stdin)?;
    refuse_repeat(state, taken)?;
    let is_copy = copied::is_in_doubt(&record_path(state)).map_err(Error::file("read", &state.streams()))?;
    let advice = match load(state)? {
        // What a newer client has read from the pipe is lost with the newer folder.
        _ if is_copy && matches!(source, Source::Pipe { .. }) => String::new(),
        Some(last) if taken == 0 && last.source.can_give_way_to(source) => return Ok(()),
        _ if may_be_cut || Writer::has_closed() && writer_in_doubt_since(state)?.is_some() => String::new(),
        Some(last) if last.source == Source::Empty || goes_on(state, last.source, source)? => return Ok(()),
        // Format version 1 has no record of the source.
        None if taken == 0 => return Ok(()),
        None => format!("give it all but the first {taken} bytes, as `tail -c +{}` does, and ", taken + 1),
        Some(Record { source: Source::File { .. }, name, .. }) => {
            format!("give it {name} again, unchanged, or ")
        }
        Some(Record { source: Source::Pipe { .. }, .. }) => "give it the same pipe, or ".into(),
        _ => String::new(),
    };
    Err(Error::OtherStdin { taken, advice })
}

/// A client that leaves does not move its file. So one that has changed would give its start again, unless it has been put at the next byte.
fn refuse_repeat(state: &StateFolder, taken: u64) -> Result<(), Error> {
    let file = open().map_err(JobError::Stdin)?;
    let source = Source::of(&file).map_err(JobError::Stdin)?;
    let Some(Record { source: last, name, offset, position }) = load(state).ok().flatten() else {
        return Ok(());
    };
    let given = position + taken.saturating_sub(offset);
    if given == position || read_ahead::position().is_none_or(|now| now == given) {
        return Ok(());
    }
    match (last, source) {
        (Source::File { inode: last_inode, bytes: last_bytes, .. }, Source::File { inode, bytes, .. })
            if inode == last_inode && !goes_on(state, last, source)? =>
        {
            let version = version_path(&record_path(state));
            let has_grown = bytes > last_bytes
                && stdin_version::begins_the_same(&version, &file, last_bytes).map_err(JobError::Stdin)?;
            Err(if has_grown { Error::StdinHasGrown { given } } else { Error::StdinHasChanged { given } })
        }
        // Nothing tells whether a block device has changed.
        (Source::Other, Source::Other) if name == own_name() => Err(Error::StdinHasChanged { given }),
        _ => Ok(()),
    }
}

/// Records that the writer of this client's stdin may have died, unless it is a terminal at which nothing was typed.
pub(crate) fn doubt_end(state: &StateFolder) -> Result<(), Error> {
    if load(state)?.is_some_and(|record| record.source == Source::Empty) {
        return Ok(());
    }
    copied::put_in_doubt(&end_path(state)).map_err(Error::file("write in", &state.streams()))
}

/// Records that the writer of a pipe that is still open may be about to die.
pub(crate) fn doubt_writer(state: &StateFolder) -> Result<(), Error> {
    if !load(state)?.is_some_and(|record| matches!(record.source, Source::Pipe { .. })) {
        return Ok(());
    }
    copied::put_in_doubt(&writer_path(state)).map_err(Error::file("write in", &state.streams()))
}

/// Ends the doubt that the last client left when it was `signalled`, if the writer outlives it. A later signal's doubt stays.
pub(crate) fn outlive_doubt(state: &Mutex<StateFolder>, signalled: SystemTime) -> Result<(), Error> {
    thread::sleep(DOUBT.saturating_sub(signalled.elapsed().unwrap_or_default()));
    let state = state.lock();
    if Writer::has_closed()
        || signals::heard().next().is_some()
        || writer_in_doubt_since(&state)? != Some(signalled)
    {
        return Ok(());
    }
    copied::end_doubt(&writer_path(&state)).map_err(Error::file("write in", &state.streams()))
}

/// When a client last left this pipe open behind a signal, if its writer has not been seen to outlive that.
fn writer_in_doubt_since(state: &StateFolder) -> Result<Option<SystemTime>, Error> {
    copied::in_doubt_since(&writer_path(state)).map_err(Error::file("read", &state.streams()))
}

pub(crate) fn is_end_in_doubt(state: &StateFolder) -> Result<bool, Error> {
    copied::is_in_doubt(&end_path(state)).map_err(Error::file("read", &state.streams()))
}

/// Deals with the `unread` offsets of an ended job's input, as far as they came from this client's stdin. `has_taken` says whether it has read that itself.
pub(crate) fn give_back(state: &StateFolder, unread: Range<u64>, has_taken: bool) -> Result<(), Error> {
    let Some(Record { source, offset, position, .. }) = load(state)? else { return Ok(()) };
    let own = open().and_then(|file| Source::of(&file)).map_err(JobError::Stdin)?;
    let first_unread = unread.start.max(offset);
    match read_ahead::position() {
        Some(now) if has_taken || now == position && source.is_continued_by(own) => {
            read_ahead::move_past(position, first_unread - offset)
        }
        None if has_taken => read_ahead::tell_of_loss(unread.end.saturating_sub(first_unread), "never read"),
        _ => {}
    }
    Ok(())
}

impl Stdin {
    /// Records a stdin that has passed its [`check`]. A console has no job, and has had `typed` bytes. It takes any stdin.
    pub fn claim(
        state: &StateFolder,
        job: Option<&Job>,
        typed: u64,
        other: OtherStdin,
    ) -> Result<Option<Self>, Error> {
        let end_path = end_path(state);
        if other == OtherStdin::Take {
            copied::end_doubt(&end_path).map_err(Error::file("write in", &state.streams()))?;
        }
        let Some(offset) = job.map_or(Some(typed), Job::unfinished_stdin) else { return Ok(None) };
        let file = open().map_err(JobError::Stdin)?;
        let (source, last) = (Source::of(&file).map_err(JobError::Stdin)?, load(state)?);
        let is_on_trial = job.is_some()
            && other == OtherStdin::Refuse
            && last.as_ref().is_some_and(|it| it.source.can_give_way_to(source));
        let same = match (last, job) {
            (Some(last), None) => last.source.is_continued_by(source).then_some(last),
            // With the flag, all of a copy is the rest.
            (Some(last), _) if other == OtherStdin::Refuse || last.source == source => {
                goes_on(state, last.source, source)?.then_some(last)
            }
            _ => None,
        };
        let is_same = same.is_some();
        let signalled = writer_in_doubt_since(state)?.filter(|time| {
            is_same && other == OtherStdin::Refuse && time.elapsed().unwrap_or_default() < DOUBT
        });
        if signalled.is_none() {
            copied::end_doubt(&writer_path(state)).map_err(Error::file("write in", &state.streams()))?;
        }
        // A file that was moved to another disk is known by its new inode from now on.
        let has_moved =
            matches!(source, Source::File { .. }) && same.as_ref().is_some_and(|it| it.source != source);
        let record = match same {
            Some(record) if has_moved => Record { source, name: own_name(), ..record },
            Some(record) => record,
            None => {
                let (name, position) = (own_name(), read_ahead::position().unwrap_or(0));
                Record { source: source.marked(&file).map_err(JobError::Stdin)?, name, offset, position }
            }
        };
        let other = if job.is_some() { other } else { OtherStdin::Take };
        let stdin =
            Self { path: record_path(state), end_path, file, record, is_same, is_on_trial, other, signalled };
        match (job, source) {
            _ if is_on_trial => {}
            _ if !is_same => stdin.save()?,
            (Some(job), Source::File { .. }) => {
                job.reread_stdin(&stdin.file, stdin.record.offset, stdin.record.position)?
            }
            _ => {}
        }
        if has_moved {
            stdin.save()?;
        }
        copied::end_doubt(&stdin.path).map_err(Error::file("write", &stdin.path))?;
        Ok(Some(stdin))
    }

    /// Where its record is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Finds the next byte, and returns its position if this is a file. The folder knows of `taken` bytes, and is an old one if the guest has `committed` more.
    pub fn go_on(mut self, taken: u64, committed: u64) -> Result<Option<u64>, Error> {
        if committed > taken && !(self.is_same && matches!(self.record.source, Source::File { .. })) {
            // What the last client had read ahead of the guest is lost with the newer folder.
            if self.other == OtherStdin::Refuse {
                return Err(Error::OtherStdin { taken: committed, advice: String::new() });
            }
            self.record.offset = committed;
            self.save()?;
        }
        if self.is_on_trial {
            if !wait_for_a_byte(&self.file, None).map_err(JobError::Stdin)? {
                return Err(Error::OtherStdin { taken, advice: "give it the same pipe, or ".into() });
            }
            self.save()?;
            copied::end_doubt(&self.end_path).map_err(Error::file("write", &self.path))?;
        }
        wait_for_turn_at_terminal(self.file.as_fd());
        if self.file.is_terminal() && wait_for_a_byte(&self.file, None).map_err(JobError::Stdin)? {
            self.record.source = Source::Other;
            self.save()?;
        }
        let Record { offset, position, .. } = self.record;
        Ok(read_ahead::position().map(|_| position + taken.max(committed).saturating_sub(offset)))
    }

    fn save(&self) -> Result<(), Error> {
        if matches!(self.record.source, Source::File { .. }) {
            stdin_version::note(version_path(&self.path), &self.file)
                .map_err(Error::file("write", &self.path))?;
        }
        save_json_durably(&self.path, &self.record).map_err(Error::file("write", &self.path))
    }
}

impl Source {
    fn of(file: &File) -> io::Result<Self> {
        let about = file.metadata()?;
        let is_null = about.file_type().is_char_device() && about.rdev() == rustix::fs::makedev(1, 3);
        Ok(if about.is_file() {
            Self::File {
                inode: about.ino(),
                bytes: about.len(),
                modified: (about.mtime(), about.mtime_nsec()),
            }
        } else if about.file_type().is_fifo() {
            let is_flagged = fcntl_getfl(file)? & (OFlags::APPEND | OFlags::ACCMODE) == OFlags::APPEND;
            let mark = || if is_flagged { Ok(FLAGGED) } else { fcntl_getpipe_size(file) };
            let capacity = (fstatfs(file)?.f_type != PIPEFS_MAGIC).then(mark).transpose()?;
            Self::Pipe { boot: this_boot(), device: about.dev(), inode: about.ino(), capacity }
        } else if is_null || file.is_terminal() {
            Self::Empty
        } else {
            Self::Other
        })
    }

    /// A named pipe that all have closed loses its bytes, and keeps its inode. It also loses a capacity that this client has given it, in
    /// place of the one that a new writer would leave it with. One that is too large and too full for that is [`FLAGGED`], which
    /// lasts only while this very opening does. One that takes neither mark passes for no other.
    fn marked(self, file: &File) -> io::Result<Self> {
        let Self::Pipe { capacity: Some(found @ 1..), .. } = self else { return Ok(self) };
        let is_marked = |bytes| fcntl_setpipe_size(file, bytes).is_ok_and(|set| set != found);
        if !is_marked(found * 2) && !is_marked(found / 2) {
            fcntl_setfl(file, fcntl_getfl(file)? | OFlags::APPEND)?;
        }
        Self::of(file).map(|marked| if marked == self { Self::Other } else { marked })
    }

    /// A named pipe cannot take over, since it may be the old one, less the bytes that it has lost.
    fn can_give_way_to(self, next: Self) -> bool {
        self != next && matches!((self, next), (Self::Pipe { .. }, Self::Pipe { capacity: None, .. }))
    }

    fn is_continued_by(self, next: Self) -> bool {
        self == next && self != Self::Other
    }
}

/// It is false if the source has ended or hung up instead.
fn wait_for_a_byte(source: &File, patience: Option<&Timespec>) -> io::Result<bool> {
    retry_on_intr(|| poll(&mut [PollFd::new(source, PollFlags::IN)], patience))?;
    Ok(ioctl_fionread(source).is_ok_and(|count| count > 0))
}

fn has_more() -> io::Result<bool> {
    wait_for_a_byte(&open()?, Some(&SHUTDOWN_SKEW.try_into().expect("it is a few seconds")))
}

fn open() -> io::Result<File> {
    io::stdin().as_fd().try_clone_to_owned().map(File::from)
}

fn own_name() -> String {
    fs::read_link("/proc/self/fd/0").unwrap_or_default().display().to_string()
}

fn load(state: &StateFolder) -> Result<Option<Record>, Error> {
    let path = record_path(state);
    if_present(load_json(&path)).map_err(Error::file("read", &path))
}

/// Whether a job's input, which came from `last`, goes on in this client's `source`.
fn goes_on(state: &StateFolder, last: Source, source: Source) -> Result<bool, JobError> {
    let (
        Source::File { bytes: last_bytes, modified: last_modified, .. },
        Source::File { bytes, modified, .. },
    ) = (last, source)
    else {
        return Ok(last.is_continued_by(source));
    };
    let is_same = |file| stdin_version::is_same(&version_path(&record_path(state)), &file, last == source);
    Ok((bytes, modified) == (last_bytes, last_modified)
        && open().and_then(is_same).map_err(JobError::Stdin)?)
}

fn version_path(record: &Path) -> PathBuf {
    record.with_file_name("stdin-version.json")
}

fn writer_path(state: &StateFolder) -> PathBuf {
    state.streams().join("stdin-writer")
}

/// The name under which the input's end is put in doubt.
fn end_path(state: &StateFolder) -> PathBuf {
    state.streams().join("stdin.end")
}

fn record_path(state: &StateFolder) -> PathBuf {
    state.streams().join("stdin.json")
}
