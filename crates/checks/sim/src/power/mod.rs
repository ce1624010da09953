//! Power cuts and suspensions, and the folders that outlive them.
//!
//! A cut takes every node: at one instant, within a few messages of each other, or so far apart that the rest fail over and go on
//! meanwhile. Now and then only the processes end, and what they had not synced may be lost by a later cut.

mod folder;
mod outside;
mod probe;
mod resume;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use spanvm_board::DiskRequest;
use spanvm_engine::{Engine, Host, RedoLog};
use spanvm_membership::{MIN_PROTECTED_MEMBERS, Member, Suspension, SuspensionStep, View};
use spanvm_memory::Pool;
use spanvm_protection::redo::{Durability, Origin, Point, Standing, Tuning, Writer};
use spanvm_units::{Code, NodeId, ViewId};

use self::folder::{Drive, Folder};
pub(crate) use self::outside::DISK_BYTES;
use self::outside::Outside;
use crate::faults::{Fault, LOOK_AGAIN, RECOVERY_GRACE};
use crate::node::Node;
use crate::world::{Event, World};
use crate::{Faults, Violation, Work, ensure};

const PROBES_PER_RUN: f64 = 6.0;
/// For how long bad disks may hold output, beside logs that lapse.
const LONGEST_HOLD: Duration = Duration::from_secs(5);
/// Longer than any sync takes that began during a hang, a failure or a pause.
const AFTERMATH: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) enum Step {
    /// What a node's other threads and its client do all the time.
    Attend,
    /// One of the probes that go on throughout the run, or one more.
    Probe {
        repeats: bool,
    },
    Cut,
    /// The disks under some logs hang or fail for a while.
    Trouble,
    Suspend,
    Off(NodeId),
    Resume,
    DiskDone(NodeId, ViewId, u64, Vec<u8>),
}

#[derive(Default)]
pub(crate) struct Power {
    /// By server.
    folders: BTreeMap<u16, Folder>,
    drives: BTreeMap<NodeId, Drive>,
    shares: BTreeMap<(ViewId, NodeId), Vec<Vec<u8>>>,
    /// The replicas that were sealed within a view, which their folders would show.
    seals: BTreeSet<(ViewId, NodeId)>,
    outside: Outside,
    /// The newest durable mark that any node has known.
    mark: Point,
    /// Whether that is only a commit, since the logs have lapsed.
    has_lapsed: bool,
    /// The mark with which the last lapse began, and the newest that the logs are said to show by themselves.
    lapsed_at: Point,
    floor: Point,
    /// When the mark last moved, or the guest last lacked a node.
    moved_at: Duration,
    /// The commit from which on any one folder may be missing, unless a member has been lost since.
    pub redundant_from: Option<Point>,
    /// From the first node's loss of power until the resume.
    pub is_cut: bool,
    /// Whether any log has been late.
    has_had_late_log: bool,
    is_suspending: bool,
    suspended_in: Option<Arc<View>>,
}

impl World {
    pub fn plan_power(&mut self) {
        let setup = self.scenario.setup;
        if setup.faults.stops_all_nodes() || setup.work == Work::Exchanging {
            self.plan_power_step(Duration::ZERO, Step::Attend);
        }
        if setup.faults.keeps_logs() {
            self.plan_power_step(Duration::ZERO, Step::Probe { repeats: true });
        }
    }

    /// Says whether it has chosen the next fault. Of the guests with two parities, half meet no other fault than crashes.
    pub fn strike_power(&mut self) -> bool {
        let faults = self.scenario.setup.faults;
        if !faults.stops_all_nodes() {
            return false;
        } else if faults == Faults::PowerAndLapses {
            let step = if self.rng.random_ratio(2, 3) { Step::Trouble } else { Step::Cut };
            self.plan_power_step(Duration::ZERO, step);
        } else if faults == Faults::PowerAndBadLogs && self.rng.random_ratio(1, 3) {
            self.plan_power_step(Duration::ZERO, Step::Trouble);
        } else if faults != Faults::Power && self.rng.random_ratio(2, 3) {
            let only_crashes = self.seed.is_multiple_of(4);
            if only_crashes {
                self.inject(Fault::SurvivableCrash);
            }
            return only_crashes;
        } else if faults.keeps_logs() && self.rng.random_ratio(5, 6) {
            self.plan_power_step(Duration::ZERO, Step::Cut);
        } else {
            self.power.is_suspending = true;
        }
        true
    }

