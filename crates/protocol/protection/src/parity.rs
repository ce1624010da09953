//! The parity that a node holds for other nodes' slabs.
//!
//! Whoever reads a parity finds that of the last commit. An epoch's messages wait beside it as they came, and are *due*
//! once the epoch commits. They go in a few at a time, and all before the next epoch's come, a repair takes a step, or a view begins.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use spanvm_memory::{Pool, prefetch};
use spanvm_planted::{planted, strikes};
use spanvm_units::{Epoch, Fill, PageNumber, Parity, SlabId, StripeId};

use crate::code::Factor;
use crate::column::Grid;
use crate::piece::Piece;
use crate::repair::{Place, Sum, Term};
use crate::tape::Tape;
use crate::word_log::{RECORD_BYTES, WordChange};
use crate::{Changes, Violation};

/// How many words are fetched from RAM side by side.
const PREFETCHED_WORDS: usize = 32;

#[derive(Debug)]
pub(crate) struct Parities {
    grid: Grid,
    pool: Arc<Pool>,
    /// A node has at most one parity of a stripe.
    pub sums: FxHashMap<StripeId, Sum>,
    /// Where each slab's changes go. A stripe that has been dropped stays, since its changes may be on their way.
    terms: FxHashMap<SlabId, Vec<(StripeId, Term)>>,
    /// The parities that are being filled from a base. Their terms are the base's and the differences, until they are complete.
    derived: FxHashMap<StripeId, Parity>,
    pub committed: Epoch,
    /// One epoch's messages, and the form and length of each.
    waiting: Tape,
    messages: VecDeque<(Form, usize)>,
    are_due: bool,
}

#[derive(Clone, Copy, Debug)]
enum Form {
    Pages,
    Words,
}

impl Parities {
    pub fn new(grid: Grid, pool: Arc<Pool>) -> Self {
        let (sums, terms, derived, committed, waiting, messages, are_due) = Default::default();
        Self { grid, pool, sums, terms, derived, committed, waiting, messages, are_due }
    }

    /// Drops what has not committed, and gives up every sum.
    pub fn leave_view(&mut self, committed: Epoch) -> FxHashMap<StripeId, Sum> {
        assert!(self.committed <= committed, "a view would undo the commit of epoch {}", self.committed);
        self.update(Piece::WHOLE);
        self.waiting.clear(&self.pool);
        self.messages.clear();
        self.terms.clear();
        self.derived.clear();
        self.committed = committed;
        std::mem::take(&mut self.sums)
    }

    pub fn hold(&mut self, parity: &Parity, sum: Sum) {
        self.add_terms(parity.stripe, Term::all_of(parity));
        self.sums.insert(parity.stripe, sum);
    }

    pub fn hold_empty(&mut self, fill: &Fill) {
        let stripe = fill.parity.stripe;
        self.add_terms(stripe, Term::all_to_read(fill));
        if let Some(base) = fill.base {
            if !planted("copy-misses-deltas") {
                self.add_terms(stripe, Term::all_copied(base));
            }
            self.derived.insert(stripe, fill.parity.clone());
        }
        self.sums.insert(stripe, Sum::empty(fill, self.grid));
    }

    /// Goes on with [`Sum::copy_from`]. Returns the next row, unless none is left.
    pub fn copy(&mut self, stripe: StripeId, base: StripeId, row: usize, pages: &mut usize) -> Option<usize> {
        let [Some(sum), Some(base)] = self.sums.get_disjoint_mut([&stripe, &base]) else {
            panic!("the base of stripe {stripe} has gone before it was copied")
        };
        Some(sum.copy_from(base, row, pages, &self.pool)).filter(|&row| row < self.grid.rows())
    }

    /// Every row of a parity has all that it wanted.
    pub fn finish(&mut self, stripe: StripeId) {
        self.sums.get_mut(&stripe).expect("a parity outlives its repair").finish();
        if let Some(parity) = self.derived.remove(&stripe) {
            self.terms.values_mut().for_each(|terms| terms.retain(|(id, _)| *id != stripe));
            self.add_terms(stripe, Term::all_of(&parity));
        }
    }

    fn add_terms(&mut self, stripe: StripeId, terms: impl Iterator<Item = (SlabId, Term)>) {
        terms.for_each(|(slab, term)| self.terms.entry(slab).or_default().push((stripe, term)));
    }

    /// Takes these slabs' changes even if no sum here includes them.
    pub fn expect_any(&mut self, slabs: impl Iterator<Item = SlabId>) {
        slabs.for_each(|slab| _ = self.terms.entry(slab).or_default());
    }

