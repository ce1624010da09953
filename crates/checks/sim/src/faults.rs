//! The faults, and when they strike.
//!
//! Epochs follow each other closely, so a fault at a random moment hits every step of cut, stage and commit.
//! A new view often draws the next fault at once, to hit restoring and moving. After a failover, rebuilding and
//! seeding begin with the third epoch if output is held for them, and else wait for the recovery grace.
//! [`Faults::InRepair`] aims at that epoch, and [`Faults::Late`] at the end of the grace.
//!
//! Pauses and cuts always end, so the guest must finish after any number of them. Most crashes wait until
//! they can be survived. The rest may be a second loss, after which the guest need only do nothing wrong.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use spanvm_engine::{Engine, Status};
use spanvm_membership::{MIN_PROTECTED_MEMBERS, Member, View};
use spanvm_units::{Epoch, NodeId};

use crate::node::Node;
use crate::pairs::Step;
use crate::scenario::member;
use crate::world::{Event, World};
use crate::{Faults, promised};

/// After a pause or a cut has ended, the eviction that it caused may still be on its way for this long.
const AFTERMATH: Duration = Duration::from_secs(2);
/// The engine's, in a failover's view.
pub(crate) const RECOVERY_GRACE: Duration = Duration::from_secs(1);
pub(crate) const LOOK_AGAIN: Duration = Duration::from_millis(20);
/// From this seed on, the guest is given more RAM shortly before each fault.
pub const FIRST_GROWING_SEED: u64 = 1 << 62;
const LOOK_CLOSELY: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(crate) enum Fault {
    /// One of the kinds below, chosen when it strikes.
    Next,
    /// The same, a little after this epoch has committed.
    NextAfter(Epoch),
    SurvivableCrash,
    Pair(Step),
    Promised(promised::Step),
    /// A member is asked for more RAM.
    Grow,
    Resume(NodeId),
    Heal(NodeId, NodeId),
    /// A new process on the server of an old one. It remembers nothing, whatever its disk holds.
    Restart(Member),
}

pub(crate) struct Nemesis {
    faults_left: u32,
    last_id: NodeId,
    /// Until when each pause or cut may matter.
    disturbances: Vec<Duration>,
    pub last_fault_at: Duration,
    pub may_have_lost_two: bool,
    /// The guest must stay frozen until then.
    pub no_view_before: Duration,
}

impl Nemesis {
    pub fn new(rng: &mut ChaCha8Rng, faults: Faults, first: &View) -> Self {
        let faults_left = match faults {
            Faults::Network | Faults::Pairs => 0,
            Faults::All | Faults::Survivable => rng.random_range(1..=6),
            Faults::Late | Faults::InRepair | Faults::SecondParity => rng.random_range(2..=8),
            Faults::Power
            | Faults::PowerAndAll
            | Faults::PowerAndBadLogs
            | Faults::PowerAndLapses
            | Faults::Suspensions => rng.random_range(3..=10),
            Faults::Promised => rng.random_range(4..=12),
        };
        let (disturbances, last_fault_at, may_have_lost_two) = Default::default();
        Self {
            faults_left,
            last_id: NodeId(first.members.len() as u32),
            disturbances,
            last_fault_at,
            may_have_lost_two,
            no_view_before: Duration::ZERO,
        }
    }

    /// Says whether the run has another fault left, and counts it.
    pub fn take_fault(&mut self) -> bool {
        self.faults_left.checked_sub(1).map(|left| self.faults_left = left).is_some()
    }

    pub fn new_id(&mut self) -> NodeId {
        self.last_id = self.last_id.next();
        self.last_id
    }
}

impl World {
    pub fn plan_fault(&mut self) {
        let delay = self.scenario.length.mul_f64(self.rng.random_range(0.0..0.5));
        self.plan(self.now + delay, Event::Fault(Fault::Next));
        if self.seed >= FIRST_GROWING_SEED {
            let lead = Duration::from_millis(self.rng.random_range(0..300));
            self.plan(self.now + delay.saturating_sub(lead), Event::Fault(Fault::Grow));
        }
    }

    fn grow(&mut self) {
        let ram_pages = self.view.shape.ram_pages + self.rng.random_range(1..40);
        if let Some(asked) = self.any_member().filter(|id| !self.nodes[id].paused) {
            let answer = self.nodes[&asked].engine.grow(ram_pages);
            self.note(format!("the guest is to have {ram_pages} pages: {answer:?}"));
            self.plan_turn(asked, self.now);
        }
    }

