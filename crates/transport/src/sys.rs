//! The system calls that neither `std` nor `mio` offers: an epoll set that many threads wait on at once, for
//! times finer than a millisecond.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::time::Duration;

pub use libc::epoll_event as Event;

fn check(result: i32) -> io::Result<i32> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

pub struct Epoll(OwnedFd);

impl Epoll {
    pub fn new() -> io::Result<Self> {
        // SAFETY: the call takes no pointer, and nothing else owns the descriptor that it returns.
        Ok(Self(unsafe { OwnedFd::from_raw_fd(check(libc::epoll_create1(libc::EPOLL_CLOEXEC))?) }))
    }

    pub fn control(&self, operation: i32, file: &impl AsRawFd, events: i32, token: u64) -> io::Result<()> {
        let mut event = Event { events: events as u32, u64: token };
        // SAFETY: `event` outlives the call.
        check(unsafe { libc::epoll_ctl(self.0.as_raw_fd(), operation, file.as_raw_fd(), &mut event) })
            .map(drop)
    }

    /// Fills the start of `events`, and says how far. A signal ends the wait early.
    pub fn wait(&self, events: &mut [Event], timeout: Duration) -> usize {
        let (epoll, buffer, capacity) = (self.0.as_raw_fd(), events.as_mut_ptr(), events.len() as i32);
        if !timeout.is_zero() {
            tighten_timers();
            let tv_sec = timeout.as_secs().min(i32::MAX as u64) as _;
            let time = libc::timespec { tv_sec, tv_nsec: timeout.subsec_nanos().into() };
            // SAFETY: the kernel writes at most `capacity` events, `time` outlives the call, and the mask is null.
            let count = unsafe {
                libc::syscall(libc::SYS_epoll_pwait2, epoll, buffer, capacity, &time, 0usize, 0usize)
            };
            match check(count as i32) {
                // Linux before 5.11 lacks the call, and can only wait for whole milliseconds.
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {}
                result => return result.unwrap_or(0) as usize,
            }
        }
        let millis = timeout.as_nanos().div_ceil(1_000_000).min(i32::MAX as u128) as i32;
        // SAFETY: the kernel writes at most `capacity` events.
        unsafe { libc::epoll_wait(epoll, buffer, capacity, millis) }.max(0) as usize
    }
}

/// Linux lets a thread's timers fire 50 µs late unless it is told otherwise.
fn tighten_timers() {
    thread_local!(static DONE: Cell<bool> = const { Cell::new(false) });
    if !DONE.replace(true) {
        // SAFETY: this option takes a number, and no pointer.
        unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, 1 as libc::c_ulong) };
    }
}

/// A counter that is readable while above zero. A write adds to it, and a read takes one.
pub fn semaphore() -> io::Result<File> {
    let flags = libc::EFD_CLOEXEC | libc::EFD_NONBLOCK | libc::EFD_SEMAPHORE;
    // SAFETY: the call takes no pointer, and nothing else owns the descriptor that it returns.
    Ok(unsafe { File::from_raw_fd(check(libc::eventfd(0, flags))?) })
}

/// Lets as many connections wait to be accepted as the host allows, since a whole cluster dials at once.
pub fn lengthen_queue(listener: &impl AsRawFd) -> io::Result<()> {
    // SAFETY: the call takes no pointer.
    check(unsafe { libc::listen(listener.as_raw_fd(), i32::MAX) }).map(drop)
}

/// Raises the soft limit on open files, often 1,024, to the hard one, and returns it.
pub fn allow_many_files() -> io::Result<u64> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` outlives the call.
    check(unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) })?;
    let raised = libc::rlimit { rlim_cur: limit.rlim_max, ..limit };
    // SAFETY: `raised` outlives the call.
    let result = unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &raised) };
    Ok(if result == 0 { raised.rlim_cur } else { limit.rlim_cur })
}
