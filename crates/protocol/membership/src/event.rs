//! What membership and the rest of a node tell each other.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, Member, NodeId, View};

/// What a member says of an epoch that it has staged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Staged {
    /// Its part of the view's seeding and rebuilding of memory is done.
    pub whole: bool,
    /// It was told to quiesce, and has done no work since this epoch's cut.
    pub quiesced: bool,
}

/// Something that the node must act on. Every member sees commits and views in the same order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The next epoch of the current view is committed, for good.
    Committed(Epoch),
    /// Follows the first whole commit of a view whose stripes cover every slab: its degraded stripes are no longer needed.
    Repaired,
    /// Undo to the last commit, and go on in this view. It ends a `Quiesce`, but not a `Freeze`.
    /// The founders get none for the first view.
    Enter(Arc<View>),
    /// The current view's [claimants](View::claimants) have their room: seed its new stripes.
    Seed,
    /// One of them has not: the new stripes are given up, and the view is whole without them.
    DropUnseeded,
    /// A replica or some parity has come or gone within the view, so the [`Gate`] may have moved.
    ProtectionChanged,
    /// A planned view is coming: stop the guest's work, and stage an epoch as `quiesced`.
    Quiesce,
    /// Follows that if the devices are beside a bad disk. The guest's writes wait for the view, so nothing should put it off.
    Hurry,
    /// Stop the vCPUs.
    Freeze(FreezeReason),
    /// Run again. It ends a `Freeze`, and cancels a `Quiesce`.
    Thaw,
    /// This node is no longer a member, and never will be again under this identity. No event follows.
    Dropped(Departure),
    /// Open lanes to a node. The founders get none for each other.
    Connect(Member),
    /// Close the lanes to a node, for good.
    Disconnect(NodeId),
    /// Put a full-size packet ahead of the next message to a node, so that a path which loses those falls silent.
    Probe(NodeId),
}

/// Whether committed output may leave. It may while its state would survive one more loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gate {
    /// It may.
    Open,
    /// Not before the view's first commit.
    AwaitsCommit,
    /// Not before the view's repair has ended.
    AwaitsRepair,
    /// Not before a second replica has been filled.
    AwaitsReplica,
    /// Not before a node joins, or the folders get room for parity.
    AwaitsRoom,
    /// Not before a second disk is good. Memory is protected, so changes go to the disks, which confirm none without two copies.
    AwaitsDisk,
}

/// Why a node has stopped its vCPUs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FreezeReason {
    /// These members are silent, to this node or to one that it hears.
    Silent(Vec<NodeId>),
    /// No member has answered this node lately, so it may have been dropped.
    LeaseLost,
    /// A member has refused a message, as told here, and going back to a commit is no remedy.
    Refusal(String),
}

/// Why a node is no longer a member, or did not become one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Departure {
    /// It fell silent, and the others went on without it. It may join again as a new member.
    Evicted,
    /// The operator took it out. It should stay out.
    Drained,
    /// It asked to join a guest that runs without protection, whose members cannot change.
    Refused,
}

impl fmt::Display for FreezeReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Silent(nodes) => {
                let names: Vec<String> = nodes.iter().map(NodeId::to_string).collect();
                let (subject, verb) = if nodes.len() == 1 { ("node", "is") } else { ("nodes", "are") };
                write!(f, "{subject} {} {verb} silent to some or all of the others", names.join(", "))
            }
            Self::Refusal(account) => f.write_str(account),
            Self::LeaseLost => f.write_str("no other node has answered this one lately"),
        }
    }
}

impl fmt::Display for Departure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Evicted => "it fell silent, and the others went on without it",
            Self::Drained => "it was drained",
            Self::Refused => "a guest without protection takes no new nodes",
        })
    }
}
