//! How much is left of a view's repair, on all nodes together, and how long that will take at its recent rate.

use std::time::Duration;

/// The rate is taken over one to two of these. That evens out the seconds in which a repair waits for the guest.
const SPAN: Duration = Duration::from_secs(20);
const LEAST_SPAN: Duration = Duration::from_millis(500);

/// The progress of one view's repair.
#[derive(Clone, Copy, Debug, Default)]
pub struct RepairProgress {
    /// The rate is taken from the first, and will be from the second.
    marks: [Sample; 2],
    latest: Sample,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    pages_left: u64,
    at: Duration,
}

impl RepairProgress {
    /// So many pages were left to read at an epoch's cut. The guest may add to them.
    pub fn handle_count(&mut self, pages_left: u64, now: Duration) {
        self.latest = Sample { pages_left, at: now };
        if pages_left >= self.marks[0].pages_left {
            self.marks = [self.latest; 2];
        } else if now >= self.marks[1].at + SPAN {
            self.marks = [self.marks[1], self.latest];
        }
    }

    /// The last count.
    pub fn pages_left(&self) -> u64 {
        self.latest.pages_left
    }

    /// How long those will take, unless the repair has only just begun, or stands still.
    pub fn time_left(&self) -> Option<Duration> {
        let (Sample { pages_left, at }, mark) = (self.latest, self.marks[0]);
        let span = at.checked_sub(mark.at).filter(|&span| span >= LEAST_SPAN)?;
        let spans_left = pages_left as f64 / mark.pages_left.checked_sub(pages_left)? as f64;
        Duration::try_from_secs_f64(span.as_secs_f64() * spans_left).ok()
    }
}
