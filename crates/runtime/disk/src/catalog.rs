//! Which disks a guest has, and which run of the guest they belong to.

use std::num::ParseIntError;
use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use spanvm_units::Replica;

/// One life of a guest, from boot to its end. It tells this guest's copies from any others in a folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RunId(pub u64);

impl RunId {
    /// An id for a guest that is about to boot.
    pub fn random() -> Self {
        Self(rand::random())
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for RunId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// One of the guest's disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpec {
    /// The name that the guest knows it by, such as `root` or `data`.
    pub serial: String,
    /// Its size.
    pub bytes: u64,
}

/// The disks of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The run.
    pub run: RunId,
    /// The disks, in the board's order.
    pub disks: Vec<DiskSpec>,
    /// The client's note of where the run began, which it wants back for recovery. No node reads it.
    #[serde(default)]
    pub origin: String,
    /// The room that a copy takes once the job has written what it declared. Spill files leave it free.
    #[serde(default)]
    pub promised_bytes: u64,
}

/// The room of one copy of the disks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CopySize {
    /// What it takes now.
    pub used_bytes: u64,
    /// What it [may grow to](Catalog::promised_bytes).
    pub promised_bytes: u64,
}

impl CopySize {
    /// How much of its folder's free room a replica has yet to take. One that is being filled is taken to have nothing.
    pub(crate) fn owed_to(self, replica: &Replica) -> u64 {
        self.promised_bytes.max(self.used_bytes) - if replica.seeded { self.used_bytes } else { 0 }
    }
}

impl Catalog {
    /// The position of the disk with a serial.
    pub fn position(&self, serial: &str) -> Option<usize> {
        self.disks.iter().position(|disk| disk.serial == serial)
    }

    /// Refuses a range that is not wholly inside one of the disks.
    pub fn check_range(&self, disk: usize, offset: u64, bytes: u64) -> io::Result<()> {
        match (self.disks.get(disk), offset.checked_add(bytes)) {
            (Some(spec), Some(end)) if end <= spec.bytes => Ok(()),
            _ => Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                format!("disk {disk} has no {bytes} bytes at offset {offset}"),
            )),
        }
    }
}
