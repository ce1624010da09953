//! The replicated log: the `raft` library, and the rules by which we drive it.
//!
//! The library draws its election timeouts from a generator that cannot be seeded, so it never times an
//! election. Voters stand in turn instead, oldest first. An entry is forgotten only once every node has
//! it, so a member sees every commit and every view, and only a joiner is ever sent a snapshot.

use std::time::Duration;

use raft::eraftpb::{self, ConfState, Entry, MessageType};
use raft::{Config, RawNode, SnapshotStatus, StateRole};
use spanvm_planted::planted;
use spanvm_units::{Epoch, NodeId};

use crate::detector::{Detector, HEARTBEAT, SILENCE};
use crate::ledger::{Change, Command, Ledger, MAX_VOTERS};
use crate::message::{Body, Outbox, RaftMessage};
use crate::record::{Record, Role};
use crate::store::Store;

/// Short of `SILENCE`, so that a silent leader has a successor by the time that it is suspected.
const ELECTION_AFTER: Duration = SILENCE.saturating_sub(HEARTBEAT);
/// How long each voter has to win before the next one stands. It doubles with each round, for slow links.
const ELECTION_TURN: Duration = Duration::from_millis(150);
const MAX_TURN_DOUBLINGS: u32 = 3;
const MAX_APPEND_BYTES: u64 = 64 << 10;

pub(crate) struct Log {
    raft: RawNode<Store>,
    /// The last node known to lead, and when it was last heard doing so, by the detector's clock.
    last_led: (Option<NodeId>, Duration),
    /// How often this node has stood since then, and when it last did.
    stood: (u32, Duration),
}

impl Log {
    /// A founder's log. The oldest founder stands at once.
    pub fn found(me: NodeId, ledger: Ledger) -> Self {
        let voters = ledger.voters();
        let learners = ledger.followers().map(|member| member.id).filter(|node| !voters.contains(node));
        let number = |node: NodeId| u64::from(node.0);
        let roles = ConfState::from((voters.iter().copied().map(number), learners.map(number)));
        let mut log = Self::over(me, Store::founded(ledger, roles));
        if voters[0] == me {
            log.raft.campaign().expect("a voter may stand");
        }
        log
    }

    /// A joiner's log, which waits for a snapshot.
    pub fn empty(me: NodeId) -> Self {
        Self::over(me, Store::default())
    }

    fn over(me: NodeId, store: Store) -> Self {
        let config = Config {
            applied: store.applied,
            heartbeat_tick: 1,
            // A range of one value leaves the library nothing to draw.
            election_tick: 10,
            min_election_tick: 10,
            max_election_tick: 11,
            pre_vote: true,
            max_size_per_msg: MAX_APPEND_BYTES,
            ..Config::new(me.0.into())
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = RawNode::new(&config, store, &logger).expect("a node's identity is not zero");
        Self { raft, last_led: (None, Duration::ZERO), stood: (0, Duration::ZERO) }
    }

    pub fn ledger(&self) -> Option<&Ledger> {
        self.raft.store().ledger.as_ref()
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(NodeId(self.raft.raft.leader_id as u32)).filter(|leader| leader.0 != 0)
    }

    pub fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn term(&self) -> u64 {
        self.raft.raft.term
    }

    pub fn len(&self) -> usize {
        self.raft.store().len()
    }

    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.raft.store().state.conf_state.voters.iter().map(|&id| NodeId(id as u32))
    }

    /// Whether both the guest and the log can go on without some members.
    pub fn can_spare(&self, lost: &[NodeId]) -> bool {
        self.keeps_majority_without(lost) && self.ledger().is_some_and(|ledger| ledger.can_evict(lost))
    }

    /// A voter that has left is never heard again, although it counts until its role has been changed.
    fn keeps_majority_without(&self, lost: &[NodeId]) -> bool {
        let has_left = |node| self.ledger().is_some_and(|it| it.admission.departed.contains_key(&node));
        let absent = self.voters().filter(|&voter| lost.contains(&voter) || has_left(voter));
        2 * absent.count() < self.voters().count()
    }

    /// The last commit in this log, if two nodes vote and the guest could go on from it without the `other`.
    ///
    /// While those are the voters, nothing is committed that either log lacks, but all of it may be. So every entry counts.
    pub fn last_commit_without(&self, other: NodeId) -> Option<Epoch> {
        let is_a_pair = self.voters().count() == 2 && self.voters().any(|it| it == other);
        let mut ledger = self.ledger().filter(|_| is_a_pair)?.clone();
        for record in self.raft.store().unapplied().filter_map(Record::of) {
            if let Record::Command(command, _) = record {
                ledger.apply(command, &mut Vec::new());
            }
        }
        ledger.can_abandon(other).then_some(ledger.commits.epoch)
    }

