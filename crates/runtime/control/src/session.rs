//! A session: the guest's streams and packets, between its client and the node with the devices.
//!
//! A session lasts for one view at most, and nothing depends on how it ends. Every byte carries its offset
//! from the guest's boot. The board keeps output until the client acknowledges it, the client keeps input until
//! a commit covers it, and each skips what it has had. So each byte counts once, however often they start over.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_board::{FsRequest, Halt, StreamId};

use crate::GuestStatus;

/// The longest that a healthy node lets a session be silent.
pub const HEARTBEAT: Duration = Duration::from_millis(200);
/// How far a stream's input may run ahead of what the board has accepted.
pub const INPUT_WINDOW_BYTES: u64 = 1 << 20;

/// An offset in each stream.
pub type Offsets = [u64; StreamId::COUNT];

/// How far the guest's input has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputProgress {
    /// What the board has taken in. A rollback may take this back as far as `committed`.
    pub accepted: Offsets,
    /// What will never be asked for again.
    pub committed: Offsets,
}

/// From the client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Upstream {
    /// A stream's next bytes. A session's first are at the first offset that it said was accepted.
    Input {
        stream: StreamId,
        offset: u64,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// Output before these offsets has had its effect, and may be forgotten.
    Acknowledge(Offsets),
    /// An Ethernet frame for the guest.
    Frame(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The reply to a [`Downstream::FsRequest`] of this same session.
    FsReply {
        id: u64,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
}

/// From the node. Output, frames and the halt are sent only once they are released.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Downstream {
    /// Sent as soon as the streams are this client's, and again whenever it changes. Until then, the client says nothing.
    Progress(InputProgress),
    /// A stream's next bytes. If they begin beyond the offset that was wanted, the guest has forgotten the rest.
    Output {
        stream: StreamId,
        offset: u64,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// An Ethernet frame from the guest.
    Frame(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The heartbeat.
    Status(Box<GuestStatus>),
    /// The guest has halted, and all its output has been sent.
    Halted(Halt),
    /// A question about the host's files. Each session is asked all that have no reply yet.
    FsRequest(FsRequest),
    /// The streams are another client's. The session ends.
    Displaced,
}
