//! Noticing that a host has far more work than cores.
//!
//! There a thread that yields its core waits for a time slice of every other, and one that polls uses up the share for
//! which the kernel would have let it in at once when a message came. So each message would cost tens of milliseconds. The
//! workers of a *loaded* host do neither: they sleep as soon as they have nothing to do.
//!
//! The measure is the kernel's own count of how long a worker has waited for a core. Workers that pass cores among
//! themselves wait for as long in all, but only for microseconds at a time, and sleeping would slow them. That is no load.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use super::dedicated_poller::{read, write};

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// A worker that shares its core with one other thread waits for as long as it runs.
const WAITING_PER_RUNNING: u32 = 2;
/// Beside busy loops the mean is 2 to 7 ms. Among workers alone it is under 0.3.
const LEAST_WAIT_PER_TURN: Duration = Duration::from_millis(1);
/// A *starved* worker also waits for this part of all time. One that sleeps waits less, so less keeps a host loaded.
const STARVED_PART: u32 = 2;
const LOADED_PART: u32 = 16;
/// Too short for a passing job to make a link count as slow. Starvation that has lasted longer ends only with the load.
const STARVED_FOR: Duration = Duration::from_millis(300);
const LASTING_STARVATION: Duration = Duration::from_millis(600);
const LOADED_FOR: Duration = Duration::from_secs(1);

/// How long a thread has had a core, how long it has waited for one, and how often it has been given one.
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "the type says it")]
pub struct CoreTime {
    pub running: Duration,
    pub waiting: Duration,
    pub turns: u64,
}

/// One worker's last look at its own times.
#[derive(Default)]
pub struct LoadLook {
    at: Duration,
    time: CoreTime,
}

/// Until when a node takes its host for loaded. Updates may race.
#[derive(Default)]
pub struct HostLoad {
    until_ns: AtomicU64,
    starved_since_ns: AtomicU64,
    starved_until_ns: AtomicU64,
}

impl HostLoad {
    /// Time has passed for a worker, which is asked for its times now and then.
    pub fn on_time(&self, look: &mut LoadLook, now: Duration, times: impl FnOnce() -> CoreTime) {
        if now < look.at + LOOK_INTERVAL {
            return;
        }
        let last = std::mem::replace(look, LoadLook { at: now, time: times() });
        let waited = look.time.waiting.saturating_sub(last.time.waiting);
        let ran = look.time.running.saturating_sub(last.time.running);
        let turns = look.time.turns.saturating_sub(last.time.turns).try_into().unwrap_or(u32::MAX);
        let is_outrun = waited > (ran * WAITING_PER_RUNNING).max(LEAST_WAIT_PER_TURN * turns);
        let waited_for = |part| is_outrun && waited > (now - last.at) / part;
        if !self.is_starved(now) {
            write(&self.starved_since_ns, now);
        }
        if waited_for(if self.is_loaded(now) { LOADED_PART } else { STARVED_PART }) {
            write(&self.until_ns, now + LOADED_FOR);
            if now >= read(&self.starved_since_ns) + LASTING_STARVATION {
                write(&self.starved_until_ns, now + LOADED_FOR);
            } else if waited_for(STARVED_PART) {
                write(&self.starved_until_ns, now + STARVED_FOR);
            }
        }
    }

    /// Whether some worker has spent most of its time waiting for a core, just now or for long under this load.
    pub fn is_starved(&self, now: Duration) -> bool {
        now < read(&self.starved_until_ns)
    }

    /// Whether some worker has lately waited for a core far longer than it has had one.
    pub fn is_loaded(&self, now: Duration) -> bool {
        now < read(&self.until_ns)
    }
}
