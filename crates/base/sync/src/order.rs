//! The order of all locks in the engine, and its check.

use std::cell::Cell;

/// Where a lock stands in the order. A thread may take a lock only while all that it holds are of lower levels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// The membership protocol, whose events are applied under its lock.
    Membership,
    /// The stop-the-world lock, in either mode.
    World,
    /// The epoch that is being staged.
    Checkpoints,
    /// The devices, which reach memory and vCPUs under their lock so that their effects keep their order.
    Board,
    /// One shard of guest memory.
    Shard,
    /// The lines that one vCPU holds, or a home's answers to it.
    Lines,
    /// One vCPU slot.
    Slot,
    /// Every other lock. Nothing is taken under one of these.
    Leaf,
}

thread_local! {
    /// One bit for each level at which this thread holds a lock.
    static HELD: Cell<u16> = const { Cell::new(0) };
}

/// Stands for a lock that this thread holds or is about to wait for.
pub(crate) struct Held(Level);

impl Held {
    /// # Panics
    /// In a debug build, if the thread holds a lock of this level or a higher one.
    #[inline]
    #[track_caller]
    pub fn new(level: Level) -> Self {
        if cfg!(debug_assertions) {
            let held = HELD.with(Cell::get);
            assert!(held >> level as u8 == 0, "a lock of level {level:?} is taken under levels {held:#b}");
            HELD.with(|levels| levels.set(held | 1 << level as u8));
        }
        Self(level)
    }
}

impl Drop for Held {
    #[inline]
    fn drop(&mut self) {
        if cfg!(debug_assertions) {
            HELD.with(|levels| levels.set(levels.get() & !(1 << self.0 as u8)));
        }
    }
}
