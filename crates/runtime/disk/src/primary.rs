//! The primary's side of replication, for the length of one view.
//!
//! Every change goes to every replica in one order, and changes are reported in that order. So the changes that
//! a checkpoint still holds are always the newest ones, and a copy that has had any number of them ends up like
//! the others once they have all been made again.
//!
//! A change is done when every sealed copy has it, and an I/O error when none has. If they disagree it is
//! neither, because either copy could be the one that survives: the change waits and is tried again at each
//! tick, and the replica that failed is asked to leave. At most one is asked in a view, so a disk that fills up
//! under all of them cannot stop them all. A replica that the cluster cannot do without is never asked, and its
//! failure is the guest's error. A copy that fails while it is being filled holds nothing up.

use std::collections::VecDeque;
use std::io::ErrorKind;

use spanvm_board::{DiskError, DiskOp, DiskRequest};
use spanvm_units::NodeId;

use crate::fill::Fill;
use crate::keeper::Keeper;
use crate::message::{Body, Message, Order, Outcome};
use crate::{Extent, Health, Outside, Storage, ViewRecord};

/// How many of a fill's orders may be unanswered. It bounds what checkpoints can queue behind on the lane.
const FILL_WINDOW: usize = 8;

#[derive(Default)]
pub(crate) struct Primary {
    others: Vec<Follower>,
    /// Changes not yet reported, oldest first.
    changes: VecDeque<Change>,
    /// Reads that this node's copy failed, and that wait for another node to take the devices.
    failed_reads: Vec<DiskRequest>,
    /// The replica that has been asked to leave, and why.
    leaving: Option<(NodeId, String)>,
    /// Why the guest was given an error, unless a change has succeeded since.
    guest_error: Option<String>,
}

/// Another replica.
struct Follower {
    node: NodeId,
    copy: CopyState,
    unanswered: VecDeque<Sent>,
}

enum CopyState {
    Sealed,
    Filling(Fill),
    Abandoned(String),
}

#[derive(PartialEq)]
enum Sent {
    Change(u64),
    Fill,
    Seal,
}

struct Change {
    id: u64,
    order: Order,
    unanswered: usize,
    /// Whether some sealed copy has it.
    kept: bool,
    /// A sealed copy that failed, and why.
    failure: Option<(NodeId, String)>,
}

impl Primary {
    pub fn new(view: &ViewRecord) -> Self {
        let others = view.replicas.iter().filter(|replica| replica.node != view.primary).map(|replica| {
            let copy = if replica.seeded { CopyState::Sealed } else { CopyState::Filling(Fill::default()) };
            Follower { node: replica.node, copy, unanswered: VecDeque::new() }
        });
        Self { others: others.collect(), ..Self::default() }
    }

    pub fn is_whole(&self) -> bool {
        self.others.iter().all(|other| matches!(other.copy, CopyState::Sealed))
    }

    pub fn health(&self, me: NodeId) -> Health {
        let abandoned = self.others.iter().find_map(|other| match &other.copy {
            CopyState::Abandoned(why) => {
                Some(format!("node {} cannot take a copy of the disks: {why}", other.node))
            }
            _ => None,
        });
        let disputed =
            self.changes.front().and_then(|change| change.failure.as_ref().filter(|_| change.kept));
        match (&self.leaving, &self.guest_error, disputed) {
            (Some((node, why)), ..) if *node == me => Health::MustLeave(why.clone()),
            (_, Some(why), _) => Health::Degraded(format!("the guest is getting disk errors: {why}")),
            (.., Some((node, why))) => {
                Health::Degraded(format!("disk writes are waiting for node {node}: {why}"))
            }
            _ => abandoned.map_or(Health::Good, Health::Degraded),
        }
    }

    pub fn submit(&mut self, request: DiskRequest, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        let disk = request.disk;
        let order = match request.op {
            DiskOp::Read { offset, len } => return self.read(request, offset, len as usize, own, out),
            DiskOp::Write { offset, data } => {
                Order::Write { disk, extents: vec![Extent { offset, data: data.into() }] }
            }
            DiskOp::Zero { offset, len } => Order::Zero { disk, offset, bytes: len.into() },
            DiskOp::Flush => Order::Sync,
        };
        self.distribute(request.id, order, own, out);
    }

    pub fn handle_answer(&mut self, from: NodeId, outcome: Outcome) {
        let Some(other) = self.others.iter_mut().find(|other| other.node == from) else { return };
        let Some(sent) = other.unanswered.pop_front() else { return };
        if let Sent::Change(id) = sent {
            let position = self.changes.partition_point(|change| change.id < id);
            let change = &mut self.changes[position];
            change.unanswered -= 1;
            if let CopyState::Sealed = other.copy {
                return change.count(from, outcome);
            }
        }
        match (&other.copy, outcome) {
            (CopyState::Filling(_), Err(why)) => other.copy = CopyState::Abandoned(why),
            (CopyState::Filling(_), Ok(())) if sent == Sent::Seal => other.copy = CopyState::Sealed,
            _ => {}
        }
    }

