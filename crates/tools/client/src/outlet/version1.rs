//! Reading the ledger that format version 1 kept in place of the journal.
//!
//! It names the places of the writes that were not synced, but has none of their bytes. So it stays, and counts for more than
//! the journal, until the guest has sent those bytes again and the file has been found to have them.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io};

use bytemuck::{Pod, Zeroable};
use spanvm_job::if_present;

use super::journal::{LastWrite, Mark};
use super::replay::Extent;
use super::rule::Stage;
use crate::host::files::{beside, sync_folder_of};
use crate::host::identity::FileId;

const ENDING: &str = ".ledger";

/// The start of the ledger. The file's path follows it, and then a zero.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Sector {
    file: FileId,
    failed_size: u64,
    count: u32,
    stamp: u32,
    extents: [Extent; 19],
    unused: [u64; 3],
}

/// The place up to which the stream was synced, and the writes after it.
pub(super) fn load(record: &Path) -> io::Result<Option<(LastWrite, Vec<Extent>)>> {
    let bytes = if_present(fs::read(beside(record, ENDING)))?.unwrap_or_default();
    // One that is not whole was being made, and so no write has followed it.
    let Some((sector, rest)) = bytes.split_at_checked(size_of::<Sector>()) else { return Ok(None) };
    let Sector { file, failed_size, count, extents, .. } = bytemuck::pod_read_unaligned(sector);
    let is_sound = |all: &&[Extent]| all.iter().all(|it| (it.offset | it.position | it.length) < 1 << 62);
    let extents = extents.get(..count as usize).filter(is_sound).ok_or(io::ErrorKind::InvalidData)?;
    let Some(first) = extents.first() else { return Ok(None) };
    let (stage, unsynced) = match (failed_size, first.length) {
        (_, 0) => (Stage::Closed, Vec::new()),
        (0, _) => (Stage::Begun, extents.to_vec()),
        _ => (Stage::Failed, Vec::new()),
    };
    let mark = Mark { stage, ..Mark::new(file, first.offset, first.position) };
    let path = OsStr::from_bytes(rest.split(|&byte| byte == 0).next().unwrap_or_default()).into();
    Ok(Some((LastWrite { mark, path, bytes: Vec::new() }, unsynced)))
}

pub(super) fn remove(record: &Path) -> io::Result<()> {
    if_present(fs::remove_file(beside(record, ENDING)))?.map_or(Ok(()), |()| sync_folder_of(record))
}
