//! Checks of the code in which a node's threads meet, which the simulator's one thread cannot reach.
//!
//! The tests compile production source files as they are, against this crate in the place of `parking_lot` and
//! `crossbeam_queue`. Every operation here, and on an atomic, is a point at which [`shuttle`] may switch threads. A lost
//! wake-up shows as a deadlock, which it reports with the schedule that led there.
//!
//! Shuttle's memory is sequentially consistent, so an ordering that is too weak goes unnoticed. `seed-mistakes`, beside this
//! crate's manifest, shows what does not.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shuttle::rand::{Rng, thread_rng};
use shuttle::scheduler::{PctScheduler, RandomScheduler};
use shuttle::sync::mpsc::{self, Sender};
use shuttle::thread::{self, JoinHandle};
use shuttle::{Config, Runner};
pub use shuttle_parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// The same schedules are tried every time.
const SEED: u64 = 1;
/// How many switches at just the wrong moment a bug may need, plus one.
const BUG_DEPTHS: [usize; 2] = [3, 5];

/// Runs a model under so many schedules of each kind: uniformly random, and those of probabilistic concurrency testing.
pub fn explore(schedules: usize, model: fn()) {
    Runner::new(RandomScheduler::new_from_seed(SEED, schedules), Config::new()).run(model);
    for depth in BUG_DEPTHS {
        Runner::new(PctScheduler::new_from_seed(SEED, depth, schedules), Config::new()).run(model);
    }
}

/// Starts a thread for each number below `count`.
pub fn spawn<T: Send + Sync + 'static>(shared: &Arc<T>, count: usize, run: fn(&T, usize)) -> Threads {
    let start = |number| {
        let shared = shared.clone();
        thread::spawn(move || run(&shared, number))
    };
    Threads((0..count).map(start).collect())
}

/// Threads of a model.
#[must_use]
pub struct Threads(Vec<JoinHandle<()>>);

impl Threads {
    /// Waits for all of them.
    pub fn join(self) {
        self.0.into_iter().for_each(|thread| thread.join().expect("a panic ends the model"));
    }
}

/// A value for whose changes threads can wait.
#[derive(Default)]
pub struct Monitor<T> {
    value: shuttle::sync::Mutex<T>,
    changed: shuttle::sync::Condvar,
}

impl<T> Monitor<T> {
    /// Changes the value, or looks at it.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock().expect("a panic ends the model"));
        self.changed.notify_all();
        result
    }

    /// Blocks until the value satisfies a condition, which may change it then.
    pub fn wait_until(&self, mut condition: impl FnMut(&mut T) -> bool) {
        let value = self.value.lock().expect("a panic ends the model");
        drop(self.changed.wait_while(value, |value| !condition(value)));
    }
}

/// Stands in for crossbeam's queue, each of whose operations is atomic.
pub struct SegQueue<T>(Mutex<VecDeque<T>>);

impl<T> Default for SegQueue<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

#[expect(missing_docs, reason = "they are crossbeam's")]
impl<T> SegQueue<T> {
    pub fn push(&self, item: T) {
        self.0.lock().push_back(item);
    }

    pub fn pop(&self) -> Option<T> {
        self.0.lock().pop_front()
    }

    pub fn len(&self) -> usize {
        self.0.lock().len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

/// Stands in for `parking_lot`'s, which never wakes a thread without cause, and tells whether it has woken one.
#[derive(Default)]
pub struct Condvar(SegQueue<Sender<()>>);

#[expect(missing_docs, reason = "they are parking_lot's")]
impl Condvar {
    pub fn wait<T>(&self, guard: &mut MutexGuard<T>) {
        let (waker, woken) = mpsc::channel();
        self.0.push(waker);
        MutexGuard::unlocked(guard, || woken.recv().expect("a waker is used before it is dropped"));
    }

    /// The time runs out for some waits, and for the rest never, so a lost wake-up is still a deadlock.
    pub fn wait_for<T>(&self, guard: &mut MutexGuard<T>, _: Duration) -> WaitTimeoutResult {
        let times_out = thread_rng().gen_ratio(1, 4);
        if times_out {
            MutexGuard::unlocked(guard, || ())
        } else {
            self.wait(guard)
        }
        WaitTimeoutResult(times_out)
    }

    pub fn notify_one(&self) -> bool {
        self.0.pop().is_some_and(|waker| waker.send(()).is_ok())
    }
}

/// How a [`Condvar::wait_for`] ended.
pub struct WaitTimeoutResult(bool);

impl WaitTimeoutResult {
    /// Whether nobody ended it.
    pub fn timed_out(&self) -> bool {
        self.0
    }
}
