//! One forwarded connection: a socket on the host, joined to a TCP connection with the guest.
//!
//! Each direction ends on its own, and only after its last byte. Anything else that ends the connection
//! reaches the other side as a reset. A side that does not read holds up only its own sender.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::time::{Duration, Instant};

use smoltcp::iface::SocketHandle;
use smoltcp::socket::tcp::{CongestionControl, RecvError, Socket, SocketBuffer, State};
use socket2::Socket as HostSocket;

/// Each way. The guest's frames wait for an epoch to commit, so round trips are long.
///
/// Until it has acknowledged something, smoltcp takes as much as the window of its SYN, wrongly scaled, and panics if the
/// buffer is smaller. One byte less than a power of two is the only size for which the two agree.
const WINDOW_BYTES: usize = (128 << 10) - 1;
/// Long enough for a guest to boot. An open connection never times out.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(600);

/// How far the direction from the guest to the host has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Output {
    Flowing,
    /// The guest has closed it, and `leftover` is all that remains.
    Finishing,
    Finished,
    /// The guest reset the connection. `leftover` came before that.
    Broken,
}

pub struct Connection {
    host: HostSocket,
    pub handle: SocketHandle,
    opened: Instant,
    /// Whether the host's socket may have bytes, or room. Cleared by `WouldBlock`, set by an event.
    readable: bool,
    writable: bool,
    output: Output,
    /// The guest's last bytes, taken out of smoltcp, which would drop them at the end of TIME-WAIT.
    leftover: VecDeque<u8>,
}

/// A socket for the guest's side.
pub fn new_socket() -> Socket<'static> {
    let buffer = || SocketBuffer::new(vec![0; WINDOW_BYTES]);
    let mut socket = Socket::new(buffer(), buffer());
    // The host's sender has already gathered what it wanted to gather.
    socket.set_nagle_enabled(false);
    socket.set_ack_delay(None);
    socket.set_congestion_control(CongestionControl::Reno);
    socket
}

/// Makes sure that closing `host` resets it, even if this process is killed, until its output is complete.
pub fn prepare(host: &HostSocket) -> io::Result<()> {
    host.set_tcp_nodelay(true)?;
    host.set_linger(Some(Duration::ZERO))
}

impl Connection {
    pub fn new(host: HostSocket, handle: SocketHandle) -> Self {
        let (opened, output, leftover) = (Instant::now(), Output::Flowing, VecDeque::new());
        Self { host, handle, opened, readable: true, writable: true, output, leftover }
    }

    pub fn handle_ready(&mut self) {
        (self.readable, self.writable) = (true, true);
    }

    /// Moves what can move, in both directions. After an error the caller must abort the guest's side.
    pub fn pump(&mut self, guest: &mut Socket) -> io::Result<()> {
        if guest.state() == State::SynSent && self.opened.elapsed() > CONNECT_TIMEOUT {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.note_end_of_output(guest);
        self.writable = self.writable && stays_ready(self.pump_output(guest))?;
        self.readable = self.readable && stays_ready(self.pump_input(guest))?;
        Ok(())
    }

    /// How much the guest has sent that the host has not yet been given. The end of the stream counts as a byte.
    pub fn owed(&self, guest: &Socket) -> usize {
        guest.recv_queue() + self.leftover.len() + usize::from(self.output == Output::Finishing)
    }

    /// Whether nothing more can cross.
    pub fn is_over(&self, guest: &Socket) -> bool {
        !guest.is_open() && self.owed(guest) == 0
    }

    fn note_end_of_output(&mut self, guest: &mut Socket) {
        let may_send_more = matches!(
            guest.state(),
            State::SynSent | State::SynReceived | State::Established | State::FinWait1 | State::FinWait2
        );
        while self.output == Output::Flowing && !may_send_more {
            match guest.recv(|bytes| (bytes.len(), self.leftover.extend(&*bytes))) {
                Ok(()) => {}
                Err(RecvError::Finished) => self.output = Output::Finishing,
                Err(RecvError::InvalidState) => self.output = Output::Broken,
            }
        }
    }

    fn pump_output(&mut self, guest: &mut Socket) -> io::Result<()> {
        while guest.can_recv() {
            guest.recv(|bytes| counted(self.host.write(bytes))).map_err(io::Error::other)??;
        }
        while !self.leftover.is_empty() {
            let count = self.host.write(self.leftover.as_slices().0)?;
            self.leftover.drain(..count);
        }
        if self.output == Output::Finishing {
            self.host.set_linger(None)?;
            self.host.shutdown(Shutdown::Write)?;
            self.output = Output::Finished;
        }
        Ok(())
    }

    fn pump_input(&mut self, guest: &mut Socket) -> io::Result<()> {
        while guest.can_send() {
            if guest.send(|room| counted(self.host.read(room))).map_err(io::Error::other)?? == 0 {
                guest.close();
            }
        }
        Ok(())
    }
}

/// A read's or a write's result, in the shape that smoltcp's buffers want.
fn counted(result: io::Result<usize>) -> (usize, io::Result<usize>) {
    (*result.as_ref().unwrap_or(&0), result)
}

fn stays_ready(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        result => result.map(|()| true),
    }
}
