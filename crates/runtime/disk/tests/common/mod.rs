//! Real `Disks` on real folders, in one process, with the test carrying their messages and standing in for the log.

#![allow(dead_code, reason = "each test file uses a part")]

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use spanvm_board::{DiskError, DiskOp, DiskRequest};
use spanvm_disk::{Catalog, DiskSpec, Disks, Extent, Import, RunId};
use spanvm_units::{DiskNews, Member, NodeId, Replica, Ruling, Shape, Tolerance, View, ViewId};

pub const RUN: RunId = RunId(7);
pub const DISK_BYTES: u64 = 64 << 20;
pub const SEEDED: bool = true;
pub const UNSEEDED: bool = false;
const PATIENCE: Duration = Duration::from_secs(120);

pub type Outcome = Result<Vec<u8>, DiskError>;

enum Traffic {
    Message { from: NodeId, to: NodeId, bytes: Vec<u8> },
    Done { view: ViewId, id: u64, outcome: Outcome },
}

/// Imports a disk named `data` that starts with some bytes.
pub fn import(folder: &Path, node: u32, run: RunId, start: &[u8]) {
    let catalog = Catalog {
        run,
        disks: vec![DiskSpec { serial: "data".into(), bytes: DISK_BYTES }],
        ..Catalog::default()
    };
    let mut import = Import::begin(folder, NodeId(node), catalog).unwrap();
    import.write(0, &Extent { offset: 0, data: start.to_vec() }).unwrap();
    import.finish().unwrap();
}

pub struct Cluster {
    pub nodes: BTreeMap<u32, Disks>,
    pub outcomes: BTreeMap<u64, Outcome>,
    pub pending: BTreeMap<u64, DiskRequest>,
    pub bytes_sent: usize,
    pub longest_message_bytes: usize,
    /// What the log would know. It gives no replica up by itself.
    pub ruling: Ruling,
    view: ViewId,
    primary: u32,
    next_id: u64,
    traffic: (Sender<Traffic>, Receiver<Traffic>),
}

impl Cluster {
    pub fn new() -> Self {
        let (nodes, outcomes, pending, view) = Default::default();
        Self {
            nodes,
            outcomes,
            pending,
            bytes_sent: 0,
            longest_message_bytes: 0,
            ruling: Ruling::default(),
            view,
            primary: 0,
            next_id: 0,
            traffic: mpsc::channel(),
        }
    }

    /// Two replicas, 1 and 2, in their first view.
    pub fn boot(first: &Path, second: &Path) -> Self {
        let mut cluster = Self::new();
        for (node, folder) in [(1, first), (2, second)] {
            import(folder, node, RUN, b"imported");
            cluster.start(node, folder);
        }
        cluster.enter_view(&[(1, SEEDED), (2, SEEDED)]);
        cluster
    }

    pub fn start(&mut self, node: u32, folder: &Path) {
        let (from, messages, reports) = (NodeId(node), self.traffic.0.clone(), self.traffic.0.clone());
        let send =
            move |to, bytes: &[u8]| drop(messages.send(Traffic::Message { from, to, bytes: bytes.into() }));
        let done = move |view, id, outcome| drop(reports.send(Traffic::Done { view, id, outcome }));
        self.nodes.insert(node, Disks::new(folder, from, send, done));
    }

    /// Returns once the node's thread has nothing left to do.
    pub fn kill(&mut self, node: u32) {
        let _ = self.nodes.remove(&node).unwrap().read_out("data");
    }

