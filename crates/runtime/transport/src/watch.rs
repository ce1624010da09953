//! What a link needs as time passes: an acknowledgment, a probe, a new connection, or to be given up.
//!
//! The manager shows each link's counters to its watch once a tick, so the data path keeps no timers. Time is
//! counted in ticks that really ran, so a process that was paused does not blame its peers on waking.

use std::time::Duration;

use crate::link::Rank;

/// How often the manager looks at every link.
pub const TICK: Duration = Duration::from_millis(20);

/// Longer than the gap between heartbeats, so that most acknowledgments are piggybacked.
const ACKNOWLEDGE_TICKS: u32 = ticks(120);
/// The same among many peers, where a bare acknowledgment for every message would double the traffic.
const UNHURRIED_ACKNOWLEDGE_TICKS: u32 = ticks(300);
/// How often an idle link is probed when the peer cannot dial, and so relies on us to notice a failure.
const PROBE_TICKS: u32 = ticks(500);
/// How long data may go unacknowledged before a new connection is tried. TCP's own wait doubles with every
/// loss, so after a long outage it would sit idle for about as long again.
const PATIENCE_TICKS: u32 = ticks(1000);
/// The patience doubles, this often at most, while new connections do not help: the peer is only slow.
const MAX_DOUBLINGS: u32 = 3;
/// The node with the higher id lets the other dial first, which saves half of the handshakes.
const COURTESY_TICKS: u32 = ticks(60);
/// How long a peer that was never added, or was removed, may make no progress before its frames are dropped.
const UNKNOWN_PEER_TICKS: u32 = ticks(60_000);
/// How often buffers shrink. Doing it after every long frame would fault the next one's pages in afresh.
const TRIM_TICKS: u32 = ticks(1000);
/// This much in a tick shows a busy connection, where our acknowledgment may be queued behind data.
const BUSY_BYTES: u64 = 8 << 10;
/// A lane is stuck after so long without progress while its peer is heard. Pauses of the peer do not count.
const OVERTAKEN_TICKS: u32 = ticks(800);
/// A peer counts as heard for a little longer than the gap between heartbeats.
const HEARD_TICKS: u32 = ticks(300);
/// A lane is stuck after so long without progress in any case. Among many peers this is the only rule for a lane that
/// has never been connected, since it may wait for seconds behind thousands of handshakes.
const STUCK_TICKS: u32 = ticks(5000);

const fn ticks(millis: u32) -> u32 {
    millis / TICK.as_millis() as u32
}

/// A link's counters at one moment.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub connection: Option<Rank>,
    pub backlog_bytes: usize,
    pub has_unsent: bool,
    pub is_held: bool,
    pub acknowledged: u64,
    pub received: u64,
    pub announced: u64,
    /// When anything last came from the peer, on any lane.
    pub peer_heard_ns: u64,
    pub can_dial: bool,
    pub can_dial_back: bool,
}

/// When a link without a connection is dialed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dialing {
    Always,
    OnDemand,
}

/// What to do for a link now.
pub struct Needs {
    /// Whether time alone may change that.
    pub next_tick: bool,
    pub dial: bool,
    pub acknowledge: bool,
    pub write: bool,
    pub probe: bool,
    pub trim: bool,
    pub abandon: bool,
    pub is_stuck: bool,
}

#[derive(Default)]
pub struct Watch {
    last: Sample,
    age_ticks: u32,
    /// Without a connection.
    down_ticks: u32,
    /// With a backlog and no sign that the connection works.
    stalled_ticks: u32,
    /// With something received that the peer has not been told of.
    owing_ticks: u32,
    /// With something to keep, and nothing acknowledged or received.
    quiet_ticks: u32,
    doublings: u32,
    stall: Stall,
}

