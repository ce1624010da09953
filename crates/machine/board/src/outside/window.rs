//! How much may be on its way out at a time.
//!
//! Output waits for a commit and then for its taker, so no more than one window of it leaves in that time. But all that is held
//! is in every checkpoint. So a window follows the rate at which it is emptied, as TCP's does: it is twice what has
//! left lately. A slow link, a slow reader or an absent client keeps it small.

use serde::{Deserialize, Serialize};
use spanvm_units::GuestTime;

/// A quarter of a second.
const PERIOD_TICKS: u64 = 250_000_000 / GuestTime::NANOS_PER_TICK;

/// A window of at least this size keeps a stream going through a cut, its commit and its taker.
const STREAMING_BYTES: usize = 8 << 20;
const EPOCHS_PER_WINDOW: usize = 4;

/// What the data that waits for the next cut asks of it, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    /// There is little, and so each piece may be waited for.
    Trickle,
    /// More is coming, and has room. A longer epoch spreads the cost of its cut.
    Stream,
    /// There is so much that the guest would soon have to wait.
    Due,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Window {
    /// How far it may grow. Zero keeps it at its least.
    most_bytes: usize,
    period: u64,
    /// What has left in this period, and in the one before it.
    passed_bytes: [usize; 2],
}

impl Window {
    pub fn bytes(&self, least_bytes: usize) -> usize {
        self.wanted_bytes().min(self.most_bytes).max(least_bytes)
    }

    /// So many of its bytes have come since the last cut.
    pub fn flow(&self, least_bytes: usize, uncut_bytes: usize) -> Flow {
        match self.bytes(least_bytes) {
            ..STREAMING_BYTES => Flow::Trickle,
            bytes if uncut_bytes >= bytes / EPOCHS_PER_WINDOW => Flow::Due,
            _ if self.wanted_bytes() >= STREAMING_BYTES => Flow::Stream,
            _ => Flow::Trickle,
        }
    }

    fn wanted_bytes(&self) -> usize {
        self.passed_bytes[0].max(self.passed_bytes[1]).saturating_mul(2)
    }

    pub fn allow(&mut self, most_bytes: usize) {
        self.most_bytes = most_bytes;
    }

    pub fn handle_passed(&mut self, bytes: usize) {
        self.passed_bytes[0] = self.passed_bytes[0].saturating_add(bytes);
    }

    pub fn handle_time(&mut self, now: GuestTime) {
        let period = now.0 / PERIOD_TICKS;
        match period.saturating_sub(std::mem::replace(&mut self.period, period)) {
            0 => {}
            1 => self.passed_bytes = [0, self.passed_bytes[0]],
            _ => self.passed_bytes = [0, 0],
        }
    }
}
