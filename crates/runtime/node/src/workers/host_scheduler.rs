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
    let mut counts = text.split_whitespace().map_while(|count| count.parse().ok());
    let mut time = || counts.next().map(Duration::from_nanos);
    Some(CoreTime { running: time()?, waiting: time()?, turns: counts.next()? })
}

#[cfg(test)]
mod tests {
    use std::thread;

    use rustix::process::{getpriority_process, nice};

    use super::*;

    /// None if it cannot be asked for, as before Linux 6.12 or under another policy, or if the kernel does not show it.
    fn own_slice() -> Option<Duration> {
        let release = fs::read_to_string("/proc/sys/kernel/osrelease").ok()?;
        let version: Vec<u32> = release.split(['.', '-']).map_while(|part| part.parse().ok()).collect();
        let text = fs::read_to_string("/proc/thread-self/sched").ok()?;
        let field = |name| text.lines().find(|line| line.starts_with(name))?.rsplit(' ').next()?.parse().ok();
        let can_ask = version >= vec![6, 12] && field("policy") == Some(SCHED_OTHER as u64);
        field("se.slice").filter(|_| can_ask).map(Duration::from_nanos)
    }

    #[test]
    fn later_threads_have_short_slices_and_the_priority_that_the_node_was_given() {
        let node = thread::spawn(|| {
            let priority = nice(1).unwrap();
            ask_for_short_slices();
            let worker = thread::spawn(|| (own_slice(), getpriority_process(None).unwrap()));
            let (slice, workers_priority) = worker.join().unwrap();
            assert_eq!((slice.unwrap_or(TIME_SLICE), workers_priority), (TIME_SLICE, priority));
        });
        node.join().unwrap();
    }
}
