//! The thread that sends keepalives, and times the [gaps](Gaps) between those that come.
//!
//! It must be on time whatever the workers are doing. So it takes none of the engine's locks and touches no file.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::Receiver;
use std::time::Instant;

use spanvm_disk::Disks;
use spanvm_membership::{Gaps, KEEPALIVE};
use spanvm_transport::Transport;
use spanvm_units::NodeId;

/// The overdue peer, or zero, which is no node's identity.
#[derive(Default)]
pub(crate) struct Overdue(AtomicU32);

impl Overdue {
    pub fn get(&self) -> Option<NodeId> {
        Some(NodeId(self.0.load(Relaxed))).filter(|node| node.0 != 0)
    }
}

/// Runs for as long as the process does. `watched` brings each view's peers.
///
/// A failover relies on the disks that have just passed a test. So no peer counts as overdue until this node's disk has.
pub(crate) fn run(transport: &Transport, disks: &Disks, watched: &Receiver<Vec<NodeId>>, overdue: &Overdue) {
    let (started, mut gaps) = (Instant::now(), Gaps::default());
    loop {
        let was_late = gaps.late();
        let peers = match gaps.peers().count() {
            0 => watched.recv().ok().inspect(|_| gaps = Gaps::default()),
            _ => watched.recv_timeout(KEEPALIVE).ok(),
        };
        peers.into_iter().for_each(|peers| gaps.watch(peers));
        gaps.peers().for_each(|peer| transport.send_keepalive(peer));
        gaps.handle_look(started.elapsed(), |peer| transport.quiet_for(peer));
        gaps.handle_acknowledgments(|peer| transport.unanswered_for(peer));
        if gaps.late().is_some() && gaps.late() != was_late {
            disks.begin_test();
        }
        let node = gaps.overdue().filter(|_| disks.has_passed_test()).map_or(0, |node| node.0);
        if overdue.0.swap(node, Relaxed) != node && node != 0 {
            tracing::info!("nothing has come from node {node} for {:.0?}", gaps.limit());
        }
    }
}
