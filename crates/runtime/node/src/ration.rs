//! Rationing the vCPUs' time on a [packed](crate::neighbours) host.
//!
//! If vCPUs keep every core busy, each message waits for a round of all who share its receiver's core, and a commit
//! is a dozen such hops. So a worker rests between its turns, where a message wakes it. The rest grows while others
//! want the core and shrinks while they do not, so a node that is the only busy one has none.

use std::thread;
use std::time::{Duration, Instant};

/// How long a worker works before the next node's turn.
pub(crate) const TURN: Duration = Duration::from_micros(250);
/// A shorter rest is not worth its timer.
const SHORTEST_REST: Duration = Duration::from_micros(62);
const LONGEST_REST: Duration = Duration::from_millis(20);

/// One worker's.
#[derive(Default)]
pub(crate) struct Ration {
    rest: Duration,
}

impl Ration {
    /// Lets another thread run, and says how long the worker should rest after that.
    pub fn offer_core(&mut self) -> Option<Duration> {
        let offered = Instant::now();
        thread::yield_now();
        self.rest = match offered.elapsed() > TURN / 2 {
            true => LONGEST_REST.min(self.rest + self.rest / 8 + SHORTEST_REST),
            false => self.rest - self.rest / 4,
        };
        (self.rest > SHORTEST_REST).then_some(self.rest)
    }
}
