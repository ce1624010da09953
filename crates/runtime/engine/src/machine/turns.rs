//! Turns on a *crowded* page: one that vCPUs of several nodes write every few instructions.
//!
//! No message is cheap enough for such a page, so it stays on each node for a while. There the vCPUs that want it run
//! one after another, for the same number of instructions, and then wait for it to come round again. That is fair,
//! keeps the page in one core's cache, and leaves the other cores to other work. A turn ends just before an atomic
//! instruction if it can, which is where a vCPU is least likely to hold a lock.
//!
//! A turn is a longer pin, and nothing else: it ends at the first miss or wait, and whenever the page is not in use.
//! Like any slice it ends with its address space, since the TLB that it has borrowed may be out of date for another.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Exit, Hart, Tlb, Touch};
use spanvm_profile::Count;
use spanvm_units::{Access, PageNumber};

use super::Machine;
use super::slice::SeatBus;
use crate::habits::Habits;
use crate::patience::{Mutex, MutexGuard};
use crate::seat::Note;

/// For all of a node's vCPUs together: about a millisecond and a half.
const TENURE_INSTRUCTIONS: u64 = 2_000_000;
/// A turn runs in pieces that double, and must show after each that it still uses the page.
const FIRST_PIECE_INSTRUCTIONS: u64 = 1_000;
const LOOK_AHEAD_INSTRUCTIONS: usize = 128;
/// A page is tried as crowded when one vCPU has missed nothing else so often. Each trial that fails doubles that.
const ENOUGH_WRITE_STREAK: u32 = 8;
const MOST_FAILED_TRIALS: u32 = 10;
/// It is no longer crowded when each vCPU could have had so many turns, and none was of use.
const USELESS_ROUNDS: usize = 4;
const CROWDS: usize = 61;

/// Pages share the entries, and so may have to wait for each other's turns.
pub(super) struct Crowds([Mutex<Crowd>; CROWDS]);

#[derive(Default)]
struct Crowd {
    page: Option<PageNumber>,
    useless_turns_left: usize,
    failed_trials: u32,
    /// Seats whose vCPUs have the page pinned. The first has the turn, and the others are parked.
    queue: VecDeque<usize>,
}

/// A vCPU that is having its turn.
pub(super) struct Turn<'a, 'bus> {
    pub page: PageNumber,
    pub hart: &'a mut Hart,
    pub tlb: &'a mut Tlb,
    pub bus: &'a mut SeatBus<'bus>,
    pub attention: &'a AtomicBool,
}

/// What a vCPU turned out to be doing with the page.
enum Use {
    /// Writing it. It has been stopped at a good place to wait.
    Dense,
    /// Waiting for it to change.
    Spinning,
    Other(Exit),
}

impl Default for Crowds {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl Crowds {
    fn of(&self, page: PageNumber) -> MutexGuard<'_, Crowd> {
        self.0[page.index() % CROWDS].lock()
    }
}

impl Machine {
    /// Says whether a vCPU that has just missed a page must take a turn on it.
    pub(super) fn joins_crowd(&self, page: PageNumber, habits: &mut Habits) -> bool {
        let mut crowd = self.crowds.of(page);
        let failed_trials = if crowd.page == Some(page) { crowd.failed_trials } else { 0 };
        if crowd.useless_turns_left == 0 && habits.write_streak >= ENOUGH_WRITE_STREAK << failed_trials {
            crowd.page = Some(page);
            crowd.useless_turns_left = USELESS_ROUNDS * self.seats.len();
            crowd.failed_trials = MOST_FAILED_TRIALS.min(failed_trials + 1);
        }
        habits.turn_on = crowd.page.filter(|&crowded| crowded == page && crowd.useless_turns_left > 0);
        if habits.turn_on.is_some() {
            habits.write_streak = 0;
        }
        habits.turn_on.is_some()
    }

    /// Says whether a vCPU must park until it gets [`Note::Turn`].
    pub(super) fn waits_for_turn(&self, seat: usize, page: PageNumber) -> bool {
        let queue = &mut self.crowds.of(page).queue;
        if queue.front() != Some(&seat) {
            queue.push_back(seat);
        }
        queue.front() != Some(&seat)
    }

