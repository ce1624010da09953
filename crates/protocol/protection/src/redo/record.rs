//! What is in a log, and its bytes.
//!
//! A log is numbered *segments*, each a file that is only appended to. A segment is a [`Header`] and then whole batches, but for
//! its tail. Each record has its length, and a checksum of all that its segment has up to there. So a hole or a torn write ends the
//! segment, whatever has reached the disk behind it.
//!
//! Logs outlive releases. A header begins with the number of its segment's [format](FORMAT), and views are JSON, so that they can gain
//! fields. Deltas and checkpoints are as in a share, and may only gain variants. `tests/formats` has a log of each format.
//!
//! This file is part of the wire format: see `make protocol`.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::sync::Arc;

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, NodeId, PageNumber, View, ViewId};

use crate::{Changes, Holding, Message};

/// The format of the segments that this build writes, and the only one that there has been.
pub const FORMAT: u8 = 1;
const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 4;

/// A segment's number in its folder. None is used twice, even by another life of the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId(pub u64);

/// A commit. An epoch's number alone would not do, since a resume takes some commits back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    /// The view in which it committed.
    pub view: ViewId,
    /// The epoch.
    pub epoch: Epoch,
}

/// Where a commit is in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    /// The segment that has its record.
    pub segment: SegmentId,
    /// The commit.
    pub point: Point,
}

/// The start of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// [`FORMAT`]. It stays the first field of the first variant.
    pub format: u8,
    /// Its number.
    pub segment: SegmentId,
    /// The member that wrote it.
    pub node: NodeId,
    /// The view that it begins in.
    #[serde(with = "json")]
    pub view: Arc<View>,
    /// Whether the guest lets its logs lapse.
    pub may_lapse: bool,
    /// The commit that it goes on from, unless it begins a log. Whatever follows that commit in its own segment is void.
    pub follows: Option<Link>,
}

/// A range of one shard's column, as of the commit before its batch. A row that is left out is zero, and has no frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    pub(crate) shard: u32,
    pub(crate) holding: Holding,
    pub(crate) first: usize,
    pub(crate) end: usize,
    /// Each under the number that its row has in the first slab.
    pub(crate) content: Changes,
}

/// The end of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The commit.
    pub point: Point,
    /// The segment with which its replay begins, if it is a restore point.
    pub base: Option<SegmentId>,
    /// The columns that such a replay yields.
    pub columns: BTreeSet<Holding>,
    /// The last durable mark that the node knew of.
    pub mark: Point,
    /// The member whose log may lack it, even if it becomes the mark.
    pub spared: Option<NodeId>,
    /// The segment in which the lap began and how far that has got, unless it ends here. A resume goes on with it, so the log stays short.
    pub(super) lap: Option<(SegmentId, Lap)>,
}

/// How far a lap has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lap {
    /// The columns that it has swept.
    pub columns: BTreeSet<Holding>,
    /// What it has added to the log, besides rows.
    pub bytes: usize,
}

/// One entry of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// A segment begins.
    Header(Header),
    /// A view begins, and the open batch is void.
    View(#[serde(with = "json")] Arc<View>),
    /// Deltas, as a home sent them. The log does not look into them.
    Deltas(PageNumber, Message),
    /// Rows of the sweep.
    Rows(Rows),
    /// A part of the guest that is not memory. Each batch has all that its node keeps.
    State(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The open batch has committed.
    Commit(Commit),
    /// The logs have lapsed, and this commit counts as the mark. It belongs to no batch.
    Lapsed(Point),
}

/// Makes the bytes of one segment.
#[derive(Debug, Default)]
pub struct Encoder(Hasher);

/// Reads one segment.
#[derive(Debug)]
pub struct Decoder<R> {
    bytes: R,
    checksum: Hasher,
    buffer: Vec<u8>,
}

impl SegmentId {
    /// The one after this.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Point {
    /// The commit after this, if its view goes on.
    pub(super) fn next(self) -> Self {
        Self { epoch: self.epoch.next(), ..self }
    }
}

impl Record {
    /// How much of a segment it takes. This reads no delta and no row.
    pub fn bytes(&self) -> usize {
        let body = postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default());
        LENGTH_BYTES + body.expect("a record can be encoded") + CHECKSUM_BYTES
    }
}

impl Encoder {
    /// Appends the segment's next record to a buffer.
    pub fn encode(&mut self, record: &Record, out: &mut Vec<u8>) {
        let start = out.len();
        let length = u32::try_from(record.bytes() - LENGTH_BYTES - CHECKSUM_BYTES);
        out.extend_from_slice(&length.expect("a record is under 4 GiB").to_le_bytes());
        postcard::to_io(record, &mut *out).expect("a record can be encoded");
        self.0.update(&out[start..]);
        out.extend_from_slice(&self.0.clone().finalize().to_le_bytes());
    }
}

impl<R: Read> Decoder<R> {
    /// One that starts at a segment's first byte.
    pub fn new(bytes: R) -> Self {
        Self { bytes, checksum: Hasher::new(), buffer: Vec::new() }
    }

    /// The next record, unless the sound part of the segment has ended.
    ///
    /// A disk that cannot be read, or a sound record of another format, is an error and not an end: what follows may have been synced.
    pub fn read(&mut self) -> io::Result<Option<Record>> {
        self.buffer.clear();
        let Some(&length) = self.fill(LENGTH_BYTES)?.first_chunk() else { return Ok(None) };
        let end = LENGTH_BYTES + u32::from_le_bytes(length) as usize;
        self.fill(end - LENGTH_BYTES + CHECKSUM_BYTES)?;
        let Some((framed, checksum)) = self.buffer.split_at_checked(end) else { return Ok(None) };
        self.checksum.update(framed);
        if checksum != self.checksum.clone().finalize().to_le_bytes() {
            return Ok(None);
        }
        if let [0, format, ..] = framed[LENGTH_BYTES..]
            && format != FORMAT
        {
            let why = format!("it is of format {format}, which takes another release of spanvm");
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
        let record = postcard::from_bytes(&framed[LENGTH_BYTES..]);
        record.map(Some).map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))
    }

    /// Memory is taken as the bytes arrive, never on the word of a length.
    fn fill(&mut self, bytes: usize) -> io::Result<&[u8]> {
        self.bytes.by_ref().take(bytes as u64).read_to_end(&mut self.buffer)?;
        Ok(&self.buffer)
    }
}

/// A field as a string of JSON.
mod json {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&serde_json::to_string(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(from: D) -> Result<T, D::Error> {
        serde_json::from_str(<&str>::deserialize(from)?).map_err(de::Error::custom)
    }
}
