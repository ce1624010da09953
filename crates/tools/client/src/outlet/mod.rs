//! Passing a stream to stdout or stderr, so that even SIGKILL neither loses a byte nor repeats one.
//!
//! Writing and then recording the offset are two steps, and a kill can fall between them. `sendfile` does both
//! in one: it stores the new offset before it returns, and we have it store that in a shared mapping of a file
//! in the state folder. A terminal does not allow that, and may show one write twice.
//! Nor does a file that is appended to, so there the next client reads the [`last_write`] back.
//!
//! After a loss of power that record may be ahead of the target or behind it. Then a pipe goes on from the oldest byte
//! that the guest still has. A [`file`] does not rely on the record: it goes on from its last sync, and ends up exact.

mod file;
mod last_write;
mod ledger;
mod notice;
mod ordering;

use std::fs::{self, File};
use std::io::{self, IsTerminal};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
pub use file::{OutputFile, stop_writing};
use memmap2::MmapMut;
pub(crate) use notice::write_own;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::io::Errno;

use self::last_write::LastWrite;
use self::ledger::Ledger;
use crate::watch::progress;

const ANY_BOOT: u64 = u64::MAX;
/// What the names of the other files add to the record's.
const LEDGER: &str = ".ledger";
const LAST_WRITE: &str = ".last";

/// Where a stream ends up, and how much of it has.
pub struct Outlet {
    target: File,
    file: Option<Arc<OutputFile>>,
    last_write: LastWrite,
    mapping: MmapMut,
    takes_sendfile: bool,
    is_terminal: bool,
}

/// The file in the state folder.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Record {
    /// How much of the stream has been passed on.
    offset: u64,
    /// The boot of this machine in which `offset` was written, or [`ANY_BOOT`] if all of it is synced.
    boot: u64,
}

impl Outlet {
    /// Goes on from where the file `record` and the ledger beside it say, or from zero if they are new.
    pub fn open(target: OwnedFd, record: &Path) -> io::Result<Self> {
        let (place, copy, mut mapping) = (beside(record, LEDGER), beside(record, LAST_WRITE), map(record)?);
        let (record, boot): (&mut Record, _) = (bytemuck::from_bytes_mut(&mut mapping), this_boot());
        let (target, mut earlier) = (File::from(target), Ledger::load(&place)?);
        let (was_durable, mut last) = (record.boot == ANY_BOOT, *record);
        if let Some(ledger) = earlier.as_mut().filter(|_| last.boot == boot) {
            last.offset = last_write::settle(&copy, ledger, last.offset).unwrap_or(last.offset);
        }
        let passed = |earlier: Option<&Ledger>| {
            let is_known = (was_durable || last.boot == boot) && earlier.is_none_or(file::sync_abandoned);
            earlier.map_or(0, |ledger| ledger.first().offset).max(if is_known { last.offset } else { 0 })
        };
        let (file, offset) = match target.metadata()?.is_file() {
            true => {
                OutputFile::open(&target, &place, earlier, passed).map(|(it, at)| (Some(Arc::new(it)), at))?
            }
            false => (None, passed(earlier.as_ref())),
        };
        // The old copy must not outlive the offset that it goes with.
        let last_write = LastWrite::create(&copy);
        *record = Record { offset, boot };
        if was_durable {
            mapping.flush()?;
        }
        if file.is_none() {
            ledger::remove(&place)?;
        }
        let takes_sendfile = file.as_ref().is_none_or(|file| file.reserves);
        Ok(Self { is_terminal: target.is_terminal(), target, file, last_write, mapping, takes_sendfile })
    }

    /// Syncs the target and then the record, which therefore holds after a loss of power, and on another machine.
    pub(crate) fn close_durably(mut self) -> io::Result<()> {
        self.sync()?;
        self.record().boot = ANY_BOOT;
        self.mapping.flush()
    }

    /// The target, if it is a file, which must be synced before the guest may forget what it was passed.
    pub fn file(&self) -> Option<Arc<OutputFile>> {
        self.file.clone()
    }

    /// Makes all that has been passed on count as delivered.
    pub fn sync(&self) -> io::Result<()> {
        self.file.iter().try_for_each(|file| file.sync(self.offset()))
    }

    /// The offset of the next byte that is wanted.
    pub fn offset(&self) -> u64 {
        bytemuck::from_bytes::<Record>(&self.mapping).offset
    }

    /// Passes on what is new of the bytes that begin at `offset`. A gap before them is passed over.
    pub fn pass(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self.is_terminal {
            true => progress::make_way(bytes, || self.pass_all(offset, bytes)),
            false => self.pass_all(offset, bytes),
        }
    }

    fn pass_all(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // Stdout, stderr and our own messages may share a file, and none may take a place that another has entered.
        let _turn = self.file.is_some().then(|| io::stderr().lock());
        if offset > self.offset() {
            self.record().offset = offset;
            self.file.iter().for_each(|file| file.skip_to(offset));
        }
        while let Some(rest @ [_, ..]) = bytes.get((self.offset() - offset) as usize..) {
            self.pass_some(rest)?;
        }
        Ok(())
    }

    fn pass_some(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Self { target, file, last_write, mapping, takes_sendfile, .. } = self;
        let Record { offset, .. } = bytemuck::from_bytes_mut(mapping);
        match file {
            None => write(target, bytes, offset, takes_sendfile).map(drop),
            Some(file) => match file.repair(*offset, bytes)? {
                0 => {
                    last_write.keep(*offset, file.reserves, bytes);
                    file.add(target, *offset, bytes, |sink, rest| write(sink, rest, offset, takes_sendfile))
                }
                count => {
                    *offset += count as u64;
                    Ok(())
                }
            },
        }
    }

    fn record(&mut self) -> &mut Record {
        bytemuck::from_bytes_mut(&mut self.mapping)
    }
}

/// How much of the file that an outlet with this `record` writes to is sure to need no repair.
pub(crate) fn sound_bytes(record: &Path) -> u64 {
    match Ledger::load(&beside(record, LEDGER)).map(|ledger| ledger.map(|it| it.first())) {
        Ok(Some(first)) if first.length > 0 => first.position,
        Ok(_) => u64::MAX,
        // It may have been read in the middle of a change.
        Err(_) => 0,
    }
}

fn beside(record: &Path, ending: &str) -> PathBuf {
    let mut path = record.as_os_str().to_owned();
    path.push(ending);
    path.into()
}

fn map(record: &Path) -> io::Result<MmapMut> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(record)?;
    if file.metadata()?.len() < size_of::<Record>() as u64 {
        // Written and not merely sized, so that a full disk is an error now and not a fault later.
        file.write_all_at(bytemuck::bytes_of(&Record::zeroed()), 0)?;
    }
    #[allow(unsafe_code)]
    // SAFETY: only the client that holds the state folder's lock touches this file, and never shortens it.
    unsafe {
        memmap2::MmapOptions::new().len(size_of::<Record>()).map_mut(&file)
    }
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

/// A number that Linux draws each time that it starts.
fn this_boot() -> u64 {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    id.chars().filter_map(|digit| digit.to_digit(16)).fold(0, |boot, digit| boot << 4 | u64::from(digit))
}
