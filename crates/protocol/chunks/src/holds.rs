//! The holds of all prepared chunks, found by their line.
//!
//! A hash table has two chains in each bucket: the changes that write their line, and those that do not. The links lie with
//! each chunk, so a hold is taken and ended in constant time, and one that only reads never looks at another such.

use std::sync::Arc;

use spanvm_memory::prefetch;
use spanvm_planted::planted;
use spanvm_units::{LineNumber, Words};

use crate::{Change, Proposal};

const LEAST_BUCKETS: usize = 2;
const BUCKETS_PER_HOLD: usize = 4;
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
    key: Key,
    previous: Link,
    next: Link,
}

/// A hash of a change's line, whose lowest bit says whether it writes. A chain is followed with no look at the proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Key(u32);

/// A chunk's slot, and one of its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Link(u32, u32);

const END: Link = Link(u32::MAX, 0);

impl Key {
    #[inline]
    fn new(line: LineNumber, writes: bool) -> Self {
        Self((line.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> u32::BITS) as u32 & !1 | u32::from(writes))
    }

    #[inline]
    fn of(change: Change) -> Self {
        Self::new(change.line(), change.writes())
    }
}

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
        let node = |&position| Node {
            position,
            key: Key::of(proposal.change_at(position)),
            previous: END,
            next: END,
        };
        let nodes = positions.iter().map(node).collect();
        self.chunks[slot.0 as usize] =
            Some(self.link(slot, Chunk { proposal: proposal.clone(), nodes, tag }));
        slot
    }

    /// Ends a chunk's holds, and shows each to the caller.
    pub fn remove(&mut self, slot: Slot, mut on_end: impl FnMut(Change)) -> T {
        let Chunk { proposal, mut nodes, tag } =
            self.chunks[slot.0 as usize].take().expect("the slot is in use");
        nodes.iter().for_each(|node| self.expect_key(node.key));
        for index in 0..nodes.len() {
            let Node { position, key, previous, next } = nodes[index];
            let link = if previous == END {
                self.head(key)
            } else {
                &mut self.node(previous, slot, &mut nodes).next
            };
            assert!(std::mem::replace(link, next) == Link(slot.0, index as u32), "a hold is in its chain");
            if next != END {
                self.node(next, slot, &mut nodes).previous = previous;
            }
            on_end(proposal.change_at(position));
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

    /// A change is about to be looked for. Many such hints in a row overlap the host's misses.
    #[inline]
    pub fn expect(&self, change: Change) {
        self.expect_key(Key::of(change));
    }

    /// Whether nothing that shares a bucket with a change could be in its way.
    #[inline]
    pub fn is_clear_for(&self, change: Change) -> bool {
        let [reader, writer] = self.heads[self.bucket_of(Key::of(change))];
        writer == END && (reader == END || !change.writes())
    }

    /// The changes to a line that write it, and those that do not if they are wanted too.
    pub fn on(&self, line: LineNumber, with_readers: bool) -> impl Iterator<Item = (Slot, Change<'_>)> {
        let [reader, writer] = self.heads[self.bucket_of(Key::new(line, false))];
        let readers = self.chain(if with_readers { reader } else { END }, Key::new(line, false));
        let all = self.chain(writer, Key::new(line, true)).chain(readers);
        all.filter(move |(_, change)| change.line() == line)
    }

    /// The changes in a chain that have a key.
    fn chain(&self, mut link: Link, key: Key) -> impl Iterator<Item = (Slot, Change<'_>)> {
        std::iter::from_fn(move || {
            loop {
                let chunk = self.chunks.get(link.0 as usize)?.as_ref().expect("a link leads to a chunk");
                let (slot, node) = (Slot(link.0), chunk.nodes[link.1 as usize]);
                link = node.next;
                if node.key == key {
                    return Some((slot, chunk.proposal.change_at(node.position)));
                }
            }
        })
    }

    /// Puts each node of a chunk that is not yet in its slot at the head of its chain.
    fn link(&mut self, slot: Slot, mut chunk: Chunk<T>) -> Chunk<T> {
        for index in 0..chunk.nodes.len() {
            let (node, own) = (chunk.nodes[index], Link(slot.0, index as u32));
            let next = std::mem::replace(self.head(node.key), own);
            chunk.nodes[index] = Node { previous: END, next, ..node };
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
    fn head(&mut self, key: Key) -> &mut Link {
        let bucket = self.bucket_of(key);
        &mut self.heads[bucket][key.0 as usize & 1]
    }

    #[inline]
    fn expect_key(&self, key: Key) {
        prefetch(self.heads.as_ptr().wrapping_add(self.bucket_of(key)).addr());
    }

    #[inline]
    fn bucket_of(&self, key: Key) -> usize {
        (key.0 >> (u32::BITS - self.heads.len().trailing_zeros())) as usize
    }
}
