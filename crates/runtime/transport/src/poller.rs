//! Where the workers learn which lanes are ready, and where they sleep.
//!
//! Sockets are edge-triggered, so an event goes to one thread, and a short read shows that a socket is
//! drained without a second call. Whoever leaves work undone asks for the event again.
//!
//! A wake is for a sleeper, so a thread that only looks can never use it up. With no sleeper it costs no
//! system call, and is kept for the next.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_units::{Lane, NodeId};

use crate::sys::{self, Epoll, Event};

const SOCKET_EVENTS: i32 = libc::EPOLLIN | libc::EPOLLOUT | libc::EPOLLRDHUP | libc::EPOLLET;
/// Sorts after every lane's token.
const WAKE: u64 = u64::MAX;
/// Few, so that a burst is shared among the threads that poll.
const EVENTS_PER_POLL: usize = 16;
const NO_EVENTS: [Event; EVENTS_PER_POLL] = [Event { events: 0, u64: 0 }; EVENTS_PER_POLL];

/// Names one lane to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LinkId {
    pub peer: NodeId,
    pub lane: Lane,
}

impl LinkId {
    fn token(self) -> u64 {
        (self.lane as u64) << 32 | u64::from(self.peer.0)
    }

    fn from_token(token: u64) -> Option<Self> {
        Some(Self { peer: NodeId(token as u32), lane: *Lane::ALL.get((token >> 32) as usize)? })
    }
}

/// What a link's socket is ready for.
#[derive(Clone, Copy)]
pub struct Ready {
    pub link: LinkId,
    pub readable: bool,
    pub writable: bool,
    /// The connection has ended, so no further event will come: read until it says so.
    pub ended: bool,
}

pub struct Poller {
    epoll: Epoll,
    /// Watches the urgent lanes a second time. Whoever comes first reads them, and the other finds nothing.
    urgent: Epoll,
    /// Its count is `Sleepers::woken`.
    doorbell: File,
    sleepers: Mutex<Sleepers>,
}

#[derive(Default)]
struct Sleepers {
    count: usize,
    /// How many of them have been told to get up. Never above `count`.
    woken: usize,
    /// Whether a wake found nobody.
    kept_wake: bool,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let (epoll, doorbell) = (Epoll::new()?, sys::semaphore()?);
        epoll.control(libc::EPOLL_CTL_ADD, &doorbell, libc::EPOLLIN, WAKE)?;
        Ok(Self { epoll, urgent: Epoll::new()?, doorbell, sleepers: Mutex::default() })
    }

    /// Watches a socket until it is closed.
    pub fn register(&self, socket: &TcpStream, link: LinkId) -> io::Result<()> {
        if link.lane == Lane::Urgent {
            self.urgent.control(libc::EPOLL_CTL_ADD, socket, libc::EPOLLIN | libc::EPOLLET, link.token())?;
        }
        self.epoll.control(libc::EPOLL_CTL_ADD, socket, SOCKET_EVENTS, link.token())
    }

    /// Reports a socket again, for whatever it is ready for.
    pub fn repeat(&self, socket: &TcpStream, link: LinkId) {
        let result = self.epoll.control(libc::EPOLL_CTL_MOD, socket, SOCKET_EVENTS, link.token());
        result.expect("the socket is registered");
    }

    /// What is ready, the most urgent first.
    pub fn poll(&self, wait: Duration) -> impl Iterator<Item = Ready> {
        let mut events = NO_EVENTS;
        let sleeps = !wait.is_zero() && self.lie_down();
        let count = self.epoll.wait(&mut events, if sleeps { wait } else { Duration::ZERO });
        if sleeps {
            self.get_up();
        }
        in_order(events, count)
    }

    /// The urgent lanes that have something to read.
    pub fn poll_urgent(&self) -> impl Iterator<Item = Ready> {
        let mut events = NO_EVENTS;
        let count = self.urgent.wait(&mut events, Duration::ZERO);
        in_order(events, count)
    }

    pub fn wake(&self) {
        let mut sleepers = self.sleepers.lock();
        if sleepers.woken < sleepers.count {
            sleepers.woken += 1;
            (&self.doorbell).write_all(&1u64.to_ne_bytes()).expect("the doorbell's count is small");
        } else {
            sleepers.kept_wake = true;
        }
    }

    /// False if a wake came first.
    fn lie_down(&self) -> bool {
        let mut sleepers = self.sleepers.lock();
        let sleeps = !std::mem::take(&mut sleepers.kept_wake);
        sleepers.count += usize::from(sleeps);
        sleeps
    }

    fn get_up(&self) {
        let mut sleepers = self.sleepers.lock();
        sleepers.count -= 1;
        if sleepers.woken > 0 {
            sleepers.woken -= 1;
            (&self.doorbell).read_exact(&mut [0; 8]).expect("the doorbell has rung");
        }
    }
}

fn in_order(mut events: [Event; EVENTS_PER_POLL], count: usize) -> impl Iterator<Item = Ready> {
    events[..count].sort_unstable_by_key(|event| event.u64);
    events.into_iter().take(count).filter_map(|event| {
        let has = |bits: i32| event.events & bits as u32 != 0;
        Some(Ready {
            link: LinkId::from_token(event.u64)?,
            readable: has(libc::EPOLLIN),
            writable: has(libc::EPOLLOUT),
            ended: has(libc::EPOLLRDHUP | libc::EPOLLHUP | libc::EPOLLERR),
        })
    })
}
