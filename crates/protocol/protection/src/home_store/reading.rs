//! A home store's two sides of a [repair](crate::repair): it reads for its parities, and answers for its slabs.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use spanvm_planted::planted;
use spanvm_units::{PageNumber, SlabId, StripeId};

use super::{Action, HomeStore, Message};
use crate::repair::{Answer, Phase, Purpose, Read, Source, Sum};
use crate::{Changes, Piece, Violation};

/// How many missed pages of a column may be asked for at once. The rest of a fault storm waits here.
const MAX_ASKED: usize = 2;

/// Who waits for the lost pages of one column, in this view.
#[derive(Debug)]
pub(super) struct Rebuild {
    stripe: StripeId,
    /// The stripe's other slabs.
    sources: Vec<Source>,
    /// Rows that a vCPU waits for: those that have been asked for, and the rest in order.
    asked: BTreeSet<usize>,
    demanded: VecDeque<usize>,
    /// Other nodes' reads, with the row that each waits for and its first page.
    readers: Vec<(usize, PageNumber, Read)>,
}

impl Rebuild {
    pub fn new(stripe: StripeId, sources: Vec<Source>) -> Self {
        let (asked, demanded, readers) = Default::default();
        Self { stripe, sources, asked, demanded, readers }
    }
}

/// Reading.
impl HomeStore {
    /// Whether a page must be rebuilt before it is used.
    pub fn is_lost(&self, page: PageNumber) -> bool {
        let (slab, row) = self.grid.locate(page);
        self.lost_rows(slab).is_some_and(|sum| sum.has(row))
    }

    /// Rebuilds a lost page ahead of the others. [`Action::Found`] follows.
    pub fn demand(&mut self, page: PageNumber, out: &mut Vec<Action>) {
        let (slab, row) = self.grid.locate(page);
        self.rebuilds.get_mut(&slab).expect("only a lost page is demanded").demanded.push_back(row);
        self.ask_for_demanded(slab, out);
    }

    pub(super) fn lost_rows(&self, slab: SlabId) -> Option<&Sum> {
        self.rebuilds.get(&slab).map(|rebuild| &self.parities.sums[&rebuild.stripe])
    }

    /// Asks for the reads that there is room for. Call it once the disk is no longer behind.
    pub fn continue_sweep(&mut self, out: &mut Vec<Action>) {
        let is_disk_behind = self.pool.logs().is_behind();
        while let Some((source, pages)) = self.sweep.poll_read(&mut self.parities, is_disk_behind) {
            out.push(self.read(source, Purpose::Sweep, pages));
        }
    }

    fn ask_for_demanded(&mut self, slab: SlabId, out: &mut Vec<Action>) {
        while let Some(rebuild) = self.rebuilds.get_mut(&slab).filter(|it| it.asked.len() < MAX_ASKED)
            && let Some(row) = rebuild.demanded.pop_front()
        {
            self.ask_for_row(slab, row, out);
        }
    }

    fn ask_for_row(&mut self, slab: SlabId, row: usize, out: &mut Vec<Action>) {
        let rebuild = self.rebuilds.get_mut(&slab).expect("the slab is being rebuilt");
        let sum = &self.parities.sums[&rebuild.stripe];
        if sum.has(row) && rebuild.asked.insert(row) {
            let wanted = self.rebuilds[&slab].sources.iter().filter(|source| sum.wants(row, source.term));
            out.extend(wanted.map(|&source| self.read(Source { row, ..source }, Purpose::Miss, 1)));
        }
    }

    fn read(&self, source: Source, purpose: Purpose, pages: usize) -> Action {
        let read = Read { reader: self.me, stripe: source.stripe, purpose, most_pages: pages as u8 };
        Action::Send(source.home, self.grid.page(source.slab, source.row), Message::Read(read))
    }

    pub(super) fn handle_answer(
        &mut self,
        first: PageNumber,
        answer: &Answer,
        out: &mut Vec<Action>,
    ) -> Result<(), Violation> {
        let ((slab, rows), stripe) = (self.check_answer(first, answer)?, answer.read.stripe);
        // No commit waits for an answer on the pages lane, so one may outlast its repair.
        let Some(term) = self.parities.term(stripe, slab) else { return Ok(()) };
        let lost =
            self.rebuilds.iter().find_map(|(&lost, rebuild)| (rebuild.stripe == stripe).then_some(lost));
        self.parities.commit(answer.epoch);
        self.parities.update(Piece::WHOLE);

        if let Some(pages) = answer.pages_at(self.parities.committed) {
            let pages = Vec::from_iter(pages.map(|(page, content)| (self.grid.locate(page).1, content)));
            self.read_pages += pages.len();
            let mut takers = vec![(stripe, term)];
            if answer.read.purpose == Purpose::Sweep && (answer.paired.is_empty() || planted("shared-pair")) {
                takers.extend(self.sweep.bystanders(stripe, slab, &self.parities));
            }
            for (stripe, term) in takers {
                let sum = self.parities.sums.get_mut(&stripe).expect("the slab is a term of it");
                for &(row, content) in &pages {
                    if sum.wants(row, term) && !content.is_empty() {
                        sum.add(row, term.factor, content, &self.pool);
                    }
                }
                for row in rows.clone() {
                    let is_paired = answer.paired.contains(&self.grid.page(slab, row));
                    if sum.wants(row, term)
                        && let Some(frame) = sum.handle_added(row, term, is_paired, &self.pool)
                    {
                        let page = self.grid.page(lost.expect("only a rebuild yields a page"), row);
                        *self.store.slot(page) = Some(frame);
                        out.push(Action::Found(page));
                    }
                }
            }
        } else if let Some(lost) = lost.filter(|_| self.parities.sums[&stripe].wants(rows.start, term)) {
            let again = self.rebuilds[&lost].sources.iter().filter(|source| source.slab == slab);
            out.extend(
                again
                    .map(|&source| self.read(Source { row: rows.start, ..source }, Purpose::RepeatedMiss, 1)),
            );
        }

        lost.into_iter().for_each(|lost| self.serve_waiters(lost, &rows, out));
        if answer.read.purpose == Purpose::Sweep {
            self.sweep.handle_answer(stripe, slab);
            self.continue_sweep(out);
        }
        Ok(())
    }

