//! Answers the listening port, where anyone may call.
//!
//! Until a caller has proved that it holds the key, it gets one socket, a few kibibytes and ten seconds, and
//! no thread. When too many wait, the oldest one that has not knocked makes room, so a flood cannot lock a peer out.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::Token;
use mio::net::{TcpListener, TcpStream};

use crate::hello::Hello;
use crate::knock::Used;
use crate::link::Rank;
use crate::manager::{Context, Tokens};
use crate::opening::{INTEREST, Opening, Secured};
use crate::poller::LinkId;
use crate::{ClientStream, ConnectionError};

const TIMEOUT: Duration = Duration::from_secs(10);
/// Room for three lanes from each of several hundred nodes that start together.
const MAX_CALLERS: usize = 2048;
/// Between rounds, the manager does its other work.
const ACCEPTS_PER_ROUND: usize = 32;
/// Further refusals are only counted, so that a flood cannot fill the disk.
const LOGGED_PER_SECOND: u32 = 20;

pub type OnClient = Arc<dyn Fn(ClientStream) + Send + Sync>;

struct Caller {
    opening: Opening,
    address: SocketAddr,
    arrived: Instant,
    has_knocked: bool,
}

pub struct Acceptor {
    listener: TcpListener,
    on_client: OnClient,
    /// The oldest first, since tokens only grow.
    callers: BTreeMap<Token, Caller>,
    max_callers: usize,
    used_knocks: Used,
    /// Whether the last accept failed, and may have left a caller waiting.
    pub has_failed: bool,
    /// How many were refused since `counted_since`.
    refusals: u32,
    counted_since: Instant,
}

impl Acceptor {
    /// Strangers get no more than a quarter of the `max_files` that the process may open.
    pub fn new(listener: TcpListener, on_client: OnClient, max_files: u64) -> Self {
        let max_callers = MAX_CALLERS.min(max_files as usize / 4);
        Self {
            listener,
            on_client,
            callers: BTreeMap::new(),
            max_callers,
            used_knocks: Used::default(),
            has_failed: false,
            refusals: 0,
            counted_since: Instant::now(),
        }
    }

    /// Accepts some callers. True if more may be waiting.
    pub fn accept(&mut self, context: &Context, tokens: &mut Tokens) -> bool {
        for _ in 0..ACCEPTS_PER_ROUND {
            match self.listener.accept() {
                Ok((socket, address)) => {
                    if let Err(error) = self.admit(socket, address, context, tokens.next()) {
                        self.refuse(address, &error);
                    }
                }
                Err(error) => {
                    self.has_failed = error.kind() != io::ErrorKind::WouldBlock;
                    if self.has_failed && self.may_log() {
                        tracing::warn!(%error, "cannot accept a connection");
                    }
                    return false;
                }
            }
        }
        true
    }

    fn admit(
        &mut self,
        socket: TcpStream,
        address: SocketAddr,
        context: &Context,
        token: Token,
    ) -> Result<(), ConnectionError> {
        if self.callers.len() >= self.max_callers {
            self.make_room();
        }
        let mut opening = Opening::accept(socket, &context.keys)?;
        context.registry.register(&mut opening.socket, token, INTEREST)?;
        self.callers.insert(token, Caller { opening, address, arrived: Instant::now(), has_knocked: false });
        Ok(())
    }

    fn make_room(&mut self) {
        let stranger = self.callers.iter().find(|(_, caller)| !caller.has_knocked);
        let victim = stranger.or(self.callers.first_key_value()).map(|(&token, _)| token);
        if let Some(caller) = victim.and_then(|token| self.callers.remove(&token)) {
            self.refuse(caller.address, &ConnectionError::TimedOut);
        }
    }

    pub fn handle_tick(&mut self) {
        while let Some(oldest) = self.callers.first_entry()
            && oldest.get().arrived.elapsed() >= TIMEOUT
        {
            let address = oldest.remove().address;
            self.refuse(address, &ConnectionError::TimedOut);
        }
        if self.counted_since.elapsed() >= Duration::from_secs(1) {
            if self.refusals > LOGGED_PER_SECOND {
                tracing::warn!(count = self.refusals - LOGGED_PER_SECOND, "refused more connections");
            }
            (self.refusals, self.counted_since) = (0, Instant::now());
        }
    }

    pub fn handle_ready(&mut self, token: Token, context: &Context) {
        let Some(caller) = self.callers.get_mut(&token) else { return };
        let hello = caller.opening.advance(|| None);
        caller.has_knocked |= caller.opening.take_knock().is_some_and(|knock| self.used_knocks.insert(knock));
        let Some(hello) = hello.transpose() else { return };
        let Caller { mut opening, address, .. } = self.callers.remove(&token).expect("it was just there");
        context.registry.deregister(&mut opening.socket).ok();
        let result = match hello {
            Ok(hello) => self.answer(opening.finish(), hello, context),
            Err(error @ ConnectionError::WrongVersion { .. }) => {
                introduce(&mut opening.finish(), context).ok();
                Err(error)
            }
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            self.refuse(address, &error);
        }
    }

    fn answer(&self, mut secured: Secured, hello: Hello, context: &Context) -> Result<(), ConnectionError> {
        let me = context.shared.me;
        match hello {
            Hello::Lane { from, to, lane, attempt, received } if to == me && from != me => {
                let link = context.shared.peers.link(LinkId { peer: from, lane });
                // The caller may be holding this lane until it hears that its multiplexed frames have arrived.
                context.shared.peers.find_or_insert(from).urgent().acknowledge();
                secured.writer.seal(|out| Hello::Resume { received: link.received() }.encode(out));
                link.attach(secured, Rank { attempt, dialer: from }, received)
            }
            // A lane for an earlier process at this address is told who is here now.
            Hello::Lane { .. } | Hello::Identify => Ok(introduce(&mut secured, context)?),
            Hello::Client => {
                introduce(&mut secured, context)?;
                let (stream, on_client) = (ClientStream::new(secured, me)?, self.on_client.clone());
                std::thread::Builder::new().name("client".into()).spawn(move || on_client(stream))?;
                Ok(())
            }
            Hello::Resume { .. } | Hello::Node(_) => Err(ConnectionError::Junk("an answer for a question")),
        }
    }

    fn refuse(&mut self, address: SocketAddr, error: &ConnectionError) {
        if !self.may_log() {
            return;
        }
        if error.is_outage() {
            // Peers hang up too, on the calls that they no longer need.
            tracing::info!(%address, %error, "refused an unfinished connection");
        } else {
            tracing::warn!(%address, %error, "refused a connection");
        }
    }

    fn may_log(&mut self) -> bool {
        self.refusals += 1;
        self.refusals <= LOGGED_PER_SECOND
    }
}

/// Says who we are. A new socket always has room for that.
fn introduce(secured: &mut Secured, context: &Context) -> io::Result<()> {
    secured.writer.seal(|out| Hello::Node(context.shared.me).encode(out));
    secured.writer.write_to(&secured.socket)
}
