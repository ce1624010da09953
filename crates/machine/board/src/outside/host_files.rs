//! The guest's questions about the host's files, and the client's answers.
//!
//! A request stays here until it is answered, so a checkpoint lists all that the guest waits for, and any client can be
//! asked again. Nothing on the host is ever changed, so a request leaves without waiting for a commit, as a disk read does.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The longest request, which has room for any name. A longer one can only be a write.
pub const MAX_FS_REQUEST_BYTES: usize = 8 << 10;
/// The longest reply: a megabyte of a file, and its header.
pub const MAX_FS_REPLY_BYTES: usize = (1 << 20) + 4096;
/// The requests and the room for their replies, beyond which the device takes no more.
pub const MAX_FS_PENDING_BYTES: usize = 8 << 20;
/// The most requests that wait for their replies at once.
pub const MAX_FS_PENDING_REQUESTS: usize = 256;

/// One FUSE request of the guest's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FsRequest {
    /// Its number, counted from 0. A rollback takes this count back too.
    pub id: u64,
    /// The request as the guest wrote it, cut off at [`MAX_FS_REQUEST_BYTES`].
    pub bytes: Bytes,
    /// How long its reply may be, which is at most [`MAX_FS_REPLY_BYTES`].
    pub reply_room: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FsQueue {
    next_id: u64,
    pending: BTreeMap<u64, FsRequest>,
    replies: VecDeque<(u64, Bytes)>,
}

impl FsQueue {
    pub fn submitted(&self) -> u64 {
        self.next_id
    }

    /// Whether one more request of any length fits.
    pub fn has_room(&self) -> bool {
        let pending = self.pending.values().map(|request| request.bytes.len() + request.reply_room as usize);
        let bytes: usize = pending.chain(self.replies.iter().map(|(_, reply)| reply.len())).sum();
        self.pending.len() + self.replies.len() < MAX_FS_PENDING_REQUESTS
            && bytes + MAX_FS_REQUEST_BYTES + MAX_FS_REPLY_BYTES <= MAX_FS_PENDING_BYTES
    }

    pub fn submit(&mut self, bytes: Vec<u8>, writable_bytes: u64) -> u64 {
        let (id, reply_room) = (self.next_id, writable_bytes.min(MAX_FS_REPLY_BYTES as u64) as u32);
        self.next_id += 1;
        self.pending.insert(id, FsRequest { id, bytes: bytes.into(), reply_room });
        id
    }

    pub fn pending(&self, from_id: u64) -> impl Iterator<Item = &FsRequest> {
        self.pending.range(from_id..).map(|(_, request)| request)
    }

    pub fn complete(&mut self, id: u64, mut reply: Vec<u8>) {
        if let Some(request) = self.pending.remove(&id) {
            reply.truncate(request.reply_room as usize);
            self.replies.push_back((id, reply.into()));
        }
    }

    pub fn buffers(&self) -> impl Iterator<Item = &Bytes> {
        self.replies.iter().map(|(_, reply)| reply)
    }

    pub fn collect(&mut self) -> Option<(u64, Bytes)> {
        self.replies.pop_front()
    }

    /// Numbers are not used again, so a late reply finds no request.
    pub fn abandon(&mut self) {
        *self = Self { next_id: self.next_id, ..Self::default() };
    }
}
