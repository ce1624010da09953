//! Holding each worker to a core of its own, while a dedicated poller is needed.
//!
//! The host sometimes puts two busy workers on one core, where each then waits milliseconds for the other. That is too
//! rare to cost throughput, but it is most of the tail of a shootdown. At other times the host should be free to move a
//! worker away from whatever else it has to run.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// So that a gap between shootdowns moves nobody.
const HOLD: Duration = Duration::from_secs(1);

/// One worker's. If the host refuses, it goes without.
#[derive(Default)]
pub(super) struct Affinity {
    /// While it is held: the cores that the worker had before, and until when it stays.
    held: Option<(CpuSet, Duration)>,
}

impl Affinity {
    /// Holds this thread to its core for a while, if the node has exactly one for each worker.
    pub fn hold(&mut self, worker: usize, workers: usize, now: Duration) {
        if let Some((_, until)) = &mut self.held {
            *until = now + HOLD;
        } else if let Ok(all) = sched_getaffinity(None) {
            self.held = Some((all, now + HOLD));
            let core = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).nth(worker);
            if let Some(core) = core.filter(|_| all.count() as usize == workers) {
                let mut own = CpuSet::new();
                own.set(core);
                let _ = sched_setaffinity(None, &own);
            }
        }
    }

    pub fn release_if_due(&mut self, now: Duration) {
        if let Some((all, _)) = self.held.take_if(|(_, until)| now >= *until) {
            let _ = sched_setaffinity(None, &all);
        }
    }
}
