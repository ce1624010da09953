//! Heartbeats: who is silent, to this node or to any that it hears, and whether its lease holds.
//!
//! Every pair of nodes exchanges heartbeats, but only the links to a few relays, which include the voters,
//! keep the full rate in a large cluster. Relays pass on what they are told, so one cut link freezes everyone.
//! Silence is measured in time that this node was awake for: one that was paused or starved blames nobody.
//!
//! Heartbeats are small, and would pass where pages do not. So some of them follow a probe of full size in their
//! lane, and a path that loses large packets falls silent like one that is cut.
//!
//! A member that is [overdue](crate::gaps) is a suspect before it is silent. That freezes nobody, so unless a roll call finds
//! it overdue everywhere, nothing comes of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use spanvm_units::{NodeId, View, ViewId};

use crate::event::{Event, FreezeReason};
use crate::ledger::MAX_VOTERS;
use crate::message::{Body, Heartbeat, Outbox, Report};
use crate::roll_call::{Call, RollCall};

pub(crate) const HEARTBEAT: Duration = Duration::from_millis(200);
/// How long a member may go unheard: room for a heartbeat that is a second late, and two more periods.
pub const SILENCE: Duration = Duration::from_millis(1600);
/// A member that is unheard for so long may be about to be lost. The rest of `SILENCE` is there to prepare in.
const LATE: Duration = Duration::from_millis(600);
/// Room for a heartbeat and its echo that are both that late.
const LEASE: Duration = Duration::from_millis(3500);
/// The most that counts as awake between two calls.
const MAX_STEP: Duration = Duration::from_millis(250);
/// A node that is no relay sends one heartbeat to another such node this often, however many there are.
const FAR_SPACING: Duration = Duration::from_millis(20);
/// How long the last silent member is waited for after wider trouble, since cuts heal in stages. It covers nodes that come
/// back 3 s apart and the redialing of their lanes, and leaves the rest of the five seconds for a failover.
const HEALING_GRACE: Duration = Duration::from_millis(3400);
/// How long a far suspect has to answer a roll call, since its usual silence says little.
const FAR_PATIENCE: Duration = Duration::from_millis(250);
/// The oldest members are relays: the voters, and one to stand in for a voter that is drained.
const RELAYS: usize = MAX_VOTERS + 1;
/// For how long a disk must have been out of doubt to be steady. Disks that have stopped together do not all go on at once.
const STEADY: Duration = Duration::from_millis(1500);
const MAX_NAMED: usize = 16;
/// All of a node's close links must fall silent within `SILENCE` of each other. Otherwise its complaint of the first
/// gets out over the last, and the others take it for wider trouble.
const PROBE_PERIOD: Duration = Duration::from_millis(400);
/// A relay sends at most one probe this often, however many members there are.
const PROBE_SPACING: Duration = Duration::from_millis(4);

/// What is known of one peer. Times are awake times, unless they say otherwise.
#[derive(Default)]
struct Link {
    /// An applicant's silence troubles nobody.
    is_member: bool,
    is_relay: bool,
    period: Duration,
    heard_at: Duration,
    /// By this node's clock.
    next_beat_at: Duration,
    next_probe_at: Duration,
    /// The last of this node's heartbeats that the peer had heard when it gave its report.
    echoed: Option<Duration>,
    /// By the peer's clock.
    echo: Option<Duration>,
    doubts_disk: bool,
    report: Report,
}

pub(crate) struct Detector {
    me: NodeId,
    view: ViewId,
    is_member: bool,
    is_relay: bool,
    links: BTreeMap<NodeId, Link>,
    member_links: usize,
    now: Duration,
    awake: Duration,
    /// By this node's clock: the latest heartbeat that was echoed, and the end of the last long pause.
    renewed_at: Duration,
    woke_at: Duration,
    report: Report,
    /// Every member that is silent to anyone, as far as this node knows, and since when there has been one.
    troubled: BTreeSet<NodeId>,
    troubled_since: Duration,
    /// When several members were last silent; and when that was so, or this node itself had no lease.
    several_silent_at: Option<Duration>,
    wider_trouble_at: Option<Duration>,
    pub roll: RollCall,
    /// Whether this node's disk is in doubt.
    pub doubts_disk: bool,
    /// When each disk that has lately been in doubt will be steady.
    steady_at: BTreeMap<NodeId, Duration>,
    /// The member that is overdue, and since when.
    overdue: Option<(NodeId, Duration)>,
}

