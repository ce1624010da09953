//! Byte pipes between the guest and its client.
//!
//! Each byte has an offset, counted from the guest's boot. After a failover both ends repeat
//! themselves, and the offsets make each byte count once.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use super::window::Window;

/// The most that one direction of one stream holds, unless its window has grown.
pub const STREAM_BUFFER_BYTES: usize = 1 << 20;

/// A checkpoint copies a shorter tail, which bounds the number of runs.
const LEAST_RUN_BYTES: usize = 64 << 10;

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
    /// The bytes. More may follow them, in another run.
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
    /// The older bytes. A checkpoint shares these, and copies only `tail`.
    runs: VecDeque<Bytes>,
    tail: BytesMut,
    pub(super) window: Window,
}

impl Pipe {
    pub fn end(&self) -> u64 {
        self.start + self.len() as u64
    }

    pub fn len(&self) -> usize {
        self.runs().map(<[u8]>::len).sum()
    }

    /// The oldest of the bytes.
    pub fn bytes(&self) -> &[u8] {
        self.runs.front().map_or(&self.tail, |run| run)
    }

    pub fn is_empty(&self) -> bool {
        self.bytes().is_empty()
    }

    pub fn room(&self) -> usize {
        self.window.bytes(STREAM_BUFFER_BYTES).saturating_sub(self.len())
    }

    pub fn push(&mut self, bytes: &[u8]) {
        assert!(bytes.len() <= self.room(), "a stream overflowed");
        if self.tail.len() + bytes.len() > STREAM_BUFFER_BYTES && !self.tail.is_empty() {
            let full = std::mem::replace(&mut self.tail, BytesMut::with_capacity(STREAM_BUFFER_BYTES));
            self.runs.push_back(full.freeze());
        }
        self.tail.extend_from_slice(bytes);
    }

    /// Makes a run of the tail, unless that is short.
    pub fn freeze(&mut self) {
        if self.tail.len() >= LEAST_RUN_BYTES {
            self.runs.push_back(self.tail.split().freeze());
        }
    }

    pub fn frozen_runs(&self) -> impl Iterator<Item = &Bytes> {
        self.runs.iter()
    }

    /// Takes what is new and fits of bytes that begin at `offset`, and nothing that would leave a gap.
    pub fn push_at(&mut self, offset: u64, bytes: &[u8]) {
        let new = self.end().checked_sub(offset).and_then(|known| bytes.get(known as usize..));
        let new = new.unwrap_or_default();
        self.push(&new[..new.len().min(self.room())]);
    }

    pub fn pop(&mut self) -> Option<u8> {
        let byte = *self.bytes().first()?;
        self.discard(1);
        Some(byte)
    }

    pub fn discard(&mut self, mut len: usize) {
        self.start += len as u64;
        while let Some(run) = self.runs.pop_front_if(|run| run.len() <= len) {
            len -= run.len();
        }
        match self.runs.front_mut() {
            Some(run) => run.advance(len),
            // An input of gigabytes comes once, and its room should not stay.
            None if len == self.tail.len() => self.tail = BytesMut::new(),
            None => self.tail.advance(len),
        }
    }

    /// The bytes before an offset have been taken.
    pub fn discard_before(&mut self, offset: u64) {
        self.window.handle_passed(self.position(offset));
        self.discard(self.position(offset));
    }

    /// The first run of the bytes held between two offsets. What was dropped after `until` stays a secret too.
    pub fn between(&self, from: u64, until: u64) -> Output<'_> {
        let (mut first, mut last) = (self.position(from), self.position(until));
        let offset = from.max(self.start.min(until));
        for run in self.runs() {
            if first < run.len() {
                return Output { offset, bytes: run.get(first..last.min(run.len())).unwrap_or_default() };
            }
            (first, last) = (first - run.len(), last.saturating_sub(run.len()));
        }
        Output { offset, bytes: &[] }
    }

    /// How many of the bytes lie beyond an offset.
    pub fn len_beyond(&self, offset: u64) -> usize {
        self.len() - self.position(offset)
    }

    fn runs(&self) -> impl Iterator<Item = &[u8]> {
        self.runs.iter().map(|run| &run[..]).chain([&self.tail[..]])
    }

    fn position(&self, offset: u64) -> usize {
        (offset.clamp(self.start, self.end()) - self.start) as usize
    }
}
