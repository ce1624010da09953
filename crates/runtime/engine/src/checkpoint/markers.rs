//! Markers: telling each node when a lane has brought it all that an epoch will.
//!
//! In a small cluster every node marks every lane to every peer, which takes one hop. In a large one that would be
//! nearly all of the traffic. So a node marks only the peers that it has sent something to, and names them to the
//! lane's *aggregator*. When that has heard from every member, it tells each how many markers are due.
//!
//! The urgent lane's aggregator marks everyone, which is how one node's cut reaches all. It also adds up the reports.

use rustc_hash::FxHashMap;
use spanvm_policy::Report;
use spanvm_protection::Epochs;
use spanvm_units::{Lane, NodeId};

use crate::node::LocalNode;
use crate::wire::{Message, Refused};

/// What this node has heard, as the aggregator of any lanes, of the epoch that is being staged.
#[derive(Default)]
pub(super) struct Markers([Census; Lane::ALL.len()]);

#[derive(Default)]
struct Census {
    heard: usize,
    due: FxHashMap<NodeId, u32>,
    report: Report,
}

impl Markers {
    /// This node has nothing more on a lane for the epoch that is being staged. Only the urgent lane has a report.
    pub fn send(&mut self, node: &LocalNode, epochs: &mut Epochs, lane: Lane, report: Option<Report>) {
        if !node.has_sparse_markers() {
            note_report(node, report.clone());
            let marker = || report.clone().map(Box::new).map_or(Message::Marker(lane), Message::Report);
            return node.view.peers_of(node.id).for_each(|peer| node.send(peer, marker()));
        }
        let aggregator = aggregator_of(node, lane);
        let peers = node.take_unmarked(lane, (lane, aggregator) == (Lane::Urgent, node.id));
        peers.iter().for_each(|&peer| node.send(peer, Message::Marker(lane)));
        match aggregator == node.id {
            true => self.aggregate(node, epochs, lane, &peers, report).expect("this node is the aggregator"),
            false => node.send(aggregator, Message::Marked(lane, peers, report.map(Box::new))),
        }
    }

    /// A member has sent its markers on a lane, to these peers.
    pub fn aggregate(
        &mut self,
        node: &LocalNode,
        epochs: &mut Epochs,
        lane: Lane,
        peers: &[NodeId],
        report: Option<Report>,
    ) -> Result<(), Refused> {
        if !node.has_sparse_markers() || aggregator_of(node, lane) != node.id || epochs.staging().is_none() {
            return Err(Refused::Misplaced("a message for an aggregator"));
        }
        let census = &mut self.0[lane as usize];
        peers.iter().for_each(|&peer| *census.due.entry(peer).or_default() += 1);
        let has_reports = report.is_some();
        census.report.merge(report.unwrap_or_default());
        census.heard += 1;
        if census.heard < node.view.members.len() {
            return Ok(());
        }
        let census = std::mem::take(census);
        let (due, sum) =
            (|node| census.due.get(&node).copied().unwrap_or(0), has_reports.then_some(census.report));
        node.view.peers_of(node.id).for_each(|peer| {
            node.send(peer, Message::MarkersDue(lane, due(peer), sum.clone().map(Box::new)))
        });
        expect(node, epochs, lane, due(node.id), sum)
    }
}

pub(super) fn receive(
    node: &LocalNode,
    epochs: &mut Epochs,
    lane: Lane,
    report: Option<Report>,
) -> Result<(), Refused> {
    Ok(epochs.handle_marker(lane).map(|()| note_report(node, report))?)
}

/// The aggregator says how many markers are due on a lane.
pub(super) fn expect(
    node: &LocalNode,
    epochs: &mut Epochs,
    lane: Lane,
    count: u32,
    report: Option<Report>,
) -> Result<(), Refused> {
    Ok(epochs.expect_markers(lane, count as usize).map(|()| note_report(node, report))?)
}

fn note_report(node: &LocalNode, report: Option<Report>) {
    report.into_iter().for_each(|report| node.policy.placer.on_report(report));
}

/// Each lane has its own, and none is the oldest member, which usually leads the log and has the devices.
fn aggregator_of(node: &LocalNode, lane: Lane) -> NodeId {
    node.view.members[(lane as usize + 1) % node.view.members.len()].id
}
