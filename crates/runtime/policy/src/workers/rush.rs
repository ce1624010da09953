//! A node that is home to what all others use has a *rush*: more requests than its spare worker can answer.
//!
//! Its own vCPUs need no round trip, so they would keep the other workers from the lanes. But many vCPUs wait for each core that
//! answers, and only one for each that runs. So in a rush every worker empties the lanes between its slices.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A rush begins when a worker with no task has found messages in so many polls in a row.
const LEAST_POLLS: u32 = 12;
const LASTS: Duration = Duration::from_millis(2);

/// Until when a node has a rush.
#[derive(Default)]
pub struct Rush {
    until_ns: AtomicU64,
}

impl Rush {
    /// The most polls between two slices, so that the node's own vCPUs go on.
    pub const MOST_POLLS: u32 = 8;

    /// A worker with no task has found messages in so many polls in a row.
    pub fn on_polls(&self, in_a_row: u32, now: Duration) {
        if in_a_row >= LEAST_POLLS {
            self.until_ns.store((now + LASTS).as_nanos() as u64, Relaxed);
        }
    }

    /// Whether there is one.
    pub fn is_on(&self, now: Duration) -> bool {
        now < Duration::from_nanos(self.until_ns.load(Relaxed))
    }
}
