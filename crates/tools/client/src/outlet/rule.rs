//! Whether a file's tail proves where the output stopped. This does no I/O.

use serde::{Deserialize, Serialize};

/// A write makes a file longer in steps, each of which ends with a page or with the write.
pub const PAGE_BYTES: u64 = 4096;

/// How far a client is known to have got with its last write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// All of the write may have been made, or some, or none.
    Begun,
    /// All of it is on the disk.
    Synced,
    /// Its sync failed, so the file may show bytes that the disk does not have.
    Failed,
    /// It is on the disk, and the client ended without beginning another.
    Closed,
    /// The record has turned out to be older than the file.
    Outdated,
}

/// How many bytes of `write` the file is proven to have, or `None` in doubt.
///
/// The write was to begin at `position`. `tail` is what the file has from there on, at least as far as the write would reach.
/// There is no tail if the file is gone, or ends before `position`.
pub fn proven_bytes(stage: Stage, position: u64, write: &[u8], tail: Option<&[u8]>) -> Option<usize> {
    let first_step = write.len().min((PAGE_BYTES - position % PAGE_BYTES) as usize);
    match (stage, tail) {
        (Stage::Closed, _) => Some(write.len()),
        (Stage::Begun | Stage::Synced, Some(tail)) if tail.starts_with(write) => Some(write.len()),
        (Stage::Begun | Stage::Failed, Some([])) => Some(0),
        // No step of the write ends so soon, so the tail is another writer's line, if it looks like nothing else.
        (Stage::Begun, Some(tail)) if tail.len() < first_step => {
            (!reads_alike(tail, write) && !tail.contains(&0)).then_some(0)
        }
        (Stage::Begun, Some(tail)) if write.starts_with(tail) => Some(tail.len()),
        _ => None,
    }
}

/// Whether bytes that no record accounts for may be the stream's `next` ones: they agree for a line, or until either ends.
pub fn reads_alike(unrecorded: &[u8], next: &[u8]) -> bool {
    let line = next.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
    let count = line.len().min(unrecorded.len());
    count > 0 && line[..count] == unrecorded[..count]
}
