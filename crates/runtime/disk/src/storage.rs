//! What replication needs from a node's own disk, and the facts that it keeps there for recovery.

use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spanvm_protection::redo::Point;
use spanvm_units::{MIN_COPIES, NodeId, Replica, View, ViewId};

use crate::sparse::{BLOCK_BYTES, is_zero};
use crate::{Catalog, RunId, Stamp};

/// A shorter run of zeros is written like other data, since a hole costs the host's file system more than it saves.
const LEAST_HOLE_BYTES: usize = 32 << 10;

/// The part of a view that says who keeps the disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewRecord {
    /// The view.
    pub id: ViewId,
    /// The node with the devices.
    pub primary: NodeId,
    /// The nodes that keep the disks, at first with the primary among them. Within a view they only grow fewer.
    pub replicas: Vec<Replica>,
    /// Every member. Each keeps this record, so that it can expose a stale copy.
    pub members: Vec<NodeId>,
    /// Whether the guest runs with protection, and so needs two copies of each write.
    #[serde(default)]
    pub protect: bool,
}

impl ViewRecord {
    pub(crate) fn follows_loss(&self, before: &Self) -> bool {
        before.members.iter().any(|member| !self.members.contains(member))
    }

    /// A node's place among the replicas.
    pub fn replica(&self, node: NodeId) -> Option<Replica> {
        self.replicas.iter().copied().find(|replica| replica.node == node)
    }

    /// Of two records, the later is the greater by this.
    pub fn recency(&self) -> impl Ord + use<> {
        (self.id, Reverse(self.replicas.len()))
    }

    /// Whether enough copies are sealed for a write to complete.
    pub(crate) fn has_enough_copies(&self) -> bool {
        !self.protect || self.replicas.iter().filter(|replica| replica.seeded).count() >= MIN_COPIES
    }
}

impl From<&View> for ViewRecord {
    fn from(view: &View) -> Self {
        let members = view.members.iter().map(|member| member.id).collect();
        Self {
            id: view.id,
            primary: view.devices,
            replicas: view.replicas.clone(),
            members,
            protect: view.shape.protect,
        }
    }
}

/// Says that a copy is complete, and whose it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The node that keeps the copy up to date.
    pub node: NodeId,
    /// The view in which it was filled, or zero if it was imported before boot.
    pub born: ViewId,
    /// What it holds.
    pub catalog: Catalog,
}

/// Some consecutive bytes of one of the disks, by their place alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The disk's position in the catalog.
    pub disk: usize,
    /// Where they start.
    pub offset: u64,
    /// How many there are.
    pub bytes: u64,
}

impl Span {
    pub(crate) fn overlaps(self, other: Self) -> bool {
        let end = |span: Self| span.offset.saturating_add(span.bytes);
        self.disk == other.disk && self.offset < end(other) && other.offset < end(self)
    }
}

/// What one of the guest's requests does to a disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    /// It writes some bytes.
    Write {
        /// The disk's position in the catalog.
        disk: usize,
        /// Where they start.
        offset: u64,
        /// The bytes, which the board shares.
        data: Bytes,
    },
    /// It writes zeros.
    Zero(Span),
}

impl Edit {
    /// Adds the edits that make a write. Its long runs of zeros become holes, which neither travel nor take room.
    pub(crate) fn add_write(edits: &mut Vec<Self>, disk: usize, offset: u64, data: &Bytes) {
        let write = |range: Range<usize>| {
            (!range.is_empty()).then(|| Self::Write {
                disk,
                offset: offset + range.start as u64,
                data: data.slice(range),
            })
        };
        let (mut done, mut at) =
            (0, data.len().min((offset.next_multiple_of(BLOCK_BYTES) - offset) as usize));
        let blocks = data[at..].as_chunks::<{ BLOCK_BYTES as usize }>().0;
        for run in blocks.chunk_by(|a, b| is_zero(a) == is_zero(b)).map(<[_]>::as_flattened) {
            if run.len() >= LEAST_HOLE_BYTES && is_zero(&run[..BLOCK_BYTES as usize]) {
                edits.extend(write(done..at));
                edits.push(Self::Zero(Span { disk, offset: offset + at as u64, bytes: run.len() as u64 }));
                done = at + run.len();
            }
            at += run.len();
        }
        edits.extend(write(done..data.len()));
    }

    pub(crate) fn span(&self) -> Span {
        match *self {
            Self::Write { disk, offset, ref data } => Span { disk, offset, bytes: data.len() as u64 },
            Self::Zero(span) => span,
        }
    }
}

