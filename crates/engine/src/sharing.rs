//! Which pages are better visited than fetched.
//!
//! A fetch pays only if the copy is used again before it is recalled. So a node scores each page: up when it is
//! recalled, and after each visit up or down, by whether a copy would have survived since the visit before. Only the
//! home sees every visit, so it keeps the directory entry that they would have left. The tables are hints, whose
//! updates may race: a wrong one costs time and nothing else.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::{NodeId, PageNumber};

const SCORES: usize = 1 << 15;
const SCORE_BITS: u32 = 3;
const MOST_SCORE: u32 = (1 << SCORE_BITS) - 1;
const ENOUGH_SCORE: u32 = 4;
const RECALL_SCORE: u32 = 2;

/// An instruction that began a burst of visits fetches so many pages before it tries again.
const FETCHES_AFTER_A_BURST: u32 = 16;
const INSTRUCTIONS: usize = 4093;

const SHADOWS: usize = 16_381;
/// The other bits of a shadow are its holders.
const EXCLUSIVE: u32 = 1 << 31;

pub(crate) struct Sharing {
    /// Of other homes' pages: the rest of the page's number, and its score.
    scores: Box<[AtomicU32]>,
    /// Of this home's: who would hold them, had their visitors fetched them.
    shadows: Box<[AtomicU32]>,
    /// By instruction: how many more times it must fetch.
    bans: Box<[AtomicU32]>,
}

impl Default for Sharing {
    fn default() -> Self {
        let zeros = |count| (0..count).map(|_| AtomicU32::new(0)).collect();
        Self { scores: zeros(SCORES), shadows: zeros(SHADOWS), bans: zeros(INSTRUCTIONS) }
    }
}

impl Sharing {
    pub fn is_worth_a_visit(&self, page: PageNumber) -> bool {
        self.score(page) >= ENOUGH_SCORE
    }

    pub fn handle_recall(&self, page: PageNumber) {
        self.set_score(page, self.score(page) + RECALL_SCORE);
    }

    pub fn handle_return(&self, page: PageNumber, a_copy_would_do: bool) {
        let score = self.score(page);
        self.set_score(page, if a_copy_would_do { score.saturating_sub(1) } else { score + 1 });
    }

    /// One vCPU has needed the page again and again, since it missed it at `pc`.
    pub fn handle_burst(&self, page: PageNumber, pc: u64) {
        self.set_score(page, 0);
        self.ban_of(pc).store(FETCHES_AFTER_A_BURST, Relaxed);
    }

    pub fn allows_visit_from(&self, pc: u64) -> bool {
        self.ban_of(pc).fetch_update(Relaxed, Relaxed, |fetches| fetches.checked_sub(1)).is_err()
    }

    /// At the home. Says whether the visitor's node would still have had the page.
    pub fn handle_visit(&self, page: PageNumber, from: NodeId, has_stored: bool) -> bool {
        let (shadow, node) = (&self.shadows[page.index() % SHADOWS], 1 << (from.0 % 31));
        let before = shadow.load(Relaxed);
        let after = match has_stored {
            true => EXCLUSIVE | node,
            false if before & node != 0 => before,
            false => before & !EXCLUSIVE | node,
        };
        shadow.store(after, Relaxed);
        after == before
    }

    fn ban_of(&self, pc: u64) -> &AtomicU32 {
        &self.bans[(pc / 2) as usize % INSTRUCTIONS]
    }

    fn score(&self, page: PageNumber) -> u32 {
        let entry = self.scores[page.index() % SCORES].load(Relaxed);
        if entry >> SCORE_BITS == page.0 / SCORES as u32 { entry & MOST_SCORE } else { 0 }
    }

    fn set_score(&self, page: PageNumber, score: u32) {
        let entry = (page.0 / SCORES as u32) << SCORE_BITS | score.min(MOST_SCORE);
        self.scores[page.index() % SCORES].store(entry, Relaxed);
    }
}
