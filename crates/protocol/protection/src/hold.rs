//! Holding output back after a failover, until the guest is protected again.
//!
//! Until then one more loss would take the state behind that output. But a failover may pause the guest for only five
//! seconds, and a repair takes as long as the guest is large. So output is held for as long as those seconds allow, less
//! what the guest needs to catch up, and it is let go as soon as it is plain that the repair will not end by then.
//!
//! A second loss may follow as soon as the guest is protected, and whatever it has not answered by then waits through both
//! failovers. So the guest catches up first, behind the hold, for as long as it is busy and the repair can spare the time.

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
/// A repair cannot spare this time, nor these commits, nor what it would take at a poor rate.
const LEAST_REPAIR: Duration = Duration::from_secs(1);
const LEAST_REPAIR_COMMITS: u32 = 16;
const LEAST_PAGES_PER_SECOND: u64 = 15_000;
/// A guest that has hardly waited for so long has caught up.
const CALM: Duration = Duration::from_millis(100);
/// A repair starts slowly. So its rate is judged only after this long, and is then expected to grow so many times, and by so
/// much more. Beside a busy guest it grows less.
const RATE_KNOWN_AFTER: Duration = Duration::from_millis(750);
const RATE_GROWTH: u128 = 4;
const BUSY_RATE_GROWTH: u128 = 2;
const RATE_GROWTH_PAGES_PER_SECOND: u128 = 30_000;

/// How long the output of a failover's view may be held. Times are the host's.
#[derive(Clone, Copy, Debug)]
pub struct Hold {
    /// When the five seconds are over.
    pause_ends_at: Duration,
    catch_up: Duration,
    most_pages_per_second: u128,
    /// The view's last commit, or else its start.
    committed_at: Duration,
    has_committed: bool,
    /// The last commit of an epoch in which the guest was busy, or else the view's start. A kernel without programs has nothing to catch up.
    busy_at: Option<Duration>,
    /// When the repair's turn came, and how many pages were left then.
    repair: Option<(Duration, u64)>,
}

impl Hold {
    /// For a view that begins now, after a failure that has stopped the guest's output at `paused_at`.
    pub fn new(paused_at: Duration, has_programs: bool, now: Duration) -> Self {
        let pause_ends_at = paused_at + LONGEST_PAUSE;
        Self {
            pause_ends_at,
            catch_up: LEAST_CATCH_UP,
            most_pages_per_second: MOST_PAGES_PER_SECOND,
            committed_at: now,
            has_committed: false,
            busy_at: has_programs.then_some(now),
            repair: None,
        }
    }

    /// When output must leave, protected or not.
    pub fn ends_at(&self) -> Duration {
        self.pause_ends_at.saturating_sub(self.catch_up)
    }

    /// Whether it is the repair's turn, so that it should be hurried.
    pub fn awaits_repair(&self) -> bool {
        self.repair.is_some()
    }

    /// The link is slow, or the host loaded. That counts only before the first commit: a recovery slows round trips by itself.
    pub fn handle_slow_link(&mut self) {
        if self.has_committed {
            return;
        }
        self.catch_up = self.catch_up.max(SLOW_LINK_CATCH_UP);
        self.most_pages_per_second = SLOW_LINK_PAGES_PER_SECOND;
    }

    /// An epoch has committed, at whose cut the busiest node had so many pages left to repair. Says whether the hold goes on.
    pub fn handle_commit(&mut self, pages_left: u64, is_guest_busy: bool, now: Duration) -> bool {
        let took = now.saturating_sub(std::mem::replace(&mut self.committed_at, now));
        (self.has_committed, self.catch_up) = (true, self.catch_up.max(took * CATCH_UP_COMMITS));
        self.busy_at = self.busy_at.map(|at| if is_guest_busy { now } else { at });
        let time_left = self.ends_at().saturating_sub(now);
        let repair_time = Duration::from_millis(pages_left.saturating_mul(1000) / LEAST_PAGES_PER_SECOND);
        let can_spare = time_left > repair_time.max(LEAST_REPAIR).max(took * LEAST_REPAIR_COMMITS);
        if !can_spare || self.busy_at.is_none_or(|at| now >= at + CALM) {
            self.repair.get_or_insert((now, pages_left));
        }
        let (began_at, pages) = self.repair.unwrap_or((now, pages_left));
        let (spent, done) = (now.saturating_sub(began_at), u128::from(pages.saturating_sub(pages_left)));
        let growth = if is_guest_busy { BUSY_RATE_GROWTH } else { RATE_GROWTH };
        let rate = match spent < RATE_KNOWN_AFTER {
            true => self.most_pages_per_second,
            false => self
                .most_pages_per_second
                .min(growth * done * 1000 / spent.as_millis() + RATE_GROWTH_PAGES_PER_SECOND),
        };
        !time_left.is_zero() && u128::from(pages_left) * 1000 <= rate * time_left.as_millis()
    }
}
