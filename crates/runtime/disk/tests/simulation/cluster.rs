//! The rest of the hypervisor, as the disks see it: commits, views, lanes, and nodes that die or only seem to.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_board::{DiskError, DiskOp};
use spanvm_disk::{
    Health, Holdings, Message, Outside, Replication, Seal, SealedCopy, Stamp, Storage, ViewRecord,
};
use spanvm_units::{NodeId, Replica, ViewId};

use crate::drive::{Content, Drive, Fault, Mount, Sector, sector_of};
use crate::guest::{self, Guest};

const MEMBERS: usize = 4;

#[derive(Default)]
struct Port {
    lanes: BTreeMap<NodeId, VecDeque<Vec<u8>>>,
    done: VecDeque<(ViewId, u64, Result<Vec<u8>, DiskError>)>,
}

impl Outside for Port {
    fn send(&mut self, to: NodeId, message: Message) {
        self.lanes.entry(to).or_default().push_back(message.encode());
    }

    fn done(&mut self, view: ViewId, id: u64, result: Result<Vec<u8>, DiskError>) {
        self.done.push_back((view, id, result));
    }
}

/// One life of a node. What it has sent can arrive after its death.
struct Node {
    drive: Rc<RefCell<Drive>>,
    replication: Option<Replication<Mount>>,
    port: Port,
    /// The views that it has yet to enter. A node that was dropped hears of no more.
    views: VecDeque<ViewRecord>,
    entered: ViewId,
    /// With the devices: the last commit that it knows of, and what it has submitted in its view.
    released: Option<Guest>,
    submitted: BTreeSet<u64>,
}

pub struct Cluster {
    pub rng: ChaCha8Rng,
    pub drives: Vec<Rc<RefCell<Drive>>>,
    pub view: ViewRecord,
    pub guest: Guest,
    pub committed: Guest,
    /// Whether a commit of this view found every member whole.
    pub whole: bool,
    /// A node that takes no messages.
    pub hung: Option<NodeId>,
    /// How many requests are submitted together, if there are so many.
    pub largest_group: usize,
    nodes: BTreeMap<NodeId, Node>,
}

impl Cluster {
    pub fn boot(seed: u64) -> Self {
        let (rng, guest) = (ChaCha8Rng::seed_from_u64(seed), Guest::new());
        let (drives, view, nodes) = Default::default();
        let mut cluster = Self {
            rng,
            drives,
            view,
            committed: guest.clone(),
            guest,
            whole: false,
            hung: None,
            largest_group: 1,
            nodes,
        };
        let members: Vec<_> = (0..MEMBERS).map(|n| cluster.start_node(None, n < 2)).collect();
        let replicas = members[..2].iter().map(|&node| Replica { node, seeded: true }).collect();
        cluster.change_view(members, replicas);
        cluster
    }

    /// One thing that happens when nothing is wrong.
    pub fn step(&mut self) {
        let id = *self
            .nodes
            .iter()
            .filter(|(_, node)| node.replication.is_some())
            .choose(&mut self.rng)
            .unwrap()
            .0;
        match self.rng.random_range(0..40) {
            0 => self.commit(),
            1 => self.act(id, |replication, port| replication.handle_tick(port)),
            2..5 => self.enter_next_view(id),
            5..15 => self.submit_next(id),
            15..19 => self.report_next(),
            _ if self.hung == Some(id) => {}
            _ => self.deliver_next(id),
        }
    }

    /// Drops a member, unless that would be a second loss. A zombie runs on, unaware.
    pub fn lose(&mut self, victim: NodeId, zombie: bool) {
        let mut replicas = self.inherited_replicas();
        replicas.retain(|replica| replica.node != victim);
        if !replicas.iter().any(|replica| replica.seeded) {
            return;
        }
        let node = self.nodes.get_mut(&victim).unwrap();
        let mut drive = None;
        if !zombie {
            node.replication = None;
            if self.rng.random() {
                node.drive.borrow_mut().lose_power(&mut self.rng);
            }
            drive = Some(Rc::clone(&node.drive)).filter(|_| self.rng.random_bool(0.7));
        }
        let mut members: Vec<_> =
            self.view.members.iter().copied().filter(|&member| member != victim).collect();
        members.push(self.start_node(drive, false));
        if replicas.len() < 2 {
            replicas.push(self.new_replica(&members, &replicas));
        }
        self.change_view(members, replicas);
    }

