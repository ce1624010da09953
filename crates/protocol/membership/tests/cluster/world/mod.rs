//! The nodes, their clocks, and the faults that a test can bring about.

mod engine;
mod network;
mod oracle;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_membership::{
    DrainRefused, Event, Gaps, KEEPALIVE, Member, Membership, Shape, State, Status, View, first_view,
    keepalive_peers,
};
use spanvm_units::{DiskNews, Medium, NodeId, Tolerance};

use self::engine::Engine;
use self::network::{Link, Network, Packet};
use self::oracle::Oracle;

const TICK: Duration = ms(20);
pub const RAM_PAGES: u32 = 1 << 18;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

#[derive(Clone)]
pub struct Setup {
    pub seed: u64,
    pub nodes: usize,
    pub budget_pages: u32,
    /// Each node has up to so many more.
    pub extra_pages: u32,
    pub spill_pages: u32,
    pub shape: Shape,
    /// One way.
    pub delay: Range<Duration>,
    pub epoch_length: Duration,
    /// How long seeding and rebuilding take, in a view that has any.
    pub seeding: Range<Duration>,
    /// Without them a cluster behaves as on a loaded host.
    pub has_keepalives: bool,
}

impl Setup {
    /// Nodes with a quarter more than their share of the RAM and its parity, on 3 ms links.
    pub fn new(nodes: usize, seed: u64) -> Self {
        Self {
            seed,
            nodes,
            budget_pages: RAM_PAGES / (nodes as u32 - 1) * 5 / 4 + 1024,
            extra_pages: 0,
            spill_pages: u32::MAX,
            shape: Shape::new(2 * nodes as u16, RAM_PAGES, nodes, true),
            delay: ms(1)..ms(3),
            epoch_length: ms(100),
            seeding: ms(300)..ms(900),
            has_keepalives: false,
        }
    }

    /// Keepalives count only beside a second parity.
    pub fn with_keepalives(self) -> Self {
        let shape = Shape { tolerance: Tolerance::two_losses(Medium::Ram), ..self.shape };
        Self { shape, budget_pages: 2 * RAM_PAGES, has_keepalives: true, ..self }
    }

    pub fn fits(&self) -> bool {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        first_view(self.shape, (0..self.nodes).map(|_| new_member(&mut rng, self)).collect()).is_ok()
    }
}

pub struct Node {
    pub membership: Membership,
    pub engine: Engine,
    /// Its clock is `offset + rate * now`.
    offset: Duration,
    rate: f64,
    gaps: Gaps,
    heard_at: BTreeMap<NodeId, Duration>,
}

pub struct World {
    pub setup: Setup,
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub network: Network,
    pub oracle: Oracle,
    /// The processes that exist, dropped ones included.
    pub nodes: BTreeMap<NodeId, Box<Node>>,
    pub messages: u64,
    pub probes: u64,
    /// Every message so far, with its link and its time.
    pub trace: DefaultHasher,
}

