//! What the locks need of the host's threads. `spanvm-interleavings` puts a model in the place of this file.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::{hint, thread};

/// A yield can cost a whole time slice of the host's, so the first comes only when the holder has probably lost its core.
const TRIES_BEFORE_YIELD: u32 = 512;
const TRIES_PER_YIELD: u32 = 64;
/// About two milliseconds, on a core that has nothing else to do.
const TRIES: u32 = TRIES_PER_YIELD * 1024;

/// Tries `attempt` until it succeeds or has failed too often, and then resorts to `wait`.
#[inline]
pub(crate) fn poll_then<T>(mut attempt: impl FnMut() -> Option<T>, wait: impl FnOnce() -> T) -> T {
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

/// Threads are numbered in the order in which they first ask.
#[inline]
pub(crate) fn own_number() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static NUMBER: usize = THREADS.fetch_add(1, Relaxed));
    NUMBER.with(|&number| number)
}
