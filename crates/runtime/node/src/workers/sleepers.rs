//! How workers go to sleep and are woken.
//!
//! Each worker is working, *searching* for work, or asleep. Three rules hold.
//!
//! - Work is never left unseen. Whoever makes some finds a worker that is awake, or wakes one.
//! - If all are asleep, one *listens*: it sleeps on the sockets. The others sleep where traffic does not wake them.
//! - The listener wakes by the engine's next alarm.

use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use spanvm_sync::atomic::Ordering::{Relaxed, SeqCst};
use spanvm_sync::atomic::{AtomicUsize, fence};

/// A sleeper beats this often, so that one whose thread has been stopped is noticed like any worker that hangs.
const LONGEST_SLEEP: Duration = Duration::from_millis(250);

/// A worker that is about to sleep.
pub(super) trait Sleeper {
    /// Sends every message that is held back.
    fn flush(&self);
    fn has_work(&self) -> bool;
    fn alarm(&self) -> Duration;
    /// Sleeps on the sockets, and says whether a message came.
    fn listen(&self, until: Duration) -> bool;
    /// Ends a call of `listen`, or else the next.
    fn interrupt_listener(&self);
    /// Shows the watchdog that the worker still runs.
    fn beat(&self);
}

#[derive(Default)]
pub(super) struct Sleepers {
    searching: AtomicUsize,
    /// It counts a worker from before it stops searching until after it has begun again.
    asleep: AtomicUsize,
    state: Mutex<State>,
    woken: Condvar,
}

#[derive(Default)]
struct State {
    /// When the listener will wake by itself, in the engine's time.
    listening_until: Option<Duration>,
    /// Work came when nobody was asleep, but somebody may have been about to be.
    is_wake_pending: bool,
}

impl Sleepers {
    pub fn searching(&self) -> usize {
        self.searching.load(Relaxed)
    }

    pub fn asleep(&self) -> usize {
        self.asleep.load(Relaxed)
    }

    pub fn begin_search(&self) {
        self.searching.fetch_add(1, SeqCst);
    }

    pub fn end_search(&self) {
        self.searching.fetch_sub(1, SeqCst);
    }

    /// Puts a searching worker to sleep. Says whether it was woken for a reason other than the time.
    pub fn sleep(&self, worker: &impl Sleeper) -> bool {
        self.asleep.fetch_add(1, SeqCst);
        worker.flush();
        let is_last = self.searching.fetch_sub(1, SeqCst) == 1;
        // Read only now, so that the last to sleep sees every alarm that the others set before they did.
        let was_woken = worker.has_work() || self.wait(worker, is_last, worker.alarm());
        self.begin_search();
        self.asleep.fetch_sub(1, SeqCst);
        was_woken
    }

    /// Makes sure that some worker will look for the work that the caller has just made.
    pub fn wake(&self, interrupt_listener: impl FnOnce()) {
        // Against a searcher that gives up: either it sees the work, or we see that it has gone.
        fence(SeqCst);
        if self.searching.load(SeqCst) == 0 && self.asleep.load(SeqCst) > 0 {
            let mut state = self.state.lock();
            if state.listening_until.is_some() {
                interrupt_listener();
            } else if !self.woken.notify_one() {
                state.is_wake_pending = true;
            }
        }
    }

    /// Wakes a worker other than the listener, if one is asleep. Nothing rests on this.
    pub fn wake_helper(&self) {
        self.woken.notify_one();
    }

    pub fn wake_unless_one_listens(&self) {
        if self.asleep() > 0 && self.state.lock().listening_until.is_none() {
            self.wake_helper();
        }
    }

    fn wait(&self, worker: &impl Sleeper, is_last: bool, alarm: Duration) -> bool {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.is_wake_pending) {
            return true;
        }
        match state.listening_until {
            None if is_last => {
                state.listening_until = Some(alarm);
                let had_message = MutexGuard::unlocked(&mut state, || worker.listen(alarm));
                state.listening_until = None;
                return had_message;
            }
            Some(until) if alarm < until => worker.interrupt_listener(),
            _ => {}
        }
        worker.beat();
        // A sleeper whose time has run out cannot be notified until it waits again.
        while self.woken.wait_for(&mut state, LONGEST_SLEEP).timed_out()
            && !std::mem::take(&mut state.is_wake_pending)
        {
            worker.beat();
        }
        true
    }
}
