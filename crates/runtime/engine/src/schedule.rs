//! What is ready to run on a node, and in which order.
//!
//! A hasty vCPU comes first, since others wait for it and it has little to do. Then comes crossing a cut, and chores if
//! they are short of hands, since every node waits for those. Then comes whatever has a page pinned, since another node
//! may, and then a vCPU that resumes its [quantum](crate::stint); but not always, or the rest could starve. A vCPU that spins
//! gets a short turn now and then, and all the turns that nothing else wants.

use std::collections::BTreeSet;

use crossbeam_queue::SegQueue;
use spanvm_coherence::User;
use spanvm_membership::View;
use spanvm_units::{Epoch, GuestTime, ViewId};

use crate::benches::{Benches, Place};
use crate::chores::{Chores, LastLook};
use crate::context::Context;
use crate::machine::Loans;
use crate::patience::Mutex;
use crate::scouting::Scout;
use crate::stint::Quantum;
use crate::waiting::Effort;

/// A vCPU that spins gets a turn after this much work, of which every slice counts as a sixteenth at least.
const SPINNERS_TURN_INSTRUCTIONS: u64 = 131_072;
/// So many hasty vCPUs may run in a row on one worker.
const MOST_HASTY_IN_A_ROW: u32 = 256;

/// How soon a vCPU, or the devices, should run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rank {
    Hasty,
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
    /// Run the vCPU in this seat.
    Seat(usize),
    Devices,
    /// Take this shard into the epoch that has just begun.
    Cross(usize),
    /// Free this shard's undo and update a piece of its parity, after a commit.
    Commit(usize),
    /// Stage a piece of this shard.
    Stage(usize),
}

/// What a thread keeps between calls of [`Engine::work`](crate::Engine::work).
#[derive(Debug, Default)]
pub struct Worker {
    /// A vCPU that stays with this thread, and its caches, while nothing else waits.
    kept: Option<Kept>,
    place: Place,
    instructions_since_spinner: u64,
    hasty_in_a_row: u32,
    at_chores: LastLook,
    /// The TLB that is in its caches.
    pub(crate) tlb: User,
    pub(crate) scout: Scout,
    /// Until it has, every quantum is one slice: a kernel without programs may be polling, for all that we know.
    pub(crate) has_run_program: bool,
    pub(crate) loans: Loans,
    pub(crate) trimmed_shard: usize,
}

impl Worker {
    /// The worker with this number, among those of its node.
    pub fn numbered(number: usize) -> Self {
        Self { place: Place::numbered(number), ..Self::default() }
    }
}

#[derive(Debug)]
struct Kept {
    seating: (ViewId, Epoch),
    task: Task,
    rank: Rank,
}

/// What came of a call of [`Engine::work`](crate::Engine::work).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worked {
    /// There was nothing to do.
    No,
    /// Something ran. Call again, with the same [`Worker`].
    Yes,
    /// As `Yes`, but it was a piece of an epoch's staging or commit.
    Chore,
    /// As `Yes`, but a vCPU is only waiting for another, which may need this host core.
    Spun,
}

pub(crate) struct Schedule {
    /// When the seats were made, which a task's seat number is good for.
    seating: (ViewId, Epoch),
    hasty: SegQueue<Task>,
    crossing: SegQueue<Task>,
    pub chores: Chores,
    benches: Benches,
    /// How many others a vCPU shares its core with.
    rivals: usize,
    spinning: SegQueue<Task>,
    /// Tasks that sleep until a guest time.
    alarms: Mutex<BTreeSet<(GuestTime, Task)>>,
}

impl Schedule {
    pub fn new(cx: &Context, view: &View, since: Epoch, seats: usize) -> Self {
        let budget_pages = view.member(cx.me).map_or(0, |me| me.budget_pages.into());
        let (hasty, crossing, spinning, alarms) = Default::default();
        Self {
            seating: (view.id, since),
            hasty,
            crossing,
            chores: Chores::new(cx.host.cores()),
            benches: Benches::new(seats, cx.host.cores(), budget_pages),
            rivals: seats.saturating_sub(1) / cx.host.cores(),
            spinning,
            alarms,
        }
    }

    pub fn push(&self, task: Task, rank: Rank) {
        match (task, rank) {
            (Task::Cross(_), _) => self.crossing.push(task),
            (Task::Stage(_) | Task::Commit(_), _) => self.chores.push(task),
            (_, Rank::Hasty) => self.hasty.push(task),
            (_, Rank::Spinning) => self.spinning.push(task),
            _ => self.benches.push(task, rank),
        }
    }

    pub fn new_quantum(&self, worker: &Worker) -> Quantum {
        if worker.has_run_program { Quantum::among(self.rivals) } else { Quantum::default() }
    }

