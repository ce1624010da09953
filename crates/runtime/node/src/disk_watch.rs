//! When a node leaves its guest because of its own disk.
//!
//! Leaving is a loss like any other, so the guest must be able to survive one, and no two nodes may leave at once.
//! For a disk that fails, the primary has chosen the one. A disk that hangs cannot be told so, and may hang under
//! every replica together, so its node first asks the other replicas, and leaves only if all is well with them.

use std::time::{Duration, Instant};

use spanvm_control::Connection;
use spanvm_disk::{Health, RunId};
use spanvm_membership::View;
use spanvm_units::NodeId;

use crate::guest::Guest;
use crate::node::Node;

/// Long enough for a client to hear of the trouble, and for a disk's thread to show that it was only paused.
const NOTICE: Duration = Duration::from_secs(1);
/// A disk that has finished nothing for so long has hung. Any other replica that is to pass this mark at about the
/// same time has long called its own disk stalled.
const HUNG: Duration = Duration::from_secs(20);
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct DiskWatch {
    troubled_since: Option<Instant>,
}

impl DiskWatch {
    /// Why this node should leave now, if it should. It touches no file.
    pub fn reason_to_leave(&mut self, node: &Node, run: RunId, guest: &Guest) -> Option<String> {
        let health = guest.disks().health();
        let has_hung = matches!(health, Health::Stalled(silence) if silence > HUNG);
        if !has_hung && !matches!(health, Health::MustLeave(_)) {
            self.troubled_since = None;
            return None;
        }
        let is_protected = || guest.status().membership.protected;
        if self.troubled_since.get_or_insert_with(Instant::now).elapsed() < NOTICE || !is_protected() {
            return None;
        }
        match health {
            Health::MustLeave(why) => Some(why),
            _ if are_other_replicas_well(node, run, &*guest.view()?) && is_protected() => {
                Some(format!("it has not answered for {} s", HUNG.as_secs()))
            }
            _ => {
                self.troubled_since = None;
                None
            }
        }
    }
}

fn are_other_replicas_well(node: &Node, run: RunId, view: &View) -> bool {
    let is_well = |peer: NodeId| {
        let address = node.route_to(view.member(peer)?.address);
        let description = Connection::open(address, &node.keys, TIMEOUT).ok()?.describe().ok()?;
        let status = description.guest(run).filter(|_| description.member.id == peer)?;
        let has_trouble = matches!(status.disks, Health::MustLeave(_) | Health::Stalled(_));
        Some(status.roster.view == view.id && status.protected && !has_trouble)
    };
    let mut others = view.replicas.iter().filter(|replica| replica.node != node.me.id);
    others.all(|replica| is_well(replica.node) == Some(true))
}
