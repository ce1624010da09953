//! How long a worker with nothing to do goes on polling.
//!
//! Waking a thread costs more than a message, and waking an idle core of a virtual host can cost a hundred times
//! more. But a worker that polls takes its core from whoever else wants it. So every worker spins for a short while, and
//! only one without a *rival* for its core polls through the longer *busy-poll window* that traffic in pages opens.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The spin grows when short sleeps show that the worker gave up just too soon, since peers that all do
/// so keep each other slow. It shrinks after long ones.
const LEAST_SPAN: Duration = Duration::from_micros(50);
const MOST_SPAN: Duration = Duration::from_micros(1600);
/// Each message about a page earns this much, so that the few of an idle guest cost little.
const WINDOW_PER_MESSAGE: Duration = Duration::from_millis(2);
const LONGEST_WINDOW: Duration = Duration::from_millis(30);
/// How often a worker yields a core that nobody took the last time.
const YIELD_INTERVAL: Duration = Duration::from_micros(40);
/// A core that is gone for this long was taken by more than other pollers.
const USED: Duration = Duration::from_micros(50);
/// A rival uses more than a quarter of the core, and has done so for longer than a passing job takes.
const RIVAL_SHARE: u32 = 4;
const RIVAL_TIME: Duration = Duration::from_millis(8);

/// Until when a node expects more messages about pages.
#[derive(Default)]
pub struct BusyPollWindow {
    until_ns: AtomicU64,
}

impl BusyPollWindow {
    /// So many messages about pages have come. Updates may race, and lose one.
    pub fn on_messages(&self, count: u32, now: Duration) {
        let until = self.until().max(now);
        if until + WINDOW_PER_MESSAGE <= now + LONGEST_WINDOW {
            let until = (until + WINDOW_PER_MESSAGE * count).min(now + LONGEST_WINDOW);
            self.until_ns.store(until.as_nanos() as u64, Relaxed);
        }
    }

    /// Whether more messages are expected.
    pub fn is_open(&self, now: Duration) -> bool {
        now < self.until()
    }

    fn until(&self) -> Duration {
        Duration::from_nanos(self.until_ns.load(Relaxed))
    }
}

/// How long one worker polls before it sleeps, and what it knows of its core.
pub struct AdaptiveSpin {
    span: Duration,
    active_at: Duration,
    next_yield_at: Duration,
    /// When what others have used of the core will have dwindled to a rival's share of the time.
    contested_until: Duration,
}

impl Default for AdaptiveSpin {
    fn default() -> Self {
        let (active_at, next_yield_at, contested_until) = Default::default();
        Self { span: LEAST_SPAN, active_at, next_yield_at, contested_until }
    }
}

impl AdaptiveSpin {
    /// The worker has had something to do.
    pub fn on_activity(&mut self, now: Duration) {
        self.active_at = now;
    }

    /// Something other than the time has ended a sleep.
    pub fn on_waking(&mut self, now: Duration) {
        let span = if now - self.active_at < MOST_SPAN { self.span * 2 } else { self.span / 2 };
        (self.span, self.active_at) = (span.clamp(LEAST_SPAN, MOST_SPAN), now);
    }

    /// Whether the spin is over.
    pub fn is_spent(&self, now: Duration) -> bool {
        now - self.active_at >= self.span
    }

    /// Whether another thread has real work for this one's core.
    pub fn has_rival(&self, now: Duration) -> bool {
        self.contested_until > now + RIVAL_TIME
    }

    /// Whether to let another thread run. While there is none, that only keeps the worker from the lanes.
    pub fn should_yield(&self, now: Duration) -> bool {
        now >= self.next_yield_at
    }

    /// The worker has yielded its core, which another thread has had for so long, if any took it.
    pub fn on_yield(&mut self, now: Duration, taken_for: Option<Duration>) {
        match taken_for {
            None => self.next_yield_at = now + YIELD_INTERVAL,
            Some(away) if away >= USED => {
                self.contested_until =
                    (self.contested_until.max(now) + away * RIVAL_SHARE).min(now + RIVAL_TIME * 8)
            }
            Some(_) => {}
        }
    }
}
