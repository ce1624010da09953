//! The reads that no vCPU waits for: which comes next, and how many are under way.
//!
//! A shard finishes one [`Phase`] before it begins the next, and a read waits at its home only for reads of earlier phases.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use spanvm_units::{NodeId, SlabId, StripeId};

use super::{Sum, Term};

/// No home is asked for more than one part in so many of the window, so that a slow one holds up no other.
const HOMES_AT_ONCE: usize = 4;
/// A worker hears nothing else while it handles a read or an answer.
const MOST_READ_PAGES: usize = 16;
const FIRST_WINDOW_PAGES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    /// Takes a slab that was not lost out of a parity.
    Rebuild,
    /// Where a stripe has lost two slabs, the second parity reads what is left of the XOR, and so becomes one of them.
    SolvePair,
    /// The XOR then reads that slab, and becomes the other.
    FinishPair,
    /// Puts a slab that was not lost into a new parity.
    Fill,
    /// The same for one that was.
    FillFromRebuilt,
}

/// A slab that a parity must read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    pub phase: Phase,
    pub stripe: StripeId,
    pub slab: SlabId,
    pub term: Term,
    pub home: NodeId,
    /// Every row before this has been read.
    pub row: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Sweep {
    /// In the order of their phases.
    waiting: VecDeque<Source>,
    /// Each with the most pages that its answer may have.
    asked: Vec<(Source, usize)>,
    asked_pages: FxHashMap<NodeId, usize>,
    /// How many sources each parity has left.
    unfinished: FxHashMap<StripeId, usize>,
    pub window_pages: usize,
    /// Whether nothing may be read for now.
    pub is_held: bool,
    /// Whether new parities must stay empty for now.
    pub is_filling_held: bool,
}

impl Sweep {
    /// Forgets the last view's reads.
    pub fn restart(&mut self, mut sources: Vec<Source>) {
        sources.sort_by_key(|source| source.phase);
        (self.asked, self.asked_pages, self.unfinished) = Default::default();
        sources.iter().for_each(|source| *self.unfinished.entry(source.stripe).or_default() += 1);
        (self.waiting, self.window_pages) = (sources.into(), FIRST_WINDOW_PAGES);
    }

    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        self.asked.iter().map(|(source, _)| source).chain(&self.waiting)
    }

    /// Forgets the new parities, and returns their stripes.
    pub fn drop_fills(&mut self) -> Vec<StripeId> {
        assert!(self.is_filling_held, "a stripe is given up only while it is empty");
        let first = self.waiting.partition_point(|source| source.phase < Phase::Fill);
        self.waiting.drain(first..).map(|source| source.stripe).collect()
    }

    /// The next read that there is room for, and its size in pages. Only a new parity is put on disk, so only that waits for one.
    pub fn poll_read(
        &mut self,
        sums: &mut FxHashMap<StripeId, Sum>,
        is_disk_behind: bool,
    ) -> Option<(Source, usize)> {
        let home_pages = self.window_pages.div_ceil(HOMES_AT_ONCE);
        loop {
            let phase = self.sources().next()?.phase;
            let is_full = self.asked.iter().map(|(_, pages)| pages).sum::<usize>() >= self.window_pages;
            if is_full || self.is_held || (self.is_filling_held || is_disk_behind) && phase >= Phase::Fill {
                return None;
            }
            let has_room =
                |source: &Source| self.asked_pages.get(&source.home).is_none_or(|&pages| pages < home_pages);
            let next = self.waiting.iter().take_while(|source| source.phase == phase).position(has_room)?;
            let source = self.waiting.remove(next)?;
            let sum = sums.get_mut(&source.stripe).expect("a parity outlives its repair");
            if let Some(row) = sum.next_wanted(source.row, source.term) {
                let read =
                    (Source { row, ..source }, home_pages.min(MOST_READ_PAGES).min(sum.rows_to_read() - row));
                *self.asked_pages.entry(source.home).or_default() += read.1;
                self.asked.push(read);
                return Some(read);
            }
            if *self.unfinished.entry(source.stripe).and_modify(|sources| *sources -= 1).or_default() == 0 {
                sum.finish();
            }
        }
    }

    /// A read has been answered. The next begins at the first row that is still wanted.
    pub fn handle_answer(&mut self, stripe: StripeId, slab: SlabId) {
        for (source, pages) in self.asked.extract_if(.., |(it, _)| (it.stripe, it.slab) == (stripe, slab)) {
            *self.asked_pages.entry(source.home).or_default() -= pages;
            self.waiting.push_front(source);
        }
    }
}