    /// Returns the slab and the rows that it is about.
    fn check_answer(&self, first: PageNumber, answer: &Answer) -> Result<(SlabId, Range<usize>), Violation> {
        if answer.epoch > self.store.committed().next() {
            return Err(Violation::ImpossibleEpoch(answer.epoch));
        }
        let versions = || answer.staged.iter().chain([&answer.committed]);
        versions().try_for_each(Changes::check)?;
        let (slab, first_row) = self.grid.locate(first);
        let rows = first_row..first_row + answer.rows as usize;
        let mut places = versions().flat_map(Changes::records).map(|(page, _)| self.grid.locate(page));
        let is_in_place =
            rows.end <= self.grid.rows() && places.all(|(of, row)| of == slab && rows.contains(&row));
        is_in_place.then_some((slab, rows)).ok_or(Violation::MalformedDelta)
    }

    /// Some rows of a lost slab have come nearer to being pages.
    fn serve_waiters(&mut self, slab: SlabId, rows: &Range<usize>, out: &mut Vec<Action>) {
        let rebuild = self.rebuilds.get_mut(&slab).expect("the slab is being rebuilt");
        let sum = &self.parities.sums[&rebuild.stripe];
        rebuild.asked.retain(|&row| sum.has(row));
        for (_, first, read) in Vec::from_iter(rebuild.readers.extract_if(.., |(row, ..)| rows.contains(row)))
        {
            self.answer(first, read, out);
        }
        self.ask_for_demanded(slab, out);
    }
}

/// Answering.
impl HomeStore {
    pub(super) fn handle_read(
        &mut self,
        first: PageNumber,
        read: Read,
        out: &mut Vec<Action>,
    ) -> Result<(), Violation> {
        let is_due = self.sinks.contains(self.grid.locate(first).0, read.reader);
        is_due.then(|| self.answer(first, read, out)).ok_or(Violation::NotTheHome(first))
    }

    fn answer(&mut self, first: PageNumber, read: Read, out: &mut Vec<Action>) {
        let ((slab, first_row), grid) = (self.grid.locate(first), self.grid);
        let last_end = if read.purpose == Purpose::Sweep { grid.rows() } else { first_row + 1 };
        let lost = self.lost_rows(slab);
        let is_lost = |row: &usize| lost.is_some_and(|sum| sum.has(*row));
        let mut used = (first_row..last_end)
            .filter(|row| is_lost(row) || !self.store.is_untouched(grid.page(slab, *row)));
        let rows = Vec::from_iter(used.by_ref().take(read.most_pages.into()));
        let end = used.next().unwrap_or(last_end);

        if let Some(&row) = rows.iter().rfind(|row| is_lost(row) && !self.may_pair(slab, **row, read)) {
            self.rebuilds.get_mut(&slab).expect("the row is lost").readers.push((row, first, read));
            // It does not wait its turn, since the misses ahead of it may be waiting for the reader's.
            if read.purpose != Purpose::Sweep {
                self.ask_for_row(slab, row, out);
            }
            return;
        }

        let (mut committed, mut paired) = (Changes::with_room_for(rows.len()), Vec::new());
        let mut staged = self.unsent.as_ref().map(|_| Changes::default());
        rows.iter()
            .filter_map(|&row| self.store.frame(grid.page(slab, row)))
            .for_each(|it| self.pool.expect_use(it));
        for (row, page) in rows.into_iter().map(|row| (row, grid.page(slab, row))) {
            // Only an XOR is paired, and that is never on disk.
            if let Some(pair) = lost.and_then(|sum| sum.column.get(row)) {
                committed.push_frame(page, pair);
                paired.push(page);
                continue;
            }
            self.store.push_committed(page, &mut committed);
            if let Some(staged) = staged.as_mut().filter(|_| self.store.oldest_undo().may_have_changed(page))
            {
                self.store.push_staged(page, staged);
            }
        }
        if read.purpose == Purpose::Sweep {
            self.sinks.handle_read(slab, read.reader, end);
        }
        let (rows, epoch) = ((end - first_row) as u32, self.store.committed());
        let answer = Answer { read, rows, epoch, committed, staged, paired };
        out.push(Action::Send(read.reader, first, Message::Answer(answer.into())));
    }

    /// Whether a lost row is the XOR of just two pages, of which the reader has lost the other.
    fn may_pair(&self, slab: SlabId, row: usize, read: Read) -> bool {
        let Rebuild { stripe, sources, .. } = &self.rebuilds[&slab];
        let twin = sources.iter().find(|source| source.phase == Phase::FinishPair && *stripe == read.stripe);
        twin.is_some_and(|twin| self.parities.sums[stripe].wants_only(row, twin.term))
    }
}
