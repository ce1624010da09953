//! `--reach HOST:PORT`: the guest's calls to the few servers that it may call.
//!
//! The guest opens no connection. The gateway keeps some idle *lines* to the runner, which listens at each server's address in the
//! guest, and takes a line for each call there. `guest/linux/runner/reach.c` is that end.
//!
//! ```text
//! runner:   the server's number         go, and then the caller's bytes
//! gateway:                       ready                                   calls the server, and joins it to the line
//! ```
//!
//! `go` is a byte of a TCP stream, so it comes once, and only after its commit. A line ends with its client, and the runner tries another
//! only until it has heard `ready`. So a call waits for as long as there is no client, and no server is ever called twice for it.
//!
//! This file is part of the wire format: see `make protocol`.

use std::fmt;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, TcpStream, ToSocketAddrs};
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use mio::Waker;
use serde::{Deserialize, Serialize};
use smoltcp::iface::SocketHandle;
use smoltcp::socket::tcp::{Socket, State};
use socket2::Socket as HostSocket;

use crate::{ForwardError, GATEWAY_ADDRESS, GUEST_ADDRESS, connection};

/// The guest's port for lines.
pub(crate) const LINE_PORT: u16 = 2;
/// How many calls can begin in one round trip.
pub(crate) const IDLE_LINES: usize = 8;
/// A server's number is one byte, and the last of its name's address.
const MOST_SERVERS: usize = 250;
/// In the guest, each name has one of these addresses.
const NAMES: Ipv4Addr = Ipv4Addr::new(127, 0, 2, 1);
const MOST_NAME_BYTES: usize = 253;

/// A server that the guest may call.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    /// A name in lower case, which this machine looks up for each call, or an IPv4 address.
    host: String,
    port: u16,
}

impl FromStr for Reach {
    type Err = ForwardError;

    fn from_str(text: &str) -> Result<Self, ForwardError> {
        let Some((host, Ok(port @ 1..))) = text.rsplit_once(':').map(|(host, port)| (host, port.parse()))
        else {
            return Err(ForwardError::NoServer);
        };
        // The resolver would read `10.1` or `0x7f.1` as an address.
        let is_name = host.len() <= MOST_NAME_BYTES
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
            && host.rsplit('.').next().is_some_and(|last| last.starts_with(|it: char| !it.is_ascii_digit()));
        match host.parse::<Ipv4Addr>() {
            Ok(GATEWAY_ADDRESS | GUEST_ADDRESS) => Err(ForwardError::GuestsAddress),
            Ok(address) if address.octets()[..3] == NAMES.octets()[..3] => Err(ForwardError::GuestsAddress),
            Ok(address) if !(1..224).contains(&address.octets()[0]) => Err(ForwardError::NoServer),
            Err(_) if !is_name => Err(ForwardError::NoServer),
            _ => Ok(Self { host: host.to_ascii_lowercase(), port }),
        }
    }
}

impl fmt::Display for Reach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

impl Reach {
    /// Checks a new run's servers, and gives each its place in the guest: any name for `/etc/hosts`, and the address to listen at.
    pub fn places(servers: &[Self]) -> Result<Vec<(String, SocketAddrV4)>, ForwardError> {
        if servers.len() > MOST_SERVERS {
            return Err(ForwardError::TooManyServers(MOST_SERVERS));
        }
        let place = |server @ Self { host, port }: &Self| {
            (&host[..], *port)
                .to_socket_addrs()
                .map_err(|error| ForwardError::Unknown(server.clone(), error))?;
            let first = servers.iter().position(|other| other.host == *host).expect("it is among them");
            let (name, address) = match host.parse() {
                Ok(address) => ("", address),
                Err(_) if host == "localhost" => ("", Ipv4Addr::LOCALHOST),
                Err(_) => (&host[..], (NAMES.to_bits() + first as u32).into()),
            };
            Ok((name.to_owned(), SocketAddrV4::new(address, *port)))
        };
        servers.iter().map(place).collect()
    }
}

/// The servers that a gateway may call.
pub struct Servers {
    /// Each with whether its last call failed, so that the user hears of an outage once.
    all: Vec<(Reach, AtomicBool)>,
    on_failure: fn(&Reach, &io::Error),
}

impl Servers {
    /// `on_failure` is told when a server stops taking calls.
    pub fn new(servers: &[Reach], on_failure: fn(&Reach, &io::Error)) -> Self {
        Self { all: servers.iter().map(|server| (server.clone(), false.into())).collect(), on_failure }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    fn call(&self, number: usize) -> io::Result<HostSocket> {
        let (server, has_failed) = &self.all[number];
        let called = TcpStream::connect((&server.host[..], server.port));
        if let (false, Err(error)) = (has_failed.swap(called.is_err(), Ordering::Relaxed), &called) {
            (self.on_failure)(server, error);
        }
        let host = HostSocket::from(called?);
        connection::prepare(&host)?;
        host.set_nonblocking(true).map(|()| host)
    }
}

/// A connection to the runner that no server is joined to yet.
pub(crate) struct Line {
    pub port: u16,
    pub handle: SocketHandle,
    stage: Stage,
}

enum Stage {
    Idle,
    Ready(usize),
    Calling(mpsc::Receiver<io::Result<HostSocket>>),
}

impl Line {
    pub fn new(port: u16, handle: SocketHandle) -> Self {
        Self { port, handle, stage: Stage::Idle }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Idle)
    }

    /// Whether the guest may have sent bytes for a server.
    pub fn is_calling(&self) -> bool {
        matches!(self.stage, Stage::Calling(_))
    }

    /// Returns the server's socket once it has answered. After an error the caller must abort the guest's side.
    pub fn pump(
        &mut self,
        guest: &mut Socket,
        servers: &Arc<Servers>,
        waker: &Arc<Waker>,
    ) -> io::Result<Option<HostSocket>> {
        let mut byte = [0];
        if let Stage::Calling(answer) = &self.stage {
            return answer.try_recv().ok().transpose();
        } else if guest.state() == State::SynSent
            || guest.recv_slice(&mut byte).map_err(io::Error::other)? == 0
        {
            return Ok(None);
        }
        self.stage = match self.stage {
            Stage::Idle if usize::from(byte[0]) < servers.all.len() => {
                guest.send_slice(&byte).map_err(io::Error::other)?;
                Stage::Ready(byte[0].into())
            }
            Stage::Ready(number) => {
                let ((answer, awaited), servers, waker) = (mpsc::channel(), servers.clone(), waker.clone());
                thread::Builder::new().name("reach".into()).spawn(move || {
                    let _ = answer.send(servers.call(number));
                    waker.wake()
                })?;
                Stage::Calling(awaited)
            }
            Stage::Idle | Stage::Calling(_) => return Err(io::ErrorKind::PermissionDenied.into()),
        };
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_is_a_name_or_an_address_that_the_guest_can_call() {
        for good in
            ["licence.example:27000", "Mirror_2:80", "192.0.2.7:443", "127.0.0.1:1", "localhost:65535"]
        {
            assert_eq!(good.parse::<Reach>().unwrap().to_string(), good.to_lowercase());
        }
        let bad = [
            "",
            "a",
            "a:",
            ":1",
            "a:0",
            "a:65536",
            "a b:1",
            "a\nb:1",
            "[::1]:1",
            "http://a:1",
            "10.1:1",
            "0.0.0.0:1",
        ];
        for text in bad.into_iter().chain(["224.0.0.1:1", "10.0.2.2:1", "10.0.2.15:1", "127.0.2.9:1"]) {
            assert!(text.parse::<Reach>().is_err(), "{text}");
        }
    }
}
