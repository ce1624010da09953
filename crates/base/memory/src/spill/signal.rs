//! The handler that turns a touch of an absent frame into a call to its pager.
//!
//! The signal comes only at an access to a frame, and never within the allocator, a logger or a pager. So the handler
//! may take locks and allocate, as a function called at that point could.

use std::ptr;

use libc::{c_int, c_void, siginfo_t, ucontext_t};
use parking_lot::RwLock;

use super::pager::Pager;

/// In the error code of an x86-64 page fault.
const CAUSED_BY_WRITE: i64 = 1 << 1;

static PAGERS: RwLock<Vec<&'static Pager>> = RwLock::new(Vec::new());

pub(super) fn send_faults_to(pager: &'static Pager, signal: c_int) {
    PAGERS.write().push(pager);
    // SAFETY: a `sigaction` of zeros is valid, and the handler has the form that `SA_SIGINFO` calls for.
    let outcome = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (handle_fault as *const () as usize, libc::SA_SIGINFO);
        libc::sigaction(signal, &action, ptr::null_mut())
    };
    assert_eq!(outcome, 0, "signal {signal} can be caught");
}

extern "C" fn handle_fault(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes both structures, and `errno` is this thread's own.
    unsafe {
        let (errno, is_fault) = (*libc::__errno_location(), (*info).si_code > 0);
        let error_code = (*context.cast::<ucontext_t>()).uc_mcontext.gregs[libc::REG_ERR as usize];
        if !(is_fault && page_in((*info).si_addr().addr(), error_code & CAUSED_BY_WRITE != 0)) {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
        *libc::__errno_location() = errno;
    }
}

/// The list's lock is not held while a pager waits for its disk.
fn page_in(address: usize, writes: bool) -> bool {
    let pager = |number: usize| PAGERS.read().get(number).copied();
    (0..).map_while(pager).any(|pager| pager.page_in(address, writes))
}
