//! The gateway's thread: takes the guest's frames, accepts callers, pumps every connection, and sleeps.

use std::collections::HashMap;
use std::io;
use std::ops::RangeInclusive;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::TryRecvError;
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::process::{Resource, getrlimit};
use smoltcp::iface::{Config, Interface, SocketHandle, SocketSet};
use smoltcp::socket::tcp::{Socket, State};
use smoltcp::wire::{EthernetAddress, IpCidr};
use socket2::Socket as HostSocket;

use crate::callers::Callers;
use crate::clock::Clock;
use crate::connection::{self, Connection};
use crate::orphans::Orphans;
use crate::reach::{IDLE_LINES, LINE_PORT, Line, Servers};
use crate::recovery::Recovery;
use crate::wire::{ToGuest, Wire};
use crate::{Forward, GUEST_ADDRESS, Station, backlog, fin, listen};

/// A connection's token is its port on the gateway, so these are free.
const WAKER: Token = Token(0);
const LISTENERS: Token = Token(1);
const GATEWAY_PORTS: RangeInclusive<u16> = 16_384..=u16::MAX;

/// Further callers wait in the listeners' queues.
const MAX_CONNECTIONS: usize = 1024;
/// Connections that are over but still answer the guest's last frames, beyond which the oldest is forgotten.
const MAX_CLOSING: usize = 256;
/// Between rounds, the guest gets its acknowledgments.
const FRAMES_PER_ROUND: usize = 32;
/// How often a silent guest is asked for, while TCP waits for it, and how often whatever no event announces is tried again.
const RETRY: Duration = Duration::from_millis(250);
/// How often a silent guest is shown that its connections live.
const SIGN_OF_LIFE: Duration = Duration::from_secs(10);
const FAREWELL: Duration = Duration::from_secs(2);

pub struct Port {
    pub listener: TcpListener,
    pub callers: Callers,
    pub forward: Forward,
    pub may_accept: bool,
}

pub struct Gateway {
    poll: Poll,
    pub waker: Arc<Waker>,
    ports: Vec<Port>,
    from_guest: backlog::Receiver,
    wire: Wire,
    clock: Clock,
    interface: Interface,
    sockets: SocketSet<'static>,
    /// By their port on the gateway.
    connections: HashMap<u16, Connection>,
    /// What the guest may have it call, if anything.
    pub servers: Option<Arc<Servers>>,
    lines: Vec<Line>,
    /// Set when an idle line has failed, as all do until the runner listens. The next is opened after a while.
    is_line_refused: bool,
    /// Any local user may call, so callers get no more than half of the files that the client may open.
    max_connections: usize,
    /// Sockets in TIME-WAIT or with a reset to send, the oldest first, with their ports.
    closing: Vec<(u16, SocketHandle)>,
    last_port: u16,
    asked_for_guest: Instant,
    showed_life: Instant,
    /// Set once the `Forwarder` has been dropped.
    stopping_since: Option<Instant>,
    retried: Instant,
    /// The forwards whose host ports another program has.
    pub taken: Vec<Forward>,
    pub orphans: Orphans,
    /// How many bytes and ends of streams it holds for callers.
    pub owed: Arc<AtomicUsize>,
    /// Set by the `Forwarder`, and cleared here.
    pub has_new_session: Arc<AtomicBool>,
}

