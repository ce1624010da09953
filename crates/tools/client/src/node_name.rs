//! How the user names a node on the command line.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use spanvm_units::{Member, NodeId};

/// A node as the user names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeName {
    /// By its id.
    Id(NodeId),
    /// By where it listens.
    Address(SocketAddr),
}

impl NodeName {
    pub(crate) fn names(self, member: &Member) -> bool {
        self == Self::Id(member.id) || self == Self::Address(member.address)
    }
}

impl FromStr for NodeName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let by_id = text.parse().map(|id| Self::Id(NodeId(id)));
        by_id
            .or(text.parse().map(Self::Address))
            .map_err(|_| "give a node's id or address, as `spanvm status` shows")
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(id) => write!(f, "node {id}"),
            Self::Address(address) => write!(f, "the node at {address}"),
        }
    }
}
