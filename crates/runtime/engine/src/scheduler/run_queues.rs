//! The workers' run queues.
//!
//! Moving a vCPU to another core costs more than a short slice takes. So where vCPUs outnumber cores, each worker has
//! a queue of its own. It steals from another's only when it has had nothing to do for a while, or to even them out.

use crossbeam_queue::SegQueue;
use spanvm_sync::atomic::Ordering::Relaxed;
use spanvm_sync::atomic::{AtomicBool, AtomicUsize};

use super::{Rank, Task};

/// One turn in this many goes to the ordinary vCPUs first, and another to those that resume.
const FAIR_TURN: u32 = 8;
/// One turn in this many begins with a look at the other queues.
const BALANCING_TURN: u32 = 32;
/// How often in a row a worker must have found its own queue empty.
const TRIES_BEFORE_STEALING: u32 = 12;

pub(super) struct RunQueues {
    all: Box<[RunQueue]>,
    /// For each slot, the queue of the worker that ran it last.
    by_slot: Box<[AtomicUsize]>,
}

#[derive(Default)]
struct RunQueue {
    pinning: SegQueue<Task>,
    resuming: SegQueue<Task>,
    ordinary: SegQueue<Task>,
    /// Set by its worker at every turn, and cleared by the others now and then.
    is_attended: AtomicBool,
}

/// What one worker remembers of the queues.
#[derive(Debug, Default)]
pub(super) struct Cursor {
    pub number: usize,
    turns: u32,
    fruitless_tries: u32,
}

impl Cursor {
    pub fn numbered(number: usize) -> Self {
        Self { number, ..Self::default() }
    }
}

impl RunQueues {
    pub fn new(slots: usize, count: usize) -> Self {
        let all = (0..count).map(|_| RunQueue::default()).collect();
        Self { all, by_slot: (0..slots).map(|slot| (slot % count).into()).collect() }
    }

    pub fn are_empty(&self) -> bool {
        self.all.iter().all(RunQueue::is_empty)
    }

    pub fn push(&self, task: Task, rank: Rank) {
        let slot = if let Task::Vcpu(slot) = task { Some(slot) } else { None };
        let queue = &self.all[slot.map_or(0, |slot| self.by_slot[slot].load(Relaxed))];
        match rank {
            Rank::Pinning => queue.pinning.push(task),
            Rank::Resuming => queue.resuming.push(task),
            _ => queue.ordinary.push(task),
        }
    }

    /// Begins a worker's turn, and says whether its queue is empty. It takes over a task from a queue that is
    /// longer, or that nobody attends to.
    pub fn begin_turn(&self, cursor: &mut Cursor) -> bool {
        let own = &self.all[self.own(cursor)];
        own.is_attended.store(true, Relaxed);
        cursor.turns = cursor.turns.wrapping_add(1);
        let is_neglected =
            |queue: &&RunQueue| !queue.is_attended.swap(false, Relaxed) || queue.len() > own.len() + 1;
        if cursor.turns.is_multiple_of(BALANCING_TURN)
            && let Some(task) = self
                .others(cursor)
                .filter(is_neglected)
                .find_map(|queue| queue.pop(cursor.turns / BALANCING_TURN))
        {
            self.adopt(cursor, task);
            own.pinning.push(task);
        }
        own.is_empty()
    }

    /// Whether a task may go on with its quantum: only ordinary ones wait.
    pub fn lets_keep_core(&self, cursor: &Cursor) -> bool {
        let own = &self.all[self.own(cursor)];
        own.pinning.is_empty() && own.resuming.is_empty()
    }

    pub fn pop(&self, cursor: &mut Cursor) -> Option<Task> {
        let own = &self.all[self.own(cursor)];
        let task = own.pop(cursor.turns).or_else(|| self.steal(cursor));
        cursor.fruitless_tries = if task.is_some() { 0 } else { cursor.fruitless_tries.saturating_add(1) };
        task
    }

    /// A task is this worker's from now on.
    pub fn adopt(&self, cursor: &Cursor, task: Task) {
        if let Task::Vcpu(slot) = task
            && self.by_slot[slot].load(Relaxed) != self.own(cursor)
        {
            self.by_slot[slot].store(self.own(cursor), Relaxed);
        }
    }

    fn steal(&self, cursor: &Cursor) -> Option<Task> {
        let mut others = self.others(cursor).take_while(|_| cursor.fruitless_tries >= TRIES_BEFORE_STEALING);
        others.find_map(|queue| queue.pop(cursor.turns)).inspect(|&task| self.adopt(cursor, task))
    }

    fn own(&self, cursor: &Cursor) -> usize {
        cursor.number % self.all.len()
    }

    fn others(&self, cursor: &Cursor) -> impl Iterator<Item = &RunQueue> {
        let own = self.own(cursor);
        self.all[own + 1..].iter().chain(&self.all[..own])
    }
}

impl RunQueue {
    fn len(&self) -> usize {
        self.pinning.len() + self.resuming.len() + self.ordinary.len()
    }

    fn is_empty(&self) -> bool {
        self.pinning.is_empty() && self.resuming.is_empty() && self.ordinary.is_empty()
    }

    fn pop(&self, turn: u32) -> Option<Task> {
        let first = match turn % FAIR_TURN {
            0 => &self.ordinary,
            1 => &self.resuming,
            _ => &self.pinning,
        };
        [first, &self.pinning, &self.resuming, &self.ordinary].into_iter().find_map(SegQueue::pop)
    }
}
