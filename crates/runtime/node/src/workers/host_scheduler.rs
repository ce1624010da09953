//! What a node asks of the host's scheduler, and learns from it. If the host refuses, the node goes without.

use std::fs;
use std::time::Duration;

use nix::libc::{SCHED_OTHER, SYS_sched_getattr, SYS_sched_setattr, sched_attr, syscall};
use spanvm_policy::workers::CoreTime;

/// The default is about three times this.
const TIME_SLICE: Duration = Duration::from_millis(1);

/// Since Linux 6.12, a thread that wakes may take the core of one whose time slice is longer: see sched_setattr(2). Its
/// share of the time stays as it was. Threads that this one starts inherit the length.
#[allow(unsafe_code, reason = "no library has these calls")]
pub(crate) fn ask_for_short_slices() {
    // SAFETY: the attributes are plain numbers, and the kernel uses only so many bytes of them, during each call.
    unsafe {
        let mut attributes: sched_attr = std::mem::zeroed();
        let is_known = syscall(SYS_sched_getattr, 0, &raw mut attributes, size_of::<sched_attr>(), 0) == 0;
        if is_known && attributes.sched_policy == SCHED_OTHER as u32 {
            attributes.sched_runtime = TIME_SLICE.as_nanos() as u64;
            syscall(SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// This thread's times, if the kernel keeps them.
pub(super) fn core_time() -> Option<CoreTime> {
    let text = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut times = text.split(' ').map_while(|nanos| nanos.parse().ok()).map(Duration::from_nanos);
    Some(CoreTime { running: times.next()?, waiting: times.next()? })
}