/// What a [`Storage`] puts in an error when blocks do not match their checksums. Writing them whole mends them.
#[derive(Debug, thiserror::Error)]
#[error("{}: {} bytes at offset {} do not match their checksums", file.display(), span.bytes, span.offset)]
pub struct Damage {
    /// Where they are kept.
    pub file: PathBuf,
    /// The blocks, which are at most a chunk.
    pub span: Span,
}

impl Damage {
    /// The damaged blocks, if an error is about any.
    pub(crate) fn span_of(error: &io::Error) -> Option<Span> {
        Some(error.get_ref()?.downcast_ref::<Self>()?.span)
    }
}

impl From<Damage> for io::Error {
    fn from(damage: Damage) -> Self {
        Self::new(io::ErrorKind::InvalidData, damage)
    }
}

/// A node's own disk, with at most one copy open. Ranges have been checked against the catalog.
pub trait Storage {
    /// Durably replaces this node's record of the last view that it entered.
    fn record_view(&mut self, run: RunId, record: &ViewRecord) -> io::Result<()>;

    /// What the open copy holds.
    fn catalog(&self) -> Option<&Catalog>;
    /// Opens a new copy, all zeros, if there is room for `used_bytes` in it. The run's other copies go first.
    fn begin_copy(&mut self, seal: Seal, used_bytes: u64) -> io::Result<()>;
    /// Durably seals the open copy, which has been synced.
    fn seal_copy(&mut self) -> io::Result<()>;
    /// Durably puts back any file of the open, sealed copy that has been removed or replaced from outside, and a damaged seal.
    fn restore_copy(&mut self) -> io::Result<()>;
    /// Whether that has found such a file, and has not put it back.
    fn lacks_files(&self) -> bool {
        false
    }
    /// Takes the seal from the open copy, which no view counts on any more, unless a snapshot does.
    fn unseal_copy(&mut self);
    /// Removes the open copy, which is incomplete.
    fn abandon_copy(&mut self);
    /// Removes the run's copies, which no view counts on any more, unless a snapshot does.
    fn free_copies(&mut self, run: RunId);

    /// Reads from the open copy what was written there, or fails.
    fn read(&mut self, disk: usize, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Goes before these edits and a sync, so that a loss of power among them leaves no block that seems damaged.
    fn announce(&mut self, edits: &[Edit]) -> io::Result<()>;
    /// Writes to the open copy.
    fn write(&mut self, disk: usize, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Writes what damaged blocks of the open copy held before. That changes no disk, so a snapshot stays good.
    fn mend(&mut self, disk: usize, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write(disk, offset, data)
    }
    /// Writes zeros to the open copy.
    fn zero(&mut self, disk: usize, offset: u64, bytes: u64) -> io::Result<()>;
    /// The next change rests on this durable mark, which must reach the disk before any of its data. Only a folder beside a redo log needs it.
    fn note_mark(&mut self, _: Point) {}

    /// Makes every write so far survive a loss of power, and after them the stamp.
    /// If it fails for lack of room, no write is lost, and it may be called again. After any other failure some may be.
    fn sync(&mut self, stamp: Stamp) -> io::Result<()>;

    /// Skips holes: an offset, at or after `from`, before which there are only zeros. `None` if all the rest is.
    fn next_data(&mut self, disk: usize, from: u64) -> io::Result<Option<u64>>;
    /// How much room the open copy takes.
    fn used_bytes(&mut self) -> io::Result<u64>;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_keeps_its_bytes_and_its_long_runs_of_zeros_become_holes() {
        const BLOCK: usize = BLOCK_BYTES as usize;
        let (zeros, ones) = (|blocks| vec![0; blocks * BLOCK], |blocks| vec![1; blocks * BLOCK]);
        let data = Bytes::from([zeros(9), ones(1), zeros(7), ones(2), zeros(20), vec![2; 512]].concat());
        for (offset, hole_blocks) in [(0, vec![9, 20]), (512, vec![8, 19])] {
            let (mut edits, mut made, mut holes) = (Vec::new(), Vec::new(), Vec::new());
            Edit::add_write(&mut edits, 0, offset, &data);
            for edit in edits {
                assert_eq!(edit.span().offset, offset + made.len() as u64);
                match edit {
                    Edit::Write { data, .. } => made.extend(data),
                    Edit::Zero(span) => {
                        made.resize(made.len() + span.bytes as usize, 0);
                        holes.push(span.bytes / BLOCK_BYTES);
                    }
                }
            }
            assert!(made == data);
            assert_eq!(holes, hole_blocks);
        }
    }
}
