//! Requests on their way to the disks, and results on their way back.
//!
//! A request stays here until it is done, and the guest sees it complete only after that. So a
//! checkpoint lists every request whose outcome the guest does not know, and doing those again after a
//! rollback is harmless. A request outlives a reset of its device, because the disk may already have it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::window::{Flow, Window};

/// The disk data, written or to be read, beyond which the devices take no more requests, unless their window has grown.
pub const MAX_PENDING_DISK_BYTES: usize = 8 << 20;
const MAX_PENDING_REQUESTS: usize = 1024;

/// Something for a disk to do. It lies inside the disk, in whole sectors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskRequest {
    /// Its number, counted from 0 over all disks. A rollback takes this count back too.
    pub id: u64,
    /// The disk's position in [`Config::disks`](crate::Config::disks).
    pub disk: usize,
    /// What to do.
    pub op: DiskOp,
}

/// What a disk can do. Offsets and lengths are in bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskOp {
    /// Return some bytes.
    Read {
        /// Where they start.
        offset: u64,
        /// How many.
        len: u32,
    },
    /// Replace some bytes.
    Write {
        /// Where they start.
        offset: u64,
        /// Their new content, which the board shares with its checkpoints and with the disks.
        data: Bytes,
    },
    /// Replace some bytes by zeros.
    Zero {
        /// Where they start.
        offset: u64,
        /// How many.
        len: u32,
    },
    /// Make every write that is done durable.
    Flush,
}

impl DiskOp {
    /// Whether the disk is different afterwards.
    pub fn is_change(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Zero { .. })
    }

    fn waits_for_commit(&self) -> bool {
        !matches!(self, Self::Read { .. })
    }

    fn request_bytes(&self) -> usize {
        if let Self::Write { data, .. } = self { data.len() } else { 0 }
    }

    fn result_bytes(&self) -> usize {
        if let Self::Read { len, .. } = self { *len as usize } else { 0 }
    }
}

/// A disk could not do what was asked. The guest sees an I/O error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the disk failed")]
pub struct DiskError;

/// The outcome of a request, which its device has yet to collect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskResult {
    pub id: u64,
    disk: usize,
    pub data: Result<Bytes, DiskError>,
}

impl DiskResult {
    fn bytes(&self) -> usize {
        self.data.as_ref().map_or(0, |data| data.len())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskQueue {
    next_id: u64,
    mark: u64,
    pending: BTreeMap<u64, DiskRequest>,
    results: VecDeque<DiskResult>,
    /// The data in `pending` and `results`, and what pending reads will add.
    bytes: usize,
    pub(super) window: Window,
}

impl DiskQueue {
    pub fn mark(&self) -> u64 {
        self.mark
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        self.pending.len() + self.results.len() < MAX_PENDING_REQUESTS
            && self.bytes + bytes <= self.window.bytes(MAX_PENDING_DISK_BYTES)
    }

    /// Of the requests from this one on. The guest waits for a flush, however much came before it.
    pub fn flow(&self, from_id: u64) -> Flow {
        let uncut = || self.pending.range(from_id..).map(|(_, request)| &request.op);
        match self.window.flow(MAX_PENDING_DISK_BYTES, uncut().map(DiskOp::request_bytes).sum()) {
            Flow::Stream if uncut().any(|op| *op == DiskOp::Flush) => Flow::Due,
            flow => flow,
        }
    }

    pub fn submit(&mut self, disk: usize, op: DiskOp) -> u64 {
        let id = self.next_id;
        self.next_id += 1;
        if op.waits_for_commit() {
            self.mark = self.next_id;
        }
        self.bytes += op.request_bytes() + op.result_bytes();
        self.pending.insert(id, DiskRequest { id, disk, op });
        id
    }

    /// Stops at the first request that must wait, so that one number can say how far a caller has got.
    pub fn released(&self, from_id: u64, mark: u64) -> impl Iterator<Item = &DiskRequest> + use<'_> {
        let requests = self.pending.range(from_id..).map(|(_, request)| request);
        requests.take_while(move |request| request.id < mark || !request.op.waits_for_commit())
    }

    pub fn complete(&mut self, id: u64, data: Result<Vec<u8>, DiskError>) {
        let Some(DiskRequest { disk, op, .. }) = self.pending.remove(&id) else { return };
        let data = data.ok().filter(|data| data.len() == op.result_bytes());
        let result = DiskResult { id, disk, data: data.map(Bytes::from).ok_or(DiskError) };
        self.bytes = self.bytes + result.bytes() - op.request_bytes() - op.result_bytes();
        self.window.handle_passed(op.request_bytes());
        self.results.push_back(result);
    }

    pub fn buffers(&self) -> impl Iterator<Item = &Bytes> {
        let written = self.pending.values().filter_map(|request| match &request.op {
            DiskOp::Write { data, .. } => Some(data),
            _ => None,
        });
        written.chain(self.results.iter().flat_map(|result| &result.data))
    }

    pub fn uncollected(&self) -> usize {
        self.results.len()
    }

    pub fn collect(&mut self, disk: usize) -> Option<DiskResult> {
        let position = self.results.iter().position(|result| result.disk == disk)?;
        let result = self.results.remove(position)?;
        self.bytes -= result.bytes();
        Some(result)
    }
}
