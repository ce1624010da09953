//! The check of the order of locks, which only debug builds have.

#![cfg(debug_assertions)]

use std::thread;

use spanvm_sync::{Level, Mutex, WorldLock};

#[test]
fn locks_may_be_taken_in_rising_order_and_released_in_any() {
    let (world, shard, slot) =
        (WorldLock::new(()), Mutex::new(Level::Shard, ()), Mutex::new(Level::Slot, ()));
    let (running, in_shard, in_slot) = (world.read(), shard.lock(), slot.lock());
    drop((in_shard, running, in_slot));
    drop((world.stop(|()| {}), shard.lock()));
}

#[test]
#[should_panic = "a lock of level Shard is taken under"]
fn a_lock_under_a_higher_one_is_caught_though_nobody_contends() {
    let (shard, slot) = (Mutex::new(Level::Shard, ()), Mutex::new(Level::Slot, ()));
    drop((slot.lock(), shard.lock()));
}

#[test]
#[should_panic = "a lock of level Shard is taken under"]
fn two_locks_of_one_level_are_caught() {
    let shards = [(); 2].map(|()| Mutex::new(Level::Shard, ()));
    drop((shards[0].lock(), shards[1].try_lock()));
}

#[test]
#[should_panic = "a lock of level World is taken under"]
fn a_reader_that_reads_again_is_caught() {
    let world = WorldLock::new(());
    drop((world.read(), world.read()));
}

#[test]
#[should_panic = "a lock of level World is taken under"]
fn a_reader_that_stops_the_world_is_caught_before_it_hangs() {
    let world = WorldLock::new(());
    drop((world.read(), world.stop(|()| {})));
}

#[test]
fn neither_a_failed_try_nor_another_threads_lock_counts_as_held() {
    let (shard, slot) = (Mutex::new(Level::Shard, ()), Mutex::new(Level::Slot, ()));
    let _in_slot = slot.lock();
    thread::scope(|scope| {
        scope.spawn(|| {
            assert!(slot.try_lock().is_none());
            drop(shard.lock());
        });
    });
}
