//! The primary's side of replication, for the length of one view.
//!
//! A change is a group of the guest's writes and flushes. They share their syncs, and complete only after those.
//! Every change goes to every replica in one order, and changes are reported in that order. So the changes that
//! a checkpoint still holds are always the newest ones, and a copy that has had any number of them ends up like
//! the others once they have all been made again.
//!
//! A change is done when every sealed copy has it, and an I/O error when none has. If they disagree it is
//! neither, because either copy could be the one that survives: the change waits and is tried again at each
//! tick, and the replica that failed is asked to leave. At most one is asked in a view, so a disk that fills up
//! under all of them cannot stop them all. A replica that the cluster cannot do without is never asked, and its
//! failure is the guest's error. A copy that fails while it is being filled holds nothing up.
//!
//! Damaged blocks in any copy are written again from another. A replica whose copy cannot be mended is asked to
//! leave in the same way.

use std::collections::VecDeque;
use std::io::ErrorKind;

use spanvm_board::{DiskError, DiskOp, DiskRequest};
use spanvm_units::NodeId;

use crate::fetch::{Fetch, Unmended};
use crate::follower::{Follower, Sent};
use crate::keeper::Keeper;
use crate::message::{Body, Message, Order, Outcome};
use crate::{Damage, Edit, Extent, FlushNumber, Health, Outside, Span, Stamp, Storage, ViewRecord};

#[derive(Default)]
pub(crate) struct Primary {
    others: Vec<Follower>,
    /// Changes not yet reported, oldest first.
    changes: VecDeque<Change>,
    /// The last change that was ordered, and the last that was reported done.
    stamp: Stamp,
    /// Reads that this node's copy failed, by their ids. They wait until it is mended, or another node has the devices.
    failed_reads: Vec<(u64, Span)>,
    fetch: Option<Fetch>,
    /// The replica that has been asked to leave, and why.
    leaving: Option<(NodeId, String)>,
    /// Why the guest was given an error, unless a change has succeeded since.
    guest_error: Option<String>,
    /// The last flaw in a copy that nothing could be done about.
    flaw: Option<String>,
}

struct Change {
    /// The first of its requests.
    id: u64,
    requests: Vec<u64>,
    order: Order,
    unanswered: usize,
    /// Whether some sealed copy has it.
    kept: bool,
    /// A sealed copy that failed, and why.
    failure: Option<(NodeId, String)>,
}

impl Primary {
    pub fn new(view: &ViewRecord) -> Self {
        let others = view.replicas.iter().filter(|replica| replica.node != view.primary).map(Follower::new);
        let stamp = Stamp { synced: FlushNumber { view: view.id, count: 0 }, ..Stamp::default() };
        Self { others: others.collect(), stamp, ..Self::default() }
    }

    pub fn is_whole(&self) -> bool {
        self.others.iter().all(Follower::is_sealed)
    }

    pub fn health(&self, me: NodeId) -> Health {
        let abandoned = self.others.iter().find_map(|other| {
            Some(format!("node {} cannot take a copy of the disks: {}", other.node, other.abandoned()?))
        });
        let disputed =
            self.changes.front().and_then(|change| change.failure.as_ref().filter(|_| change.kept));
        match (&self.leaving, &self.guest_error, disputed) {
            (Some((node, why)), ..) if *node == me => Health::MustLeave(why.clone()),
            (_, Some(why), _) => Health::Degraded(format!("the guest is getting disk errors: {why}")),
            (.., Some((node, why))) => {
                Health::Degraded(format!("disk writes are waiting for node {node}: {why}"))
            }
            _ => abandoned.or_else(|| self.flaw.clone()).map_or(Health::Good, Health::Degraded),
        }
    }

    /// Makes one change of all but the reads.
    pub fn submit(
        &mut self,
        requests: Vec<DiskRequest>,
        own: &mut Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        let (mut ids, mut edits) = (Vec::new(), Vec::new());
        for DiskRequest { id, disk, op } in requests {
            match op {
                DiskOp::Read { offset, len } => {
                    self.read(id, Span { disk, offset, bytes: len.into() }, own, out);
                    continue;
                }
                DiskOp::Write { offset, data } => {
                    edits.push(Edit::Write { disk, extent: Extent { offset, data: data.into() } });
                }
                DiskOp::Zero { offset, len } => {
                    edits.push(Edit::Zero(Span { disk, offset, bytes: len.into() }))
                }
                DiskOp::Flush => {}
            }
            ids.push(id);
        }
        if !ids.is_empty() {
            self.distribute(ids, Order::Change { edits, stamp: Stamp::default() }, own, out);
        }
    }

    /// Takes what another replica says.
    pub fn handle_message(
        &mut self,
        from: NodeId,
        body: Body,
        own: &mut Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        match body {
            Body::Answer(outcome) => self.handle_answer(from, outcome, own, out),
            Body::Damaged(span) => self.mend_other(from, span, own, out),
            Body::Unreadable(why) if self.others.iter().any(|other| other.node == from) => {
                self.handle_bad_disk(from, why, own, out)
            }
            Body::Fetched(reply) => self.handle_fetched(from, reply.map(|data| data.into_vec()), own, out),
            Body::Unreadable(_) | Body::Order(_) | Body::Witness(_) | Body::Leave(_) | Body::Fetch(_) => {}
        }
    }

    /// A replica's disk has failed outside any request.
    pub fn handle_bad_disk(
        &mut self,
        node: NodeId,
        why: String,
        own: &Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        self.flaw = Some(format!("the disk of node {node} is failing: {why}"));
        if self.can_spare(node, &own.view) {
            self.ask_to_leave(node, why, own, out);
        }
    }