impl World {
    /// A cluster that has just been switched on.
    pub fn boot(setup: Setup) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(setup.seed);
        let members: Vec<Member> = (0..setup.nodes).map(|_| new_member(&mut rng, &setup)).collect();
        let first = Arc::new(first_view(setup.shape, members.clone()).unwrap());
        let (now, network, nodes, messages, probes, trace) = Default::default();
        let mut world = Self {
            setup,
            now,
            rng,
            network,
            oracle: Oracle::new(first.clone()),
            nodes,
            messages,
            probes,
            trace,
        };
        for Member { id, .. } in members {
            let mut engine = Engine::default();
            engine.lanes = first.peers_of(id).collect();
            engine.enter(first.clone());
            world.spawn(id, engine, |now| Membership::found(id, first.clone(), now));
        }
        world
    }

    /// A cluster that has been running for a while.
    pub fn start(setup: Setup) -> Self {
        let mut world = Self::boot(setup);
        world.settle();
        let phase = world.rng.random_range(ms(200)..ms(600));
        world.run(phase);
        world
    }

    pub fn view(&self) -> Arc<View> {
        self.oracle.view().clone()
    }

    pub fn members(&self) -> Vec<NodeId> {
        self.view().members.iter().map(|member| member.id).collect()
    }

    pub fn status(&self, node: NodeId) -> Status {
        self.nodes[&node].membership.status()
    }

    pub fn engine(&self, node: NodeId) -> &Engine {
        &self.nodes[&node].engine
    }

    pub fn crash(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    pub fn pause(&mut self, node: NodeId) {
        self.network.pause(node);
    }

    pub fn resume(&mut self, node: NodeId) {
        self.network.resume(node, self.now);
    }

    /// Cuts, one way, the links that a rule picks.
    pub fn cut(&mut self, is_chosen: impl Fn(NodeId, NodeId) -> bool) {
        let links = self.nodes.keys().flat_map(|&from| self.nodes.keys().map(move |&to| (from, to)));
        links.filter(|&(from, to)| is_chosen(from, to)).for_each(|link| self.network.cut(link));
    }

    pub fn isolate(&mut self, node: NodeId) {
        self.cut(|from, to| from == node || to == node);
    }

    pub fn heal(&mut self, is_chosen: impl Fn(NodeId, NodeId) -> bool) {
        self.network.heal(|(from, to)| is_chosen(from, to), self.now);
    }

    pub fn jump_clock(&mut self, node: NodeId, by: Duration) {
        self.nodes.get_mut(&node).unwrap().offset += by;
    }

    pub fn add_node(&mut self) -> NodeId {
        let (member, contacts) = (new_member(&mut self.rng, &self.setup), self.view().members.clone());
        self.spawn(member.id, Engine::default(), |now| Membership::join(member, contacts, now));
        member.id
    }

    pub fn drain(&mut self, asker: NodeId, node: NodeId) -> Result<(), DrainRefused> {
        self.oracle.draining.insert(node);
        let answer = self.nodes.get_mut(&asker).unwrap().membership.request_drain(node);
        self.pump(asker);
        answer
    }

    pub fn grow(&mut self, asker: NodeId, ram_pages: u32) -> Result<(), spanvm_membership::GrowthRefused> {
        let answer = self.nodes.get_mut(&asker).unwrap().membership.request_growth(ram_pages);
        self.pump(asker);
        answer
    }

    pub fn set_disk(&mut self, node: NodeId, is_bad: bool) {
        self.nodes.get_mut(&node).unwrap().engine.has_bad_disk = is_bad;
    }

    /// The disk is in doubt whenever it is tested, and the log hears nothing else of it.
    pub fn slow_disk_down(&mut self, node: NodeId) {
        self.nodes.get_mut(&node).unwrap().engine.has_slow_disk = true;
    }

    pub fn stop_disk(&mut self, node: NodeId, is_stopped: bool) {
        self.nodes.get_mut(&node).unwrap().engine.disk_stopped_at = is_stopped.then_some(self.now);
    }

    pub fn slow_fills_down(&mut self, lag: Duration) {
        self.nodes.values_mut().for_each(|node| node.engine.fill_lag = lag);
    }

    pub fn set_spill_room(&mut self, node: NodeId, pages: u32) {
        self.fill_folder(node, pages);
        self.nodes.get_mut(&node).unwrap().membership.set_spill_room(pages);
    }

    /// The node finds out only when it next claims some room.
    pub fn fill_folder(&mut self, node: NodeId, pages_left: u32) {
        self.nodes.get_mut(&node).unwrap().engine.spill_pages = Some(pages_left);
    }

    pub fn hang_folder(&mut self, node: NodeId, hangs: bool) {
        self.nodes.get_mut(&node).unwrap().engine.has_hung_folder = hangs;
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.tick();
        }
    }

    /// Runs until something holds, and says how long that took.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, holds: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !holds(self) {
            let statuses = || self.nodes.keys().map(|&node| (node, self.status(node))).collect::<Vec<_>>();
            assert!(
                self.now - start < limit,
                "seed {}: still not after {limit:?}: {:#?}",
                self.setup.seed,
                statuses()
            );
            self.tick();
        }
        self.now - start
    }

    /// Runs until every process is out or is a running member, with nothing to move and all the protection
    /// that there can be.
    #[track_caller]
    pub fn settle(&mut self) {
        self.run_until(secs(60), |world| {
            let (view, epoch) = (world.view(), world.oracle.commits.len());
            let can_be_protected = view.shape.protect && view.members.len() >= 3;
            let has_ample_room = view.members.iter().all(|member| member.spill_pages == u32::MAX);
            let is_settled = |&id: &NodeId| {
                let (status, engine) = (world.status(id), world.engine(id));
                let is_steady = status.state == State::Running && status.view == view.id && !status.moving;
                let is_excused = status.lacks_room && !has_ample_room;
                let is_current =
                    status.epoch.index() == epoch && status.protected == (can_be_protected && !is_excused);
                engine.departure.is_some() || (is_steady && is_current && !engine.is_frozen)
            };
            world.members().iter().all(|id| world.nodes.contains_key(id))
                && world.nodes.keys().all(is_settled)
        });
    }

    fn spawn(&mut self, id: NodeId, engine: Engine, start: impl FnOnce(Duration) -> Membership) {
        let (offset, rate) = (self.rng.random_range(secs(0)..secs(1000)), self.rng.random_range(0.95..1.05));
        let membership = start(offset + self.now.mul_f64(rate));
        let (gaps, heard_at) = Default::default();
        self.nodes.insert(id, Box::new(Node { membership, engine, offset, rate, gaps, heard_at }));
        self.pump(id);
    }

    /// A replica tells of its own bad disk, and the node with the devices of the fills that are done.
    fn report_disks(&mut self, id: NodeId) {
        let (status, engine) = (self.status(id), self.engine(id));
        let Some(view) = engine.view.as_ref().filter(|view| view.id == status.view) else { return };
        let mut news = Vec::new();
        match (engine.has_bad_disk, status.bad_disks.contains(&id)) {
            (true, false) if status.replicas.iter().any(|it| it.node == id) => {
                news.push((id, DiskNews::Failed))
            }
            (false, true) if engine.disk_stopped_at.is_none() => news.push((id, DiskNews::Mended)),
            _ => {}
        }
        if engine.disk_stopped_at.is_some_and(|at| self.now > at + secs(3)) && !status.bad_disks.contains(&id)
        {
            news.push((id, DiskNews::Lagging));
        }
        if view.devices == id && self.now >= engine.whole_at + engine.fill_lag {
            let can_seal = |node| self.nodes.get(&node).is_some_and(|it| !it.engine.has_bad_disk);
            let filled = status.replicas.iter().filter(|it| !it.seeded && can_seal(it.node));
            news.extend(filled.map(|it| (it.node, DiskNews::Sealed)));
        }
        self.oracle.observe_replicas(status.view, &status.replicas);
        for (node, news) in news {
            self.oracle.sealed.extend((news == DiskNews::Sealed).then_some((status.view, node)));
            self.nodes.get_mut(&id).unwrap().membership.report_disk(status.view, node, news);
        }
    }

    fn claim_room(&mut self, id: NodeId) {
        let Node { membership, engine, .. } = &mut **self.nodes.get_mut(&id).unwrap();
        let is_due = |view: &&Arc<View>| view.id > engine.claimed && !engine.has_hung_folder;
        let Some(view) = engine.view.as_ref().filter(is_due) else { return };
        let pages = engine.spill_pages.unwrap_or(self.setup.spill_pages);
        let is_met = view.room(id).unwrap().most_disk_pages() <= pages.into();
        self.oracle.claimed.extend(is_met.then_some((view.id, id)));
        engine.claimed = view.id;
        membership.set_spill_room(pages);
        membership.handle_claim(view.id, is_met);
    }

    fn keep_alive(&mut self, id: NodeId) {
        let (now, node) = (self.now, &mut **self.nodes.get_mut(&id).unwrap());
        let peers = node.engine.view.as_ref().map(|view| keepalive_peers(view, id)).unwrap_or_default();
        node.gaps.watch(peers.clone());
        node.gaps.handle_look(now, |peer| Some(now - *node.heard_at.get(&peer)?));
        peers.into_iter().for_each(|peer| self.send((id, peer), Packet::Keepalive));
    }

    fn tick(&mut self) {
        let end = self.now + TICK;
        while let Some((at, link, packet)) = self.network.receive(end) {
            self.now = self.now.max(at);
            self.deliver(link, packet);
        }
        self.now = end;
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            if !self.network.is_paused(id) {
                if self.setup.has_keepalives && end.as_millis() % KEEPALIVE.as_millis() < TICK.as_millis() {
                    self.keep_alive(id);
                }
                let node = self.nodes.get_mut(&id).unwrap();
                node.membership.set_overdue(node.gaps.overdue());
                node.membership.handle_tick(node.offset + end.mul_f64(node.rate));
                let is_in_doubt =
                    node.membership.expects_loss() && (node.engine.has_bad_disk || node.engine.has_slow_disk);
                let is_stopped = node.engine.disk_stopped_at.is_some_and(|at| end > at + secs(1));
                node.membership.set_disk_in_doubt(is_in_doubt || is_stopped);
                self.report_disks(id);
                self.claim_room(id);
                self.pump(id);
            }
        }
    }

    fn deliver(&mut self, (from, to): Link, packet: Packet) {
        let Some(node) = self.nodes.get_mut(&to) else { return };
        node.heard_at.insert(from, self.now);
        match packet {
            Packet::Keepalive => return,
            Packet::Membership(bytes) => {
                let now = node.offset + self.now.mul_f64(node.rate);
                node.membership.handle_message(from, postcard::from_bytes(&bytes).unwrap(), now);
            }
            Packet::Marker(view, epoch) => node.engine.handle_marker(view, epoch),
        }
        self.pump(to);
    }

    /// Lets one node's membership and engine act on each other until both are done.
    fn pump(&mut self, id: NodeId) {
        let mut node = self.nodes.remove(&id).unwrap();
        loop {
            if let Some(event) = node.membership.poll_event() {
                if let Event::Probe(to) = event {
                    self.probe((id, to));
                }
                self.observe(&mut node.engine, &event);
                node.engine.handle_event(event);
            } else if let Some((to, message)) = node.membership.poll_message() {
                if node.engine.lanes.contains(&to) {
                    let bytes = postcard::to_stdvec(&message).unwrap();
                    (self.now, id, to, &bytes).hash(&mut self.trace);
                    self.messages += 1;
                    self.send((id, to), Packet::Membership(bytes));
                }
            } else if node.engine.departure.is_some() {
                break;
            } else if let Some((view, epoch)) = node.engine.poll_cut(self.now) {
                node.engine.next_cut_at = self.now + self.setup.epoch_length;
                for peer in node.engine.view.as_ref().unwrap().peers_of(id) {
                    assert!(node.engine.lanes.contains(&peer), "no lanes to a member");
                    self.send((id, peer), Packet::Marker(view, epoch));
                }
            } else if let Some((view, epoch, staged)) = node.engine.poll_staged() {
                self.oracle.observe_staged(id, view, epoch, staged);
                node.membership.handle_staged(view, epoch, staged);
            } else {
                break;
            }
        }
        self.nodes.insert(id, node);
    }

    fn observe(&mut self, engine: &mut Engine, event: &Event) {
        match event {
            Event::Committed(epoch) => self.oracle.observe_commit(engine.view.as_ref().unwrap(), *epoch),
            Event::Seed => self.oracle.observe_seeding(engine.view.as_ref().unwrap()),
            Event::DropUnseeded => _ = self.oracle.given_up.insert(engine.view.as_ref().unwrap().id),
            Event::Enter(view) => {
                self.oracle.observe_view(view);
                let seeding = self.rng.random_range(self.setup.seeding.clone());
                let is_seeded =
                    view.stripes.iter().all(|s| s.seeded) && view.replicas.iter().all(|r| r.seeded);
                engine.whole_at = if is_seeded { self.now } else { self.now + seeding };
                engine.next_cut_at = self.now;
            }
            _ => {}
        }
    }

    fn probe(&mut self, link: Link) {
        self.probes += 1;
        if self.network.narrow.contains(&link) {
            self.network.cut(link);
        }
    }

    fn send(&mut self, link: Link, packet: Packet) {
        let delay = self.rng.random_range(self.setup.delay.clone());
        self.network.send(link, packet, self.now + delay);
    }
}

fn new_member(rng: &mut ChaCha8Rng, setup: &Setup) -> Member {
    let id = rng.random_range(1..=u32::MAX);
    Member {
        id: NodeId(id),
        address: (id.to_be_bytes(), 7100).into(),
        pid: id,
        budget_pages: setup.budget_pages + id % (setup.extra_pages + 1),
        spill_pages: setup.spill_pages,
        file_system: 0,
    }
}