    /// A new view draws a probe of its first commits. A failover's draws one of its repair, and often a second loss or a cut.
    pub fn aim_at_view(&mut self, has_lost_member: bool) {
        if !self.scenario.setup.faults.keeps_logs() {
            return;
        }
        self.coverage.unlogged_rebuilds +=
            u64::from(self.view.inheritances.iter().any(|it| it.from.code == Code::Weighted));
        let soon = self.scenario.latency.mul_f64(self.rng.random_range(0.0..60.0));
        self.plan_power_step(soon, Step::Probe { repeats: false });
        if has_lost_member {
            let [probe, fault] =
                [(); 2].map(|()| soon + RECOVERY_GRACE.mul_f64(self.rng.random_range(0.0..1.2)));
            self.plan_power_step(probe, Step::Probe { repeats: false });
            match self.rng.random_range(0..4) {
                0 | 1 if self.scenario.setup.faults != Faults::Power && self.nemesis.take_fault() => {
                    self.plan(self.now + fault, Event::Fault(Fault::SurvivableCrash))
                }
                2 if self.nemesis.take_fault() => self.plan_power_step(fault, Step::Cut),
                _ => {}
            }
        }
    }

    pub fn take_power_step(&mut self, step: Step) -> Result<(), Violation> {
        match step {
            Step::Attend => {
                Vec::from_iter(self.nodes.keys().copied()).into_iter().for_each(|id| self.attend(id));
                self.plan_power_step(LOOK_AGAIN, step);
                self.judge_hold()?;
            }
            Step::Probe { repeats: false } => self.probe()?,
            Step::Probe { repeats: true } => {
                self.probe()?;
                let delay = self.scenario.length.mul_f64(self.rng.random_range(0.0..2.0 / PROBES_PER_RUN));
                self.plan_power_step(delay, step);
            }
            Step::Cut if self.power.is_cut => {}
            Step::Cut if self.power.mark == Point::default() || self.power.has_lapsed => {
                self.plan_power_step(LOOK_AGAIN, step)
            }
            // They might lapse before the last node has gone.
            Step::Cut if self.scenario.setup.faults == Faults::PowerAndLapses => {
                self.cut_power(Duration::ZERO);
                Vec::from_iter(self.nodes.keys().copied()).into_iter().for_each(|id| self.switch_off(id));
            }
            Step::Cut => {
                let spreads = [Duration::ZERO, 30 * self.scenario.latency, Duration::from_secs(6)];
                let spread = *spreads.choose(&mut self.rng).expect("there are choices");
                self.cut_power(spread);
            }
            // The logs might lapse before a cut that is already planned.
            Step::Trouble if self.power.is_cut && self.scenario.setup.faults == Faults::PowerAndLapses => {}
            Step::Trouble => self.trouble_disks(),
            Step::Suspend => self.power.is_suspending |= !self.power.is_cut,
            Step::Off(id) => self.switch_off(id),
            Step::Resume => {
                self.nemesis.last_fault_at = self.now;
                if self.rng.random_ratio(4, 5) {
                    for folder in self.power.folders.values_mut() {
                        self.coverage.torn_folders += u64::from(folder.lose_power(&mut self.rng));
                    }
                }
                self.resume_guest()?;
            }
            Step::DiskDone(id, view, request, data) => {
                self.nodes
                    .get(&id)
                    .into_iter()
                    .for_each(|it| it.engine.handle_disk_done(view, request, Ok(data.clone())));
                self.plan_turn(id, self.now);
            }
        }
        Ok(())
    }

