//! Making a frame absent or write-protected, so that the thread which touches it gets a signal.
//!
//! `userfaultfd` does that for any number of frames. Where the host lacks it, or a container forbids it, mappings of
//! single pages do the same, but a process may have only so many.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::ptr;

use libc::c_int;
use linux_raw_sys::general::{
    UFFD_API, UFFD_FEATURE_PAGEFAULT_FLAG_WP, UFFD_FEATURE_SIGBUS, UFFD_USER_MODE_ONLY, uffdio_api,
    uffdio_copy, uffdio_range, uffdio_register, uffdio_writeprotect,
};
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_COPY, UFFDIO_REGISTER, UFFDIO_WRITEPROTECT};
use spanvm_units::{Access, PAGE_BYTES};

use crate::{Frame, PageBytes};

const REGISTER_MODE_MISSING: u64 = 1;
const REGISTER_MODE_WP: u64 = 1 << 1;
const COPY_MODE_WP: u64 = 1 << 1;
const WRITEPROTECT_MODE_WP: u64 = 1;
/// Each can take two mappings, and Linux allows 65,530 by default.
const MOST_SINGLY_MAPPED_PAGES: usize = 16_384;
const ANONYMOUS: c_int = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;

/// Every change is atomic for the threads that use the frame. No system call may be given one that can be absent.
pub(super) trait Traps: Send + Sync {
    /// What a thread gets for an access that is not allowed.
    fn signal(&self) -> c_int;

    fn most_present_pages(&self) -> usize;

    /// Makes frames that have never been touched absent.
    fn watch(&self, first: Frame, pages: usize) -> io::Result<()>;

    /// Makes an absent frame present.
    fn fill(&self, frame: Frame, bytes: &PageBytes, access: Access) -> io::Result<()>;

    /// Changes what may be done with a present frame.
    fn allow(&self, frame: Frame, access: Access) -> io::Result<()>;

    /// Makes a frame absent, and gives its memory back.
    fn empty(&self, frame: Frame) -> io::Result<()>;
}

pub(super) fn best() -> Box<dyn Traps> {
    match UserFaults::new() {
        Ok(user_faults) => Box::new(user_faults),
        Err(why) => {
            tracing::warn!("spilling to disk is slower, since this process cannot use userfaultfd: {why}");
            Box::new(Mappings)
        }
    }
}

struct UserFaults(OwnedFd);

impl UserFaults {
    /// Needs Linux 5.11, and no privilege.
    fn new() -> io::Result<Self> {
        // SAFETY: a plain system call.
        let descriptor =
            unsafe { libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC | UFFD_USER_MODE_ONLY as c_int) };
        check(descriptor >= 0)?;
        // SAFETY: the descriptor is new.
        let faults = Self(unsafe { OwnedFd::from_raw_fd(descriptor as c_int) });
        let features = (UFFD_FEATURE_SIGBUS | UFFD_FEATURE_PAGEFAULT_FLAG_WP).into();
        faults.ask(UFFDIO_API, uffdio_api { api: UFFD_API.into(), features, ioctls: 0 })?;
        Ok(faults)
    }

    fn ask<Argument>(&self, request: u32, mut argument: Argument) -> io::Result<()> {
        // SAFETY: each request comes with its own structure, and changes only frames, to which no reference exists.
        check(unsafe { libc::ioctl(self.0.as_raw_fd(), request.into(), &raw mut argument) } == 0)
    }
}

impl Traps for UserFaults {
    fn signal(&self) -> c_int {
        libc::SIGBUS
    }

    fn most_present_pages(&self) -> usize {
        usize::MAX
    }

    fn watch(&self, first: Frame, pages: usize) -> io::Result<()> {
        let mode = REGISTER_MODE_MISSING | REGISTER_MODE_WP;
        self.ask(UFFDIO_REGISTER, uffdio_register { range: range(first, pages), mode, ioctls: 0 })
    }

    fn fill(&self, frame: Frame, bytes: &PageBytes, access: Access) -> io::Result<()> {
        let (uffdio_range { start, len }, src) = (range(frame, 1), bytes.as_ptr().expose_provenance() as u64);
        let mode = if access == Access::Write { 0 } else { COPY_MODE_WP };
        self.ask(UFFDIO_COPY, uffdio_copy { dst: start, src, len, mode, copy: 0 })
    }

    fn allow(&self, frame: Frame, access: Access) -> io::Result<()> {
        let mode = if access == Access::Write { 0 } else { WRITEPROTECT_MODE_WP };
        self.ask(UFFDIO_WRITEPROTECT, uffdio_writeprotect { range: range(frame, 1), mode })
    }

    fn empty(&self, frame: Frame) -> io::Result<()> {
        // SAFETY: the frame stays mapped, and no reference to it exists.
        check(unsafe { libc::madvise(frame.as_ptr().cast(), PAGE_BYTES, libc::MADV_DONTNEED) } == 0)
    }
}

struct Mappings;

impl Traps for Mappings {
    fn signal(&self) -> c_int {
        libc::SIGSEGV
    }

    fn most_present_pages(&self) -> usize {
        MOST_SINGLY_MAPPED_PAGES
    }

    fn watch(&self, first: Frame, pages: usize) -> io::Result<()> {
        let (start, bytes) = (first.as_ptr().cast(), pages * PAGE_BYTES);
        // SAFETY: only frames are replaced, to which no reference exists.
        let mapped = unsafe { libc::mmap(start, bytes, libc::PROT_NONE, ANONYMOUS | libc::MAP_FIXED, -1, 0) };
        check(mapped != libc::MAP_FAILED)
    }

    fn fill(&self, frame: Frame, bytes: &PageBytes, access: Access) -> io::Result<()> {
        // SAFETY: the page is prepared at an address that the kernel chooses, and then replaces only the frame.
        unsafe {
            let page = libc::mmap(ptr::null_mut(), PAGE_BYTES, protection(Access::Write), ANONYMOUS, -1, 0);
            check(page != libc::MAP_FAILED)?;
            page.cast::<PageBytes>().write(*bytes);
            check(libc::madvise(page, PAGE_BYTES, libc::MADV_DONTDUMP) == 0)?;
            check(libc::mprotect(page, PAGE_BYTES, protection(access)) == 0)?;
            let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
            check(libc::mremap(page, PAGE_BYTES, PAGE_BYTES, flags, frame.as_ptr()) != libc::MAP_FAILED)
        }
    }

    fn allow(&self, frame: Frame, access: Access) -> io::Result<()> {
        // SAFETY: the frame stays mapped, and no reference to it exists.
        check(unsafe { libc::mprotect(frame.as_ptr().cast(), PAGE_BYTES, protection(access)) } == 0)
    }

    fn empty(&self, frame: Frame) -> io::Result<()> {
        self.watch(frame, 1)
    }
}

fn range(first: Frame, pages: usize) -> uffdio_range {
    uffdio_range { start: first.as_ptr().addr() as u64, len: (pages * PAGE_BYTES) as u64 }
}

fn protection(access: Access) -> c_int {
    if access == Access::Write { libc::PROT_READ | libc::PROT_WRITE } else { libc::PROT_READ }
}

fn check(has_succeeded: bool) -> io::Result<()> {
    if has_succeeded { Ok(()) } else { Err(io::Error::last_os_error()) }
}
