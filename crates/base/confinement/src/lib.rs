//! What a node gives up when it starts, so that a guest which breaks into it gains little.
//!
//! There are three independent layers: capabilities, `files` and system `calls`. Each binds the calling thread and all
//! that it later starts or executes, and none can be lifted. A layer that the host lacks is reported and left out.

mod calls;
mod files;
mod loader;
mod next_life;

use std::io;
use std::ops::Range;
use std::os::fd::RawFd;
use std::path::Path;

use rustix::thread::{self, CapabilitySet, CapabilitySets};
use serde::{Deserialize, Serialize};

pub use crate::next_life::NextLife;

/// How far a process is confined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confinement {
    /// A sentence for each layer that is missing.
    pub gaps: Vec<String>,
    loaders_descriptors: Range<RawFd>,
}

impl Confinement {
    /// That of a process which is not confined, for this reason.
    pub fn none(reason: String) -> Self {
        Self { gaps: vec![reason], loaders_descriptors: 0..0 }
    }

    /// A process that has executed itself anew must call this before it opens a file.
    pub fn renew(&self) -> io::Result<()> {
        loader::occupy(self.loaders_descriptors.clone())
    }
}

#[derive(Debug, thiserror::Error)]
enum Gap {
    #[error("this node keeps its capabilities, since it cannot drop them: {0}")]
    Capabilities(#[from] io::Error),
    #[error("this node can reach every file of its user, since {0}")]
    Files(#[from] files::Error),
    #[error("this node can make every system call, since {0}")]
    Calls(#[from] calls::Error),
}

/// Confines a process, which must not have started a thread yet. It keeps `folder`, its own program, and what the kernel says
/// of the machine. What it has open now may stay open until it executes or exits.
pub fn confine(folder: &Path) -> Confinement {
    let loaders_descriptors = loader::descriptors();
    // The filter comes last, because it refuses the calls that make the other layers.
    let layers = [
        drop_capabilities().map_err(Gap::from),
        files::restrict(folder).map_err(Gap::from),
        calls::restrict(loaders_descriptors.clone()).map_err(Gap::from),
    ];
    let gaps = layers.into_iter().filter_map(|layer| Some(layer.err()?.to_string())).collect();
    Confinement { gaps, loaders_descriptors }
}

/// Root keeps what it needs to reach a folder under another user's, and to exceed the host's quotas as it did.
fn drop_capabilities() -> io::Result<()> {
    // Without this, root would have them all again after executing a program.
    thread::set_no_new_privs(true)?;
    let kept =
        thread::capabilities(None)?.effective & (CapabilitySet::DAC_OVERRIDE | CapabilitySet::SYS_RESOURCE);
    let sets = CapabilitySets { effective: kept, permitted: kept, inheritable: CapabilitySet::empty() };
    Ok(thread::set_capabilities(None, sets)?)
}
