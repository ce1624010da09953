//! Whether the guest's work is one program's threads or separate processes. Only threads fight for a table.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// An address space.
pub type Space = u32;

/// What one vCPU did in an epoch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// The one in which it spent most of the time.
    pub space: Space,
    /// As in a [`Tally`](crate::Tally).
    pub active: u32,
}

/// What kept the vCPUs busy in an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Load {
    /// Some program ran on several at once, or nothing is known.
    #[default]
    Threads,
    /// None did, and two at most had work.
    Light,
    /// None did, and more had.
    Processes,
}

impl Load {
    /// That of an epoch of so many ticks. A process that changes its vCPU has no more time than one.
    pub fn of(activities: &[Activity], elapsed: u64) -> Self {
        let mut programs = BTreeMap::<Space, u64>::new();
        activities.iter().for_each(|it| *programs.entry(it.space).or_default() += u64::from(it.active));
        match programs.values().max() {
            Some(&most) if most - most / 3 > elapsed => Self::Threads,
            Some(_) if programs.values().sum::<u64>() / 2 > elapsed => Self::Processes,
            Some(_) => Self::Light,
            None => Self::Threads,
        }
    }
}
