//! Byte pipes between the guest and its client.
//!
//! Each byte has an offset, counted from the guest's boot. After a failover both ends repeat
//! themselves, and the offsets make each byte count once.

use bytes::{Buf, BytesMut};
use serde::{Deserialize, Serialize};

/// The most that one direction of one stream holds.
pub const STREAM_BUFFER_BYTES: usize = 1 << 20;

/// One of the byte pipes. Only those that exist can be named, even by a peer's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StreamId {
    /// The UART and the SBI console.
    Console,
    /// Port 1 of the virtio console, `spanvm.job`.
    Job,
    /// Port 2, `spanvm.stdio`.
    Stdio,
    /// Port 3, `spanvm.stderr`.
    Stderr,
}

impl StreamId {
    /// How many streams there are.
    pub const COUNT: usize = 4;
    /// Every stream, in the order of their numbers.
    pub const ALL: [Self; Self::COUNT] = [Self::Console, Self::Job, Self::Stdio, Self::Stderr];

    /// The stream's number, which is its position in a [`Mark`](crate::Mark).
    pub const fn index(self) -> usize {
        self as usize
    }
}

/// A run of a stream's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Output<'a> {
    /// The offset of the first byte. It is beyond the one asked for if the bytes between are gone.
    pub offset: u64,
    /// The bytes.
    pub bytes: &'a [u8],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stream {
    pub input: Pipe,
    pub output: Pipe,
}

/// One direction of a stream: the bytes that were put in and not yet taken out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pipe {
    start: u64,
    bytes: BytesMut,
}

impl Pipe {
    pub fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn room(&self) -> usize {
        STREAM_BUFFER_BYTES - self.bytes.len()
    }

    pub fn push(&mut self, bytes: &[u8]) {
        assert!(bytes.len() <= self.room(), "a stream overflowed");
        self.bytes.extend_from_slice(bytes);
    }

    /// Takes what is new and fits of bytes that begin at `offset`, and nothing that would leave a gap.
    pub fn push_at(&mut self, offset: u64, bytes: &[u8]) {
        let new = self.end().checked_sub(offset).and_then(|known| bytes.get(known as usize..));
        let new = new.unwrap_or_default();
        self.push(&new[..new.len().min(self.room())]);
    }

    pub fn pop(&mut self) -> Option<u8> {
        let byte = *self.bytes.first()?;
        self.discard(1);
        Some(byte)
    }

    pub fn discard(&mut self, len: usize) {
        self.bytes.advance(len);
        self.start += len as u64;
    }

    pub fn discard_before(&mut self, offset: u64) {
        self.discard(self.position(offset));
    }

    /// The bytes held between two offsets. What was dropped after `until` stays a secret too.
    pub fn between(&self, from: u64, until: u64) -> Output<'_> {
        let (first, last) = (self.position(from), self.position(until));
        let offset = from.max(self.start.min(until));
        Output { offset, bytes: self.bytes.get(first..last).unwrap_or_default() }
    }

    fn position(&self, offset: u64) -> usize {
        (offset.clamp(self.start, self.end()) - self.start) as usize
    }
}
