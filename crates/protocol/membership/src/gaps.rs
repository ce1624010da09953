//! The gaps between a peer's *keepalives*, and how long a gap makes it *overdue*.
//!
//! Heartbeats show that a node's work progresses, so they share its workers and may be a second late. Keepalives show only
//! that its process runs and is connected, so a thread of their own sends them on time. An overdue member may be given up
//! on before it is silent.
//!
//! The limit is a multiple of the longest recent gap, of any peer's or between this node's own looks. So on a loaded host or a
//! lossy network it grows beyond [`SILENCE`](crate::SILENCE), and only heartbeats count.

use std::collections::BTreeMap;
use std::time::Duration;

use spanvm_units::{NodeId, View};

use crate::detector::{HEARTBEAT, heartbeat_period};

/// How often keepalives are sent, and looked for.
pub const KEEPALIVE: Duration = Duration::from_millis(50);
/// TCP waits for 200 ms before it repeats a lost packet.
const LEAST_LIMIT: Duration = Duration::from_millis(400);
/// It then waits for twice as long. So an outage that swallows the first repeat silences a peer for up to 0.75 s.
const LEAST_LIMIT_IN_OUTAGE: Duration = Duration::from_millis(800);
/// A host that is up acknowledges every keepalive, even for a process that has stopped, though it may wait for 40 ms.
const LEAST_OUTAGE: Duration = Duration::from_millis(150);
const LIMIT_IN_GAPS: u32 = 6;
/// A gap is remembered for at least so long, and at most for twice as long.
const MEMORY: Duration = Duration::from_secs(600);
/// Nodes do not enter a view together, so a new peer's first gaps say nothing. Then its usual ones must be learned.
const SETTLED_AFTER: Duration = Duration::from_secs(1);
const KNOWN_AFTER: Duration = Duration::from_secs(3);
/// A relay exchanges keepalives with every member, which would cost too much in a larger cluster.
const MOST_MEMBERS: usize = 64;

/// The members that a node exchanges keepalives with: those whose heartbeats come at the full rate.
pub fn keepalive_peers(view: &View, me: NodeId) -> Vec<NodeId> {
    let is_of_use = view.shape.protect && view.members.len() <= MOST_MEMBERS;
    view.peers_of(me).filter(|&peer| is_of_use && heartbeat_period(view, me, peer) == HEARTBEAT).collect()
}

/// One node's record of the keepalives that it gets.
#[derive(Debug, Default)]
pub struct Gaps {
    peers: BTreeMap<NodeId, Peer>,
    looked_at: Option<Duration>,
    /// The longest gap that has ended in this span of [`MEMORY`], and in the one before.
    longest: [Duration; 2],
    span_ends_at: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
struct Peer {
    watched_for: Duration,
    quiet_for: Duration,
    /// Whether its host has been out of reach since it was last heard.
    had_outage: bool,
}

impl Peer {
    fn was_heard_after(&self, age: Duration) -> bool {
        self.watched_for >= age + self.quiet_for
    }
}

impl Gaps {
    /// Watches a new view's [`keepalive_peers`].
    pub fn watch(&mut self, peers: Vec<NodeId>) {
        let with_record = |peer| (peer, self.peers.get(&peer).copied().unwrap_or_default());
        self.peers = peers.into_iter().map(with_record).collect();
    }

    /// The nodes that are watched.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    /// Takes the time for which nothing has come from each peer, which is unknown for one without a connection.
    pub fn handle_look(&mut self, now: Duration, quiet_for: impl Fn(NodeId) -> Option<Duration>) {
        if now >= self.span_ends_at {
            (self.longest, self.span_ends_at) = ([Duration::ZERO, self.longest[0]], now + MEMORY);
        }
        let step = self.looked_at.replace(now).map_or(Duration::ZERO, |last| now.saturating_sub(last));
        self.longest[0] = self.longest[0].max(step);
        for (&node, peer) in &mut self.peers {
            let quiet_for = quiet_for(node).unwrap_or(peer.quiet_for + step);
            if quiet_for < peer.quiet_for && peer.was_heard_after(SETTLED_AFTER) {
                self.longest[0] = self.longest[0].max(peer.quiet_for);
            }
            let had_outage = peer.had_outage && quiet_for >= peer.quiet_for;
            *peer = Peer { watched_for: peer.watched_for + step, quiet_for, had_outage };
        }
    }

    /// Takes the time for which each peer's host has acknowledged nothing, after a [look](Self::handle_look).
    pub fn handle_acknowledgments(&mut self, unanswered_for: impl Fn(NodeId) -> Option<Duration>) {
        for (&node, peer) in &mut self.peers {
            peer.had_outage |= peer.quiet_for >= LEAST_OUTAGE && unanswered_for(node) >= Some(LEAST_OUTAGE);
        }
    }

    /// The gap that makes a peer overdue.
    pub fn limit(&self) -> Duration {
        LEAST_LIMIT.max(LIMIT_IN_GAPS * self.longest[0].max(self.longest[1]))
    }

    /// The peer that is halfway to that, if no other is.
    pub fn late(&self) -> Option<NodeId> {
        let mut late = self.peers.iter().filter(|(_, peer)| 2 * peer.quiet_for >= self.limit());
        let (&node, peer) = late.next()?;
        (late.next().is_none() && peer.was_heard_after(KNOWN_AFTER)).then_some(node)
    }

    /// The peer that is overdue, if all the others are on time.
    pub fn overdue(&self) -> Option<NodeId> {
        self.late().filter(|node| {
            let Peer { quiet_for, had_outage, .. } = self.peers[node];
            quiet_for >= self.limit() && (!had_outage || quiet_for >= LEAST_LIMIT_IN_OUTAGE)
        })
    }
}
