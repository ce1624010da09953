//! The chunks in which lanes keep what is not yet acknowledged.
//!
//! A send is never refused, and a cut can send a whole cache at once. So a process has an allowance of chunks on its
//! heap, and borrows any more from its pool, where they count against the node's budget and can go to its file.
//!
//! Chunks of the heap are kept for a while, since a fresh page costs more than sending it, and the chunk that was
//! given back last is still in the cache.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use spanvm_memory::{Frame, Pool};
use spanvm_units::PAGE_BYTES;

pub const CHUNK_BYTES: usize = 32 << 10;

static FREE_LIST: Mutex<FreeList> =
    Mutex::new(FreeList { spare: Vec::new(), unneeded: 0, in_use: 0, limit: None });

struct FreeList {
    spare: Vec<Vec<u8>>,
    /// The fewest that have been spare since the last trim.
    unneeded: usize,
    /// How many chunks of the heap are in backlogs.
    in_use: usize,
    /// The most that may be, and where the rest comes from.
    limit: Option<(usize, Arc<Pool>)>,
}

/// Up to [`CHUNK_BYTES`] of a backlog. Dropping it gives it back.
#[derive(Debug)]
pub enum Chunk {
    /// A lane's first, which grows only as far as it must.
    Own(Vec<u8>),
    Heap(Vec<u8>),
    Pooled(Box<PoolFrames>),
}

#[derive(Debug)]
pub struct PoolFrames {
    frames: [Frame; CHUNK_BYTES / PAGE_BYTES],
    len: usize,
    pool: Arc<Pool>,
}

impl Chunk {
    /// An empty one, for a lane whose others are full.
    pub fn take() -> Self {
        let mut list = FREE_LIST.lock();
        if let Some((_, pool)) = list.limit.as_ref().filter(|&&(most, _)| list.in_use >= most) {
            let pool = pool.clone();
            drop(list);
            return Self::Pooled(Box::new(PoolFrames {
                frames: std::array::from_fn(|_| pool.allocate()),
                len: 0,
                pool,
            }));
        }
        let spare = list.spare.pop();
        list.unneeded = list.unneeded.min(list.spare.len());
        list.in_use += 1;
        drop(list);
        Self::Heap(spare.unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES)))
    }

    /// Appends as many of the bytes as fit, and returns the rest.
    pub fn fill<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        let split = |len: usize| bytes.split_at(bytes.len().min(CHUNK_BYTES - len));
        match self {
            Self::Own(held) | Self::Heap(held) => {
                let (fitting, rest) = split(held.len());
                held.extend_from_slice(fitting);
                rest
            }
            Self::Pooled(pooled) => {
                let (fitting, rest) = split(pooled.len);
                pooled.append(fitting);
                rest
            }
        }
    }

    /// Appends some of its bytes to `out`.
    pub fn copy_to(&self, range: Range<usize>, out: &mut Vec<u8>) {
        match self {
            Self::Own(held) | Self::Heap(held) => out.extend_from_slice(&held[range]),
            Self::Pooled(pooled) => pooled.copy_to(range, out),
        }
    }

    /// Empties it. An idle lane keeps nothing of the pool's.
    pub fn clear(&mut self) {
        match self {
            Self::Own(held) | Self::Heap(held) => held.clear(),
            Self::Pooled(_) => *self = Self::Own(Vec::new()),
        }
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        match self {
            Self::Own(_) => {}
            Self::Heap(held) => {
                held.clear();
                let mut list = FREE_LIST.lock();
                list.in_use -= 1;
                list.spare.push(std::mem::take(held));
            }
            Self::Pooled(pooled) => pooled.frames.iter().for_each(|&frame| pooled.pool.free(frame)),
        }
    }
}

impl PoolFrames {
    fn append(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let offset = self.len % PAGE_BYTES;
            let (piece, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES - offset));
            self.frames[self.len / PAGE_BYTES].write(offset, piece);
            (self.len, bytes) = (self.len + piece.len(), rest);
        }
    }

    fn copy_to(&self, Range { mut start, end }: Range<usize>, out: &mut Vec<u8>) {
        while start < end {
            let (offset, at) = (start % PAGE_BYTES, out.len());
            let count = (end - start).min(PAGE_BYTES - offset);
            out.resize(at + count, 0);
            self.frames[start / PAGE_BYTES].read(offset, &mut out[at..]);
            start += count;
        }
    }
}

/// From now on, this process's lanes keep at most so much on its heap, beside a chunk each, and the rest in `pool`.
pub fn limit_backlogs(heap_bytes: usize, pool: Arc<Pool>) {
    FREE_LIST.lock().limit = Some((heap_bytes / CHUNK_BYTES, pool));
}

/// Gives the host the chunks that no burst has needed since the last call, and whatever else is free in the heap.
pub fn trim() {
    let mut list = FREE_LIST.lock();
    let count = list.unneeded;
    let unneeded: Vec<_> = list.spare.drain(..count).collect();
    list.unneeded = list.spare.len();
    drop(list);
    drop(unneeded);
    spanvm_memory::return_free_pages();
}