    /// A planned view: a third replica comes, or one of three goes, or only the devices move.
    pub fn rearrange(&mut self) {
        let (members, mut replicas) = (self.view.members.clone(), self.inherited_replicas());
        if replicas.len() == 3 && replicas.iter().all(|replica| replica.seeded) {
            replicas.remove(0);
        } else if replicas.len() == 2 && self.rng.random() {
            replicas.push(self.new_replica(&members, &replicas));
        }
        self.change_view(members, replicas);
    }

    /// Members and zombies.
    pub fn running_nodes(&self) -> u32 {
        self.nodes.values().filter(|node| node.replication.is_some()).count() as u32
    }

    pub fn any_member(&mut self) -> NodeId {
        *self.view.members.choose(&mut self.rng).unwrap()
    }

    pub fn set_fault(&mut self, node: NodeId, fault: Fault) {
        self.nodes[&node].drive.borrow_mut().fault = fault;
    }

    /// Stops a member that says it must leave.
    pub fn heed_health(&mut self) {
        let must_leave = |id: &&NodeId| {
            matches!(self.nodes[id].replication.as_ref().unwrap().health(), Health::MustLeave(_))
        };
        if let Some(&node) = self.view.members.iter().find(must_leave) {
            self.lose(node, false);
        }
    }

    /// The content of each seeded replica whose drive has never thrown writes away.
    pub fn intact_replicas(&self) -> Vec<Content> {
        let seeded = self.inherited_replicas().into_iter().filter(|replica| replica.seeded);
        let drives = seeded.map(|replica| (replica.node, self.nodes[&replica.node].drive.borrow_mut()));
        let intact = drives.filter(|(_, drive)| !drive.has_lost_writes);
        intact.map(|(node, mut drive)| drive.copy_of(node).cached.clone()).collect()
    }

    pub fn source_has_lost_writes(&self) -> bool {
        self.nodes[&self.view.primary].drive.borrow().has_lost_writes
    }

    /// What recovery makes of the drives.
    pub fn recover(&self) -> Option<Content> {
        let drives: Vec<_> = self.drives.iter().map(|drive| drive.borrow()).collect();
        let newest = drives.iter().flat_map(|drive| &drive.records).max_by_key(|record| record.id);
        let sealed: Vec<_> =
            drives.iter().flat_map(|drive| &drive.copies).filter(|copy| copy.sealed).collect();
        let copies =
            sealed.iter().map(|copy| SealedCopy { seal: copy.seal.clone(), stamp: Some(copy.stamp) });
        let stamps = drives.iter().flat_map(|drive| &drive.copies).map(|copy| copy.stamp);
        let furthest = stamps.fold(Stamp::default(), Stamp::merge);
        let holdings =
            Holdings { newest: newest.cloned(), copies: copies.collect(), furthest, ..Holdings::default() };
        holdings.ranking().first().map(|&best| sealed[best].cached.clone())
    }

    /// Damages a sector of one replica, unless another has lost that sector too.
    pub fn damage_a_sector(&mut self) {
        let sector = guest::initial_content().into_keys().take(6).choose(&mut self.rng).unwrap();
        let node = self.view.replicas.choose(&mut self.rng).unwrap().node;
        if !self.damaged_sectors().contains(&sector) {
            let mut drive = self.nodes[&node].drive.borrow_mut();
            drive.copy_of(node).cached.insert(sector, self.rng.random());
            drive.copy_of(node).damaged.insert(sector);
        }
    }

    pub fn damaged_sectors(&self) -> Vec<Sector> {
        let damaged =
            |drive: &Drive| Vec::from_iter(drive.copies.iter().flat_map(|copy| copy.damaged.clone()));
        self.drives.iter().flat_map(|drive| damaged(&drive.borrow())).collect()
    }

