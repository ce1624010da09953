//! Notices a worker that hangs while the others go on.
//!
//! A worker may hang in the host, as on a page of the spill file whose disk does not answer. What it holds then stops
//! the guest, while the other workers would go on sending heartbeats. So a node with a hung worker falls silent, and
//! is replaced like one that has crashed.
//!
//! Time is counted in the watchdog's own looks, so a process that was paused as a whole raises no alarm.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// A task takes milliseconds. The peers wait for another 1.6 s of silence before they act.
const LOOKS_UNTIL_HUNG: u32 = 5;
/// A sleeper holds nothing, and on a busy host it may wait long for a core.
const LOOKS_UNTIL_SLEEPER_IS_HUNG: u32 = 12;

/// One worker's sign of progress: how many more looks the watchdog may take before the worker gives the next.
#[repr(align(128))]
pub(crate) struct Pulse(AtomicU32);

#[derive(Default)]
pub(crate) struct Watchdog {
    pulses: Mutex<Vec<Arc<Pulse>>>,
    /// Whether the last look found a hung worker. It spares [`Self::is_alarmed`] the lock.
    found_hung: AtomicBool,
}

impl Pulse {
    pub fn beat(&self) {
        self.0.store(LOOKS_UNTIL_HUNG, Relaxed);
    }

    pub fn beat_in_sleep(&self) {
        self.0.store(LOOKS_UNTIL_SLEEPER_IS_HUNG, Relaxed);
    }

    fn age(&self) {
        let _ = self.0.fetch_update(Relaxed, Relaxed, |looks| looks.checked_sub(1));
    }

    fn is_hung(&self) -> bool {
        self.0.load(Relaxed) == 0
    }
}

impl Watchdog {
    /// Starts a thread that lasts as long as the process.
    pub fn start() -> Arc<Self> {
        let watchdog = Arc::<Self>::default();
        let looker = watchdog.clone();
        let look_for_ever = move || {
            loop {
                thread::sleep(LOOK_INTERVAL);
                looker.look();
            }
        };
        thread::Builder::new()
            .name("watchdog".into())
            .spawn(look_for_ever)
            .expect("the host can start a thread");
        watchdog
    }

    /// Watches one more worker.
    pub fn watch(&self) -> Arc<Pulse> {
        let pulse = Arc::new(Pulse(LOOKS_UNTIL_HUNG.into()));
        self.pulses.lock().push(pulse.clone());
        pulse
    }

    /// Whether a worker hangs. This ends the moment that the worker goes on.
    pub fn is_alarmed(&self) -> bool {
        self.found_hung.load(Relaxed) && self.has_hung_worker()
    }

    fn look(&self) {
        self.pulses.lock().iter().for_each(|pulse| pulse.age());
        let is_hung = self.has_hung_worker();
        match (self.found_hung.swap(is_hung, Relaxed), is_hung) {
            (false, true) => tracing::warn!("a worker hangs, so this node stays silent until it goes on"),
            (true, false) => tracing::info!("no worker hangs any more"),
            _ => {}
        }
    }

    fn has_hung_worker(&self) -> bool {
        self.pulses.lock().iter().any(|pulse| pulse.is_hung())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_hung_worker_among_busy_ones_raises_the_alarm_until_it_goes_on() {
        let watchdog = Watchdog::default();
        let (busy, hung) = (watchdog.watch(), watchdog.watch());
        for look in 1..100 {
            busy.beat();
            watchdog.look();
            assert_eq!(watchdog.is_alarmed(), look >= LOOKS_UNTIL_HUNG);
        }
        hung.beat();
        assert!(!watchdog.is_alarmed());
    }

    #[test]
    fn worker_may_sleep_for_any_time_unless_it_is_stopped() {
        let watchdog = Watchdog::default();
        let sleeper = watchdog.watch();
        for _ in 0..100 {
            sleeper.beat_in_sleep();
            (1..LOOKS_UNTIL_SLEEPER_IS_HUNG).for_each(|_| watchdog.look());
            assert!(!watchdog.is_alarmed());
        }
        watchdog.look();
        assert!(watchdog.is_alarmed());
    }
}
