//! Bugs that a debug build can switch on, to show that the checks bite. The README of this crate lists them.
//!
//! In a release build every question here is the constant `false`, and the bugs are not compiled.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

/// Whether `SPANVM_PLANT` names a bug.
#[inline]
pub fn planted(bug: &str) -> bool {
    static CHOSEN: LazyLock<String> = LazyLock::new(|| std::env::var("SPANVM_PLANT").unwrap_or_default());
    cfg!(debug_assertions) && *CHOSEN == bug
}

/// Whether a bug is planted, and this is the one chance in `n` at which it strikes.
#[inline]
pub fn strikes(bug: &str, n: u64) -> bool {
    static CHANCES: AtomicU64 = AtomicU64::new(1);
    planted(bug) && CHANCES.fetch_add(1, Ordering::Relaxed).is_multiple_of(n)
}

/// Whether a bug is planted, and its last few chances had consecutive numbers. Such pages are data, not locks.
#[inline]
pub fn strikes_in_run(bug: &str, number: u64) -> bool {
    static LAST: AtomicU64 = AtomicU64::new(0);
    static RUN: AtomicU64 = AtomicU64::new(0);
    if planted(bug) && LAST.swap(number, Ordering::Relaxed) + 1 == number {
        return RUN.fetch_add(1, Ordering::Relaxed) >= 3;
    }
    RUN.store(0, Ordering::Relaxed);
    false
}
