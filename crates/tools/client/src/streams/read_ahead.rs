//! Stdin is read ahead of the command, which may end without wanting it.
//!
//! Whoever else reads it, as a shell's `while read` does, must not miss that part in silence. A file's position is shared with
//! them, so it is moved only when the command has ended, and only past what that has read. For any other source the user is told.

use std::io;

use rustix::fs::{FileType, SeekFrom, fstat, seek, tell};

use crate::say;

/// Where stdin stands, if it is a file that can be read without moving that.
pub(crate) fn position() -> Option<u64> {
    tell(io::stdin()).ok().filter(|_| matches!(kind(), FileType::RegularFile | FileType::BlockDevice))
}

/// Moves a file past the `bytes` that the command has read from `start` on, unless another reader has got further.
pub(crate) fn move_past(start: u64, bytes: u64) {
    if bytes > 0 && position() < Some(start + bytes) {
        let _ = seek(io::stdin(), SeekFrom::Start(start + bytes));
    }
}

/// Tells of `bytes` that cannot be put back. `fate` is what the command has done about them.
pub(crate) fn tell_of_loss(bytes: u64, fate: &str) {
    if bytes > 0 && kind() != FileType::CharacterDevice {
        say(format_args!(
            "{bytes} bytes were taken from stdin, and the command {fate} them: give it </dev/null if they were meant for another"
        ));
    }
}

fn kind() -> FileType {
    fstat(io::stdin()).map_or(FileType::Unknown, |it| FileType::from_raw_mode(it.st_mode))
}