    pub fn handle_new_view(&mut self, has_lost_member: bool) {
        let faults = self.scenario.setup.faults;
        self.aim_at_view(has_lost_member);
        if faults == Faults::Pairs {
            self.plan_second_crash();
        } else if faults == Faults::SecondParity
            && has_lost_member
            && self.nemesis.faults_left > 0
            && self.rng.random()
        {
            self.nemesis.faults_left -= 1;
            let delay = RECOVERY_GRACE.mul_f64(self.rng.random_range(0.0..1.05));
            self.plan(self.now + delay, Event::Fault(Fault::SurvivableCrash));
        } else if let Some(resume) = self
            .view
            .resume
            .as_ref()
            .filter(|_| faults == Faults::InRepair && has_lost_member && self.can_be_protected())
        {
            self.plan(self.now, Event::Fault(Fault::NextAfter(resume.epoch.next().next())));
        } else if faults.follow_views() {
            // Each node ends it by its own clock, which may be 5% off.
            let grace = RECOVERY_GRACE.mul_f64(self.rng.random_range(0.95..1.05));
            let delay = grace + self.scenario.latency.mul_f64(self.rng.random_range(0.0..40.0));
            self.plan(self.now + delay, Event::Fault(Fault::Next));
        } else if self.rng.random_ratio(1, 3) {
            let delay = self.scenario.latency.mul_f64(self.rng.random_range(0.0..40.0));
            self.plan(self.now + delay, Event::Fault(Fault::Next));
        }
    }

    pub fn inject(&mut self, fault: Fault) {
        match fault {
            Fault::Grow => return self.grow(),
            Fault::Pair(step) => return self.take_pair_step(step),
            Fault::Promised(step) => return self.take_step(step),
            Fault::Next if self.scenario.setup.faults == Faults::Pairs => {
                return self.take_pair_step(Step::First);
            }
            Fault::Next if self.nemesis.faults_left == 0 => return,
            Fault::Next => self.strike(),
            Fault::NextAfter(epoch) => {
                let latency = self.scenario.latency;
                return match self.nodes.values().any(|node| node.engine.membership().epoch >= epoch) {
                    true => {
                        let delay = latency.mul_f64(self.rng.random_range(0.0..40.0));
                        self.plan(self.now + delay, Event::Fault(Fault::Next))
                    }
                    false => self.plan(self.now + latency.max(LOOK_CLOSELY), Event::Fault(fault)),
                };
            }
            Fault::SurvivableCrash if self.can_survive_a_crash() => self.crash(),
            Fault::SurvivableCrash => return self.plan(self.now + LOOK_AGAIN, Event::Fault(fault)),
            Fault::Resume(id) => self.resume(id),
            Fault::Heal(from, to) => self.network.heal(from, to),
            Fault::Restart(old) => self.join(old),
        }
        self.nemesis.last_fault_at = self.now;
    }

    fn strike(&mut self) {
        self.nemesis.faults_left -= 1;
        self.coverage.faults += 1;
        self.coverage.faults_in_repair += u64::from(self.is_in_repair());
        self.coverage.faults_at_end_of_grace += u64::from(self.is_at_end_of_grace());
        if self.scenario.setup.faults.follow_views() && self.can_survive_a_crash() {
            // The failover draws the next fault.
            return self.crash();
        }
        self.plan_fault();
        if self.strike_power() {
            return;
        }
        let Some(victim) = self.any_member() else { return };
        let others: Vec<NodeId> = self.nodes.keys().copied().filter(|&id| id != victim).collect();
        let Some(&other) = others.choose(&mut self.rng) else { return };
        if self.scenario.setup.faults == Faults::Promised {
            return self.strike_beside_bad_disks(victim, other);
        }
        let both_ways = |other: &NodeId| [(victim, *other), (*other, victim)];
        match self.rng.random_range(0..20) {
            0..6 => self.inject(Fault::SurvivableCrash),
            6 if matches!(
                self.scenario.setup.faults,
                Faults::Survivable | Faults::SecondParity | Faults::Suspensions
            ) =>
            {
                self.inject(Fault::SurvivableCrash)
            }
            6 if self.scenario.setup.faults.keeps_logs() => self.inject(Fault::SurvivableCrash),
            6 => {
                self.nemesis.may_have_lost_two |= !self.can_survive_a_crash();
                self.crash();
            }
            7..10 => self.pause(victim),
            10..12 => self.cut(others.iter().flat_map(both_ways).collect()),
            12 => self.cut(both_ways(&other).into()),
            13 => self.cut(vec![(victim, other)]),
            14 => self.cut(others.iter().map(|&other| (victim, other)).collect()),
            15 => self.cut(others.iter().map(|&other| (other, victim)).collect()),
            16..18 => self.join_beside(victim),
            _ => self.drain(victim, other),
        }
    }

    /// A new server joins, which is as large as that of `like`.
    pub fn join_beside(&mut self, like: NodeId) {
        self.join(member(like, 100 + self.nemesis.last_id.0 as u16, self.nodes[&like].member.budget_pages));
    }

    pub fn drain(&mut self, victim: NodeId, asked: NodeId) {
        let answer = self.nodes[&asked].engine.drain(victim);
        self.note(format!("node {victim} is to be drained: {answer:?}"));
        self.plan_turn(asked, self.now);
    }

    fn any_member(&mut self) -> Option<NodeId> {
        let alive = self.view.members.iter().map(|member| member.id).filter(|id| self.nodes.contains_key(id));
        alive.choose(&mut self.rng)
    }

