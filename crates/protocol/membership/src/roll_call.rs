//! The roll call that comes before an eviction.
//!
//! Heartbeats can be old, and most links of a large cluster carry few. So a leader that suspects a member
//! calls the roll, and whoever learns of the call answers it to everyone. A member confirms while it has an
//! answer from all but the suspect, and nothing from the suspect. The leader evicts when all confirm.
//!
//! Silence cannot tell two deaths from a partition. So a call names two suspects only once both are known to be gone.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, ViewId};

/// A call takes three hops, each of which may be a second late.
const CALL_LIFE: Duration = Duration::from_secs(4);

/// One roll call. A later one compares greater, and replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Call {
    pub term: u64,
    pub round: u32,
    pub caller: NodeId,
    pub view: ViewId,
    pub suspects: Suspects,
}

/// One member, or two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Suspects {
    One([NodeId; 1]),
    Two([NodeId; 2]),
}

impl Suspects {
    pub fn nodes(&self) -> &[NodeId] {
        match self {
            Self::One(nodes) => nodes,
            Self::Two(nodes) => nodes,
        }
    }
}

/// One node's part in the latest roll call. Times are awake times.
#[derive(Default)]
pub(crate) struct RollCall {
    call: Option<Call>,
    pub joined_at: Duration,
    /// Whether this node confirms.
    pub confirms: bool,
    /// Who has answered, and whether they confirm.
    answers: BTreeMap<NodeId, bool>,
}

impl RollCall {
    /// Says whether the call is new.
    pub fn join(&mut self, call: Call, awake: Duration) -> bool {
        let is_new = Some(call) > self.call;
        if is_new {
            *self = Self { call: Some(call), joined_at: awake, ..Self::default() };
        }
        is_new
    }

    pub fn record(&mut self, from: NodeId, call: Call, confirms: bool) {
        if self.call == Some(call) {
            self.answers.insert(from, confirms);
        }
    }

    pub fn open_call(&self, awake: Duration) -> Option<Call> {
        self.call.filter(|_| awake < self.joined_at + CALL_LIFE)
    }

    /// How many have answered.
    pub fn present(&self) -> usize {
        self.answers.len()
    }

    pub fn is_present(&self, node: NodeId) -> bool {
        self.answers.contains_key(&node)
    }

    /// Whether this node and all of `others` confirm.
    pub fn is_confirmed_by(&self, mut others: impl Iterator<Item = NodeId>) -> bool {
        self.confirms && others.all(|node| self.answers.get(&node) == Some(&true))
    }
}
