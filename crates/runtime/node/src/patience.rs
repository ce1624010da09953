//! How long a worker with nothing to do goes on polling.
//!
//! Waking a thread costs more than a message, and waking an idle core of a virtual host can cost a hundred times
//! more. But a worker that polls takes its core from whoever else wants it. So every worker polls for a short
//! while, and only one without a *rival* for its core may keep a longer *vigil* over the traffic in pages.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::resource::{UsageWho, getrusage};

/// The short while grows when short sleeps show that the worker gave up just too soon, since peers that all do
/// so keep each other slow. It shrinks after long ones.
const LEAST_SPAN: Duration = Duration::from_micros(50);
const MOST_SPAN: Duration = Duration::from_micros(1600);
/// Each message about a page earns this much, so that the few of an idle guest cost little.
const VIGIL_PER_MESSAGE: Duration = Duration::from_millis(2);
const LONGEST_VIGIL: Duration = Duration::from_millis(30);
/// How often a worker offers a core that nobody took the last time.
const OFFER_INTERVAL: Duration = Duration::from_micros(40);
/// An offer that is taken for this long was taken by more than other pollers.
const USED: Duration = Duration::from_micros(50);
/// A rival uses more than a quarter of the core, and has done so for longer than a passing chore takes.
const RIVAL_SHARE: u32 = 4;
const RIVAL_TIME: Duration = Duration::from_millis(8);

/// Until when a node expects more messages about pages.
#[derive(Default)]
pub(crate) struct Vigil {
    until_ns: AtomicU64,
}

impl Vigil {
    /// Updates may race, and lose a message.
    pub fn handle_messages(&self, count: u32, now: Duration) {
        let until = self.until().max(now);
        if until + VIGIL_PER_MESSAGE <= now + LONGEST_VIGIL {
            let until = (until + VIGIL_PER_MESSAGE * count).min(now + LONGEST_VIGIL);
            self.until_ns.store(until.as_nanos() as u64, Relaxed);
        }
    }

    pub fn until(&self) -> Duration {
        Duration::from_nanos(self.until_ns.load(Relaxed))
    }
}

/// One worker's.
pub(crate) struct Patience {
    span: Duration,
    active_at: Duration,
    next_offer_at: Duration,
    /// How often another thread has had the core. Time alone would not tell one from a busy virtual host.
    preemptions: i64,
    /// When what others have used of the core will have dwindled to a rival's share of the time.
    contested_until: Duration,
}

impl Patience {
    pub fn new() -> Self {
        let (active_at, next_offer_at, preemptions, contested_until) = Default::default();
        Self { span: LEAST_SPAN, active_at, next_offer_at, preemptions, contested_until }
    }

    pub fn handle_activity(&mut self, now: Duration) {
        self.active_at = now;
    }

    /// Something other than the time has ended a sleep.
    pub fn handle_waking(&mut self, now: Duration) {
        let span = if now - self.active_at < MOST_SPAN { self.span * 2 } else { self.span / 2 };
        (self.span, self.active_at) = (span.clamp(LEAST_SPAN, MOST_SPAN), now);
    }

    /// Whether the short while is over.
    pub fn is_spent(&self, now: Duration) -> bool {
        now - self.active_at >= self.span
    }

    /// Whether another thread has real work for this one's core.
    pub fn has_rival(&self, now: Duration) -> bool {
        self.contested_until > now + RIVAL_TIME
    }

    /// Lets another thread run. While there is none that only keeps the worker from the lanes, so it is seldom tried.
    pub fn offer_core(&mut self, now: Duration) {
        if now < self.next_offer_at {
            return;
        }
        let offered = Instant::now();
        thread::yield_now();
        let away = offered.elapsed();
        let usage = getrusage(UsageWho::RUSAGE_THREAD).expect("a thread can ask about itself");
        let before = std::mem::replace(&mut self.preemptions, usage.involuntary_context_switches());
        if self.preemptions == before {
            self.next_offer_at = now + OFFER_INTERVAL;
        } else if away >= USED {
            self.contested_until =
                (self.contested_until.max(now) + away * RIVAL_SHARE).min(now + RIVAL_TIME * 8);
        }
    }
}
