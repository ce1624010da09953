//! The gate's lock: many readers or one writer, where readers share no cache line.
//!
//! Every slice and every message passes the gate, and a common count of readers would travel between the cores
//! each time. So there is a lock for each few threads, with its own handle to the value. A writer takes every lock
//! and every handle. Readers let a waiting writer go first, so a thread must not read while it is reading.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::patience::{Mutex, MutexGuard, patiently};

const STRIPES: usize = 16;
const HANDLE: &str = "a writer puts every handle back";

pub(crate) struct Hinge<T> {
    stripes: [Stripe<T>; STRIPES],
    writer: Mutex<()>,
    /// Set while `writer` is held. It only keeps new readers out of the way; the stripes do the excluding.
    is_shutting: AtomicBool,
}

#[repr(align(128))]
struct Stripe<T>(RwLock<Option<Arc<T>>>);

pub(crate) type Open<'a, T> = MappedRwLockReadGuard<'a, T>;

pub(crate) struct Shut<'a, T> {
    /// The first has the only handle.
    stripes: [RwLockWriteGuard<'a, Option<Arc<T>>>; STRIPES],
    is_shutting: &'a AtomicBool,
    _writer: MutexGuard<'a, ()>,
}

impl<T> Hinge<T> {
    pub fn new(value: T) -> Self {
        let value = Arc::new(value);
        let stripes = std::array::from_fn(|_| Stripe(RwLock::new(Some(value.clone()))));
        Self { stripes, writer: Mutex::default(), is_shutting: false.into() }
    }

    pub fn read(&self) -> Open<'_, T> {
        patiently(
            || self.try_read(),
            || {
                let _no_writer = self.writer.lock();
                Self::open(self.own_stripe().read())
            },
        )
    }

    pub fn try_read(&self) -> Option<Open<'_, T>> {
        if self.is_shutting.load(Relaxed) { None } else { self.own_stripe().try_read().map(Self::open) }
    }

    /// If there are readers, `call_back` may hurry them. By then no more are let in.
    pub fn write(&self, call_back: impl FnOnce(&T)) -> Shut<'_, T> {
        let writer = self.writer.lock();
        self.is_shutting.store(true, SeqCst);
        if self.stripes.iter().any(|stripe| stripe.0.is_locked()) {
            call_back(&Self::open(self.own_stripe().read()));
        }
        let mut stripes =
            self.stripes.each_ref().map(|Stripe(lock)| patiently(|| lock.try_write(), || lock.write()));
        stripes[1..].iter_mut().for_each(|handle| **handle = None);
        Shut { stripes, is_shutting: &self.is_shutting, _writer: writer }
    }

    fn own_stripe(&self) -> &RwLock<Option<Arc<T>>> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Relaxed) % STRIPES);
        &self.stripes[STRIPE.with(|&stripe| stripe)].0
    }

    fn open(stripe: RwLockReadGuard<'_, Option<Arc<T>>>) -> Open<'_, T> {
        RwLockReadGuard::map(stripe, |handle| handle.as_deref().expect(HANDLE))
    }
}

impl<T> Deref for Shut<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.stripes[0].as_deref().expect(HANDLE)
    }
}

impl<T> DerefMut for Shut<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        self.stripes[0].as_mut().and_then(Arc::get_mut).expect("the writer has the only handle")
    }
}

impl<T> Drop for Shut<'_, T> {
    fn drop(&mut self) {
        let [first, rest @ ..] = &mut self.stripes;
        rest.iter_mut().for_each(|handle| handle.clone_from(first));
        self.is_shutting.store(false, Relaxed);
    }
}