    /// Every running node is a member, and the first replica has the devices. One replica alone is a guest without protection.
    pub fn enter_view(&mut self, replicas: &[(u32, bool)]) {
        (self.view, self.primary) = (self.view.next(), replicas[0].0);
        let address = ([127, 0, 0, 1], 1).into();
        let member = |&id| Member {
            id: NodeId(id),
            address,
            pid: 0,
            budget_pages: 0,
            spill_pages: u32::MAX,
            file_system: 0,
        };
        let view = View {
            id: self.view,
            shape: Shape {
                vcpus: 0,
                ram_pages: 0,
                slab_pages: 1,
                protect: replicas.len() > 1,
                interpret: false,
                disk_pages: 0,
                allows_hub: true,
                tolerance: Tolerance::ONE_LOSS,
            },
            members: self.nodes.keys().map(member).collect(),
            homes: Vec::new(),
            stripes: Vec::new(),
            inheritances: Vec::new(),
            degraded: Vec::new(),
            hosts: Vec::new(),
            devices: NodeId(self.primary),
            replicas: replicas.iter().map(|&(id, seeded)| Replica { node: NodeId(id), seeded }).collect(),
            backups: BTreeMap::new(),
            resume: None,
        };
        self.ruling = Ruling { view: view.id, replicas: view.replicas.clone(), bad_disks: Vec::new() };
        self.nodes.values().for_each(|disks| disks.enter_view(&view));
        self.pending
            .values()
            .for_each(|request| self.nodes[&self.primary].submit(self.view, request.clone()));
    }

    pub fn submit(&mut self, op: DiskOp) -> u64 {
        let request = DiskRequest { id: self.next_id, disk: 0, op };
        self.next_id += 1;
        self.nodes[&self.primary].submit(self.view, request.clone());
        self.pending.entry(request.id).or_insert(request).id
    }

    pub fn run(&mut self, op: DiskOp) -> Outcome {
        let id = self.submit(op);
        self.run_until(|cluster| cluster.outcomes.contains_key(&id));
        self.outcomes[&id].clone()
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> Outcome {
        self.run(DiskOp::Write { offset, data: data.to_vec().into() })
    }

    pub fn read(&mut self, offset: u64, len: usize) -> Vec<u8> {
        self.run(DiskOp::Read { offset, len: len as u32 }).unwrap()
    }

    pub fn is_whole(&self) -> bool {
        self.ruling.replicas.iter().all(|replica| replica.seeded)
    }

    pub fn has_failed(&self, node: u32) -> bool {
        self.ruling.bad_disks.contains(&NodeId(node))
    }

    pub fn give_up(&mut self, node: u32) {
        self.ruling.replicas.retain(|replica| replica.node != NodeId(node));
    }

    fn relay_news(&mut self) {
        let Some(primary) = self.nodes.get(&self.primary) else { return };
        let (view, news) = primary.news();
        for (node, news) in news.into_iter().filter(|_| view == self.view) {
            match news {
                DiskNews::Failed => self.ruling.bad_disks.push(node),
                _ => self.ruling.replicas.iter_mut().for_each(|it| it.seeded |= it.node == node),
            }
        }
        primary.handle_ruling(self.ruling.clone());
    }

    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let start = Instant::now();
        while !condition(self) {
            assert!(
                start.elapsed() < PATIENCE,
                "stuck, with {:?} pending",
                BTreeSet::from_iter(self.pending.keys())
            );
            self.relay_news();
            match self.traffic.1.recv_timeout(Duration::from_millis(2)) {
                Ok(Traffic::Message { from, to, bytes }) if self.nodes.contains_key(&to.0) => {
                    self.bytes_sent += bytes.len();
                    self.longest_message_bytes = self.longest_message_bytes.max(bytes.len());
                    self.nodes[&to.0].handle_message(from, &bytes).unwrap();
                }
                Ok(Traffic::Done { view, id, outcome }) if view == self.view => {
                    self.pending.remove(&id);
                    self.outcomes.insert(id, outcome);
                }
                _ => {}
            }
        }
    }
}

/// A client's word that the guest has ended, so that one copy will do unless the folders show it to be stale.
pub fn seen_end() -> spanvm_disk::Evidence {
    spanvm_disk::Evidence { last_view: Some(ViewId::default()), ..Default::default() }
}