fn is_relay(view: &View, node: NodeId) -> bool {
    view.members.iter().take(RELAYS).any(|member| member.id == node)
}

pub(crate) fn heartbeat_period(view: &View, a: NodeId, b: NodeId) -> Duration {
    match is_relay(view, a) || is_relay(view, b) {
        true => HEARTBEAT,
        false => HEARTBEAT.max(FAR_SPACING * view.members.len() as u32),
    }
}

impl Link {
    fn is_close(&self) -> bool {
        self.period == HEARTBEAT
    }

    fn is_silent(&self, awake: Duration) -> bool {
        awake - self.heard_at >= SILENCE + 2 * (self.period - HEARTBEAT)
    }
}

impl Detector {
    pub fn new(me: NodeId, now: Duration) -> Self {
        Self {
            me,
            view: ViewId(0),
            is_member: false,
            is_relay: false,
            links: BTreeMap::new(),
            member_links: 0,
            now,
            awake: Duration::ZERO,
            renewed_at: now,
            woke_at: now,
            report: Report::default(),
            troubled: BTreeSet::new(),
            troubled_since: Duration::ZERO,
            several_silent_at: None,
            wider_trouble_at: None,
            roll: RollCall::default(),
            doubts_disk: false,
            steady_at: BTreeMap::new(),
            overdue: None,
        }
    }

    /// Watches the members of a view, and keeps in touch with the applicants.
    pub fn watch(&mut self, view: &View, applicants: impl Iterator<Item = NodeId>) {
        (self.view, self.is_member, self.is_relay) =
            (view.id, view.member(self.me).is_some(), is_relay(view, self.me));
        self.member_links = view.peers_of(self.me).count();
        let peers =
            view.peers_of(self.me).map(|node| (node, true)).chain(applicants.map(|node| (node, false)));
        let mut known = std::mem::take(&mut self.links);
        // A first heartbeat opens a connection, and founders must not all open theirs at once.
        let spacing = if known.is_empty() && view.resume.is_none() && self.is_member {
            FAR_SPACING
        } else {
            Duration::ZERO
        };
        let my_rank = view.members.iter().position(|member| member.id == self.me).unwrap_or(0);
        for (rank, (node, is_member)) in peers.filter(|&(node, _)| node != self.me).enumerate() {
            let period = heartbeat_period(view, self.me, node);
            let turn = (rank + view.members.len() - my_rank) % view.members.len();
            let next_beat_at =
                if period == HEARTBEAT { Duration::ZERO } else { self.now + spacing * turn as u32 };
            let fresh = || Link { heard_at: self.awake, next_beat_at, period, is_member, ..Link::default() };
            let mut link = known.remove(&node).unwrap_or_else(fresh);
            if period == HEARTBEAT && !link.is_close() {
                (link.heard_at, link.next_beat_at, link.report) = (self.awake, self.now, Report::default());
            }
            self.links.insert(node, Link { is_member, is_relay: is_relay(view, node), period, ..link });
        }
    }

    /// Stops watching a member that is out.
    pub fn forget(&mut self, node: NodeId) {
        self.member_links -= usize::from(self.links.remove(&node).is_some());
    }

    pub fn advance(&mut self, now: Duration) {
        let step = now.saturating_sub(self.now);
        self.now += step;
        self.awake += step.min(MAX_STEP);
        if step >= SILENCE - HEARTBEAT {
            self.woke_at = self.now;
        }
    }

    /// How long this node has been running for, leaving out its pauses.
    pub fn awake(&self) -> Duration {
        self.awake
    }

