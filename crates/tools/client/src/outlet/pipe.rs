//! A pipe, a socket or a terminal that takes a stream.
//!
//! Writing and then recording the offset are two steps, and a kill can fall between them. `sendfile` does both
//! in one: it stores the new offset before it returns, and we have it store that in a shared mapping of a file
//! in the state folder. A terminal does not allow that, and may show one write twice.
//!
//! After a loss of power, or with a copy of the state folder, nothing proves what the last reader got. So a job's next pipe is refused,
//! and told the offset from which any other target then gets the stream. A terminal or a device is not refused.

use std::fs::{self, File};
use std::io::{self, IsTerminal};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use bytemuck::{Pod, Zeroable};
use memmap2::MmapMut;
use parking_lot::MutexGuard;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::io::Errno;
use spanvm_job::if_present;

use super::kind::Kind;
use super::sentinel::Sentinel;
use super::unread;
use crate::folder::copied;
use crate::folder::steps::Steps;
use crate::host::files::{beside, inode_of, this_boot};
use crate::host::progress;
use crate::say;

const NEVER_USED: u64 = 0;
const ANY_BOOT: u64 = u64::MAX;

pub(super) struct Pipe {
    target: File,
    mapping: MmapMut,
    first_offset: u64,
    takes_sendfile: bool,
    is_terminal: bool,
    record: PathBuf,
    is_in_doubt: bool,
    can_be_refused: bool,
    pub steps: Option<Steps>,
    /// Whether one is to be started before the first write.
    pub wants_sentinel: bool,
    sentinel: Option<Sentinel>,
}

/// The file in the state folder.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Record {
    /// How much of the stream has been passed on.
    offset: u64,
    /// The boot of this machine in which `offset` was written, or [`ANY_BOOT`] if it is synced.
    boot: u64,
}

impl Pipe {
    pub fn open(target: File, path: &Path, record: &File, offset: u64, kind: Kind) -> io::Result<Self> {
        record.write_all_at(bytemuck::bytes_of(&Record { offset, boot: this_boot() }), 0)?;
        record.sync_data()?;
        #[allow(unsafe_code)]
        // SAFETY: only the client that holds the state folder's lock touches this file, and never shortens it.
        let mapping = unsafe { memmap2::MmapOptions::new().len(size_of::<Record>()).map_mut(record)? };
        Ok(Self {
            is_terminal: target.is_terminal(),
            record: path.into(),
            is_in_doubt: copied::is_in_doubt(path)?,
            can_be_refused: kind == Kind::Job && !target.metadata()?.file_type().is_char_device(),
            target,
            mapping,
            first_offset: offset,
            takes_sendfile: true,
            steps: None,
            wants_sentinel: false,
            sentinel: None,
        })
    }

    pub fn offset(&self) -> u64 {
        bytemuck::from_bytes::<Record>(&self.mapping).offset
    }

    pub fn pass(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.can_be_refused && offset > self.offset() || self.is_in_doubt && !bytes.is_empty() {
            self.settle_doubt(offset.max(self.offset()))?;
        }
        if !bytes.is_empty()
            && std::mem::take(&mut self.wants_sentinel)
            && self.can_be_refused
            && self.target.metadata()?.file_type().is_fifo()
        {
            // A host that is out of processes must not stop the job's output.
            self.sentinel = Sentinel::start(&self.target, &self.record, self.first_offset).ok();
        }
        match self.is_terminal {
            true => progress::make_way(bytes, || self.pass_all(offset, bytes)),
            false => self.pass_all(offset, bytes),
        }
    }

    /// Records the loss of what a dead reader has left, as far as that can be this client's part of the stream.
    pub fn note_unread(&mut self, deadline: Instant) -> io::Result<()> {
        let written = self.offset() - self.first_offset;
        if !self.can_be_refused || written == 0 {
            return Ok(());
        }
        match unread::count(&self.target, Some(deadline))? {
            Some(0) => Ok(()),
            // The sentinel goes on watching once this process has ended.
            None => {
                std::mem::forget(self.sentinel.take());
                Ok(())
            }
            Some(bytes) => unread::note(&self.record, bytes.min(written), self.offset()),
        }
    }

