//! Ethernet frames between the guest and its client.
//!
//! A rollback may send a frame twice or lose one that came in. Ethernet may do both, and TCP, which
//! ends in the guest, copes.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The longest frame: the largest IP packet behind a tagged Ethernet header.
pub const MAX_FRAME_BYTES: usize = 65_535 + 18;
const QUEUE_BYTES: usize = 1 << 20;
const QUEUE_FRAMES: usize = 4096;

/// The frames that wait to go one way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FrameQueue {
    popped: u64,
    frames: VecDeque<ByteBuf>,
    bytes: usize,
}

impl FrameQueue {
    pub fn pushed(&self) -> u64 {
        self.popped + self.frames.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Whether one more frame of any length fits.
    pub fn has_room(&self) -> bool {
        self.frames.len() < QUEUE_FRAMES && self.bytes + MAX_FRAME_BYTES <= QUEUE_BYTES
    }

    pub fn push(&mut self, frame: Vec<u8>) {
        self.bytes += frame.len();
        self.frames.push_back(frame.into());
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let frame = self.frames.pop_front()?;
        self.popped += 1;
        self.bytes -= frame.len();
        Some(frame.into_vec())
    }

    /// Pops the frames that were among the first `pushed`.
    pub fn pop_until(&mut self, pushed: u64) -> Vec<Vec<u8>> {
        (self.popped..pushed).map_while(|_| self.pop()).collect()
    }
}