    /// Any message is a sign of life.
    pub fn hear(&mut self, from: NodeId) {
        if let Some(link) = self.links.get_mut(&from) {
            link.heard_at = self.awake;
        }
    }

    /// Takes the member whose keepalives are overdue. That may be old news, so its heartbeat must be late too.
    pub fn set_overdue(&mut self, node: Option<NodeId>) {
        let node = node.filter(|&node| self.unheard_for(node) > HEARTBEAT);
        self.overdue = node.map(|node| (node, self.overdue_since(node).unwrap_or(self.awake)));
    }

    pub fn overdue_since(&self, node: NodeId) -> Option<Duration> {
        self.overdue.and_then(|(overdue, since)| (overdue == node).then_some(since))
    }

    /// Says whether the heartbeat had news, which should not wait for the next tick.
    pub fn handle_heartbeat(&mut self, from: NodeId, beat: Heartbeat) -> bool {
        let Some(link) = self.links.get_mut(&from).filter(|link| link.echo <= Some(beat.sent_at)) else {
            return false;
        };
        let mut has_news = link.report != beat.report || self.troubled.contains(&from);
        if link.echo.is_none() || beat.echo.is_none() && !link.is_close() {
            link.next_beat_at = self.now;
        }
        (link.echo, link.report, link.doubts_disk) = (Some(beat.sent_at), beat.report, beat.doubts_disk);
        self.steady_at.extend(beat.doubts_disk.then_some((from, self.awake + STEADY)));
        link.echoed = link.echoed.max(beat.echo);
        self.renewed_at = self.renewed_at.max(beat.echo.unwrap_or_default().min(self.now));
        if let Some(call) = beat.call {
            let is_new = self.join_call(call);
            self.roll.record(from, call, beat.confirms);
            // Looking at every link for every answer would take a large cluster seconds.
            has_news |= is_new || self.roll.present() + 1 >= self.member_links;
        }
        has_news
    }

    /// Answers a roll call, to everyone, unless it is an old one. Says whether it was new.
    pub fn join_call(&mut self, call: Call) -> bool {
        let is_new = self.roll.join(call, self.awake);
        if is_new {
            self.hurry(|_, _| true);
        }
        is_new
    }

    /// Works out who is silent, and sends the heartbeats that are due.
    pub fn review(&mut self, out: &mut Outbox) {
        self.review_silence();
        self.steady_at.retain(|_, at| *at > self.awake);
        self.steady_at.extend(self.doubts_disk.then_some((self.me, self.awake + STEADY)));
        let call = self.roll.open_call(self.awake);
        let confirms = call.is_some_and(|call| self.can_confirm(call));
        if std::mem::replace(&mut self.roll.confirms, confirms) != confirms {
            self.hurry(|node, _| call.is_some_and(|call| call.caller == node));
        }
        self.send_heartbeats(call, confirms, out);
    }

    /// Far links are too many to probe, except those of a node that is in doubt or is not yet a member. A member that
    /// hears no relay cannot be told that it is in doubt, so it assumes that it is.
    fn send_heartbeats(&mut self, call: Option<Call>, confirms: bool, out: &mut Outbox) {
        let hears_a_relay = self.members().any(|(_, link)| link.is_close() && !link.is_silent(self.awake));
        let is_in_doubt = |node: NodeId| {
            self.troubled.contains(&node) || call.is_some_and(|call| call.suspects.nodes().contains(&node))
        };
        let probes_all = !self.is_member || !hears_a_relay || is_in_doubt(self.me);
        let probe_period = PROBE_PERIOD.max(PROBE_SPACING * self.member_links as u32);
        for (&node, link) in self.links.iter_mut().filter(|(_, link)| link.next_beat_at <= self.now) {
            link.next_beat_at = self.now + link.period;
            let is_routine = link.is_close() && link.next_probe_at <= self.now;
            if is_routine || probes_all || !link.is_member || is_in_doubt(node) {
                link.next_probe_at = self.now + probe_period;
                out.emit(Event::Probe(node));
            }
            let (sent_at, echo, report) = (self.now, link.echo, self.report.clone());
            let beat = Heartbeat { sent_at, echo, report, call, confirms, doubts_disk: self.doubts_disk };
            out.send(node, Body::Heartbeat(beat));
        }
    }

