//! The frames that a pool has beyond its budget.
//!
//! With a file, they are [paged](pager) to it, and checked each time that they come back. Without one they are RAM.
//!
//! A file that cannot grow, or be read or written, has lost nothing yet, and to stop might be the guest's second loss. So a
//! pool can *wait out* such a failure: the thread tries again until the disk is mended, as if that had only hung.

mod file;
mod pager;
mod signal;
mod traps;

use std::fs::File;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Frame;
use crate::bank::Bank;
use crate::region::Region;
pub(crate) use file::SHRINK_STEP_BYTES;
pub use file::SpillFile;
use pager::Pager;
pub(crate) use pager::checksum_of;

/// It grows by an eighth at a time, and by at least this much.
const STEP_PAGES: usize = 4096;
/// Unless the disk has no room for so much.
const LEAST_STEP_PAGES: usize = 32;
/// A fault may have to wait until so many have been read back.
const MOST_RETIRED_AT_ONCE: usize = 1024;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Why a pool cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum SpillError {
    /// The disk is full, or the file cannot grow for another reason.
    #[error("--node-memory is used up, and spilling to disk failed: {0}")]
    Grow(io::Error),
    /// A page could not be read back.
    #[error("page {0} of the spill file cannot be read: {1}")]
    Read(usize, io::Error),
    /// A page could not be written.
    #[error("page {0} of the spill file cannot be written: {1}")]
    Write(usize, io::Error),
    /// A page has come back with other bytes than were written.
    #[error("page {0} of the spill file is damaged: it does not match its checksum")]
    Damaged(usize),
    /// A log that is needed could not be read back.
    #[error("the second parity cannot be read: {0}")]
    ReadLog(io::Error),
    /// It has come back with other bytes than were written, or lacks some.
    #[error("the second parity is damaged: {0}")]
    DamagedLog(io::Error),
    /// The host has refused to map or to protect a page.
    #[error("a page of the spill file cannot be kept in memory: {0}")]
    Map(io::Error),
}

/// Ends the process, on whichever thread has met the error.
pub(crate) type Stop = fn(SpillError) -> !;

/// What is done about an error of the file.
pub(crate) struct Failures {
    pub stop: Stop,
    pub are_waited_out: AtomicBool,
}

pub(crate) struct Spill {
    pub failures: Arc<Failures>,
    pub file: Option<Arc<SpillFile>>,
    /// There is one from the first frame on, if there is a file.
    pager: OnceLock<&'static Pager>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    regions: Vec<Region>,
    free: Vec<Frame>,
    /// How many frames have given their blocks back.
    retired: usize,
    most_used: usize,
}

impl Failures {
    pub fn new(stop: Stop) -> Arc<Self> {
        Arc::new(Self { stop, are_waited_out: AtomicBool::new(false) })
    }

    /// Repeats an attempt until it succeeds, or else stops.
    pub fn outlast<T>(&self, mut attempt: impl FnMut() -> Result<T, SpillError>) -> T {
        let mut has_failed = false;
        loop {
            match attempt() {
                Ok(done) => return done,
                Err(
                    error @ (SpillError::Grow(_)
                    | SpillError::Read(..)
                    | SpillError::Write(..)
                    | SpillError::ReadLog(_)),
                ) if self.are_waited_out.load(Relaxed) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!("this node waits for its disk to be mended, because {error}");
                    }
                    thread::sleep(RETRY_INTERVAL);
                }
                Err(error) => (self.stop)(error),
            }
        }
    }
}

impl Spill {
    pub fn new(file: Option<File>) -> Self {
        let failures = Failures::new(|error| panic!("{error}"));
        Self {
            failures,
            file: file.map(SpillFile::new).map(Arc::new),
            pager: OnceLock::new(),
            state: Mutex::default(),
        }
    }

    /// A frame with any content. About `cache_pages` of those in a file are in RAM at a time. If the file cannot grow, one
    /// that has come back to `bank` meanwhile will do.
    pub fn allocate(&self, cache_pages: usize, bank: &Bank) -> Frame {
        let take = || self.take(cache_pages).or_else(|error| bank.take().ok_or(SpillError::Grow(error)));
        let frame = self.failures.outlast(take);
        self.pager.get().inspect(|pager| pager.reuse(frame));
        frame
    }

    fn take(&self, cache_pages: usize) -> io::Result<Frame> {
        let state = &mut *self.state.lock();
        if let Some(file) = &self.file {
            self.pager.get_or_init(|| Pager::start(file.clone(), cache_pages, self.failures.clone()));
        }
        loop {
            if let Some(frame) = state.take() {
                state.most_used = state.most_used.max(state.used());
                return Ok(frame);
            }
            let region = self.grow(state)?;
            state.regions.push(region);
        }
    }

    fn grow(&self, state: &State) -> io::Result<Region> {
        let mut pages = STEP_PAGES.max(state.used() / 8);
        let Some(pager) = self.pager.get() else { return Region::in_ram(pages) };
        loop {
            match pager.grow(pages) {
                Err(error) if is_out_of_room(&error) && pages > LEAST_STEP_PAGES => pages /= 2,
                grown => return grown,
            }
        }
    }

    pub fn free(&self, frame: Frame) {
        self.state.lock().free.push(frame);
    }

    /// Gives back the blocks of some free frames, if the file has more than so many. Says whether it did.
    pub fn retire_beyond(&self, pages: usize) -> io::Result<bool> {
        let mut state = self.state.lock();
        let held_pages = state.regions.iter().map(Region::pages).sum::<usize>() - state.retired;
        let Some(pager) = self.pager.get().filter(|_| held_pages > pages) else { return Ok(false) };
        state.free.sort_unstable_by_key(|frame| frame.as_ptr().addr());
        let count = MOST_RETIRED_AT_ONCE.min(held_pages - pages);
        let mut frames = Vec::from_iter(std::iter::from_fn(|| state.take()).take(count));
        let taken = frames.len();
        drop(state);
        let outcome = pager.retire(&mut frames);
        let mut state = self.state.lock();
        state.retired += taken - frames.len();
        state.free.extend(frames);
        outcome.map(|()| taken > 0)
    }

    pub fn expect_use(&self, frame: Frame) {
        self.pager.get().inspect(|pager| pager.read_ahead(frame));
    }

    pub fn scrub(&self, first_page: usize, pages: usize, may_stop: impl Fn() -> bool) -> usize {
        self.pager.get().map_or(0, |pager| pager.scrub(first_page, pages, may_stop))
    }

    /// How many frames are in use, and the most that have been.
    pub fn usage(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.used(), state.most_used)
    }
}

fn is_out_of_room(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}

impl State {
    fn take(&mut self) -> Option<Frame> {
        self.free.pop().or_else(|| self.regions.last()?.take())
    }

    fn used(&self) -> usize {
        self.regions.iter().map(Region::taken).sum::<usize>() - self.free.len() - self.retired
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        if self.pager.get().is_none() {
            self.state.get_mut().regions.iter_mut().for_each(Region::retire);
        }
    }
}
