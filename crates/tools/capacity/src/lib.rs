//! Whether a machine has the memory, files, threads and disk that nodes need.
//!
//! A node that runs out of one of these under a guest dies, and when nodes share a machine they all do. So it is
//! checked before the guest starts. For nodes that share a machine, memory that the guest may never touch is not
//! counted: a guest can be larger than that machine. A limit that cannot be read is taken to be no limit.

mod folder;
mod limits;
mod needs;
mod overhead;

use std::fmt;

pub use folder::FolderNeeds;
pub use limits::{Limit, Limits, allow_many_files, cores, free_disk_bytes, memory_bytes};
pub use needs::{Needs, Resource, Shortage, TooSmall};
pub use overhead::{Overhead, budget_within, lane_bytes, log_backlog_bytes};

/// A number of bytes, shown in the unit that a person would choose.
#[derive(Clone, Copy, Debug)]
pub struct Bytes(pub u64);

impl fmt::Display for Bytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mib = self.0 as f64 / f64::from(1 << 20);
        let (amount, unit) = if mib >= 1024.0 { (mib / 1024.0, "GiB") } else { (mib, "MiB") };
        write!(f, "{} {unit}", (amount * 10.0).round() / 10.0)
    }
}
