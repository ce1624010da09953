//! A file that takes a stream. It is only ever appended to.
//!
//! Each write is entered in the [journal](super::journal), made, and synced, before the next begins. So whatever becomes of the
//! client or its machine, only one write to a file can be in doubt. spanvm's own messages are written in the same way.

use std::fs::File;
use std::io::{self, IoSlice};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::{ReadWriteFlags, pwritev2, retry_on_intr};

use super::journal::{Journal, LastWrite, Mark};
use super::replay::Replay;
use super::rule::Stage;
use super::takeover::{Takeover, refusal};
use super::version1;
use crate::folder::copied;
use crate::folder::steps::Steps;
use crate::host::identity::{self, identify, modified_ns, path_of, sync_data};

/// The streams of one file share this, and hold it for each write. It says whether the file's end is in doubt.
pub(super) type Turn = Arc<Mutex<bool>>;

pub(super) struct OutputFile {
    target: File,
    /// The same file, for syncing.
    own: File,
    path: PathBuf,
    record: PathBuf,
    journal: Journal,
    /// The place after the last write.
    next: Mark,
    replay: Option<Replay>,
    turn: Turn,
    pub steps: Option<Steps>,
}

impl OutputFile {
    /// Goes on from `offset`, which is where `takeover` ends if there is one.
    pub fn open(
        target: File,
        record: &Path,
        offset: u64,
        takeover: Option<Takeover>,
        turn: Turn,
    ) -> io::Result<Self> {
        let (id, path, size) = (identify(&target)?, path_of(&target), target.metadata()?.len());
        let own = identity::reopen(&target)?;
        // A loss of power must not take the file back behind the place that is recorded.
        sync_data(&own)?;
        let (write, replay) = takeover.map(|it| (it.write, it.replay)).unzip();
        let (mark, bytes) = write
            .filter(|it| it.mark.file == id && it.mark.after(it.bytes.len()).position <= size)
            .map_or((Mark::new(id, offset, size), Vec::new()), |it| (it.mark, it.bytes));
        let (next, replay) = (mark.after(bytes.len()), replay.flatten());
        let journal = Journal::open(record, &LastWrite { mark, path: path.clone(), bytes })?;
        if replay.as_ref().is_none_or(|it| !it.is_behind()) {
            forget_older(record)?;
        }
        Ok(Self { target, own, path, record: record.into(), journal, next, replay, turn, steps: None })
    }

    pub fn offset(&self) -> u64 {
        self.next.offset
    }

    /// Appends and syncs what is new of the bytes that begin at `offset`.
    pub fn pass(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let missing = offset.saturating_sub(self.next.offset);
        self.next.offset += missing;
        let mut rest = bytes.get((self.next.offset - offset) as usize..).unwrap_or_default();
        if missing > 0 || !rest.is_empty() {
            rest = &rest[self.skip_present(missing, rest)?..];
        }
        self.append_all(&mut rest, false)
    }

    /// Appends and syncs `rest`. After an error, that is what the file has not been given.
    pub fn append_all(&mut self, rest: &mut &[u8], is_message: bool) -> io::Result<()> {
        while !rest.is_empty() {
            self.append_some(rest, is_message)?;
        }
        Ok(())
    }

    /// Records a clean end, unless the file is in doubt.
    pub fn close(&mut self) -> io::Result<()> {
        if *self.turn.lock() || self.is_behind() {
            return Ok(());
        }
        self.journal.add(Mark { stage: Stage::Closed, ..self.next }, &self.path, &[])?;
        self.journal.shrink()
    }

    /// Whether the file seems to have more of the stream than this client has passed. No record may be made of such a place.
    pub fn is_behind(&self) -> bool {
        self.replay.as_ref().is_some_and(Replay::is_behind)
    }

    fn skip_present(&mut self, missing: u64, bytes: &[u8]) -> io::Result<usize> {
        let Some(replay) = &mut self.replay else { return Ok(0) };
        let was_behind = missing > 0 || replay.is_behind();
        let Some(count) = replay.count_present(missing, self.next.offset, bytes) else {
            *self.turn.lock() = true;
            self.enter(Mark { stage: Stage::Outdated, refused: Some(self.next.file), ..self.next })?;
            return Err(refusal(&self.path, self.next, false));
        };
        self.next.offset += count as u64;
        if self.replay.take_if(|it| it.expected.is_empty()).is_some() && was_behind {
            self.next.position = self.target.metadata()?.len();
            self.enter(self.next)?;
        }
        Ok(count)
    }

    fn enter(&mut self, mark: Mark) -> io::Result<()> {
        self.journal.add(mark, &self.path, &[]).and_then(|()| forget_older(&self.record))
    }

    fn append_some(&mut self, rest: &mut &[u8], is_message: bool) -> io::Result<()> {
        let Self { target, own, path, journal, next, turn, steps, .. } = self;
        let mut is_in_doubt = turn.lock();
        if *is_in_doubt {
            return Err(refusal(path, *next, false));
        }
        let begin = || {
            let file = target.metadata()?;
            io::Result::Ok(Mark {
                stage: Stage::Begun,
                position: file.len(),
                modified_ns: modified_ns(&file),
                is_message,
                ..*next
            })
        };
        journal.add(begin()?, path, rest)?;
        steps.iter().filter(|_| !is_message).try_for_each(|steps| steps.add(true))?;
        // Another writer may have come during those syncs.
        let mark = begin()?;
        journal.amend(mark)?;
        let written = append(target, rest);
        let count = *written.as_ref().unwrap_or(&0);
        (*rest, *is_in_doubt) = (&rest[count..], true);
        let size = target.metadata()?.len();
        if let Err(error) = sync_data(own) {
            let _ = journal.amend(Mark { stage: Stage::Failed, ..mark }).and_then(|()| journal.sync());
            return Err(error);
        }
        *next = Mark { position: size, ..mark.after(count) };
        match rest.is_empty() && size == mark.after(count).position {
            true => journal.amend(Mark { stage: Stage::Synced, ..mark })?,
            false => journal.add(*next, path, &[])?,
        }
        *is_in_doubt = false;
        written.map(drop)
    }
}

/// The journal alone now says where the stream stands.
fn forget_older(record: &Path) -> io::Result<()> {
    version1::remove(record).and_then(|()| copied::end_doubt(record))
}

/// Writes at the file's end, however it was opened, and leaves the position there for any program that shares it.
fn append(target: &File, bytes: &[u8]) -> io::Result<usize> {
    const MOVES_POSITION: u64 = u64::MAX;
    let count = retry_on_intr(|| match fcntl_getfl(target)?.contains(OFlags::APPEND) {
        true => rustix::io::write(target, bytes),
        false => pwritev2(target, &[IoSlice::new(bytes)], MOVES_POSITION, ReadWriteFlags::APPEND),
    })?;
    if count == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(count) }
}
