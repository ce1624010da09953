//! Where the vCPUs run in an epoch.

use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, View};

use crate::Placement;

/// Where the vCPUs run. By default each is where the view has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrangement {
    /// The node on which they are gathered, if they are.
    pub gathered_on: Placement,
    /// The node that has every vCPU and lends their harts, if one does.
    pub lender: Option<NodeId>,
}

impl Arrangement {
    /// Whether it gives each of a view's vCPUs to exactly one member.
    pub fn suits(&self, view: &View) -> bool {
        self.gathered_on
            .or(self.lender)
            .is_none_or(|node| view.member(node).is_some() && self.lender.is_none_or(|lender| lender == node))
    }

    /// For tests: any arrangement at all, which now and then suits no view.
    pub(crate) fn at_random(mut seed: u64, members: &[NodeId]) -> Self {
        let mut draw = |choices: usize| {
            seed = (seed ^ seed >> 29).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (seed >> 40) as usize % choices
        };
        let node = Some(members[draw(members.len())]);
        let (gathered_on, lender) = match draw(7) {
            0 | 1 => (None, None),
            2 => (node, None),
            3 => (None, node),
            4 => (node, node),
            5 => (node, Some(NodeId(0))),
            _ => (Some(NodeId(0)), None),
        };
        Self { gathered_on, lender }
    }
}
