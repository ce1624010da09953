//! Compressed copies, which are much cheaper than sending a page home and fetching it again.
//!
//! The node keeps its rights to a compressed page, and no other node can tell. A vCPU that wants one does not park. It gets
//! the page in a *temporary frame*, and the same worker compresses it again when the slice ends, while the bytes are in that
//! core's cache and in no other TLB. A page that is wanted often is *promoted*, and keeps its frame.

use spanvm_memory::{CompressedCache, Compressor, Frame};
use spanvm_policy::compression as advice;
use spanvm_profile::Count;
use spanvm_units::{PAGE_BYTES, PageNumber, compression_table_bytes};

use crate::node::LocalNode;

/// What a node keeps beside its pool for each compressed copy, however small that has become.
const TABLE_BYTES_PER_COPY: usize = 128;
/// More than this fit only until the node's home pages are touched, and so get only half of the room for tables.
const COPIES_PER_SURE_FRAME: usize = 16;

/// A shard's compressed copies.
pub(super) struct CompressedCopies {
    cache: CompressedCache,
    /// The clock by which idleness is measured. It counts the copies that have come up for eviction.
    now: u32,
    /// The frames that the shard's copies are sure of, whatever its home pages take.
    least_copies: usize,
}

/// The pages that have a frame for one slice only.
#[derive(Debug, Default)]
pub(crate) struct TemporaryFrames(Vec<PageNumber>);

impl CompressedCopies {
    pub fn new(least_copies: usize) -> Self {
        Self { cache: CompressedCache::default(), now: 0, least_copies }
    }

    pub fn frames(&self) -> usize {
        self.cache.frames()
    }

    pub fn tick(&mut self) {
        self.now = self.now.wrapping_add(1);
    }

    /// The idlest of a few copies, with its cost.
    pub fn find_idle(&mut self) -> Option<(PageNumber, usize)> {
        self.cache.find_idle(self.now)
    }

    /// Keeps a frame's content, and frees the frame. Says whether the copy may stay.
    pub fn put(&mut self, node: &LocalNode, page: PageNumber, frame: Frame, shards: usize) -> bool {
        let (pool, mut compressor) = (&node.cx.pool, Compressor::default());
        let compressed = compressor.compress(frame);
        pool.free(frame);
        self.cache.put(page, compressed, self.now, pool);
        let table_bytes = self.cache.count() * shards * TABLE_BYTES_PER_COPY;
        let most_bytes = compression_table_bytes(pool.budget_pages() * PAGE_BYTES);
        let could_stay = self.cache.count() <= COPIES_PER_SURE_FRAME * self.least_copies;
        table_bytes <= if could_stay { most_bytes } else { most_bytes / 2 }
            && advice::is_worth_keeping(compressed.bytes().len())
    }

    /// A new frame with a copy's content, and whether the copy is busy in a shard with so many others.
    pub fn take(&mut self, node: &LocalNode, page: PageNumber, copies: usize) -> (Frame, bool) {
        let frame = node.cx.pool.allocate();
        self.cache.decompress(page, frame);
        (frame, advice::is_busy(self.cache.note_use(page, self.now, advice::presumed_idle(copies)), copies))
    }

    /// A frame with a copy's content, until this thread's next call.
    pub fn peek(&self, page: PageNumber) -> Frame {
        thread_local!(static SCRATCH: Frame = Frame::leak());
        let scratch = SCRATCH.with(|&frame| frame);
        self.cache.decompress(page, scratch);
        scratch
    }

    pub fn remove(&mut self, node: &LocalNode, page: PageNumber) {
        self.cache.remove(page, &node.cx.pool);
    }

    pub fn into_inner(self) -> CompressedCache {
        self.cache
    }
}

impl TemporaryFrames {
    /// Whether the slice should end.
    pub fn are_many(&self) -> bool {
        self.0.len() >= advice::TEMPORARY_FRAMES_PER_SLICE
    }

    pub(super) fn add(&mut self, page: PageNumber) {
        self.0.push(page);
    }

    pub(super) fn drain(&mut self, node: &LocalNode) -> impl Iterator<Item = PageNumber> + use<'_> {
        if !self.0.is_empty() {
            node.count(Count::TemporaryFrames, self.0.len() as u64);
            node.policy.grains.renting.on_decompressions(self.0.len());
        }
        self.0.drain(..)
    }
}
