//! What a guest's life leaves in its nodes' folders. It follows the rules of `replication.rs`, `keeper.rs` and the planner.

use spanvm_disk::{Catalog, FlushNumber, Holdings, Seal, SealedCopy, Stamp, ViewRecord};
use spanvm_units::{MIN_COPIES, NodeId, REPLICAS, Replica, ViewId};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Copy {
    pub born: ViewId,
    pub stamp: Stamp,
    /// How many of the guest's writes it has.
    pub writes: u32,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Folder {
    pub record: Option<ViewRecord>,
    pub copy: Option<Copy>,
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Write,
    /// The new replicas are sealed.
    Fill,
    /// Two members die together, or one if they are the same.
    Loss(NodeId, NodeId),
    /// A member's disk takes no more writes.
    Failure(NodeId),
    Drain(NodeId),
    Join,
}

/// A guest and all folders, by the nodes' ids.
#[derive(Clone, Debug)]
pub struct Moment {
    pub view: ViewRecord,
    pub folders: Vec<Folder>,
    pub failed: Vec<NodeId>,
    /// How many writes have been confirmed.
    pub writes: u32,
    stamp: Stamp,
}

impl Copy {
    pub fn sealed(self, node: NodeId) -> SealedCopy {
        SealedCopy {
            seal: Seal { node, born: self.born, catalog: Catalog::default() },
            stamp: Some(self.stamp),
        }
    }
}

impl Folder {
    pub fn holdings(&self, node: NodeId) -> Holdings {
        Holdings {
            newest: self.record.clone(),
            witnesses: self.record.iter().map(|_| node).collect(),
            lost_record: None,
            copies: self.copy.iter().map(|copy| copy.sealed(node)).collect(),
            furthest: self.copy.unwrap_or_default().stamp,
            ..Holdings::default()
        }
    }
}

impl Moment {
    pub fn boot(members: u32) -> Self {
        let members = Vec::from_iter((0..members).map(NodeId));
        let replicas = members[..REPLICAS].iter().map(|&node| Replica { node, seeded: true }).collect();
        let view = ViewRecord { id: ViewId(1), primary: NodeId(0), replicas, members, protect: true };
        let folder =
            |&node| Folder { record: Some(view.clone()), copy: view.replica(node).map(|_| Copy::default()) };
        let folders = view.members.iter().map(folder).collect();
        let stamp = Stamp { synced: FlushNumber { view: view.id, count: 0 }, ..Stamp::default() };
        Self { view, folders, failed: Vec::new(), writes: 0, stamp }
    }

    /// Members with no replica are alike, so only the first with a good disk is tried.
    pub fn events(&self) -> Vec<Event> {
        let is_spare = |node: &NodeId| self.view.replica(*node).is_none() && !self.failed.contains(node);
        let spare = self.view.members.iter().copied().find(is_spare);
        let nodes = Vec::from_iter(self.view.replicas.iter().map(|it| it.node).chain(spare));
        let mut events = vec![Event::Write, Event::Fill, Event::Join];
        for (at, &node) in nodes.iter().enumerate() {
            events.extend([Event::Failure(node), Event::Drain(node)]);
            events.extend(nodes[at..].iter().map(|&other| Event::Loss(node, other)));
        }
        events
    }

    /// `None` if the event cannot happen now.
    pub fn after(&self, event: Event) -> Option<Self> {
        let mut next = self.clone();
        let is_possible = match event {
            Event::Write => next.write(),
            Event::Fill => next.fill(),
            Event::Loss(one, other) => next.remove(&[one, other]),
            Event::Failure(node) => {
                next.failed.push(node);
                next.give_up_bad_replicas();
                if next.add_replicas(None) {
                    next.enter_view();
                }
                !self.failed.contains(&node)
            }
            Event::Drain(node) => {
                next.add_replicas(Some(node));
                next.enter_view();
                next.fill();
                next.remove(&[node])
            }
            Event::Join => {
                next.view.members.push(NodeId(self.folders.len() as u32));
                next.folders.push(Folder::default());
                next.add_replicas(None);
                next.enter_view();
                true
            }
        };
        is_possible.then_some(next)
    }

    /// The power fails when a change has reached only these replicas.
    pub fn in_mid_write(&self, reached: &[NodeId]) -> Self {
        let mut next = self.clone();
        next.order_change(reached);
        next
    }

    pub fn sealed(&self) -> Vec<NodeId> {
        self.view.replicas.iter().filter(|it| it.seeded).map(|it| it.node).collect()
    }

    fn write(&mut self) -> bool {
        let sealed = self.sealed();
        self.order_change(&sealed);
        (self.writes, self.stamp.confirmed) = (self.writes + 1, self.stamp.synced);
        sealed.len() >= MIN_COPIES && sealed.iter().all(|node| !self.failed.contains(node))
    }

    fn order_change(&mut self, reached: &[NodeId]) {
        self.stamp.synced.count += 1;
        for node in reached {
            let copy = self.folders[node.0 as usize].copy.as_mut().unwrap();
            (copy.stamp, copy.writes) = (copy.stamp.merge(self.stamp), self.writes + 1);
        }
    }

    fn fill(&mut self) -> bool {
        let before = self.sealed().len();
        for replica in self.view.replicas.iter_mut().filter(|it| !it.seeded) {
            replica.seeded = true;
            self.folders[replica.node.0 as usize].copy =
                Some(Copy { born: self.view.id, stamp: self.stamp, writes: self.writes });
        }
        let has_filled = self.sealed().len() > before;
        self.give_up_bad_replicas();
        has_filled
    }

    fn remove(&mut self, nodes: &[NodeId]) -> bool {
        let before = self.view.members.len();
        self.view.members.retain(|it| !nodes.contains(it));
        self.view.replicas.retain(|it| !nodes.contains(&it.node));
        self.add_replicas(None);
        self.enter_view();
        2 * self.view.members.len() > before && !self.sealed().is_empty()
    }

    fn add_replicas(&mut self, leaving: Option<NodeId>) -> bool {
        let wanted =
            self.view.members.iter().copied().filter(|it| !self.failed.contains(it) && Some(*it) != leaving);
        let (kept, fresh): (Vec<_>, Vec<_>) = wanted.partition(|&it| self.view.replica(it).is_some());
        let fresh = &fresh[..fresh.len().min(REPLICAS.saturating_sub(kept.len()))];
        self.view.replicas.extend(fresh.iter().map(|&node| Replica { node, seeded: false }));
        !fresh.is_empty()
    }

    fn give_up_bad_replicas(&mut self) {
        let has_enough = self.sealed().iter().filter(|it| !self.failed.contains(it)).count() >= MIN_COPIES;
        let before = self.view.replicas.len();
        self.view.replicas.retain(|it| !self.failed.contains(&it.node) || it.seeded && !has_enough);
        if self.view.replicas.len() < before {
            self.record();
        }
    }

    fn enter_view(&mut self) {
        self.view.id = self.view.id.next();
        self.view.primary =
            self.sealed().into_iter().min_by_key(|it| self.failed.contains(it)).unwrap_or_default();
        self.stamp = Stamp { synced: FlushNumber { view: self.view.id, count: 0 }, ..Stamp::default() };
        self.record();
    }

    fn record(&mut self) {
        let has_enough = self.sealed().len() >= MIN_COPIES;
        for &node in self.view.members.iter().filter(|it| !self.failed.contains(it)) {
            let folder = &mut self.folders[node.0 as usize];
            folder.record = Some(self.view.clone());
            folder.copy.take_if(|_| has_enough && self.view.replica(node).is_none());
        }
    }
}
