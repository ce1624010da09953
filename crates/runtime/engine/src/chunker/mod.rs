//! A vCPU's side of [chunks](spanvm_chunks): the open chunk, its undo, and the answers that it waits for.
//!
//! A chunk runs a copy of the hart, in user mode. The vCPU's own hart stays where the chunk began, so checkpoints and
//! interrupts need not know of chunks. It uses two kinds of memory:
//!
//! - *Far* lines are [copies](peeked), which their homes check and change at the commit.
//! - *Near* pages are held by the node, and are used in place. Nobody else may write one that the chunk reads, or use one
//!   that it writes, until it has ended. One that it writes is copied first.
//!
//! So an open chunk keeps others waiting. It waits only for what comes regardless, or gives the wait up when it is
//! [told to end](Chunker::hurry). A cut undoes it.
//!
//! A short chunk that a trap has ended *keeps* its holds. The next then needs no vote if it uses no other words, as in a loop
//! of system calls. The holds end before the vCPU waits for anything or runs for long, and at a cut.

mod peeked;

use std::time::Duration;

use spanvm_chunks::Coordinator;
use spanvm_cpu::{Hart, Links, Planner, Runahead, RunaheadOptions};
use spanvm_memory::{Frame, PageBytes};
use spanvm_policy::{Calls, Conflicts, LineStreams, Whereabouts};
use spanvm_units::{Access, LINE_BYTES, LineNumber, PageNumber};

pub(crate) use self::peeked::Peeked;

/// A chunk of so many instructions is worth a commit of its own.
pub(crate) const SIZABLE_INSTRUCTIONS: u64 = 20_000;
/// Lines are swept after each deep pass, and otherwise after so much time or so many requests.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
const REQUESTS_PER_SWEEP: u32 = 1024;

/// All of it may be dropped while no chunk is open and no hold is kept.
pub(crate) struct Chunker {
    pub lines: Peeked,
    pub undo: NearUndo,
    pub runahead: Runahead,
    pub planner: Planner,
    pub links: Links,
    pub streams: LineStreams,
    pub conflicts: Conflicts,
    pub calls: Calls,
    pub whereabouts: Whereabouts,
    pub open: Option<Chunk>,
    pub coordinator: Coordinator,
    /// When the holds that it keeps should end.
    pub holds_until: Duration,
    /// One of the last lines that a deep pass has found. Its use ends a chunk, which so commits before the next pass.
    pub end_of_trail: Option<LineNumber>,
    /// The time of the last sweep, and the count of requests then.
    swept_at: (Duration, u32),
}

pub(crate) struct Chunk {
    pub hart: Hart,
    /// The hart's count of instructions, and the host's time, when it began.
    pub began: u64,
    pub began_at: Duration,
    pub stage: Stage,
    /// Whether it is to end once it holds no lock, and whether others wait for that.
    pub is_ending: bool,
    pub is_hurried: bool,
    /// How many steps it has taken since, in a lock.
    pub overtime: u32,
    /// The lines that it has fetched for their claimed words.
    pub claims: Vec<LineNumber>,
    /// The count of instructions at its last miss, and how often it has missed there.
    pub misses_at: (u64, u32),
    /// Pages that should be used whole from now on.
    pub bought: Vec<PageNumber>,
    /// How often a busy home has put off its vote.
    pub deferrals: u32,
}

pub(crate) enum Stage {
    Running,
    /// A pass of runahead runs from a miss.
    Ahead {
        missed: (LineNumber, Access),
    },
    /// What that has found is on its way.
    Fetching {
        is_deep: bool,
    },
    /// Its homes have been asked to prepare it. If one is busy they are asked again, unless it is hurried.
    Voting(Sequel),
}

/// What follows a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sequel {
    Chunk,
    /// The vCPU's own hart runs.
    Hart,
    /// The same, but it only waits for a word to change.
    Spin,
}

/// The near pages that the open chunk may have written, as they were.
#[derive(Default)]
pub(crate) struct NearUndo(Vec<(PageNumber, Frame, PageBytes)>);

impl NearUndo {
    const MOST_PAGES: usize = 64;

    pub fn has(&self, page: PageNumber) -> bool {
        self.0.iter().any(|&(kept, ..)| kept == page)
    }

    pub fn of(&self, page: PageNumber) -> Option<PageBytes> {
        self.0.iter().find(|it| it.0 == page).map(|it| it.2)
    }

    /// In the order in which they were first written.
    pub fn pages(&self) -> impl ExactSizeIterator<Item = PageNumber> {
        self.0.iter().map(|it| it.0)
    }

