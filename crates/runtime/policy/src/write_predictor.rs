//! The write predictor: guessing which loads are followed by a store to the same page.
//!
//! Most shared data is read and then written, which costs two faults: one for a copy, and one to be rid of the
//! other copies. A load that has a history of this asks to write at once. History is kept by instruction, so
//! it carries over to pages that the node has never seen. A wrong guess costs time and nothing else.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::{Access, PageNumber};

const INSTRUCTIONS: usize = 1 << 14;
const MOST_CONFIDENCE: u8 = 3;
const UNRIVALLED_CONFIDENCE: u8 = 12;
const ENOUGH_CONFIDENCE: u8 = 2;
/// A store counts if it comes before this many more loads have missed.
const WATCHED_LOADS: usize = 3;

/// What a node has learned, in every view. Instructions share counters, and updates may race.
pub(crate) struct WritePredictor {
    confidence: Box<[AtomicU8]>,
}

/// The last loads that one vCPU missed, by page and address of the instruction.
#[derive(Default)]
pub(crate) struct RecentLoads(VecDeque<(PageNumber, u64)>);

impl Default for WritePredictor {
    fn default() -> Self {
        Self { confidence: (0..INSTRUCTIONS).map(|_| AtomicU8::new(0)).collect() }
    }
}

impl WritePredictor {
    /// What to ask for when the load at `pc` misses.
    pub fn handle_load_miss(&self, recent: &mut RecentLoads, page: PageNumber, pc: u64) -> Access {
        recent.0.push_back((page, pc));
        if recent.0.len() > WATCHED_LOADS
            && let Some((_, unfollowed)) = recent.0.pop_front()
        {
            self.adjust(unfollowed, |confidence| confidence.saturating_sub(1));
        }
        if self.counter(pc).load(Relaxed) >= ENOUGH_CONFIDENCE { Access::Write } else { Access::Read }
    }

    /// The vCPU is about to write a page for the first time since it got it. Unless it `has_rivals` on other nodes, a wrong
    /// guess takes the page from nobody, so a right one counts for more.
    pub fn handle_store(&self, recent: &mut RecentLoads, page: PageNumber, has_rivals: bool) {
        let latest = recent.0.iter().rposition(|&(loaded, _)| loaded == page);
        if let Some((_, pc)) = latest.and_then(|position| recent.0.remove(position)) {
            self.adjust(pc, |confidence| {
                if has_rivals { MOST_CONFIDENCE.min(confidence + 1) } else { UNRIVALLED_CONFIDENCE }
            });
        }
    }

    fn adjust(&self, pc: u64, change: impl FnOnce(u8) -> u8) {
        let counter = self.counter(pc);
        let old = counter.load(Relaxed);
        // Most are settled, and a store would take the line from every other core.
        let new = change(old);
        if new != old {
            counter.store(new, Relaxed);
        }
    }

    fn counter(&self, pc: u64) -> &AtomicU8 {
        &self.confidence[(pc >> 1 ^ pc >> 15 ^ pc >> 29) as usize % INSTRUCTIONS]
    }
}
