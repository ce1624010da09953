//! A right answer is not enough: the guest's kernel must have had nothing to complain of.
//!
//! A log that does not show the boot is refused too, since it would hide anything.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

const BANNER: &str = "Linux version";

/// What Linux prints for an oops, a failed assertion, a lockup, a hung task or an RCU stall.
const COMPLAINTS: &[&str] = &[
    "Oops",
    "Unable to handle kernel",
    "Kernel panic",
    "BUG:",
    "kernel BUG",
    "Kernel BUG",
    "WARNING:",
    "Call Trace:",
    "soft lockup",
    "hard LOCKUP",
    "blocked for more than",
    "detected stall",
    "detected expedited stall",
    "kthread starved",
];

/// Checks what a guest printed on its console.
pub fn check(log: &str) -> Result<()> {
    ensure!(log.contains(BANNER), "the kernel's log does not show the boot");
    match log.lines().find(|line| COMPLAINTS.iter().any(|complaint| line.contains(complaint))) {
        Some(line) => bail!("the kernel COMPLAINED: {}", line.trim()),
        None => Ok(()),
    }
}

/// The same, for a log on disk.
pub fn check_file(path: &Path) -> Result<()> {
    let log = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    check(&String::from_utf8_lossy(&log)).with_context(|| format!("in {}", path.display()))
}