impl Gateway {
    pub fn new(
        station: Station,
        mut ports: Vec<Port>,
        from_guest: backlog::Receiver,
        to_guest: ToGuest,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        for port in &mut ports {
            poll.registry().register(&mut port.listener, LISTENERS, Interest::READABLE)?;
        }
        let mut wire = Wire { station, incoming: None, to_guest, recovery: Recovery::default() };
        let clock = Clock::new();
        // The guest may still hold the connections of an earlier client, so ports and numbers start at random.
        let mut config = Config::new(EthernetAddress(station.mac()).into());
        config.random_seed = rand::random();
        let mut interface = Interface::new(config, &mut wire, clock.now());
        interface.update_ip_addrs(|addresses| addresses.extend([IpCidr::new(station.address.into(), 8)]));
        let max_files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Ok(Self {
            waker: Waker::new(poll.registry(), WAKER)?.into(),
            poll,
            ports,
            from_guest,
            wire,
            clock,
            interface,
            sockets: SocketSet::new(Vec::new()),
            connections: HashMap::new(),
            servers: None,
            lines: Vec::new(),
            is_line_refused: false,
            max_connections: MAX_CONNECTIONS.min(max_files as usize / 2),
            closing: Vec::new(),
            last_port: rand::random_range(GATEWAY_PORTS),
            asked_for_guest: Instant::now(),
            showed_life: Instant::now(),
            stopping_since: None,
            retried: Instant::now(),
            taken: Vec::new(),
            orphans: Orphans::default(),
            owed: Arc::default(),
            has_new_session: Arc::default(),
        })
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(256);
        loop {
            let more_frames = self.take_frames();
            self.retry();
            self.pump_lines();
            self.pump();
            self.owed.store(self.count_owed(), Ordering::SeqCst);
            self.accept();
            self.interface.poll(self.clock.now(), &mut self.wire, &mut self.sockets);
            self.forget_closed();
            self.wire.report_losses();
            if self.has_new_session.swap(false, Ordering::SeqCst) {
                self.wire.handle_new_session();
            }
            if self.stopping_since.is_some_and(|since| since.elapsed() > FAREWELL || self.count_owed() == 0) {
                return;
            }
            let wait = if more_frames { Some(Duration::ZERO) } else { self.prepare_to_sleep() };
            if let Err(error) = self.poll.poll(&mut events, wait) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot wait for sockets: {error}");
            }
            events.iter().for_each(|event| self.handle_ready(event.token()));
        }
    }

    /// True if more may be waiting.
    fn take_frames(&mut self) -> bool {
        for _ in 0..FRAMES_PER_ROUND {
            let mut frame = match self.from_guest.take() {
                Ok(frame) => frame,
                Err(TryRecvError::Empty) => return false,
                Err(TryRecvError::Disconnected) => {
                    self.stopping_since.get_or_insert_with(Instant::now);
                    return false;
                }
            };
            self.clock.handle_frame();
            self.orphans.handle_frame(&frame);
            let fin = fin::split_off(&mut frame);
            for frame in std::iter::once(frame).chain(fin) {
                self.wire.incoming = Some(frame);
                self.interface.poll_ingress_single(self.clock.now(), &mut self.wire, &mut self.sockets);
            }
        }
        true
    }

    fn retry(&mut self) {
        if self.retried.elapsed() < RETRY {
            return;
        }
        (self.retried, self.is_line_refused) = (Instant::now(), false);
        // Linux announces room only when a third of a socket's buffer is free, which takes a slow caller minutes.
        let owing = self.connections.values_mut().filter(|it| it.owed(self.sockets.get(it.handle)) > 0);
        owing.for_each(Connection::handle_ready);
        self.orphans.probe(&mut self.wire);
        self.taken.retain(|forward| {
            let Ok(mut port) = listen(forward) else { return true };
            let registered = self.poll.registry().register(&mut port.listener, LISTENERS, Interest::READABLE);
            registered.map(|()| self.ports.push(port)).is_err()
        });
    }

    fn pump(&mut self) {
        self.connections.retain(|&port, connection| {
            let guest = self.sockets.get_mut::<Socket>(connection.handle);
            let result = connection.pump(guest);
            if let Err(error) = &result {
                tracing::debug!(%error, "a forwarded connection failed on the host's side");
                guest.abort();
            }
            let over = result.is_err() || connection.is_over(guest);
            if over {
                self.closing.push((port, connection.handle));
                self.orphans.note(port, None);
            }
            !over
        });
    }

    fn pump_lines(&mut self) {
        let Some(servers) = self.servers.clone() else { return };
        for mut line in std::mem::take(&mut self.lines) {
            let pumped = line.pump(self.sockets.get_mut(line.handle), &servers, &self.waker);
            match pumped.and_then(|host| host.map(|host| self.join(host, line.port, line.handle)).transpose())
            {
                Ok(None) => self.lines.push(line),
                Ok(Some(())) => {}
                Err(_) => {
                    self.is_line_refused |= line.is_idle();
                    self.abort(line.port, line.handle);
                }
            }
        }
        while !self.is_line_refused && self.lacks_lines() {
            let (port, handle) = self.call_guest(LINE_PORT);
            self.lines.push(Line::new(port, handle));
        }
    }

    fn lacks_lines(&self) -> bool {
        self.servers.is_some()
            && self.stopping_since.is_none()
            && self.lines.iter().filter(|line| line.is_idle()).count() < IDLE_LINES
            && self.connections.len() + self.lines.len() < self.max_connections
    }

    fn abort(&mut self, port: u16, handle: SocketHandle) {
        self.sockets.get_mut::<Socket>(handle).abort();
        self.closing.push((port, handle));
        self.orphans.note(port, None);
    }

    fn forget_closed(&mut self) {
        let mut excess = self.closing.len().saturating_sub(MAX_CLOSING);
        self.closing.retain(|&(port, handle)| {
            let keep = excess == 0 && self.sockets.get::<Socket>(handle).state() == State::TimeWait;
            excess = excess.saturating_sub(1);
            if !keep {
                self.sockets.remove(handle);
                self.wire.recovery.forget(port);
            }
            keep
        });
    }

    fn accept(&mut self) {
        for index in 0..self.ports.len() {
            while self.ports[index].may_accept && self.connections.len() < self.max_connections {
                match self.accept_at(index) {
                    Ok(()) => {}
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                        self.ports[index].may_accept = false
                    }
                    Err(error) => {
                        tracing::debug!(%error, "cannot forward a connection");
                        break;
                    }
                }
            }
        }
    }

    /// Another user's connection is reset.
    fn accept_at(&mut self, index: usize) -> io::Result<()> {
        let Port { listener, callers, forward, .. } = &self.ports[index];
        let (host, caller) = listener.accept()?;
        let host = HostSocket::from(OwnedFd::from(host));
        connection::prepare(&host)?;
        if callers.is_stranger(caller, forward.host_port)? {
            Ok(())
        } else {
            self.open(host, forward.guest_port)
        }
    }

    /// Joins a socket that does not block to a new connection with the guest.
    pub fn open(&mut self, host: HostSocket, guest_port: u16) -> io::Result<()> {
        let (port, handle) = self.call_guest(guest_port);
        self.join(host, port, handle).inspect_err(|_| self.abort(port, handle))
    }

    /// Returns the new connection's port on the gateway too.
    fn call_guest(&mut self, guest_port: u16) -> (u16, SocketHandle) {
        let (port, mut guest) = (self.next_free_port(), connection::new_socket());
        // It fails only for the port 0, and a socket that stays closed is found to be over.
        let _ = guest.connect(self.interface.context(), (GUEST_ADDRESS, guest_port), port);
        self.orphans.note(port, Some(guest_port));
        (port, self.sockets.add(guest))
    }

    fn join(&mut self, host: HostSocket, port: u16, handle: SocketHandle) -> io::Result<()> {
        self.poll.registry().register(
            &mut SourceFd(&host.as_raw_fd()),
            Token(port.into()),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.connections.insert(port, Connection::new(host, handle));
        Ok(())
    }

    /// Goes round all the ports, so that each rests as long as it can.
    fn next_free_port(&mut self) -> u16 {
        loop {
            self.last_port = self.last_port.checked_add(1).unwrap_or(*GATEWAY_PORTS.start());
            let is_closing = self.closing.iter().any(|&(port, _)| port == self.last_port);
            if !is_closing
                && !self.connections.contains_key(&self.last_port)
                && self.lines.iter().all(|line| line.port != self.last_port)
                && !self.orphans.holds(self.last_port)
            {
                return self.last_port;
            }
        }
    }

    fn count_owed(&self) -> usize {
        let owed =
            self.connections.values().map(|connection| connection.owed(self.sockets.get(connection.handle)));
        let calling = self.lines.iter().filter(|line| line.is_calling());
        owed.chain(calling.map(|line| self.sockets.get::<Socket>(line.handle).recv_queue())).sum()
    }

    /// Asks for the guest if TCP is waiting on a stopped clock, and says how long to sleep.
    fn prepare_to_sleep(&mut self) -> Option<Duration> {
        if self.clock.is_stopped() && self.showed_life.elapsed() >= SIGN_OF_LIFE {
            self.wire.show_life();
            self.showed_life = Instant::now();
        }
        let Some(delay) = self.interface.poll_delay(self.clock.now(), &self.sockets) else {
            let has_work = self.stopping_since.is_some()
                || self.ports.iter().any(|port| port.may_accept)
                || !self.taken.is_empty()
                || self.lacks_lines()
                || !self.orphans.is_empty()
                || self.count_owed() > 0;
            return has_work.then_some(RETRY).or((!self.connections.is_empty()).then_some(SIGN_OF_LIFE));
        };
        if !self.clock.is_stopped() || delay == smoltcp::time::Duration::ZERO {
            return Some(Clock::real(delay).min(RETRY));
        }
        if self.asked_for_guest.elapsed() >= RETRY {
            self.wire.ask_for_guest();
            self.asked_for_guest = Instant::now();
        }
        Some(RETRY)
    }

    fn handle_ready(&mut self, token: Token) {
        if token == LISTENERS {
            self.ports.iter_mut().for_each(|port| port.may_accept = true);
        } else if let Some(connection) = self.connections.get_mut(&(token.0 as u16)) {
            connection.handle_ready();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_is_not_reused_while_its_last_connection_is_closing() {
        let mut gateway =
            Gateway::new(Station::GATEWAY, Vec::new(), backlog::new().1, Box::new(|_| ())).unwrap();
        let port = gateway.next_free_port();
        gateway.closing.push((port, gateway.sockets.add(connection::new_socket())));
        assert!(GATEWAY_PORTS.into_iter().all(|_| gateway.next_free_port() != port));
    }
}