    /// Those of them, but for the first so many, of which at most two lines have changed.
    pub fn barely_changed_pages(&self, skipped: usize) -> impl Iterator<Item = PageNumber> {
        let is_barely_changed = |(_, frame, before): &&(_, Frame, PageBytes)| {
            let now = frame.to_bytes();
            let lines = std::iter::zip(now.as_chunks::<LINE_BYTES>().0, before.as_chunks().0);
            lines.filter(|(now, before)| now != before).nth(2).is_none()
        };
        self.0.iter().skip(skipped).filter(is_barely_changed).map(|it| it.0)
    }

    pub fn is_full(&self) -> bool {
        self.0.len() == Self::MOST_PAGES
    }

    pub fn keep(&mut self, page: PageNumber, frame: Frame) {
        if !self.has(page) {
            self.0.push((page, frame, frame.to_bytes()));
        }
    }
}

impl Chunk {
    pub fn instructions(&self) -> u64 {
        self.hart.retired() - self.began
    }
}

impl Chunker {
    /// One that can keep so many lines.
    pub fn new(lines: usize) -> Self {
        let (undo, conflicts, open, swept_at) = Default::default();
        let (lines, runahead) = (Peeked::new(lines), Runahead::new(RunaheadOptions::default()));
        Self {
            lines,
            undo,
            runahead,
            conflicts,
            calls: Calls::default(),
            whereabouts: Whereabouts::default(),
            open,
            coordinator: Coordinator::default(),
            holds_until: Duration::ZERO,
            end_of_trail: None,
            planner: Planner::default(),
            links: Links::default(),
            streams: LineStreams::default(),
            swept_at,
        }
    }

    pub fn begin(&mut self, hart: &Hart, now: Duration) {
        assert!(hart.may_be_tentative(), "only a program with paging runs in chunks");
        if now >= self.swept_at.0 + SWEEP_INTERVAL
            || self.coordinator.requests().wrapping_sub(self.swept_at.1) >= REQUESTS_PER_SWEEP
        {
            self.sweep(now);
        }
        let chunk = Chunk {
            hart: hart.without_interrupts(),
            began: hart.retired(),
            began_at: now,
            stage: Stage::Running,
            is_ending: false,
            is_hurried: false,
            overtime: 0,
            claims: Vec::new(),
            misses_at: (0, 0),
            bought: Vec::new(),
            deferrals: 0,
        };
        assert!(self.open.replace(chunk).is_none(), "a vCPU has one chunk at a time");
    }

    /// Keeps or undoes what the open chunk has done to this node's memory.
    pub fn end(&mut self, has_committed: bool, now: Duration) -> Chunk {
        let chunk = self.open.take().expect("a chunk is open");
        match chunk.instructions() {
            1.. if has_committed => self.conflicts.on_commit(now),
            instructions => self.conflicts.on_failure(instructions),
        }
        if has_committed && self.lines.holds_lock() {
            self.conflicts.on_commit_in_lock();
        }
        for (_, frame, bytes) in self.undo.0.iter().filter(|_| !has_committed) {
            frame.write(0, bytes);
        }
        self.undo.0.clear();
        let has_spun = matches!(chunk.stage, Stage::Voting(Sequel::Spin))
            && chunk.instructions() < SIZABLE_INSTRUCTIONS / 2;
        self.lines.end_chunk(has_committed, !(has_committed && has_spun), &self.conflicts);
        chunk.bought.iter().for_each(|&page| _ = self.lines.drop_page(page));
        chunk
    }

    pub fn sweep(&mut self, now: Duration) {
        self.links.handle_sweep(self.lines.cache());
        self.lines.sweep();
        self.swept_at = (now, self.coordinator.requests());
    }

    /// Others wait for the open chunk, if there is one. Says whether there is.
    pub fn hurry(&mut self) -> bool {
        self.open.as_mut().map(|chunk| (chunk.is_ending, chunk.is_hurried) = (true, true)).is_some()
    }

    /// Whether others may be waiting for the open chunk, or for its holds.
    pub fn is_awaited(&self) -> bool {
        self.coordinator.may_hold() || self.open.as_ref().is_some_and(|chunk| chunk.is_hurried)
    }

    /// Whether the vCPU should wait for the homes. After a busy one it need not.
    pub fn awaits_homes(&self) -> bool {
        match &self.open {
            Some(chunk) if self.coordinator.is_deferred() => {
                !self.coordinator.are_homes_ready() && !chunk.is_hurried
            }
            Some(_) => self.coordinator.awaits_answers(),
            None => !self.coordinator.are_homes_ready(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_that_is_filled_or_is_among_the_first_is_not_barely_changed() {
        let mut undo = NearUndo::default();
        for (page, lines) in [1, 1, 2, 3, 64].into_iter().enumerate() {
            let frame = Frame::leak();
            undo.keep(PageNumber(page as u32), frame);
            (0..lines).for_each(|line| frame.store::<8>(line * LINE_BYTES + 8, 7));
        }
        assert_eq!(Vec::from_iter(undo.barely_changed_pages(1)), [PageNumber(1), PageNumber(2)]);
    }
}
