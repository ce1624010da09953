//! Waiting for another process. Every such wait has a bound, or else says what it is for and how to give it up.

use std::fmt::Display;
use std::time::{Duration, Instant};

use crate::say;

/// The most that counts between two looks at a [`Stopwatch`]. A slow loop is thus more patient than it says, and never less.
const LONGEST_STEP: Duration = Duration::from_secs(2);
/// A wait that is over sooner than this needs no explaining.
const LONG: Duration = Duration::from_secs(15);

/// Counts the time for which this process has been looking. It may have been stopped for any time, which proves nothing of others.
#[derive(Clone)]
pub(crate) struct Stopwatch {
    counted: Duration,
    read_at: Instant,
}

/// A wait that may rightly last for any time.
pub(crate) struct Wait(Option<Stopwatch>);

impl Stopwatch {
    pub fn start() -> Self {
        Self { counted: Duration::ZERO, read_at: Instant::now() }
    }

    pub fn read(&mut self) -> Duration {
        self.read_at_time(Instant::now())
    }

    /// Says whether more than `lap` has passed, and then starts again.
    pub fn has_lapped(&mut self, lap: Duration) -> bool {
        let has_lapped = self.read() > lap;
        if has_lapped {
            *self = Self::start();
        }
        has_lapped
    }

    fn read_at_time(&mut self, now: Instant) -> Duration {
        self.counted += (now - std::mem::replace(&mut self.read_at, now)).min(LONGEST_STEP);
        self.counted
    }
}

impl Wait {
    pub fn begin() -> Self {
        Self(Some(Stopwatch::start()))
    }

    /// Says once what is waited for, when the wait has become long.
    pub fn explain(&mut self, what: impl Display) {
        if self.0.take_if(|stopwatch| stopwatch.read() > LONG).is_some() {
            say(format_args!("still waiting {what}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_of_this_process_counts_as_one_step() {
        let mut stopwatch = Stopwatch::start();
        let (began, second) = (stopwatch.read_at, Duration::from_secs(1));
        assert_eq!(stopwatch.read_at_time(began + second), second);
        assert_eq!(stopwatch.read_at_time(began + 1000 * second), second + LONGEST_STEP);
        assert_eq!(stopwatch.read_at_time(began + 1001 * second), 2 * second + LONGEST_STEP);
    }
}
