//! Ordered links with seeded delays. A cut link holds its packets, as lanes do, or loses them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use spanvm_units::{Epoch, NodeId, ViewId};

pub type Link = (NodeId, NodeId);

pub enum Packet {
    /// An encoded membership message.
    Membership(Vec<u8>),
    /// The model engine has cut an epoch.
    Marker(ViewId, Epoch),
    Keepalive,
}

#[derive(Default)]
pub struct Network {
    /// Whether a cut loses membership's messages.
    pub is_lossy: bool,
    /// Links that lose large packets. Since a lane keeps its order, the first probe cuts one.
    pub narrow: BTreeSet<Link>,
    cuts: BTreeSet<Link>,
    /// Nodes that read nothing for now.
    paused: BTreeSet<NodeId>,
    queues: BTreeMap<Link, VecDeque<(Duration, Packet)>>,
    arrivals: BinaryHeap<Reverse<(Duration, Link)>>,
}

impl Network {
    pub fn send(&mut self, link: Link, packet: Packet, arrives_at: Duration) {
        if self.is_lossy && self.cuts.contains(&link) && matches!(packet, Packet::Membership(_)) {
            return;
        }
        let queue = self.queues.entry(link).or_default();
        let at = queue.back().map_or(arrives_at, |(last, _)| arrives_at.max(*last));
        queue.push_back((at, packet));
        self.arrivals.push(Reverse((at, link)));
    }

    /// The next packet that arrives by `until`, and when.
    pub fn receive(&mut self, until: Duration) -> Option<(Duration, Link, Packet)> {
        while let Some(&Reverse((at, link))) = self.arrivals.peek().filter(|next| next.0.0 <= until) {
            self.arrivals.pop();
            if !self.cuts.contains(&link) && !self.paused.contains(&link.1) {
                let queue = self.queues.get_mut(&link).unwrap();
                if let Some((_, packet)) = queue.pop_front_if(|(due, _)| *due <= at) {
                    return Some((at, link, packet));
                }
            }
        }
        None
    }

    pub fn cut(&mut self, link: Link) {
        self.cuts.insert(link);
    }

    pub fn is_cut(&self, link: Link) -> bool {
        self.cuts.contains(&link)
    }

    pub fn heal(&mut self, is_chosen: impl Fn(Link) -> bool, now: Duration) {
        self.narrow.retain(|&link| !is_chosen(link));
        self.cuts.retain(|&link| !is_chosen(link));
        self.release(now);
    }

    pub fn pause(&mut self, node: NodeId) {
        self.paused.insert(node);
    }

    pub fn resume(&mut self, node: NodeId, now: Duration) {
        self.paused.remove(&node);
        self.release(now);
    }

    pub fn is_paused(&self, node: NodeId) -> bool {
        self.paused.contains(&node)
    }

    fn release(&mut self, now: Duration) {
        for (&link, queue) in &self.queues {
            self.arrivals.extend(queue.iter().filter(|(due, _)| *due <= now).map(|_| Reverse((now, link))));
        }
    }
}
