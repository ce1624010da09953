//! The rest of the hypervisor, as the disks see it: commits, views, the log, lanes, and nodes that die or only seem to.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_board::{DiskError, DiskOp};
use spanvm_disk::{Holdings, Message, Outside, Replication, Seal, SealedCopy, Stamp, Storage, ViewRecord};
use spanvm_units::{DiskNews, NodeId, Replica, Ruling, ViewId};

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
    /// What the log has made of the view's replicas.
    pub log: Ruling,
    /// How many replicas it would like. Two stand for a cluster with no room for a third.
    pub wanted: usize,
    /// A node that takes no messages.
    pub hung: Option<NodeId>,
    pub tells_of_hang: bool,
    /// How many requests are submitted together, if there are so many.
    pub largest_group: usize,
    /// Whether memory is being repaired, so that the devices cannot move off a bad disk.
    pub is_repairing: bool,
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
            log: Ruling::default(),
            wanted: 2 + seed as usize % 2,
            hung: None,
            tells_of_hang: true,
            largest_group: 1,
            is_repairing: false,
            nodes,
        };
        let members: Vec<_> = (0..MEMBERS).map(|n| cluster.start_node(None, n < cluster.wanted)).collect();
        let replicas = members[..cluster.wanted].iter().map(|&node| Replica { node, seeded: true }).collect();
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
        let mut replicas = self.log.replicas.clone();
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
        self.add_replicas(&members, &mut replicas, self.wanted);
        self.change_view(members, replicas);
    }

    /// A planned view: one more replica comes, or a spare one goes, or only the devices move.
    pub fn rearrange(&mut self) {
        let (members, mut replicas) = (self.view.members.clone(), self.log.replicas.clone());
        if replicas.len() > self.wanted && self.is_whole() && self.log.bad_disks.is_empty() {
            replicas.remove(0);
        } else if self.rng.random() {
            self.add_replicas(&members, &mut replicas, self.wanted + 1);
        }
        self.change_view(members, replicas);
    }

    pub fn is_whole(&self) -> bool {
        self.log.replicas.iter().all(|replica| replica.seeded)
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

    /// Lets a disk that has been mended say so, and enters any view that bad disks call for.
    pub fn heed_health(&mut self) {
        let mut mended = self.log.bad_disks.clone();
        mended
            .retain(|node| self.nodes[node].drive.borrow().fault == Fault::None && self.hung != Some(*node));
        mended.retain(|&node| {
            self.log.replicas.iter().all(|it| it.node != node) || self.rng.random_ratio(1, 2000)
        });
        self.log.bad_disks.retain(|node| !mended.contains(node));
        let (members, mut replicas) = (self.view.members.clone(), self.log.replicas.clone());
        self.add_replicas(&members, &mut replicas, self.wanted);
        let primary_moves =
            self.good_copies().all(|it| it.node != self.view.primary) && self.good_copies().count() > 0;
        if !self.is_repairing && (primary_moves || (self.is_whole() && replicas != self.log.replicas)) {
            self.change_view(members, replicas);
        }
    }

    /// The content of each seeded replica whose drive has never thrown writes away.
    pub fn intact_replicas(&self) -> Vec<Content> {
        let seeded = self.log.replicas.iter().filter(|replica| replica.seeded);
        let drives = seeded.map(|replica| (replica.node, self.nodes[&replica.node].drive.borrow_mut()));
        let intact = drives.filter(|(_, drive)| !drive.has_lost_writes);
        intact.map(|(node, mut drive)| drive.copy_of(node).cached.clone()).collect()
    }

    pub fn drive_of(&self, node: NodeId) -> Rc<RefCell<Drive>> {
        Rc::clone(&self.nodes[&node].drive)
    }

    pub fn source_has_lost_writes(&self) -> bool {
        self.nodes[&self.view.primary].drive.borrow().has_lost_writes
    }

    /// What recovery makes of the drives.
    pub fn recover(&self) -> Option<Content> {
        let drives: Vec<_> = self.drives.iter().map(|drive| drive.borrow()).collect();
        let newest = drives.iter().flat_map(|drive| &drive.records).max_by_key(|record| record.recency());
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

    fn good_copies(&self) -> impl Iterator<Item = &Replica> {
        self.log.replicas.iter().filter(|it| it.seeded && !self.log.bad_disks.contains(&it.node))
    }

    fn add_replicas(&mut self, members: &[NodeId], replicas: &mut Vec<Replica>, wanted: usize) {
        let is_good = |node: &NodeId| !self.log.bad_disks.contains(node);
        let missing = wanted.saturating_sub(replicas.iter().filter(|it| is_good(&it.node)).count());
        let free = members.iter().filter(|&node| is_good(node) && replicas.iter().all(|it| it.node != *node));
        let fresh = free.choose_multiple(&mut self.rng, missing);
        replicas.extend(fresh.into_iter().map(|&node| Replica { node, seeded: false }));
    }

    /// The log's rule, as in membership.
    pub fn note(&mut self, node: NodeId, news: DiskNews) {
        match news {
            DiskNews::Sealed => self.log.replicas.iter_mut().for_each(|it| it.seeded |= it.node == node),
            _ if self.log.bad_disks.contains(&node) => {}
            _ => self.log.bad_disks.push(node),
        }
        self.give_up_bad_replicas();
    }

    fn give_up_bad_replicas(&mut self) {
        let (has_enough, bad_disks) = (self.good_copies().count() >= 2, &self.log.bad_disks);
        let is_needed =
            |it: &Replica| (it.node == self.view.primary && !self.is_repairing) || (it.seeded && !has_enough);
        self.log.replicas.retain(|it| !bad_disks.contains(&it.node) || is_needed(it));
    }

    fn change_view(&mut self, members: Vec<NodeId>, replicas: Vec<Replica>) {
        (self.log.view, self.log.replicas) = (self.view.id.next(), replicas);
        let good = Vec::from_iter(self.good_copies().copied());
        let any = self.log.replicas.iter().find(|replica| replica.seeded);
        self.view.primary = good.choose(&mut self.rng).or(any).unwrap().node;
        self.give_up_bad_replicas();
        let (id, primary, replicas) = (self.log.view, self.view.primary, self.log.replicas.clone());
        self.view = ViewRecord { id, primary, replicas, members, protect: true };
        self.guest = self.committed.clone();
        for member in &self.view.members {
            self.nodes.get_mut(member).unwrap().views.push_back(self.view.clone());
        }
    }

    fn commit(&mut self) {
        let members = || self.view.members.iter().map(|member| &self.nodes[member]);
        if members().all(|node| node.entered == self.view.id) {
            let (_, news) = self.nodes[&self.view.primary].replication.as_ref().unwrap().news();
            news.into_iter().for_each(|(node, news)| self.note(node, news));
            // A disk that hangs speaks for itself, in the end.
            if let Some(node) = self.hung.filter(|_| self.tells_of_hang && self.rng.random_ratio(1, 8)) {
                self.note(node, DiskNews::Failed);
            }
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
        let Some(view) = node.views.pop_front() else {
            let ruling = self.log.clone();
            return self.act(id, |replication, port| replication.handle_ruling(&ruling, port));
        };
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
            let is_change = !matches!(self.guest.pending[&id].op, DiskOp::Read { .. });
            let copies = self.log.replicas.iter().filter(|replica| replica.seeded).count();
            assert!(copies >= 2 || !is_change || result.is_err(), "a write has completed on one copy");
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
