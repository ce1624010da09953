//! The queue of background work: the pieces of staging an epoch and of committing it.

use crossbeam_queue::SegQueue;
use spanvm_policy::{Backlog, LastLook, Staffing};
use spanvm_sync::atomic::AtomicUsize;
use spanvm_sync::atomic::Ordering::Relaxed;

use super::Task;

pub(super) struct Background {
    queue: SegQueue<Task>,
    pub staffing: Staffing,
    /// How many pieces have been taken, and how many of those are done.
    begun: AtomicUsize,
    ended: AtomicUsize,
}

impl Background {
    pub fn new(staffing: Staffing) -> Self {
        let (queue, begun, ended) = Default::default();
        Self { queue, staffing, begun, ended }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&self, task: Task) {
        self.queue.push(task);
    }

    /// Whether a worker should do a piece before any vCPU.
    pub fn needs(&self, look: &mut LastLook) -> bool {
        let backlog = || Backlog { ended: self.ended.load(Relaxed), begun: self.begun.load(Relaxed) };
        !self.is_empty() && self.staffing.needs(look, backlog)
    }

    pub fn pop(&self) -> Option<Task> {
        self.queue.pop().inspect(|_| _ = self.begun.fetch_add(1, Relaxed))
    }

    pub fn handle_done(&self, look: &mut LastLook) {
        look.handle_piece(self.ended.fetch_add(1, Relaxed) + 1);
    }
}