    /// Starts a node on its server's folder.
    pub fn start_node(
        &mut self,
        me: Member,
        origin: Option<&Origin>,
        start: impl FnOnce(Arc<dyn Host>, Pool) -> Engine,
    ) {
        let log = self.scenario.setup.faults.keeps_logs().then(|| {
            let first = self.power.folders.entry(me.address.port()).or_default().unused_segment();
            Arc::new(RedoLog::new(Writer::new(me.id, self.choose_tuning(), first, origin), || ()))
        });
        let (clock, most_meshed) = (self.skewed_clock(), self.most_meshed());
        let host = Node::host(me, self.scenario.setup, self.scenario.switches, most_meshed, log);
        self.add(Node::on(host, me, clock, self.scenario.setup, self.now, start));
    }

    /// Whether a node runs on a member's server.
    pub fn is_serving(&self, like: &Member) -> bool {
        self.nodes.values().any(|node| node.member.address == like.address)
    }

    /// Gives a node's disk its turn, and says when it needs the next.
    pub fn drive_log(&mut self, id: NodeId) -> Option<Duration> {
        let node = &self.nodes[&id];
        let log = node.host.redo_log()?;
        let (drive, folder) = (
            self.power.drives.entry(id).or_default(),
            self.power.folders.get_mut(&node.member.address.port())?,
        );
        if drive.sync_ends_at.take_if(|end| *end <= self.now).is_some() {
            if self.now < drive.fails_until {
                drive.fail_sync(folder, &mut self.rng);
                node.engine.handle_log_failure();
            } else {
                folder.sync();
                node.engine.handle_log_synced();
            }
        }
        if log.awaits_mending() && drive.sync_ends_at.is_none() && self.now >= drive.fails_until {
            self.coverage.mended_logs += 1;
            log.handle_mended();
        }
        folder.remove_before(log.first_needed(), self.scenario.setup.faults == Faults::PowerAndLapses);
        while drive.sync_ends_at.is_none()
            && let Some(io) = log.poll_io(node.host.now())
        {
            drive.begin(io, folder, self.now, &mut self.rng);
        }
        self.coverage.most_log_bytes = self.coverage.most_log_bytes.max(folder.bytes() as u64);
        drive.sync_ends_at
    }

    /// A node may have released something.
    pub fn judge_outside(&mut self, id: NodeId, output_bytes: usize) -> Result<(), Violation> {
        let (engine, outside) = (&self.nodes[&id].engine, &mut self.power.outside);
        let Some(view) = engine.view().filter(|_| self.scenario.setup.faults.stops_all_nodes()) else {
            return Ok(());
        };
        let (before, is_newest) = (outside.confirmed_input, view.id >= self.view.id);
        let is_early = engine.awaits_first_mark();
        let judged = engine.with_board(view.id, |board, released| {
            if !is_early {
                outside.hear(view.id, released)?;
            }
            if is_newest { outside.check(board, output_bytes) } else { Ok(()) }
        });
        self.coverage.confirmed_input += outside.confirmed_input - before;
        // The worst moment for a cut is when a view has shown something before its first mark.
        let has_shown = std::mem::replace(&mut outside.output_bytes, output_bytes) < output_bytes;
        if has_shown && self.scenario.setup.faults.keeps_logs() && self.power.mark.view < view.id {
            self.plan_power_step(Duration::ZERO, Step::Cut);
        }
        judged.unwrap_or(Ok(()))
    }

    /// A log may call itself late only for what has been done to its disk or its node.
    pub fn note_mark(&mut self, id: NodeId) -> Result<(), Violation> {
        let Some(log) = self.nodes[&id].host.redo_log() else { return Ok(()) };
        let (Durability { mark, late, has_lapsed, .. }, floor) = (log.durability(), log.floor());
        let excuse = &mut self.power.drives.entry(id).or_default().excused_until;
        excuse.take_if(|end| self.now > *end + AFTERMATH && !late.contains(&id));
        ensure!(
            excuse.is_some() || !late.contains(&id),
            "node {id} calls its log late, and its disk is well"
        );
        if !late.is_empty() {
            self.coverage.spared_marks += u64::from(mark > self.power.mark);
            (self.power.redundant_from, self.power.has_had_late_log) = (None, true);
        }
        if (mark, !has_lapsed) > (self.power.mark, !self.power.has_lapsed) {
            if has_lapsed && !self.power.has_lapsed {
                self.coverage.lapses += 1;
                self.power.lapsed_at = mark;
            }
            (self.power.mark, self.power.has_lapsed, self.power.moved_at) = (mark, has_lapsed, self.now);
        }
        let before = self.power.floor;
        self.power.floor = floor.max(before);
        // The worst moment for a cut is when a command with no state folder is first shown something of a lapse.
        if self.power.has_lapsed && before < self.power.lapsed_at && self.power.lapsed_at <= floor {
            self.coverage.noted_lapses += 1;
            self.probe()?;
        }
        Ok(())
    }

