//! What is ready to run on a node, and in which order.
//!
//! A boosted vCPU comes first, since others wait for it and it has little to do. Then comes crossing a cut, and background work if
//! it is short of workers, since every node waits for those. Then comes whatever has a page pinned, since another node
//! may, and then a vCPU that resumes its [quantum](Quantum); but not always, or the rest could starve. A vCPU that spins
//! gets a short turn now and then, and all the turns that nothing else wants.

mod background;
mod minders;
mod run_queues;
pub(crate) mod spinners;

use std::collections::BTreeSet;

use crossbeam_queue::SegQueue;
use spanvm_membership::View;
use spanvm_policy::{Heuristic, LastLook, Quantum, Staffing};
use spanvm_sync::Mutex;
use spanvm_units::{Epoch, GuestTime, ViewId};

use self::background::Background;
use self::minders::Minders;
use self::run_queues::{Cursor, RunQueues};
use self::spinners::{Spinners, WordWait};
use crate::context::Context;

/// A vCPU that spins gets a turn after this much work, of which every slice counts as a sixteenth at least.
const SPINNERS_TURN_INSTRUCTIONS: u64 = 131_072;
const CROWDED_SLOTS_PER_CORE: usize = 4;
/// So many boosted vCPUs may run in a row on one worker.
const MOST_BOOSTED_IN_A_ROW: u32 = 256;

/// How soon a vCPU, or the devices, should run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rank {
    Boosted,
    Pinning,
    /// Its last slice ended early, and some of its quantum is left.
    Resuming,
    /// Some of its quantum is left, so it may keep its core. If it loses that, it is ordinary.
    Continuing,
    Ordinary,
    Spinning,
}

/// Something for a worker to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Task {
    /// Run the vCPU in this slot.
    Vcpu(usize),
    Devices,
    /// Take this shard into the epoch that has just begun.
    Cross(usize),
    /// Free this shard's undo and update a piece of its parity, after a commit.
    Commit(usize),
    /// Stage a piece of this shard.
    Stage(usize),
}

/// What the scheduler keeps with one worker.
#[derive(Debug, Default)]
pub(crate) struct Runner {
    /// A vCPU that stays with this thread, and its caches, while nothing else waits.
    kept: Option<Kept>,
    cursor: Cursor,
    looks_at_minders: u32,
    pub is_minding: bool,
    instructions_since_spinner: u64,
    boosted_in_a_row: u32,
    last_look: LastLook,
    /// Until it has, every quantum is one slice: a kernel without programs may be polling, for all that we know.
    has_run_program: bool,
}

impl Runner {
    /// The worker with this number, among those of its node.
    pub fn numbered(number: usize) -> Self {
        Self { cursor: Cursor::numbered(number), ..Self::default() }
    }
}

#[derive(Debug)]
struct Kept {
    generation: (ViewId, Epoch),
    task: Task,
    rank: Rank,
}

pub(crate) struct Scheduler {
    /// When the slots were made, which a task's slot number is good for.
    generation: (ViewId, Epoch),
    boosted: SegQueue<Task>,
    crossing: SegQueue<Task>,
    background: Background,
    queues: RunQueues,
    minders: Minders,
    spinning: Spinners<Task>,
    /// Whether so many vCPUs share a core that it matters which of those that spin runs first.
    orders_spinners: bool,
    /// Tasks that sleep until a guest time.
    alarms: Mutex<BTreeSet<(GuestTime, Task)>>,
    has_quanta: bool,
    /// How many others a vCPU shares its core with.
    rivals: usize,
}

impl Scheduler {
    pub fn new(cx: &Context, view: &View, since: Epoch, slots: usize) -> Self {
        let cores = cx.host.cores();
        let queues = if slots > cores && cx.switches.is_on(Heuristic::WorkerQueues) { cores } else { 1 };
        let (boosted, crossing, spinning, alarms) = Default::default();
        Self {
            generation: (view.id, since),
            boosted,
            crossing,
            background: Background::new(Staffing::new(cx.switches, cores)),
            queues: RunQueues::new(slots, queues),
            minders: Minders::new(if slots <= cores { cores } else { 0 }),
            spinning,
            orders_spinners: slots > CROWDED_SLOTS_PER_CORE * cores
                && cx.switches.is_on(Heuristic::Seniority),
            alarms,
            has_quanta: cx.switches.is_on(Heuristic::Quantum),
            rivals: slots.saturating_sub(1) / cores,
        }
    }

    pub fn push(&self, task: Task, rank: Rank) {
        match (task, rank) {
            (Task::Cross(_), _) => self.crossing.push(task),
            (Task::Stage(_) | Task::Commit(_), _) => self.background.push(task),
            (_, Rank::Boosted) => self.boosted.push(task),
            (_, Rank::Spinning) => self.spinning.push(task),
            (Task::Vcpu(slot), _) if self.minders.push(slot) => {}
            _ => self.queues.push(task, rank),
        }
    }

    /// A worker is about to run a vCPU, which should come back to it after a wait, or need not.
    pub fn mind(&self, worker: &mut Runner, slot: Option<usize>) {
        worker.is_minding = slot.is_some();
        self.minders.assign(worker.cursor.number, slot);
    }

    pub fn new_quantum(&self, worker: &Runner) -> Quantum {
        if worker.has_run_program && self.has_quanta {
            Quantum::among(self.rivals)
        } else {
            Quantum::default()
        }
    }

