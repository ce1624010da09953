//! The stop-the-world lock.

use std::sync::Arc;

use spanvm_interleavings::{Monitor, explore, spawn};

use crate::atomic::AtomicUsize;
use crate::atomic::Ordering::SeqCst;
use crate::world_lock::WorldLock;

const READERS: usize = 3;
const WRITERS: usize = 2;

#[derive(Default)]
struct World {
    readers: AtomicUsize,
    stops: usize,
}

fn read(world: &WorldLock<World>, number: usize) {
    let Some(running) = (if number == 0 { world.try_read() } else { Some(world.read()) }) else { return };
    running.readers.fetch_add(1, SeqCst);
    running.readers.fetch_sub(1, SeqCst);
}

fn write(world: &WorldLock<World>, _: usize) {
    let mut stopped = world.stop(|_| {});
    let stops = stopped.stops;
    assert_eq!(stopped.readers.load(SeqCst), 0, "a reader runs while the world is stopped");
    stopped.stops = stops + 1;
}

#[test]
fn a_writer_has_the_world_to_itself_and_everyone_gets_through() {
    explore(2000, || {
        let world = Arc::new(WorldLock::new(World::default()));
        let (readers, writers) = (spawn(&world, READERS, read), spawn(&world, WRITERS, write));
        readers.join();
        writers.join();
        assert_eq!(world.try_read().expect("the world runs again").stops, WRITERS);
    });
}

#[derive(Default)]
struct Slices {
    running: usize,
    is_kicked: bool,
}

#[test]
fn a_writer_hurries_the_readers_that_run_and_lets_no_more_in() {
    explore(500, || {
        let shared = Arc::new((WorldLock::new(()), Monitor::<Slices>::default()));
        let readers = spawn(&shared, 2, |(world, slices), _| {
            let _running = world.read();
            slices.update(|slices| slices.running += 1);
            slices.wait_until(|slices| slices.is_kicked);
        });
        let (world, slices) = &*shared;
        slices.wait_until(|slices| slices.running > 0);
        drop(world.stop(|()| {
            spawn(&shared, 1, |(world, _), _| assert!(world.try_read().is_none(), "a reader got in")).join();
            slices.update(|slices| slices.is_kicked = true);
        }));
        readers.join();
    });
}
