//! How many workers leave their vCPUs for *background work*: the pieces of staging an epoch and of committing it.
//!
//! Every node waits for that work, so it must never stand still. But the guest runs on meanwhile, and an idle core does
//! it for nothing. So a worker leaves a vCPU for it only while too few others are seeing to it. The exception is the
//! start of a view, since a failover's pause lasts until its first commits.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::{Heuristic, Switches};

/// One core in so many does background work even though vCPUs wait.
const CORES_PER_BACKGROUND_WORKER: usize = 3;
const URGENT_COMMITS: usize = 3;
/// Long enough for another worker to get from one piece to the next.
const INSTRUCTIONS_PER_LOOK: u64 = 400_000;

/// How many workers should leave vCPUs for background work, now and once the view is under way.
pub struct Staffing {
    now: AtomicUsize,
    usual: usize,
}

/// How many pieces of background work have been taken, and how many of those are done.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the type says it")]
pub struct Backlog {
    pub begun: usize,
    pub ended: usize,
}

/// One worker's last look at the background work.
#[derive(Debug, Default)]
pub struct LastLook {
    /// How many pieces had ended.
    ended: usize,
    /// How many more instructions it runs before the next look.
    instructions_left: u64,
}

impl LastLook {
    /// The worker has run a vCPU.
    pub fn handle_slice(&mut self, instructions: u64) {
        self.instructions_left = self.instructions_left.saturating_sub(instructions);
    }

    /// The worker has finished a piece, which makes so many in all.
    pub fn handle_piece(&mut self, ended: usize) {
        *self = Self { ended, instructions_left: 0 };
    }
}

impl Staffing {
    /// For the start of a view.
    pub fn new(switches: Switches, cores: usize) -> Self {
        let is_on = switches.is_on(Heuristic::BackgroundWork);
        let usual = if is_on { cores.div_ceil(CORES_PER_BACKGROUND_WORKER) } else { usize::MAX };
        Self { now: usize::MAX.into(), usual }
    }

    /// So many epochs have committed in this view.
    pub fn handle_commits(&self, count: usize) {
        if count >= URGENT_COMMITS {
            self.now.store(self.usual, Relaxed);
        }
    }

    /// Whether a worker should do a piece before any vCPU: too few have been under way since it last looked.
    pub fn needs(&self, look: &mut LastLook, backlog: impl FnOnce() -> Backlog) -> bool {
        if look.instructions_left > 0 {
            return false;
        }
        let Backlog { begun, ended } = backlog();
        let is_needed = begun.saturating_sub(look.ended) < self.now.load(Relaxed);
        *look = LastLook { ended, instructions_left: if is_needed { 0 } else { INSTRUCTIONS_PER_LOOK } };
        is_needed
    }
}
