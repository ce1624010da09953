//! A node's frames: home pages, copies, undo and parity all come from one pool.
//!
//! The pool never uses more RAM than its budget. Its users keep within their shares of that; when they
//! cannot, as after the loss of a node, the frames beyond the budget live in a file. So allocation does
//! not fail, and a cut or a commit never waits for memory.

use std::fs::File;
use std::{fmt, io};

use crossbeam_queue::SegQueue;
use parking_lot::Mutex;

use crate::Frame;
use crate::region::Region;

/// The file grows by an eighth at a time, and by at least this much.
const SPILL_STEP_PAGES: usize = 4096;
/// The part of the budget that is kept free.
const BUDGET_PER_SLACK_PAGE: usize = 32;
const MOST_SLACK_PAGES: usize = 65_536;

/// The source of every frame on a node.
pub struct Pool {
    ram: Region,
    free_in_ram: SegQueue<Frame>,
    spill: Mutex<Spill>,
}

struct Spill {
    file: Option<File>,
    regions: Vec<Region>,
    free: Vec<Frame>,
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
            ram: Region::in_ram(budget_pages.max(1))?,
            free_in_ram: SegQueue::new(),
            spill: Mutex::new(Spill { file: spill, regions: Vec::new(), free: Vec::new() }),
        })
    }

    /// A frame with any content.
    ///
    /// # Panics
    /// If the budget is used up and the disk is full: the node cannot go on.
    pub fn allocate(&self) -> Frame {
        self.free_in_ram.pop().or_else(|| self.ram.take()).unwrap_or_else(|| {
            let spilled = self.spill.lock().allocate();
            spilled.unwrap_or_else(|error| {
                panic!("--node-memory is used up, and spilling to disk failed: {error}")
            })
        })
    }

    /// A frame of zeros.
    pub fn allocate_zeroed(&self) -> Frame {
        let frame = self.allocate();
        frame.zero();
        frame
    }

    /// Takes a frame back. No TLB may still have it.
    pub fn free(&self, frame: Frame) {
        if self.ram.contains(frame) {
            self.free_in_ram.push(frame);
        } else {
            self.spill.lock().free.push(frame);
        }
    }

    /// How much of the budget is not in use.
    pub fn free_pages(&self) -> usize {
        self.ram.pages() - self.ram.taken() + self.free_in_ram.len()
    }

    /// Whether frames that are only kept in case should be given back, so that a burst need not spill.
    pub fn is_short(&self) -> bool {
        self.free_pages() < MOST_SLACK_PAGES.min(self.ram.pages() / BUDGET_PER_SLACK_PAGE)
    }

    /// How much is in use.
    pub fn usage(&self) -> Usage {
        let spill = self.spill.lock();
        Usage {
            ram_pages: self.ram.taken().saturating_sub(self.free_in_ram.len()),
            peak_ram_pages: self.ram.taken(),
            spilled_pages: spill.taken() - spill.free.len(),
            peak_spilled_pages: spill.taken(),
        }
    }
}

impl Spill {
    fn allocate(&mut self) -> io::Result<Frame> {
        loop {
            if let Some(frame) = self.free.pop().or_else(|| self.regions.last()?.take()) {
                return Ok(frame);
            }
            let pages = SPILL_STEP_PAGES.max(self.taken() / 8);
            self.regions.push(match &self.file {
                Some(file) => Region::in_file(file, pages)?,
                None => Region::in_ram(pages)?,
            });
        }
    }

    fn taken(&self) -> usize {
        self.regions.iter().map(Region::taken).sum()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.ram.retire();
        let spill = self.spill.get_mut();
        if spill.file.is_none() {
            spill.regions.iter_mut().for_each(Region::retire);
        }
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pool").finish_non_exhaustive()
    }
}