    /// The pairs of members that do not hear each other, in one direction at least, though others hear both.
    pub fn broken_links(&self) -> BTreeSet<(NodeId, NodeId)> {
        let heard = || self.members().filter(|(_, link)| link.is_close() && !link.is_silent(self.awake));
        let theirs =
            heard().flat_map(|(node, link)| link.report.silent.iter().map(move |&other| (node, other)));
        let ours = self.report.silent.iter().map(|&other| (self.me, other));
        let is_heard_by_a_peer = |node: NodeId| {
            heard().any(|(_, link)| {
                link.is_relay && link.report.silent.len() < MAX_NAMED && !link.report.silent.contains(&node)
            })
        };
        let broken =
            theirs.chain(ours).filter(|&(_, other)| !self.is_silent(other) || is_heard_by_a_peer(other));
        broken.map(|(node, other)| (node.min(other), node.max(other))).collect()
    }

    pub fn freeze_reason(&self) -> Option<FreezeReason> {
        if !self.troubled.is_empty() {
            return Some(FreezeReason::Silent(self.troubled.iter().copied().collect()));
        }
        (!self.has_lease()).then_some(FreezeReason::LeaseLost)
    }

    /// Whether a member is late or silent, so that a failover may be near.
    pub fn expects_loss(&self) -> bool {
        let is_late = |link: &Link| link.is_close() && self.awake - link.heard_at >= LATE;
        let call = self.roll.open_call(self.awake);
        let is_called_in_vain = |node| {
            call.is_some_and(|call| call.suspects.nodes().contains(&node)) && !self.roll.is_present(node)
        };
        !self.troubled.is_empty()
            || self.members().any(|(node, link)| is_late(link) || is_called_in_vain(node))
    }

    /// The members whose disks are in doubt, by their last heartbeats. A roll call makes those fresh.
    pub fn doubtful_disks(&self) -> Vec<NodeId> {
        let others = self.members().filter(|(_, link)| link.doubts_disk).map(|(node, _)| node);
        others.chain(self.doubts_disk.then_some(self.me)).collect()
    }

    /// Whether a member is heard, and has not doubted its disk of late.
    pub fn has_steady_disk(&self, node: NodeId) -> bool {
        self.unheard_for(node) < LATE && !self.steady_at.contains_key(&node)
    }

    pub fn troubled_for(&self) -> Duration {
        self.awake - self.troubled_since
    }

    /// The one member that may have crashed: nothing else is wrong, and no wider cut may still be healing.
    pub fn suspect(&self) -> Option<NodeId> {
        let suspect = self.report.silent.first().copied().or(self.overdue.map(|(node, _)| node))?;
        let may_heal = self.is_in_grace(suspect, self.wider_trouble_at);
        let is_alone = self.troubled.iter().all(|&node| node == suspect);
        (self.is_missing(suspect) && is_alone && !may_heal).then_some(suspect)
    }

    fn is_missing(&self, node: NodeId) -> bool {
        self.is_silent(node) || self.overdue_since(node).is_some()
    }

    /// The two members that are silent here, if nothing else is wrong.
    pub fn silent_pair(&self) -> Option<[NodeId; 2]> {
        self.report.silent.as_slice().try_into().ok().filter(|_| self.troubled.len() == 2)
    }

    /// Whether the present trouble has been wider, and so is the tail of a freeze and not a crash.
    pub fn is_healing(&self) -> bool {
        self.wider_trouble_at.is_some_and(|at| at >= self.troubled_since && self.awake < at + HEALING_GRACE)
    }

