//! Holding output back after a failover, until the guest is protected again.
//!
//! Until then one more loss would take the state behind that output. But a failover may pause the guest for only five
//! seconds, and a repair takes as long as the guest is large. So output is held for as long as those seconds allow, less
//! what the guest needs to catch up, and it is let go as soon as it is plain that the repair will not end by then.

use std::time::Duration;

const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A guest that has filled a stream, or awaits the answer to a packet, shows new work only some commits after the release.
const CATCH_UP_COMMITS: u32 = 4;
const LEAST_CATCH_UP: Duration = Duration::from_millis(1400);
/// Nearly three times what a node has been seen to rebuild and seed.
const MOST_PAGES_PER_SECOND: u128 = 400_000;
/// The same two, as they have been seen where a miss takes milliseconds.
const SLOW_LINK_CATCH_UP: Duration = Duration::from_millis(2600);
const SLOW_LINK_PAGES_PER_SECOND: u128 = 40_000;
/// A repair starts slowly. So its rate is judged only after this long, and is then expected to grow so many times.
const RATE_KNOWN_AFTER: Duration = Duration::from_millis(750);
const RATE_GROWTH: u128 = 4;

/// How long the output of a failover's view may be held. Times are the host's.
#[derive(Clone, Copy, Debug)]
pub struct Hold {
    /// When the five seconds are over.
    pause_ends_at: Duration,
    catch_up: Duration,
    most_pages_per_second: u128,
    /// The view's last commit, or else its start.
    committed_at: Duration,
    /// The view's first commit, and how many pages were left to repair then.
    first_commit: Option<(Duration, u64)>,
}

impl Hold {
    /// For a view that begins now, after a failure that has stopped the guest's output at `paused_at`.
    pub fn new(paused_at: Duration, now: Duration) -> Self {
        let pause_ends_at = paused_at + LONGEST_PAUSE;
        Self {
            pause_ends_at,
            catch_up: LEAST_CATCH_UP,
            most_pages_per_second: MOST_PAGES_PER_SECOND,
            committed_at: now,
            first_commit: None,
        }
    }

    /// When output must leave, protected or not.
    pub fn ends_at(&self) -> Duration {
        self.pause_ends_at.saturating_sub(self.catch_up)
    }

    /// Whether the repair's size is known, and has not ruled the hold out.
    pub fn is_promising(&self) -> bool {
        self.first_commit.is_some()
    }

    /// The link is slow, or the host loaded.
    pub fn handle_slow_link(&mut self) {
        self.catch_up = self.catch_up.max(SLOW_LINK_CATCH_UP);
        self.most_pages_per_second = SLOW_LINK_PAGES_PER_SECOND;
    }

    /// An epoch has committed, at whose cut the busiest node had so many pages left to repair. Says whether the hold goes on.
    pub fn handle_commit(&mut self, pages_left: u64, now: Duration) -> bool {
        let took = now.saturating_sub(std::mem::replace(&mut self.committed_at, now));
        self.catch_up = self.catch_up.max(took * CATCH_UP_COMMITS);
        let (began_at, pages) = *self.first_commit.get_or_insert((now, pages_left));
        let (spent, done) = (now.saturating_sub(began_at), u128::from(pages.saturating_sub(pages_left)));
        let rate = match spent < RATE_KNOWN_AFTER {
            true => self.most_pages_per_second,
            false => self.most_pages_per_second.min(RATE_GROWTH * done * 1000 / spent.as_millis()),
        };
        let time_left = self.ends_at().saturating_sub(now);
        !time_left.is_zero() && u128::from(pages_left) * 1000 <= rate * time_left.as_millis()
    }
}
