//! A node's frames: home pages, copies, undo and parity all come from one pool.
//!
//! The pool's users keep within their shares of its budget. When they cannot, as after the loss of a node, the
//! frames beyond the budget live in a file. So allocation does not fail, and a cut or a commit never waits for
//! memory, for as long as that file works. The pool never uses more RAM than its budget, so while the file has no room
//! for a burst it is *cramped*, and keeps that room free in RAM.
//!
//! Frames stay where they were put. So a node whose slabs will not fit divides its RAM beforehand. Lasting frames,
//! of slabs and parity, then go to the file when their part is full, and leave the other to copies and undo, which
//! are written all the time.

use std::fs::File;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use spanvm_units::PAGE_BYTES;

use crate::bank::Bank;
use crate::patterns::Patterns;
use crate::spill::{Failures, Spill, SpillError};
use crate::{Frame, FrameTable, LineWords, Log, LogFile};

/// So much of the file is in RAM at a time, unless a division leaves room for more.
const BUDGET_PER_CACHED_PAGE: usize = 256;
/// The part of the budget that is kept free.
const BUDGET_PER_SLACK_PAGE: usize = 32;
const MOST_SLACK_PAGES: usize = 65_536;
/// Views do not plan for a burst of undo or of messages, which may take this part of the budget.
const BUDGET_PER_BURST_PAGE: usize = 16;
const LEAST_BURST_PAGES: usize = 4096;
/// That is four times what a table needs for frames whose pages lie together.
const BUDGET_PER_FRAME_TABLE_BYTE: usize = 256;

/// The source of every frame on a node.
pub struct Pool {
    whole: Bank,
    /// Takes the place of `whole`.
    division: OnceLock<Division>,
    spill: Spill,
    patterns: Patterns,
    logs: Arc<LogFile>,
    /// How large the file could grow, and how much of a burst it could not take.
    file_pages: AtomicUsize,
    reserve_pages: AtomicUsize,
}

struct Division {
    lasting: Bank,
    working: Bank,
}

/// How much of a pool is in use, in pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// In RAM now.
    pub ram_pages: usize,
    /// In RAM at the most.
    pub peak_ram_pages: usize,
    /// Beyond the budget now.
    pub spilled_pages: usize,
    /// Beyond the budget at the most.
    pub peak_spilled_pages: usize,
}

impl Pool {
    /// A pool with a budget of RAM and an empty file for the rest. Without a file, the rest is RAM too.
    pub fn new(budget_pages: usize, spill: Option<File>) -> io::Result<Self> {
        Ok(Self {
            whole: Bank::new(budget_pages)?,
            division: OnceLock::new(),
            spill: Spill::new(spill),
            patterns: Patterns::new()?,
            logs: Arc::default(),
            file_pages: AtomicUsize::new(usize::MAX),
            reserve_pages: AtomicUsize::new(0),
        })
    }

    /// Says how to end the process if the file is full, fails or is damaged. By default the pool panics.
    ///
    /// `stop` may be called at any access to a frame, and so must take none of the caller's locks.
    pub fn stopping_with(mut self, stop: fn(SpillError) -> !) -> Self {
        self.spill.failures = Failures::new(stop);
        self
    }

    /// Gives it a file for its logs, which are in RAM otherwise.
    pub fn logging_to(self, logs: Arc<LogFile>) -> Self {
        Self { logs, ..self }
    }

    /// Where its logs are.
    pub fn logs(&self) -> &Arc<LogFile> {
        &self.logs
    }

    /// The records of a log that cannot be done without. If they cannot be read, the pool stops or waits, as for a frame.
    pub fn read_log(&self, log: &Log) -> Vec<u8> {
        self.spill.failures.outlast(|| {
            log.read().map_err(|error| match error.kind() {
                io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => SpillError::DamagedLog(error),
                _ => SpillError::ReadLog(error),
            })
        })
    }

    /// From now on only damage that it cannot mend stops it. A thread that finds the file full or failing waits until that has passed.
    pub fn wait_out_failures(&self) {
        self.spill.failures.are_waited_out.store(true, Relaxed);
    }

    /// Mends some pages of the file, and [stops](Self::stopping_with) if it cannot and it may. Returns the next page.
    pub fn scrub(&self, first_page: usize, pages: usize, may_stop: impl Fn() -> bool) -> usize {
        self.spill.scrub(first_page, pages, may_stop)
    }

    /// Divides the budget, before any frame is taken. Later calls change nothing.
    pub fn divide(&self, lasting_pages: usize, working_pages: usize) -> io::Result<()> {
        if self.division.get().is_none() {
            assert_eq!(self.whole.region.taken(), 0, "a pool in use cannot be divided");
            let division =
                Division { lasting: Bank::new(lasting_pages)?, working: Bank::new(working_pages)? };
            self.division.get_or_init(|| division);
        }
        Ok(())
    }

    /// A frame with any content. If the budget and the disk are used up, the pool [stops](Self::stopping_with) or waits.
    pub fn allocate(&self) -> Frame {
        self.allocate_from(self.working())
    }

    /// A frame of zeros.
    pub fn allocate_zeroed(&self) -> Frame {
        let frame = self.allocate();
        frame.zero();
        frame
    }

    /// A frame of zeros, for a slab or a parity.
    pub fn allocate_lasting(&self) -> Frame {
        let frame = self.allocate_from(self.lasting());
        frame.zero();
        frame
    }