    /// Takes the other's vote with no majority, and commits the whole log. That is safe only if the other never does the same.
    ///
    /// If the log gives a third node a vote, those two may have gone on. That vote then counts at once, and a majority decides as usual.
    pub fn abandon(&mut self, other: NodeId, out: &mut Outbox) -> Vec<Change> {
        let third = self.raft.store().unapplied().find_map(|entry| match Record::of(entry) {
            Some(Record::Role(node, Role::Voter)) => Some(node),
            _ => None,
        });
        let mut changes = Vec::new();
        if let Some(third) = third.filter(|_| !planted("unread-tail")) {
            self.change_role(third, Role::Voter);
            return changes;
        }
        self.cancel_hand_over();
        self.change_role(other, Role::Out);
        self.raft.campaign().expect("a voter may stand");
        assert!(self.propose(Command::Abandon(other)), "the only voter does not lead");
        while self.has_work() {
            changes.append(&mut self.work(out));
        }
        assert!(
            self.ledger().is_some_and(|it| it.admission.departed.contains_key(&other)),
            "a vote is taken in vain"
        );
        changes
    }

    fn change_role(&mut self, node: NodeId, role: Role) {
        let roles = self.raft.apply_conf_change(&role.given_to(node)).expect("a voter is left");
        self.raft.mut_store().state.conf_state = roles;
    }

    pub fn learners(&self) -> impl Iterator<Item = NodeId> {
        self.raft.store().state.conf_state.learners.iter().map(|&id| NodeId(id as u32))
    }

    pub fn handle_message(&mut self, from: NodeId, message: RaftMessage, awake: Duration) {
        let Some(message) = message.into_library(from, self.raft.raft.id) else { return };
        let kind = message.msg_type;
        if self.is_impossible(&message) {
            return;
        }
        // The library refuses only answers from nodes that it has since removed.
        let _ = self.raft.step(message);
        if matches!(kind, MessageType::MsgAppend | MessageType::MsgHeartbeat) && self.leader() == Some(from) {
            (self.last_led, self.stood.0) = ((Some(from), awake), 0);
        }
    }

    /// Whether a message lacks a term, or counts on an entry that this log has not. The library would panic.
    fn is_impossible(&self, message: &eraftpb::Message) -> bool {
        let index = match message.msg_type {
            MessageType::MsgHeartbeat => message.commit,
            MessageType::MsgAppendResponse if !message.reject => message.index,
            _ => 0,
        };
        // To the library, an entry that is not there has term zero.
        let follows_nothing =
            message.msg_type == MessageType::MsgAppend && message.index > 0 && message.log_term == 0;
        let lacks_term = message.term == 0 || message.entries.iter().any(|entry| entry.term == 0);
        lacks_term || follows_nothing || index > self.raft.raft.raft_log.last_index()
    }

    /// Sends the leader's heartbeats. To be called once per `HEARTBEAT`.
    pub fn beat(&mut self) {
        if self.is_leader() {
            self.raft.tick();
        }
    }

    /// Stands for election if no leader has been heard, it is this node's turn, and it could win.
    pub fn watch_leader(&mut self, detector: &Detector) {
        let (me, awake) = (NodeId(self.raft.raft.id as u32), detector.awake());
        if self.is_leader() {
            (self.last_led, self.stood.0) = ((Some(me), awake), 0);
        }
        let overdue_since = self.last_led.0.and_then(|leader| detector.overdue_since(leader));
        let vacant_at = (self.last_led.1 + ELECTION_AFTER).min(overdue_since.unwrap_or(Duration::MAX));
        let Some(ledger) = self.ledger().filter(|_| awake >= vacant_at) else {
            return;
        };
        let is_heard_voter = |node: &NodeId| self.voters().any(|v| v == *node) && !detector.is_silent(*node);
        let mut heard: Vec<NodeId> =
            ledger.followers().map(|member| member.id).filter(is_heard_voter).collect();
        heard.sort_by_key(|&node| Some(node) == self.last_led.0);
        let Some(rank) = heard.iter().position(|&node| node == me) else { return };
        let due = match self.stood {
            (0, _) => vacant_at + ELECTION_TURN * rank as u32,
            (rounds, last) => {
                let turn = ELECTION_TURN * (1 << (rounds - 1).min(MAX_TURN_DOUBLINGS));
                last + turn * (MAX_VOTERS + rank) as u32
            }
        };
        if awake >= due && heard.len() > self.voters().count() / 2 {
            self.stood = (self.stood.0 + 1, awake);
            self.raft.campaign().expect("a voter may stand");
        }
    }