    /// Syncs the record, which therefore holds after a loss of power, and on another machine.
    pub fn close(&mut self) -> io::Result<()> {
        self.steps.iter().try_for_each(Steps::sync)?;
        bytemuck::from_bytes_mut::<Record>(&mut self.mapping).boot = ANY_BOOT;
        self.mapping.flush()
    }

    /// Closes it for good. A mapping can outlive its process for a moment, and would keep the folder from being unmounted.
    pub fn leave(mut pipe: MutexGuard<Self>) -> io::Result<()> {
        let closed = pipe.close().and_then(|()| MmapMut::map_anon(size_of::<Record>()));
        let left = closed.map(|anonymous| pipe.mapping = anonymous);
        pipe.sentinel = None;
        std::mem::forget(pipe);
        left
    }

    /// Goes on from `offset` only if another pipe has been refused, and told that offset.
    fn settle_doubt(&mut self, offset: u64) -> io::Result<()> {
        let note = beside(&self.record, ".refused");
        let (place, pipe) = (format!("{offset} "), format!("{:?}", (this_boot(), inode_of(&self.target)?)));
        let refusal = if_present(fs::read(&note))?.unwrap_or_default();
        if self.can_be_refused
            && refusal.strip_prefix(place.as_bytes()).is_none_or(|it| it == pipe.as_bytes())
        {
            say(format_args!(
                "nothing proves where {} stopped: attach with a file or another pipe, which gets all but the first {offset} bytes of it",
                self.record.file_stem().unwrap_or_default().display()
            ));
            fs::write(note, place + &pipe)?;
            return Err(io::Error::other("this pipe could miss some of it, or get some twice"));
        }
        self.is_in_doubt = false;
        if_present(fs::remove_file(note)).and_then(|_| copied::end_doubt(&self.record))
    }

    fn pass_all(&mut self, start: u64, bytes: &[u8]) -> io::Result<()> {
        let Record { offset, .. } = bytemuck::from_bytes_mut(&mut self.mapping);
        *offset = start.max(*offset);
        // A write can wait for long, so either a snapshot of the folder or a kill may fall within it.
        let count = || self.steps.iter().try_for_each(|steps| steps.add(false));
        while let Some(rest @ [_, ..]) = bytes.get((*offset - start) as usize..) {
            count()?;
            write(&self.target, rest, offset, &mut self.takes_sendfile)?;
            count()?;
        }
        Ok(())
    }
}

pub(super) fn open_record(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    if file.metadata()?.len() < size_of::<Record>() as u64 {
        // Written and not merely sized, so that a full disk is an error now and not a fault later.
        file.write_all_at(bytemuck::bytes_of(&Record::zeroed()), 0)?;
    }
    Ok(file)
}

/// How much of the stream has been passed on, or `None` after a loss of power.
pub(super) fn passed(record: &File) -> io::Result<Option<u64>> {
    read(record).map(|it| [NEVER_USED, ANY_BOOT, this_boot()].contains(&it.boot).then_some(it.offset))
}

fn read(file: &File) -> io::Result<Record> {
    let mut record = Record::zeroed();
    file.read_exact_at(bytemuck::bytes_of_mut(&mut record), 0).map(|()| record)
}

/// Writes some of the bytes, adds their count to `offset`, and returns it.
fn write(target: &File, bytes: &[u8], offset: &mut u64, takes_sendfile: &mut bool) -> io::Result<usize> {
    loop {
        let written = match takes_sendfile {
            true => send(target, bytes, offset),
            false => rustix::io::write(target, bytes).inspect(|&count| *offset += count as u64),
        };
        match written {
            Err(Errno::INTR) => {}
            Err(Errno::AGAIN) => drop(poll(&mut [PollFd::new(target, PollFlags::OUT)], None)),
            Err(Errno::INVAL | Errno::NOSYS) if *takes_sendfile => *takes_sendfile = false,
            written => return Ok(written?),
        }
    }
}

/// A pipe takes the source's very pages, so each piece has a source of its own that is never written again.
fn send(target: &File, bytes: &[u8], offset: &mut u64) -> Result<usize, Errno> {
    let source = memfd_create("spanvm-output", MemfdFlags::CLOEXEC)?;
    let count = rustix::io::pwrite(&source, bytes, *offset)?;
    sendfile(target, source, Some(offset), count)
}
