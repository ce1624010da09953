//! The engine's locks: a [`Mutex`] that polls before it sleeps, and the [`WorldLock`] that stops every worker.
//!
//! Each lock has a [`Level`]. A thread takes locks only in rising order of level, so no two threads can wait for each
//! other. Debug builds check that on every acquisition.

mod mutex;
mod order;
mod threads;
mod world_lock;

/// The atomics of code whose interleavings are checked. `spanvm-interleavings` puts its own in their place.
pub use std::sync::atomic;

pub use mutex::{Mutex, MutexGuard};
pub use order::Level;
pub use world_lock::{Running, Stopped, WorldLock};
