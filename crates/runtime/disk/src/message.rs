//! What the primary and the replicas say to each other, on the bulk lane.
//!
//! The lane is ordered and reliable, and a replica answers each order in turn, so nothing needs a number.

use std::io;

use serde::{Deserialize, Serialize};
use spanvm_protection::redo::Point;
use spanvm_units::{Replica, ViewId};

use crate::layout::lacks_room;
use crate::{Catalog, CopySize, Damage, Edit, Error, Extent, RunId, Span, Stamp};

/// One message between two nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) view: ViewId,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// To a replica, which answers.
    Order(Order),
    /// To the primary: how the oldest unanswered order went.
    Answer(Outcome),
    /// To every member: record this view as one of this run's, with the replicas that it has now.
    Witness { run: RunId, replicas: Vec<Replica>, size: CopySize },
    /// To the primary: these blocks of my copy are damaged.
    Damaged(Span),
    /// To the primary: my copy cannot be read, and not for damage that a write would mend.
    Unreadable(String),
    /// To a replica: these blocks of the primary's copy are damaged, or it has no copy.
    Fetch(Span),
    /// To the primary: the reply to that.
    Fetched(Result<serde_bytes::ByteBuf, String>),
}

pub(crate) type Outcome = Result<(), Failure>;

/// Why an order was not carried out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub why: String,
    /// Whether the disk or the quota is full, so that the order may succeed once room is made.
    pub lacks_room: bool,
    /// The damaged blocks that were in its way, so that it may succeed once they are mended.
    pub damage: Option<Span>,
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self { why: error.to_string(), lacks_room: lacks_room(&error), damage: Damage::span_of(&error) }
    }
}

/// Something for a replica to do to its copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    /// A group of the guest's requests. A sealed copy answers only once they are durable.
    Change {
        edits: Vec<Edit>,
        stamp: Stamp,
        /// The durable mark that has released them, if the guest keeps redo logs.
        mark: Point,
    },
    /// Blocks that fill a copy, or mend it.
    Write {
        disk: usize,
        extents: Vec<Extent>,
    },
    Sync(Stamp),
    Begin {
        catalog: Catalog,
        used_bytes: u64,
    },
    Seal(Stamp),
}

impl Order {
    /// About how much room a change takes while it waits.
    pub fn queued_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 512;
        let Self::Change { edits, .. } = self else { return OVERHEAD_BYTES };
        let bytes = |edit: &Edit| if let Edit::Write { data, .. } = edit { data.len() } else { 0 };
        OVERHEAD_BYTES + edits.iter().map(bytes).sum::<usize>()
    }

    /// Whether the guest changes any byte of a span by it.
    pub fn touches(&self, span: Span) -> bool {
        matches!(self, Self::Change { edits, .. } if edits.iter().any(|edit| span.overlaps(edit.span())))
    }
}

impl Message {
    /// Whether one of the guest's requests may wait for it.
    pub(crate) fn may_hold_guest_up(&self) -> bool {
        matches!(
            self.body,
            Body::Order(Order::Change { .. }) | Body::Answer(_) | Body::Fetch(_) | Body::Fetched(_)
        )
    }

    /// The bytes to send.
    pub fn encode(&self) -> Vec<u8> {
        let room = if let Body::Order(order) = &self.body { order.queued_bytes() * 9 / 8 } else { 0 };
        postcard::to_io(self, Vec::with_capacity(room)).expect("a message is plain data")
    }

    /// Parses a peer's bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        postcard::from_bytes(bytes).map_err(|_| Error::Malformed)
    }
}
