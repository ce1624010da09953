//! Load control: letting few vCPUs run much, when the cache cannot hold the data of all.
//!
//! vCPUs that take equal turns all need their data at once. So when the cache is full, each worker *prefers* one vCPU
//! for a long term, which gets most slices that it can use. Even while it waits for a page, the others run only now and
//! then, since whatever they fetch pushes its pages out.
//!
//! Such waiting pays if the preferred vCPUs then get their data into the cache, and stop missing. If they still miss often
//! when the whole cache has been replaced twice, they share one large table, and only more misses in flight can help.
//! Nobody is preferred then, since that would only starve the rest.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_sync::Mutex;

const ENOUGH_INSTRUCTIONS_PER_MISS: u64 = 12_000;
const POOR_ROUNDS: u32 = 2;
/// Then nobody is preferred for so many rounds, and for twice as many if that happens again.
const FIRST_BACKOFF_ROUNDS: u32 = 8;
const LONGEST_BACKOFF_ROUNDS: u32 = 64;
const MISSES_PER_REPORT: u64 = 256;

/// Long beside the time that it takes to fetch a few thousand pages.
const TERM_INSTRUCTIONS: u64 = 1_500_000_000;
/// A preferred vCPU that has let so many slices go by is idle, and loses its term.
const MOST_SLICES_PASSED: u32 = 4096;
const PREFERRED_SLICES_IN_A_ROW: u32 = 8;
/// A few round trips.
const TRIES_AWAITING_PREFERRED: u32 = 128;

/// One worker's preference for a vCPU.
#[derive(Debug, Default)]
pub struct Term {
    /// What is left of it, and how many slices others have had since the preferred vCPU last ran.
    instructions_left: u64,
    slices_passed: u32,
    /// Whether that vCPU waits for a page, and how many slices it has had since another had one.
    is_awaiting: bool,
    slices_in_a_row: u32,
    unreported: Effort,
}

impl Term {
    /// Whether the worker should keep its core for the preferred vCPU, having found nothing to run so many times.
    pub fn keeps_core(&self, fruitless_tries: u32) -> bool {
        self.is_awaiting
            && self.slices_in_a_row < PREFERRED_SLICES_IN_A_ROW
            && fruitless_tries < TRIES_AWAITING_PREFERRED
    }
}

/// Whether it pays, on one node, for a core to prefer a vCPU.
pub struct LoadControl {
    pays: AtomicBool,
    /// A round has as many misses as the node has pages.
    round_misses: u64,
    verdicts: Mutex<Verdicts>,
}

#[derive(Default)]
struct Verdicts {
    round: Effort,
    poor_rounds: u32,
    backoff_rounds: u32,
    rounds_left: u32,
}

/// What some slices got done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// How many were retired.
    pub instructions: u64,
    /// How many of the slices ended in a miss.
    pub misses: u64,
}

impl Effort {
    fn add(&mut self, other: Self) {
        self.instructions += other.instructions;
        self.misses += other.misses;
    }
}

impl LoadControl {
    /// For a node with so many frames.
    pub fn new(budget_pages: u64) -> Self {
        Self { pays: true.into(), round_misses: budget_pages, verdicts: Mutex::default() }
    }

    /// A worker has run a vCPU, which `is_preferred` or not. If the term has ended, says whether that vCPU should have
    /// the next, which it may only if it `is_candidate`.
    pub fn on_slice(
        &self,
        term: &mut Term,
        slice: Effort,
        is_preferred: bool,
        is_candidate: bool,
    ) -> Option<bool> {
        self.report(&mut term.unreported, slice);
        term.slices_passed += 1;
        // Another vCPU that is kept waiting until a cut has taken its page again would never get anywhere.
        term.is_awaiting &= is_preferred || slice.instructions > 0;
        term.slices_in_a_row = if is_preferred { term.slices_in_a_row.saturating_add(1) } else { 0 };
        let pays = self.pays.load(Relaxed);
        if is_preferred && term.instructions_left > 0 && pays {
            term.instructions_left = term.instructions_left.saturating_sub(slice.instructions);
            (term.slices_passed, term.is_awaiting) = (0, slice.misses > 0);
        } else if term.instructions_left == 0 || term.slices_passed > MOST_SLICES_PASSED || !pays {
            let is_chosen = is_candidate && !is_preferred && pays;
            term.instructions_left = if is_chosen { TERM_INSTRUCTIONS } else { 0 };
            (term.slices_passed, term.is_awaiting) = (0, false);
            return Some(is_chosen);
        }
        None
    }

    /// Adds a slice to what a worker has not reported yet.
    fn report(&self, unreported: &mut Effort, slice: Effort) {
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
            self.backoff_rounds =
                (2 * self.backoff_rounds).clamp(FIRST_BACKOFF_ROUNDS, LONGEST_BACKOFF_ROUNDS);
            (self.poor_rounds, self.rounds_left) = (0, self.backoff_rounds);
        }
    }
}
