//! How far a pass with [`Limits`] goes. It runs in pieces, and looks at its counts between them.
//!
//! It is *on a trail* while it keeps coming to lines that an earlier pass has fetched and the real hart has yet to use. There it
//! finds the misses that depend on those lines, and its depth does not count. It ends anywhere if it runs *dry* of new lines.

use std::mem;

use super::policy::Guess;
use super::{Guessed, Speculation, Want};

const PIECE_INSTRUCTIONS: u64 = 4_000;
/// A pass runs dry after so many instructions for each line that it has found and one more, but after no more than the most.
const PATIENCE_INSTRUCTIONS: u64 = 8_000;
const MOST_PATIENCE_INSTRUCTIONS: u64 = 64_000;
/// The vCPU's timer waits for the pass, and then for the real run.
pub(super) const LONGEST_INSTRUCTIONS: u64 = 2_000_000;
/// A stretch is on a trail if it comes to so many unused lines, and guesses no more than so many for each.
const LEAST_UNUSED_LINES: u32 = 3;
const GUESSES_PER_UNUSED_LINE: usize = 4;

/// How a pass is to be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub(super) guess: Guess,
    /// How far it may go beyond any trail.
    pub(super) depth_instructions: u64,
    /// How many lines it may guess.
    pub(super) most_lines: usize,
}

/// What such a pass has found.
#[derive(Default)]
pub struct Findings {
    /// What it would have missed.
    pub wanted: Vec<Want>,
    /// What it has guessed, in order.
    pub guesses: Vec<Guessed>,
    /// The copy's counts of instructions when it began, when it was last on a trail, and when it ended.
    pub(super) began: u64,
    pub(super) left_trail: u64,
    pub(super) ended: u64,
    pub(super) is_at_border: bool,
}

/// The numbers of instructions are the copy's counts.
pub(super) struct Stride {
    depth_instructions: u64,
    began: u64,
    left_trail: u64,
    found_at: u64,
    /// How many guesses it had made by then.
    guesses: usize,
    /// The same when the present stretch began, and how many unused lines it had come to.
    stretch: (usize, u32),
}

impl Stride {
    pub fn new(began: u64, Limits { depth_instructions, .. }: Limits) -> Self {
        Self { depth_instructions, began, left_trail: began, found_at: began, guesses: 0, stretch: (0, 0) }
    }

    /// How many instructions to run next. With none, the pass is over.
    pub fn next_piece(&mut self, retired: u64, speculation: &Speculation) -> u64 {
        self.count(retired, speculation);
        let patience = MOST_PATIENCE_INSTRUCTIONS.min(PATIENCE_INSTRUCTIONS * (self.guesses as u64 + 1));
        let end = (self.left_trail + self.depth_instructions)
            .min(self.found_at + patience)
            .min(self.began + LONGEST_INSTRUCTIONS);
        end.saturating_sub(retired).min(PIECE_INSTRUCTIONS)
    }

    pub fn end(&mut self, ended: u64, speculation: &mut Speculation) -> Findings {
        self.count(ended, speculation);
        Findings {
            is_at_border: speculation.is_at_border(),
            wanted: mem::take(&mut speculation.wanted),
            guesses: mem::take(&mut speculation.guesses),
            began: self.began,
            left_trail: self.left_trail,
            ended,
        }
    }

    fn count(&mut self, retired: u64, speculation: &Speculation) {
        let (guesses, unused) = (speculation.guesses.len(), speculation.unused_lines);
        if mem::replace(&mut self.guesses, guesses) < guesses {
            self.found_at = retired;
        }
        let (new_guesses, new_unused) = (guesses - self.stretch.0, unused - self.stretch.1);
        let is_dense = new_guesses <= GUESSES_PER_UNUSED_LINE * new_unused.max(LEAST_UNUSED_LINES) as usize;
        if is_dense && new_unused < LEAST_UNUSED_LINES {
            return;
        } else if is_dense {
            self.left_trail = retired;
        }
        self.stretch = (guesses, unused);
    }
}