/// How long a link has had a backlog with none of it acknowledged, over however many connections.
#[derive(Default)]
struct Stall {
    ticks: u32,
    /// Those of them in which the peer was heard.
    overtaken_ticks: u32,
    unheard_ticks: u32,
    has_been_connected: bool,
}

impl Stall {
    fn handle_ticks(&mut self, last: &Sample, now: &Sample, ticks: u32, dialing: Dialing) {
        self.has_been_connected |= now.connection.is_some();
        let waits_its_turn = dialing == Dialing::OnDemand && !self.has_been_connected;
        let is_heard = now.peer_heard_ns != last.peer_heard_ns;
        self.unheard_ticks = if is_heard { 0 } else { self.unheard_ticks.saturating_add(ticks) };
        if now.acknowledged != last.acknowledged || now.backlog_bytes == 0 {
            (self.ticks, self.overtaken_ticks) = (0, 0);
        } else if !is_busy(last, now) {
            self.ticks = self.ticks.saturating_add(ticks);
            if self.unheard_ticks < HEARD_TICKS && !waits_its_turn {
                self.overtaken_ticks = self.overtaken_ticks.saturating_add(ticks);
            }
        }
    }

    fn is_stuck(&self) -> bool {
        self.ticks >= STUCK_TICKS || self.overtaken_ticks >= OVERTAKEN_TICKS
    }
}

fn is_busy(last: &Sample, now: &Sample) -> bool {
    now.received - last.received >= BUSY_BYTES
}

impl Watch {
    pub fn handle_ticks(&mut self, now: Sample, ticks: u32, dials_first: bool, dialing: Dialing) -> Needs {
        let last = std::mem::replace(&mut self.last, now);
        let connected = now.connection.is_some();
        let reconnected = now.connection != last.connection;
        let advanced = now.acknowledged != last.acknowledged;
        let busy = is_busy(&last, &now);
        let waiting = now.backlog_bytes > 0;

        if advanced || !waiting {
            self.doublings = 0;
        } else if reconnected && last.connection.is_some() && self.is_stalled() {
            self.doublings = MAX_DOUBLINGS.min(self.doublings + 1);
        }
        let count = |sum: &mut u32, goes_on: bool| *sum = if goes_on { sum.saturating_add(ticks) } else { 0 };
        self.age_ticks = self.age_ticks.wrapping_add(ticks);
        count(&mut self.down_ticks, !connected);
        count(&mut self.stalled_ticks, waiting && !advanced && !busy && !reconnected);
        count(&mut self.owing_ticks, now.received > now.announced && now.announced == last.announced);
        let quiet = !advanced && !reconnected && now.received == last.received;
        count(&mut self.quiet_ticks, quiet && (connected || waiting));
        self.stall.handle_ticks(&last, &now, ticks, dialing);

        let courtesy = if dials_first { 0 } else { COURTESY_TICKS };
        let (is_missed, acknowledge_ticks) = match dialing {
            Dialing::Always => (self.down_ticks > courtesy, ACKNOWLEDGE_TICKS),
            Dialing::OnDemand => (waiting && !connected, UNHURRIED_ACKNOWLEDGE_TICKS),
        };
        let is_mutual = now.can_dial && now.can_dial_back;
        Needs {
            next_tick: waiting || connected && (now.received > now.announced || !is_mutual),
            dial: now.can_dial && (is_missed || self.is_stalled()),
            acknowledge: connected && self.owing_ticks >= acknowledge_ticks,
            write: connected && now.has_unsent && last.has_unsent,
            probe: now.can_dial && !now.can_dial_back && !waiting && self.quiet_ticks >= PROBE_TICKS,
            trim: self.age_ticks % TRIM_TICKS < ticks,
            abandon: !now.can_dial && self.quiet_ticks >= UNKNOWN_PEER_TICKS,
            is_stuck: self.stall.is_stuck(),
        }
    }

    fn is_stalled(&self) -> bool {
        self.stalled_ticks >= PATIENCE_TICKS << self.doublings
    }
}
