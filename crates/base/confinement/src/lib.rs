//! What a node gives up when it starts, so that a guest which breaks into it gains little.
//!
//! There are three independent layers: capabilities, `files` and system `calls`. Each binds the calling thread and all
//! that it later starts or executes, and none can be lifted. A layer that the host lacks is reported and left out.

mod calls;
mod files;

use std::io;
use std::path::Path;

use rustix::thread::{self, CapabilitySet, CapabilitySets};
use serde::{Deserialize, Serialize};

/// The files that a node needs, beside its own program and what the kernel says of the machine.
#[derive(Clone, Copy, Debug)]
pub struct Allowance<'a> {
    /// The one folder in which it may write.
    pub folder: &'a Path,
    /// The cluster's key.
    pub key_file: &'a Path,
}

/// How far a process is confined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confinement {
    /// A sentence for each layer that is missing.
    pub gaps: Vec<String>,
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

/// Confines a process, which must not have started a thread yet.
pub fn confine(allowance: Allowance) -> Confinement {
    // The filter comes last, because it refuses the calls that make the other layers.
    let layers = [
        drop_capabilities().map_err(Gap::from),
        files::restrict(allowance).map_err(Gap::from),
        calls::restrict().map_err(Gap::from),
    ];
    Confinement { gaps: layers.into_iter().filter_map(|layer| Some(layer.err()?.to_string())).collect() }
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
