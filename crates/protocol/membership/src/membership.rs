//! One node's membership: messages and time in, messages and events out.
//!
//! Commits and views are announced only once the log has committed them and the ledger has found them
//! valid. Nothing on the way from the last staged report to the commit waits for a tick.

mod refusals;

use std::sync::Arc;
use std::time::Duration;

use spanvm_planted::planted;
use spanvm_units::{DiskNews, Epoch, MIN_COPIES, Member, NodeId, View, ViewId};

use crate::claim::Claim;
use crate::connections::Connections;
use crate::detector::{Detector, HEARTBEAT};
use crate::event::{Departure, Event, FreezeReason, Gate, Staged};
use crate::growth::GrowthRefused;
use crate::leader::Leader;
use crate::ledger::{Change, Command, DrainRefused, Ledger, StopReason};
use crate::log::Log;
use crate::message::{Body, Message, Outbox};
use crate::stagings::Stagings;
use crate::suspension::SuspensionStep;
use crate::warrant::Warrant;

/// No node ever holds more than a few times the guest's RAM, even in a move, so the log need not hear of more room.
const MOST_USEFUL_ROOM_IN_RAMS: u32 = 4;

/// One node's part in agreeing on commits and views.
///
/// After each call, poll the events and then the messages, so that lanes are open before they are used.
/// `now` is any clock of this node's that does not run backwards.
pub struct Membership {
    me: Member,
    /// The view that this node has entered. A joiner has none yet.
    pub(crate) view: Option<Arc<View>>,
    /// A guest without protection has none.
    pub(crate) log: Option<Log>,
    pub(crate) detector: Detector,
    pub(crate) departure: Option<Departure>,
    leader: Leader,
    stagings: Stagings,
    claim: Claim,
    connections: Connections,
    /// Whom a joiner asks to be let in, the next one first.
    contacts: Vec<NodeId>,
    /// The drain that this node has asked for, until the log has an answer.
    drain: Option<NodeId>,
    /// The leader, and its term, that this node's requests last went to.
    asked: Option<(NodeId, u64)>,
    next_beat_at: Duration,
    /// The refusal that has frozen a guest with no log.
    unlogged_refusal: Option<String>,
    /// What the node has been told.
    is_frozen: bool,
    is_quiescing: bool,
    is_hurried: bool,
    out: Outbox,
}

impl Membership {
    /// Starts as a member of the first view, whose lanes are open.
    pub fn found(me: NodeId, first: impl Into<Arc<View>>, now: Duration) -> Self {
        let first = first.into();
        let log = first.shape.protect.then(|| Log::found(me, Ledger::new(first.clone())));
        Self::in_view(me, first, log, now)
    }

    /// Starts as a member of the [view after a suspension](crate::view_after_suspension), which there must be.
    pub fn after_suspension(me: NodeId, held: Arc<View>, lost: Option<NodeId>, now: Duration) -> Self {
        let ledger = Ledger::after_suspension(held, lost).expect("the guest can go on");
        Self::in_view(me, ledger.view.clone(), Some(Log::found(me, ledger)), now)
    }

    fn in_view(me: NodeId, first: Arc<View>, log: Option<Log>, now: Duration) -> Self {
        let mut this = Self::new(*first.member(me).expect("a founder is in the first view"), log, now);
        this.connections = Connections::of_founders(me, &first.members);
        this.detector.watch(&first, std::iter::empty());
        this.claim.begin(&first, this.detector.awake());
        this.view = Some(first);
        this.handle_tick(now);
        this
    }

    /// Starts as a new node, which asks some members of a running guest to be let in.
    pub fn join(me: Member, contacts: impl IntoIterator<Item = Member>, now: Duration) -> Self {
        let mut this = Self::new(me, Some(Log::empty(me.id)), now);
        for contact in contacts.into_iter().filter(|contact| contact.id != me.id) {
            this.connections.connect(contact, &mut this.out);
            this.contacts.push(contact.id);
        }
        this.handle_tick(now);
        this
    }

    fn new(me: Member, log: Option<Log>, now: Duration) -> Self {
        Self {
            me,
            view: None,
            log,
            detector: Detector::new(me.id, now),
            departure: None,
            leader: Leader::default(),
            stagings: Stagings::default(),
            claim: Claim::new(),
            connections: Connections::default(),
            contacts: Vec::new(),
            drain: None,
            asked: None,
            next_beat_at: now,
            unlogged_refusal: None,
            is_frozen: false,
            is_quiescing: false,
            is_hurried: false,
            out: Outbox::default(),
        }
    }

