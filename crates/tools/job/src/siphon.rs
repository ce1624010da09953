//! Taking input from its source, so that neither a kill nor an error can lose any, or pass for its end.
//!
//! Bytes that have been read and not yet written die with the process. From a pipe or a file the kernel can move
//! them in one system call, and then they are always in one place or the other. The file's length says how many
//! have come. A socket gives up only what has been written. Any other source is read once there is room for a piece.
//! A kill can still cost those two a piece, so no later client goes on with them unless the user says so.

use std::fs::{self, File};
use std::os::fd::BorrowedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;
use std::{io, thread};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{
    FallocateFlags, FileType, OFlags, SeekFrom, fallocate, fcntl_getfl, fstat, seek, sendfile, tell,
};
use rustix::io::{Errno, pread, pwrite, read, retry_on_intr};
use rustix::net::{RecvFlags, SocketType, recv, sockopt};
use rustix::pipe::{SpliceFlags, splice};
use rustix::process::getpgrp;
use rustix::termios::tcgetpgrp;

use crate::JobError;
use crate::record::{Kind, Record};

pub(crate) const PIECE_BYTES: usize = 64 << 10;
const FOREGROUND_INTERVAL: Duration = Duration::from_millis(100);

/// Which side of a [`siphon`] has failed. Neither means that the input has ended.
#[derive(Debug)]
pub enum SiphonError {
    /// The source cannot be read.
    Source(JobError),
    /// The file cannot take more, and the source still has it.
    Spool(io::Error),
}

/// A source of which no read can ever succeed. The command is given one like it, and so fails only if it would here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Unreadable {
    Folder,
    WriteOnly,
}

impl Unreadable {
    /// `None` for any other source, whose errors show when it is read.
    pub fn of(source: BorrowedFd) -> Option<Self> {
        if FileType::from_raw_mode(fstat(source).ok()?.st_mode) == FileType::Directory {
            return Some(Self::Folder);
        }
        let is_write_only = fcntl_getfl(source).ok()? & OFlags::RWMODE == OFlags::WRONLY;
        (is_write_only && !is_null(source)).then_some(Self::WriteOnly)
    }

    /// It goes before the record that starts the command.
    pub fn record(self) -> Record<'static> {
        Record { mode: (self == Self::Folder).into(), ..Record::new(Kind::Unreadable) }
    }
}

/// Waits for bytes from `source`, and says how many there were. Zero means that it has ended.
pub fn read_input(source: BorrowedFd, buffer: &mut [u8]) -> Result<usize, JobError> {
    wait_for_turn_at_terminal(source);
    match patiently(source, || read(source, &mut *buffer)) {
        // `nohup` gives no input by opening `/dev/null` for writing.
        Err(Errno::BADF) if is_null(source) => Ok(0),
        outcome => outcome.map_err(|error| JobError::Stdin(error.into())),
    }
}

/// Does the same, but reads a file at its `position`, and does not move it.
pub fn read_input_at(
    source: BorrowedFd,
    position: Option<u64>,
    buffer: &mut [u8],
) -> Result<usize, JobError> {
    let Some(position) = position else { return read_input(source, buffer) };
    patiently(source, || pread(source, &mut *buffer, position)).map_err(|error| JobError::Stdin(error.into()))
}

/// What is typed while this process is in the background is not for it. Reading would stop it, though its command may want no input.
pub fn wait_for_turn_at_terminal(source: BorrowedFd) {
    while tcgetpgrp(source).is_ok() {
        let _ = retry_on_intr(|| poll(&mut [PollFd::new(&source, PollFlags::IN)], None));
        if !tcgetpgrp(source).is_ok_and(|foreground| foreground != getpgrp()) {
            break;
        }
        thread::sleep(FOREGROUND_INTERVAL);
    }
}

/// Waits for bytes from `source`, puts them in `file` at `offset`, and says how many there were. Zero means that the
/// source has ended.
pub fn siphon(source: BorrowedFd, file: &File, offset: u64) -> Result<usize, SiphonError> {
    let from_pipe = || splice(source, None, file, Some(&mut { offset }), PIECE_BYTES, SpliceFlags::empty());
    let from_file =
        || seek(file, SeekFrom::Start(offset)).and_then(|_| sendfile(file, source, None, PIECE_BYTES));
    let moved = match FileType::from_raw_mode(fstat(source).map_err(of_source)?.st_mode) {
        FileType::Fifo => patiently(source, from_pipe),
        FileType::RegularFile | FileType::BlockDevice => patiently(source, from_file),
        FileType::Socket if sockopt::socket_type(source) == Ok(SocketType::STREAM) => {
            return copy_from_socket(source, file, offset);
        }
        _ => return copy(source, file, offset),
    };
    match moved {
        Ok(count) => Ok(count),
        // The kernel cannot move bytes between these two, or the source is not open for reading.
        Err(Errno::INVAL | Errno::NOSYS | Errno::BADF) => copy(source, file, offset),
        Err(error) if is_unreadable(source) => Err(of_source(error)),
        Err(error) => Err(of_spool(error)),
    }
}

fn copy_from_socket(source: BorrowedFd, file: &File, offset: u64) -> Result<usize, SiphonError> {
    let mut buffer = vec![0; PIECE_BYTES];
    let peek = || recv(source, &mut buffer[..], RecvFlags::PEEK).map(|(count, _)| count);
    let count @ 1.. = patiently(source, peek).map_err(of_source)? else { return Ok(0) };
    let count = retry_on_intr(|| pwrite(file, &buffer[..count], offset)).map_err(of_spool)?;
    retry_on_intr(|| recv(source, &mut buffer[..count], RecvFlags::WAITALL)).map_err(of_source)?;
    Ok(count)
}

fn copy(source: BorrowedFd, file: &File, offset: u64) -> Result<usize, SiphonError> {
    match retry_on_intr(|| fallocate(file, FallocateFlags::KEEP_SIZE, offset, PIECE_BYTES as u64)) {
        Ok(()) | Err(Errno::OPNOTSUPP | Errno::NOSYS) => {}
        Err(error) => return Err(of_spool(error)),
    }
    let mut buffer = vec![0; PIECE_BYTES];
    let count = read_input(source, &mut buffer).map_err(SiphonError::Source)?;
    file.write_all_at(&buffer[..count], offset).map_err(SiphonError::Spool)?;
    Ok(count)
}

/// Whether `source` is a file whose next byte cannot be read.
fn is_unreadable(source: BorrowedFd) -> bool {
    tell(source).is_ok_and(|position| pread(source, &mut [0], position).is_err())
}

fn is_null(source: BorrowedFd) -> bool {
    let null = fs::metadata("/dev/null");
    fstat(source).is_ok_and(|source| null.is_ok_and(|null| null.rdev() == source.st_rdev))
}

fn of_source(error: Errno) -> SiphonError {
    SiphonError::Source(JobError::Stdin(error.into()))
}

fn of_spool(error: Errno) -> SiphonError {
    SiphonError::Spool(error.into())
}

fn patiently(source: BorrowedFd, mut take: impl FnMut() -> Result<usize, Errno>) -> Result<usize, Errno> {
    loop {
        match take() {
            Err(Errno::INTR) => {}
            Err(Errno::AGAIN) => drop(poll(&mut [PollFd::new(&source, PollFlags::IN)], None)),
            outcome => return outcome,
        }
    }
}
