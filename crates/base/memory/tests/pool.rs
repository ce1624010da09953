//! A pool keeps to its budget of RAM, and never hands one frame to two users.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread;

use spanvm_memory::{Frame, Pool, Usage};
use spanvm_units::PAGE_BYTES;

fn pool_with_file(budget_pages: usize) -> (Pool, File) {
    let file = tempfile::tempfile().unwrap();
    (Pool::new(budget_pages, Some(file.try_clone().unwrap())).unwrap(), file)
}

fn allocate(pool: &Pool, count: usize) -> Vec<Frame> {
    (0..count).map(|_| pool.allocate()).collect()
}

#[test]
fn freed_frames_are_used_again_before_anything_spills() {
    let (pool, file) = pool_with_file(16);
    for _ in 0..10 {
        let frames = allocate(&pool, 16);
        assert_eq!(frames.iter().collect::<HashSet<_>>().len(), 16);
        frames.into_iter().for_each(|frame| pool.free(frame));
    }
    assert_eq!(pool.usage(), Usage { peak_ram_pages: 16, ..Usage::default() });
    assert_eq!(file.metadata().unwrap().len(), 0);
}

#[test]
fn frames_beyond_the_budget_live_in_the_file_however_it_grows() {
    let (budget, spilled) = (8, 9000);
    let (pool, file) = pool_with_file(budget);
    let frames = allocate(&pool, budget + spilled);
    (0..).zip(&frames).for_each(|(number, frame)| frame.store::<8>(8, number));
    // Reading them all takes those that were written last out of RAM too.
    assert!((0..).zip(&frames).all(|(number, frame)| frame.load::<8>(8) == number));
    for page in 0..spilled {
        let mut word = [0; 8];
        file.read_exact_at(&mut word, (page * PAGE_BYTES + 8) as u64).unwrap();
        assert_eq!(usize::from_le_bytes(word), budget + page);
    }
    let usage = pool.usage();
    assert_eq!((usage.ram_pages, usage.peak_ram_pages, usage.spilled_pages), (budget, budget, spilled));
}

#[test]
fn free_ram_is_preferred_to_the_file() {
    let (pool, _file) = pool_with_file(1);
    let (in_ram, in_file) = (pool.allocate(), pool.allocate());
    pool.free(in_file);
    pool.free(in_ram);
    assert_eq!(allocate(&pool, 2), [in_ram, in_file]);
    assert_eq!(pool.usage().peak_spilled_pages, 1);
}

#[test]
fn a_zeroed_frame_shows_nothing_of_its_last_use() {
    let (pool, _file) = pool_with_file(1);
    for frame in allocate(&pool, 2) {
        frame.write(0, &[0xa5; PAGE_BYTES]);
        pool.free(frame);
    }
    assert!((0..2).all(|_| pool.allocate_zeroed().to_bytes() == [0; PAGE_BYTES]));
}

#[test]
#[should_panic(expected = "--node-memory is used up")]
fn a_file_that_cannot_grow_stops_the_node_with_the_reason() {
    let read_only = File::open(tempfile::NamedTempFile::new().unwrap().path()).unwrap();
    allocate(&Pool::new(1, Some(read_only)).unwrap(), 2);
}

#[test]
fn threads_never_get_the_same_frame() {
    let (pool, _file) = pool_with_file(20);
    let churn = |me: u64| {
        for _ in 0..5000 {
            let frames = allocate(&pool, 12);
            frames.iter().for_each(|frame| assert_eq!(frame.compare_and_swap::<8>(0, 0, me), 0));
            frames.iter().for_each(|frame| assert_eq!(frame.compare_and_swap::<8>(0, me, 0), me));
            frames.into_iter().for_each(|frame| pool.free(frame));
        }
    };
    thread::scope(|scope| (1..=4).for_each(|me| drop(scope.spawn(move || churn(me)))));
    let usage = pool.usage();
    assert!(usage.ram_pages == 0 && usage.spilled_pages == 0 && usage.peak_ram_pages <= 20);
}

#[test]
fn lasting_frames_leave_their_part_of_the_ram_to_the_others() {
    let (pool, _file) = pool_with_file(16);
    pool.divide(10, 6).unwrap();
    (0..20).for_each(|_| _ = pool.allocate_lasting());
    assert_eq!((pool.usage().ram_pages, pool.usage().spilled_pages), (10, 10));

    let delta = pool.allocate();
    delta.store::<8>(0, 42);
    assert_eq!(pool.make_lasting(delta).load::<8>(0), 42);
    allocate(&pool, 6);
    assert_eq!((pool.usage().ram_pages, pool.usage().spilled_pages), (16, 11));
}

#[test]
fn room_for_a_burst_that_the_file_lacks_is_kept_within_the_budget() {
    let pool = Pool::new(8192, None).unwrap();
    (0..4096).for_each(|_| _ = pool.allocate());
    pool.set_file_room(5096, 1000);
    assert!(!pool.is_cramped() && !pool.is_short());
    pool.set_file_room(1000, 1000);
    assert!(pool.is_cramped() && pool.is_nearly_empty() && !pool.is_exhausted());
    (0..4096).for_each(|_| _ = pool.allocate());
    assert!(pool.usage().spilled_pages == 0 && !pool.is_exhausted());
    (0..1000).for_each(|_| _ = pool.allocate());
    assert!(pool.is_exhausted());
}
