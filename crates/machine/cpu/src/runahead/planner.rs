//! Whether a chunk runs ahead at a miss, how far, and on which guess. It is only advice.
//!
//! Each *origin* of passes learns from counts of lines, and remembers little, so a wrong lesson lasts for a few passes.
//!
//! - **Depth.** A pass whose lines were used to the end lets the next go three times as far. Otherwise the depth falls towards
//!   where they stopped being used. Now and then a pass goes much further, to see over a gap.
//! - **Guess.** The better guess is the one that gets more of a pass's first lines used before the next miss. A Bloom filter
//!   shows all of a key's probes only if it seems to say yes, and a table ends a search only if it seems empty.
//! - **Whether.** After some passes that found nothing of use, only one miss in up to 32 gets one.
//!
//! A pass that finds many lines lays a *trail*. A miss on that gets a pass too, which [repairs](super::stride) the rest of it.
//! Trails get shorter while their chunks are often stale.

use rustc_hash::FxHashMap;
use spanvm_memory::LineCache;
use spanvm_units::LineNumber;

use super::policy::Guess;
use super::stride::LONGEST_INSTRUCTIONS;
use super::{Findings, Guessed, Limits};
use crate::Hart;
use crate::instruction::Register;

const MOST_ORIGINS: usize = 1024;
/// Threads' stacks differ only above these bits, and a thread may move to another vCPU.
const STACK_BITS: u32 = 12;

const LEAST_DEPTH_INSTRUCTIONS: u64 = 3_000;
const FIRST_DEPTH_INSTRUCTIONS: u64 = 8_000;
const GROWTH: u64 = 3;
/// One pass in so many goes so many times as far.
const PASSES_PER_PROBE: u32 = 16;
const PROBE_GROWTH: u64 = 8;
/// A stretch of a pass was worth its lines if more than one in so many was used.
const LINES_PER_USED_LINE: i32 = 5;
const SAMPLES: usize = 24;
const MOST_UNJUDGED: usize = 4;

/// A guess is scored by so many lines, and is not questioned while this many of them are used.
const SCORED_LINES: usize = 32;
const AMPLE_SCORE: f32 = 24.0;
const LEAST_PASSES_PER_TRIAL: u32 = 2;
const MOST_PASSES_PER_TRIAL: u32 = 256;

/// So many failures in a row are forgiven. Each further one doubles the misses between two passes, so many times.
const FORGIVEN_FAILURES: u32 = 3;
const MOST_DOUBLINGS: u32 = 5;

/// A trail has at least so many instructions and lines.
const TRAIL_INSTRUCTIONS: u64 = 24_000;
const TRAIL_LINES: usize = 32;
/// With all that it leads to, it should take between so many lines, and no more than a part of the cache.
const LEAST_BUDGET_LINES: usize = 512;
const MOST_BUDGET_LINES: usize = 6144;
const WAYS_PER_BUDGET_LINE: usize = 3;
const MOST_LINES_PER_GUESS: f32 = 6.0;
/// A guessed line takes some 600 bytes of the host's cache before it is committed.
const MOST_GUESSES: usize = 2560;

/// What one vCPU's chunks have learned of their passes. It may be replaced by a new one at any time.
pub struct Planner {
    origins: FxHashMap<Origin, Lessons>,
    /// The last advice, until its pass has ended.
    advised: Option<(Origin, Guess)>,
    /// The same for the last pass until the next miss, with its first lines.
    unscored: Option<(Origin, Guess)>,
    first_lines: Vec<LineNumber>,
    unjudged: Vec<Pass>,
    budget_lines: usize,
    /// How many lines the last trail has guessed, and how many have been fetched since. And the usual ratio.
    trail_lines: (usize, usize),
    lines_per_guess: f32,
}

/// Where a hart has missed: at which instruction, and how deep in its stack.
type Origin = (u64, u64);

struct Lessons {
    guess: Guess,
    depth_instructions: u64,
    /// For that guess, and for the other.
    scores: [f32; 2],
    passes: u32,
    /// The pass that next tries the other guess, and how many were between the last two.
    next_trial: u32,
    passes_per_trial: u32,
    failures: u32,
    misses_to_skip: u32,
}

/// What a pass has found beyond any trail.
struct Pass {
    origin: Origin,
    /// In order, each with how far the pass had run beyond the trail.
    samples: Vec<(LineNumber, u64)>,
    /// The hart has left it once so many more lines have been missed or found elsewhere.
    patience_lines: usize,
}

impl Default for Planner {
    fn default() -> Self {
        let (origins, advised, unscored, first_lines, unjudged, trail_lines) = Default::default();
        let budget_lines = MOST_BUDGET_LINES;
        Self {
            origins,
            advised,
            unscored,
            first_lines,
            unjudged,
            budget_lines,
            trail_lines,
            lines_per_guess: 2.0,
        }
    }
}

