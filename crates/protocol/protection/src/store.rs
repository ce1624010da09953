//! A home's frames, and their undo.
//!
//! At most two epochs are open: one being staged, and the one after it. Each has its [`Undo`]. Writes to a line
//! reach its home in the order of their epochs, so undoing one epoch gives the page as the epoch before left it.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, LineBytes, LineWords, PageBytes, Pool};
use spanvm_planted::planted;
use spanvm_units::{Epoch, LINE_BYTES, LineNumber, PAGE_BYTES, PageNumber, SlabId};

use crate::code::Factor;
use crate::column::{Column, Grid};
use crate::scratch::Scratch;
use crate::undo::Undo;
use crate::{Changes, Delta, delta};

#[derive(Debug)]
pub(crate) struct Store {
    grid: Grid,
    pool: Arc<Pool>,
    pub slabs: FxHashMap<SlabId, Column>,
    /// For the oldest open epoch and the next.
    undo: [Undo; 2],
    oldest: Epoch,
}

impl Store {
    pub fn new(grid: Grid, pool: Arc<Pool>) -> Self {
        Self { grid, pool, slabs: FxHashMap::default(), undo: Default::default(), oldest: Epoch(1) }
    }

    pub fn frame(&self, page: PageNumber) -> Option<Frame> {
        let (slab, row) = self.grid.locate(page);
        self.slabs.get(&slab)?.get(row)
    }

    pub fn slot(&mut self, page: PageNumber) -> &mut Option<Frame> {
        let (slab, row) = self.grid.locate(page);
        self.slabs.entry(slab).or_default().slot(row)
    }

    pub fn touch(&mut self, page: PageNumber) -> Frame {
        let (slab, row) = self.grid.locate(page);
        self.slabs.entry(slab).or_default().touch(row, &self.pool)
    }

    /// Lets a page be written in place, in an epoch.
    pub fn keep_snapshot(&mut self, page: PageNumber, epoch: Epoch) {
        let (frame, age) = (self.frame(page), self.age_of_write(page, epoch));
        self.undo[age].snapshot(page, frame, &self.pool);
    }

    /// Gives a page new content, in an epoch.
    pub fn overwrite(&mut self, page: PageNumber, epoch: Epoch, content: &PageBytes) {
        if self.frame(page).is_none() && delta::is_dense(content) {
            self.keep_snapshot(page, epoch);
        }
        let (frame, age) = (self.touch(page), self.age_of_write(page, epoch));
        self.undo[age].overwrite(page, frame, content, &self.pool);
    }

    /// Gives every line of a page the same content, in an epoch if there is to be undo.
    pub fn fill(&mut self, page: PageNumber, epoch: Option<Epoch>, line: LineWords) {
        let bytes: [u8; LINE_BYTES] = std::array::from_fn(|at| line[at / 8].to_le_bytes()[at % 8]);
        if !self.is_untouched(page) {
            let content = std::array::from_fn(|at| bytes[at % LINE_BYTES]);
            return match epoch {
                Some(epoch) => self.overwrite(page, epoch, &content),
                None => self.touch(page).write(0, &content),
            };
        }
        let delta = delta::of_repeated(&bytes);
        if let Some(age) = epoch.map(|epoch| self.age(epoch)) {
            self.undo[age].deltas.put(page, &delta, &self.pool);
        }
        self.add(page, &delta);
    }

    fn add(&mut self, page: PageNumber, delta: &[u8]) {
        let (slab, row) = self.grid.locate(page);
        self.slabs.entry(slab).or_default().add(row, Factor::ONE, delta, &self.pool);
    }

    /// Gives a line new content, in an epoch.
    pub fn overwrite_line(&mut self, line: LineNumber, frame: Frame, epoch: Epoch, content: &LineBytes) {
        let (page, age) = (line.page(), self.age(epoch));
        // A page is held whole only once all its lines have come back.
        assert!(age > 0 || !self.undo[1].snapshots.contains_key(&page), "line {line} went back an epoch");
        self.undo[age].overwrite_line(page, frame, line.offset(), content, &self.pool);
    }

    pub fn is_committed(&self, epoch: Epoch) -> bool {
        epoch < self.oldest
    }

    pub fn undo_bytes(&self, epoch: Epoch) -> usize {
        self.undo[self.age(epoch)].bytes()
    }

    /// The last commit.
    pub fn committed(&self) -> Epoch {
        Epoch(self.oldest.0 - 1)
    }

