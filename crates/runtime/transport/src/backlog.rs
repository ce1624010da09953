//! A queue of bytes that can take a burst of any size without moving what it holds.
//!
//! The bytes lie in chunks, all full but the last. A lane that carries little has one small chunk. Further ones
//! come from a free list that the whole process shares.

use std::collections::VecDeque;
use std::ops::Range;

use crate::chunks::{CHUNK_BYTES, Chunk};

#[derive(Debug, Default)]
pub struct Backlog {
    chunks: VecDeque<Chunk>,
    /// Where the queue starts in the first chunk.
    start: usize,
    len: usize,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, mut bytes: &[u8]) {
        self.len += bytes.len();
        if self.chunks.is_empty() {
            self.chunks.push_back(Chunk::Own(Vec::new()));
        }
        loop {
            bytes = self.chunks.back_mut().expect("there is a chunk").fill(bytes);
            if bytes.is_empty() {
                return;
            }
            self.chunks.push_back(Chunk::take());
        }
    }

    /// Appends some of the bytes to `out`.
    pub fn copy_to(&self, range: Range<usize>, out: &mut Vec<u8>) {
        let (mut at, end) = (self.start + range.start, self.start + range.end);
        while at < end {
            let (chunk, offset) = (&self.chunks[at / CHUNK_BYTES], at % CHUNK_BYTES);
            let count = (end - at).min(CHUNK_BYTES - offset);
            chunk.copy_to(offset..offset + count, out);
            at += count;
        }
    }

    /// Drops the first `count` bytes.
    pub fn pop(&mut self, count: usize) {
        self.start += count;
        self.len = self.len.checked_sub(count).expect("the bytes are there");
        let spent = (self.start / CHUNK_BYTES).min(self.chunks.len().saturating_sub(1));
        self.chunks.drain(..spent);
        self.start -= spent * CHUNK_BYTES;
        if self.len == 0 {
            self.start = 0;
            self.chunks.iter_mut().for_each(Chunk::clear);
        }
    }
}
