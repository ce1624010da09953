//! The settings that must be the same on all of a guest's nodes.
//!
//! A node's environment only proposes them. A guest starts or resumes with those of its first node, and a node that joins
//! takes those of a member.

use std::env;

use serde::{Deserialize, Serialize};
use spanvm_disk::redo::Durable;
use spanvm_policy::{LineUse, Switches};

/// What all of a guest's nodes go by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestSettings {
    /// Which heuristics are on.
    pub switches: Switches,
    /// Whether markers are counted as in a large cluster, whatever the size of this one.
    pub takes_census: bool,
    /// Whether the nodes keep redo logs. No environment asks for that, and a guest keeps it for life.
    pub durable: Durable,
}

impl GuestSettings {
    /// Those that this process's environment asks for.
    pub fn from_environment() -> Result<Self, String> {
        let mut switches = Switches::from_environment().map_err(|error| error.to_string())?;
        switches.lines = LineUse::from_environment()?;
        switches.lending = env::var("SPANVM_LENDING").unwrap_or_default().parse()?;
        switches.widens_tlbs = env::var_os("SPANVM_WIDE_TLBS").is_some();
        Ok(Self { switches, takes_census: env::var_os("SPANVM_CENSUS").is_some(), durable: Durable::Never })
    }
}