impl Planner {
    /// The real hart must wait for a line. Returns the limits for a pass, if one is likely to pay.
    pub fn handle_miss(&mut self, hart: &Hart, cache: &LineCache) -> Option<Limits> {
        let is_used = |line| cache.is_used(line) == Some(true);
        if let Some((origin, guess)) = self.unscored.take() {
            let score = self.first_lines.iter().filter(|&&line| is_used(line)).count();
            self.origins.entry(origin).and_modify(|lessons| lessons.handle_score(guess, score));
        }
        self.judge(1, cache, |pass| pass.samples.iter().rev().take(2).any(|&(line, _)| is_used(line)));
        if self.origins.len() == MOST_ORIGINS {
            self.origins.clear();
        }
        let origin = (hart.pc, hart.get(Register::SP) % (1 << STACK_BITS));
        let budget = self.budget_lines.min(cache.ways() / WAYS_PER_BUDGET_LINE);
        let most_lines = MOST_GUESSES.min(1 + (budget as f32 / self.lines_per_guess) as usize);
        let limits = self.origins.entry(origin).or_default().advise(most_lines);
        self.advised = limits.map(|limits| (origin, limits.guess));
        limits
    }

    /// That pass has ended. Says whether it has laid a new trail, whose lines take the place of all that it has not come to.
    pub fn handle_pass(&mut self, findings: &Findings, cache: &LineCache) -> bool {
        let Some(advised @ (origin, guess)) = self.advised.take() else { return false };
        let &Findings { began, left_trail, ended, is_at_border, .. } = findings;
        // The first is the line that was missed.
        let found = findings.guesses.get(1..).unwrap_or_default();
        let beyond = &found[found.partition_point(|guess| guess.retired < left_trail)..];
        let lessons = self.origins.entry(origin).or_default();
        self.unscored = Some(advised);
        self.first_lines.clear();
        self.first_lines.extend(found.iter().take(SCORED_LINES).map(|guess| guess.line));
        if guess != lessons.guess {
            return false;
        } else if found.is_empty() {
            lessons.handle_failure(left_trail == began);
        } else if beyond.len() < found.len() {
            lessons.failures = 0;
        }
        let is_trail = beyond.len() >= TRAIL_LINES && ended - left_trail >= TRAIL_INSTRUCTIONS
            || is_at_border && ended - began >= TRAIL_INSTRUCTIONS;
        self.judge(beyond.len(), cache, |_| is_trail);
        if !beyond.is_empty() {
            self.unjudged.push(Pass::new(origin, beyond, left_trail));
        }
        if is_trail {
            self.begin_trail(found.len());
        }
        is_trail
    }

    /// So many lines are about to be fetched, for whatever reason.
    pub fn handle_batch(&mut self, lines: usize) {
        self.trail_lines.1 += lines;
    }

    /// A chunk of so many instructions must be run again. The odds of that grow with the square of a trail's length.
    pub fn handle_stale_chunk(&mut self, instructions: u64) {
        if instructions >= TRAIL_INSTRUCTIONS {
            self.budget_lines = LEAST_BUDGET_LINES.max(self.budget_lines - self.budget_lines / 8);
        }
    }

    fn begin_trail(&mut self, guesses: usize) {
        let (last_guesses, fetched) = std::mem::replace(&mut self.trail_lines, (guesses, 0));
        if last_guesses >= TRAIL_LINES {
            let ratio = (fetched as f32 / last_guesses as f32).clamp(1.0, MOST_LINES_PER_GUESS);
            self.lines_per_guess += (ratio - self.lines_per_guess) / 4.0;
        }
        self.budget_lines = MOST_BUDGET_LINES.min(self.budget_lines + self.budget_lines / 24);
    }

    /// So many lines have been missed or found beyond any trail. Learns from the passes that are over.
    fn judge(&mut self, lines: usize, cache: &LineCache, is_over: impl Fn(&Pass) -> bool) {
        let is_crowded = self.unjudged.len() > MOST_UNJUDGED;
        let least = self.unjudged.iter().map(|pass| pass.patience_lines).min().filter(|_| is_crowded);
        self.unjudged.retain_mut(|pass| {
            if pass.patience_lines > least.unwrap_or(0).max(lines) && !is_over(pass) {
                pass.patience_lines -= lines;
                return true;
            }
            self.origins.entry(pass.origin).and_modify(|lessons| pass.teach(lessons, cache));
            false
        });
    }
}

impl Default for Lessons {
    fn default() -> Self {
        Self {
            guess: Guess::Zeros,
            depth_instructions: FIRST_DEPTH_INSTRUCTIONS,
            scores: [0.0; 2],
            passes: 0,
            next_trial: LEAST_PASSES_PER_TRIAL,
            passes_per_trial: LEAST_PASSES_PER_TRIAL,
            failures: 0,
            misses_to_skip: 0,
        }
    }
}

