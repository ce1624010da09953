//! The guest's date, which catches up with the time for which its [clock](crate::clock) stood or was turned back.
//!
//! Hosts' dates need not agree, so none is read. Each node knows the *lag* of guest time behind its own monotonic clock, and the
//! devices add whatever that grows by to the real-time clock. Devices that are restored count from the lag at the last commit.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use spanvm_board::Board;
use spanvm_units::{Epoch, GuestTime};

use crate::node::LocalNode;

/// Less than this is left to add up, since the lag wavers.
const LEAST_STEP_NS: i64 = 100_000_000;
const UNKNOWN: i64 = i64::MAX;

/// The lag at the cut of the last epoch that this node saw committed. The commit itself may come only after a freeze.
pub(crate) struct CommittedLag {
    cut_epoch: AtomicU64,
    at_cut_ns: AtomicI64,
    committed_ns: AtomicI64,
}

/// The lag that a board's real-time clock has made up for.
pub(crate) struct Date {
    counted_lag_ns: i64,
}

impl Default for CommittedLag {
    fn default() -> Self {
        Self { cut_epoch: 0.into(), at_cut_ns: UNKNOWN.into(), committed_ns: UNKNOWN.into() }
    }
}

impl CommittedLag {
    pub fn handle_cut(&self, node: &LocalNode) {
        self.cut_epoch.store(node.epoch.0, Relaxed);
        self.at_cut_ns.store(lag_ns(node), Relaxed);
    }

    /// The news of a commit may come again after the next cut.
    pub fn handle_commit(&self, epoch: Epoch) {
        if self.cut_epoch.load(Relaxed) == epoch.0 {
            self.committed_ns.store(self.at_cut_ns.load(Relaxed), Relaxed);
        }
    }

    /// The real-time clock has been set in another way.
    pub fn forget(&self) {
        self.committed_ns.store(UNKNOWN, Relaxed);
    }
}

impl Date {
    pub fn as_of_commit(node: &LocalNode) -> Self {
        Self { counted_lag_ns: node.cx.committed_lag.committed_ns.load(Relaxed).min(lag_ns(node)) }
    }

    pub fn catch_up(&mut self, node: &LocalNode, board: &mut Board) {
        let step_ns = lag_ns(node) - self.counted_lag_ns;
        if step_ns >= LEAST_STEP_NS {
            self.counted_lag_ns += step_ns;
            board.add_to_wall_clock(step_ns as u64, node.now());
        }
    }
}

fn lag_ns(node: &LocalNode) -> i64 {
    let host = node.host_time();
    host.as_nanos() as i64 - (node.clock.now(host).0 * GuestTime::NANOS_PER_TICK) as i64
}
