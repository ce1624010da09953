//! When a node leaves its guest, or declines its replica, because of its own disk.
//!
//! Leaving is a loss like any other, so the guest must be able to survive one, and no two nodes may leave at once.
//! For a disk that fails, the primary has chosen the one. A disk that hangs cannot be told so, and may hang under
//! every replica together, so its node first asks the other replicas, and leaves only if all is well with them.
//!
//! A node whose replica has yet to be filled cannot leave, since the guest is not protected until then. It stays, and asks
//! that another node be filled in its place.

use std::time::{Duration, Instant};

use spanvm_control::Connection;
use spanvm_disk::{Health, RunId};
use spanvm_membership::View;
use spanvm_units::{NodeId, ViewId};

use crate::guest::Guest;
use crate::node::Node;

/// Long enough for a client to hear of the trouble, and for a disk's thread to show that it was only paused.
const NOTICE: Duration = Duration::from_secs(1);
/// A disk that has finished nothing for so long has hung. Any other replica that is to pass this mark at about the
/// same time has long called its own disk stalled.
const HUNG: Duration = Duration::from_secs(20);
const TIMEOUT: Duration = Duration::from_secs(2);
/// A fill is tried again every two seconds, in case room has been made.
const HOPELESS_FILLS: u32 = 5;
const MOST_DOUBLINGS: u32 = 10;

#[derive(Default)]
pub(crate) struct DiskWatch {
    troubled_since: Option<Instant>,
    /// The last view in which this node could not be filled, and when it is to say so.
    declines_at: Option<(ViewId, Instant)>,
    /// In how many views that has been so.
    unfilled_views: u32,
}

impl DiskWatch {
    /// Declines a replica that cannot be filled. Each time it waits twice as long, so that a replica which no disk
    /// can take does not go round and round, at the cost of a view each time. It touches no file.
    pub fn review_fill(&mut self, node: &Node, guest: &Guest) {
        let is_hopeless = has_hung(&guest.disks().health()) || guest.disks().failed_fills() >= HOPELESS_FILLS;
        let is_unfilled = |view: &View| view.replicas.iter().any(|it| it.node == node.me.id && !it.seeded);
        let Some(view) = is_hopeless.then(|| guest.view()).flatten() else { return };
        if !is_unfilled(&view) || guest.disks().is_whole(view.id) {
            return;
        }
        match self.declines_at.filter(|&(id, _)| id == view.id) {
            Some((_, at)) if Instant::now() >= at => guest.decline_replica(view.id),
            Some(_) => {}
            None => {
                let patience = NOTICE * (1 << self.unfilled_views.min(MOST_DOUBLINGS));
                self.declines_at = Some((view.id, Instant::now() + patience));
                self.unfilled_views += 1;
            }
        }
    }

    /// Why this node should leave now, if it should. It touches no file.
    pub fn reason_to_leave(&mut self, node: &Node, run: RunId, guest: &Guest) -> Option<String> {
        let health = guest.disks().health();
        if !has_hung(&health) && !matches!(health, Health::MustLeave(_)) {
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

fn has_hung(health: &Health) -> bool {
    matches!(*health, Health::Stalled(silence) if silence > HUNG)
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
