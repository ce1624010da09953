//! Keeping each vCPU with one worker.
//!
//! Moving a vCPU to another core costs more than a short slice takes. So where vCPUs outnumber cores, each worker has
//! a *bench* of them. It takes from another's only when it has had nothing to do for a while, or to even them out.
//!
//! vCPUs that take equal turns all need their data at once, which a full cache may not hold. Then each worker has a
//! *favourite* for a long term, which gets most turns that it can use. Even while it waits for a page, the others
//! run only now and then, since whatever they fetch pushes its pages out; unless such [`Waiting`] does not pay.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use crossbeam_queue::SegQueue;

use crate::schedule::{Rank, Task};
use crate::waiting::{Effort, Waiting};

/// One turn in this many goes to the ordinary queue first, and another to the vCPUs that resume.
const FAIR_TURN: u32 = 8;
/// And one in this many is not for the favourite.
const UNFAVOURED_TURN: u32 = 5;
/// Long beside the time that it takes to fetch a few thousand pages.
const TERM_INSTRUCTIONS: u64 = 1_500_000_000;
/// A favourite that has let so many slices go by is idle, and loses its term.
const MOST_SLICES_PASSED: u32 = 4096;
const FAVOURED_SLICES_IN_A_ROW: u32 = 8;
/// A few round trips.
const TRIES_AWAITING_FAVOURITE: u32 = 128;
const NO_FAVOURITE: usize = usize::MAX;
/// One turn in this many begins with a look at the other benches.
const BALANCING_TURN: u32 = 32;
/// How often in a row a worker must have found its own bench empty.
const TRIES_BEFORE_STEALING: u32 = 12;

pub(crate) struct Benches {
    all: Box<[Bench]>,
    /// For each seat, the bench of the worker that ran it last.
    by_seat: Box<[AtomicUsize]>,
    waiting: Waiting,
}

struct Bench {
    favourite: AtomicUsize,
    favoured: SegQueue<Task>,
    pinning: SegQueue<Task>,
    resuming: SegQueue<Task>,
    ordinary: SegQueue<Task>,
    /// Set by its worker at every turn, and cleared by the others now and then.
    is_attended: AtomicBool,
}

/// One worker's place at the benches.
#[derive(Debug, Default)]
pub(crate) struct Place {
    number: usize,
    turns: u32,
    fruitless_tries: u32,
    /// What is left of its favourite's term, and how many slices others have had since that last ran.
    term_instructions: u64,
    slices_passed: u32,
    /// Whether the favourite waits for a page, and how many slices it has had since another had one.
    is_awaiting_favourite: bool,
    favoured_slices: u32,
    unreported: Effort,
}

impl Place {
    pub fn numbered(number: usize) -> Self {
        Self { number, ..Self::default() }
    }
}

impl Benches {
    pub fn new(seats: usize, cores: usize, budget_pages: u64) -> Self {
        let count = if seats > cores { cores } else { 1 };
        let all = (0..count).map(|_| Bench::new()).collect();
        Self {
            all,
            by_seat: (0..seats).map(|seat| (seat % count).into()).collect(),
            waiting: Waiting::new(budget_pages),
        }
    }

    pub fn are_empty(&self) -> bool {
        self.all.iter().all(Bench::is_empty)
    }

    pub fn push(&self, task: Task, rank: Rank) {
        let seat = if let Task::Seat(seat) = task { Some(seat) } else { None };
        let bench = &self.all[seat.map_or(0, |seat| self.by_seat[seat].load(Relaxed))];
        match rank {
            _ if seat == Some(bench.favourite.load(Relaxed)) => bench.favoured.push(task),
            Rank::Pinning => bench.pinning.push(task),
            Rank::Resuming => bench.resuming.push(task),
            _ => bench.ordinary.push(task),
        }
    }

    /// A worker has run a vCPU, which becomes its favourite if it needs one and has none.
    pub fn handle_slice(&self, place: &mut Place, seat: usize, slice: Effort, needs_favourite: bool) {
        self.waiting.handle_slice(&mut place.unreported, slice);
        let favourite = &self.all[self.own(place)].favourite;
        let current = favourite.load(Relaxed);
        place.slices_passed += 1;
        // Another that is kept waiting until a cut has taken its page again would never get anywhere.
        place.is_awaiting_favourite &= current == seat || slice.instructions > 0;
        place.favoured_slices = if current == seat { place.favoured_slices.saturating_add(1) } else { 0 };
        if current == seat && place.term_instructions > 0 {
            place.term_instructions = place.term_instructions.saturating_sub(slice.instructions);
            (place.slices_passed, place.is_awaiting_favourite) = (0, slice.misses > 0 && self.waiting.pays());
        } else if place.term_instructions == 0 || place.slices_passed > MOST_SLICES_PASSED {
            let is_chosen = needs_favourite
                && self.by_seat[seat].load(Relaxed) == self.own(place)
                && current != seat
                && self.all.len() > 1;
            (place.term_instructions, place.slices_passed) =
                (if is_chosen { TERM_INSTRUCTIONS } else { 0 }, 0);
            place.is_awaiting_favourite = false;
            let next = if is_chosen { seat } else { NO_FAVOURITE };
            if next != current {
                favourite.store(next, Relaxed);
            }
        }
    }