    /// Whether a page has been zero ever since that commit, as far as is known without reading it.
    pub fn is_untouched(&self, page: PageNumber) -> bool {
        self.frame(page).is_none() && !self.undo.iter().any(|undo| undo.may_have_changed(page))
    }

    /// What the oldest open epoch has changed.
    pub fn oldest_undo(&self) -> &Undo {
        &self.undo[0]
    }

    /// Sets the scratch's sum to that epoch's change to a page, less its logged words, once every writer has returned it.
    /// Returns how many bytes it went through.
    pub fn find_change(&self, page: PageNumber, scratch: &mut Scratch) -> usize {
        if let Some(&old) = self.undo[0].snapshots.get(&page) {
            let is_new =
                old.is_none() && (!self.undo[1].may_have_changed(page) || planted("new-page-staged-late"));
            if !self.frame(page).is_some_and(|frame| is_new && scratch.sum.take_if_dense(frame)) {
                self.compare(old, page, &self.undo[1..], scratch);
            }
            return PAGE_BYTES;
        }
        self.undo[0].deltas.read(page, &mut scratch.sum);
        scratch.sum.0.len()
    }

    /// Adds a page as the oldest open epoch left it, once every writer has returned it.
    pub fn push_staged(&self, page: PageNumber, pages: &mut Changes) {
        self.push_version_before(page, &self.undo[1..], pages);
    }

    /// Adds a page as of the last commit.
    pub fn push_committed(&self, page: PageNumber, pages: &mut Changes) {
        self.push_version_before(page, &self.undo, pages);
    }

    fn push_version_before(&self, page: PageNumber, epochs: &[Undo], pages: &mut Changes) {
        let unchanged = self.frame(page).filter(|_| !epochs.iter().any(|undo| undo.may_have_changed(page)));
        if unchanged.is_some_and(|frame| pages.push_if_full(page, frame)) {
            return;
        }
        Scratch::with(|scratch| {
            self.compare(None, page, epochs, scratch);
            pages.push(page, &scratch.sum);
        });
    }

    /// Sets the scratch's sum to the difference between `old` and a page as it was before the latest `epochs`.
    /// The frame is read only if none of them has a snapshot, and then nothing is writing it.
    fn compare(&self, old: Option<Frame>, page: PageNumber, epochs: &[Undo], scratch: &mut Scratch) {
        let snapshot =
            epochs.iter().enumerate().find_map(|(age, undo)| Some((age, *undo.snapshots.get(&page)?)));
        let (age, new) = snapshot.unwrap_or_else(|| (epochs.len(), self.frame(page)));
        scratch.sum.compare(old, new);
        for undo in &epochs[..age] {
            undo.deltas.read(page, &mut scratch.term);
            scratch.add_term();
        }
        for undo in epochs.iter().take(age + 1) {
            scratch.term.add_up(undo.words.of_page(page));
            scratch.add_term();
        }
    }

    pub fn commit(&mut self) {
        self.undo[0].clear(&self.pool);
        self.undo.swap(0, 1);
        self.oldest = self.oldest.next();
    }

    /// Undoes the open epochs, the later first. No TLB may have a frame.
    pub fn roll_back(&mut self, committed: Epoch) {
        for mut undo in std::mem::take(&mut self.undo).into_iter().rev() {
            if !planted("skipped-undo") {
                self.take_out(&mut undo);
            }
            undo.clear(&self.pool);
        }
        self.oldest = committed.next();
    }

    fn take_out(&mut self, undo: &mut Undo) {
        for (page, old) in undo.snapshots.drain() {
            if let Some(undone) = self.slot(page).take() {
                self.pool.free(undone);
            }
            *self.slot(page) = old.map(|old| self.pool.make_lasting(old));
        }
        let mut delta = Delta::default();
        for page in undo.deltas.keys() {
            undo.deltas.read(page, &mut delta);
            self.add(page, &delta.0);
        }
        undo.words.all().for_each(|change| change.apply(Factor::ONE, self.touch(change.page)));
    }

    fn age_of_write(&self, page: PageNumber, epoch: Epoch) -> usize {
        assert!(epoch > self.oldest || !self.undo[1].has_whole(page), "page {page} went back an epoch");
        self.age(epoch)
    }

    fn age(&self, epoch: Epoch) -> usize {
        (epoch.0 - self.oldest.0) as usize
    }
}
