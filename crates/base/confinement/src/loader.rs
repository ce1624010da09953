//! The descriptors from which a file may be mapped as code.
//!
//! A node executes itself anew under its own filter, so the loader must be able to map libraries. Landlock does not govern
//! mappings, and a filter sees only a descriptor's number. So the lowest numbers are the loader's alone. They are all taken
//! before a node opens a file of its own, the filter lets none be closed or replaced, and only `exec` frees them.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, IntoRawFd, RawFd};

use rustix::event::{EventfdFlags, eventfd};

/// The first after the standard streams.
const FIRST: RawFd = 3;
/// For the loader's own files, and for libraries that an upgrade of the host adds.
const SPARE: RawFd = 6;

/// The loader cannot close a descriptor either, so it needs one for each library.
pub(crate) fn descriptors() -> Range<RawFd> {
    FIRST..FIRST + crate::files::libraries().len() as RawFd + SPARE
}

/// Takes those that are free, and has `exec` free them all.
#[allow(unsafe_code, reason = "the descriptors have other owners")]
pub(crate) fn occupy(descriptors: Range<RawFd>) -> io::Result<()> {
    loop {
        let filler = eventfd(0, EventfdFlags::CLOEXEC)?;
        if filler.as_raw_fd() >= descriptors.end {
            break;
        }
        let _ = filler.into_raw_fd();
    }
    for descriptor in descriptors {
        // SAFETY: the call takes no pointer, and changes nothing before `exec`.
        unsafe { libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) };
    }
    Ok(())
}
