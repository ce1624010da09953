//! What is ready to run on a node, and in which order.
//!
//! Staging comes first, since every node waits for it. Next comes whatever has a page pinned, since another
//! node may be waiting for that; but not always, or the rest could starve. A vCPU that spins gets a short
//! turn now and then, and all the turns that nothing else wants.

use std::collections::BTreeSet;

use crossbeam_queue::SegQueue;
use spanvm_coherence::User;
use spanvm_units::{Epoch, GuestTime, ViewId};

use crate::patience::Mutex;

/// One turn in this many goes to the ordinary queue first.
const FAIR_TURN: u32 = 8;
/// And one in this many to a vCPU that spins.
const SPINNERS_TURN: u32 = 5;

/// Something for a worker to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Task {
    /// Run the vCPU in this seat.
    Seat(usize),
    Devices,
    /// Take this shard into the epoch that has just begun.
    Cross(usize),
    /// Stage this shard.
    Stage(usize),
}

/// What a thread keeps between calls of [`Engine::work`](crate::Engine::work).
#[derive(Debug, Default)]
pub struct Worker {
    /// A vCPU that stays with this thread, and its caches, while nothing else waits.
    kept: Option<Kept>,
    turns: u32,
    /// The TLB that is in its caches.
    pub(crate) tlb: User,
}

#[derive(Debug)]
struct Kept {
    seating: (ViewId, Epoch),
    task: Task,
    urgent: bool,
}

/// What came of a call of [`Engine::work`](crate::Engine::work).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worked {
    /// There was nothing to do.
    No,
    /// Something ran. Call again, with the same [`Worker`].
    Yes,
    /// As `Yes`, but a vCPU is only waiting for another, which may need this host core.
    Spun,
}

pub(crate) struct Schedule {
    /// When the seats were made, which a task's seat number is good for.
    seating: (ViewId, Epoch),
    staging: SegQueue<Task>,
    urgent: SegQueue<Task>,
    ordinary: SegQueue<Task>,
    spinning: SegQueue<Task>,
    /// Tasks that sleep until a guest time.
    alarms: Mutex<BTreeSet<(GuestTime, Task)>>,
}

impl Schedule {
    pub fn new(view: ViewId, since: Epoch) -> Self {
        let (staging, urgent, ordinary, spinning, alarms) = Default::default();
        Self { seating: (view, since), staging, urgent, ordinary, spinning, alarms }
    }

    pub fn push(&self, task: Task, urgent: bool) {
        match task {
            Task::Cross(_) | Task::Stage(_) => self.staging.push(task),
            _ if urgent => self.urgent.push(task),
            _ => self.ordinary.push(task),
        }
    }

    pub fn push_spinner(&self, task: Task) {
        self.spinning.push(task);
    }

    /// Offers a task that has just run to the same worker again.
    pub fn keep(&self, worker: &mut Worker, task: Task, urgent: bool) {
        match worker.kept {
            None => worker.kept = Some(Kept { seating: self.seating, task, urgent }),
            Some(_) => self.push(task, urgent),
        }
    }

    pub fn has_work(&self, guest_may_run: bool) -> bool {
        !self.staging.is_empty() || guest_may_run && (self.has_guest_work() || !self.spinning.is_empty())
    }

    fn has_guest_work(&self) -> bool {
        !(self.urgent.is_empty() && self.ordinary.is_empty())
    }

    pub fn pop(&self, worker: &mut Worker, guest_may_run: bool) -> Option<Task> {
        worker.turns = worker.turns.wrapping_add(1);
        worker.kept.take_if(|kept| kept.seating != self.seating);
        let is_guests_turn = guest_may_run && self.staging.is_empty();
        if is_guests_turn
            && worker.turns.is_multiple_of(SPINNERS_TURN)
            && let Some(spinner) = self.spinning.pop()
        {
            return Some(spinner);
        }
        match worker.kept.take() {
            Some(kept) if is_guests_turn && !self.has_guest_work() => return Some(kept.task),
            Some(kept) => self.push(kept.task, kept.urgent),
            None => {}
        }
        let staging = self.staging.pop();
        if staging.is_some() || !guest_may_run {
            return staging;
        }
        let fair = worker.turns.is_multiple_of(FAIR_TURN).then(|| self.ordinary.pop()).flatten();
        fair.or_else(|| self.urgent.pop()).or_else(|| self.ordinary.pop()).or_else(|| self.spinning.pop())
    }

    /// Replaces a task's alarm, of which `current` is the caller's record. Says whether a new one was set.
    pub fn set_alarm(&self, task: Task, current: &mut Option<GuestTime>, new: Option<GuestTime>) -> bool {
        if *current == new {
            return false;
        }
        let mut alarms = self.alarms.lock();
        if let Some(old) = std::mem::replace(current, new) {
            alarms.remove(&(old, task));
        }
        new.is_some_and(|time| alarms.insert((time, task)))
    }

    /// A task whose alarm is due, or else the time of the next alarm.
    pub fn pop_alarm(&self, now: GuestTime) -> Result<Task, Option<GuestTime>> {
        let mut alarms = self.alarms.lock();
        let &(time, task) = alarms.first().ok_or(None)?;
        if time > now {
            return Err(Some(time));
        }
        alarms.pop_first();
        Ok(task)
    }
}
