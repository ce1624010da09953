//! The holds of all prepared chunks, found by their line.
//!
//! A hash table has two chains in each bucket: the changes that write their line, and those that do not. The links lie with
//! each chunk, so a hold is taken and ended in constant time, and one that only reads never looks at another such.

use std::sync::Arc;

use spanvm_planted::planted;
use spanvm_units::{LineNumber, Words};

use crate::{Change, Proposal};

const LEAST_BUCKETS: usize = 2;
const BUCKETS_PER_HOLD: usize = 2;
/// A table that has become empty is halved, if it was so many times too large for its last chunk.
const MOST_EXCESS: usize = 16;

/// What a change holds of its line.
#[derive(Clone, Copy)]
pub(crate) struct Hold {
    pub read: Words,
    pub stored: Words,
    /// The words of its counters: all of them, those that it changes, and the wide ones.
    pub counted: Words,
    pub added: Words,
    pub wide: Words,
}

/// Names a chunk for as long as it has holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot(u32);

/// Each chunk has a `T` of the caller's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Holds<T> {
    /// For each bucket, its first reader and its first writer.
    heads: Vec<[Link; 2]>,
    chunks: Vec<Option<Chunk<T>>>,
    free_slots: Vec<Slot>,
    count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Chunk<T> {
    proposal: Arc<Proposal>,
    nodes: Vec<Node>,
    tag: T,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Node {
    /// That of its change, in the proposal.
    position: u32,
    previous: Link,
    next: Link,
}

/// A chunk's slot, and one of its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Link(u32, u32);

const END: Link = Link(u32::MAX, 0);

impl Hold {
    /// Whether two chunks cannot have these at once, whatever their bounds.
    pub fn clashes_with(self, other: Self) -> bool {
        !(self.forbidden_of(other) | other.forbidden_of(self)).is_empty()
    }

    fn forbidden_of(self, other: Self) -> Words {
        let read = if planted("no-read-hold") { Words::NONE } else { other.read };
        self.stored & (read | other.stored | other.counted)
            | self.added & read
            | self.wide & (other.counted - other.wide)
    }
}

impl<T> Default for Holds<T> {
    fn default() -> Self {
        Self { heads: vec![[END; 2]; LEAST_BUCKETS], chunks: Vec::new(), free_slots: Vec::new(), count: 0 }
    }
}

impl<T> Holds<T> {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn tag(&mut self, slot: Slot) -> &mut T {
        &mut self.chunks[slot.0 as usize].as_mut().expect("a slot in use has a chunk").tag
    }

    /// Holds the changes at some positions in a proposal.
    pub fn insert(&mut self, proposal: &Arc<Proposal>, positions: &[u32], tag: T) -> Slot {
        self.count += positions.len();
        if self.count * BUCKETS_PER_HOLD > self.heads.len() {
            self.heads = vec![[END; 2]; (self.count * BUCKETS_PER_HOLD).next_power_of_two()];
            for (slot, chunk) in (0..).zip(std::mem::take(&mut self.chunks)) {
                let chunk = chunk.map(|chunk| self.link(Slot(slot), chunk));
                self.chunks.push(chunk);
            }
        }
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.chunks.push(None);
            Slot(self.chunks.len() as u32 - 1)
        });
        let nodes = positions.iter().map(|&position| Node { position, previous: END, next: END }).collect();
        self.chunks[slot.0 as usize] =
            Some(self.link(slot, Chunk { proposal: proposal.clone(), nodes, tag }));
        slot
    }

    /// Ends a chunk's holds, and shows each to the caller.
    pub fn remove(&mut self, slot: Slot, mut on_end: impl FnMut(Change)) -> T {
        let Chunk { proposal, mut nodes, tag } =
            self.chunks[slot.0 as usize].take().expect("the slot is in use");
        for index in 0..nodes.len() {
            let Node { position, previous, next } = nodes[index];
            let change = proposal.change_at(position);
            let link = if previous == END {
                self.head(change)
            } else {
                &mut self.node(previous, slot, &mut nodes).next
            };
            assert!(std::mem::replace(link, next) == Link(slot.0, index as u32), "a hold is in its chain");
            if next != END {
                self.node(next, slot, &mut nodes).previous = previous;
            }
            on_end(change);
        }
        self.count -= nodes.len();
        self.free_slots.push(slot);
        if self.free_slots.len() == self.chunks.len() {
            self.chunks.clear();
            self.free_slots.clear();
            if self.heads.len() > LEAST_BUCKETS.max(nodes.len() * BUCKETS_PER_HOLD * MOST_EXCESS) {
                self.heads.truncate(self.heads.len() / 2);
            }
        }
        tag
    }

    /// Whether nothing that shares a bucket with a change could be in its way.
    #[inline]
    pub fn is_clear_for(&self, change: Change) -> bool {
        let [reader, writer] = self.heads[self.bucket_of(change.line())];
        writer == END && (reader == END || !change.writes())
    }

    /// The changes to a line that write it, and those that do not if they are wanted too.
    pub fn on(&self, line: LineNumber, with_readers: bool) -> impl Iterator<Item = (Slot, Change<'_>)> {
        let [reader, writer] = self.heads[self.bucket_of(line)];
        let all = self.chain(writer).chain(self.chain(if with_readers { reader } else { END }));
        all.filter(move |(_, change)| change.line() == line)
    }

    fn chain(&self, mut link: Link) -> impl Iterator<Item = (Slot, Change<'_>)> {
        std::iter::from_fn(move || {
            let chunk = self.chunks.get(link.0 as usize)?.as_ref().expect("a link leads to a chunk");
            let (slot, node) = (Slot(link.0), chunk.nodes[link.1 as usize]);
            link = node.next;
            Some((slot, chunk.proposal.change_at(node.position)))
        })
    }

    /// Puts each node of a chunk that is not yet in its slot at the head of its chain.
    fn link(&mut self, slot: Slot, mut chunk: Chunk<T>) -> Chunk<T> {
        for index in 0..chunk.nodes.len() {
            let (position, own) = (chunk.nodes[index].position, Link(slot.0, index as u32));
            let next = std::mem::replace(self.head(chunk.proposal.change_at(position)), own);
            chunk.nodes[index] = Node { position, previous: END, next };
            if next != END {
                self.node(next, slot, &mut chunk.nodes).previous = own;
            }
        }
        chunk
    }

    /// The chunk of one slot is out of it, and has these nodes.
    #[inline]
    fn node<'a>(&'a mut self, link: Link, out: Slot, nodes: &'a mut [Node]) -> &'a mut Node {
        if link.0 == out.0 {
            return &mut nodes[link.1 as usize];
        }
        &mut self.chunks[link.0 as usize].as_mut().expect("a link leads to a chunk").nodes[link.1 as usize]
    }

    #[inline]
    fn head(&mut self, change: Change) -> &mut Link {
        let bucket = self.bucket_of(change.line());
        &mut self.heads[bucket][usize::from(change.writes())]
    }

    #[inline]
    fn bucket_of(&self, line: LineNumber) -> usize {
        (line.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - self.heads.len().trailing_zeros()))
            as usize
    }
}
