//! The entries of the replicated log.

use raft::eraftpb::{ConfChange, ConfChangeType, Entry};
use serde::{Deserialize, Serialize};
use spanvm_units::NodeId;

use crate::ledger::Command;

/// What an entry says. It is kept in the entry's context, which the library never reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Record {
    /// A command, and the index up to which every node had the log when it was proposed.
    Command(Command, u64),
    /// A node's new part in the log.
    Role(NodeId, Role),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Voter,
    Learner,
    Out,
}

impl Record {
    pub fn of(entry: &Entry) -> Option<Self> {
        let decode = || postcard::from_bytes(&entry.context).expect("this node encoded the record");
        (!entry.context.is_empty()).then(decode)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a record can be encoded")
    }
}

impl Role {
    pub fn given_to(self, node: NodeId) -> ConfChange {
        let change_type = match self {
            Self::Voter => ConfChangeType::AddNode,
            Self::Learner => ConfChangeType::AddLearnerNode,
            Self::Out => ConfChangeType::RemoveNode,
        };
        ConfChange { change_type, node_id: node.0.into(), ..ConfChange::default() }
    }
}
