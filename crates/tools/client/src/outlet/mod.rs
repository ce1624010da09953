//! Passing a stream to stdout or stderr, so that no byte is lost or repeated, or else the next client refuses.
//!
//! A [`file`] is only appended to. After a clean end the next client goes on at the next byte, whoever else has written. After a
//! kill or a loss of power it goes on only if the file's tail proves where the output stopped: see [`rule`] and [`takeover`].
//! Any other target is a [`pipe`].

mod exit;
mod file;
mod journal;
mod kind;
mod pipe;
mod replay;
pub mod rule;
mod sentinel;
mod takeover;
pub(crate) mod unread;
mod version1;

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{FileType, Stat};

pub(crate) use self::exit::leave_pipes;
pub use self::exit::{exit, watch_pipe};
use self::file::{OutputFile, Turn};
pub use self::kind::Kind;
use self::pipe::Pipe;
use self::rule::Stage;
use self::takeover::{Earlier, Takeover};
use crate::folder::copied;
use crate::folder::steps::Steps;
use crate::host::files::inode_of;

/// Where a stream ends up, and how much of it has.
pub struct Outlet(Target);

enum Target {
    File { file: Arc<Mutex<OutputFile>>, is_stderr: bool, lock: Arc<File> },
    Pipe(Arc<Mutex<Pipe>>),
}

impl Outlet {
    /// Opens a client's streams, each with its target and the path of its record. If one is refused, none has moved.
    pub fn open(streams: Vec<(File, PathBuf)>, kind: Kind) -> io::Result<Vec<Self>> {
        // The last client prints its last message after it has given up the state folder.
        let lock = |path| pipe::open_record(path).and_then(|file| file.lock().map(|()| file));
        let locks = streams.iter().map(|(_, record)| lock(record)).collect::<io::Result<Vec<_>>>()?;
        let all = streams.iter().map(|(_, record)| Earlier::load(record)).collect::<io::Result<Vec<_>>>()?;
        let (mut takeovers, mut refusals) = (Vec::new(), Vec::new());
        for ((target, record), earlier) in streams.iter().zip(&all) {
            match earlier.as_ref().map(|it| it.take_over(&all, target, record, kind)).transpose() {
                Ok(takeover) => takeovers.push(takeover),
                Err(error) => {
                    refusals.push(format!("on {}, {error}", record.file_stem().unwrap_or_default().display()))
                }
            }
        }
        if !refusals.is_empty() {
            return Err(io::Error::other(refusals.join("; ")));
        }
        let mut turns = HashMap::<_, Turn>::new();
        let open = |(((target, record), lock), takeover): (((File, PathBuf), File), _)| {
            let turn = turns.entry(inode_of(&target)?).or_default().clone();
            Self::go_on(target, &record, lock, takeover, turn, kind)
        };
        streams.into_iter().zip(locks).zip(takeovers).map(open).collect()
    }

    fn go_on(
        target: File,
        record: &Path,
        lock: File,
        mut takeover: Option<Takeover>,
        turn: Turn,
        kind: Kind,
    ) -> io::Result<Self> {
        let offset = match &takeover {
            Some(Takeover { write, .. }) => write.mark.after(write.bytes.len()).offset,
            None => match pipe::passed(&lock)? {
                Some(offset) => offset,
                None => copied::put_in_doubt(record).map(|()| 0)?,
            },
        };
        // A takeover with no replay follows a refusal, which has told the offset.
        let was_told = takeover.as_ref().is_some_and(|it| it.replay.is_none());
        let is_in_doubt = kind == Kind::Job && !was_told && copied::is_in_doubt(record)?;
        if !is_in_doubt {
            copied::end_doubt(record)?;
        }
        if target.metadata()?.is_file() {
            if is_in_doubt {
                takeover = Some(Takeover::in_doubt(takeover, &target, offset)?);
            }
            let is_stderr = inode_of(&target)? == inode_of(io::stderr())?;
            let file = Arc::new(Mutex::new(OutputFile::open(target, record, offset, takeover, turn)?));
            return Ok(Self(Target::File { file, is_stderr, lock: lock.into() }));
        }
        let pipe = Arc::new(Mutex::new(Pipe::open(target, record, &lock, offset, kind)?));
        journal::remove(record).and_then(|()| version1::remove(record))?;
        lock.unlock().map(|()| Self(Target::Pipe(pipe)))
    }

    /// Has every write counted from now on.
    pub(crate) fn count_in(&self, steps: Steps) {
        match &self.0 {
            Target::File { file, .. } => file.lock().steps = Some(steps),
            Target::Pipe(pipe) => pipe.lock().steps = Some(steps),
        }
    }

    /// Has a file stay open for spanvm's own messages, until the process [`exit`]s.
    pub(crate) fn keep_until_exit(&self) {
        match &self.0 {
            Target::File { file, is_stderr, lock } => {
                exit::register(file.clone(), *is_stderr);
                std::mem::forget(lock.clone());
            }
            Target::Pipe(pipe) => exit::register_pipe(pipe.clone()),
        }
    }

    /// Records a clean end, which holds after a loss of power, and on another machine.
    pub fn close(self) -> io::Result<()> {
        match self.0 {
            Target::File { file, .. } => file.lock().close(),
            Target::Pipe(pipe) => pipe.lock().close(),
        }
    }

    /// The offset of the next byte that is wanted.
    pub fn offset(&self) -> u64 {
        match &self.0 {
            Target::File { file, .. } => file.lock().offset(),
            Target::Pipe(pipe) => pipe.lock().offset(),
        }
    }

    /// Passes on what is new of the bytes that begin at `offset`. Then they are with their reader, or on their disk.
    pub fn pass(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match &mut self.0 {
            Target::File { file, .. } => file.lock().pass(offset, bytes),
            Target::Pipe(pipe) => pipe.lock().pass(offset, bytes),
        }
    }
}

/// How much of the file that an outlet with this `record` writes to is not in doubt.
pub(crate) fn sound_bytes(record: &Path) -> u64 {
    let mark = version1::load(record)
        .and_then(|old| old.map_or_else(|| journal::peek(record), |it| Ok(Some(it.0.mark))));
    match mark {
        Ok(Some(mark)) if matches!(mark.stage, Stage::Begun | Stage::Failed) => mark.position,
        Ok(_) => u64::MAX,
        Err(_) => 0,
    }
}

/// Whether stdout and stderr are one file, pipe or socket, as after `2>&1`. A terminal is both without anyone having asked.
pub(crate) fn is_merged() -> bool {
    let is_device = |it: Stat| FileType::from_raw_mode(it.st_mode) == FileType::CharacterDevice;
    !rustix::fs::fstat(io::stdout()).is_ok_and(is_device)
        && inode_of(io::stdout()).ok() == inode_of(io::stderr()).ok()
}
