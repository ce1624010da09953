//! Compressed copies, which are much cheaper than sending a page home and fetching it again.
//!
//! The node keeps its rights to a compressed page, and no other node can tell. A vCPU that wants one does not park. A few loads
//! are served from the compressed bytes. For anything more it gets the page in a *temporary frame*, and the same worker compresses it again
//! when the slice ends, while the bytes are in that core's cache and in no other TLB. A page that is wanted often is *promoted*,
//! and keeps its frame.

use spanvm_memory::{CompressedCache, Compressor, Frame};
use spanvm_policy::compression as advice;
use spanvm_profile::Count;
use spanvm_units::{PAGE_BYTES, PageNumber, compression_table_bytes};

use crate::node::LocalNode;

/// What a node keeps beside its pool for each compressed copy, however small that has become.
const TABLE_BYTES_PER_COPY: usize = 128;
/// More than this fit only until the node's home pages are touched, and so get only half of the room for tables.
const COPIES_PER_SURE_FRAME: usize = 16;
const RECENT_VISITS: usize = 8;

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
pub(crate) struct TemporaryFrames {
    pages: Vec<PageNumber>,
    pub(super) visits: Visits,
}

/// A slice's last few *visits*: bursts of accesses to a compressed copy, each of which counts as one use.
#[derive(Debug, Default)]
pub(super) struct Visits {
    recent: [Option<Visit>; RECENT_VISITS],
    /// Of all its visits.
    loads: u64,
}

#[derive(Clone, Copy, Debug)]
struct Visit {
    page: PageNumber,
    is_busy: bool,
    loads: u8,
}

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

    /// A copy is wanted. Says whether it is busy, in a shard with so many others.
    pub fn note_use(&mut self, page: PageNumber, copies: usize) -> bool {
        advice::is_busy(self.cache.note_use(page, self.now, advice::presumed_idle(copies)), copies)
    }

    pub fn load(&self, page: PageNumber, offset: usize, bytes: usize) -> u64 {
        self.cache.load(page, offset, bytes)
    }

    /// A new frame with a copy's content.
    pub fn take(&self, node: &LocalNode, page: PageNumber) -> Frame {
        let frame = node.cx.pool.allocate();
        self.cache.decompress(page, frame);
        frame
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
        self.pages.len() >= advice::TEMPORARY_FRAMES_PER_SLICE
    }

    pub(super) fn add(&mut self, page: PageNumber) {
        self.pages.push(page);
    }

    pub(super) fn drain(&mut self, node: &LocalNode) -> impl Iterator<Item = PageNumber> + use<'_> {
        let (frames, loads) = (self.pages.len(), std::mem::take(&mut self.visits).loads);
        if frames > 0 || loads > 0 {
            node.count(Count::TemporaryFrames, frames as u64);
            node.count(Count::CompressedLoads, loads);
            node.policy.grains.renting.on_decompressions(frames + loads as usize);
        }
        self.pages.drain(..)
    }
}

impl Visits {
    /// Begins a visit, unless one is under way. Says whether its page was busy when it began.
    pub fn begin(&mut self, page: PageNumber, is_busy: impl FnOnce() -> bool) -> bool {
        if let Some(visit) = self.of(page) {
            return visit.is_busy;
        }
        self.recent.rotate_right(1);
        self.recent[0].insert(Visit { page, is_busy: is_busy(), loads: 0 }).is_busy
    }

    /// Counts a load, unless its visit has had so many that a frame is cheaper.
    pub fn admit_load(&mut self, page: PageNumber) -> bool {
        let Some(visit) = self.of(page).filter(|visit| visit.loads < advice::LOADS_PER_VISIT) else {
            return false;
        };
        visit.loads += 1;
        self.loads += 1;
        true
    }

    fn of(&mut self, page: PageNumber) -> Option<&mut Visit> {
        self.recent.iter_mut().flatten().find(|visit| visit.page == page)
    }
}
