//! A TCP proxy on every link, which can cut, slow and reset it.
//!
//! A cut holds bytes back and closes nothing, as a real one does: TCP delivers them late if the link heals in time.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::thread_pool;

const SLOW_DELAY: Duration = Duration::from_micros(1500);
const SLOW_BYTES_PER_SECOND: f64 = 65e6;
/// A handshake passes, and a page does not.
const LARGE_BYTES: usize = 4000;
/// The least that needs a packet of more than 1,500 bytes.
const JUMBO_BYTES: usize = 1449;
const CHUNK_BYTES: usize = 64 << 10;
/// How soon an idle thread notices a change.
const GLANCE: Duration = Duration::from_millis(20);

/// One direction between two nodes, shared by all their connections.
struct Wire {
    cut: AtomicBool,
    /// A packet of this size or more is held back, and with it all that follows in its connection.
    too_large: AtomicUsize,
    /// A connection ends when this changes.
    resets: AtomicU64,
    busy_until: Mutex<Instant>,
}

struct Wires {
    /// By sender, then by receiver.
    between: Vec<Vec<Wire>>,
    slow: AtomicBool,
    /// Whether a narrow wire has held a packet back since it became narrow.
    has_lost_a_packet: AtomicBool,
    closed: AtomicBool,
}

/// The links of one cluster. Nodes are named by their index.
pub(crate) struct Network {
    wires: Arc<Wires>,
    /// By dialler, then by the node dialled.
    proxies: Vec<Vec<SocketAddr>>,
}

impl Network {
    pub fn between(nodes: &[SocketAddr]) -> io::Result<Self> {
        let wire = |_| Wire {
            cut: false.into(),
            too_large: usize::MAX.into(),
            resets: 0.into(),
            busy_until: Instant::now().into(),
        };
        let between = nodes.iter().map(|_| nodes.iter().map(wire).collect()).collect();
        let wires = Arc::new(Wires {
            between,
            slow: false.into(),
            has_lost_a_packet: false.into(),
            closed: false.into(),
        });
        let mut proxies = vec![Vec::new(); nodes.len()];
        for (from, proxies) in proxies.iter_mut().enumerate() {
            for (to, &address) in nodes.iter().enumerate() {
                let listener = TcpListener::bind((address.ip(), 0))?;
                proxies.push(listener.local_addr()?);
                let wires = wires.clone();
                thread::spawn(move || wires.accept(&listener, from, to, address));
            }
        }
        Ok(Self { wires, proxies })
    }

    /// Where `from` must dial to reach `to`.
    pub fn proxy(&self, from: usize, to: usize) -> SocketAddr {
        self.proxies[from][to]
    }

    /// Cuts each direction for which `chosen(sender, receiver)` holds.
    pub fn cut(&self, chosen: impl Fn(usize, usize) -> bool) {
        self.wires(chosen).for_each(|wire| wire.cut.store(true, SeqCst));
    }

    /// Has each chosen direction lose large packets, as a switch port with too small an MTU does.
    pub fn narrow(&self, chosen: impl Fn(usize, usize) -> bool) {
        self.wires.has_lost_a_packet.store(false, SeqCst);
        self.wires(chosen).for_each(|wire| wire.too_large.store(LARGE_BYTES, SeqCst));
    }

    /// The same, from the first byte that an ordinary Ethernet packet has no room for.
    pub fn shrink_mtu(&self, chosen: impl Fn(usize, usize) -> bool) {
        self.wires(chosen).for_each(|wire| wire.too_large.store(JUMBO_BYTES, SeqCst));
    }

    pub fn has_lost_a_packet(&self) -> bool {
        self.wires.has_lost_a_packet.load(SeqCst)
    }

    /// Resets connections, losing whatever they have in flight.
    pub fn reset(&self, chosen: impl Fn(usize, usize) -> bool) {
        self.wires(chosen).for_each(|wire| _ = wire.resets.fetch_add(1, SeqCst));
    }

    pub fn slow_down(&self) {
        self.wires.slow.store(true, SeqCst);
    }

