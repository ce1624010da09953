//! A guest that its nodes' folders hold, whether in [shares](crate::cluster::snapshot) or in [redo logs](crate::cluster::redo).

use std::net::SocketAddr;
use std::sync::Arc;

use spanvm_control::Replay;
use spanvm_control::folder::NodeFolder;
use spanvm_membership::{View, view_after_suspension};
use spanvm_units::{NodeId, ViewId};

/// Where a share is.
#[derive(Clone, Debug)]
pub(crate) enum Place {
    Folder(NodeFolder),
    Node(SocketAddr),
}

/// A snapshot that is whole, as far as can be told without reading it, and is not stale.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub held: Arc<View>,
    /// Each member's share, unless it is missing.
    pub shares: Vec<(NodeId, Place)>,
    /// What each is to replay, if the shares are redo logs.
    pub replays: Vec<Replay>,
    /// The newest view that is on record anywhere. A resume that came to nothing may have used later ones than `held`.
    pub last_view: ViewId,
    /// Whether a node that may have a share did not answer.
    pub has_silence: bool,
    /// Whether the guest was told to stop, and has not just lost its nodes.
    pub was_suspended: bool,
}

impl Snapshot {
    /// Whether the guest can go on without a member's share. A rebuild that was under way needs them all.
    pub fn can_spare(&self, node: NodeId) -> bool {
        self.held.inheritances.is_empty() && view_after_suspension(self.held.clone(), Some(node)).is_some()
    }
}
