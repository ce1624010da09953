//! Locks that a worker polls for a while before it sleeps on them.
//!
//! They are held for microseconds, and waking a core that has gone idle can take a millisecond.

use std::{hint, thread};

pub(crate) use parking_lot::MutexGuard;

/// A yield can cost a whole time slice of the host's, so the first comes only when the holder has probably lost its core.
const TRIES_BEFORE_YIELD: u32 = 512;
const TRIES_PER_YIELD: u32 = 64;
/// About two milliseconds, on a core that has nothing else to do.
const TRIES: u32 = TRIES_PER_YIELD * 1024;

/// Tries `attempt` until it succeeds or patience runs out, and then resorts to `wait`.
#[inline]
pub(crate) fn patiently<T>(mut attempt: impl FnMut() -> Option<T>, wait: impl FnOnce() -> T) -> T {
    for tries in 1..TRIES {
        match attempt() {
            Some(done) => return done,
            None if tries >= TRIES_BEFORE_YIELD && tries.is_multiple_of(TRIES_PER_YIELD) => {
                thread::yield_now()
            }
            None => hint::spin_loop(),
        }
    }
    wait()
}

#[derive(Default)]
pub(crate) struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        patiently(|| self.0.try_lock(), || self.0.lock())
    }

    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock()
    }

    pub fn get_mut(&mut self) -> &mut T {
        self.0.get_mut()
    }

    pub fn into_inner(self) -> T {
        self.0.into_inner()
    }
}
