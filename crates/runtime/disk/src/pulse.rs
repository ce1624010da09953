//! A sign of life from the thread that works on the files, by which others tell a hung disk from a slow one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How many steps of work on the files have been finished, and when the last was. Its clones share that.
#[derive(Clone, Debug)]
pub(crate) struct Pulse(Arc<Mutex<(u64, Instant)>>);

impl Pulse {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new((0, Instant::now()))))
    }

    pub fn beat(&self) {
        let (beats, last) = &mut *self.0.lock();
        (*beats, *last) = (*beats + 1, Instant::now());
    }

    pub fn silence(&self) -> Duration {
        self.0.lock().1.elapsed()
    }

    #[cfg(test)]
    pub fn beats(&self) -> u64 {
        self.0.lock().0
    }
}
