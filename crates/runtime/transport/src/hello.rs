//! The first record in each direction, which says who speaks and what the connection is for.
//!
//! The dialer speaks first. The version comes before all else, in every version.

use serde::{Deserialize, Serialize};
use spanvm_units::{Lane, NodeId};

use crate::ConnectionError;

/// Nodes and clients talk only to their own version of the protocol, whatever their build.
///
/// `make protocol` raises it. Do that when a message changes its meaning. A test asks for it when one changes its form.
pub const VERSION: u32 = include!("../protocol/version");

/// What one side says first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Hello {
    /// A dialer asks only who listens.
    Identify,
    /// A dialer wants a client's stream.
    Client,
    /// A dialer offers the connection for a lane, having `received` so much of it. See `link::Rank`.
    Lane { from: NodeId, to: NodeId, lane: Lane, attempt: u64, received: u64 },
    /// The answer that takes the connection for the lane.
    Resume { received: u64 },
    /// Every other answer.
    Node(NodeId),
}

impl Hello {
    pub fn encode(self, out: &mut Vec<u8>) {
        out.extend(VERSION.to_le_bytes());
        postcard::to_io(&self, out).expect("a vector takes everything");
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, ConnectionError> {
        let junk = ConnectionError::Junk("a malformed hello");
        let Some((&version, rest)) = bytes.split_first_chunk() else { return Err(junk) };
        match u32::from_le_bytes(version) {
            VERSION => postcard::from_bytes(rest).map_err(|_| junk),
            theirs => Err(ConnectionError::WrongVersion { ours: VERSION, theirs }),
        }
    }
}
