//! The stop-the-world lock: many readers or one writer, where readers share no cache line.
//!
//! Every slice and every message takes it as a reader, and a common count of readers would travel between the cores
//! each time. So there is a lock for each few threads, with its own handle to the value. A writer takes every lock
//! and every handle. Readers let a waiting writer go first, so a thread must not read while it is reading.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::atomic::AtomicBool;
use crate::atomic::Ordering::{Relaxed, SeqCst};
use crate::order::{Held, Level};
use crate::threads::{self, poll_then};

const REPLICAS: usize = 16;
const HANDLE: &str = "a writer puts every handle back";

/// A value that workers share while they run, and that one thread has to itself while they are stopped.
pub struct WorldLock<T> {
    replicas: [Replica<T>; REPLICAS],
    writer: Mutex<()>,
    /// Set while `writer` is held. It only keeps new readers out of the way; the replicas do the excluding.
    is_stopping: AtomicBool,
}

#[repr(align(128))]
struct Replica<T>(RwLock<Option<Arc<T>>>);

/// A reader's guard.
pub struct Running<'a, T> {
    handle: RwLockReadGuard<'a, Option<Arc<T>>>,
    _held: Held,
}

/// The writer's guard.
pub struct Stopped<'a, T> {
    /// The first has the only handle.
    replicas: [RwLockWriteGuard<'a, Option<Arc<T>>>; REPLICAS],
    is_stopping: &'a AtomicBool,
    _writer: MutexGuard<'a, ()>,
    _held: Held,
}

impl<T> WorldLock<T> {
    /// A lock that nobody holds.
    pub fn new(value: T) -> Self {
        let value = Arc::new(value);
        let replicas = std::array::from_fn(|_| Replica(RwLock::new(Some(value.clone()))));
        Self { replicas, writer: Mutex::default(), is_stopping: false.into() }
    }

    /// Waits until the world is running.
    #[track_caller]
    pub fn read(&self) -> Running<'_, T> {
        let _held = Held::new(Level::World);
        let after_writer = || {
            let _no_writer = self.writer.lock();
            self.own_replica().read()
        };
        Running { handle: poll_then(|| self.try_handle(), after_writer), _held }
    }

    /// As [`WorldLock::read`], unless the world is stopped or is being stopped.
    #[track_caller]
    pub fn try_read(&self) -> Option<Running<'_, T>> {
        let _held = Held::new(Level::World);
        Some(Running { handle: self.try_handle()?, _held })
    }

    /// Stops the world. If there are readers, `hurry` may ask them to finish. By then no more are let in.
    #[track_caller]
    pub fn stop(&self, hurry: impl FnOnce(&T)) -> Stopped<'_, T> {
        let _held = Held::new(Level::World);
        let _writer = poll_then(|| self.writer.try_lock(), || self.writer.lock());
        self.is_stopping.store(true, SeqCst);
        if self.replicas.iter().any(|replica| replica.0.is_locked()) {
            hurry(self.own_replica().read().as_deref().expect(HANDLE));
        }
        let mut replicas =
            self.replicas.each_ref().map(|Replica(lock)| poll_then(|| lock.try_write(), || lock.write()));
        replicas[1..].iter_mut().for_each(|handle| **handle = None);
        Stopped { replicas, is_stopping: &self.is_stopping, _writer, _held }
    }

    fn try_handle(&self) -> Option<RwLockReadGuard<'_, Option<Arc<T>>>> {
        if self.is_stopping.load(Relaxed) { None } else { self.own_replica().try_read() }
    }

    fn own_replica(&self) -> &RwLock<Option<Arc<T>>> {
        &self.replicas[threads::own_number() % REPLICAS].0
    }
}

impl<T> Deref for Running<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.handle.as_deref().expect(HANDLE)
    }
}

impl<T> Deref for Stopped<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.replicas[0].as_deref().expect(HANDLE)
    }
}

impl<T> DerefMut for Stopped<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        self.replicas[0].as_mut().and_then(Arc::get_mut).expect("the writer has the only handle")
    }
}

impl<T> Drop for Stopped<'_, T> {
    fn drop(&mut self) {
        let [first, rest @ ..] = &mut self.replicas;
        rest.iter_mut().for_each(|handle| handle.clone_from(first));
        self.is_stopping.store(false, Relaxed);
    }
}
