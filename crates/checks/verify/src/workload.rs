//! What the guest does while things fail. Every workload seals its lines, and runs until it reads a `q`.

use std::path::Path;
use std::process::Command;

/// The size of the `--disk`: a sector for each record that the Linux witness has room for.
pub const DISK_BYTES: u64 = 8 << 20;
/// How many blocks of 4 KiB the toy's `disk` program writes.
pub const TOY_DISK_BLOCKS: u64 = 16;
const GUEST_PORT: u16 = 7000;

/// Runs its arguments while eight threads count k-mers, again and again, all over a table of 64 MiB.
fn beside_counter(distinct_mib: u32, repeats: u32) -> String {
    format!(
        r"
head -c {distinct_mib}M /dev/urandom | tr '\000-\377' '[A*64][C*64][G*64][T*64]' | fold -w 100 >part
for _ in {{1..{repeats}}}; do cat part; done >reads
while ./kmers reads 8 census; do :; done &>/dev/null &
$@
"
    )
}

/// A guest and its program.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Workload {
    /// The toy guest, with these keys.
    Toy(&'static str),
    /// The toy guest's `disk` program.
    ToyDisk,
    /// `guest/witness` under Linux, and a client that stores records in it.
    Linux,
    /// The same, beside `guest/kmers`, which keeps every vCPU missing.
    ThrashingLinux,
    /// The same, with five times the distinct k-mers, so that the table packs worse as it fills.
    OverflowingLinux,
}

impl Workload {
    /// Whether the guest has a `--disk`.
    pub fn has_disk(self) -> bool {
        !matches!(self, Self::Toy(_))
    }

    /// Whether the guest is Linux, with the witness.
    pub fn is_linux(self) -> bool {
        matches!(self, Self::Linux | Self::ThrashingLinux | Self::OverflowingLinux)
    }

    /// Completes a `spanvm run` command. `guests` is `build/guest`.
    pub fn add_arguments(self, run: &mut Command, guests: &Path, seed: u64, host_port: u16) {
        let toy_keys = match self {
            Self::Toy(keys) => keys.to_owned(),
            Self::ToyDisk => format!("test=disk rounds=1 blocks={TOY_DISK_BLOCKS} announce=1"),
            Self::Linux | Self::ThrashingLinux | Self::OverflowingLinux => {
                run.arg("--image").arg(guests.join("linux")).arg("--in").arg(guests.join("witness"));
                run.args(["--forward", &format!("{host_port}:{GUEST_PORT}")]);
                let counter =
                    if self == Self::OverflowingLinux { beside_counter(5, 3) } else { beside_counter(1, 12) };
                match self {
                    Self::Linux => run.arg("--"),
                    _ => {
                        run.arg("--in").arg(guests.join("kmers")).args(["--", "bash", "-c", &counter, "job"])
                    }
                };
                run.args(["./witness", "/dev/vdb", &GUEST_PORT.to_string()]);
                return;
            }
        };
        run.arg("--kernel").arg(guests.join("toy.elf"));
        run.args(["--append", &format!("{toy_keys} witness=1 seed={seed}")]);
    }
}