    /// Begins a worker's turn, and says whether its bench is empty. It takes over a task from a bench that is
    /// longer, or that nobody attends to.
    pub fn begin_turn(&self, place: &mut Place) -> bool {
        let own = &self.all[self.own(place)];
        own.is_attended.store(true, Relaxed);
        place.turns = place.turns.wrapping_add(1);
        let is_neglected =
            |bench: &&Bench| !bench.is_attended.swap(false, Relaxed) || bench.len() > own.len() + 1;
        if place.turns.is_multiple_of(BALANCING_TURN)
            && let Some(task) = self
                .others(place)
                .filter(is_neglected)
                .find_map(|bench| bench.pop(place.turns / BALANCING_TURN * UNFAVOURED_TURN))
        {
            self.adopt(place, task);
            own.pinning.push(task);
        }
        own.is_empty()
    }

    /// Whether a task may go on with its quantum: only ordinary ones wait. A favourite may not, since it has most
    /// turns already, and the others get only one slice from each of theirs.
    pub fn lets_keep_core(&self, place: &Place, task: Task) -> bool {
        let own = &self.all[self.own(place)];
        let is_favourite = matches!(task, Task::Seat(seat) if seat == own.favourite.load(Relaxed));
        !is_favourite && own.favoured.is_empty() && own.pinning.is_empty() && own.resuming.is_empty()
    }

    pub fn pop(&self, place: &mut Place) -> Option<Task> {
        let own = &self.all[self.own(place)];
        let keeps_core = place.is_awaiting_favourite
            && place.favoured_slices < FAVOURED_SLICES_IN_A_ROW
            && place.fruitless_tries < TRIES_AWAITING_FAVOURITE;
        let task =
            if keeps_core { own.favoured.pop() } else { own.pop(place.turns).or_else(|| self.steal(place)) };
        place.fruitless_tries = if task.is_some() { 0 } else { place.fruitless_tries.saturating_add(1) };
        task
    }

    /// A task is this worker's from now on, unless it is another's favourite.
    pub fn adopt(&self, place: &Place, task: Task) {
        if let Task::Seat(seat) = task
            && let bench = self.by_seat[seat].load(Relaxed)
            && bench != self.own(place)
            && self.all[bench].favourite.load(Relaxed) != seat
        {
            self.by_seat[seat].store(self.own(place), Relaxed);
        }
    }

    fn steal(&self, place: &Place) -> Option<Task> {
        let mut others = self.others(place).take_while(|_| place.fruitless_tries >= TRIES_BEFORE_STEALING);
        others.find_map(|bench| bench.pop(place.turns)).inspect(|&task| self.adopt(place, task))
    }

    fn own(&self, place: &Place) -> usize {
        place.number % self.all.len()
    }

    fn others(&self, place: &Place) -> impl Iterator<Item = &Bench> {
        let own = self.own(place);
        self.all[own + 1..].iter().chain(&self.all[..own])
    }
}

impl Bench {
    fn new() -> Self {
        let (favoured, pinning, resuming, ordinary, is_attended) = Default::default();
        Self { favourite: NO_FAVOURITE.into(), favoured, pinning, resuming, ordinary, is_attended }
    }

    fn len(&self) -> usize {
        self.pinning.len() + self.resuming.len() + self.ordinary.len()
    }

    fn is_empty(&self) -> bool {
        self.favoured.is_empty()
            && self.pinning.is_empty()
            && self.resuming.is_empty()
            && self.ordinary.is_empty()
    }

    fn pop(&self, turn: u32) -> Option<Task> {
        let favoured = (!turn.is_multiple_of(UNFAVOURED_TURN)).then(|| self.favoured.pop()).flatten();
        favoured.or_else(|| self.pop_unfavoured(turn)).or_else(|| self.favoured.pop())
    }

    fn pop_unfavoured(&self, turn: u32) -> Option<Task> {
        let first = match turn % FAIR_TURN {
            0 => &self.ordinary,
            1 => &self.resuming,
            _ => &self.pinning,
        };
        [first, &self.pinning, &self.resuming, &self.ordinary].into_iter().find_map(SegQueue::pop)
    }
}
