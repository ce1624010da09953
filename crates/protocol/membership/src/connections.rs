//! The nodes that lanes are open to.
//!
//! A node that is out may be paused or cut off, and must learn its fate when it comes back. So its lanes
//! stay open until it has answered, another node has its address, or several more have left after it.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use spanvm_units::{Member, NodeId};

use crate::event::{Departure, Event};
use crate::message::{Body, Outbox};

const MAX_UNTOLD: usize = 8;

#[derive(Default)]
pub(crate) struct Connections {
    connected: BTreeMap<NodeId, SocketAddr>,
    /// The connected nodes that are out, oldest first.
    untold: VecDeque<(NodeId, Departure)>,
}

impl Connections {
    /// The founders' lanes are open from the start.
    pub fn of_founders(me: NodeId, members: &[Member]) -> Self {
        let peers = members.iter().filter(|member| member.id != me);
        Self { connected: peers.map(|member| (member.id, member.address)).collect(), ..Self::default() }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.connected.keys().copied()
    }

    pub fn connect(&mut self, member: Member, out: &mut Outbox) {
        if self.connected.contains_key(&member.id) {
            return;
        }
        let mut untold = self.untold.iter().map(|&(node, _)| node);
        if let Some(replaced) = untold.find(|node| self.connected[node] == member.address) {
            self.disconnect(replaced, out);
        }
        self.connected.insert(member.id, member.address);
        out.emit(Event::Connect(member));
    }

    pub fn disconnect(&mut self, node: NodeId, out: &mut Outbox) {
        self.untold.retain(|&(untold, _)| untold != node);
        if self.connected.remove(&node).is_some() {
            out.emit(Event::Disconnect(node));
        }
    }

    /// Tells a node that it is out.
    pub fn dismiss(&mut self, node: NodeId, departure: Departure, out: &mut Outbox) {
        if self.connected.contains_key(&node) && self.departure_of(node).is_none() {
            self.untold.push_back((node, departure));
            out.send(node, Body::Dropped(departure));
        }
        if self.untold.len() > MAX_UNTOLD {
            self.disconnect(self.untold[0].0, out);
        }
    }

    pub fn departure_of(&self, node: NodeId) -> Option<Departure> {
        self.untold.iter().find(|&&(untold, _)| untold == node).map(|&(_, departure)| departure)
    }
}