    /// Takes a message from another node, which need not be a member.
    pub fn handle_message(&mut self, from: NodeId, Message(body): Message, now: Duration) {
        if self.departure.is_some() {
            return;
        }
        self.detector.advance(now);
        if let Some(departure) = self.departure_of(from) {
            match body {
                Body::Farewell => self.connections.disconnect(from, &mut self.out),
                Body::Heartbeat(_) | Body::Apply(_) => self.out.send(from, Body::Dropped(departure)),
                _ => {}
            }
            return;
        }
        self.detector.hear(from);
        let has_news = self.dispatch(from, body);
        self.settle(has_news);
    }

    /// Lets time pass. Call it every 10 to 50 ms.
    pub fn handle_tick(&mut self, now: Duration) {
        if self.departure.is_some() {
            return;
        }
        self.detector.advance(now);
        if now >= self.next_beat_at {
            self.next_beat_at = now + HEARTBEAT;
            self.log.iter_mut().for_each(Log::beat);
            self.apply_to_contact();
            self.asked = None;
        }
        if self.is_claimant() && self.claim.expire(self.detector.awake()) {
            self.me.spill_pages = 0;
        }
        if let Some(log) = &mut self.log {
            log.watch_leader(&self.detector);
        }
        self.settle(true);
    }

    /// Reports that this node has staged an epoch. Every epoch of a view is reported, once and in order.
    pub fn handle_staged(&mut self, view: ViewId, epoch: Epoch, staged: Staged) {
        let is_open =
            self.ledger().is_some_and(|ledger| view == ledger.view.id && epoch > ledger.commits.epoch);
        if is_open && self.departure.is_none() {
            self.stagings.own.insert((view, epoch), staged);
            self.ask_leader(Body::Staged(view, epoch, staged));
            self.settle(false);
        }
    }

    /// Asks for a member to be emptied and taken out. [`Membership::status`] follows its progress.
    pub fn request_drain(&mut self, node: NodeId) -> Result<(), DrainRefused> {
        self.log.as_ref().ok_or(DrainRefused::Unprotected)?;
        let is_member = self.view.is_some() && self.departure.is_none();
        self.ledger().filter(|_| is_member).ok_or(DrainRefused::NoMember(self.me.id))?.check_drain(node)?;
        if let Some(other) = self.drain.filter(|&other| other != node) {
            return Err(DrainRefused::Busy(other));
        }
        self.drain = Some(node);
        self.ask_leader(Body::Drain(node));
        self.settle(false);
        Ok(())
    }

    /// Asks once for the guest to have so much RAM. Repeat it until a view has that, or it is refused.
    pub fn request_growth(&mut self, ram_pages: u32) -> Result<(), GrowthRefused> {
        let ledger = self.ledger().ok_or(GrowthRefused::Unprotected)?;
        if ledger.check_growth(ram_pages)? && self.departure.is_none() {
            self.ask_leader(Body::Grow(ram_pages));
            self.settle(false);
        }
        Ok(())
    }

    /// Tells the log once that a member is gone for good, if it is silent. Repeat it until the member is evicted.
    pub fn declare_gone(&mut self, node: NodeId) {
        let is_silent = matches!(self.detector.freeze_reason(), Some(FreezeReason::Silent(nodes)) if nodes.contains(&node));
        let is_news = self.ledger().is_some_and(|ledger| !ledger.admission.gone.contains(&node));
        if is_silent && is_news && self.departure.is_none() {
            self.ask_leader(Body::Gone(node));
            self.settle(false);
        }
    }

    /// Gives up the other member of a pair, if that is silent and this one holds all of the guest. A new node must then join.
    pub fn go_on_alone(&mut self, Warrant { survivor, gone, through }: Warrant) {
        let is_due = survivor == self.me.id && self.outlivable() == Some(gone);
        let Some(log) = self.log.as_mut().filter(|_| is_due) else { return };
        if log.last_commit_without(gone).is_some_and(|epoch| epoch <= through || planted("late-warrant")) {
            log.abandon(gone, &mut self.out).into_iter().for_each(|change| self.handle_change(change));
            self.follow_ledger();
            self.settle(true);
        }
    }

