//! A pipe, a socket or a terminal that takes a stream.
//!
//! Writing and then recording the offset are two steps, and a kill can fall between them. `sendfile` does both
//! in one: it stores the new offset before it returns, and we have it store that in a shared mapping of a file
//! in the state folder. A terminal does not allow that, and may show one write twice.
//!
//! A loss of power ends the reader too. The next one gets the stream from the oldest byte that the guest still has.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytemuck::{Pod, Zeroable};
use memmap2::MmapMut;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::io::Errno;

use super::this_boot;
use crate::watch::progress;

const ANY_BOOT: u64 = u64::MAX;

pub(super) struct Pipe {
    target: File,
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
    /// The boot of this machine in which `offset` was written, or [`ANY_BOOT`] if it is synced.
    boot: u64,
}

impl Pipe {
    pub fn open(target: File, record: &File, offset: u64) -> io::Result<Self> {
        let was_used = read(record)?.boot != 0 || offset > 0;
        record.write_all_at(bytemuck::bytes_of(&Record { offset, boot: this_boot() }), 0)?;
        if was_used {
            record.sync_data()?;
        }
        #[allow(unsafe_code)]
        // SAFETY: only the client that holds the state folder's lock touches this file, and never shortens it.
        let mapping = unsafe { memmap2::MmapOptions::new().len(size_of::<Record>()).map_mut(record)? };
        Ok(Self { is_terminal: target.is_terminal(), target, mapping, takes_sendfile: true })
    }

    pub fn offset(&self) -> u64 {
        bytemuck::from_bytes::<Record>(&self.mapping).offset
    }

    pub fn pass(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self.is_terminal {
            true => progress::make_way(bytes, || self.pass_all(offset, bytes)),
            false => self.pass_all(offset, bytes),
        }
    }

    /// Syncs the record, which therefore holds after a loss of power, and on another machine.
    pub fn close(&mut self) -> io::Result<()> {
        bytemuck::from_bytes_mut::<Record>(&mut self.mapping).boot = ANY_BOOT;
        self.mapping.flush()
    }

    fn pass_all(&mut self, start: u64, bytes: &[u8]) -> io::Result<()> {
        let Record { offset, .. } = bytemuck::from_bytes_mut(&mut self.mapping);
        *offset = start.max(*offset);
        while let Some(rest @ [_, ..]) = bytes.get((*offset - start) as usize..) {
            write(&self.target, rest, offset, &mut self.takes_sendfile)?;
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

/// How much of the stream is sure to have been passed on.
pub(super) fn passed(record: &File) -> io::Result<u64> {
    read(record).map(|it| if [ANY_BOOT, this_boot()].contains(&it.boot) { it.offset } else { 0 })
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
