//! The last commit, which every view starts from.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, NodeId, Resume, View};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Commits {
    /// The last committed epoch, or zero.
    pub epoch: Epoch,
    /// The view in which it was committed, which says who keeps its checkpoints.
    pub view: Arc<View>,
    /// Whether the current view has had a whole commit.
    pub whole: bool,
    /// Whether there has been no commit since power-on or the last failover.
    pub exposed: bool,
    pub failovers: u32,
}

impl Commits {
    /// Those of a guest that is switched on in a view, or was suspended in it.
    pub(super) fn before(view: Arc<View>) -> Self {
        let (epoch, failovers) = view.resume.as_ref().map_or((Epoch(0), 0), |it| (it.epoch, it.failovers));
        Self { epoch, whole: false, exposed: view.resume.is_none(), failovers, view }
    }

    /// Whether each part's checkpoint is on a node that a rule picks.
    pub(super) fn has_checkpoints_on(&self, is_chosen: impl Fn(NodeId) -> bool) -> bool {
        let hosts = BTreeSet::from_iter(self.view.hosts.iter().chain([&self.view.devices]));
        hosts.into_iter().all(|&host| self.view.keepers_of(host).any(&is_chosen))
    }

    /// Where the `next` view finds the last commit.
    pub(super) fn resume_in(&self, next: &View, is_held: bool) -> Resume {
        let then = &self.view;
        let source = |&host: &NodeId| {
            then.keepers_of(host).find(|&node| next.member(node).is_some()).expect("a checkpoint is left")
        };
        let (vcpu_sources, devices_source) = (then.hosts.iter().map(source).collect(), source(&then.devices));
        Resume { epoch: self.epoch, vcpu_sources, devices_source, is_held, failovers: self.failovers }
    }
}
