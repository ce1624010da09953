//! A combining lock: one thread does the work at a time, and no thread waits for it.
//!
//! A thread that finds the lock taken leaves. Its request is not lost: the holder learns of it on release.

use std::sync::atomic::{AtomicU8, Ordering};

const TAKEN: u8 = 1;
const ASKED: u8 = 2;

#[derive(Default)]
pub struct CombiningLock(AtomicU8);

impl CombiningLock {
    /// True if the caller now holds the lock.
    pub fn take(&self) -> bool {
        let next = |state| Some(if state == 0 { TAKEN } else { TAKEN | ASKED });
        self.0.fetch_update(Ordering::AcqRel, Ordering::Acquire, next) == Ok(0)
    }

    /// True if another thread asked meanwhile. The caller must then see to it that the work is done again.
    #[must_use]
    pub fn release(&self) -> bool {
        self.0.swap(0, Ordering::AcqRel) & ASKED != 0
    }
}
