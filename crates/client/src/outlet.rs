//! Passing a stream to stdout or stderr, so that even SIGKILL neither loses a byte nor repeats one.
//!
//! Writing and then recording the offset are two steps, and a kill can fall between them. `sendfile` does both
//! in one: it stores the new offset before it returns, and we have it store that in a shared mapping of a file
//! in the state folder. Terminals and files opened for appending refuse `sendfile`, and get the two steps.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;

use memmap2::MmapMut;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::io::Errno;

/// Where a stream ends up, and how much of it has.
pub struct Outlet {
    target: File,
    record: MmapMut,
    takes_sendfile: bool,
    is_file: bool,
}

impl Outlet {
    /// Goes on from the offset in the file `record`, or from zero if that is new.
    pub fn open(target: OwnedFd, record: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(record)?;
        if file.metadata()?.len() == 0 {
            // Written and not merely sized, so that a full disk is an error now and not a fault later.
            file.write_all_at(&0_u64.to_ne_bytes(), 0)?;
        }
        #[allow(unsafe_code)]
        // SAFETY: only the client that holds the state folder's lock touches this file, and never shortens it.
        let record = unsafe { memmap2::MmapOptions::new().len(size_of::<u64>()).map_mut(&file)? };
        let target = File::from(target);
        Ok(Self { is_file: target.metadata()?.is_file(), target, record, takes_sendfile: true })
    }

    /// The offset of the next byte that is wanted.
    pub fn offset(&self) -> u64 {
        *bytemuck::from_bytes(&self.record)
    }

    /// Passes on what is new of the bytes that begin at `offset`. A gap before them is passed over.
    pub fn pass(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // `sendfile` does not lock a file's position, which stdout, stderr and our own messages may share.
        let _turn = self.is_file.then(|| io::stderr().lock());
        *offset_in(&mut self.record) = self.offset().max(offset);
        while let Some(rest @ [_, ..]) = bytes.get((self.offset() - offset) as usize..) {
            match if self.takes_sendfile { self.send(rest) } else { self.write(rest) } {
                Ok(()) | Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => drop(poll(&mut [PollFd::new(&self.target, PollFlags::OUT)], None)),
                Err(Errno::INVAL | Errno::NOSYS) if self.takes_sendfile => self.takes_sendfile = false,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// A pipe takes the source's very pages, so each piece has a source of its own that is never written again.
    fn send(&mut self, bytes: &[u8]) -> Result<(), Errno> {
        let source = memfd_create("spanvm-output", MemfdFlags::CLOEXEC)?;
        let count = rustix::io::pwrite(&source, bytes, self.offset())?;
        sendfile(self.target.as_fd(), source, Some(offset_in(&mut self.record)), count).map(drop)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), Errno> {
        let count = rustix::io::write(&self.target, bytes)?;
        *offset_in(&mut self.record) += count as u64;
        Ok(())
    }
}

fn offset_in(record: &mut MmapMut) -> &mut u64 {
    bytemuck::from_bytes_mut(record)
}
