//! Noticing that turns would help: a vCPU's kernel mostly waits for pages that it has had before, and the link is to blame.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::GuestTime;

use super::MILLISECOND;

/// A wait is slow from the first of these. One that is longer than the second was for a paused node or a full epoch.
const SLOW_WAIT_TICKS: u64 = MILLISECOND;
const MOST_COUNTED_WAIT_TICKS: u64 = 20 * MILLISECOND;
/// A vCPU that does nothing but wait lags so much after twice as long.
const MOST_LAG_TICKS: u64 = 100 * MILLISECOND;
/// On a fast link some waits are slow too, behind a queue for a page or a core. So a quick one outweighs several.
const QUICK_WAIT_WEIGHT: u32 = 4;
const SLOW_SCORE: u32 = 16;
const MOST_SCORE: u32 = 64;

/// A node's score, which slow waits for other nodes' pages raise, and quick ones lower.
#[derive(Default)]
pub(super) struct Link(AtomicU32);

/// By how much one vCPU's slow waits for such pages have lately exceeded half of its time.
#[derive(Default)]
pub(crate) struct Lag {
    wait: Option<Wait>,
    ticks: u64,
    counted_at: GuestTime,
}

struct Wait {
    began_at: GuestTime,
    is_remote: bool,
    counts: bool,
}

impl Link {
    /// Whether the link has been slow since this last said so.
    pub fn take_is_slow(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |score| (score >= SLOW_SCORE).then_some(0)).is_ok()
    }

    fn handle_wait(&self, is_slow: bool) {
        let score = self.0.load(Relaxed);
        let score = if is_slow { MOST_SCORE.min(score + 1) } else { score.saturating_sub(QUICK_WAIT_WEIGHT) };
        self.0.store(score, Relaxed);
    }
}

impl Lag {
    /// The vCPU has missed a page. The wait `counts` if a turn would have spared its kernel that.
    pub(super) fn begin_wait(&mut self, is_remote: bool, counts: bool, now: GuestTime) {
        self.wait = Some(Wait { began_at: now, is_remote, counts });
    }

    /// What seemed to be a wait for a page was a wait for another vCPU.
    pub fn handle_spinning_elsewhere(&mut self) {
        self.wait = None;
    }

    /// The vCPU is about to run. Says whether a slow link has stalled it.
    pub(super) fn end_wait(&mut self, link: &Link, now: GuestTime) -> bool {
        let Some(wait) = self.wait.take() else { return false };
        let waited = now.0.saturating_sub(wait.began_at.0);
        let is_slow = waited >= SLOW_WAIT_TICKS;
        if wait.is_remote {
            link.handle_wait(is_slow);
        }
        let counted = if is_slow && wait.counts { waited.min(MOST_COUNTED_WAIT_TICKS) } else { 0 };
        let passed = now.0.saturating_sub(std::mem::replace(&mut self.counted_at, now).0);
        self.ticks = (self.ticks + counted).saturating_sub(passed / 2).min(MOST_LAG_TICKS);
        self.ticks == MOST_LAG_TICKS && link.0.load(Relaxed) >= SLOW_SCORE
    }
}