    /// A worker has run a vCPU. If the node `is_short_of_room`, it does better to let few of them run much.
    pub fn handle_slice(&self, worker: &mut Worker, seat: usize, slice: Effort, is_short_of_room: bool) {
        let instructions = slice.instructions.max(SPINNERS_TURN_INSTRUCTIONS / 16);
        worker.instructions_since_spinner += instructions;
        worker.at_chores.handle_slice(instructions);
        self.benches.handle_slice(&mut worker.place, seat, slice, is_short_of_room);
    }

    /// A worker has done a piece of a chore, of which more may be left.
    pub fn handle_chore(&self, worker: &mut Worker, rest: Option<Task>) -> Worked {
        rest.into_iter().for_each(|task| self.chores.push(task));
        self.chores.handle_done(&mut worker.at_chores);
        Worked::Chore
    }

    /// Offers a task that has just run to the same worker again.
    pub fn keep(&self, worker: &mut Worker, task: Task, rank: Rank) {
        match worker.kept {
            None if rank != Rank::Spinning => worker.kept = Some(Kept { seating: self.seating, task, rank }),
            _ => self.push(task, rank),
        }
    }

    pub fn has_work(&self, guest_may_run: bool) -> bool {
        self.has_staging() || guest_may_run && (self.has_guest_work() || !self.spinning.is_empty())
    }

    pub fn has_staging(&self) -> bool {
        !(self.crossing.is_empty() && self.chores.is_empty())
    }

    /// Whether nothing waits for a worker, but for vCPUs that spin.
    pub fn is_slack(&self) -> bool {
        !self.has_staging() && !self.has_guest_work()
    }

    fn has_guest_work(&self) -> bool {
        !(self.hasty.is_empty() && self.benches.are_empty())
    }

    pub fn pop(&self, worker: &mut Worker, guest_may_run: bool) -> Option<Task> {
        worker.kept.take_if(|kept| kept.seating != self.seating);
        let may_hurry = guest_may_run && worker.hasty_in_a_row < MOST_HASTY_IN_A_ROW;
        let hasty = may_hurry.then(|| self.pop_hasty(worker)).flatten();
        worker.hasty_in_a_row = if hasty.is_some() { worker.hasty_in_a_row + 1 } else { 0 };
        hasty.or_else(|| self.pop_unhurried(worker, guest_may_run))
    }

    /// The seat of a hasty vCPU. Any other that the worker has kept is left to the rest.
    pub fn pop_only_hasty(&self, worker: &mut Worker, guest_may_run: bool) -> Option<usize> {
        if let Some(kept) = worker.kept.take().filter(|kept| kept.seating == self.seating) {
            self.push(kept.task, kept.rank);
        }
        match guest_may_run.then(|| self.hasty.pop())?? {
            Task::Seat(seat) => Some(seat),
            task => unreachable!("{task:?} cannot be hasty"),
        }
    }

    fn pop_hasty(&self, worker: &mut Worker) -> Option<Task> {
        let waiting = self.hasty.pop();
        match worker.kept.take_if(|kept| waiting.is_some() || kept.rank == Rank::Hasty) {
            Some(kept) if waiting.is_none() => return Some(kept.task),
            Some(kept) => self.push(kept.task, kept.rank),
            None => {}
        }
        waiting
    }

    fn pop_unhurried(&self, worker: &mut Worker, guest_may_run: bool) -> Option<Task> {
        let is_guests_turn =
            guest_may_run && self.crossing.is_empty() && !self.chores.need_hand(&mut worker.at_chores);
        if is_guests_turn && worker.instructions_since_spinner >= SPINNERS_TURN_INSTRUCTIONS {
            worker.instructions_since_spinner = 0;
            if let Some(spinner) = self.spinning.pop() {
                return Some(spinner);
            }
        }
        let is_bench_empty = self.benches.begin_turn(&mut worker.place);
        if let Some(Kept { task, rank, .. }) = worker.kept.take() {
            self.benches.adopt(&worker.place, task);
            let goes_on = || rank != Rank::Ordinary && self.benches.lets_keep_core(&worker.place, task);
            if is_guests_turn && (is_bench_empty || goes_on()) && self.hasty.is_empty() {
                return Some(task);
            }
            self.push(task, rank);
        }
        let first = (!is_guests_turn).then(|| self.crossing.pop().or_else(|| self.chores.pop())).flatten();
        if first.is_some() || !guest_may_run {
            return first;
        }
        let busy = self.benches.pop(&mut worker.place).or_else(|| self.chores.pop());
        busy.or_else(|| self.spinning.pop()).or_else(|| self.hasty.pop())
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
