//! Stdin is read ahead of the command, which may end without wanting it.
//!
//! Whoever reads it next, as a shell's `while read` does, must not miss that part in silence. A file is put back to where the
//! command stopped. Any other source cannot be, so the user is told.

use std::io;

use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{FileType, SeekFrom, fstat, seek};

use crate::say;

static POSITION: Mutex<()> = Mutex::new(());

/// To be held while stdin is read and the bytes are counted. It is `None` unless that is a file, since no other read is sure to end.
pub(crate) fn hold_position() -> Option<MutexGuard<'static, ()>> {
    matches!(kind(), FileType::RegularFile | FileType::BlockDevice).then(|| POSITION.lock())
}

/// Gives back the last bytes that were taken, once `unread` has counted them. No more of a file is read after this.
pub(crate) fn give_back(unread: impl FnOnce() -> u64) {
    let is_file = hold_position().map(std::mem::forget).is_some();
    let bytes = unread();
    let is_back = is_file && seek(io::stdin(), SeekFrom::Current(-(bytes as i64))).is_ok();
    if bytes > 0 && !is_back && kind() != FileType::CharacterDevice {
        say(format_args!(
            "{bytes} bytes were taken from stdin, and the command never read them: give it </dev/null if they were meant for another"
        ));
    }
}

fn kind() -> FileType {
    fstat(io::stdin()).map_or(FileType::Unknown, |it| FileType::from_raw_mode(it.st_mode))
}
