//! The connection manager, which is the transport's own thread. It answers calls, makes them, and looks after every
//! link once a tick.
//!
//! It never blocks on one connection and never delivers a frame, so what happens to it cannot stall the lanes
//! that are up.
//!
//! With many peers most lanes are at rest, or never used. Then only those with traffic are looked at in every
//! tick, the others every few seconds, and a lane is dialed only when it has something to send. Ticks are then taken several
//! at a time, since hundreds of nodes may share a host, and the first frame for a lane without a connection rings
//! a doorbell.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Registry, Token, Waker};

use crate::acceptor::{Acceptor, OnClient};
use crate::dialer::Dialer;
use crate::link::Link;
use crate::poller::LinkId;
use crate::transport::Shared;
use crate::watch::{Dialing, TICK, Watch};
use crate::{Keys, chunks, sys};

const DOORBELL: Token = Token(0);
const LISTENER: Token = Token(1);
/// Few enough that handshakes do not hold up a tick for long.
const EVENTS_PER_ROUND: usize = 128;
/// Longer than an epoch, so that the chunks of one burst are there for the next.
const CHUNK_TRIM_INTERVAL: Duration = Duration::from_secs(3);
const TICKS_PER_SWEEP: usize = 250;
const MOST_TICKS_AT_ONCE: u32 = 5;

/// What the dialer and the acceptor work with.
pub struct Context {
    pub shared: Arc<Shared>,
    pub keys: Keys,
    pub registry: Registry,
}

/// Names for sockets, each used once.
pub struct Tokens(Token);

impl Tokens {
    pub fn next(&mut self) -> Token {
        self.0.0 += 1;
        self.0
    }
}

pub struct ConnectionManager {
    context: Context,
    poll: Poll,
    tokens: Tokens,
    acceptor: Acceptor,
    dialer: Dialer,
    watches: HashMap<LinkId, Watch>,
    ticks: usize,
    /// Whether some link needs the very next tick.
    is_hurried: bool,
}

impl ConnectionManager {
    pub fn new(
        shared: Arc<Shared>,
        listener: std::net::TcpListener,
        keys: Keys,
        on_client: OnClient,
    ) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        match sys::lengthen_queue(&listener) {
            // A confined node has done it beforehand.
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
            outcome => outcome?,
        }
        let mut listener = mio::net::TcpListener::from_std(listener);
        let poll = Poll::new()?;
        let registry = poll.registry().try_clone()?;
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        shared.peers.install_doorbell(Waker::new(&registry, DOORBELL)?);
        Ok(Self {
            context: Context { shared, keys, registry },
            poll,
            tokens: Tokens(LISTENER),
            acceptor: Acceptor::new(listener, on_client, sys::allow_many_files()?),
            dialer: Dialer::default(),
            watches: HashMap::new(),
            ticks: 0,
            is_hurried: false,
        })
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(EVENTS_PER_ROUND);
        let mut ticked_at = Instant::now();
        let mut next_trim = ticked_at + CHUNK_TRIM_INTERVAL;
        let mut may_accept = true;
        while !self.context.shared.stopping.load(Ordering::Acquire) {
            let wait = if may_accept { Duration::ZERO } else { self.tick_due(ticked_at) - Instant::now() };
            if let Err(error) = self.poll.poll(&mut events, Some(wait)) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot wait for sockets: {error}");
            }
            for token in events.iter().map(|event| event.token()) {
                may_accept |= token == LISTENER;
                self.is_hurried |= token == DOORBELL;
                self.acceptor.handle_ready(token, &self.context);
                self.dialer.handle_ready(token, &self.context);
            }
            if Instant::now() >= self.tick_due(ticked_at) {
                self.handle_ticks(self.ticks_at_once());
                ticked_at = Instant::now();
                // An accept that failed for lack of files brings no second event.
                may_accept |= self.acceptor.has_failed;
            }
            if ticked_at >= next_trim {
                chunks::trim();
                next_trim = ticked_at + CHUNK_TRIM_INTERVAL;
            }
            may_accept = may_accept && self.acceptor.accept(&self.context, &mut self.tokens);
        }
    }

    fn ticks_at_once(&self) -> u32 {
        if self.is_hurried || !self.context.shared.peers.are_many() { 1 } else { MOST_TICKS_AT_ONCE }
    }

    fn tick_due(&self, ticked_at: Instant) -> Instant {
        ticked_at + TICK * self.ticks_at_once()
    }

    fn handle_ticks(&mut self, ticks: u32) {
        let shared = self.context.shared.clone();
        let peers = &shared.peers;
        self.is_hurried = false;
        if peers.are_many() {
            (0..ticks).for_each(|_| self.sweep());
            peers.take_active().into_iter().for_each(|link| self.look_after(link, ticks, Dialing::OnDemand));
        } else {
            peers.links().for_each(|link| self.look_after(link, ticks, Dialing::Always));
        }
        self.acceptor.handle_tick();
        self.dialer.handle_tick();
    }

    /// Has a few of the links that may be at rest looked at.
    fn sweep(&mut self) {
        let peers = &self.context.shared.peers;
        self.ticks += 1;
        for link in peers.some_links(self.ticks % TICKS_PER_SWEEP, TICKS_PER_SWEEP) {
            link.trim();
            peers.mark_active(link);
        }
    }

    fn look_after(&mut self, link: &Link, ticks: u32, dialing: Dialing) {
        let (sample, dials_first) = (link.sample(), self.context.shared.me < link.id.peer);
        if sample.is_held {
            self.context.shared.peers.release(link);
        }
        let needs =
            self.watches.entry(link.id).or_default().handle_ticks(sample, ticks, dials_first, dialing);
        self.is_hurried |= sample.is_held && sample.connection.is_some();
        note_progress(link, needs.is_stuck);
        if needs.next_tick {
            self.context.shared.peers.mark_active(link);
        }
        if needs.dial {
            self.dialer.dial(link, &self.context, &mut self.tokens);
        } else {
            self.dialer.rest(link.id);
        }
        if needs.acknowledge {
            link.acknowledge();
        } else if needs.write {
            link.write();
        }
        if needs.probe {
            link.probe();
        }
        if needs.trim {
            link.trim();
        }
        if needs.abandon {
            link.abandon_unless_added();
        }
    }
}

fn note_progress(link: &Link, is_stuck: bool) {
    if link.is_stuck.load(Ordering::Relaxed) == is_stuck {
        return;
    }
    link.is_stuck.store(is_stuck, Ordering::Relaxed);
    let LinkId { peer, lane } = link.id;
    if is_stuck {
        tracing::info!(%peer, ?lane, "a lane is stuck");
    } else {
        tracing::info!(%peer, ?lane, "a lane is no longer stuck");
    }
}
