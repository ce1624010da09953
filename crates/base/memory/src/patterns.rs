//! Frames that repeat one line, each of which stands for any number of pages.
//!
//! They are read-only for the host too, so a write that should have copied one first stops the node, and damages nothing.

use std::io;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::region::Region;
use crate::{Frame, LineWords};

/// They are outside the budget, and last as long as their pool. A parity needs one for each sum of its slabs' patterns.
const MOST_PATTERNS: usize = 256;

pub(crate) struct Patterns {
    region: Region,
    frames: Mutex<FxHashMap<LineWords, Frame>>,
}

impl Patterns {
    pub fn new() -> io::Result<Self> {
        Ok(Self { region: Region::in_ram(MOST_PATTERNS)?, frames: Mutex::default() })
    }

    /// The frame that repeats a line, unless it is new and there are too many.
    pub fn frame_of(&self, line: LineWords) -> Option<Frame> {
        let mut frames = self.frames.lock();
        if let Some(&frame) = frames.get(&line) {
            return Some(frame);
        }
        let frame = self.region.take()?;
        frame.fill(line);
        self.region.protect_taken(libc::PROT_READ);
        frames.insert(line, frame);
        Some(frame)
    }

    #[inline]
    pub fn contains(&self, frame: Frame) -> bool {
        self.region.contains(frame)
    }
}

impl Drop for Patterns {
    fn drop(&mut self) {
        self.region.protect_taken(libc::PROT_READ | libc::PROT_WRITE);
        self.region.retire();
    }
}
