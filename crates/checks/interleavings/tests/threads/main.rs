//! Production files, with the names that they import bound to models. This crate plays the part of `spanvm-sync`.

#![allow(dead_code, reason = "the models use only part of each production file")]

extern crate self as spanvm_sync;
extern crate spanvm_interleavings as crossbeam_queue;
extern crate spanvm_interleavings as parking_lot;

macro_rules! thread_local {
    ($($declaration:tt)*) => { shuttle::thread_local!($($declaration)*); };
}

#[path = "../../../../base/sync/src/mutex.rs"]
mod mutex;
#[path = "../../../../base/sync/src/order.rs"]
mod order;
#[path = "../../../../runtime/engine/src/scheduler/mod.rs"]
mod scheduler;
#[path = "../../../../runtime/node/src/workers/sleepers.rs"]
mod sleepers;
#[path = "../../../../runtime/engine/src/vcpus/slot.rs"]
mod slot;
#[path = "../../../../base/sync/src/world_lock.rs"]
mod world_lock;

mod minding;
mod scheduling;
mod sleeping;
mod slots;
mod stopping;

use mutex::Mutex;
use order::Level;
use scheduling::context;
use shuttle::sync::atomic;

mod threads {
    /// One try is enough to reach both ways out.
    pub fn poll_then<T>(mut attempt: impl FnMut() -> Option<T>, wait: impl FnOnce() -> T) -> T {
        attempt().unwrap_or_else(wait)
    }

    /// Some threads share a replica of the stop-the-world lock, and some do not.
    pub fn own_number() -> usize {
        usize::from(shuttle::current::me()) % 3
    }
}
