//! The frames that a pool has beyond its budget.
//!
//! With a file, they are [paged](pager) to it, and checked each time that they come back. Without one they are RAM.

mod pager;
mod signal;
mod traps;

use std::fs::File;
use std::io;
use std::sync::OnceLock;

use parking_lot::Mutex;

use crate::Frame;
use crate::region::Region;
use pager::Pager;

/// It grows by an eighth at a time, and by at least this much.
const STEP_PAGES: usize = 4096;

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
    /// There is one from the first frame on, if there is a file.
    pager: OnceLock<&'static Pager>,
    state: Mutex<State>,
}

struct State {
    /// Until the pager takes it.
    file: Option<File>,
    regions: Vec<Region>,
    free: Vec<Frame>,
}

impl Spill {
    pub fn new(file: Option<File>) -> Self {
        let state = Mutex::new(State { file, regions: Vec::new(), free: Vec::new() });
        Self { stop: |error| panic!("{error}"), pager: OnceLock::new(), state }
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
        if let Some(file) = state.file.take() {
            self.pager.get_or_init(|| Pager::start(file, cache_pages, self.stop));
        }
        loop {
            if let Some(frame) = state.free.pop().or_else(|| state.regions.last()?.take()) {
                return Ok(frame);
            }
            let pages = STEP_PAGES.max(state.taken() / 8);
            state
                .regions
                .push(self.pager.get().map_or_else(|| Region::in_ram(pages), |pager| pager.grow(pages))?);
        }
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