    /// Says whether the command was taken: not unless this node leads, and is not handing over.
    pub fn propose(&mut self, command: Command) -> bool {
        let everyone_has = self.raft.raft.prs().iter().map(|(_, progress)| progress.matched).min();
        let record = Record::Command(command, everyone_has.unwrap_or(0));
        self.is_leader() && self.raft.propose(record.encode(), Vec::new()).is_ok()
    }

    /// Proposes a change of role, unless another is under way.
    pub fn propose_role(&mut self, node: NodeId, role: Role) {
        if self.is_leader() && !self.raft.raft.has_pending_conf() {
            // Refused only during a handover, after which the next leader sees to it.
            let _ = self.raft.propose_conf_change(Record::Role(node, role).encode(), role.given_to(node));
        }
    }

    pub fn hand_over(&mut self, to: NodeId) {
        if self.raft.raft.lead_transferee.is_none() && !self.raft.raft.has_pending_conf() {
            self.raft.transfer_leader(to.0.into());
        }
    }

    pub fn cancel_hand_over(&mut self) {
        self.raft.raft.abort_leader_transfer();
    }

    pub fn has_work(&self) -> bool {
        self.raft.has_ready()
    }

    /// Stores, sends and applies whatever the library has ready.
    pub fn work(&mut self, out: &mut Outbox) -> Vec<Change> {
        let mut changes = Vec::new();
        let mut ready = self.raft.ready();
        let store = self.raft.mut_store();
        if !ready.snapshot().is_empty() {
            store.restore(ready.snapshot());
            changes.extend(store.ledger.clone().map(|ledger| Change::Restored(Box::new(ledger))));
        }
        store.append(ready.entries());
        let (mut messages, mut committed) = (ready.take_messages(), ready.take_committed_entries());
        messages.extend(ready.take_persisted_messages());
        let mut rest = self.raft.advance_append(ready);
        messages.extend(rest.take_messages());
        committed.extend(rest.take_committed_entries());
        messages.iter().for_each(|message| self.send(message, out));
        committed.iter().for_each(|entry| self.apply(entry, &mut changes));
        self.raft.advance_apply();
        changes
    }

    fn send(&mut self, message: &eraftpb::Message, out: &mut Outbox) {
        if let Some(wire) = RaftMessage::from_library(message) {
            out.send(NodeId(message.to as u32), Body::Raft(wire));
        }
        if message.msg_type == MessageType::MsgSnapshot {
            // If it is lost, the joiner refuses the next append and is sent another.
            self.raft.report_snapshot(message.to, SnapshotStatus::Finish);
        }
    }

    fn apply(&mut self, entry: &Entry, changes: &mut Vec<Change>) {
        match Record::of(entry) {
            // A suspect that comes back can itself commit its eviction, after the voters have changed.
            Some(Record::Command(Command::Evict { nodes, .. }, _))
                if !self.keeps_majority_without(&nodes) =>
            {
                changes.push(Change::EvictionVoid)
            }
            Some(Record::Command(command, everyone_has)) => {
                if let Command::Abandon(node) = command {
                    self.change_role(node, Role::Out);
                }
                let store = self.raft.mut_store();
                store.ledger.as_mut().expect("entries follow a snapshot").apply(command, changes);
                store.compact(everyone_has);
            }
            Some(Record::Role(node, role)) => self.change_role(node, role),
            None => {}
        }
        self.raft.mut_store().applied = entry.index;
    }
}

#[cfg(test)]
mod tests {
    use spanvm_units::{Epoch, Member, Shape};

    use super::*;
    use crate::leader::Leader;
    use crate::stagings::Stagings;
    use crate::{Staged, first_view};

    /// A log with one voter would take a commit at once, and the guest would be called protected although that node holds its only vote.
    #[test]
    fn leader_proposes_no_commit_until_the_right_members_vote() {
        let member = |id| Member {
            id: NodeId(id),
            address: ([127, 0, 0, 1], id as u16).into(),
            pid: id,
            budget_pages: 1 << 20,
            spill_pages: u32::MAX,
            file_system: 0,
        };
        let view = first_view(Shape::new(3, 1 << 16, 3, true), (1..=3).map(member).collect()).unwrap();
        let mut stagings = Stagings::default();
        (1..=3).for_each(|id| stagings.record(NodeId(id), view.id, Epoch(1), Staged::default()));
        let roles = ConfState::from((vec![1], vec![2, 3]));
        let mut log = Log::over(NodeId(1), Store::founded(Ledger::new(view.into()), roles));
        log.raft.campaign().unwrap();
        log.work(&mut Outbox::default());
        let entries = log.raft.raft.raft_log.last_index();
        Leader::new(log.term()).keep_log(&mut log, &stagings);
        assert!(log.is_leader() && log.raft.raft.has_pending_conf());
        assert_eq!(
            log.raft.raft.raft_log.last_index(),
            entries + 1,
            "more than a change of role was proposed"
        );
    }
}
