//! What a board is built from.

use serde::{Deserialize, Serialize};

use crate::RamSizes;

/// The shape of the machine. The same value must go to [`Board::new`](crate::Board::new) and to
/// [`boot::prepare`](crate::boot::prepare), which checks it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    /// How many vCPUs the guest has.
    pub vcpus: usize,
    /// How many of them Linux leaves off at first.
    pub spare_vcpus: usize,
    /// How much RAM the guest boots with, in whole pages.
    pub ram_bytes: u64,
    /// How much more it may be given while it runs.
    pub spare_ram_bytes: u64,
    /// The disks, at most [`MAX_DISKS`](crate::layout::MAX_DISKS). Linux calls the first `/dev/vda`.
    pub disks: Vec<DiskConfig>,
    /// Whether there is a virtio-fs device, through which the client shows some of its files.
    pub has_host_files: bool,
    /// The time of day at guest time zero, in nanoseconds since 1970.
    pub wall_clock_at_boot_ns: u64,
    /// Secret random bytes for the device tree, so that Linux need not wait for entropy.
    /// Linux trusts them, so all zeros mean that there is no seed.
    pub rng_seed: [u8; 32],
}

impl Config {
    /// How much RAM the guest has at first, and at most.
    pub fn ram_sizes(&self) -> RamSizes {
        RamSizes {
            boot_bytes: self.ram_bytes,
            most_bytes: self.ram_bytes.saturating_add(self.spare_ram_bytes),
        }
    }
}

/// One disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskConfig {
    /// The name by which the guest tells disks apart. It sees the first 20 bytes.
    pub serial: String,
    /// The disk's size. The guest sees its whole 512-byte sectors.
    pub bytes: u64,
    /// Whether a failure of the host's disk halts the guest, in place of giving it an I/O error.
    ///
    /// Linux drops a page that it could not write back, tells no program that does not ask, and later reads the
    /// old content. So a job that is given such an error can go on to a wrong answer and succeed.
    pub halts_on_error: bool,
}
