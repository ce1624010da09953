//! Whether contigs from spanvm are right: they must be as close to a QEMU run's as QEMU's runs are to each other.
//!
//! A few QEMU runs can agree by chance, and so understate how much right answers differ. QEMU is then sampled
//! further, untimed. A run on spanvm is never repeated.

use std::fmt::Display;

use anyhow::{Result, ensure};

use crate::kmers::KmerSet;

/// How many QEMU runs may be taken to see how much right answers differ.
pub const MAX_QEMU_SAMPLES: usize = 12;

/// How one run's contigs compare with QEMU's, in 31-mers.
#[derive(Clone, Copy, Debug)]
pub struct Agreement {
    /// How far they are from the nearest QEMU run's.
    pub difference: usize,
    /// How far apart QEMU's runs are, at most.
    pub allowed: usize,
    /// How many of those there are.
    pub samples: usize,
}

impl Agreement {
    /// `qemu` must have at least one run.
    pub fn of(contigs: &KmerSet, qemu: &[KmerSet]) -> Self {
        let differences = |contigs| qemu.iter().map(move |theirs| theirs.difference(contigs));
        Self {
            difference: differences(contigs).min().expect("QEMU has run"),
            allowed: qemu.iter().flat_map(differences).max().unwrap_or(0),
            samples: qemu.len(),
        }
    }

    /// Whether the contigs are farther off than the samples so far allow.
    pub fn is_in_doubt(&self) -> bool {
        self.difference > self.allowed
    }

    /// Whether the contigs of `run` are right. If not, QEMU needs one more sample, or else they are wrong.
    pub fn is_reached(&self, run: impl Display) -> Result<bool> {
        let Self { difference, allowed, samples } = *self;
        if self.is_in_doubt() {
            let finding =
                format!("{run} is {difference} 31-mers from QEMU, whose {samples} runs differ by {allowed}");
            ensure!(samples < MAX_QEMU_SAMPLES, "WRONG contigs: {finding}");
            eprintln!("{finding}");
        }
        Ok(!self.is_in_doubt())
    }
}