    /// Runs a turn, and passes it on. A vCPU that must now wait for the page seems to have missed it.
    pub(super) fn take_turn(&self, mut turn: Turn) -> Exit {
        let (page, start) = (turn.page, turn.hart.retired());
        let (ending, was_useful) = self.run_pieces(&mut turn);
        let is_wanted = self.shard(page).holdings.is_recalled(page);
        self.pass_turn(page, was_useful && is_wanted);
        match ending {
            Use::Other(exit) => exit,
            _ if is_wanted && turn.hart.retired() > start => Exit::Miss { page, access: Access::Write },
            _ => Exit::Limit,
        }
    }

    /// Also says whether the turn was of use: the vCPU kept writing the page for two whole pieces.
    fn run_pieces(&self, turn: &mut Turn) -> (Use, bool) {
        let budget = self.slice_instructions().min(TENURE_INSTRUCTIONS / self.seats.len() as u64);
        let end = turn.hart.retired() + budget.max(4 * FIRST_PIECE_INSTRUCTIONS);
        let (mut piece, mut registers, mut was_useful) = (FIRST_PIECE_INSTRUCTIONS, None, false);
        while piece > 0 {
            let before = turn.hart.retired();
            let found = match self.execute(turn.hart, turn.tlb, turn.bus, Some(piece), turn.attention) {
                Exit::Limit if turn.may_go_on() => turn.look_ahead(),
                Exit::Spin => turn.spin_ahead(),
                exit => Use::Other(exit),
            };
            if !matches!(found, Use::Dense) || turn.hart.retired() - before < piece {
                return (found, was_useful);
            }
            match registers.replace(turn.hart.x) {
                // A lock is being tried in vain.
                Some(earlier) if earlier == turn.hart.x => return (Use::Spinning, was_useful),
                earlier => was_useful |= earlier.is_some(),
            }
            piece = end.saturating_sub(turn.hart.retired()).min(2 * piece);
        }
        (Use::Dense, was_useful)
    }

    fn pass_turn(&self, page: PageNumber, was_useful: bool) {
        let mut crowd = self.crowds.of(page);
        if crowd.page == Some(page) && was_useful {
            (crowd.useless_turns_left, crowd.failed_trials) = (USELESS_ROUNDS * self.seats.len(), 0);
        } else {
            crowd.useless_turns_left = crowd.useless_turns_left.saturating_sub(1);
        }
        crowd.queue.pop_front();
        let next = crowd.queue.front().copied();
        drop(crowd);
        self.cx.meter.add(Count::Turns, was_useful.into());
        next.into_iter().for_each(|seat| self.notify(seat, Note::Turn));
    }
}

impl Turn<'_, '_> {
    /// Steps on to the next atomic instruction on the page, or far enough to see whether the vCPU stores to it.
    fn look_ahead(&mut self) -> Use {
        let mut found = Use::Other(Exit::Limit);
        for _ in 0..LOOK_AHEAD_INSTRUCTIONS {
            match self.tlb.next_touch(self.hart, self.page) {
                Some(Touch::Atomic) => return Use::Dense,
                Some(Touch::Store) => found = Use::Dense,
                Some(Touch::Load) | None => {}
            }
            match self.step() {
                Exit::Limit if self.may_go_on() => {}
                Exit::Spin => return self.spin_ahead(),
                exit => return Use::Other(exit),
            }
        }
        found
    }

    /// Steps on to see whether it is the page that the vCPU is spinning on.
    fn spin_ahead(&mut self) -> Use {
        for _ in 0..LOOK_AHEAD_INSTRUCTIONS {
            if self.tlb.next_touch(self.hart, self.page).is_some() {
                return Use::Spinning;
            }
            match self.step() {
                Exit::Limit if self.may_go_on() => {}
                exit => return Use::Other(exit),
            }
        }
        Use::Other(Exit::Limit)
    }

    fn may_go_on(&self) -> bool {
        self.bus.suits(self.hart)
    }

    /// Only the interpreter can stop after exactly one instruction.
    fn step(&mut self) -> Exit {
        assert!(self.bus.suits(self.hart), "a turn ends with its address space");
        spanvm_cpu::run(self.hart, self.tlb, self.bus, 1, self.attention)
    }
}