    pub fn excuse_log(&mut self, id: NodeId, until: Duration) {
        let excuse = &mut self.power.drives.entry(id).or_default().excused_until;
        *excuse = Some(until).max(*excuse);
    }

    /// The guest prints all the time, so its output stands still for as long as the mark does. A held guest prints nothing.
    fn judge_hold(&mut self) -> Result<(), Violation> {
        if self.view.is_held() || self.view.members.iter().any(|member| !self.nodes.contains_key(&member.id))
        {
            self.power.moved_at = self.now;
        }
        let is_held = self.now > self.power.moved_at + LONGEST_HOLD;
        ensure!(
            !is_held || self.scenario.setup.faults != Faults::PowerAndLapses,
            "bad disks hold the output"
        );
        Ok(())
    }

    /// The replicas serve no view but the newest.
    pub fn serve_disk(&mut self, id: NodeId, view: ViewId, request: &DiskRequest) {
        if view >= self.view.id {
            self.coverage.disk_writes += u64::from(request.op.is_change());
            let (data, delay) = (self.power.outside.serve(request), self.rng.random_range(0.0..10.0));
            self.plan_power_step(
                self.scenario.latency.mul_f64(delay),
                Step::DiskDone(id, view, request.id, data),
            );
        }
    }

    fn cut_power(&mut self, spread: Duration) {
        self.note(format!("every node stops within {spread:?}"));
        (self.power.is_cut, self.nemesis.last_fault_at) = (true, self.now);
        for id in Vec::from_iter(self.nodes.keys().copied()) {
            // Squared, so that one often goes long before the rest.
            let delay = spread.mul_f64(1.0 - self.rng.random_range(0.0..1.0f64).powi(2));
            self.plan_power_step(delay, Step::Off(id));
        }
        self.plan_power_step(spread, Step::Resume);
    }

    /// Mostly one disk, and else two or all. A loss, a cut or a suspension often follows.
    fn trouble_disks(&mut self) {
        let count = *[1, 1, 1, 2, usize::MAX].choose(&mut self.rng).expect("there are choices");
        let nodes = Vec::from_iter(self.nodes.keys().copied());
        let lasts = Duration::from_secs(16).mul_f64(self.rng.random_range(0.0..1.0f64).powi(2));
        for &id in Vec::from_iter(nodes.choose_multiple(&mut self.rng, count.min(nodes.len()))) {
            let (drive, hangs) = (self.power.drives.entry(id).or_default(), self.rng.random());
            *if hangs { &mut drive.hangs_until } else { &mut drive.fails_until } = self.now + lasts;
            self.excuse_log(id, self.now + lasts);
            self.note(format!(
                "the disk of node {id} {} for {lasts:?}",
                if hangs { "hangs" } else { "fails" }
            ));
        }
        self.nemesis.last_fault_at = self.now;
        for _ in 0..4 {
            let delay = lasts.mul_f64(self.rng.random_range(0.0..1.2));
            self.plan_power_step(delay, Step::Probe { repeats: false });
        }
        let delay = lasts.mul_f64(self.rng.random_range(0.0..1.2));
        match self.rng.random_range(0..3) {
            0 if self.nemesis.take_fault() => {
                self.plan(self.now + delay, Event::Fault(Fault::SurvivableCrash))
            }
            1 if self.nemesis.take_fault() => self.plan_power_step(delay, Step::Cut),
            // Often so soon that only the held view finds the trouble.
            2 if self.seed % 2 == 1 && self.nemesis.take_fault() => {
                self.plan_power_step(if self.seed % 4 == 1 { Duration::ZERO } else { delay }, Step::Suspend)
            }
            _ => {}
        }
    }