    /// A frame that repeats a line, which all its users share and none may write. There are only so many.
    pub fn pattern(&self, line: LineWords) -> Option<Frame> {
        self.patterns.frame_of(line)
    }

    /// Whether a frame is one of those. Freeing it does nothing.
    #[inline]
    pub fn is_pattern(&self, frame: Frame) -> bool {
        self.patterns.contains(frame)
    }

    /// Takes a frame that no TLB has, and returns a lasting one with its content.
    pub fn make_lasting(&self, frame: Frame) -> Frame {
        if !self.division.get().is_some_and(|division| division.working.region.contains(frame)) {
            return frame;
        }
        let lasting = self.allocate_from(self.lasting());
        lasting.copy_from(frame);
        self.free(frame);
        lasting
    }

    /// An empty table for so many pages, which reaches this pool's frames.
    pub fn frame_table(&self, pages: usize) -> io::Result<FrameTable> {
        FrameTable::new(
            pages,
            self.lasting().region.frame(0),
            self.budget_pages() * PAGE_BYTES / BUDGET_PER_FRAME_TABLE_BYTE,
        )
    }

    /// Says that a frame will soon be used, so that one in the file can be read meanwhile.
    pub fn expect_use(&self, frame: Frame) {
        if !self.banks().any(|bank| bank.region.contains(frame)) && !self.is_pattern(frame) {
            self.spill.expect_use(frame);
        }
    }

    /// Takes a frame back. No TLB may still have it.
    pub fn free(&self, frame: Frame) {
        match self.banks().find(|bank| bank.region.contains(frame)) {
            Some(bank) => bank.give_back(frame),
            None if self.is_pattern(frame) => {}
            None => self.spill.free(frame),
        }
    }

    /// The most RAM that it uses.
    pub fn budget_pages(&self) -> usize {
        self.whole.region.pages()
    }

    /// How much of the budget is there for more copies or undo.
    pub fn free_pages(&self) -> usize {
        self.working().free_pages().saturating_sub(self.reserve_pages.load(Relaxed))
    }

    /// Whether frames that are only kept in case should be given back, so that a burst need not spill.
    pub fn is_short(&self) -> bool {
        self.free_pages() < self.slack_pages()
    }

    /// Whether giving them back cannot wait.
    pub fn is_nearly_empty(&self) -> bool {
        self.free_pages() < self.slack_pages().div_ceil(2)
    }

    /// Whether it has more free than a burst of evictions can have left.
    pub fn is_roomy(&self) -> bool {
        self.free_pages() > 4 * self.slack_pages()
    }

    /// Says how large the file could grow, and how much of that is planned for slabs and parity.
    pub fn set_file_room(&self, pages: usize, planned_pages: usize) {
        let burst_pages = LEAST_BURST_PAGES.max(self.budget_pages() / BUDGET_PER_BURST_PAGE);
        self.file_pages.store(pages, Relaxed);
        self.reserve_pages.store(burst_pages.saturating_sub(pages.saturating_sub(planned_pages)), Relaxed);
    }

    /// Whether the rest of the file is too small for a burst.
    pub fn is_cramped(&self) -> bool {
        self.reserve_pages.load(Relaxed) > 0
    }

    /// Whether the budget and the file together are all but used up, so that even the last copies must go.
    pub fn is_exhausted(&self) -> bool {
        let left_in_file = || self.file_pages.load(Relaxed).saturating_sub(self.spill.usage().0);
        self.is_cramped()
            && self.working().free_pages().saturating_add(left_in_file()) < self.slack_pages().div_ceil(2)
    }

    fn slack_pages(&self) -> usize {
        MOST_SLACK_PAGES.min(self.whole.region.pages().div_ceil(BUDGET_PER_SLACK_PAGE))
    }

    /// How much is in use.
    pub fn usage(&self) -> Usage {
        let (spilled_pages, peak_spilled_pages) = self.spill.usage();
        Usage {
            ram_pages: self.banks().map(Bank::used_pages).sum(),
            peak_ram_pages: self.banks().map(|bank| bank.region.taken()).sum(),
            spilled_pages,
            peak_spilled_pages,
        }
    }

    /// The file for frames beyond the budget, so that room can be set aside for it.
    pub fn spill_file(&self) -> Option<&crate::SpillFile> {
        self.spill.file.as_deref()
    }

    /// Gives back the blocks of some free frames of the file, if that has more than so many pages. Says whether it did.
    pub fn retire_frames_beyond(&self, pages: usize) -> io::Result<bool> {
        self.spill.retire_beyond(pages)
    }

    fn allocate_from(&self, bank: &Bank) -> Frame {
        bank.take().unwrap_or_else(|| self.spill.allocate(self.cache_pages(), bank))
    }

    /// Of what a division leaves, the host gets half, for writes that are on their way to the disk.
    fn cache_pages(&self) -> usize {
        let left = self.budget_pages().saturating_sub(self.banks().map(|bank| bank.region.pages()).sum());
        (left / 2).max(self.budget_pages() / BUDGET_PER_CACHED_PAGE)
    }

    fn working(&self) -> &Bank {
        self.division.get().map_or(&self.whole, |division| &division.working)
    }

    fn lasting(&self) -> &Bank {
        self.division.get().map_or(&self.whole, |division| &division.lasting)
    }

    fn banks(&self) -> impl Iterator<Item = &Bank> {
        std::iter::once(self.working()).chain(self.division.get().map(|division| &division.lasting))
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pool").finish_non_exhaustive()
    }
}
