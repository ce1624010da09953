//! How far a resumption is worth running. That is learned for each *site*, which is an instruction that misses.
//!
//! A few resumptions *explore*, to the longest reach. One that goes far enough always finds something, since most of
//! its memory is out of date. So a find counts only if the real hart then uses the line.

use rustc_hash::FxHashMap;
use spanvm_units::LineNumber;

/// In instructions, the distances at which a resumption can be given up.
const REACHES: [u64; 7] = [72, 104, 160, 256, 512, 1024, 2048];
/// What a miss that blocks the real hart costs.
const MISS_INSTRUCTIONS: u64 = 30_000;
/// What it costs to save and to restore one. It runs slowly too, since each line that it touches is new to it.
const RESUMPTION_INSTRUCTIONS: u64 = 600;
const RESUMED_INSTRUCTION_COST: u64 = 3;
/// A find is believed without proof if it is this near.
const PLAUSIBLE_INSTRUCTIONS: u64 = 256;
/// A site is explored at one miss in so many until so many have told anything, and then less often.
const FIRST_EXPLORED_ONE_IN: u32 = 4;
const FIRST_EXPLORATIONS: u32 = 32;
const LATER_EXPLORED_ONE_IN: u32 = 128;
/// A site's counts are halved when it has been explored so often.
const REMEMBERED_EXPLORATIONS: u32 = 512;
const MOST_SITES: usize = 1024;

/// How far a resumption goes if it finds nothing.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    pub instructions: u64,
    pub explores: bool,
}

/// A line is not known if a page table was absent.
pub(super) struct Exploration {
    /// The miss that it started from.
    pub pc: u64,
    pub line: Option<LineNumber>,
    /// The miss that it came to, after so many instructions.
    pub find: Option<(u64, Option<LineNumber>)>,
}

#[derive(Default)]
pub(super) struct Sites {
    /// By the address of the instruction.
    sites: FxHashMap<u64, Site>,
    /// The explorations of the running round.
    pub unproven: Vec<Exploration>,
}

#[derive(Default)]
struct Site {
    misses: u32,
    explorations: u32,
    /// How many explorations have found a line of use within each reach, and no shorter one.
    finds: [u32; REACHES.len()],
    best_reach: Option<u64>,
}

impl Sites {
    /// An instruction has missed, in a pass or in a round. Says how far to resume from it, if at all.
    pub fn handle_miss(&mut self, pc: u64) -> Option<Reach> {
        if self.sites.len() == MOST_SITES {
            self.sites.clear();
        }
        let site = self.sites.entry(pc).or_default();
        site.misses = site.misses.wrapping_add(1);
        let one_in = if site.explorations < FIRST_EXPLORATIONS {
            FIRST_EXPLORED_ONE_IN
        } else {
            LATER_EXPLORED_ONE_IN
        };
        if site.misses % one_in == 1 {
            return Some(Reach { instructions: REACHES[REACHES.len() - 1], explores: true });
        }
        site.best_reach.map(|instructions| Reach { instructions, explores: false })
    }

    pub fn handle_exploration(&mut self, exploration: Exploration) {
        self.unproven.push(exploration);
    }

    /// Learns from those explorations whose start the real hart has passed. `is_used` may not know.
    pub fn learn(&mut self, explorations: Vec<Exploration>, is_used: impl Fn(LineNumber) -> Option<bool>) {
        let is_used = |line: Option<LineNumber>| line.and_then(&is_used);
        for Exploration { pc, line, find } in explorations {
            if let Some(site) = self.sites.get_mut(&pc).filter(|_| is_used(line) != Some(false)) {
                let find = find
                    .filter(|&(distance, line)| is_used(line).unwrap_or(distance <= PLAUSIBLE_INSTRUCTIONS));
                site.learn(find.map(|(distance, _)| distance));
            }
        }
    }
}

impl Site {
    fn learn(&mut self, found_after: Option<u64>) {
        self.explorations += 1;
        if let Some(distance) = found_after {
            self.finds[REACHES.partition_point(|&reach| reach <= distance).min(REACHES.len() - 1)] += 1;
        }
        if self.explorations == REMEMBERED_EXPLORATIONS {
            (self.explorations, self.finds) = (self.explorations / 2, self.finds.map(|finds| finds / 2));
        }
        self.best_reach = self.most_gainful_reach();
    }

    /// The reach at which the misses that are spared are worth most, less the instructions that are run.
    fn most_gainful_reach(&self) -> Option<u64> {
        let mut spared = 0;
        let gains = REACHES.iter().zip(self.finds).filter_map(|(&reach, finds)| {
            spared += u64::from(finds) * MISS_INSTRUCTIONS;
            let cost =
                u64::from(self.explorations) * (RESUMPTION_INSTRUCTIONS + reach * RESUMED_INSTRUCTION_COST);
            Some((spared.checked_sub(cost)?, reach))
        });
        gains.max().map(|(_, reach)| reach)
    }
}