    /// Whether the newest view is protected once it is whole.
    pub fn can_be_protected(&self) -> bool {
        self.view.members.len() >= MIN_PROTECTED_MEMBERS && self.view.covers_all(&self.view.stripes)
    }

    /// Whether a failover's view has committed, and is not protected yet.
    pub fn is_in_repair(&self) -> bool {
        let is_repairing = |node: &Node| {
            let Status { membership, rollback, .. } = node.engine.status();
            rollback.is_some_and(|it| it.view == self.view.id && it.epoch < membership.epoch)
                && !membership.protected
        };
        self.can_be_protected() && self.nodes.get(&self.view.devices).is_some_and(is_repairing)
    }

    /// Whether the newest view is a failover's, and about as old as its recovery grace is long.
    fn is_at_end_of_grace(&self) -> bool {
        let has_rolled_back =
            |node: &Node| node.engine.status().rollback.is_some_and(|it| it.view == self.view.id);
        (self.now - self.entered_at).abs_diff(RECOVERY_GRACE) <= RECOVERY_GRACE / 5
            && self.nodes.values().any(has_rolled_back)
    }

    pub fn can_survive_a_crash(&self) -> bool {
        let is_protected = |node: &Node| {
            let status = node.engine.status().membership;
            (status.protected || self.view.shape.tolerance.losses() > 1 && status.survives > 0)
                && status.view == self.view.id
                // That is a loss too, which the log may not have heard of.
                && (!node.engine.pool().logs().has_lost_a_log() || status.protected && self.can_be_protected())
        };
        let mut members = self.view.members.iter().map(|member| self.nodes.get(&member.id));
        self.view.members.len() >= MIN_PROTECTED_MEMBERS
            && self.nemesis.disturbances.iter().all(|&until| until < self.now)
            && members.all(|node| node.is_some_and(is_protected))
    }

    fn crash(&mut self) {
        let Some(victim) = self.any_member() else { return };
        self.cut_some_lanes_of(victim);
        // A guest with a second parity keeps its size, so that it can go on losing nodes.
        let restart = self.rng.random_ratio(3, 4) || self.view.shape.tolerance.losses() > 1;
        self.stop(victim, restart);
    }

    /// Of what a node had sent when it crashed, some lanes still deliver.
    pub fn cut_some_lanes_of(&mut self, victim: NodeId) {
        self.note(format!("node {victim} crashes"));
        for other in self.nodes.keys().copied().collect::<Vec<_>>() {
            if self.rng.random() {
                self.network.cut(victim, other);
            }
        }
    }

    pub fn stop(&mut self, id: NodeId, restart: bool) {
        let node = self.nodes.remove(&id).expect("only a running node stops");
        if restart {
            let delay = self.outage();
            self.plan(self.now + delay, Event::Fault(Fault::Restart(node.member)));
        }
    }

    fn join(&mut self, like: Member) {
        if self.power.is_cut || self.scenario.setup.faults.stops_all_nodes() && self.is_serving(&like) {
            return;
        }
        let me = member(self.nemesis.new_id(), like.address.port(), like.budget_pages);
        let me = Member { spill_pages: self.scenario.setup.frames.spill_pages(me.id), ..me };
        self.note(format!("node {} starts on server {}", me.id, me.address.port()));
        let contacts = self.nodes.values().map(|node| node.member).collect();
        self.start_node(me, None, |host, pool| Engine::join(me, host, pool, contacts));
    }

    fn pause(&mut self, id: NodeId) {
        let until = self.disturb();
        self.note(format!("node {id} is paused until {until:.3?}"));
        self.nodes.get_mut(&id).expect("the victim is running").paused = true;
        self.excuse_log(id, until);
        self.plan(until, Event::Fault(Fault::Resume(id)));
    }

    fn resume(&mut self, id: NodeId) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        (node.paused, node.turn_at) = (false, None);
        self.plan_turn(id, self.now);
        for packet in self.held.extract_if(.., |packet| packet.route.1 == id).collect::<Vec<_>>() {
            self.plan(self.now, Event::Arrival(packet));
        }
    }

    /// The links heal one by one.
    fn cut(&mut self, links: Vec<(NodeId, NodeId)>) {
        let until = self.disturb();
        let names: Vec<String> = links.iter().map(|(from, to)| format!("{from}>{to}")).collect();
        self.note(format!("links {} are cut until {until:.3?}", names.join(" ")));
        for (from, to) in links {
            self.network.cut(from, to);
            let healing = self.now + (until - self.now).mul_f64(self.rng.random_range(0.9..1.0));
            self.plan(healing, Event::Fault(Fault::Heal(from, to)));
        }
    }

    /// Starts a pause or a cut, and says when it ends.
    fn disturb(&mut self) -> Duration {
        let until = self.now + self.outage();
        self.nemesis.disturbances.push(until + AFTERMATH);
        until
    }

    /// Far below the timeouts, near them, or well above.
    pub fn outage(&mut self) -> Duration {
        let longest_ms = *[100, 3_000, 8_000].choose(&mut self.rng).expect("there are choices");
        Duration::from_millis(self.rng.random_range(1..longest_ms))
    }
}