    /// Tries again whatever has failed, since room may have been made.
    pub fn handle_tick(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        if self.changes.iter().all(|change| change.unanswered == 0) {
            for change in std::mem::take(&mut self.changes) {
                self.distribute(change.id, change.order, own, out);
            }
        }
        for request in std::mem::take(&mut self.failed_reads) {
            self.submit(request, own, out);
        }
        // Last, because a fill's first order must reach the replica before any change does.
        for other in &mut self.others {
            if matches!(other.copy, CopyState::Abandoned(_)) && other.unanswered.is_empty() {
                other.copy = CopyState::Filling(Fill::default());
            }
        }
    }

    /// Does all that the last event has made possible.
    pub fn advance(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        self.report_changes(own, out);
        for other in &mut self.others {
            other.continue_fill(own, out);
        }
    }

    fn read(
        &mut self,
        request: DiskRequest,
        offset: u64,
        bytes: usize,
        own: &mut Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        let error = match own.read(request.disk, offset, bytes) {
            Ok(data) => return out.done(own.view.id, request.id, Ok(data)),
            Err(error) => error,
        };
        let another_can = error.kind() != ErrorKind::InvalidInput && self.can_spare(own.me, &own.view);
        if another_can && self.leaving.get_or_insert((own.me, error.to_string())).0 == own.me {
            self.failed_reads.push(request);
        } else {
            self.guest_error = Some(error.to_string());
            out.done(own.view.id, request.id, Err(DiskError));
        }
    }

    /// The others are told first, so that all the replicas work at once.
    fn distribute(&mut self, id: u64, order: Order, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        assert!(
            self.changes.back().is_none_or(|last| last.id < id),
            "changes come in the order of their ids"
        );
        let mut change = Change { id, order, unanswered: 0, kept: false, failure: None };
        for other in self.others.iter_mut().filter(|other| !matches!(other.copy, CopyState::Abandoned(_))) {
            out.send(other.node, Message { view: own.view.id, body: Body::Order(change.order.clone()) });
            other.unanswered.push_back(Sent::Change(id));
            change.unanswered += 1;
        }
        let outcome = own.carry_out(&change.order);
        change.count(own.me, outcome);
        self.changes.push_back(change);
    }

    fn report_changes(&mut self, own: &Keeper<impl Storage>, out: &mut impl Outside) {
        while let Some(change) = self.changes.front().filter(|change| change.unanswered == 0) {
            match change.failure.clone() {
                None => {
                    self.guest_error = None;
                    out.done(own.view.id, change.id, Ok(Vec::new()));
                }
                Some((node, why)) if !change.kept || !self.can_spare(node, &own.view) => {
                    self.guest_error = Some(why);
                    out.done(own.view.id, change.id, Err(DiskError));
                }
                Some((node, why)) => return self.ask_to_leave(node, why, own, out),
            }
            self.changes.pop_front();
        }
    }

    /// Whether a view without a replica would have a seeded one. A copy that was sealed in this view counts only
    /// once all are, because that is all that membership is told.
    fn can_spare(&self, node: NodeId, view: &ViewRecord) -> bool {
        view.replicas.iter().any(|replica| replica.node != node && (replica.seeded || self.is_whole()))
    }

    fn ask_to_leave(
        &mut self,
        node: NodeId,
        why: String,
        own: &Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        if self.leaving.is_none() {
            self.leaving = Some((node, why.clone()));
            if node != own.me {
                out.send(node, Message { view: own.view.id, body: Body::Leave(why) });
            }
        }
    }
}

impl Change {
    fn count(&mut self, sealed_copy: NodeId, outcome: Outcome) {
        match outcome {
            Ok(()) => self.kept = true,
            Err(why) => self.failure = Some((sealed_copy, why)),
        }
    }
}

impl Follower {
    fn continue_fill(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        let CopyState::Filling(fill) = &mut self.copy else { return };
        // A seal that is on its way must be heard out, whatever happens to the source meanwhile.
        if self.unanswered.contains(&Sent::Seal) {
            return;
        }
        for _ in self.unanswered.iter().filter(|&sent| *sent == Sent::Fill).count()..FILL_WINDOW {
            let order = match fill.next_order(own) {
                Ok(order) => order,
                Err(error) => return self.copy = CopyState::Abandoned(format!("the source failed: {error}")),
            };
            let last = matches!(order, Order::Seal);
            self.unanswered.push_back(if last { Sent::Seal } else { Sent::Fill });
            out.send(self.node, Message { view: own.view.id, body: Body::Order(order) });
            if last {
                return;
            }
        }
    }
}
