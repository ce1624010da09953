//! How much memory and disk the guest has left, by its own word.

use std::fmt;

use crate::words::bytes;

/// Prints what [`Room::parse`] reads. It leaves shares alone, since they wait for the client.
pub const ROOM_SCRIPT: &str =
    "/usr/bin/df -B1 -t ext2 -t ext3 -t ext4 --output=source,size,avail; exec /usr/bin/cat /proc/meminfo";

/// One thing that a job can run out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// `memory`, `root` or `data`. The last two are the disks' serials.
    pub name: &'static str,
    /// Its size.
    pub total_bytes: u64,
    /// What a program could still have.
    pub free_bytes: u64,
}

impl Room {
    /// The guest may print anything, so only numbers are taken from it.
    pub fn parse(output: &str) -> Vec<Self> {
        let number = |label: &str, column: usize| {
            let mut lines = output.lines().map(str::split_whitespace);
            lines.find(|words| words.clone().next() == Some(label))?.nth(column)?.parse::<u64>().ok()
        };
        let kib = |label| number(label, 1)?.checked_mul(1024);
        let disk = |name, device| (name, number(device, 1), number(device, 2));
        [
            ("memory", kib("MemTotal:"), kib("MemAvailable:")),
            disk("root", "/dev/vda"),
            disk("data", "/dev/vdb"),
        ]
        .into_iter()
        .filter_map(|(name, total, free)| Some(Self { name, total_bytes: total?, free_bytes: free? }))
        .collect()
    }
}

impl fmt::Display for Room {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [free, total] = [self.free_bytes, self.total_bytes].map(|count| bytes(count as f64));
        let disk = if self.name == "memory" { "" } else { " disk" };
        write!(out, "{}{disk} {free} of {total}", self.name)
    }
}
