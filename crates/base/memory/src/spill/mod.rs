//! The frames that a pool has beyond its budget.
//!
//! With a file, they are [paged](pager) to it, and checked each time that they come back. Without one they are RAM.
//!
//! Views plan for slabs and parity, but not for a burst of undo or of messages. A burst comes to all nodes at once, so to
//! stop for one would lose the guest. If the disk is full, a bounded *overdraft* of RAM takes it.

mod pager;
mod signal;
mod traps;

use std::fs::File;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::Frame;
use crate::region::Region;
use pager::Pager;

/// It grows by an eighth at a time, and by at least this much.
const STEP_PAGES: usize = 4096;
/// Unless the disk has no room for so much.
const LEAST_STEP_PAGES: usize = 256;
/// The overdraft may be this part of the budget, or a step if that is more.
const BUDGET_PER_OVERDRAWN_PAGE: usize = 16;

/// Why a pool cannot go on. Some of what it held is lost.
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
    /// The host has refused to map or to protect a page.
    #[error("a page of the spill file cannot be kept in memory: {0}")]
    Map(io::Error),
}

/// Ends the process, on whichever thread has met the error.
pub(crate) type Stop = fn(SpillError) -> !;

pub(crate) struct Spill {
    pub stop: Stop,
    pub file: Option<Arc<File>>,
    /// There is one from the first frame on, if there is a file.
    pager: OnceLock<&'static Pager>,
    most_overdrawn_pages: usize,
    state: Mutex<State>,
}

struct State {
    regions: Vec<Region>,
    free: Vec<Frame>,
    overdrawn_pages: usize,
}

impl Spill {
    pub fn new(file: Option<File>, budget_pages: usize) -> Self {
        let state = Mutex::new(State { regions: Vec::new(), free: Vec::new(), overdrawn_pages: 0 });
        let most_overdrawn_pages = STEP_PAGES.max(budget_pages / BUDGET_PER_OVERDRAWN_PAGE);
        Self {
            stop: |error| panic!("{error}"),
            file: file.map(Arc::new),
            pager: OnceLock::new(),
            most_overdrawn_pages,
            state,
        }
    }

    /// A frame with any content. About `cache_pages` of those in a file are in RAM at a time.
    pub fn allocate(&self, cache_pages: usize) -> Frame {
        let frame = self.take(cache_pages).unwrap_or_else(|error| (self.stop)(SpillError::Grow(error)));
        // It is about to be written, so this saves a fault.
        self.pager.get().inspect(|pager| _ = pager.page_in(frame.as_ptr().addr(), true));
        frame
    }

    fn take(&self, cache_pages: usize) -> io::Result<Frame> {
        let state = &mut *self.state.lock();
        if let Some(file) = &self.file {
            self.pager.get_or_init(|| Pager::start(file.clone(), cache_pages, self.stop));
        }
        loop {
            if let Some(frame) = state.free.pop().or_else(|| state.regions.last()?.take()) {
                return Ok(frame);
            }
            let region = self.grow(state)?;
            state.regions.push(region);
        }
    }

    fn grow(&self, state: &mut State) -> io::Result<Region> {
        let mut pages = STEP_PAGES.max(state.taken() / 8);
        let Some(pager) = self.pager.get() else { return Region::in_ram(pages) };
        loop {
            match pager.grow(pages) {
                Err(error) if !is_out_of_room(&error) => return Err(error),
                Err(_) if pages > LEAST_STEP_PAGES => pages /= 2,
                Err(_) if state.overdrawn_pages + pages <= self.most_overdrawn_pages => {
                    state.overdrawn_pages += pages;
                    return Region::in_ram(pages);
                }
                grown => return grown,
            }
        }
    }

    /// How much RAM it has taken because the file could not grow.
    pub fn overdrawn_pages(&self) -> usize {
        self.state.lock().overdrawn_pages
    }

    pub fn free(&self, frame: Frame) {
        self.pager.get().inspect(|pager| pager.discard(frame));
        self.state.lock().free.push(frame);
    }

    pub fn expect_use(&self, frame: Frame) {
        self.pager.get().inspect(|pager| pager.read_ahead(frame));
    }

    /// How many frames are in use, and the most that have been.
    pub fn usage(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.taken() - state.free.len(), state.taken())
    }
}

fn is_out_of_room(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}

impl State {
    fn taken(&self) -> usize {
        self.regions.iter().map(Region::taken).sum()
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        if self.pager.get().is_none() {
            self.state.get_mut().regions.iter_mut().for_each(Region::retire);
        }
    }
}
