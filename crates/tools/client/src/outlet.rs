//! Passing a stream to stdout or stderr, so that even SIGKILL neither loses a byte nor repeats one.
//!
//! Writing and then recording the offset are two steps, and a kill can fall between them. `sendfile` does both
//! in one: it stores the new offset before it returns, and we have it store that in a shared mapping of a file
//! in the state folder.
//!
//! Files opened for appending refuse `sendfile`. There each write is announced first, and the next client reads
//! back how much of the last one arrived. A terminal allows neither, and may show one write twice.
//!
//! After a loss of power the record may be ahead of the target or behind it. Then the stream goes on from the
//! oldest byte that the guest still has, and a file is read back to see how much of that it holds.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, IsTerminal, Read, Seek, SeekFrom};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{Ordering, compiler_fence};

use bytemuck::{Pod, Zeroable};
use memmap2::MmapMut;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, fstat, memfd_create, sendfile};
use rustix::io::Errno;
use spanvm_units::MOST_OUTPUT_WINDOW_BYTES;

use crate::watch::progress;

const ANY_BOOT: u64 = u64::MAX;

/// Where a stream ends up, and how much of it has.
pub struct Outlet {
    target: File,
    mapping: MmapMut,
    /// What the target holds where the last client was about to write.
    found: VecDeque<u8>,
    takes_sendfile: bool,
    is_file: bool,
    is_terminal: bool,
}

/// The file in the state folder.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Record {
    /// How much of the stream has been passed on.
    offset: u64,
    /// The last announced write: its offset in the stream, where in which file it was to go, and its length.
    announced_offset: u64,
    inode: u64,
    position: u64,
    length: u64,
    /// What to add to an offset in the stream to get its position in that file. It wraps.
    displacement: u64,
    /// The boot of this machine in which `offset` was written, or [`ANY_BOOT`] if all of it is synced.
    boot: u64,
}

impl Outlet {
    /// Goes on from where the file `record` says, or from zero if that is new.
    pub fn open(target: OwnedFd, record: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(record)?;
        if file.metadata()?.len() < size_of::<Record>() as u64 {
            // Written and not merely sized, so that a full disk is an error now and not a fault later.
            file.write_all_at(bytemuck::bytes_of(&Record::zeroed()), 0)?;
        }
        #[allow(unsafe_code)]
        // SAFETY: only the client that holds the state folder's lock touches this file, and never shortens it.
        let mut mapping = unsafe { memmap2::MmapOptions::new().len(size_of::<Record>()).map_mut(&file)? };
        let (record, boot): (&mut Record, _) = (bytemuck::from_bytes_mut(&mut mapping), this_boot());
        if record.boot == ANY_BOOT {
            record.boot = boot;
            mapping.flush()?;
        } else if record.boot != boot {
            *record = Record { offset: 0, length: 0, boot, ..*record };
        }
        let target = File::from(target);
        let (is_file, is_terminal) = (target.metadata()?.is_file(), target.is_terminal());
        let mut outlet =
            Self { is_file, is_terminal, target, mapping, found: VecDeque::new(), takes_sendfile: true };
        match outlet.offset() {
            0 => outlet.skip_to(0),
            _ => outlet.found = read_back(&outlet.target, bytemuck::from_bytes(&outlet.mapping)),
        }
        Ok(outlet)
    }

    /// Syncs the target and then the record, which therefore holds after a loss of power, and on another machine.
    pub(crate) fn close_durably(mut self) -> io::Result<()> {
        self.file()?.iter().try_for_each(File::sync_data)?;
        bytemuck::from_bytes_mut::<Record>(&mut self.mapping).boot = ANY_BOOT;
        self.mapping.flush()
    }

    /// The target, if it is a file, which must be synced before the guest may forget what it was passed.
    pub fn file(&self) -> io::Result<Option<File>> {
        self.is_file.then(|| self.target.try_clone()).transpose()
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
        // `sendfile` does not lock a file's position, which stdout, stderr and our own messages may share.
        let _turn = self.is_file.then(|| io::stderr().lock());
        if offset > self.offset() {
            self.skip_to(offset);
        }
        while let Some(rest @ [_, ..]) = bytes.get((self.offset() - offset) as usize..) {
            match self.pass_some(rest) {
                Ok(()) | Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => drop(poll(&mut [PollFd::new(&self.target, PollFlags::OUT)], None)),
                Err(Errno::INVAL | Errno::NOSYS) if self.takes_sendfile => self.takes_sendfile = false,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// An earlier client may have passed on as much beyond `offset` as the guest can hold back.
    fn skip_to(&mut self, offset: u64) {
        let record = self.record();
        record.offset = offset;
        let (position, length) = (offset.wrapping_add(record.displacement), MOST_OUTPUT_WINDOW_BYTES as u64);
        let unknown = Record { announced_offset: offset, position, length, ..*record };
        self.found = read_back(&self.target, &unknown);
    }

    fn pass_some(&mut self, bytes: &[u8]) -> Result<(), Errno> {
        let arrived = self.found.iter().zip(bytes).take_while(|(found, byte)| found == byte).count();
        if arrived > 0 {
            self.found.drain(..arrived);
            self.record().offset += arrived as u64;
            return Ok(());
        }
        self.found.clear();
        self.record().length = 0;
        if self.is_file {
            let (file, record) = (fstat(&self.target)?, self.record());
            (record.inode, record.position) = (file.st_ino, file.st_size as u64);
            record.displacement = record.position.wrapping_sub(record.offset);
        }
        if self.takes_sendfile { self.send(bytes) } else { self.write(bytes) }
    }

    /// A pipe takes the source's very pages, so each piece has a source of its own that is never written again.
    fn send(&mut self, bytes: &[u8]) -> Result<(), Errno> {
        let source = memfd_create("spanvm-output", MemfdFlags::CLOEXEC)?;
        let count = rustix::io::pwrite(&source, bytes, self.offset())?;
        let record: &mut Record = bytemuck::from_bytes_mut(&mut self.mapping);
        sendfile(&self.target, source, Some(&mut record.offset), count).map(drop)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), Errno> {
        if self.is_file {
            let record = self.record();
            record.announced_offset = record.offset;
            // The length comes last, since a length of zero announces nothing.
            compiler_fence(Ordering::SeqCst);
            record.length = bytes.len() as u64;
        }
        let count = rustix::io::write(&self.target, bytes)?;
        self.record().offset += count as u64;
        compiler_fence(Ordering::SeqCst);
        self.record().length = 0;
        Ok(())
    }

    fn record(&mut self) -> &mut Record {
        bytemuck::from_bytes_mut(&mut self.mapping)
    }
}

/// What the target holds of the announced write's place, beyond what is already counted.
fn read_back(target: &File, record: &Record) -> VecDeque<u8> {
    let counted = record.offset.saturating_sub(record.announced_offset);
    let read = || -> io::Result<_> {
        let (mut bytes, metadata) = (Vec::new(), target.metadata()?);
        if counted < record.length && metadata.is_file() && metadata.ino() == record.inode {
            let mut file = File::open(format!("/proc/self/fd/{}", target.as_raw_fd()))?;
            file.seek(SeekFrom::Start(record.position.saturating_add(counted)))?;
            file.take(record.length - counted).read_to_end(&mut bytes)?;
        }
        Ok(bytes)
    };
    read().unwrap_or_default().into()
}

/// A number that Linux draws each time that it starts.
fn this_boot() -> u64 {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    id.chars().filter_map(|digit| digit.to_digit(16)).fold(0, |boot, digit| boot << 4 | u64::from(digit))
}
