//! The cores that this process may use, counted as `spanvm run --pin-cores` counts them.

use std::io;
use std::ops::Range;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Keeps this thread, and the processes that it starts, to some of those cores. An empty range changes nothing.
pub(crate) fn pin_thread(indices: Range<usize>) -> io::Result<()> {
    if indices.is_empty() {
        return Ok(());
    }
    let (usable, mut chosen) = (sched_getaffinity(None)?, CpuSet::new());
    let usable = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| usable.is_set(core)));
    let cores = usable.get(indices).ok_or_else(|| io::Error::other("there are too few cores"))?;
    cores.iter().for_each(|&core| chosen.set(core));
    Ok(sched_setaffinity(None, &chosen)?)
}