    /// A slab's part in a stripe whose parity is here. If that has a base too, this is the part that is read.
    pub fn term(&self, stripe: StripeId, slab: SlabId) -> Option<Term> {
        let terms = self.terms.get(&slab).filter(|_| self.sums.contains_key(&stripe))?;
        terms.iter().find_map(|&(id, term)| (id == stripe).then_some(term))
    }

    /// A slab's parts in the new parities that can take more now. One on a disk that is behind cannot.
    pub fn filling_terms(&self, slab: SlabId) -> impl Iterator<Item = (StripeId, Term)> {
        let takes_more =
            |sum: &Sum| sum.is_filling() && !(sum.logged.is_some() && self.pool.logs().is_behind());
        let terms = self.terms.get(&slab).into_iter().flatten().copied();
        terms.filter(move |(stripe, _)| self.sums.get(stripe).is_some_and(takes_more))
    }

    pub fn stage_pages(&mut self, changes: &Changes) -> Result<(), Violation> {
        changes.check()?;
        self.stage(Form::Pages, &changes.0, changes.records().map(|(page, _)| page))
    }

    pub fn stage_words(&mut self, records: &[u8]) -> Result<(), Violation> {
        WordChange::check(records)?;
        self.stage(Form::Words, records, WordChange::all_in(records).map(|change| change.page))
    }

    fn stage(
        &mut self,
        form: Form,
        message: &[u8],
        pages: impl Iterator<Item = PageNumber>,
    ) -> Result<(), Violation> {
        self.update(Piece::WHOLE);
        let has_spilled = self.pool.usage().spilled_pages > 0;
        for page in pages {
            let (slab, row) = self.grid.locate(page);
            let terms = self.terms.get(&slab).ok_or(Violation::NotTheHolder(page))?;
            // The commit must not wait for the disk one page at a time.
            if has_spilled {
                let frames = terms.iter().filter_map(|(stripe, _)| self.sums.get(stripe)?.column.get(row));
                frames.for_each(|frame| self.pool.expect_use(frame));
            }
        }
        self.waiting.append(message, &self.pool);
        self.messages.push_back((form, message.len()));
        Ok(())
    }

    /// An epoch has committed. A peer's answer may have said so already.
    pub fn commit(&mut self, epoch: Epoch) {
        if epoch > self.committed {
            (self.committed, self.are_due) = (epoch, !self.messages.is_empty());
        }
    }

    /// Puts in the messages that wait, which a replay knows to have committed.
    pub fn put_in_at_once(&mut self) {
        self.are_due = !self.messages.is_empty();
        self.update(Piece::WHOLE);
    }

    /// Puts in some of the messages that are due, and says whether any are left.
    pub fn update(&mut self, mut piece: Piece) -> bool {
        while let Some((form, bytes)) = self.messages.pop_front_if(|_| self.are_due && !piece.is_done()) {
            let message = self.waiting.take(bytes, &self.pool);
            if strikes("repeated-delta", 10) {
                self.apply(form, message.clone());
            }
            self.apply(form, message);
            piece.count(bytes);
            if self.messages.is_empty() {
                self.waiting.clear(&self.pool);
                self.are_due = false;
            }
        }
        self.are_due
    }

    fn apply(&mut self, form: Form, message: Vec<u8>) {
        match form {
            Form::Pages => {
                for (page, delta) in Changes(message).records() {
                    self.for_each_sum_of(page, |sum, row, factor, pool| sum.add(row, factor, delta, pool));
                }
            }
            Form::Words => {
                let mut fetched = Vec::with_capacity(PREFETCHED_WORDS);
                for records in message.chunks(PREFETCHED_WORDS * RECORD_BYTES) {
                    for change in WordChange::all_in(records) {
                        self.for_each_sum_of(change.page, |sum, row, factor, pool| {
                            match sum.place(row, pool) {
                                Place::Frame(frame) => {
                                    prefetch(frame.as_ptr().addr() + change.offset());
                                    fetched.push((change, factor, frame));
                                }
                                Place::Log(logged) => logged.add_word(row, factor, change, pool),
                            }
                        });
                    }
                    fetched.drain(..).for_each(|(change, factor, frame)| change.apply(factor, frame));
                }
            }
        }
    }

    /// Visits each sum that a page is a term of now, with the page's row and coefficient.
    #[inline]
    fn for_each_sum_of(&mut self, page: PageNumber, mut visit: impl FnMut(&mut Sum, usize, Factor, &Pool)) {
        let (slab, row) = self.grid.locate(page);
        for (stripe, term) in &self.terms[&slab] {
            if let Some(sum) = self.sums.get_mut(stripe).filter(|sum| sum.includes(row, *term)) {
                visit(sum, row, term.factor, &self.pool);
            }
        }
    }
}
