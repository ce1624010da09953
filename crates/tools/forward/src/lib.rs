//! The client's end of the guest's network: `--forward HOST_PORT:GUEST_PORT`.
//!
//! A thread listens on the host's loopback, and for each connection opens one to the guest, as its gateway
//! 10.0.2.2. It runs in the client, which outlives any node, and the other end is the guest's own TCP. So a
//! failover or a freeze only loses, repeats or delays some frames, and connections live through it.
//!
//! A *visitor*, such as `spanvm exec`, is one more station with a single connection, to the guest's runner.
//!
//! The guest cannot open a connection to the host, or to anywhere else. It can only have the gateway call a server that the
//! user has named: see [`Reach`].

mod backlog;
mod callers;
mod clock;
mod connection;
mod fin;
mod gateway;
mod orphans;
mod reach;
mod recovery;
mod station;
mod wire;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};

use mio::Waker;
use mio::net::TcpListener;
use serde::{Deserialize, Serialize};

use crate::callers::Callers;
use crate::gateway::{Gateway, Port};
use crate::orphans::Orphans;
pub use crate::reach::{Reach, Servers};
pub use crate::station::Station;
use crate::wire::ToGuest;

/// The address that the guest sees its callers come from.
pub const GATEWAY_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 2, 2);
/// The address that the guest must give itself.
pub const GUEST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 2, 15);
/// The longest Ethernet frame that the guest is sent.
pub const MAX_FRAME_BYTES: usize = 1514;

/// A port on the host's loopback, and the guest's port that it leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forward {
    /// Zero picks a free one.
    pub host_port: u16,
    /// Never zero.
    pub guest_port: u16,
}

