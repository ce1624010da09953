//! What goes into the ledger, and what comes out of it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_units::{DiskNews, Epoch, Member, NodeId, View, ViewId};

use super::{Ledger, StopReason};
use crate::event::{Departure, Staged};
use crate::suspension::SuspensionStep;

/// A request to change the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Every member has staged an epoch. `staged` is what all of them said.
    Commit { view: ViewId, epoch: Epoch, staged: Staged },
    /// A roll call found one or two members silent to all, and the disks of some others in doubt.
    Evict { view: ViewId, nodes: Vec<NodeId>, doubtful_disks: Vec<NodeId> },
    /// A silent member is known to be gone.
    Gone(NodeId),
    /// A member has refused a message, and takes no further part in the view.
    Refusal { view: ViewId, node: NodeId, account: String },
    /// A node asks to join. It starts to follow the log.
    Apply(Member),
    /// An applicant has caught up, and has been answered by every member.
    Admit(NodeId),
    /// An applicant has fallen silent.
    Withdraw(NodeId),
    /// The operator wants a member taken out.
    Drain(NodeId),
    /// A member that cannot be drained wants to stop all the same.
    Excuse(NodeId, StopReason),
    /// A node's spill file could grow to so many pages.
    SpillRoom(NodeId, u32),
    /// A step towards a snapshot.
    Suspension(ViewId, SuspensionStep),
    /// Something has happened to a member's disk.
    Disk { view: ViewId, node: NodeId, news: DiskNews },
    /// A member holds the room that the view counts on, or cannot get it.
    Claim { view: ViewId, node: NodeId, is_met: bool },
    /// A member has lost some of the parity on its disk.
    SecondParityLost { view: ViewId, node: NodeId },
    /// One member of a pair has taken the other's vote, on a warrant.
    Abandon(NodeId),
    /// A member's disk takes no more of that parity, which is still whole.
    SecondParityStuck { view: ViewId, node: NodeId },
    /// The operator wants the guest to have so many pages of RAM.
    Grow(u32),
}

/// What a command did.
#[derive(Debug)]
pub(crate) enum Change {
    Committed(Epoch),
    Repaired,
    Entered(Arc<View>),
    Applied(Member),
    Departed(NodeId, Departure),
    DrainAnswered(NodeId),
    Excused,
    GoneNoted,
    EvictionVoid,
    RoomNoted,
    ClaimsMet,
    ClaimFailed,
    ParityGivenUp,
    SuspensionAdvanced,
    DiskNoted,
    /// This node has been sent the whole ledger.
    Restored(Box<Ledger>),
}