    /// Tries again whatever has failed, since room may have been made.
    pub fn handle_tick(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        for id in Vec::from_iter(self.others.iter_mut().flat_map(Follower::release_if_silent)) {
            self.change(id).unanswered -= 1;
        }
        // A change that has just been released is done, and must not be made again.
        self.report_changes(own, out);
        if self.changes.iter().all(|change| change.unanswered == 0) {
            for change in std::mem::take(&mut self.changes) {
                self.distribute(change.requests, change.order, own, out);
            }
        }
        self.retry_reads(own, out);
        // Last, because a fill's first order must reach the replica before any change does.
        self.others.iter_mut().for_each(Follower::restart_abandoned_fill);
    }

    /// Does all that the last event has made possible.
    pub fn advance(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        self.report_changes(own, out);
        for other in &mut self.others {
            other.continue_fill(own, self.stamp, out);
        }
        // Damage that is passed over here is found again, by the read that waits or by the scrub.
        if let Some(span) = own.take_damage().filter(|_| self.fetch.is_none()) {
            self.mend_own(span, own, out);
        }
    }

    fn handle_answer(
        &mut self,
        from: NodeId,
        outcome: Outcome,
        own: &Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        let Some(other) = self.others.iter_mut().find(|other| other.node == from) else { return };
        match (other.handle_answer(&outcome), other.is_sealed(), outcome) {
            (Some(Sent::Change(id)), is_sealed, outcome) => {
                let change = self.change(id);
                change.unanswered -= 1;
                if is_sealed {
                    change.count(from, outcome);
                }
            }
            (Some(Sent::Mend), _, Err(why)) => self.handle_bad_disk(from, why, own, out),
            _ => {}
        }
    }

    fn change(&mut self, id: u64) -> &mut Change {
        let position = self.changes.partition_point(|change| change.id < id);
        &mut self.changes[position]
    }

    fn read(&mut self, id: u64, span: Span, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        let error = match own.read(span) {
            Ok(data) => return out.done(own.view.id, id, Ok(data)),
            Err(error) => error,
        };
        let can_mend = Damage::span_of(&error).is_some() && self.others.iter().any(Follower::is_sealed);
        let another_can = error.kind() != ErrorKind::InvalidInput && self.can_spare(own.me, &own.view);
        if can_mend || (another_can && self.leaving.get_or_insert((own.me, error.to_string())).0 == own.me) {
            self.failed_reads.push((id, span));
        } else {
            self.guest_error = Some(error.to_string());
            out.done(own.view.id, id, Err(DiskError));
        }
    }

    fn retry_reads(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        for (id, span) in std::mem::take(&mut self.failed_reads) {
            self.read(id, span, own, out);
        }
    }

    /// The blocks join the replica's stream of orders as a fill's do, so later changes land on top of them.
    fn mend_other(
        &mut self,
        node: NodeId,
        span: Span,
        own: &mut Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        let Some(other) = self.others.iter_mut().find(|other| other.node == node && other.is_sealed()) else {
            return;
        };
        match own.read_for_peer(span) {
            Ok(data) => other.send(own.view.id, span.order_to_write(data), Sent::Mend, out),
            Err(why) => self.flaw = Some(format!("damage on node {node} cannot be mended: {why}")),
        }
    }

    fn mend_own(&mut self, span: Span, own: &Keeper<impl Storage>, out: &mut impl Outside) {
        let Some(source) = self.others.iter().find(|other| other.is_sealed()) else {
            return self.flaw = Some(format!("the only copy of the disks, on node {}, is damaged", own.me));
        };
        self.fetch = Some(Fetch::new(source.node, span));
        out.send(source.node, Message { view: own.view.id, body: Body::Fetch(span) });
    }

    fn handle_fetched(
        &mut self,
        from: NodeId,
        reply: Result<Vec<u8>, String>,
        own: &mut Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        let Some(fetch) = self.fetch.take_if(|fetch| fetch.from == from) else { return };
        let damaged = fetch.span;
        let why = match fetch.finish(reply, own) {
            Ok(()) => return self.retry_reads(own, out),
            Err(Unmended::Lost(why)) => self.flaw.insert(why).clone(),
            Err(Unmended::OwnDisk(why)) => {
                self.handle_bad_disk(own.me, why.clone(), own, out);
                if self.leaving.as_ref().is_some_and(|(node, _)| *node == own.me) {
                    return;
                }
                why
            }
        };
        for (id, _) in self.failed_reads.extract_if(.., |(_, span)| span.overlaps(damaged)) {
            self.guest_error = Some(why.clone());
            out.done(own.view.id, id, Err(DiskError));
        }
    }

    /// The others are told first, so that all the replicas work at once.
    fn distribute(
        &mut self,
        requests: Vec<u64>,
        mut order: Order,
        own: &mut Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        let id = requests[0];
        assert!(
            self.changes.back().is_none_or(|last| last.id < id),
            "changes come in the order of their ids"
        );
        if let Order::Change { stamp, .. } = &mut order {
            self.stamp.synced.count += 1;
            *stamp = self.stamp;
        }
        self.fetch.iter_mut().for_each(|fetch| fetch.handle_change(&order));
        let mut change = Change { id, requests, order, unanswered: 0, kept: false, failure: None };
        for other in self.others.iter_mut().filter(|other| other.abandoned().is_none()) {
            other.send(own.view.id, change.order.clone(), Sent::Change(id), out);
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
                    if let Order::Change { stamp, .. } = change.order {
                        self.stamp.confirmed = stamp.synced;
                    }
                    change.requests.iter().for_each(|&id| out.done(own.view.id, id, Ok(Vec::new())));
                }
                Some((node, why)) if !change.kept || !self.can_spare(node, &own.view) => {
                    self.guest_error = Some(why);
                    change.requests.iter().for_each(|&id| out.done(own.view.id, id, Err(DiskError)));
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