    fn start_node(&mut self, old_drive: Option<Rc<RefCell<Drive>>>, import: bool) -> NodeId {
        let id = NodeId(self.nodes.len() as u32 + 1);
        let drive = old_drive.unwrap_or_else(|| {
            self.drives.push(Rc::default());
            Rc::clone(self.drives.last().unwrap())
        });
        let mut mount = Mount { drive: Rc::clone(&drive), open: None };
        if import {
            mount.begin_copy(Seal { node: id, born: ViewId(0), catalog: guest::catalog() }, 0).unwrap();
            for ((disk, offset), value) in
                guest::initial_content().into_iter().filter(|&(_, value)| value != 0)
            {
                mount.write(disk, offset, &sector_of(value)).unwrap();
            }
            mount.sync(Stamp::default()).and_then(|()| mount.seal_copy()).unwrap();
        }
        let replication = Some(Replication::new(id, mount));
        let (port, views, entered, released, submitted) = Default::default();
        self.nodes.insert(id, Node { drive, replication, port, views, entered, released, submitted });
        id
    }

    fn inherited_replicas(&self) -> Vec<Replica> {
        self.view.replicas.iter().map(|&old| Replica { seeded: old.seeded || self.whole, ..old }).collect()
    }

    fn new_replica(&mut self, members: &[NodeId], replicas: &[Replica]) -> Replica {
        let free = members.iter().filter(|&&member| replicas.iter().all(|replica| replica.node != member));
        Replica { node: *free.choose(&mut self.rng).unwrap(), seeded: false }
    }

    fn change_view(&mut self, members: Vec<NodeId>, replicas: Vec<Replica>) {
        let primary = replicas.iter().filter(|replica| replica.seeded).choose(&mut self.rng).unwrap().node;
        self.view = ViewRecord { id: self.view.id.next(), primary, replicas, members };
        self.whole = false;
        self.guest = self.committed.clone();
        for member in &self.view.members {
            self.nodes.get_mut(member).unwrap().views.push_back(self.view.clone());
        }
    }

    fn commit(&mut self) {
        let members = || self.view.members.iter().map(|member| &self.nodes[member]);
        if members().all(|node| node.entered == self.view.id) {
            self.whole |=
                members().all(|node| node.replication.as_ref().unwrap().whole_view() == Some(self.view.id));
            self.committed = self.guest.clone();
            self.nodes.get_mut(&self.view.primary).unwrap().released = Some(self.committed.clone());
        }
    }

    fn act(&mut self, id: NodeId, action: impl FnOnce(&mut Replication<Mount>, &mut Port)) {
        let node = self.nodes.get_mut(&id).unwrap();
        action(node.replication.as_mut().unwrap(), &mut node.port);
    }

    fn enter_next_view(&mut self, id: NodeId) {
        let node = self.nodes.get_mut(&id).unwrap();
        let Some(view) = node.views.pop_front() else { return };
        node.entered = view.id;
        node.submitted.clear();
        node.released = (view.primary == id && view.id == self.view.id).then(|| self.committed.clone());
        self.act(id, |replication, port| replication.enter_view(view, port));
    }

    /// A node submits what it knows to be committed, even if its view has ended. Reads do not wait for that.
    fn submit_next(&mut self, id: NodeId) {
        let node = self.nodes.get_mut(&id).unwrap();
        let Some(released) = &node.released else { return };
        let is_current = node.entered == self.view.id;
        let reads =
            self.guest.pending.values().filter(|read| is_current && matches!(read.op, DiskOp::Read { .. }));
        let unsubmitted = released.pending.values().chain(reads).filter(|it| node.submitted.insert(it.id));
        let (view, requests) = (node.entered, Vec::from_iter(unsubmitted.take(self.largest_group).cloned()));
        if !requests.is_empty() {
            self.act(id, |replication, port| replication.submit(view, requests, port));
        }
    }

    fn report_next(&mut self) {
        let done = self.nodes.get_mut(&self.view.primary).unwrap().port.done.pop_front();
        if let Some((_, id, result)) = done.filter(|&(view, ..)| view == self.view.id) {
            self.guest.handle_done(id, result);
        }
    }

    fn deliver_next(&mut self, to: NodeId) {
        let lanes =
            self.nodes.iter_mut().filter_map(|(&from, node)| Some((from, node.port.lanes.get_mut(&to)?)));
        let Some((from, lane)) = lanes.filter(|(_, lane)| !lane.is_empty()).choose(&mut self.rng) else {
            return;
        };
        let message = Message::decode(&lane.pop_front().unwrap()).unwrap();
        self.act(to, |replication, port| replication.handle_message(from, message, port));
    }
}
