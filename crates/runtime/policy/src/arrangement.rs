//! Where the vCPUs run in an epoch.

use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, View};

use crate::{Hosts, Placement};

/// Where the vCPUs run. By default each is where the view has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrangement {
    /// The node on which they are gathered, if they are.
    pub gathered_on: Placement,
    /// The node that has every vCPU and lends their harts, if one does.
    pub lender: Option<NodeId>,
    /// The node of each, while there are groups.
    pub grouped_hosts: Option<Hosts>,
}

impl Arrangement {
    /// Whether it gives each of a view's vCPUs to exactly one member.
    pub fn suits(&self, view: &View) -> bool {
        let is_member = |&node: &NodeId| view.member(node).is_some();
        match (self.gathered_on.or(self.lender), &self.grouped_hosts) {
            (None, None) => true,
            (None, Some(hosts)) => hosts.len() == view.hosts.len() && hosts.iter().all(is_member),
            (Some(node), None) => is_member(&node) && self.lender.is_none_or(|lender| lender == node),
            (Some(_), Some(_)) => false,
        }
    }

    /// For tests: any arrangement at all, which now and then suits no view.
    pub(crate) fn at_random(mut seed: u64, members: &[NodeId], vcpus: u64) -> Self {
        let mut draw = |choices: usize| {
            seed = (seed ^ seed >> 29).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (seed >> 40) as usize % choices
        };
        let node = Some(members[draw(members.len())]);
        let hosts = Some((0..vcpus).map(|_| members[draw(members.len())]).collect());
        let (gathered_on, lender, grouped_hosts) = match draw(7) {
            0 => (None, None, None),
            1 => (node, None, None),
            2 => (None, node, None),
            3 => (node, node, None),
            4 => (None, None, hosts),
            5 => (None, node, hosts),
            _ => (Some(NodeId(0)), None, None),
        };
        Self { gathered_on, lender, grouped_hosts }
    }
}
