//! The reads that no vCPU waits for: which comes next, and how many are under way.
//!
//! A shard finishes one [`Phase`] before it begins the next, and a read waits at its home only for reads of earlier phases.
//! A read for one parity also serves the new parities that cover its slab, whose own turn then finds nothing left to read.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;
use spanvm_units::{NodeId, SlabId, StripeId};

use super::Term;
use crate::parity::Parities;

/// No home is asked for more than one part in so many of the window, so that a slow one holds up no other.
const HOMES_AT_ONCE: usize = 4;
/// A worker hears nothing else while it handles a read or an answer.
const MOST_READ_PAGES: usize = 16;
const FIRST_WINDOW_PAGES: usize = 8;
/// An epoch copies so many windows of parity, which is cheaper than to read them.
const COPIED_WINDOWS: usize = 4;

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

/// A new parity that must copy its base.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BaseCopy {
    pub stripe: StripeId,
    pub base: StripeId,
    /// Every row before this has been copied.
    pub row: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Sweep {
    /// They are made beside the rebuild, and [`Phase::Fill`] waits for them.
    copies: Vec<BaseCopy>,
    /// In the order of their phases.
    waiting: VecDeque<Source>,
    /// Each with the most pages that its answer may have.
    asked: Vec<(Source, usize)>,
    asked_pages: FxHashMap<NodeId, usize>,
    /// How many sources and copies each parity has left.
    unfinished: FxHashMap<StripeId, usize>,
    pub window_pages: usize,
    /// Whether nothing may be read for now.
    pub is_held: bool,
    /// Whether new parities must stay empty for now.
    pub is_filling_held: bool,
}

impl Sweep {
    /// Forgets the last view's reads.
    pub fn restart(&mut self, mut sources: Vec<Source>, copies: Vec<BaseCopy>) {
        sources.sort_by_key(|source| source.phase);
        (self.asked, self.asked_pages, self.unfinished) = Default::default();
        let stripes = sources.iter().map(|source| source.stripe).chain(copies.iter().map(|copy| copy.stripe));
        stripes.for_each(|stripe| *self.unfinished.entry(stripe).or_default() += 1);
        (self.waiting, self.copies, self.window_pages) = (sources.into(), copies, FIRST_WINDOW_PAGES);
    }

    pub fn is_done(&self) -> bool {
        self.sources().next().is_none() && self.copies.is_empty()
    }

    /// Makes an epoch's part of the copies.
    pub fn copy_some(&mut self, parities: &mut Parities, is_disk_behind: bool) {
        let mut pages = self.window_pages.saturating_mul(COPIED_WINDOWS);
        while !(self.is_held || self.is_filling_held || is_disk_behind)
            && let Some(BaseCopy { stripe, base, row }) = self.copies.pop()
        {
            match parities.copy(stripe, base, row, &mut pages) {
                Some(row) => return self.copies.push(BaseCopy { stripe, base, row }),
                None => self.count_finished(stripe, parities),
            }
        }
    }

    /// The parities that take a slab's true pages when they come, beside the one that has asked.
    pub fn bystanders(&self, stripe: StripeId, slab: SlabId, parities: &Parities) -> Vec<(StripeId, Term)> {
        let others = parities.filling_terms(slab).filter(|(other, _)| *other != stripe);
        if self.is_filling_held { Vec::new() } else { others.collect() }
    }

    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        self.asked.iter().map(|(source, _)| source).chain(&self.waiting)
    }

    /// Forgets the new parities, and returns their stripes.
    pub fn drop_fills(&mut self) -> Vec<StripeId> {
        assert!(self.is_filling_held, "a stripe is given up only while it is empty");
        let first = self.waiting.partition_point(|source| source.phase < Phase::Fill);
        let copied = self.copies.drain(..).map(|copy| copy.stripe);
        self.waiting.drain(first..).map(|source| source.stripe).chain(copied).collect()
    }

    /// The next read that there is room for, and its size in pages. Only a new parity is put on disk, so only that waits for one.
    pub fn poll_read(&mut self, parities: &mut Parities, is_disk_behind: bool) -> Option<(Source, usize)> {
        let home_pages = self.window_pages.div_ceil(HOMES_AT_ONCE);
        let must_fills_wait = self.is_filling_held || is_disk_behind || !self.copies.is_empty();
        loop {
            let phase = self.sources().next()?.phase;
            let is_full = self.asked.iter().map(|(_, pages)| pages).sum::<usize>() >= self.window_pages;
            if is_full || self.is_held || must_fills_wait && phase >= Phase::Fill {
                return None;
            }
            let may_ask = |source: &Source| {
                self.asked_pages.get(&source.home).is_none_or(|&pages| pages < home_pages)
                    && self.asked.iter().all(|(asked, _)| asked.slab != source.slab)
            };
            let next = self.waiting.iter().take_while(|source| source.phase == phase).position(may_ask)?;
            let source = self.waiting.remove(next)?;
            let Some(rows) = self.wanted_rows(source, parities) else {
                self.count_finished(source.stripe, parities);
                continue;
            };
            let read =
                (Source { row: rows.start, ..source }, home_pages.min(MOST_READ_PAGES).min(rows.len()));
            *self.asked_pages.entry(source.home).or_default() += read.1;
            self.asked.push(read);
            return Some(read);
        }
    }

    /// From the next row that is wanted of a source, to the last that may be.
    ///
    /// A read to solve a pair asks for nothing but its own rows, since its home could wait for the others for ever.
    fn wanted_rows(&self, source: Source, parities: &Parities) -> Option<Range<usize>> {
        let mut takers = vec![(source.stripe, source.term)];
        if !matches!(source.phase, Phase::SolvePair | Phase::FinishPair) {
            takers.extend(self.bystanders(source.stripe, source.slab, parities));
        }
        let sums = Vec::from_iter(takers.iter().map(|(stripe, term)| (&parities.sums[stripe], *term)));
        let end = sums.iter().map(|(sum, _)| sum.rows_to_read()).max()?;
        Some((source.row..end).find(|&row| sums.iter().any(|(sum, term)| sum.wants(row, *term)))?..end)
    }

    fn count_finished(&mut self, stripe: StripeId, parities: &mut Parities) {
        if *self.unfinished.entry(stripe).and_modify(|parts| *parts -= 1).or_default() == 0 {
            parities.finish(stripe);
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
