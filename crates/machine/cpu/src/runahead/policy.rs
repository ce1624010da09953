//! When to run ahead, how far, and on which guess. It is only advice.
//!
//! A pass is *spent* when the real hart misses several times in quick succession. It is then judged by how far the hart
//! has got, and by a sample of the lines that it wanted. Costs are in instructions.

use spanvm_memory::LineBytes;
use spanvm_units::{LINE_BYTES, LineNumber};

use super::{MISS_INSTRUCTIONS, Want};

/// What it costs to fetch one more line in a batch, and to give it back.
const LINE_INSTRUCTIONS: u64 = 2_500;
/// Misses that are further apart than this do not add up.
const SPARSE_INSTRUCTIONS: u64 = MISS_INSTRUCTIONS / 2;
/// So many misses in quick succession spend a pass. The next begins then if it has paid. Each that has not makes the
/// wait twice as long.
const LEAST_PATIENCE: u64 = 6;
const MOST_PATIENCE: u64 = 2048;
const LEAST_DEPTH_INSTRUCTIONS: u64 = 16_000;
/// The guess that has done worse is tried at one pass in so many.
const TRIED_ONE_IN: u64 = 32;
const SAMPLED_ONE_IN: usize = 8;

/// What an absent line is taken to hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Guess {
    /// An empty bucket, or the end of a list.
    #[default]
    Zeros,
    /// A Bloom filter that says yes, so that every one of a key's probes is made.
    Ones,
}

impl Guess {
    pub fn bytes(self) -> LineBytes {
        [if self == Self::Zeros { 0 } else { u8::MAX }; LINE_BYTES]
    }

    fn other(self) -> Self {
        if self == Self::Zeros { Self::Ones } else { Self::Zeros }
    }
}

pub(super) struct Policy {
    /// The last pass, until it is spent.
    pass: Option<Pass>,
    passes: u64,
    /// Each miss adds [`SPARSE_INSTRUCTIONS`], and each instruction takes one away.
    debt: u64,
    last_miss: u64,
    patience: u64,
    depth: u64,
    most_depth: u64,
    /// For each guess, fading sums of the costs of its passes and of the real instructions that they served.
    records: [(u64, u64); 2],
}

/// A pass with its rounds, and what the real hart has done since.
#[derive(Default)]
struct Pass {
    guess: Guess,
    /// Its guess is not the best that is known, so it says nothing of the next pass.
    is_trial: bool,
    /// The real hart's count of instructions when it began.
    began: u64,
    /// The instructions of the pass itself.
    depth: Option<u64>,
    cost: u64,
    wanted: u64,
    sample: Vec<LineNumber>,
}

impl Policy {
    pub fn new(most_depth: u64) -> Self {
        let (pass, passes, debt, last_miss, records) = Default::default();
        Self {
            pass,
            passes,
            debt,
            last_miss,
            patience: LEAST_PATIENCE,
            depth: most_depth,
            most_depth,
            records,
        }
    }

    /// A pass begins. Returns its guess, and the most instructions that it should run.
    pub fn begin(&mut self, retired: u64) -> (Guess, u64) {
        let [zeros, ones] = self.records.map(|(cost, served)| cost as f64 / served as f64);
        let best = if ones < zeros { Guess::Ones } else { Guess::Zeros };
        let is_trial = self.passes % TRIED_ONE_IN == 3;
        let guess = if is_trial { best.other() } else { best };
        (self.passes, self.debt) = (self.passes + 1, 0);
        self.pass = Some(Pass { guess, is_trial, began: retired, ..Pass::default() });
        (guess, self.depth)
    }

    /// The pass, or one of its rounds, has ended after so many instructions.
    pub fn handle_batch(&mut self, instructions: u64, wanted: &[Want]) {
        let Some(pass) = &mut self.pass else { return };
        pass.depth.get_or_insert(instructions);
        pass.wanted += wanted.len() as u64;
        pass.cost += instructions + wanted.len() as u64 * LINE_INSTRUCTIONS;
        pass.cost += if wanted.is_empty() { 0 } else { MISS_INSTRUCTIONS };
        pass.sample.extend(wanted.iter().step_by(SAMPLED_ONE_IN).filter_map(|want| match *want {
            Want::Line(line, _) => Some(line),
            Want::Page(..) => None,
        }));
    }

    /// The real hart has missed, at this count of instructions.
    pub fn handle_miss(&mut self, retired: u64) {
        let since = retired.wrapping_sub(std::mem::replace(&mut self.last_miss, retired));
        self.debt = self.debt.saturating_sub(since) + SPARSE_INSTRUCTIONS;
        if let Some(pass) = &mut self.pass {
            pass.cost += MISS_INSTRUCTIONS;
            // Beyond the end of the pass, one miss is as sure a sign as several.
            if pass.depth.is_some_and(|depth| retired.wrapping_sub(pass.began) >= depth) {
                self.debt = self.debt.max(LEAST_PATIENCE * SPARSE_INSTRUCTIONS);
            }
        }
    }

    pub fn is_spent(&self) -> bool {
        self.pass.is_some() && self.debt > (LEAST_PATIENCE - 1) * SPARSE_INSTRUCTIONS
    }

    pub fn wants_pass(&self) -> bool {
        self.debt > (self.patience - 1) * SPARSE_INSTRUCTIONS
    }

    /// Judges a pass that is spent. A line of which `is_used` knows nothing has come with its page, or left again.
    pub fn judge(&mut self, is_used: impl Fn(LineNumber) -> Option<bool>) {
        let Some(pass) = self.pass.take() else { return };
        let ran = self.last_miss.wrapping_sub(pass.began);
        let served = ran.min(2 * pass.depth.unwrap_or(0)).max(1);
        let record = &mut self.records[pass.guess as usize];
        *record = (record.0 / 2 + pass.cost, record.1 / 2 + served);
        if !pass.is_trial {
            let used = pass.sample.iter().filter(|&&line| is_used(line) != Some(false)).count();
            let spared = pass.wanted * used as u64 / pass.sample.len().max(1) as u64;
            let has_paid = spared * MISS_INSTRUCTIONS > pass.cost;
            self.patience = if has_paid { LEAST_PATIENCE } else { MOST_PATIENCE.min(2 * self.patience) };
            self.depth = (self.depth / 2 + served).max(LEAST_DEPTH_INSTRUCTIONS).min(self.most_depth);
        }
    }
}
