//! Holding the first output that a client gets against bytes of the last client's file that the journal does not account for.
//!
//! A state folder from a backup is older than the file. That shows when the guest has forgotten the bytes that the folder asks for.
//! Then the stream goes on only if the file is as long as that stream would have made it, and ends with what the guest sends again.

use std::fs::File;

use bytemuck::{Pod, Zeroable};

use super::rule::{PAGE_BYTES, reads_alike};
use crate::host::identity::read_from;

/// A part of the stream that the file should have already.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Extent {
    /// Where it begins in the stream.
    pub offset: u64,
    /// Where it begins in the file.
    pub position: u64,
    pub length: u64,
}

pub(super) struct Replay {
    /// The last client's file, if it is still there.
    pub file: Option<File>,
    /// Its size before this client wrote anything.
    pub size: u64,
    /// Where the last write that is on record ends in it, until the guest has shown how old that record is.
    pub recorded_size: Option<u64>,
    pub was_closed: bool,
    /// Whether the record is a copy, so that all of the file beyond it must be the stream's.
    pub is_in_doubt: bool,
    /// Whether the guest also forgets what no client has had.
    pub is_lossy: bool,
    pub expected: Vec<Extent>,
    /// The next comparison proves nothing if it is shorter.
    pub least_bytes: u64,
}

impl Replay {
    /// Whether the file may have more of the stream than has been compared with it.
    pub fn is_behind(&self) -> bool {
        !self.expected.is_empty() || self.is_in_doubt && self.recorded_size.is_some_and(|it| it < self.size)
    }

    /// The guest sends `bytes` at `offset`, and has forgotten the `missing` ones before them.
    /// Returns how many of them the file has already, or `None` in doubt.
    pub fn count_present(&mut self, missing: u64, offset: u64, bytes: &[u8]) -> Option<usize> {
        if let Some(last) = self.expected.last() {
            (offset <= last.offset + last.length || self.is_lossy).then_some(())?;
            self.recorded_size = None;
        } else if let Some(position) = self.recorded_size.take() {
            match self.size.checked_sub(position + missing) {
                Some(length) if missing > 0 || self.is_in_doubt => {
                    self.expected.push(Extent { offset, position: position + missing, length });
                    self.least_bytes = length.min(PAGE_BYTES);
                }
                None if missing > 0 && !self.is_lossy => return None,
                Some(length @ 1..) if !self.was_closed => {
                    (!reads_alike(&self.read(position, length.min(PAGE_BYTES))?, bytes)).then_some(())?
                }
                _ => {}
            }
        }
        let mut count = 0;
        for extent in &self.expected {
            let (done, rest) = ((offset + count as u64).saturating_sub(extent.offset), &bytes[count..]);
            let length = extent.length.saturating_sub(done).min(rest.len() as u64);
            if length > 0 {
                (self.read(extent.position + done, length)? == rest[..length as usize]).then_some(())?;
                count += length as usize;
            }
        }
        self.expected.retain(|it| it.offset + it.length > offset + count as u64);
        (bytes.is_empty() || count as u64 >= std::mem::take(&mut self.least_bytes)).then_some(count)
    }

    fn read(&self, position: u64, length: u64) -> Option<Vec<u8>> {
        read_from(self.file.as_ref()?, position, length).ok()?
    }
}
