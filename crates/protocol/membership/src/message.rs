//! What members send each other. Any message may be lost, late or repeated.
//!
//! Raft's messages travel in a form of our own, so its protobuf parser never sees a peer's bytes.

use std::collections::VecDeque;
use std::time::Duration;

use raft::eraftpb::{self, ConfState, Entry, EntryType, MessageType};
use serde::{Deserialize, Serialize};
use spanvm_units::{DiskNews, Epoch, Member, NodeId, ViewId};

use crate::event::{Departure, Event, Staged};
use crate::ledger::{Ledger, StopReason};
use crate::record::Record;
use crate::roll_call::Call;
use crate::store;
use crate::suspension::SuspensionStep;

/// A message from one node's membership to another's, for the urgent lane. It belongs to no view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message(pub(crate) Body);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    Heartbeat(Heartbeat),
    Raft(RaftMessage),
    /// To the leader, until the epoch is committed.
    Staged(ViewId, Epoch, Staged),
    /// From a joiner to a contact, which passes it to the leader.
    Apply(Member),
    /// From an applicant to the leader, once every member has answered it.
    Ready,
    /// To the leader, until the log has an answer.
    Drain(NodeId),
    /// To the leader, once: the guest is to have so many pages of RAM.
    Grow(u32),
    /// To a node that is out.
    Dropped(Departure),
    /// Its answer: it need not be told again.
    Farewell,
    /// To the leader. Whoever wants it repeats it until the log shows it.
    Suspension(ViewId, SuspensionStep),
    /// To the leader, until the log shows it: how many pages the sender's spill file could grow to.
    SpillRoom(u32),
    /// To the leader, of a member's disk. It too is repeated until the log shows it.
    Disk(ViewId, NodeId, DiskNews),
    /// To the leader, until the log shows it: whether the sender holds the room that a view counts on.
    Claim(ViewId, bool),
    /// To the leader: the sender has lost some of the parity on its disk.
    SecondParityLost(ViewId),
    /// To the leader: the sender's disk takes no more of that parity, which is still whole.
    SecondParityStuck(ViewId),
    /// To the leader, from a member that cannot be drained, until the log shows that it may just go.
    Excuse(StopReason),
    /// To the leader: a silent member is known to be gone. Whoever knows that repeats it.
    Gone(NodeId),
    /// To the leader, or to all if there is no log: the sender has refused a message in this view.
    Refusal(ViewId, String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// By the sender's clock.
    pub sent_at: Duration,
    /// The latest `sent_at` that the sender has had from the receiver.
    pub echo: Option<Duration>,
    pub report: Report,
    /// The roll call that the sender is answering.
    pub call: Option<Call>,
    /// Whether it hears everyone but that call's suspect.
    pub confirms: bool,
    /// Whether its disk is in doubt.
    pub doubts_disk: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The members that the sender does not hear.
    pub silent: Vec<NodeId>,
    /// From a relay: those that others say they do not hear. It is never passed on, so it ends with its cause.
    pub hearsay: Vec<NodeId>,
}

/// What waits to be polled.
#[derive(Default)]
pub(crate) struct Outbox {
    pub messages: VecDeque<(NodeId, Message)>,
    pub events: VecDeque<Event>,
}

impl Outbox {
    pub fn send(&mut self, to: NodeId, body: Body) {
        self.messages.push_back((to, Message(body)));
    }

    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }
}

/// The kinds of Raft message that cross the network, by their number on it.
const KINDS: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

/// The fields of the library's message that we use, under its names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: u8,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    context: Vec<u8>,
    /// The entries after `index`, with their terms. A new leader's first has no record.
    entries: Vec<(u64, Option<Record>)>,
    snapshot: Option<Box<Snapshot>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Snapshot {
    index: u64,
    term: u64,
    voters: Vec<u64>,
    learners: Vec<u64>,
    ledger: Ledger,
}

impl RaftMessage {
    /// Nothing, for a kind that has no business on the network.
    pub fn from_library(message: &eraftpb::Message) -> Option<Self> {
        let snapshot = message.snapshot.as_ref().map(|snapshot| {
            let (metadata, roles) = (snapshot.get_metadata(), snapshot.get_metadata().get_conf_state());
            Box::new(Snapshot {
                index: metadata.index,
                term: metadata.term,
                voters: roles.voters.clone(),
                learners: roles.learners.clone(),
                ledger: postcard::from_bytes(&snapshot.data).expect("this node encoded the ledger"),
            })
        });
        Some(Self {
            kind: KINDS.iter().position(|&kind| kind == message.msg_type)? as u8,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context.to_vec(),
            entries: message.entries.iter().map(|entry| (entry.term, Record::of(entry))).collect(),
            snapshot,
        })
    }

    /// Nothing, for an unknown kind.
    pub fn into_library(self, from: NodeId, to: u64) -> Option<eraftpb::Message> {
        let entry = |(index, (term, record)): (u64, (u64, Option<Record>))| Entry {
            index,
            term,
            entry_type: match record {
                Some(Record::Role(..)) => EntryType::EntryConfChange,
                _ => EntryType::EntryNormal,
            },
            context: record.map(|record| record.encode()).unwrap_or_default().into(),
            ..Entry::default()
        };
        let snapshot = self.snapshot.map(|snapshot| {
            let roles = ConfState::from((snapshot.voters, snapshot.learners));
            store::snapshot(&snapshot.ledger, snapshot.index, snapshot.term, roles)
        });
        Some(eraftpb::Message {
            msg_type: *KINDS.get(usize::from(self.kind))?,
            from: from.0.into(),
            to,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context.into(),
            entries: (self.index.checked_add(1)?..=u64::MAX).zip(self.entries).map(entry).collect(),
            snapshot: snapshot.into(),
            ..eraftpb::Message::default()
        })
    }
}
