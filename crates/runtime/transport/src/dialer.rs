//! Dials for the links that need a connection.
//!
//! A link has at most two calls under way. The older is patient, so a slow network or a busy peer gets through
//! in the end. The younger is replaced often, so a network that heals is found at once, whatever TCP's backoff
//! has grown to. A stalled connection stays in use until a call succeeds, so a false alarm costs little.
//!
//! Among many peers, a call that TCP has answered is slow because the hosts are busy with handshakes. Replacing it would
//! add to that work, so there the wait doubles with each such call.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::Token;

use crate::ConnectionError;
use crate::hello::Hello;
use crate::link::{Link, Rank};
use crate::manager::{Context, Tokens};
use crate::opening::{INTEREST, Opening};
use crate::poller::LinkId;

const PATIENT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a call gets before a fresh one is made, if not even TCP has answered.
const UNREACHABLE_RETRY: Duration = Duration::from_millis(250);
/// The same if TCP has answered. Then the peer is more likely busy or paused than cut off.
const UNANSWERED_RETRY: Duration = Duration::from_secs(1);
/// Among many peers that wait doubles, up to so many times.
const MOST_DOUBLINGS: u32 = 3;
/// The wait after a failed call grows by this much each time, up to [`UNREACHABLE_RETRY`].
const BACKOFF_STEP: Duration = Duration::from_millis(20);
/// The wait after an answer from a wrong process, which will not go away soon.
const REFUSED_RETRY: Duration = Duration::from_secs(1);

struct Call {
    token: Token,
    opening: Opening,
    address: SocketAddr,
    started: Instant,
    /// Set once our hello is out. From then on the peer may be using the connection.
    attempt: Option<u64>,
}

/// One link's calls, the older first.
#[derive(Default)]
struct Calls {
    under_way: Vec<Call>,
    failures: u32,
    /// How many have been overdue although TCP had answered, since the last that succeeded.
    unanswered: u32,
    not_before: Option<Instant>,
    /// Whether a wrong answer has been logged, which is done once.
    complained: bool,
}

#[derive(Default)]
pub struct Dialer {
    calls: HashMap<LinkId, Calls>,
    /// May name calls that have ended, until the next tick.
    links: HashMap<Token, LinkId>,
}

impl Dialer {
    /// Sees to it that a link is being dialed.
    pub fn dial(&mut self, link: &Link, context: &Context, tokens: &mut Tokens) {
        let Some(address) = link.contact.address() else { return };
        let calls = self.calls.entry(link.id).or_default();
        calls.under_way.retain(|call| call.address == address && call.started.elapsed() < PATIENT_TIMEOUT);
        if !calls.is_due() {
            return;
        }
        let was_unanswered = calls.under_way.last().is_some_and(Call::has_connected);
        calls.unanswered += u32::from(was_unanswered && context.shared.peers.are_many());
        calls.under_way.truncate(1);
        match Call::start(address, context, tokens.next()) {
            Ok(call) => {
                self.links.insert(call.token, link.id);
                calls.under_way.push(call);
            }
            Err(error) => calls.handle_failure(link.id, address, &error),
        }
    }

    /// Hangs up for a link that needs no connection, except where the peer may already rely on the call.
    pub fn rest(&mut self, link: LinkId) {
        let Some(calls) = self.calls.get_mut(&link) else { return };
        calls.under_way.retain(|call| call.attempt.is_some() && call.started.elapsed() < PATIENT_TIMEOUT);
        if calls.under_way.is_empty() {
            self.calls.remove(&link);
        }
    }

    /// Forgets the tokens of calls that have ended.
    pub fn handle_tick(&mut self) {
        let is_under_way = |calls: &Calls, token| calls.under_way.iter().any(|call| call.token == token);
        self.links
            .retain(|&token, link| self.calls.get(link).is_some_and(|calls| is_under_way(calls, token)));
    }

    pub fn handle_ready(&mut self, token: Token, context: &Context) {
        let Some(&id) = self.links.get(&token) else { return };
        let Some(calls) = self.calls.get_mut(&id) else { return };
        let Some(index) = calls.under_way.iter().position(|call| call.token == token) else { return };
        let link = context.shared.peers.link(id);
        let Some(answer) = calls.under_way[index].advance(link, context).transpose() else { return };
        let call = calls.under_way.remove(index);
        let address = call.address;
        match answer.and_then(|hello| call.finish(hello, link, context)) {
            Ok(()) => {
                (calls.failures, calls.unanswered) = (0, 0);
                self.rest(id);
            }
            Err(error) => calls.handle_failure(id, address, &error),
        }
    }
}

impl Calls {
    fn is_due(&self) -> bool {
        let is_overdue = |call: &Call| {
            let age = call.started.elapsed();
            age >= unanswered_retry(self.unanswered) || age >= UNREACHABLE_RETRY && !call.has_connected()
        };
        self.not_before.is_none_or(|time| Instant::now() >= time)
            && self.under_way.last().is_none_or(is_overdue)
    }

    fn handle_failure(
        &mut self,
        LinkId { peer, lane }: LinkId,
        address: SocketAddr,
        error: &ConnectionError,
    ) {
        let backoff = UNREACHABLE_RETRY.min(BACKOFF_STEP * self.failures);
        self.not_before = Some(Instant::now() + if error.is_outage() { backoff } else { REFUSED_RETRY });
        if !error.is_outage() && !std::mem::replace(&mut self.complained, true) {
            tracing::warn!(%peer, ?lane, %address, %error, "refused the answer to a call");
        } else if self.failures == 0 {
            tracing::debug!(%peer, ?lane, %address, %error, "cannot connect");
        }
        self.failures = self.failures.saturating_add(1);
    }
}

fn unanswered_retry(unanswered: u32) -> Duration {
    UNANSWERED_RETRY * (1 << unanswered.min(MOST_DOUBLINGS))
}

impl Call {
    fn has_connected(&self) -> bool {
        self.opening.socket.peer_addr().is_ok()
    }

    fn start(address: SocketAddr, context: &Context, token: Token) -> Result<Self, ConnectionError> {
        let mut opening = Opening::dial(address, &context.keys)?;
        context.registry.register(&mut opening.socket, token, INTEREST)?;
        Ok(Self { token, opening, address, started: Instant::now(), attempt: None })
    }

    fn advance(&mut self, link: &Link, context: &Context) -> Result<Option<Hello>, ConnectionError> {
        self.opening.advance(|| {
            let attempt = *self.attempt.insert(link.next_attempt());
            let LinkId { peer: to, lane } = link.id;
            Some(Hello::Lane { from: context.shared.me, to, lane, attempt, received: link.received() })
        })
    }

    fn finish(mut self, answer: Hello, link: &Link, context: &Context) -> Result<(), ConnectionError> {
        context.registry.deregister(&mut self.opening.socket)?;
        match (answer, self.attempt) {
            (Hello::Resume { received }, Some(attempt)) => {
                link.attach(self.opening.finish(), Rank { attempt, dialer: context.shared.me }, received)
            }
            (Hello::Node(other), _) => Err(ConnectionError::WrongNode(other)),
            _ => Err(ConnectionError::Junk("an answer to another question")),
        }
    }
}
