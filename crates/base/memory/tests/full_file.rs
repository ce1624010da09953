//! A spill file meets a real limit on its size. The limit is the process's, so this test has a process to itself.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use spanvm_memory::{Frame, Pool};
use spanvm_units::PAGE_BYTES;

const FILE_PAGES: usize = 3072;

/// The file can then neither grow nor be written beyond so many pages.
#[expect(unsafe_code, reason = "system calls")]
fn limit_files_to(pages: usize) {
    let limit = libc::rlimit { rlim_cur: (pages * PAGE_BYTES) as u64, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: no handler is installed, and the limit outlives the call, which copies it.
    unsafe {
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
        assert_eq!(libc::setrlimit(libc::RLIMIT_FSIZE, &limit), 0);
    }
}

/// Checks that some work waits until the file may have so many pages, and then goes on.
fn waits_for_room<T: Send>(pages: usize, work: impl FnOnce() -> T + Send) -> T {
    let (done, outcome) = mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(move || done.send(work()).ok());
        let early = outcome.recv_timeout(Duration::from_millis(500));
        limit_files_to(pages);
        assert!(early.is_err_and(|why| why == mpsc::RecvTimeoutError::Timeout));
        outcome.recv().unwrap()
    })
}

#[test]
fn pool_waits_within_its_budget_while_its_file_cannot_grow_or_be_written() {
    limit_files_to(FILE_PAGES);
    let pool = Pool::new(1, Some(tempfile::tempfile().unwrap())).unwrap();
    pool.wait_out_failures();
    let numbered = |number| Some(pool.allocate_zeroed()).inspect(|frame| frame.store::<8>(8, number as u64));
    let mut frames = Vec::from_iter((0..=FILE_PAGES).filter_map(numbered));
    frames.extend(waits_for_room(2 * FILE_PAGES, || numbered(FILE_PAGES + 1)));

    let is_whole = |frames: &[Frame]| (0..).zip(frames).all(|(number, frame)| frame.load::<8>(8) == number);
    limit_files_to(0);
    assert!(waits_for_room(2 * FILE_PAGES, || is_whole(&frames)));
    assert!(is_whole(&frames));
    frames.into_iter().for_each(|frame| pool.free(frame));
}
