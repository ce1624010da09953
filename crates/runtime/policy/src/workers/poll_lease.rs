//! The poll lease, which keeps a short wait on one core.
//!
//! When a vCPU waits for an answer, whichever idle worker came first would read it, and another might then run the
//! vCPU. Each such move takes longer than the slice. So the worker that ran it takes a *lease*: for as long as it
//! renews that, the other idle workers leave the lanes and the tasks alone. The lease lapses within microseconds, so a
//! holder that is busy or has lost its core holds nobody up.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Enough to read an answer, run a short slice, and take what it sent off the list.
const TERM: Duration = Duration::from_micros(14);
/// Renewing more often would only move the word between cores.
const RENEWAL: Duration = Duration::from_micros(3);
const WORKER_BITS: u32 = 10;

/// Who has the lease, and since when in microseconds. Updates may race.
#[derive(Default)]
#[repr(align(128))]
pub struct PollLease(AtomicU64);

impl PollLease {
    /// A worker's vCPU has just begun to wait.
    pub fn take(&self, worker: usize, now: Duration) {
        self.0.store((now.as_micros() as u64) << WORKER_BITS | tag(worker), Relaxed);
    }

    /// That worker still waits, and keeps the lease unless another has taken it since.
    pub fn renew(&self, worker: usize, now: Duration) {
        let (holder, since) = self.read();
        if holder == tag(worker) && now >= since + RENEWAL {
            self.take(worker, now);
        }
    }

    /// Whether this worker should leave the lanes and the tasks alone.
    pub fn is_anothers(&self, worker: usize, now: Duration) -> bool {
        let (holder, since) = self.read();
        holder != tag(worker) && now < since + TERM
    }

    fn read(&self) -> (u64, Duration) {
        let word = self.0.load(Relaxed);
        (word % (1 << WORKER_BITS), Duration::from_micros(word >> WORKER_BITS))
    }
}

fn tag(worker: usize) -> u64 {
    worker as u64 % (1 << WORKER_BITS)
}
