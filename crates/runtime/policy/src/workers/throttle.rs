//! Throttling the vCPUs on an [oversubscribed](super::Neighbours) host.
//!
//! If vCPUs keep every core busy, each message waits for a round of all who share its receiver's core, and a commit
//! is a dozen such hops. So a worker rests between bursts of work, where a message wakes it. The rest grows while others
//! want the core and shrinks while they do not, so a node that is the only busy one has none.

use std::time::Duration;

/// A shorter rest is not worth its timer.
const SHORTEST_REST: Duration = Duration::from_micros(62);
const LONGEST_REST: Duration = Duration::from_millis(20);

/// One worker's.
#[derive(Default)]
pub struct Throttle {
    rest: Duration,
}

impl Throttle {
    /// How long a worker works before it yields its core.
    pub const BURST: Duration = Duration::from_micros(250);

    /// The worker has yielded its core, and was `away` from it for so long. Says how long it should rest now.
    pub fn on_yield(&mut self, away: Duration) -> Option<Duration> {
        self.rest = match away > Self::BURST / 2 {
            true => LONGEST_REST.min(self.rest + self.rest / 8 + SHORTEST_REST),
            false => self.rest - self.rest / 4,
        };
        (self.rest > SHORTEST_REST).then_some(self.rest)
    }
}
