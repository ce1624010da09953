//! One run: a queue of events in simulated time, and the judges that watch them.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxBuildHasher;
use spanvm_engine::{Counters, Engine, Switches, Worked};
use spanvm_membership::{Departure, State, View};
use spanvm_profile::Count;
use spanvm_units::{Epoch, MIN_PROTECTED_MEMBERS, NodeId, ViewId};

use crate::client::Client;
use crate::faults::{Fault, Nemesis};
use crate::ledger::Ledger;
use crate::network::{Network, Packet};
use crate::node::{Effect, Node, Skew};
use crate::operator::Standstill;
use crate::power::{self, Power};
use crate::replay::Replayer;
use crate::scenario::{Cores, Faults, Frames, Scenario, Setup};
use crate::{Coverage, Report, Violation, ensure};

/// How long after its last fault a guest may go without finishing. The slowest network needs most of it.
const PATIENCE: Duration = Duration::from_secs(240);
/// How long a guest that cannot go on is watched for doing so.
const STALL_WATCH: Duration = Duration::from_secs(15);

pub(crate) enum Event {
    Turn(NodeId),
    Arrival(Packet),
    Fault(Fault),
    Operator(Standstill),
    Power(power::Step),
}

pub(crate) struct World {
    pub seed: u64,
    pub rng: ChaCha8Rng,
    pub now: Duration,
    pub scenario: Scenario,
    /// By time, and then in the order in which they were planned.
    events: BTreeMap<(Duration, u64), Event>,
    planned: u64,
    pub nodes: BTreeMap<NodeId, Node>,
    pub network: Network,
    pub nemesis: Nemesis,
    pub power: Power,
    /// Packets for paused nodes.
    pub held: Vec<Packet>,
    /// When to damage a message, with the next time last.
    pub damage_at: Vec<Duration>,
    /// The newest view that any node has entered.
    pub view: View,
    pub entered_at: Duration,
    /// The last epoch that a view of two members has committed.
    last_commit_of_two: Option<Epoch>,
    /// The view in which output last left, or `survives` was taken at its word.
    pub last_shown_in: ViewId,
    /// Whether the newest view lacks some stripes, or makes those that the one before it lacked.
    has_begun_without_parity: bool,
    pub ledger: Ledger,
    /// Made for the first chunk.
    replayer: Option<Replayer>,
    client: Client,
    fingerprint: u64,
    timeline: Vec<(Duration, String)>,
    pub coverage: Coverage,
}