    pub fn heal(&self) {
        self.wires.slow.store(false, SeqCst);
        self.wires(|_, _| true).for_each(|wire| wire.cut.store(false, SeqCst));
        self.wires(|_, _| true).for_each(|wire| wire.too_large.store(usize::MAX, SeqCst));
    }

    fn wires(&self, chosen: impl Fn(usize, usize) -> bool) -> impl Iterator<Item = &Wire> {
        let nodes = self.proxies.len();
        let pairs = (0..nodes).flat_map(move |from| (0..nodes).map(move |to| (from, to)));
        pairs
            .filter(move |&(from, to)| from != to && chosen(from, to))
            .map(|(from, to)| &self.wires.between[from][to])
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.wires.closed.store(true, SeqCst);
        // Wakes each listener's thread, which then sees that it is done.
        self.proxies.iter().flatten().for_each(|proxy| _ = TcpStream::connect(proxy));
    }
}

impl Wires {
    fn accept(self: Arc<Self>, listener: &TcpListener, from: usize, to: usize, address: SocketAddr) {
        for dialler in listener.incoming().flatten().take_while(|_| !self.closed.load(SeqCst)) {
            let Ok(dialled) = TcpStream::connect(address) else { continue };
            let ends = Arc::new([dialler, dialled]);
            for (source, from, to) in [(0, from, to), (1, to, from)] {
                let (wires, ends) = (self.clone(), ends.clone());
                thread_pool::spawn(move || {
                    // However it ends, the nodes learn of it as they would from a network: the connection closes.
                    let _ = wires.carry(&wires.between[from][to], &ends[source], &ends[1 - source]);
                    ends.iter().for_each(|end| _ = end.shutdown(Shutdown::Both));
                });
            }
        }
    }

    fn carry(&self, wire: &Wire, mut source: &TcpStream, mut sink: &TcpStream) -> io::Result<()> {
        sink.set_nodelay(true)?;
        let resets = wire.resets.load(SeqCst);
        let mut buffer = vec![0; CHUNK_BYTES];
        let mut in_flight = VecDeque::<(Instant, Vec<u8>)>::new();
        let mut ended = false;
        while !self.closed.load(SeqCst) {
            if wire.resets.load(SeqCst) != resets {
                // Closing then sends a RST.
                return Ok(rustix::net::sockopt::set_socket_linger(sink, Some(Duration::ZERO))?);
            }
            let until_due = in_flight.front().map(|(due, _)| due.saturating_duration_since(Instant::now()));
            let is_large =
                in_flight.front().is_some_and(|(_, bytes)| bytes.len() >= wire.too_large.load(SeqCst));
            match until_due {
                _ if is_large => {
                    self.has_lost_a_packet.store(true, SeqCst);
                    thread::sleep(GLANCE);
                }
                _ if wire.cut.load(SeqCst) => thread::sleep(GLANCE),
                Some(Duration::ZERO) => {
                    in_flight.pop_front().map_or(Ok(()), |(_, bytes)| sink.write_all(&bytes))?
                }
                Some(wait) if ended => thread::sleep(wait),
                None if ended => break,
                _ if is_readable(source, until_due.unwrap_or(GLANCE))? => match source.read(&mut buffer) {
                    Ok(0) | Err(_) => ended = true,
                    Ok(bytes) => in_flight.push_back((self.arrival(wire, bytes), buffer[..bytes].to_vec())),
                },
                _ => {}
            }
        }
        Ok(())
    }

    fn arrival(&self, wire: &Wire, bytes: usize) -> Instant {
        if !self.slow.load(SeqCst) {
            return Instant::now();
        }
        let mut busy_until = wire.busy_until.lock();
        *busy_until =
            Instant::now().max(*busy_until) + Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND);
        *busy_until + SLOW_DELAY
    }
}

fn is_readable(stream: &TcpStream, within: Duration) -> io::Result<bool> {
    let within = Timespec::try_from(within).map_err(io::Error::other)?;
    Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(stream, PollFlags::IN)], Some(&within)))? > 0)
}
