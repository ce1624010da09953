//! Moving input into a file, so that a kill cannot lose what was on its way.
//!
//! Bytes that have been read and not yet written die with the process. From a pipe or a file the kernel can move
//! them in one system call, and then they are always in one place or the other. The file's length says how many
//! have come. Any other source is read and then written.

use std::fs::File;
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{SeekFrom, seek, sendfile};
use rustix::io::{Errno, read};
use rustix::pipe::{SpliceFlags, splice};

const PIECE_BYTES: usize = 64 << 10;

/// Waits for bytes from `source`, puts them in `file` at `offset`, and says how many there were.
///
/// Zero means that the source has ended or failed. An error is the file's.
pub fn siphon(source: BorrowedFd, file: &File, offset: u64) -> io::Result<usize> {
    let from_pipe = || splice(source, None, file, Some(&mut { offset }), PIECE_BYTES, SpliceFlags::empty());
    let from_file =
        || seek(file, SeekFrom::Start(offset)).and_then(|_| sendfile(file, source, None, PIECE_BYTES));
    if let Ok(count) = patiently(source, from_pipe).or_else(|_| patiently(source, from_file)) {
        return Ok(count);
    }
    let mut buffer = vec![0; PIECE_BYTES];
    let count = patiently(source, || read(source, &mut buffer[..])).unwrap_or(0);
    file.write_all_at(&buffer[..count], offset).map(|()| count)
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
