//! The dedicated poller: a worker that is kept for what many vCPUs wait for.
//!
//! A TLB shootdown is a chain of messages, and each would wait for a worker to finish a slice or a batch of pages. So while
//! interrupts and fences cross between nodes, and long tasks keep every worker busy, the first worker does nothing
//! but poll the urgent lanes and run boosted vCPUs. It goes back to other work as soon as any worker sleeps.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Each vCPU that is interrupted or fenced earns this much, so that a few cost little.
const DEMAND_PER_TARGET: Duration = Duration::from_micros(500);
const LONGEST_DEMAND: Duration = Duration::from_millis(50);
/// A node counts as busy for so long after a long task.
const BUSY_TIME: Duration = Duration::from_millis(10);

/// Until when a dedicated poller is worth a core. Updates may race, and lose one another.
#[derive(Default)]
#[repr(align(128))]
pub struct PollerDemand {
    wanted_until_ns: AtomicU64,
    busy_until_ns: AtomicU64,
}

impl PollerDemand {
    /// With fewer workers, too little would be left for everything else.
    pub const LEAST_WORKERS: usize = 3;

    /// An interrupt or a fence for so many vCPUs has crossed between nodes.
    pub fn on_targets(&self, count: u32, now: Duration) {
        let until = read(&self.wanted_until_ns).max(now) + DEMAND_PER_TARGET * count;
        write(&self.wanted_until_ns, until.min(now + LONGEST_DEMAND));
    }

    /// A worker has been away from the lanes for a long task.
    pub fn on_long_task(&self, now: Duration) {
        if now < read(&self.wanted_until_ns) && read(&self.busy_until_ns) < now + BUSY_TIME / 2 {
            write(&self.busy_until_ns, now + BUSY_TIME);
        }
    }

    /// Whether both have happened lately.
    pub fn is_on(&self, now: Duration) -> bool {
        now < read(&self.wanted_until_ns) && now < read(&self.busy_until_ns)
    }
}

pub(super) fn read(time_ns: &AtomicU64) -> Duration {
    Duration::from_nanos(time_ns.load(Relaxed))
}

pub(super) fn write(time_ns: &AtomicU64, time: Duration) {
    time_ns.store(time.as_nanos() as u64, Relaxed);
}
