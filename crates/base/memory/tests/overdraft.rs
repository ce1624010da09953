//! A spill file meets a real limit on its size. The limit is the process's, so this test has a process to itself.

use std::panic::{AssertUnwindSafe, catch_unwind};

use spanvm_memory::Pool;
use spanvm_units::PAGE_BYTES;

const FILE_PAGES: usize = 3072;
const OVERDRAFT_PAGES: usize = 4096;

#[test]
#[expect(unsafe_code, reason = "system calls")]
fn burst_takes_the_last_of_a_small_disk_and_then_a_bounded_overdraft() {
    let bytes = (FILE_PAGES * PAGE_BYTES) as u64;
    // SAFETY: no handler is installed, and the limit outlives the call, which copies it.
    unsafe {
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
        assert_eq!(
            libc::setrlimit(libc::RLIMIT_FSIZE, &libc::rlimit { rlim_cur: bytes, rlim_max: bytes }),
            0
        );
    }
    let pool = Pool::new(1, Some(tempfile::tempfile().unwrap())).unwrap();
    let numbered = |number| Some(pool.allocate_zeroed()).inspect(|frame| frame.store::<8>(8, number as u64));
    let mut frames = Vec::from_iter((0..=FILE_PAGES).filter_map(numbered));
    assert_eq!(pool.overdrawn_pages(), 0);
    frames.extend((frames.len()..).take(OVERDRAFT_PAGES).filter_map(numbered));
    assert_eq!(pool.overdrawn_pages(), OVERDRAFT_PAGES);
    assert!((0..).zip(&frames).all(|(number, frame)| frame.load::<8>(8) == number));

    assert!(catch_unwind(AssertUnwindSafe(|| pool.allocate())).is_err());
    frames.into_iter().for_each(|frame| pool.free(frame));
}
