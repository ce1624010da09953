//! A shelf: deltas by key, laid end to end in the pool's frames, so that they count against the node's memory.
//!
//! Each delta is a chain of small cells. One that is replaced gives its cells to the next, so a page that changes
//! a thousand times in an epoch takes no more room than its last delta. Frames go back only all together.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::Hash;

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, Pool};
use spanvm_units::PAGE_BYTES;

use crate::Delta;

const CELL_BYTES: usize = 64;
const FRAME_CELLS: usize = PAGE_BYTES / CELL_BYTES;
/// The rest of a cell is the number of the next.
const PAYLOAD_BYTES: usize = CELL_BYTES - size_of::<u32>();

pub(crate) struct Shelf<K> {
    chains: FxHashMap<K, Chain>,
    frames: Vec<Frame>,
    /// How many cells have ever been used, and which of those are free again.
    cells: usize,
    free: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Chain {
    first: u32,
    bytes: u32,
}

impl<K> Default for Shelf<K> {
    fn default() -> Self {
        Self { chains: FxHashMap::default(), frames: Vec::new(), cells: 0, free: Vec::new() }
    }
}

impl<K: Copy + Eq + Hash> Shelf<K> {
    /// The room that it has taken, which never shrinks until it is cleared.
    pub fn bytes(&self) -> usize {
        self.cells * CELL_BYTES
    }

    pub fn keys(&self) -> impl Iterator<Item = K> {
        self.chains.keys().copied()
    }

    pub fn contains(&self, key: K) -> bool {
        self.chains.contains_key(&key)
    }

    /// Copies a key's delta out. That of a key that is not here is empty.
    pub fn read(&self, key: K, into: &mut Delta) {
        into.0.clear();
        if let Some(&chain) = self.chains.get(&key) {
            walk(&self.frames, chain, |_, payload| into.0.extend_from_slice(payload));
            into.0.truncate(chain.bytes as usize);
        }
    }

    /// As [`Shelf::read`], but the key is then gone.
    pub fn take(&mut self, key: K, into: &mut Delta) {
        into.0.clear();
        if let Some(chain) = self.chains.remove(&key) {
            walk(&self.frames, chain, |cell, payload| {
                into.0.extend_from_slice(payload);
                self.free.push(cell);
            });
            into.0.truncate(chain.bytes as usize);
        }
    }

    /// Keeps a delta, even an empty one, under a key that is not here.
    pub fn put(&mut self, key: K, delta: &[u8], pool: &Pool) {
        let first = if delta.is_empty() { 0 } else { self.take_cell(pool) };
        let (mut cell, mut rest) = (first, delta);
        while !rest.is_empty() {
            let (frame, offset) = locate(&self.frames, cell);
            // A copy of a fixed size needs no call.
            let Some((payload, later)) = rest.split_first_chunk::<PAYLOAD_BYTES>() else {
                frame.write(offset, rest);
                break;
            };
            (cell, rest) = (if later.is_empty() { 0 } else { self.take_cell(pool) }, later);
            frame.write(offset, payload);
            frame.write(offset + PAYLOAD_BYTES, &cell.to_le_bytes());
        }
        let earlier = self.chains.insert(key, Chain { first, bytes: delta.len() as u32 });
        assert!(earlier.is_none(), "a delta would be lost");
    }

    pub fn clear(&mut self, pool: &Pool) {
        self.frames.drain(..).for_each(|frame| pool.free(frame));
        self.chains.clear();
        self.free.clear();
        self.cells = 0;
    }

    fn take_cell(&mut self, pool: &Pool) -> u32 {
        if let Some(cell) = self.free.pop() {
            return cell;
        }
        if self.cells == self.frames.len() * FRAME_CELLS {
            self.frames.push(pool.allocate());
        }
        self.cells += 1;
        u32::try_from(self.cells - 1).expect("a shard's deltas are under 256 GiB")
    }
}

fn locate(frames: &[Frame], cell: u32) -> (Frame, usize) {
    (frames[cell as usize / FRAME_CELLS], cell as usize % FRAME_CELLS * CELL_BYTES)
}

fn walk(frames: &[Frame], chain: Chain, mut visit: impl FnMut(u32, &[u8; PAYLOAD_BYTES])) {
    let (mut cell, mut payload, mut next) = (chain.first, [0; PAYLOAD_BYTES], [0; size_of::<u32>()]);
    for _ in 0..(chain.bytes as usize).div_ceil(PAYLOAD_BYTES) {
        let (frame, offset) = locate(frames, cell);
        frame.read(offset, &mut payload);
        frame.read(offset + PAYLOAD_BYTES, &mut next);
        visit(cell, &payload);
        cell = u32::from_le_bytes(next);
    }
}

/// What is on it, wherever that lies.
impl<K: Copy + Ord + Hash + fmt::Debug> fmt::Debug for Shelf<K> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entry = |key| {
            let mut delta = Delta::default();
            self.read(key, &mut delta);
            (key, delta)
        };
        self.keys().map(entry).collect::<BTreeMap<_, _>>().fmt(f)
    }
}
