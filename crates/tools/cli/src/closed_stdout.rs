//! A stdout that is closed must refuse output, as it would a local command's.
//!
//! Rust's runtime puts a writable `/dev/null` there, which takes all of it. So this comes first, with one that can only be read.

use std::fs::File;
use std::os::fd::AsRawFd;

#[allow(unsafe_code)]
#[used]
// SAFETY: the loader calls each function in this section once before `main`, and this one needs nothing of the runtime.
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = fill_closed_streams;

extern "C" fn fill_closed_streams() {
    while let Some(null) = File::open("/dev/null").ok().filter(|null| null.as_raw_fd() <= 1) {
        std::mem::forget(null);
    }
}
