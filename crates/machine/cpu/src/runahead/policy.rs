//! Whether to run ahead at a miss of an owned line, how far, and on which guess. It is only advice.
//!
//! No one answer suits even one program. A loop over a table wants a deep pass. A walk through a graph wants a short one at
//! every step, which finds all neighbours at once. A Bloom filter shows all of a key's probes only if it seems to say yes.
//! So each *origin* of passes learns which [`Plan`] gets a useful line most cheaply, and spends a small part of its costs on
//! trying the others. Costs are in instructions.
//!
//! A pass is judged by a sample of the lines that it wanted, once the real hart has used the last of those or has run far beyond it.

use std::collections::VecDeque;
use std::sync::LazyLock;

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, LineFrame};
use spanvm_units::{LINE_BYTES, LineNumber};

use super::Want;
use super::sites::{Exploration, Sites};

/// What it costs to begin a pass.
const START_INSTRUCTIONS: u64 = 6_000;
/// How far a pass may go. From the third on, it is *deep*.
const DEPTHS: [u64; 4] = [3_000, 24_000, 128_000, 512_000];
/// What one more line in a batch costs.
const LINE_INSTRUCTIONS: u64 = 2_000;
/// Once all plans have been tried, the price of a trial is doubled so many times: usually, and if no plan has paid.
const USUAL_THRIFT: u32 = 2;
const THRIFT_IN_VAIN: u32 = 6;
const PLANS: usize = 2 * DEPTHS.len();
const COST_PER_TRIAL_COST: u64 = 24;
/// What is left of a plan's record when it is judged again.
const FADING: f32 = 0.75;
const MOST_ORIGINS: usize = 1024;
const MOST_UNJUDGED: usize = 16;
const SAMPLES_PER_BATCH: usize = 48;
/// The hart has left a pass's trail if it has used none of so many samples in a row, or none during so many misses.
const LONGEST_GAP: usize = 4;
const MOST_MISSES_ON_TRAIL: u32 = 4;

/// What an absent line is taken to hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Guess {
    /// An empty bucket, or the end of a list.
    #[default]
    Zeros,
    /// A Bloom filter that says yes, so that every one of a key's probes is made.
    Ones,
}

/// How a pass is to be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan(usize);

/// Where a hart has missed: at which instruction, how deep in its stack, and whether on the trail of a deep pass.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Origin {
    pc: u64,
    sp: u64,
    is_on_trail: bool,
}

#[derive(Default)]
pub(super) struct Policy {
    origins: FxHashMap<Origin, Lessons>,
    /// The oldest comes first.
    unjudged: VecDeque<Pass>,
    passes: u64,
    /// The last advice, if it was for a pass that has not begun.
    advised: Option<(Origin, Plan)>,
    misses_since_trail: u32,
    miss_instructions: u64,
}

#[derive(Default)]
struct Lessons {
    records: [Record; PLANS],
    /// What it may spend on trials, and which plan is next.
    savings: u64,
    next_trial: usize,
    /// The price of a trial is doubled so many times.
    thrift: u32,
}

/// Fading sums over a plan's passes.
#[derive(Clone, Copy, Default)]
struct Record {
    round_trips: f32,
    instructions: f32,
    used_lines: f32,
}

/// A pass with its rounds.
#[derive(Default)]
struct Pass {
    number: u64,
    advice: Option<(Origin, Plan)>,
    /// The real hart's count of instructions when it began, and how many the pass itself has run.
    began: u64,
    depth: Option<u64>,
    round_trips: u64,
    instructions: u64,
    /// Each stands for so many lines.
    samples: Vec<(LineNumber, u32)>,
    /// How many of those the pass itself has wanted, in the order of the program, and how many of them the hart is past.
    trail: usize,
    followed: usize,
    explorations: Vec<Exploration>,
}

impl Guess {
    /// A line of it, which must not be written.
    #[inline]
    pub fn line(self) -> LineFrame {
        static LINES: LazyLock<Frame> = LazyLock::new(|| {
            let frame = Frame::leak();
            frame.write(LINE_BYTES, &[u8::MAX; LINE_BYTES]);
            frame
        });
        LineFrame::containing(*LINES, if self == Self::Zeros { 0 } else { LINE_BYTES })
    }
}

impl Plan {
    /// Whether its lines take so long to come that the hart should hold no lock meanwhile.
    pub fn is_deep(self) -> bool {
        self.depth_instructions() > DEPTHS[1]
    }

    pub(super) fn depth_instructions(self) -> u64 {
        DEPTHS[self.0 / 2]
    }

    pub(super) fn guess(self) -> Guess {
        [Guess::Zeros, Guess::Ones][self.0 % 2]
    }
}

impl Policy {
    /// The real hart has missed, at this count of instructions. Judges the passes that are over, and returns their explorations.
    pub fn judge(&mut self, retired: u64, is_used: impl Fn(LineNumber) -> bool) -> Vec<Exploration> {
        let (mut explorations, mut surplus) = (Vec::new(), self.unjudged.len().saturating_sub(MOST_UNJUDGED));
        self.misses_since_trail = self.misses_since_trail.saturating_add(1);
        self.unjudged.retain_mut(|pass| {
            let has_advanced = pass.follow(&is_used);
            let is_far_beyond = retired.wrapping_sub(pass.began) > 2 * pass.depth.unwrap_or(0);
            if surplus == 0 && pass.followed < pass.trail && !is_far_beyond {
                self.misses_since_trail *= u32::from(!(has_advanced && pass.is_deep()));
                return true;
            }
            surplus = surplus.saturating_sub(1);
            if let Some((lessons, plan)) =
                pass.advice.and_then(|(at, plan)| Some((self.origins.get_mut(&at)?, plan)))
            {
                lessons.learn(plan, pass, self.miss_instructions, &is_used);
            }
            explorations.append(&mut pass.explorations);
            false
        });
        explorations
    }