/// Why ports cannot be forwarded.
#[derive(Debug, thiserror::Error)]
pub enum ForwardError {
    /// The text is not two ports.
    #[error("write a forward as HOST_PORT:GUEST_PORT, such as 2222:22")]
    Syntax,
    /// The host's port is taken, or needs privileges.
    #[error("cannot listen on 127.0.0.1:{0}; give --forward another host port")]
    Listen(u16, #[source] io::Error),
    /// The text is not a server.
    #[error("write a server as HOST:PORT, with a name or an IPv4 address, such as licence.example:27000")]
    NoServer,
    /// The guest could not tell the server from its own network.
    #[error("the guest has that address itself: give the server's name, or 127.0.0.1 for this machine")]
    GuestsAddress,
    /// The name cannot be looked up.
    #[error("cannot find the server of --reach {0}")]
    Unknown(Reach, #[source] io::Error),
    /// There are more than so many.
    #[error("give --reach {0} times at most")]
    TooManyServers(usize),
    /// The host is out of threads or files.
    #[error("cannot start forwarding")]
    Start(#[from] io::Error),
}

impl FromStr for Forward {
    type Err = ForwardError;

    fn from_str(text: &str) -> Result<Self, ForwardError> {
        match text.split_once(':').map(|(host, guest)| (host.parse(), guest.parse())) {
            Some((Ok(host_port), Ok(guest_port @ 1..))) => Ok(Self { host_port, guest_port }),
            _ => Err(ForwardError::Syntax),
        }
    }
}

/// The running gateway.
///
/// Dropping it gives the host up to two seconds to take what the guest has sent. Then every connection that
/// the guest had not closed is reset, so that nobody takes a truncated stream for a whole one.
pub struct Forwarder {
    forwards: Vec<Forward>,
    /// Closing this stops the thread.
    from_guest: Option<backlog::Sender>,
    waker: Arc<Waker>,
    owed: Arc<AtomicUsize>,
    has_new_session: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Forwarder {
    /// Listens on every forward's host port. Callers wait until the guest's network is up.
    ///
    /// `to_guest` gets each Ethernet frame for the guest, on the gateway's thread. It should drop a frame
    /// sooner than block for long, and must not own this `Forwarder`.
    pub fn start(
        forwards: &[Forward],
        to_guest: impl FnMut(&[u8]) + Send + 'static,
    ) -> Result<Self, ForwardError> {
        let ports = forwards.iter().map(listen).collect::<Result<Vec<_>, _>>()?;
        Ok(Self::launch(Station::GATEWAY, ports, Box::new(to_guest), |_| Ok(()))?)
    }

    /// The same for one of a guest's clients, which note their connections in the file `record`, so that the next can end them.
    /// A port that cannot be had is opened once it can, unless `on_taken` fails.
    pub fn attend(
        forwards: &[Forward],
        servers: Servers,
        record: &Path,
        on_taken: impl Fn(u16, io::Error) -> Result<(), ForwardError>,
        to_guest: impl FnMut(&[u8]) + Send + 'static,
    ) -> Result<Self, ForwardError> {
        let (mut ports, mut taken) = (Vec::new(), Vec::new());
        for forward in forwards {
            match listen(forward) {
                Err(ForwardError::Listen(port, error)) => {
                    on_taken(port, error).map(|()| taken.push(*forward))?
                }
                port => ports.push(port?),
            }
        }
        let has_none = forwards.is_empty() && servers.is_empty();
        let orphans = if has_none { Orphans::default() } else { Orphans::load(record)? };
        Ok(Self::launch(Station::GATEWAY, ports, Box::new(to_guest), |gateway| {
            (gateway.taken, gateway.orphans) = (taken, orphans);
            gateway.servers = (!servers.is_empty()).then(|| servers.into());
            Ok(())
        })?)
    }

    /// Calls the guest's runner from `station`, and returns this end of that connection too.
    pub fn visit(
        station: Station,
        to_guest: impl FnMut(&[u8]) + Send + 'static,
    ) -> Result<(Self, UnixStream), ForwardError> {
        let (ours, theirs) = UnixStream::pair()?;
        theirs.set_nonblocking(true)?;
        let call = |gateway: &mut Gateway| gateway.open(OwnedFd::from(theirs).into(), station::VISIT_PORT);
        Ok((Self::launch(station, Vec::new(), Box::new(to_guest), call)?, ours))
    }

    fn launch(
        station: Station,
        ports: Vec<Port>,
        to_guest: ToGuest,
        prepare: impl FnOnce(&mut Gateway) -> io::Result<()>,
    ) -> io::Result<Self> {
        let forwards = ports.iter().map(|port| port.forward).collect();
        let (from_guest, frames) = backlog::new();
        let mut gateway = Gateway::new(station, ports, frames, to_guest)?;
        prepare(&mut gateway)?;
        let (owed, has_new_session) = (gateway.owed.clone(), gateway.has_new_session.clone());
        let waker = gateway.waker.clone();
        let thread = thread::Builder::new().name("forward".into()).spawn(|| gateway.run())?;
        Ok(Self {
            forwards,
            from_guest: Some(from_guest),
            waker,
            owed,
            has_new_session,
            thread: Some(thread),
        })
    }

    /// The forwards, with the host ports that were picked for any zeros.
    pub fn forwards(&self) -> &[Forward] {
        &self.forwards
    }

    /// How much callers have yet to take of what the guest has sent. The end of a stream counts as a byte.
    pub fn owed_bytes(&self) -> usize {
        self.owed.load(Ordering::SeqCst)
    }

    /// Says that frames can cross again, after some may have been lost. Every connection then goes on at once.
    pub fn handle_new_session(&self) {
        self.has_new_session.store(true, Ordering::SeqCst);
        self.waker.wake().ok();
    }

    /// Takes an Ethernet frame from the guest. It never blocks.
    pub fn handle_frame(&self, frame: &[u8]) {
        if self.from_guest.as_ref().is_some_and(|queue| queue.offer(frame)) {
            self.waker.wake().ok();
        }
    }
}

impl Drop for Forwarder {
    fn drop(&mut self) {
        self.from_guest = None;
        self.waker.wake().ok();
        if let Some(thread) = self.thread.take() {
            thread.join().ok();
        }
    }
}

fn listen(&Forward { host_port, guest_port }: &Forward) -> Result<Port, ForwardError> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, host_port));
    let listener = TcpListener::bind(address).map_err(|error| ForwardError::Listen(host_port, error))?;
    // The queue must hold a burst of callers. The host cuts this down to its own limit.
    socket2::SockRef::from(&listener).listen(i32::MAX)?;
    let forward = Forward { host_port: listener.local_addr()?.port(), guest_port };
    Ok(Port { listener, callers: Callers::new()?, forward, may_accept: true })
}