    /// The only other voter, if that is silent here and the guest could go on without it.
    pub(crate) fn outlivable(&self) -> Option<NodeId> {
        let (me, log) = (self.me.id, self.log.as_ref().filter(|_| self.departure.is_none())?);
        let other =
            log.voters().find(|&voter| voter != me).filter(|_| log.voters().any(|voter| voter == me))?;
        (self.detector.is_silent(other) && log.last_commit_without(other).is_some()).then_some(other)
    }

    /// Asks once for leave to stop as if by a crash. Once [`Membership::status`] shows that, this node must stop.
    pub fn ask_to_be_excused(&mut self) {
        self.ask_to_be_excused_for(StopReason::Signal);
    }

    /// The same, for a node whose memory is damaged.
    pub fn ask_to_be_excused_for_damage(&mut self) {
        self.ask_to_be_excused_for(StopReason::Damage);
    }

    fn ask_to_be_excused_for(&mut self, reason: StopReason) {
        if self.departure.is_none() && self.ledger().is_some_and(|it| it.can_excuse(self.me.id, reason)) {
            self.ask_leader(Body::Excuse(reason));
            self.settle(false);
        }
    }

    /// Asks once for a step of a suspension. The request can be lost, so repeat it until [`Membership::status`] shows it.
    pub fn request_suspension(&mut self, view: ViewId, step: SuspensionStep) {
        if self.departure.is_none() {
            self.ask_leader(Body::Suspension(view, step));
            self.settle(false);
        }
    }

    /// Tells the log once of a member's disk. Repeat it until [`Membership::status`] shows it.
    pub fn report_disk(&mut self, view: ViewId, node: NodeId, news: DiskNews) {
        if self.departure.is_none() {
            self.ask_leader(Body::Disk(view, node, news));
            self.settle(false);
        }
    }

    /// Names the member that is [overdue](crate::Gaps), if one is. Call it before each tick.
    pub fn set_overdue(&mut self, node: Option<NodeId>) {
        let node = node.filter(|_| self.ledger().is_some_and(Ledger::can_afford_false_eviction));
        self.detector.set_overdue(node);
    }

    /// Whether a failover may be near, so that this node should test its disk.
    pub fn expects_loss(&self) -> bool {
        self.log.is_some() && self.detector.expects_loss()
    }

    /// Says whether this node's disk has failed that test, or is slow over it. A failover then relies on others if it can.
    pub fn set_disk_in_doubt(&mut self, is_in_doubt: bool) {
        self.detector.doubts_disk = is_in_doubt;
    }

    /// The commit in the last snapshot, for as long as that is not spent.
    pub fn current_snapshot(&self) -> Option<Epoch> {
        self.ledger()?.snapshots.last.as_ref().filter(|snapshot| !snapshot.is_spent).map(|it| it.epoch)
    }

    /// Whether the last commit would survive the loss of any one member.
    pub fn is_protected(&self) -> bool {
        self.ledger().is_some_and(Ledger::is_protected)
    }

    /// Whether committed output may leave. That changes only with an event.
    pub fn gate(&self) -> Gate {
        self.ledger().map_or(Gate::Open, Ledger::gate)
    }

    /// Tells the log once that this node's disk takes no more parity. Repeat it, and keep that parity whole, for as long as it says
    /// that a failover may need it.
    pub fn report_stuck_parity(&mut self) -> bool {
        let me = self.me.id;
        let Some(ledger) = self.ledger().filter(|it| it.relies_on_second_parity_of(me)) else { return false };
        if !ledger.planner.stuck_parities.contains_key(&me) && self.departure.is_none() {
            self.ask_leader(Body::SecondParityStuck(ledger.view.id));
            self.settle(false);
        }
        true
    }

    /// Tells the log once that this node has lost some of the parity on its disk. Repeat it for as long as it says
    /// that the log still counts on that parity, and report no epoch meanwhile.
    pub fn report_lost_parity(&mut self) -> bool {
        let view = self.ledger().filter(|it| it.relies_on_second_parity_of(self.me.id)).map(|it| it.view.id);
        if let Some(view) = view.filter(|_| self.departure.is_none()) {
            self.ask_leader(Body::SecondParityLost(view));
            self.settle(false);
        }
        view.is_some()
    }

    /// Says how many pages this node's spill file could grow to, which later views go by.
    pub fn set_spill_room(&mut self, pages: u32) {
        self.me.spill_pages = pages;
    }

