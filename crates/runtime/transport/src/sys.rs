//! The system calls that neither `std` nor `mio` offers: an epoll set that many threads wait on at once, for
//! times finer than a millisecond, and the time at which a packet came.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::time::{Duration, SystemTime};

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

/// Reads, and says when the last of those bytes reached this host. A socket's first reads do not know.
pub fn read_stamped(socket: &impl AsRawFd, buffer: &mut [u8]) -> io::Result<(usize, Option<SystemTime>)> {
    #[repr(C)]
    struct Control(libc::cmsghdr, libc::timespec);

    let mut piece = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    // SAFETY: both hold only numbers and pointers, for which zero is valid.
    let (mut control, mut message): (Control, libc::msghdr) = unsafe { std::mem::zeroed() };
    (message.msg_iov, message.msg_iovlen) = (&raw mut piece, 1);
    (message.msg_control, message.msg_controllen) = ((&raw mut control).cast(), size_of::<Control>() as _);
    // SAFETY: the kernel writes within the lengths in `message`, and all that it points to outlives the call.
    let count = unsafe { libc::recvmsg(socket.as_raw_fd(), &mut message, 0) };
    let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
    let Control(header, time) = control;
    if header.cmsg_type != libc::SCM_TIMESTAMPNS {
        let on = std::ptr::from_ref(&1i32).cast();
        // SAFETY: `on` points to four bytes that are never freed.
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, on, 4) };
        return Ok((count, None));
    }
    Ok((count, SystemTime::UNIX_EPOCH.checked_add(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))))
}

/// How long ago data last reached this host on a connection, whether or not it has been read.
pub fn quiet_for(socket: &impl AsRawFd) -> io::Result<Duration> {
    tcp_info(socket).map(|info| Duration::from_millis(info.tcpi_last_data_recv.into()))
}

/// How long ago the other host last acknowledged anything on a connection.
pub fn unanswered_for(socket: &impl AsRawFd) -> io::Result<Duration> {
    tcp_info(socket).map(|info| Duration::from_millis(info.tcpi_last_ack_recv.into()))
}

fn tcp_info(socket: &impl AsRawFd) -> io::Result<libc::tcp_info> {
    // SAFETY: it holds only numbers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (socket, mut length) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes of `info`, and both outlive the call.
    check(unsafe {
        libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    })?;
    Ok(info)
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
