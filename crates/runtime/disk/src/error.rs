//! What can go wrong on the way into and out of the replicas.

use std::io;
use std::path::{Path, PathBuf};

use spanvm_units::{NodeId, ViewId};

/// Why an import, an export, a recovery or a message was refused. Each reads as one complete line.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The host refused a file operation.
    #[error("cannot {action} {}: {reason}", path.display())]
    File {
        /// What was tried.
        action: &'static str,
        /// The file or folder.
        path: PathBuf,
        /// The host's answer.
        reason: io::Error,
    },
    /// A copy's files could not be read. The reason names the file.
    #[error("cannot read a copy of the disk: {0}")]
    Copy(io::Error),
    /// A copy took changes while it was read, so what was read is of no one moment.
    #[error("the guest wrote to its disks while they were being copied; stop or suspend it, and try again")]
    StillWritten,
    /// A node did not hand over its copy.
    #[error("{0}")]
    Remote(String),
    /// Some blocks are damaged in every copy that could be read.
    #[error(
        "{blocks} blocks of the disk are damaged, and no other replica that can be read has them; bring another \
         replica back, or take them as they are with --unchecked"
    )]
    Damaged {
        /// How many.
        blocks: usize,
    },
    /// A copy's checksums are not those that its last writer left, so it cannot be written again.
    #[error("the host's disk has lost a write to its copy of the disks")]
    LostWrite,
    /// Nothing rules out that the guest has gone on without the copies that were found.
    #[error(
        "the copy that was found is not proven to be the newest: {0}; bring more of the run's nodes or folders back"
    )]
    Unproven(String),
    /// A peer sent bytes that are not a message.
    #[error("a peer sent a malformed disk message")]
    Malformed,
    /// No folder has a complete copy of the disk.
    #[error("found no complete copy of the disk \"{0}\"; name the folder of every node of the run")]
    NoCopy(String),
    /// The folders hold the disk for more than one run, and none was named.
    #[error("the folders hold the disk from several runs ({0}); choose one with --run")]
    SeveralRuns(String),
    /// The only complete copies had been left behind by the guest.
    #[error(
        "the copy of node {stale} may lack confirmed writes: in view {view} the disk was kept by node {nodes}; \
         add the folder of one of those as it is now, and not an older copy of it"
    )]
    OnlyStale {
        /// Who kept the best of the copies that were found.
        stale: NodeId,
        /// The last view that any folder knows of.
        view: ViewId,
        /// The seeded replicas of that view.
        nodes: String,
    },
}

impl Error {
    /// For `map_err`: says which action on which path an error came from.
    pub(crate) fn on(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |reason| Self::File { action, path: path.to_owned(), reason }
    }
}
