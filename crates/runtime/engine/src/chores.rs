//! Chores: the pieces of staging an epoch and of committing it.
//!
//! Every node waits for them, so they never stand still. But the guest runs on meanwhile, and an idle core does them
//! for nothing. So a worker leaves a vCPU for a chore only while too few others are seeing to them. The exception
//! is the start of a view, since a failover's pause lasts until its first commits.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_queue::SegQueue;

use crate::schedule::Task;

/// One core in so many does chores even though vCPUs wait.
const CORES_PER_HAND: usize = 3;
const PRESSING_COMMITS: usize = 3;
/// Long enough for another worker to get from one chore to the next.
const INSTRUCTIONS_PER_LOOK: u64 = 400_000;

pub(crate) struct Chores {
    queue: SegQueue<Task>,
    /// How many workers leave vCPUs for them, now and once the view is under way.
    hands: AtomicUsize,
    usual_hands: usize,
    /// How many have been taken, and how many of those are done.
    begun: AtomicUsize,
    ended: AtomicUsize,
}

/// One worker's last look at the chores.
#[derive(Debug, Default)]
pub(crate) struct LastLook {
    /// How many had ended.
    ended: usize,
    /// How many more instructions it runs before the next.
    instructions_left: u64,
}

impl LastLook {
    pub fn handle_slice(&mut self, instructions: u64) {
        self.instructions_left = self.instructions_left.saturating_sub(instructions);
    }
}

impl Chores {
    pub fn new(cores: usize) -> Self {
        let (queue, begun, ended) = Default::default();
        Self { queue, hands: usize::MAX.into(), usual_hands: cores.div_ceil(CORES_PER_HAND), begun, ended }
    }

    /// So many epochs have committed in this view.
    pub fn handle_commits(&self, count: usize) {
        if count >= PRESSING_COMMITS {
            self.hands.store(self.usual_hands, Relaxed);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&self, task: Task) {
        self.queue.push(task);
    }

    /// Whether a worker should do one before any vCPU: too few have been under way since it last looked.
    pub fn need_hand(&self, look: &mut LastLook) -> bool {
        if self.is_empty() || look.instructions_left > 0 {
            return false;
        }
        let ended_before = std::mem::replace(&mut look.ended, self.ended.load(Relaxed));
        let is_needed = self.begun.load(Relaxed).saturating_sub(ended_before) < self.hands.load(Relaxed);
        look.instructions_left = if is_needed { 0 } else { INSTRUCTIONS_PER_LOOK };
        is_needed
    }

    pub fn pop(&self) -> Option<Task> {
        self.queue.pop().inspect(|_| _ = self.begun.fetch_add(1, Relaxed))
    }

    pub fn handle_done(&self, look: &mut LastLook) {
        *look = LastLook { ended: self.ended.fetch_add(1, Relaxed) + 1, instructions_left: 0 };
    }
}