    /// A worker has run a vCPU for so many instructions.
    pub fn handle_slice(&self, worker: &mut Runner, instructions: u64, is_user: bool) {
        worker.has_run_program |= is_user;
        let instructions = instructions.max(SPINNERS_TURN_INSTRUCTIONS / 16);
        worker.instructions_since_spinner += instructions;
        worker.last_look.handle_slice(instructions);
    }

    /// A worker has done a piece of background work, of which more may be left.
    pub fn handle_piece(&self, worker: &mut Runner, rest: Option<Task>) {
        rest.into_iter().for_each(|task| self.background.push(task));
        self.background.handle_done(&mut worker.last_look);
    }

    /// So many epochs have committed in this view.
    pub fn handle_commits(&self, count: usize) {
        self.background.staffing.handle_commits(count);
    }

    /// Offers a task that has just run to the same worker again.
    pub fn keep(&self, worker: &mut Runner, task: Task, rank: Rank) {
        match worker.kept {
            None if rank != Rank::Spinning => {
                worker.kept = Some(Kept { generation: self.generation, task, rank })
            }
            _ => self.push(task, rank),
        }
    }

    /// Takes back a vCPU that spins on a known word.
    pub fn keep_waiter(&self, slot: usize, wait: WordWait) {
        match self.orders_spinners {
            true => self.spinning.push_waiter(Task::Vcpu(slot), slot, wait),
            false => self.spinning.push(Task::Vcpu(slot)),
        }
    }

    pub fn has_work(&self, guest_may_run: bool) -> bool {
        self.has_staging()
            || guest_may_run
                && (self.has_guest_work() || !self.minders.are_idle() || !self.spinning.is_empty())
    }

    pub fn has_staging(&self) -> bool {
        !(self.crossing.is_empty() && self.background.is_empty())
    }

    /// Whether nothing waits for a worker, but for vCPUs that spin.
    pub fn is_slack(&self) -> bool {
        !self.has_staging() && !self.has_guest_work()
    }

    fn has_guest_work(&self) -> bool {
        !(self.boosted.is_empty() && self.queues.are_empty())
    }

    pub fn pop(&self, worker: &mut Runner, guest_may_run: bool) -> Option<Task> {
        worker.kept.take_if(|kept| kept.generation != self.generation);
        let may_hurry = guest_may_run && worker.boosted_in_a_row < MOST_BOOSTED_IN_A_ROW;
        let boosted = may_hurry.then(|| self.pop_boosted(worker)).flatten();
        worker.boosted_in_a_row = if boosted.is_some() { worker.boosted_in_a_row + 1 } else { 0 };
        boosted.or_else(|| self.pop_unhurried(worker, guest_may_run))
    }

    /// The slot of a boosted vCPU. Any other that the worker has kept is left to the rest.
    pub fn pop_only_boosted(&self, worker: &mut Runner, guest_may_run: bool) -> Option<usize> {
        if let Some(kept) = worker.kept.take().filter(|kept| kept.generation == self.generation) {
            self.push(kept.task, kept.rank);
        }
        match guest_may_run.then(|| self.boosted.pop())?? {
            Task::Vcpu(slot) => Some(slot),
            task => unreachable!("{task:?} cannot be boosted"),
        }
    }

    fn pop_boosted(&self, worker: &mut Runner) -> Option<Task> {
        let waiting = self.boosted.pop();
        match worker.kept.take_if(|kept| waiting.is_some() || kept.rank == Rank::Boosted) {
            Some(kept) if waiting.is_none() => return Some(kept.task),
            Some(kept) => self.push(kept.task, kept.rank),
            None => {}
        }
        waiting
    }

    fn pop_unhurried(&self, worker: &mut Runner, guest_may_run: bool) -> Option<Task> {
        let is_guests_turn =
            guest_may_run && self.crossing.is_empty() && !self.background.needs(&mut worker.last_look);
        if is_guests_turn && worker.instructions_since_spinner >= SPINNERS_TURN_INSTRUCTIONS {
            worker.instructions_since_spinner = 0;
            if let Some(spinner) = self.spinning.pop() {
                return Some(spinner);
            }
        }
        if let Some(slot) = self.minders.pop_neglected(&mut worker.looks_at_minders) {
            self.queues.push(Task::Vcpu(slot), Rank::Pinning);
        }
        let is_queue_empty = self.queues.begin_turn(&mut worker.cursor);
        if let Some(Kept { task, rank, .. }) = worker.kept.take() {
            self.queues.adopt(&worker.cursor, task);
            let goes_on = || rank != Rank::Ordinary && self.queues.lets_keep_core(&worker.cursor);
            if is_guests_turn && (is_queue_empty || goes_on()) && self.boosted.is_empty() {
                return Some(task);
            }
            self.push(task, rank);
        }
        let first =
            (!is_guests_turn).then(|| self.crossing.pop().or_else(|| self.background.pop())).flatten();
        if first.is_some() || !guest_may_run {
            return first;
        }
        // The queue comes first, since a minded vCPU that has yielded to it is at hand again at once.
        let queued = self.queues.pop(&mut worker.cursor);
        let busy = queued
            .or_else(|| self.minders.pop_own(worker.cursor.number).map(Task::Vcpu))
            .or_else(|| self.background.pop());
        busy.or_else(|| self.spinning.pop()).or_else(|| self.boosted.pop())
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
