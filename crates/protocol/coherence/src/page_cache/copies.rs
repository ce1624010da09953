//! Copies of other homes' pages, which give way when the node needs their room.
//!
//! A copy is evicted, or it is *compressed*. Then it has all its rights, but no frame and no TLB. Nothing ever waits for a
//! compressed copy, since the caller can decompress it at once.

use std::cmp::Reverse;

use spanvm_units::{Access, PageNumber};

use super::{Busy, HolderAction, Out, PageCache, Reason, TlbSet};

const MOST_RANKED: usize = 4096;
/// One instruction may ask for its page twice: to read it, and to write it.
const MOST_IDLE_USES: u8 = 2;

impl<F: Copy> PageCache<F> {
    /// The `count` most used of some thousands of its pages, be they copies or the home's own, in that order.
    pub fn most_used(&self, count: usize) -> Vec<PageNumber> {
        let mut pages: Vec<_> =
            self.held.iter().take(MOST_RANKED).map(|(page, held)| (held.uses, page)).collect();
        pages.sort_unstable_by_key(|&(uses, _)| Reverse(uses));
        pages.into_iter().take(count).map(|(_, page)| page).collect()
    }

    /// Up to `count` of the copies, the most used ones.
    pub fn busiest_copies(&self, count: usize) -> Vec<PageNumber> {
        let mut copies: Vec<PageNumber> = self.cache.sample().collect();
        if copies.len() > count {
            copies.select_nth_unstable_by_key(count, |page| Reverse(self.held[page].uses));
            copies.truncate(count);
        }
        copies
    }

    /// How many copies have frames, besides those on their way out.
    pub fn copies(&self) -> usize {
        self.cache.len()
    }

    /// The copy whose turn it is to be evicted or compressed, unless that is busy.
    pub fn choose_copy(&mut self) -> Option<PageNumber> {
        self.cache.choose(|page| self.busy.contains_key(&page))
    }

    /// The same, but a copy that has been asked for again and again is passed over, at the cost of a quarter of its count.
    ///
    /// Otherwise a copy is spared only once it has been evicted and missed. So a cache that shrinks in a new view would first
    /// give up the busiest, which came first.
    pub fn choose_idle_copy(&mut self) -> Option<PageNumber> {
        loop {
            let page = self.choose_copy()?;
            let uses = &mut self.held.get_mut(&page).expect("a copy is held").uses;
            if *uses <= MOST_IDLE_USES {
                return Some(page);
            }
            *uses -= uses.div_ceil(4);
        }
    }

    /// Starts to give up a copy, unless it is busy.
    pub fn evict(&mut self, page: PageNumber, out: &mut Out<F>) {
        if !self.busy.contains_key(&page) {
            self.start_unmapping(page, None, Reason::Eviction, out);
        }
    }

    /// Starts to compress a copy, if it is still here and has a frame. One that is busy keeps its frame.
    pub fn compress(&mut self, page: PageNumber, out: &mut Out<F>) {
        match self.held.get(&page).and_then(|held| held.frame) {
            Some(_) if self.busy.contains_key(&page) => self.keep_decompressed(page),
            Some(_) => self.start_unmapping(page, None, Reason::Compression, out),
            None => {}
        }
    }

    /// Whether a page is here without a frame.
    pub fn is_compressed(&self, page: PageNumber) -> bool {
        self.held.get(&page).is_some_and(|held| held.frame.is_none())
    }

    /// A compressed copy has a frame again. Before the epoch ends, the caller must [compress](Self::compress) it or
    /// [keep](Self::keep_decompressed) it.
    pub fn handle_decompressed(&mut self, page: PageNumber, frame: F) {
        self.held.get_mut(&page).expect("a compressed page is held").frame = Some(frame);
    }

    /// A copy that was decompressed takes its turn with the others again, unless it is on its way out.
    pub fn keep_decompressed(&mut self, page: PageNumber) {
        if self.is_staying(page, Access::Read) && !self.cache.contains(page) {
            self.cache.insert(page);
        }
    }

    pub(super) fn finish_compressing(&mut self, page: PageNumber, out: &mut Out<F>) {
        let held = self.held.get_mut(&page).expect("a page is held while it is compressed");
        (held.tlbs, held.is_sealed) = (TlbSet::default(), false);
        if self.busy[&page] == Busy::default() {
            out.extend(held.frame.take().map(|frame| HolderAction::Compress { page, frame }));
        } else {
            self.cache.insert(page);
        }
        self.advance(page, out);
    }
}
