//! A copy of the write to a file that is under way, by which the next client learns how far a kill let it get.
//!
//! The file's size cannot tell, since other writers may have come before or after. The copy is not synced, so it serves only in
//! the boot that made it.

use std::fs::{self, File};
use std::io::IoSlice;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::io::pwritev;

use super::file::open_again;
use super::ledger::{Extent, Ledger};
use super::ordering::{PAGE_BYTES, may_have_failed, mount_of, orders_data};

/// The copy's file has the write's offset in the stream, a byte that says whether its place is reserved, and then its bytes.
/// It is empty once its client is done with it.
pub(super) struct LastWrite(Option<File>);

impl LastWrite {
    /// The output matters more than its copy, so a folder that has no room for that is no error.
    pub fn create(place: &Path) -> Self {
        Self(File::options().write(true).create(true).truncate(true).mode(0o600).open(place).ok())
    }

    pub fn keep(&mut self, offset: u64, is_reserved: bool, bytes: &[u8]) {
        let Some(copy) = &self.0 else { return };
        let header = [&offset.to_le_bytes()[..], &[is_reserved.into()]].concat();
        if pwritev(copy, &[IoSlice::new(&header), IoSlice::new(bytes)], 0) != Ok(header.len() + bytes.len()) {
            *self = Self(None);
        }
    }
}

impl Drop for LastWrite {
    fn drop(&mut self) {
        let _ = self.0.as_ref().map(|copy| copy.set_len(0));
    }
}

/// If a client was killed before it had `recorded` all of its last write, returns the offset up to which that was made.
/// If another writer has taken the rest of its place, the ledger gives that up. If one has left the rest as a hole, this fills it.
pub(super) fn settle(place: &Path, ledger: &mut Ledger, recorded: u64) -> Option<u64> {
    let last = Some(ledger.last()).filter(|it| (it.offset..it.end()).contains(&recorded))?;
    let (copy, file) = (fs::read(place).ok()?, open_again(ledger).ok()??);
    let (&is_reserved, bytes) = copy.strip_prefix(&last.offset.to_le_bytes())?.split_first()?;
    let mut found = vec![0; last.length as usize];
    let count = file.read_at(&mut found, last.position).ok()?;
    let same = found[..count].iter().zip(bytes).take_while(|(found, byte)| found == byte).count() as u64;
    // A kill stops a write only at the end of a page. What looks like more of it is another writer's line that begins alike.
    let excess = if same == last.length { 0 } else { (last.position + same) % PAGE_BYTES };
    let length = same.saturating_sub(excess).max(recorded - last.offset);
    let is_taken = found[length as usize..].iter().any(|&byte| byte != 0);
    if is_reserved == 1 && count == found.len() && !is_taken {
        let rest = bytes.get(length as usize..count)?;
        let own = File::options().write(true).open(format!("/proc/self/fd/{}", file.as_raw_fd()));
        let filled = own.and_then(|own| own.write_at(rest, last.position + length)).unwrap_or(0);
        return Some(last.offset + length + filled as u64);
    }
    // Strange bytes may also be old blocks, after a loss of the disk's power or a failed write-back.
    let is_unharmed =
        mount_of(&file).map_or_else(|| orders_data(&file).unwrap_or(false), |id| id == ledger.mount.id);
    let is_sound = is_unharmed && !may_have_failed(&file, true).unwrap_or(true);
    if is_sound && is_taken {
        ledger.enter(Extent { length, ..last });
    }
    Some(last.offset + length)
}
