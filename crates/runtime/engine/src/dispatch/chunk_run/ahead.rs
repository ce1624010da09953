//! Finding the lines that an open chunk will miss.
//!
//! ```text
//! Running --a miss, with a plan--> Ahead ------the pass ends------> Fetching --there are links: another batch--+
//!  ^  |                                                               ^ | ^------------------------------------+
//!  |  +--- a miss at a scan's border ---------------------------------+ |
//!  +-------------------- nothing is left to find, or others wait -------+
//! ```

use spanvm_cpu::{Company, Findings, Want};
use spanvm_policy::Heuristic;
use spanvm_units::{Access, LineNumber, PageNumber, Rights};

use super::{ChunkBus, Need, Run};
use crate::chunker::{SIZABLE_INSTRUCTIONS, Stage};
use crate::dispatch::prefetch;

/// So many lines of a trail are left for leaving a lock.
const LINES_AFTER_END: usize = 3;
/// A batch takes a round trip, as a miss does, so links must lead to so many lines.
const LEAST_LINKED_LINES: usize = 2;
/// Copying a page for a chunk's undo, and sending it home at the cut, take longer than so many instructions on lines.
const SCATTERED_PAGE_INSTRUCTIONS: u64 = 2048;
/// A stack and the like are among the first so many pages that a chunk writes.
const HOT_PAGES: usize = 16;

type Lines = Vec<(LineNumber, Access)>;

impl Run<'_> {
    /// The chunk must wait for a line.
    pub(super) fn look_ahead(&mut self, missed @ (line, _): (LineNumber, Access)) -> Need {
        let cost = self.bus.guest.node.policy.miss_instructions(true);
        let company = match cost {
            Some(_) => self
                .guessing(|run| run.links.handle_miss(&run.chunk.hart, run.tlb, &mut run.bus, line.page())),
            None => Company::Unknown,
        };
        let mut lines = match company {
            Company::Window(wanted) => return self.fetch_window(&wanted, missed),
            Company::Item(wanted) => self.far_lines(&wanted),
            // An item often goes on in the next line, which costs far less than another round trip.
            Company::Unknown => {
                let next = Some(LineNumber(line.0 + 1)).filter(|next| next.page() == line.page());
                next.map(|next| (next, Access::Read)).into_iter().collect()
            }
        };
        let cost = cost.filter(|_| !self.chunk.is_ending && self.chunk.claims.is_empty());
        if let Some(limits) =
            cost.and_then(|_| self.planner.handle_miss(&self.chunk.hart, self.bus.lines.cache()))
        {
            self.runahead.start_within(&self.chunk.hart, limits, self.links.border(), *self.end_of_trail);
            return self.run_ahead(missed);
        }
        // The last gets a way for sure.
        lines.push(missed);
        Need::Lines(lines)
    }

    /// Gives a slice to a pass from a miss.
    pub(super) fn run_ahead(&mut self, missed: (LineNumber, Access)) -> Need {
        if !self.guessing(|run| run.executor.run_ahead(run.runahead, run.tlb, &mut run.bus)) {
            self.chunk.stage = Stage::Ahead { missed };
            return Need::Core;
        }
        let findings = self.runahead.take_findings();
        let is_trail = self.planner.handle_pass(&findings, self.bus.lines.cache());
        let Findings { wanted, guesses, .. } = findings;
        self.chunk.stage = Stage::Fetching { is_deep: is_trail };
        self.bus.buy_input(&wanted, guesses.last().filter(|_| is_trail).map(|last| last.line));
        let mut lines = self.far_lines(&wanted);
        if is_trail {
            *self.end_of_trail = lines.iter().nth_back(LINES_AFTER_END).map(|&(line, _)| line);
        }
        let rest =
            self.guessing(|run| run.links.handle_guesses(&run.chunk.hart, run.tlb, &mut run.bus, &guesses));
        lines.extend(self.far_lines(&rest));
        lines.extend(Some(missed).filter(|missed| lines.first().is_none_or(|first| first.0 != missed.0)));
        if is_trail { Need::Trail(lines) } else { Need::Lines(lines) }
    }

    /// The last batch has come. Returns what the next needs, if there is one.
    pub(super) fn look_further(&mut self) -> Option<Need> {
        if self.links.awaits_items() {
            let wanted = self.guessing(|run| run.links.follow(&run.chunk.hart, run.tlb, &mut run.bus));
            let lines = self.far_lines(&wanted);
            if lines.len() >= LEAST_LINKED_LINES {
                return Some(Need::Lines(lines));
            }
        }
        self.links.abandon();
        None
    }

    /// The real hart goes on. After a deep look it commits first, and again near the end of the trail.
    pub(super) fn stop_looking(&mut self, is_deep: bool) {
        self.runahead.stop();
        self.chunk.is_ending |= is_deep && self.chunk.instructions() >= SIZABLE_INSTRUCTIONS;
        let cache = self.bus.lines.cache();
        let last = self.end_of_trail.filter(|_| is_deep).and_then(|line| cache.way_of(line));
        last.inspect(|&way| cache.restrict(way, Rights::default()));
        self.chunk.stage = Stage::Running;
    }

    fn fetch_window(&mut self, wanted: &[Want], missed: (LineNumber, Access)) -> Need {
        (*self.end_of_trail, self.chunk.stage) = (None, Stage::Fetching { is_deep: true });
        self.bus.guest.node.policy.grains.on_items(wanted.iter().filter_map(Want::line));
        let mut lines = self.far_lines(wanted);
        lines.push(missed);
        Need::Trail(lines)
    }

    /// The chunk must end. If it has no room for more near pages, those in which it has changed only a line or two are a table's.
    pub(super) fn rent_scattered_pages(&mut self) {
        let (undo, grains) = (&self.bus.undo, &self.bus.guest.node.policy.grains);
        if undo.is_full()
            && !self.is_at_home
            && self.chunk.instructions() < SCATTERED_PAGE_INSTRUCTIONS * undo.pages().len() as u64
        {
            undo.barely_changed_pages(HOT_PAGES).for_each(|page| grains.on_scattered_write(page));
        }
    }

    /// Pages that should come whole are prefetched.
    fn far_lines(&self, wanted: &[Want]) -> Lines {
        prefetch::sort_by_grain(self.bus.guest, wanted)
    }

    /// Meanwhile no page is recalled for the chunk.
    pub(super) fn guessing<T>(&mut self, guess: impl FnOnce(&mut Self) -> T) -> T {
        self.bus.is_ahead = true;
        let result = guess(self);
        self.bus.is_ahead = false;
        result
    }
}

