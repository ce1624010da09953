//! A queue of bytes that can take a burst of any size without moving what it holds.
//!
//! The bytes lie in chunks, all full but the last. A lane that carries little has one small chunk. Further ones
//! come from a stock that the whole process shares, since a fresh page costs more than sending it, and the chunk
//! that was given back last is still in the cache.

use std::collections::VecDeque;
use std::ops::Range;

use parking_lot::Mutex;

const CHUNK_BYTES: usize = 32 << 10;

static STOCK: Mutex<Stock> = Mutex::new(Stock { chunks: Vec::new(), unneeded: 0 });

struct Stock {
    chunks: Vec<Vec<u8>>,
    /// The fewest that there have been since the last trim.
    unneeded: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Backlog {
    chunks: VecDeque<Vec<u8>>,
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
        while !bytes.is_empty() {
            match self.chunks.back_mut() {
                None => self.chunks.push_back(Vec::new()),
                Some(last) if last.len() == CHUNK_BYTES => self.chunks.push_back(take_chunk()),
                Some(last) => {
                    let (fitting, rest) = bytes.split_at(bytes.len().min(CHUNK_BYTES - last.len()));
                    last.extend_from_slice(fitting);
                    bytes = rest;
                }
            }
        }
    }

    /// Appends some of the bytes to `out`.
    pub fn copy_to(&self, range: Range<usize>, out: &mut Vec<u8>) {
        let (mut at, end) = (self.start + range.start, self.start + range.end);
        while at < end {
            let (chunk, offset) = (&self.chunks[at / CHUNK_BYTES], at % CHUNK_BYTES);
            let count = (end - at).min(CHUNK_BYTES - offset);
            out.extend_from_slice(&chunk[offset..offset + count]);
            at += count;
        }
    }

    /// Drops the first `count` bytes.
    pub fn pop(&mut self, count: usize) {
        self.start += count;
        self.len = self.len.checked_sub(count).expect("the bytes are there");
        let spent = (self.start / CHUNK_BYTES).min(self.chunks.len().saturating_sub(1));
        if spent > 0 {
            STOCK.lock().chunks.extend(self.chunks.drain(..spent));
            self.start -= spent * CHUNK_BYTES;
        }
        if self.len == 0 {
            self.start = 0;
            self.chunks.iter_mut().for_each(Vec::clear);
        }
    }
}

fn take_chunk() -> Vec<u8> {
    let mut stock = STOCK.lock();
    let chunk = stock.chunks.pop();
    stock.unneeded = stock.unneeded.min(stock.chunks.len());
    drop(stock);
    let mut chunk = chunk.unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES));
    chunk.clear();
    chunk
}

/// Frees the chunks that no burst has needed since the last call.
pub fn trim_stock() {
    let mut stock = STOCK.lock();
    let count = stock.unneeded;
    let unneeded: Vec<_> = stock.chunks.drain(..count).collect();
    stock.unneeded = stock.chunks.len();
    drop(stock);
    drop(unneeded);
}
