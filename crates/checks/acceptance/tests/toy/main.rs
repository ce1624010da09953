//! The toy guest's programs, on QEMU and on spanvm. Both run the same `toy.elf`.

mod qemu;
mod spanvm;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use spanvm_acceptance::{Finished, Sandbox};

/// Far beyond what any run needs. It is there to turn a hang into a failure.
const LIMIT: Duration = Duration::from_secs(600);

/// The programs that need no device.
const PROGRAMS: [&str; 10] =
    ["hello", "user", "preempt", "timer", "clock", "counter", "memory", "code", "interrupts", "shootdown"];

/// The programs of the benchmarks that need no IMSIC.
const BENCHMARKS: [&str; 9] = [
    "contend method=atomic",
    "contend method=tas sharing=node",
    "contend method=ticket",
    "contend method=tas-called",
    "contend method=ticket-called",
    "chase",
    "alone",
    "unmap method=sbi loaders=2",
    "unmap method=interrupt loaders=2",
];

/// Checks that the program's verdict was `ok`, and returns the figures that came with it.
#[track_caller]
fn passed<'a>(finished: &'a Finished, program: &str) -> BTreeMap<&'a str, u64> {
    let name = program.split(' ').next().unwrap();
    assert!(finished.last_line().starts_with(&format!("ok {name} ")), "{finished}");
    assert_eq!(finished.code, Some(0), "{finished}");
    figures(finished.last_line())
}

fn figures(line: &str) -> BTreeMap<&str, u64> {
    let pairs = line.split(' ').filter_map(|word| word.split_once('='));
    pairs.filter_map(|(key, value)| Some((key, value.parse().ok()?))).collect()
}

/// The figures of one litmus test, such as `SB plain`.
#[track_caller]
fn litmus_figures<'a>(finished: &'a Finished, test: &str) -> BTreeMap<&'a str, u64> {
    let line = finished.stdout.lines().find(|line| line.starts_with(&format!("litmus {test} ")));
    figures(line.unwrap_or_else(|| panic!("{test} did not run: {finished}")))
}

fn blank_disk(sandbox: &Sandbox) -> PathBuf {
    let path = sandbox.path("data.img");
    File::create(&path).unwrap().set_len(8 << 20).unwrap();
    path
}

/// Checks from outside that the `disk` program's 64 blocks are in the file, at their last version.
#[track_caller]
fn assert_blocks_saved(disk: &Path, version: u64) {
    for (number, block) in (0u64..64).zip(fs::read(disk).unwrap().chunks(4096)) {
        assert_eq!(block[..16], [number.to_le_bytes(), version.to_le_bytes()].concat(), "block {number}");
    }
}
