//! What becomes of the replicas within a view.

use serde::{Deserialize, Serialize};
use spanvm_units::{DiskNews, MIN_COPIES, NodeId, Replica, View};

use super::{Change, Ledger};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Replicas {
    /// The view's replicas as they are now. Each that is seeded has every confirmed write.
    pub current: Vec<Replica>,
    /// Whether they have yet to be made up, as far as they can be, since the last failover.
    pub is_refilling: bool,
}

impl Ledger {
    pub(super) fn note_disk(&mut self, node: NodeId, news: DiskNews, changes: &mut Vec<Change>) {
        changes.push(Change::DiskNoted);
        match news {
            DiskNews::Sealed => {
                self.replicas.current.iter_mut().filter(|it| it.node == node).for_each(|it| it.seeded = true)
            }
            DiskNews::Lagging if !self.can_do_without_copy_of(node, |_| true) => return,
            DiskNews::Failed | DiskNews::Lagging
                if self.view.member(node).is_some() && self.planner.bad_disks.insert(node) =>
            {
                self.record(format!(
                    "the disk of node {node} is full, failing or hung, so its replica is given up"
                ))
            }
            DiskNews::Mended if self.planner.bad_disks.remove(&node) => {
                self.record(format!("the disk of node {node} works again"))
            }
            DiskNews::Failed | DiskNews::Lagging | DiskNews::Mended => return,
        }
        let is_confirmed = news == DiskNews::Sealed;
        let needed = self.needed_replicas();
        self.replicas.current.retain(|it| needed.contains(it) || it.seeded && !is_confirmed);
        if self.replicas.current == needed {
            self.review();
        }
    }

    /// Whether a member with a good copy should say again that it is sealed.
    ///
    /// A sealed copy on a bad disk is given up only after that, since the nodes with the good ones may have died unnoticed.
    pub fn awaits_seal_of(&self, node: NodeId) -> bool {
        !self.view.is_held()
            && self.replicas.current.contains(&Replica { node, seeded: true })
            && !self.planner.bad_disks.contains(&node)
            && self.replicas.current != self.needed_replicas()
    }

    /// The devices move only with a view, which needs memory to be whole. Until then they do without a copy beside them.
    fn needed_replicas(&self) -> Vec<Replica> {
        let mut needed = self.replicas.current.clone();
        self.planner.give_up_bad_replicas(&mut needed, self.commits.whole.then_some(self.view.devices));
        needed
    }

    /// Whether a write would have enough good copies among the other replicas that `count`.
    pub(crate) fn can_do_without_copy_of(&self, node: NodeId, count: impl Fn(NodeId) -> bool) -> bool {
        let others = self.replicas.current.iter().filter(|it| it.node != node && count(it.node));
        self.planner.good_copies(&Vec::from_iter(others.copied())) >= MIN_COPIES
    }

    /// The view that changes only the replicas, if one is due. Only devices with no good copy beside them do not wait for a fill.
    pub(super) fn view_with_other_replicas(&self) -> Option<View> {
        let mut view = (self.commits.whole && !self.view.is_held()).then(|| self.successor())?;
        self.planner.arrange_replicas(&mut view, &[]);
        let devices = self.view.devices;
        let lacks_copy = self.planner.bad_disks.contains(&devices)
            || self.replicas.current.iter().all(|it| it.node != devices);
        let is_urgent = view.devices != devices && lacks_copy;
        (is_urgent || (self.is_repaired() && view.replicas != self.replicas.current)).then_some(view)
    }
}