impl World {
    pub fn new(seed: u64, setup: Setup, switches: Switches) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let scenario = Scenario::choose(seed, &mut rng, setup, switches);
        let view = View::clone(&scenario.spec.view);
        let (now, events, planned, nodes, held, client, fingerprint, timeline, coverage) = Default::default();
        let (network, ledger) = (Network::new(scenario.latency), Ledger::new(&view, &scenario.segments));
        let nemesis = Nemesis::new(&mut rng, setup.faults, &view);
        Self {
            seed,
            rng,
            now,
            scenario,
            events,
            planned,
            nodes,
            network,
            nemesis,
            power: Power::default(),
            held,
            damage_at: Vec::new(),
            view,
            entered_at: now,
            last_commit_of_two: None,
            last_shown_in: ViewId(0),
            has_begun_without_parity: false,
            ledger,
            replayer: None,
            client,
            fingerprint,
            timeline,
            coverage,
        }
    }

    /// Every other million of seeds counts markers by census, as a large cluster does. Half of those change over
    /// between four members and five.
    pub fn most_meshed(&self) -> usize {
        if (self.seed / 1_000_000).is_multiple_of(2) { usize::MAX } else { self.seed as usize % 2 * 4 }
    }

    pub fn run(mut self) -> Report {
        self.note(format!(
            "{} nodes, {:?}, latency {:?}",
            self.view.members.len(),
            self.view.shape,
            self.scenario.latency
        ));
        let (spec, segments) = (self.scenario.spec.clone(), self.scenario.segments.clone());
        for member in self.view.members.clone() {
            self.start_node(member, None, |host, pool| Engine::boot(member.id, host, pool, &spec, &segments));
        }
        self.plan_power();
        self.plan_fault();
        self.plan(self.now, Event::Operator(Standstill::new()));
        let violation = self.run_to_the_end().err();
        if violation.is_some() {
            let accounts: Vec<_> = self
                .nodes
                .iter()
                .map(|(id, node)| format!("node {id}: {:?}", node.engine.status()))
                .collect();
            accounts.into_iter().for_each(|account| self.note(account));
        }
        for counts in self.nodes.values().map(|node| node.engine.readings().counts) {
            self.coverage.delegations += counts.get(Count::Delegations);
            self.coverage.delegation_waits += counts.get(Count::DelegationWaits);
            self.coverage.crossing_delegations += counts.get(Count::CrossingDelegations);
            self.coverage.blank_reads += counts.get(Count::BlankReads);
            self.coverage.filled_pages += counts.get(Count::FilledPages);
            self.coverage.repeated_pages += counts.get(Count::RepeatedPages);
            self.coverage.time_slices += counts.get(Count::TimeSlices);
            self.coverage.loans += counts.get(Count::Loans);
            self.coverage.crossing_loans += counts.get(Count::CrossingLoans);
            self.coverage.line_recalls += counts.get(Count::LineRecalls);
            self.coverage.line_write_backs += counts.get(Count::LineWriteBacks);
            self.coverage.runahead_instructions += counts.get(Count::RunaheadInstructions);
            self.coverage.stale_chunks += counts.get(Count::StaleChunks);
            self.coverage.repeated_votes += counts.get(Count::RepeatedVotes);
            self.coverage.held_chunks += counts.get(Count::HeldChunks);
            self.coverage.turns += counts.get(Count::LoopTurns);
            self.coverage.followed_loads += counts.get(Count::FollowedLoads);
            self.coverage.evictions += counts.get(Count::Evictions);
            self.coverage.credited_writes += counts.get(Count::CreditedWrites);
            self.coverage.temporary_frames += counts.get(Count::TemporaryFrames);
            self.coverage.promotions += counts.get(Count::Promotions);
            self.coverage.prefetches += counts.get(Count::Prefetches);
            self.coverage.runahead_pages += counts.get(Count::RunaheadPages);
            self.coverage.working_set_pages += counts.get(Count::WorkingSetPages);
        }
        let history = self.nodes.values().take(1).flat_map(|node| node.engine.membership().history);
        let count = |words| history.clone().filter(|news| news.contains(words)).count() as u64;
        self.coverage.failed_claims += count("parity is not made");
        self.coverage.lost_logs += count("second parity is given up");
        let Self { seed, fingerprint, timeline, coverage, .. } = self;
        Report { seed, violation, fingerprint, timeline, coverage }
    }

    fn run_to_the_end(&mut self) -> Result<(), Violation> {
        while !self.client.finished {
            let Some(((time, _), event)) = self.events.pop_first() else { break };
            self.now = time;
            match event {
                Event::Turn(id) => self.take_turn(id)?,
                Event::Arrival(packet) => self.deliver(packet)?,
                Event::Fault(fault) => self.inject(fault),
                Event::Power(step) => self.take_power_step(step)?,
                Event::Operator(before) => self.look_for_want_of_room(&before)?,
            }
            for (time, packet) in self.network.flush(self.now, &mut self.rng) {
                self.plan(time, Event::Arrival(packet));
            }
            let quiet_for = self.now.saturating_sub(self.nemesis.last_fault_at);
            if self.nemesis.may_have_lost_two && quiet_for > STALL_WATCH {
                if self.rescue_survivor()? {
                    continue;
                }
                self.coverage.frozen_for_good += 1;
                break;
            }
            if quiet_for > STALL_WATCH && self.is_frozen_by_refusal() {
                self.coverage.frozen_by_refusals += 1;
                break;
            }
            ensure!(quiet_for < PATIENCE, "the guest has not finished {PATIENCE:?} after the last fault");
        }
        let peak = |counters: Counters| counters.peak_ram_pages + counters.peak_spilled_pages;
        let leak =
            self.nodes.iter().find(|(_, node)| peak(node.engine.status().counters) > Frames::PLENTY as u64);
        ensure!(leak.is_none(), "node {:?} leaks frames", leak.map(|(id, _)| id));
        Ok(())
    }

    fn take_turn(&mut self, id: NodeId) -> Result<(), Violation> {
        let Some(node) =
            self.nodes.get_mut(&id).filter(|node| !node.paused && node.turn_at == Some(self.now))
        else {
            return Ok(());
        };
        *node.host.now.lock() = node.clock.host_time(self.now);
        node.turn_at = None;
        let has_poller = self.scenario.setup.cores == Cores::DedicatedPoller && self.now.as_millis() % 16 < 8;
        let [first, second] = &mut node.workers;
        let first = if has_poller { node.engine.work_for_boosted(first) } else { node.engine.work(first) };
        let worked = [first, node.engine.work(second)] != [Worked::No; 2];
        node.seal_replicas();
        node.report_disk(self.now);
        node.claim_room(self.scenario.setup.frames);
        let alarm = node.clock.world_time(node.engine.handle_time());
        let next = if worked || node.engine.has_work() { self.now } else { alarm.max(self.now) };
        let departure = node.engine.departure();
        let next = match self.drive_log(id) {
            Some(sync_ends_at) => next.min(sync_ends_at),
            None => next,
        };
        self.plan_turn(id, next);
        self.judge(id)?;
        if let Some(departure) = departure {
            self.note(format!("node {id} is out: {departure}"));
            self.stop(id, departure == Departure::Evicted);
        }
        Ok(())
    }

    fn deliver(&mut self, packet: Packet) -> Result<(), Violation> {
        let (from, to, lane) = packet.route;
        let Some(node) = self.nodes.get(&to) else { return Ok(()) };
        if node.paused {
            self.held.push(packet);
            return Ok(());
        }
        *node.host.now.lock() = node.clock.host_time(self.now);
        for mut frame in self.network.receive(&packet, &mut self.rng) {
            self.fingerprint = FxBuildHasher.hash_one((self.fingerprint, self.now, &frame));
            let is_damaged = self.damages(to, &mut frame);
            let taken = self.nodes[&to].engine.handle_message(from, &frame);
            if is_damaged {
                ensure!(taken.is_err(), "node {to} took a damaged message");
                continue;
            }
            taken.map_err(|refused| {
                Violation(format!("node {to} refused from {from} on {lane:?}: {refused}"))
            })?;
        }
        self.plan_turn(to, self.now);
        self.judge(to)
    }

    /// Passes on and checks what a node has just done.
    fn judge(&mut self, id: NodeId) -> Result<(), Violation> {
        let effects = std::mem::take(&mut *self.nodes[&id].host.effects.lock());
        self.note_mark(id)?;
        for effect in effects {
            match effect {
                Effect::Send(to, lane, message) => self.network.send((id, to, lane), &message),
                Effect::Handover(handover, content) => {
                    self.coverage.handovers += 1;
                    self.ledger.check(id, &handover, &*content)?;
                }
                Effect::LineHandover(handover) => {
                    self.coverage.line_handovers += u64::from(handover.word.is_none());
                    self.coverage.word_handovers += u64::from(handover.word.is_some());
                    self.ledger.check_line(id, &handover)?;
                }
                Effect::Blank(view, epoch, page) => {
                    self.coverage.skipped_clears += 1;
                    self.ledger.check_blank(id, view, epoch, page)?;
                }
                Effect::Chunk(chunk) => {
                    self.coverage.chunks += 1;
                    self.coverage.near_chunks += u64::from(chunk.near.iter().any(|it| it.before != it.after));
                    self.coverage.drifted_chunks += u64::from(self.ledger.has_drifted(&chunk));
                    let replayer =
                        self.replayer.get_or_insert_with(|| Replayer::new(&self.scenario.segments));
                    replayer.replay(id, &chunk, &mut self.ledger)?;
                }
                Effect::Enter(view) => self.enter(view)?,
                Effect::Vcpus(count) => {
                    let is_gathering =
                        count == self.view.hosts.len() && self.view.vcpus_on(id).count() < count;
                    self.coverage.gatherings += u64::from(is_gathering);
                    self.coverage.moves += 1;
                }
                Effect::Disk(view, request) => self.serve_disk(id, view, &request),
                Effect::WakeClients => {
                    let (engine, before) = (&self.nodes[&id].engine, self.client.bytes_read());
                    let read =
                        |view: &View| engine.with_board(view.id, |board, mark| self.client.read(board, mark));
                    engine.view().as_deref().and_then(read).transpose()?;
                    if self.client.bytes_read() > before {
                        self.judge_new_output(id)?;
                    }
                    self.judge_outside(id, self.client.bytes_read())?;
                }
            }
        }
        Ok(())
    }

    /// Nothing is released unless it is protected, or the last commit had only two members. Those must then [outlive either](Self::rescue_survivor).
    fn judge_new_output(&mut self, id: NodeId) -> Result<(), Violation> {
        let (engine, view) = (&self.nodes[&id].engine, &self.view);
        let status = engine.membership();
        // The node may have entered a view whose effect has yet to be routed.
        let members =
            engine.view().map_or(view.members.len(), |its| its.members.len().min(view.members.len()));
        let is_a_pair = members < MIN_PROTECTED_MEMBERS || Some(status.epoch) <= self.last_commit_of_two;
        let is_refusal = |news: &String| {
            news.starts_with(&format!("view {}:", view.id)) && news.contains("parity is not made")
        };
        if self.has_begun_without_parity || status.history.iter().any(is_refusal) {
            self.coverage.outputs_on_spare_parity +=
                u64::from(status.protected && !self.has_begun_without_parity);
        }
        self.last_shown_in = status.view;
        if view.shape.protect && is_a_pair {
            // `survives` is 0 in a freeze, and while a third member waits for its vote.
            let is_settled =
                status.state == State::Running && status.view == view.id && view.members.len() == 2;
            ensure!(
                !is_settled || status.survives > 0,
                "node {id} of a pair released output that its loss would take back"
            );
        } else if view.shape.protect {
            ensure!(engine.is_protected(), "node {id} released output that one more loss would take back");
            self.coverage.outputs_after_repair +=
                u64::from(engine.status().rollback.is_some_and(|it| it.view == self.view.id));
        }
        Ok(())
    }

    fn enter(&mut self, view: View) -> Result<(), Violation> {
        ensure!(view.id != self.view.id || view == self.view, "there are two views {}", view.id);
        let Some(commit) = view.resume.as_ref().map(|resume| resume.epoch).filter(|_| view.id > self.view.id)
        else {
            return Ok(());
        };
        view.check().map_err(|flaw| Violation(format!("view {}: {flaw}", view.id)))?;
        // A view may have one replica only where disks are bad.
        let has_sound_disks = self.scenario.setup.faults != Faults::Promised;
        if has_sound_disks && view.shape.protect && view.members.len() > 1 && view.replicas.len() < 2 {
            return Err(Violation(format!("view {}: the disks have one replica", view.id)));
        }
        if view.id == self.view.id.next() {
            // Only a refusal or a second parity lets a guest leave a view in the midst of a rebuild.
            let may_be_undo = self.coverage.refusals > 0 && view.members.len() == self.view.members.len();
            view.check_follows(&self.view, true)
                .or_else(|_| {
                    view.check_follows(&self.view, view.shape.tolerance.losses() == 1 && !may_be_undo)
                })
                .map_err(|flaw| Violation(format!("view {}: {flaw}", view.id)))?;
        }
        let covered: BTreeSet<_> = view.stripes.iter().flat_map(|stripe| &stripe.slabs).collect();
        self.coverage.views_without_parity += u64::from(covered.len() < view.homes.len());
        self.coverage.growths += u64::from(view.shape.ram_pages > self.view.shape.ram_pages);
        let members: Vec<u32> = view.members.iter().map(|member| member.id.0).collect();
        self.note(format!("view {} of {members:?} starts from epoch {commit}", view.id));
        self.ledger.enter(view.id, view.shape.ram_pages, commit);
        if self.view.members.len() < MIN_PROTECTED_MEMBERS {
            self.last_commit_of_two = Some(commit);
        }
        ensure!(
            self.now >= self.nemesis.no_view_before,
            "view {} goes on without two nodes that may be alive",
            view.id
        );
        let stripes: BTreeSet<_> = view.inheritances.iter().map(|it| it.from.stripe).collect();
        self.coverage.double_rebuilds += u64::from(stripes.len() < view.inheritances.len());
        self.coverage.resumed_rebuilds +=
            u64::from(view.inheritances.iter().any(|it| self.view.inheritances.contains(it)));
        self.coverage.views += 1;
        self.coverage.copied_parities += view.fills().filter(|fill| fill.base.is_some()).count() as u64;
        self.coverage.rebuilds += u64::from(view.inheritances.iter().any(|slab| slab.from.slabs.len() > 1));
        let has_lost_member = view.members.len() < self.view.members.len();
        self.power.redundant_from.take_if(|_| has_lost_member || view.members.len() < MIN_PROTECTED_MEMBERS);
        self.has_begun_without_parity =
            !view.covers_all(view.stripes.iter().filter(|it| it.seeded || has_lost_member));
        (self.view, self.entered_at) = (view, self.now);
        self.handle_new_view(has_lost_member);
        Ok(())
    }

    pub fn add(&mut self, node: Node) {
        let id = node.member.id;
        self.nodes.insert(id, node);
        self.plan_turn(id, self.now);
    }

    pub fn skewed_clock(&mut self) -> Skew {
        Skew {
            ahead: Duration::from_secs(self.rng.random_range(0..100_000)),
            rate: self.rng.random_range(0.95..1.05),
        }
    }

    /// Gives a node a turn a little after `time`, unless it has an earlier one.
    pub fn plan_turn(&mut self, id: NodeId, time: Duration) {
        let time = time + self.scenario.turn.mul_f64(self.rng.random_range(0.1..2.0));
        if let Some(node) =
            self.nodes.get_mut(&id).filter(|node| node.turn_at.is_none_or(|planned| time < planned))
        {
            node.turn_at = Some(time);
            self.plan(time, Event::Turn(id));
        }
    }

    pub fn plan(&mut self, time: Duration, event: Event) {
        self.planned += 1;
        self.events.insert((time, self.planned), event);
    }

    pub fn note(&mut self, event: String) {
        self.timeline.push((self.now, event));
    }
}