    /// Whether a member has been unheard since some trouble, and its grace has not run out.
    fn is_in_grace(&self, node: NodeId, trouble_at: Option<Duration>) -> bool {
        let unheard_since = self.awake - self.unheard_for(node);
        trouble_at.is_some_and(|at| unheard_since <= at && self.awake < at + HEALING_GRACE)
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.is_silent(self.awake))
    }

    pub fn unheard_for(&self, node: NodeId) -> Duration {
        self.links.get(&node).map_or(Duration::ZERO, |link| self.awake - link.heard_at)
    }

    /// Whether every member has shown that it hears this node, and is still heard.
    pub fn is_answered_by_all(&self) -> bool {
        self.members().all(|(_, link)| link.echoed.is_some() && !link.is_silent(self.awake))
    }

    fn members(&self) -> impl Iterator<Item = (NodeId, &Link)> {
        self.links.iter().filter(|(_, link)| link.is_member).map(|(&node, link)| (node, link))
    }

    fn has_lease(&self) -> bool {
        self.links.is_empty() || (self.renewed_at >= self.woke_at && self.now < self.renewed_at + LEASE)
    }

    fn review_silence(&mut self) {
        let is_member = |node: &NodeId| *node == self.me || self.links.get(node).is_some_and(|l| l.is_member);
        let (mut silent, mut told, mut troubled) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        // What waited for this node through a pause may be a dead member's last words. It keeps this node frozen, and no more.
        let mut told_in_pause = BTreeSet::new();
        for (node, link) in self.members().filter(|_| self.is_member) {
            if link.is_silent(self.awake) {
                silent.push(node);
            } else if link.is_close() && link.echoed.is_some_and(|at| at < self.woke_at) {
                told_in_pause
                    .extend(link.report.silent.iter().chain(&link.report.hearsay).copied().filter(is_member));
            } else if link.is_close() {
                told.extend(link.report.silent.iter().copied().filter(is_member));
                troubled.extend(link.report.hearsay.iter().copied().filter(is_member));
            }
        }
        troubled.extend(silent.iter().chain(&told));
        if self.troubled.is_empty() {
            self.troubled_since = self.awake;
        }
        if troubled.len() > 1 {
            self.several_silent_at = Some(self.awake);
        }
        if troubled.len() > 1 || !self.has_lease() {
            self.wider_trouble_at = Some(self.awake);
        }
        troubled.append(&mut told_in_pause);
        self.troubled = troubled;
        silent.truncate(MAX_NAMED);
        let report =
            Report { silent, hearsay: told.into_iter().filter(|_| self.is_relay).take(MAX_NAMED).collect() };
        // Only the start and the end of trouble are urgent. The names can wait for the next heartbeat.
        let gist = |report: &Report| (report.silent.len().min(2), report.hearsay.len().min(2));
        if gist(&report) != gist(&self.report) {
            self.hurry(|_, link| link.is_close());
        }
        self.report = report;
    }

    /// Whether the suspects are missing here, and everyone else has been heard since the call. Every member keeps a lone
    /// suspect's grace, since an old message that reaches the leader late ends it there.
    fn can_confirm(&self, call: Call) -> bool {
        let (suspects, called_at) = (call.suspects.nodes(), self.roll.joined_at);
        let had_its_chance = |node: &NodeId| match self.links.get(node) {
            Some(link) if link.is_close() => self.is_missing(*node) && link.heard_at < called_at,
            // The call reaches the suspect behind a probe, and its answer comes behind one. No other word of its proves both.
            Some(_) => self.awake >= called_at + FAR_PATIENCE && !self.roll.is_present(*node),
            None => false,
        };
        let mut others = self.members().filter(|(node, _)| !suspects.contains(node));
        call.view == self.view
            && suspects.iter().all(had_its_chance)
            && !matches!(suspects, &[node] if self.is_in_grace(node, self.several_silent_at))
            && others.all(|(node, link)| self.roll.is_present(node) && !link.is_silent(self.awake))
    }

    fn hurry(&mut self, is_chosen: impl Fn(NodeId, &Link) -> bool) {
        for (_, link) in self.links.iter_mut().filter(|(node, link)| is_chosen(**node, link)) {
            link.next_beat_at = self.now;
        }
    }
}
