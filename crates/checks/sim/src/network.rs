//! The simulated network: the transport's own numbered streams, over connections that lag and break.
//!
//! Each direction of each lane has its own delays, so lanes overtake each other. A cut loses whatever
//! crosses it, and the sender starts again on a new connection when it heals.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use spanvm_transport::stream::{Feedback, Receiver, Segment, Sender};
use spanvm_units::{Lane, NodeId};

/// Sender, receiver and lane.
pub(crate) type Route = (NodeId, NodeId, Lane);

/// A segment on its way.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Packet {
    pub route: Route,
    connection: u32,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Link {
    sender: Sender,
    receiver: Receiver,
    connection: u32,
    last_arrival: Duration,
}

pub(crate) struct Network {
    latency: Duration,
    links: BTreeMap<Route, Link>,
    /// From and to.
    cuts: BTreeSet<(NodeId, NodeId)>,
    unflushed: BTreeSet<Route>,
}

impl Network {
    pub fn new(latency: Duration) -> Self {
        Self { latency, links: BTreeMap::new(), cuts: BTreeSet::new(), unflushed: BTreeSet::new() }
    }

    pub fn send(&mut self, route: Route, frame: &[u8]) {
        self.links.entry(route).or_default().sender.push(frame);
        self.unflushed.insert(route);
    }

    /// Everything that can be sent now, with when it arrives.
    pub fn flush(&mut self, now: Duration, rng: &mut ChaCha8Rng) -> Vec<(Duration, Packet)> {
        let mut packets = Vec::new();
        for route in std::mem::take(&mut self.unflushed) {
            if rng.random_ratio(1, 500) {
                self.reconnect(route);
            }
            let link = self.links.get_mut(&route).expect("a link is made when it is sent on");
            let mut bytes = Vec::new();
            while !self.cuts.contains(&(route.0, route.1))
                && link.sender.poll_segment(
                    Feedback::default(),
                    false,
                    rng.random_range(2_000..60_000),
                    &mut bytes,
                )
            {
                let lag = if rng.random_ratio(1, 50) { 20.0 } else { 2.0 };
                link.last_arrival =
                    link.last_arrival.max(now + self.latency.mul_f64(rng.random_range(0.1..lag)));
                let packet = Packet { route, connection: link.connection, bytes: std::mem::take(&mut bytes) };
                packets.push((link.last_arrival, packet));
            }
        }
        packets
    }

    /// The frames that a packet completes.
    pub fn receive(&mut self, packet: &Packet, rng: &mut ChaCha8Rng) -> Vec<Vec<u8>> {
        let link = self.links.get_mut(&packet.route).expect("a packet has a link");
        let mut frames = Vec::new();
        if packet.connection == link.connection {
            let segment = Segment::parse(&packet.bytes).expect("a segment is well formed");
            link.receiver
                .handle_segment(&segment, |frame| frames.push(frame.to_vec()))
                .expect("a lane has no gap");
            // Acknowledgments are late, so that a reconnect sends again what has already arrived.
            if rng.random_ratio(1, 4) {
                link.sender.handle_acknowledgment(link.receiver.received()).expect("that much was sent");
            }
        }
        frames
    }

    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.cuts.insert((from, to));
        Lane::ALL.into_iter().for_each(|lane| self.reconnect((from, to, lane)));
    }

    pub fn heal(&mut self, from: NodeId, to: NodeId) {
        self.cuts.remove(&(from, to));
        Lane::ALL.into_iter().for_each(|lane| self.send_again((from, to, lane)));
    }

    fn send_again(&mut self, route: Route) {
        if self.links.contains_key(&route) {
            self.unflushed.insert(route);
        }
    }

    /// Loses what is on its way.
    fn reconnect(&mut self, route: Route) {
        if let Some(link) = self.links.get_mut(&route) {
            link.connection += 1;
            link.sender.handle_reconnect();
        }
    }
}