    fn switch_off(&mut self, id: NodeId) {
        if self.nodes.contains_key(&id) {
            self.cut_some_lanes_of(id);
            self.stop(id, false);
        }
    }

    fn attend(&mut self, id: NodeId) {
        let Some(node) = self.nodes.get(&id).filter(|node| !node.paused) else { return };
        *node.host.now.lock() = node.clock.host_time(self.now);
        let (engine, status) = (&node.engine, node.engine.membership());
        let Some(view) = engine.view() else { return };
        if self.scenario.setup.work == Work::Exchanging && self.rng.random_ratio(1, 8) {
            engine.with_board(view.id, |board, _| Outside::type_in(board, self.rng.random_range(1..20)));
        }
        if status.last_snapshot.as_ref().is_some_and(|it| !it.is_spent) && !view.is_held() {
            engine.request_suspension(view.id, SuspensionStep::Spend);
            engine.request_suspension(view.id, SuspensionStep::Spent { node: id, had_share: true });
        }
        self.power
            .seals
            .extend(status.replicas.iter().filter(|it| it.seeded).map(|it| (status.view, it.node)));
        let has_repair = !view.inheritances.is_empty() || view.stripes.iter().any(|stripe| !stripe.seeded);
        let is_whole = status.protected && (!has_repair || status.survives == view.shape.tolerance.losses());
        let is_on_time = |node: &Node| node.host.redo_log().is_none_or(|it| it.durability().late.is_empty());
        if is_whole
            && self.nodes.values().all(is_on_time)
            && [view.id, status.view] == [self.view.id; 2]
            && view.members.len() >= MIN_PROTECTED_MEMBERS
            && view.is_striped()
        {
            // The last commit may still spare a member that was late.
            let epoch = if self.power.has_had_late_log { status.epoch.next() } else { status.epoch };
            self.power.redundant_from.get_or_insert(Point { view: view.id, epoch });
        }
        match status.suspension {
            Suspension::Unasked if self.power.is_suspending => {
                engine.request_suspension(view.id, SuspensionStep::Ask)
            }
            Suspension::Saving(unsaved) if unsaved.contains(&id) && view.is_held() => {
                let standing = node.host.redo_log().map(|log| log.standing());
                self.coverage.spared_shares += u64::from(standing == Some(Standing::Spared));
                let step = match standing {
                    Some(Standing::Saved | Standing::Spared) => Some(SuspensionStep::Saved(id)),
                    Some(Standing::Lacking) => Some(SuspensionStep::Postponed(id)),
                    Some(Standing::Undecided) => None,
                    None => share_of(engine, view.id)
                        .map(|it| self.power.shares.insert((view.id, id), it))
                        .map(|_| SuspensionStep::Saved(id)),
                };
                step.into_iter().for_each(|step| engine.request_suspension(view.id, step));
            }
            Suspension::Done if !self.power.is_cut => {
                self.coverage.suspensions += 1;
                self.power.suspended_in = Some(view);
                self.cut_power(Duration::ZERO);
            }
            _ => {}
        }
        self.plan_turn(id, self.now);
    }

    /// Small enough that every run has many laps and segments, and a backlog.
    fn choose_tuning(&mut self) -> Tuning {
        let mut kib = |choices: [usize; 3]| choices.choose(&mut self.rng).expect("there are choices") << 10;
        Tuning {
            segment_bytes: kib([1, 32, 1024]),
            least_lap_bytes: kib([0, 16, 128]),
            backlog_bytes: kib([8, 64, 1024]),
            catch_up_bytes: kib([0, 4, 64]),
            sync_interval: Duration::from_millis(self.rng.random_range(50..2000)),
            may_lapse: self.scenario.setup.faults == Faults::PowerAndLapses,
        }
    }

    fn plan_power_step(&mut self, delay: Duration, step: Step) {
        self.plan(self.now + delay, Event::Power(step));
    }
}

fn share_of(engine: &Engine, view: ViewId) -> Option<Vec<Vec<u8>>> {
    let mut cursor = engine.begin_share(view).ok()?;
    std::iter::from_fn(|| engine.continue_share(&mut cursor).transpose()).collect::<Result<_, _>>().ok()
}
