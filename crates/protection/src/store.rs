//! A home's frames, and their undo.
//!
//! At most two epochs are open: one being staged, and the one after it. Before a frame first changes in
//! either, its old content is kept. Writes to a page reach its home in the order of their epochs, so the
//! undo of one epoch is also the page as the epoch before left it.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use spanvm_membership::Shape;
use spanvm_memory::{Frame, Pool};
use spanvm_planted::planted;
use spanvm_units::{Epoch, PageNumber, SlabId};

use crate::column::{Column, Shard};

/// The old content of each page that an epoch changed. `None` is a page that was untouched.
type Undo = FxHashMap<PageNumber, Option<Frame>>;

#[derive(Debug)]
pub(crate) struct Store {
    shape: Shape,
    shard: Shard,
    pool: Arc<Pool>,
    pub slabs: FxHashMap<SlabId, Column>,
    /// For the oldest open epoch and the next.
    undo: [Undo; 2],
    oldest: Epoch,
}

impl Store {
    pub fn new(shape: Shape, shard: Shard, pool: Arc<Pool>) -> Self {
        Self { shape, shard, pool, slabs: FxHashMap::default(), undo: Default::default(), oldest: Epoch(1) }
    }

    pub fn locate(&self, page: PageNumber) -> (SlabId, usize) {
        let (slab, offset) = self.shape.locate(page);
        (slab, self.shard.row(offset))
    }

    pub fn page(&self, slab: SlabId, row: usize) -> PageNumber {
        self.shape.page(slab, self.shard.offset(row))
    }

    pub fn frame(&self, page: PageNumber) -> Option<Frame> {
        let (slab, row) = self.locate(page);
        self.slabs.get(&slab)?.get(row)
    }

    pub fn slot(&mut self, page: PageNumber) -> &mut Option<Frame> {
        let (slab, row) = self.locate(page);
        self.slabs.entry(slab).or_default().slot(row)
    }

    pub fn touch(&mut self, page: PageNumber) -> Frame {
        let (slab, row) = self.locate(page);
        self.slabs.entry(slab).or_default().touch(row, &self.pool)
    }

    /// Keeps a page's content, if this is its first change in the epoch.
    pub fn keep_undo(&mut self, page: PageNumber, epoch: Epoch) {
        if !self.undo[self.age(epoch)].contains_key(&page) {
            let old = self.staged_version(page).map(|frame| {
                let old = self.pool.allocate();
                old.copy_from(frame);
                old
            });
            self.undo[self.age(epoch)].insert(page, old);
        }
    }

    /// Takes a line that was written in an epoch. Other lines of its page may have changed in a later one.
    pub fn amend_later_undo(&mut self, page: PageNumber, epoch: Epoch, offset: usize, line: &[u8]) {
        if let Some(old) = self.undo[1].get_mut(&page).filter(|_| epoch == self.oldest) {
            old.get_or_insert_with(|| self.pool.allocate_zeroed()).write(offset, line);
        }
    }

    /// Each page that the oldest open epoch changed, with its content before.
    pub fn changes(&self) -> impl Iterator<Item = (PageNumber, Option<Frame>)> {
        self.undo[0].iter().map(|(&page, &old)| (page, old))
    }

    /// A page as the oldest open epoch left it, once every writer has returned it.
    pub fn staged_version(&self, page: PageNumber) -> Option<Frame> {
        self.undo[1].get(&page).copied().unwrap_or_else(|| self.frame(page))
    }

    /// A page as of the last commit.
    pub fn committed_version(&self, page: PageNumber) -> Option<Frame> {
        self.undo[0].get(&page).copied().unwrap_or_else(|| self.staged_version(page))
    }

    pub fn commit(&mut self) {
        self.undo[0].drain().filter_map(|(_, old)| old).for_each(|old| self.pool.free(old));
        self.undo.swap(0, 1);
        self.oldest = self.oldest.next();
    }

    /// Undoes the open epochs, the later first. No TLB may have a frame.
    pub fn roll_back(&mut self, committed: Epoch) {
        let [earlier, later] = std::mem::take(&mut self.undo);
        for (page, old) in later.into_iter().chain(earlier).filter(|_| !planted("skipped-undo")) {
            if let Some(undone) = std::mem::replace(self.slot(page), old) {
                self.pool.free(undone);
            }
        }
        self.oldest = committed.next();
    }

    fn age(&self, epoch: Epoch) -> usize {
        (epoch.0 - self.oldest.0) as usize
    }
}
