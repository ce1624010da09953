//! Nodes that check every frame they get.

#![allow(dead_code)]

pub mod proxy;

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use spanvm_transport::{ClientStream, Keys, Transport};
use spanvm_units::{Lane, NodeId};

/// Only a hang takes this long.
pub const DEADLINE: Duration = Duration::from_secs(120);

type Counts = Mutex<HashMap<(NodeId, Lane), u64>>;

/// A transport with threads that poll it. Its frames are numbered per lane, and filled from their number.
pub struct Node {
    pub transport: Arc<Transport>,
    sent: Counts,
    received: Arc<Counts>,
    stopping: Arc<AtomicBool>,
    workers: Vec<JoinHandle<()>>,
}

/// A transport that echoes its clients, and that nobody polls.
pub fn transport_at(id: u32, keys: &Keys, address: &str) -> Transport {
    let echo = |stream: ClientStream| {
        let (mut reader, mut writer) = stream.split();
        io::copy(&mut reader, &mut writer).ok();
    };
    Transport::new(NodeId(id), TcpListener::bind(address).unwrap(), keys, echo).unwrap()
}

pub fn transport(id: u32, keys: &Keys) -> Transport {
    transport_at(id, keys, "127.0.0.1:0")
}

pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < DEADLINE, "timed out waiting until {what}");
        thread::sleep(Duration::from_millis(1));
    }
}

fn numbered_frame(number: u64, bytes: usize) -> Vec<u8> {
    let mut frame = number.to_le_bytes().to_vec();
    frame.extend((8..bytes).map(|at| (at % 251) as u8 ^ number as u8));
    frame
}

impl Node {
    pub fn start(id: u32, keys: &Keys) -> Self {
        Self::around(transport(id, keys), 3)
    }

    pub fn around(transport: Transport, workers: usize) -> Self {
        let transport = Arc::new(transport);
        let (received, stopping) = (Arc::<Counts>::default(), Arc::<AtomicBool>::default());
        let start_worker = |_| {
            let (transport, received, stopping) = (transport.clone(), received.clone(), stopping.clone());
            thread::spawn(move || {
                // So long a sleep that a lost event or wake fails the test.
                while !stopping.load(Ordering::Acquire) {
                    transport.poll(Some(DEADLINE * 2), |from, lane, frame| {
                        let mut received = received.lock();
                        let count = received.entry((from, lane)).or_default();
                        assert!(frame == numbered_frame(*count, frame.len()), "frame {count} is wrong");
                        *count += 1;
                        Ok(())
                    });
                }
                transport.wake();
            })
        };
        let workers = (0..workers).map(start_worker).collect();
        Self { transport, sent: Counts::default(), received, stopping, workers }
    }

    pub fn id(&self) -> NodeId {
        self.transport.me()
    }

    pub fn address(&self) -> SocketAddr {
        self.transport.local_address()
    }

    pub fn add(&self, peer: &Node) {
        self.transport.add_peer(peer.id(), peer.address());
    }

    pub fn send(&self, to: NodeId, lane: Lane, bytes: usize) {
        let mut sent = self.sent.lock();
        let count = sent.entry((to, lane)).or_default();
        self.transport.send(to, lane, &numbered_frame(*count, bytes));
        *count += 1;
        drop(sent);
        self.transport.flush();
    }

    pub fn received(&self, from: NodeId, lane: Lane) -> u64 {
        assert!(!self.workers.iter().any(JoinHandle::is_finished), "a worker got a wrong frame");
        self.received.lock().get(&(from, lane)).copied().unwrap_or(0)
    }

    pub fn has_all_from(&self, peer: &Node) -> bool {
        let sent = |lane| peer.sent.lock().get(&(self.id(), lane)).copied().unwrap_or(0);
        Lane::ALL.into_iter().all(|lane| self.received(peer.id(), lane) == sent(lane))
    }

    pub fn owes_nothing_to(&self, peer: &Node) -> bool {
        Lane::ALL.into_iter().all(|lane| self.transport.backlog_bytes(peer.id(), lane) == 0)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stopping.store(true, Ordering::Release);
        self.transport.wake();
        for worker in self.workers.drain(..) {
            assert!(worker.join().is_ok() || thread::panicking());
        }
    }
}

/// Sends a frame each way on every lane.
pub fn greet(a: &Node, b: &Node) {
    for lane in Lane::ALL {
        a.send(b.id(), lane, 64);
        b.send(a.id(), lane, 4096);
    }
}

/// Waits until each has everything that the other sent, and has acknowledged it.
pub fn settle(a: &Node, b: &Node) {
    wait_until("every frame has arrived", || a.has_all_from(b) && b.has_all_from(a));
    wait_until("every frame is acknowledged", || a.owes_nothing_to(b) && b.owes_nothing_to(a));
}