impl Lessons {
    fn advise(&mut self, most_lines: usize) -> Option<Limits> {
        if let Some(left) = self.misses_to_skip.checked_sub(1) {
            self.misses_to_skip = left;
            return None;
        }
        self.passes = self.passes.wrapping_add(1);
        let Self { guess, depth_instructions, passes, .. } = *self;
        let is_failing = self.failures > FORGIVEN_FAILURES;
        self.misses_to_skip = (1 << self.failures.saturating_sub(FORGIVEN_FAILURES)) - 1;
        let is_trial_due =
            if is_failing { passes % 4 == 1 } else { passes.wrapping_sub(self.next_trial) as i32 >= 0 };
        if is_trial_due && self.scores[0] < AMPLE_SCORE {
            self.passes_per_trial = MOST_PASSES_PER_TRIAL.min(2 * self.passes_per_trial);
            self.next_trial = passes.wrapping_add(self.passes_per_trial);
            let depth_instructions = depth_instructions.min(TRAIL_INSTRUCTIONS);
            return Some(Limits {
                guess: other(guess),
                depth_instructions,
                most_lines: most_lines.min(1 + SCORED_LINES),
            });
        }
        let is_probe = passes.is_multiple_of(PASSES_PER_PROBE);
        Some(Limits {
            guess,
            depth_instructions: depth_instructions * if is_probe { PROBE_GROWTH } else { 1 },
            most_lines,
        })
    }

    /// So many of the first lines of a pass on a guess have been used before the next miss.
    fn handle_score(&mut self, guess: Guess, score: usize) {
        let ([own, rival], score) = (&mut self.scores, score as f32);
        if guess == self.guess {
            *own += (score - *own) / self.passes.clamp(1, 4) as f32;
            return;
        }
        *rival += (score - *rival) / 2.0;
        if *rival > 1.5 * *own + 0.5 {
            let (depth_instructions, scores) =
                (self.depth_instructions.min(TRAIL_INSTRUCTIONS), [*rival, *own]);
            *self = Self { guess, depth_instructions, scores, ..Self::default() };
        } else if score > 1.5 * *own + 0.5 {
            self.next_trial = self.passes.wrapping_add(LEAST_PASSES_PER_TRIAL);
        }
    }

    /// A pass has found nothing of use. On a trail that says nothing of its depth.
    fn handle_failure(&mut self, was_off_trail: bool) {
        self.failures = (self.failures + 1).min(FORGIVEN_FAILURES + MOST_DOUBLINGS);
        if was_off_trail && self.failures > FORGIVEN_FAILURES {
            self.aim_at(0);
        }
    }

    fn aim_at(&mut self, instructions: u64) {
        let least = LEAST_DEPTH_INSTRUCTIONS.max(self.depth_instructions * 5 / 8);
        self.depth_instructions = instructions.clamp(least, LONGEST_INSTRUCTIONS);
    }
}

impl Pass {
    fn new(origin: Origin, guesses: &[Guessed], began: u64) -> Self {
        // A fixed step would keep pace with the probes of a key.
        let sample = |(number, run): (usize, &[Guessed])| run[number * 7 % run.len()];
        let runs = guesses.chunks(guesses.len().div_ceil(SAMPLES)).enumerate();
        let samples = runs.map(sample).map(|guess| (guess.line, guess.retired - began)).collect();
        Self { origin, samples, patience_lines: 2 + guesses.len() / 2 }
    }

    /// The samples that were worth having are those up to where the gain was greatest. A line that is gone tells nothing.
    fn teach(&self, lessons: &mut Lessons, cache: &LineCache) {
        let (mut gain, mut best, mut known) = (0, None, 0);
        for &(line, distance) in &self.samples {
            let Some(is_used) = cache.is_used(line) else { continue };
            (gain, known) = (gain + if is_used { LINES_PER_USED_LINE - 1 } else { -1 }, known + 1);
            best = best.max(Some((gain, known, distance)).filter(|_| gain > 0));
        }
        match best {
            Some((_, worthwhile, distance)) => {
                (lessons.failures, lessons.misses_to_skip) = (0, 0);
                lessons.aim_at(if 4 * worthwhile >= 3 * known {
                    GROWTH * distance
                } else {
                    distance * 3 / 2
                });
            }
            None if known > 0 => {
                lessons.handle_failure(false);
                lessons.aim_at(0);
            }
            None => {}
        }
    }
}

fn other(guess: Guess) -> Guess {
    if guess == Guess::Zeros { Guess::Ones } else { Guess::Zeros }
}
