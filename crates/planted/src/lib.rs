//! Bugs that a debug build can switch on, to show that the checks bite. `docs/planted-bugs.md` lists them.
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
