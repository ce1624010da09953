//! Which pages are better served by delegation than fetched: those that vCPUs wait on.
//!
//! A fetched page is usually used many times before it goes, which no delegation can match. But every handover of a lock
//! takes its page from all of its waiters, who then all fetch it again. So a node scores each page: up when a vCPU that
//! spins loses it or a delegated one has had to wait, and down after any other delegation.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::PageNumber;

const SCORES: usize = 1 << 12;
const SCORE_BITS: u32 = 3;
const MOST_SCORE: u32 = (1 << SCORE_BITS) - 1;
const ENOUGH_SCORE: u32 = 4;
const WAIT_SCORE: u32 = 2;

/// Each entry has the rest of a page's number, and its score.
pub(crate) struct Scores(Box<[AtomicU32]>);

impl Default for Scores {
    fn default() -> Self {
        Self((0..SCORES).map(|_| AtomicU32::new(0)).collect())
    }
}

impl Scores {
    pub fn is_worthwhile(&self, page: PageNumber) -> bool {
        self.score(page) >= ENOUGH_SCORE
    }

    /// A vCPU has been waiting for the page to change.
    pub fn handle_wait(&self, page: PageNumber) {
        self.set_score(page, self.score(page) + WAIT_SCORE);
    }

    /// A delegated vCPU found nothing to wait for.
    pub fn handle_short_run(&self, page: PageNumber) {
        self.set_score(page, self.score(page).saturating_sub(1));
    }

    fn score(&self, page: PageNumber) -> u32 {
        let entry = self.0[page.index() % SCORES].load(Relaxed);
        if entry >> SCORE_BITS == page.0 / SCORES as u32 { entry & MOST_SCORE } else { 0 }
    }

    fn set_score(&self, page: PageNumber, score: u32) {
        let entry = (page.0 / SCORES as u32) << SCORE_BITS | score.min(MOST_SCORE);
        self.0[page.index() % SCORES].store(entry, Relaxed);
    }
}
