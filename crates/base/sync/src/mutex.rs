//! Locks that a worker polls for a while before it sleeps on them.
//!
//! They are held for microseconds, and waking a core that has gone idle can take a millisecond.

use std::ops::{Deref, DerefMut};

use crate::order::{Held, Level};
use crate::threads::poll_then;

/// A mutex with a place in the order of locks.
#[derive(Debug)]
pub struct Mutex<T> {
    level: Level,
    inner: parking_lot::Mutex<T>,
}

/// A locked [`Mutex`].
pub struct MutexGuard<'a, T> {
    inner: parking_lot::MutexGuard<'a, T>,
    _held: Held,
}

impl<T> Mutex<T> {
    /// A mutex at this level.
    pub const fn new(level: Level, value: T) -> Self {
        Self { level, inner: parking_lot::Mutex::new(value) }
    }

    /// A mutex under which no other lock is taken.
    pub const fn leaf(value: T) -> Self {
        Self::new(Level::Leaf, value)
    }

    /// Waits for the lock.
    #[inline]
    #[track_caller]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        let _held = Held::new(self.level);
        MutexGuard { inner: poll_then(|| self.inner.try_lock(), || self.inner.lock()), _held }
    }

    /// Takes the lock if it is free.
    #[track_caller]
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        let _held = Held::new(self.level);
        Some(MutexGuard { inner: self.inner.try_lock()?, _held })
    }

    /// The value, when no other thread can reach it.
    pub fn get_mut(&mut self) -> &mut T {
        self.inner.get_mut()
    }

    /// The value, for good.
    pub fn into_inner(self) -> T {
        self.inner.into_inner()
    }
}

impl<T: Default> Default for Mutex<T> {
    fn default() -> Self {
        Self::leaf(T::default())
    }
}

impl<T> Deref for MutexGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.inner
    }
}

impl<T> DerefMut for MutexGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.inner
    }
}