impl ChunkBus<'_> {
    /// A pass has ended. Only arrays that are read pay towards their pages: what is written, or found by a pointer, is likely to be shared.
    fn buy_input(&mut self, wanted: &[Want], last_guess: Option<LineNumber>) {
        let policy = &self.guest.node.policy;
        let read =
            wanted.iter().filter(|want| matches!(want, Want::Line(_, Access::Read))).filter_map(Want::line);
        policy.grains.on_finds(read.clone());
        if !policy.uses(Heuristic::StridePrefetch) {
            return;
        }
        let pages = self.streams.handle_reads(read, |line| self.lines.cache().is_used(line) == Some(true));
        pages.into_iter().for_each(|page| _ = policy.grains.on_stream(page));
        if let Some(line) = last_guess.filter(|&line| self.streams.handle_last_guess(line)) {
            self.buy(line.page());
        }
    }

    fn buy(&mut self, page: PageNumber) {
        if self.guest.node.is_ram(page) && self.guest.node.policy.grains.buy(page) {
            self.guest.memory(|memory| memory.prefetch((page, Access::Read)));
            self.note_bought(page);
        }
    }

    /// The chunk reads a page whole, which a stream may have reached.
    pub(super) fn follow_stream(&mut self, page: PageNumber) {
        self.streams.handle_vital_use(page).inspect(|&next| self.buy(next));
        let node = &self.guest.node;
        for next in self
            .streams
            .handle_use(page)
            .take_while(|&it| node.is_ram(it) && node.policy.grains.on_stream(it))
        {
            self.guest.memory(|memory| memory.prefetch((next, Access::Read)));
        }
    }
}
