//! Whether it pays for a core to wait for its favourite.
//!
//! It does if the favourites then get their data into the cache, and stop missing. If they still miss often when the
//! whole cache has been replaced twice, they share one large table, and more misses in flight is all that can help.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::patience::Mutex;

const ENOUGH_INSTRUCTIONS_PER_MISS: u64 = 12_000;
const POOR_ROUNDS: u32 = 2;
/// Then nobody waits for so many rounds, and for twice as many if that happens again.
const FIRST_RESPITE_ROUNDS: u32 = 8;
const LONGEST_RESPITE_ROUNDS: u32 = 64;
const MISSES_PER_REPORT: u64 = 256;

pub(crate) struct Waiting {
    pays: AtomicBool,
    /// A round has as many misses as the node has pages.
    round_misses: u64,
    verdicts: Mutex<Verdicts>,
}

#[derive(Default)]
struct Verdicts {
    round: Effort,
    poor_rounds: u32,
    respite_rounds: u32,
    rounds_left: u32,
}

/// What some slices got done.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Effort {
    pub instructions: u64,
    pub misses: u64,
}

impl Effort {
    fn add(&mut self, other: Self) {
        self.instructions += other.instructions;
        self.misses += other.misses;
    }
}

impl Waiting {
    pub fn new(budget_pages: u64) -> Self {
        Self { pays: true.into(), round_misses: budget_pages, verdicts: Mutex::default() }
    }

    pub fn pays(&self) -> bool {
        self.pays.load(Relaxed)
    }

    /// Adds a slice to what a worker has not reported yet.
    pub fn handle_slice(&self, unreported: &mut Effort, slice: Effort) {
        unreported.add(slice);
        if unreported.misses < MISSES_PER_REPORT {
            return;
        }
        let verdicts = &mut *self.verdicts.lock();
        verdicts.round.add(std::mem::take(unreported));
        if verdicts.round.misses >= self.round_misses {
            verdicts.end_round();
            self.pays.store(verdicts.rounds_left == 0, Relaxed);
        }
    }
}

impl Verdicts {
    fn end_round(&mut self) {
        let Effort { instructions, misses } = std::mem::take(&mut self.round);
        if instructions / misses >= ENOUGH_INSTRUCTIONS_PER_MISS {
            *self = Self::default();
        } else if self.rounds_left > 0 {
            self.rounds_left -= 1;
        } else if self.poor_rounds + 1 < POOR_ROUNDS {
            self.poor_rounds += 1;
        } else {
            self.respite_rounds =
                (2 * self.respite_rounds).clamp(FIRST_RESPITE_ROUNDS, LONGEST_RESPITE_ROUNDS);
            (self.poor_rounds, self.rounds_left) = (0, self.respite_rounds);
        }
    }
}