    /// Says whether this node holds the blocks that a view asks of its spill file, on a disk that answers.
    pub fn handle_claim(&mut self, view: ViewId, is_met: bool) {
        if self.is_claimant() {
            self.claim.handle_answer(view, is_met, self.detector.awake());
        }
        if let Some(request) = self.news_of_claim().filter(|_| self.departure.is_none()) {
            self.ask_leader(request);
            if !is_met {
                // Until the log hears this it counts on no room here, and would call a drain off for that.
                self.ask_leader(Body::SpillRoom(self.me.spill_pages));
            }
            self.settle(false);
        }
    }

    /// The next thing for this node to act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.out.events.pop_front()
    }

    /// The next message to send, and to whom.
    pub fn poll_message(&mut self) -> Option<(NodeId, Message)> {
        self.out.messages.pop_front()
    }

    pub(crate) fn ledger(&self) -> Option<&Ledger> {
        self.log.as_ref()?.ledger()
    }

    fn departure_of(&self, node: NodeId) -> Option<Departure> {
        self.connections.departure_of(node).or_else(|| self.ledger()?.admission.departed.get(&node).copied())
    }

    /// Says whether the detector has news.
    fn dispatch(&mut self, from: NodeId, body: Body) -> bool {
        match body {
            Body::Heartbeat(beat) => return self.detector.handle_heartbeat(from, beat),
            Body::Raft(message) => {
                if let Some(log) = &mut self.log {
                    log.handle_message(from, message, self.detector.awake());
                }
            }
            Body::Staged(view, epoch, staged) => {
                if self.ledger().is_some_and(|ledger| (view, epoch) > (ledger.view.id, ledger.commits.epoch))
                {
                    self.stagings.record(from, view, epoch, staged);
                }
            }
            Body::Apply(member) => self.handle_application(from, member),
            Body::Ready => {
                if self.ledger().is_some_and(|ledger| ledger.can_admit(from) || ledger.can_stand_in(from)) {
                    self.propose(Command::Admit(from));
                }
            }
            Body::Drain(node) => self.propose(Command::Drain(node)),
            Body::Grow(ram_pages) => self.propose(Command::Grow(ram_pages)),
            Body::Gone(node) => self.propose(Command::Gone(node)),
            Body::Excuse(reason) => self.propose(Command::Excuse(from, reason)),
            Body::SpillRoom(pages) => self.propose(Command::SpillRoom(from, pages)),
            Body::Suspension(view, step) => self.propose(Command::Suspension(view, step)),
            Body::Disk(_, node, DiskNews::Lagging) if !self.lags_behind_two_others(node) => {}
            Body::Disk(view, node, news) => self.propose(Command::Disk { view, node, news }),
            Body::Claim(view, is_met) => self.propose(Command::Claim { view, node: from, is_met }),
            Body::SecondParityStuck(view) => self.propose(Command::SecondParityStuck { view, node: from }),
            Body::SecondParityLost(view) => self.propose(Command::SecondParityLost { view, node: from }),
            Body::Refusal(view, account) => self.handle_refusal(from, view, account),
            Body::Dropped(departure) => self.leave(departure),
            Body::Farewell => {}
        }
        false
    }

    /// Disks that share a device stop together, and to give one of them up would cost a copy and gain nothing.
    fn lags_behind_two_others(&self, node: NodeId) -> bool {
        let is_steady = |other| self.detector.has_steady_disk(other);
        self.ledger().is_some_and(|ledger| ledger.can_do_without_copy_of(node, is_steady))
    }

    fn handle_application(&mut self, from: NodeId, member: Member) {
        match &self.log {
            _ if member.id.0 == 0 || self.ledger().is_some_and(|ledger| ledger.knows(member.id)) => {}
            Some(log) if log.is_leader() => self.propose(Command::Apply(member)),
            Some(_) if from == member.id => self.ask_leader(Body::Apply(member)),
            Some(_) => {}
            None if self.view.as_ref().is_some_and(|view| view.member(member.id).is_some()) => {}
            None => {
                self.connections.connect(member, &mut self.out);
                self.connections.dismiss(member.id, Departure::Refused, &mut self.out);
            }
        }
    }

    fn apply_to_contact(&mut self) {
        if let Some(&contact) = self.contacts.first() {
            self.out.send(contact, Body::Apply(self.me));
            self.contacts.rotate_left(1);
        }
    }

    fn ask_leader(&mut self, request: Body) {
        match self.log.as_ref().and_then(Log::leader) {
            Some(leader) if leader == self.me.id => _ = self.dispatch(leader, request),
            Some(leader) => self.out.send(leader, request),
            None => {}
        }
    }

    /// Repeats every open request: for a new leader, and now and then in case one was lost.
    fn repeat_requests(&mut self) {
        let leader = self.log.as_ref().and_then(|log| Some((log.leader()?, log.term())));
        if leader.is_none() || std::mem::replace(&mut self.asked, leader) == leader {
            return;
        }
        let staged =
            self.stagings.own.iter().map(|(&(view, epoch), &staged)| Body::Staged(view, epoch, staged));
        let mut requests: Vec<Body> = staged.chain(self.drain.map(Body::Drain)).collect();
        requests.extend(self.news_of_claim());
        requests.extend(self.news_of_seal());
        if self.has_news_of_room() {
            requests.push(Body::SpillRoom(self.me.spill_pages));
        }
        if self.view.is_none() && self.ledger().is_some() && self.detector.is_answered_by_all() {
            requests.push(Body::Ready);
        }
        requests.into_iter().for_each(|request| self.ask_leader(request));
    }

    fn is_claimant(&self) -> bool {
        self.ledger().is_some_and(|ledger| ledger.claimants.contains(&self.me.id))
    }

    fn news_of_claim(&self) -> Option<Body> {
        self.claim.answer().filter(|_| self.is_claimant()).map(|(view, is_met)| Body::Claim(view, is_met))
    }

    fn news_of_seal(&self) -> Option<Body> {
        let ledger = self.ledger().filter(|ledger| ledger.awaits_seal_of(self.me.id))?;
        Some(Body::Disk(ledger.view.id, self.me.id, DiskNews::Sealed))
    }

    fn has_news_of_room(&self) -> bool {
        let Some(ledger) = self.ledger() else { return false };
        let useful =
            |pages: u32| pages.min(ledger.view.shape.ram_pages.saturating_mul(MOST_USEFUL_ROOM_IN_RAMS));
        let known = ledger.followers().find(|member| member.id == self.me.id);
        known
            .is_some_and(|known| useful(ledger.planner.spill_pages_of(&known)) != useful(self.me.spill_pages))
    }

    fn leading(&mut self) -> Option<(&mut Leader, &mut Log, &mut Detector, &Stagings)> {
        let log = self.log.as_mut().filter(|log| log.is_leader())?;
        if self.leader.term != log.term() {
            self.leader = Leader::new(log.term());
        }
        Some((&mut self.leader, log, &mut self.detector, &self.stagings))
    }

    fn propose(&mut self, command: Command) {
        if let Some((leader, log, ..)) = self.leading() {
            leader.propose(log, command);
        }
    }

    /// Does everything that follows from a call, until nothing more does.
    fn settle(&mut self, mut has_news: bool) {
        let me = self.me.id;
        while self.departure.is_none() {
            if std::mem::take(&mut has_news) {
                self.detector.review(&mut self.out);
                if let Some((leader, log, detector, _)) = self.leading() {
                    leader.watch_peers(me, log, detector);
                    self.detector.review(&mut self.out);
                }
            }
            self.repeat_requests();
            if let Some((leader, log, _, stagings)) = self.leading() {
                leader.keep_log(log, stagings);
            }
            let Some(log) = self.log.as_mut().filter(|log| log.has_work()) else {
                return self.announce_pauses();
            };
            for change in log.work(&mut self.out) {
                has_news |= !matches!(change, Change::Committed(_));
                self.handle_change(change);
            }
            if has_news {
                self.follow_ledger();
            }
        }
    }

    fn handle_change(&mut self, change: Change) {
        match change {
            _ if self.departure.is_some() => {}
            Change::Committed(epoch) => {
                if let Some(view) = &self.view {
                    self.stagings.forget_through(view.id, epoch);
                    self.out.emit(Event::Committed(epoch));
                }
            }
            Change::Entered(view) => self.enter(view),
            Change::Repaired
            | Change::ClaimsMet
            | Change::ClaimFailed
            | Change::ParityGivenUp
            | Change::DiskNoted
                if self.view.is_none() => {}
            Change::Repaired => self.out.emit(Event::Repaired),
            Change::ParityGivenUp | Change::DiskNoted => self.out.emit(Event::ProtectionChanged),
            Change::ClaimsMet => self.out.emit(Event::Seed),
            Change::ClaimFailed => self.out.emit(Event::DropUnseeded),
            Change::Applied(member) if member.id != self.me.id => {
                self.connections.connect(member, &mut self.out)
            }
            Change::Excused | Change::GoneNoted | Change::EvictionVoid => {}
            Change::Applied(_) | Change::RoomNoted | Change::SuspensionAdvanced => {}
            Change::Departed(node, departure) if node == self.me.id => self.leave(departure),
            Change::Departed(node, departure) => self.connections.dismiss(node, departure, &mut self.out),
            Change::DrainAnswered(node) => _ = self.drain.take_if(|asked| *asked == node),
            Change::Restored(ledger) => self.catch_up(&ledger),
        }
    }

    /// Opens a joiner's lanes to the nodes that the ledger names, in the place of its contacts.
    fn catch_up(&mut self, ledger: &Ledger) {
        assert!(self.view.is_none(), "a member has missed part of the log");
        self.contacts.clear();
        let is_stranger = |&node: &NodeId| ledger.followers().all(|member| member.id != node);
        for stranger in self.connections.nodes().filter(is_stranger).collect::<Vec<_>>() {
            self.connections.disconnect(stranger, &mut self.out);
        }
        let is_peer = |member: &Member| member.id != self.me.id && Some(member.id) != ledger.abandoned();
        for member in ledger.followers().filter(is_peer) {
            self.connections.connect(member, &mut self.out);
        }
        match ledger.admission.departed.get(&self.me.id) {
            Some(&departure) => self.leave(departure),
            None => self.enter(ledger.view.clone()),
        }
        if ledger.claimants.is_empty() && !ledger.view.claimants().is_empty() {
            self.handle_change(Change::ClaimsMet);
        }
    }

    fn enter(&mut self, view: Arc<View>) {
        if view.member(self.me.id).is_some() {
            self.stagings.forget_through(view.id, Epoch(0));
            self.claim.begin(&view, self.detector.awake());
            self.is_quiescing = false;
            self.freeze_for_failover(&view);
            self.view = Some(view.clone());
            self.out.emit(Event::Enter(view));
        }
    }

    /// A failover always finds the guest frozen, even if the lost member was only overdue.
    fn freeze_for_failover(&mut self, next: &View) {
        let failovers = |view: &View| view.resume.as_ref().map_or(0, |resume| resume.failovers);
        if let Some(last) = self.view.as_ref().filter(|last| failovers(last) < failovers(next))
            && !std::mem::replace(&mut self.is_frozen, true)
        {
            let lost = last.peers_of(self.me.id).filter(|&node| next.member(node).is_none());
            self.out.emit(Event::Freeze(FreezeReason::Silent(lost.collect())));
        }
    }

    fn leave(&mut self, departure: Departure) {
        self.departure = Some(departure);
        self.connections.nodes().for_each(|node| self.out.send(node, Body::Farewell));
        self.out.emit(Event::Dropped(departure));
    }

    fn follow_ledger(&mut self) {
        if let Some(ledger) = self.log.as_ref().and_then(Log::ledger) {
            self.detector
                .watch(&ledger.view, ledger.admission.applicants.iter().map(|applicant| applicant.member.id));
            ledger.abandoned().into_iter().for_each(|node| self.detector.forget(node));
            self.leader.handle_change();
        }
        if let Some(request) = self.news_of_seal() {
            self.ask_leader(request);
        }
    }

    /// Tells the node when to stop and when to run. A thaw cancels a quiesce, which is then asked for again.
    fn announce_pauses(&mut self) {
        if self.view.is_none() {
            return;
        }
        let should_quiesce = self.ledger().is_some_and(|ledger| ledger.quiescing);
        if let Some(reason) = self.freeze_reason() {
            if !std::mem::replace(&mut self.is_frozen, true) {
                self.out.emit(Event::Freeze(reason));
            }
            return;
        }
        if self.is_frozen || (self.is_quiescing && !should_quiesce) {
            (self.is_frozen, self.is_quiescing) = (false, false);
            self.out.emit(Event::Thaw);
        }
        if should_quiesce && !std::mem::replace(&mut self.is_quiescing, true) {
            self.is_hurried = false;
            self.out.emit(Event::Quiesce);
        }
        let is_urgent = self.ledger().is_some_and(|it| {
            it.planner.bad_disks.contains(&it.view.devices)
                || it.planner.good_copies(&it.replicas.current) < MIN_COPIES
        });
        if should_quiesce && is_urgent && !std::mem::replace(&mut self.is_hurried, true) {
            self.out.emit(Event::Hurry);
        }
    }
}