    /// Advises for that miss, which would cost so much if it were only waited for.
    pub fn advise(&mut self, pc: u64, sp: u64, miss_instructions: u64) -> Option<Plan> {
        if self.origins.len() == MOST_ORIGINS {
            self.origins.clear();
        }
        let is_on_trail =
            self.misses_since_trail < MOST_MISSES_ON_TRAIL && self.unjudged.iter().any(Pass::is_deep);
        let origin = Origin { pc, sp, is_on_trail };
        let plan = self.origins.entry(origin).or_default().choose(miss_instructions, is_on_trail);
        (self.advised, self.miss_instructions) = (plan.map(|plan| (origin, plan)), miss_instructions);
        plan
    }

    /// A pass begins. Returns the plan that was advised for it, if any was.
    pub fn begin(&mut self, retired: u64) -> Option<Plan> {
        let advice = self.advised.take();
        self.passes += 1;
        // A deep pass begins only once the line that was missed has come.
        let round_trips = advice.is_some_and(|(_, plan)| plan.is_deep()).into();
        let pass = Pass { number: self.passes, advice, began: retired, round_trips, ..Pass::default() };
        self.unjudged.extend(advice.map(|_| pass));
        advice.map(|(_, plan)| plan)
    }

    /// The latest pass, or one of its rounds, has ended after so many instructions.
    pub fn handle_batch(&mut self, instructions: u64, wanted: &[Want], sites: &mut Sites) {
        let Some(pass) = self.unjudged.back_mut().filter(|pass| pass.number == self.passes) else { return };
        // Neighbouring lines come with their page, and so are never seen to be used.
        let mut lines = Vec::from_iter(wanted.iter().filter_map(Want::line));
        lines.dedup_by_key(|line| line.page());
        let runs = lines.chunks(lines.len().div_ceil(SAMPLES_PER_BATCH).max(1));
        pass.samples.extend(runs.map(|run| (run[run.len() - 1], run.len() as u32)));
        pass.instructions += instructions + lines.len() as u64 * LINE_INSTRUCTIONS;
        pass.round_trips += u64::from(!wanted.is_empty());
        pass.explorations.append(&mut sites.unproven);
        if pass.depth.is_none() {
            (pass.depth, pass.trail) = (Some(instructions), pass.samples.len());
        }
    }

    /// Whether the latest pass is a short one.
    pub fn is_short(&self) -> bool {
        self.unjudged.back().is_some_and(|pass| pass.number == self.passes && !pass.is_deep())
    }

    /// The numbers of the passes whose lines the hart may yet use, of which the last is the latest.
    pub fn live_passes(&self) -> std::ops::RangeInclusive<u64> {
        self.unjudged.front().map_or(self.passes, |pass| pass.number)..=self.passes
    }
}

impl Lessons {
    /// On a trail, a deep pass would seem to pay by finding early what the next would find anyway.
    fn choose(&mut self, miss_instructions: u64, is_on_trail: bool) -> Option<Plan> {
        let trial =
            Some(Plan(self.next_trial)).filter(|plan| !(is_on_trail && plan.is_deep())).unwrap_or(Plan(0));
        let price = (START_INSTRUCTIONS + 2 * trial.depth_instructions()) << self.thrift;
        if let Some(left) = self.savings.checked_sub(price) {
            if trial.0 == 0 && self.records[0].used_lines > 0.0 {
                self.thrift =
                    if self.best(miss_instructions).is_some() { USUAL_THRIFT } else { THRIFT_IN_VAIN };
            }
            (self.savings, self.next_trial) = (left, (trial.0 + 1) % PLANS);
            return Some(trial);
        }
        self.savings += miss_instructions / COST_PER_TRIAL_COST;
        self.best(miss_instructions)
    }

    fn best(&self, miss_instructions: u64) -> Option<Plan> {
        let miss = miss_instructions as f32;
        let costs = self.records.iter().map(|it| (it.round_trips * miss + it.instructions) / it.used_lines);
        let gainful = costs.enumerate().filter(|&(_, cost)| cost < miss);
        gainful.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(plan, _)| Plan(plan))
    }

    fn learn(
        &mut self,
        plan: Plan,
        pass: &Pass,
        miss_instructions: u64,
        is_used: impl Fn(LineNumber) -> bool,
    ) {
        let used: u32 =
            pass.samples.iter().filter(|&&(line, _)| is_used(line)).map(|&(_, lines)| lines).sum();
        let Record { round_trips, instructions, used_lines } = self.records[plan.0];
        self.records[plan.0] = Record {
            round_trips: FADING * round_trips + pass.round_trips.max(1) as f32,
            instructions: FADING * instructions + (START_INSTRUCTIONS + pass.instructions) as f32,
            used_lines: FADING * used_lines + used.max(1) as f32,
        };
        let later_trips = pass.round_trips.saturating_sub(1);
        self.savings += (pass.instructions + later_trips * miss_instructions) / COST_PER_TRIAL_COST;
    }
}

impl Pass {
    fn is_deep(&self) -> bool {
        self.advice.is_some_and(|(_, plan)| plan.is_deep())
    }

    /// Says whether the hart has got further along the trail.
    fn follow(&mut self, is_used: impl Fn(LineNumber) -> bool) -> bool {
        let (before, is_used) = (self.followed, |&(line, _): &_| is_used(line));
        while let Some(gap) =
            self.samples[self.followed..self.trail].iter().take(LONGEST_GAP).position(is_used)
        {
            self.followed += gap + 1;
        }
        self.followed > before
    }
}
