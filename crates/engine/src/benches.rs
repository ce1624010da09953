//! Keeping each vCPU with one worker.
//!
//! Moving a vCPU to another core costs more than a short slice takes. So where vCPUs outnumber cores, each worker has
//! a *bench* of them. It takes from another's only when it has had nothing to do for a while, or to even them out.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use crossbeam_queue::SegQueue;

use crate::schedule::{Rank, Task};

/// One turn in this many goes to the ordinary queue first.
const FAIR_TURN: u32 = 8;
/// One turn in this many begins with a look at the other benches.
const BALANCING_TURN: u32 = 32;
/// How often in a row a worker must have found its own bench empty.
const TRIES_BEFORE_STEALING: u32 = 12;

pub(crate) struct Benches {
    all: Box<[Bench]>,
    /// For each seat, the bench of the worker that ran it last.
    by_seat: Box<[AtomicUsize]>,
}

#[derive(Default)]
struct Bench {
    pinning: SegQueue<Task>,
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
}

impl Place {
    pub fn numbered(number: usize) -> Self {
        Self { number, ..Self::default() }
    }
}

impl Benches {
    pub fn new(seats: usize, cores: usize) -> Self {
        let count = if seats > cores { cores } else { 1 };
        let all = (0..count).map(|_| Bench::default()).collect();
        Self { all, by_seat: (0..seats).map(|seat| (seat % count).into()).collect() }
    }

    pub fn are_empty(&self) -> bool {
        self.all.iter().all(Bench::is_empty)
    }

    pub fn push(&self, task: Task, rank: Rank) {
        let bench = &self.all[if let Task::Seat(seat) = task { self.by_seat[seat].load(Relaxed) } else { 0 }];
        if rank == Rank::Pinning { bench.pinning.push(task) } else { bench.ordinary.push(task) }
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
                .find_map(|bench| bench.pop(place.turns / BALANCING_TURN))
        {
            self.adopt(place, task);
            own.pinning.push(task);
        }
        own.is_empty()
    }

    pub fn pop(&self, place: &mut Place) -> Option<Task> {
        let task = self.all[self.own(place)].pop(place.turns).or_else(|| self.steal(place));
        place.fruitless_tries = if task.is_some() { 0 } else { place.fruitless_tries.saturating_add(1) };
        task
    }

    /// A task is this worker's from now on.
    pub fn adopt(&self, place: &Place, task: Task) {
        if let Task::Seat(seat) = task
            && self.by_seat[seat].load(Relaxed) != self.own(place)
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
    fn len(&self) -> usize {
        self.pinning.len() + self.ordinary.len()
    }

    fn is_empty(&self) -> bool {
        self.pinning.is_empty() && self.ordinary.is_empty()
    }

    fn pop(&self, turn: u32) -> Option<Task> {
        let fair = turn.is_multiple_of(FAIR_TURN).then(|| self.ordinary.pop()).flatten();
        fair.or_else(|| self.pinning.pop()).or_else(|| self.ordinary.pop())
    }
}
