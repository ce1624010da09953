//! The primary's side of replication, for the length of one view.
//!
//! A change is a group of the guest's writes and flushes. They share their syncs, and complete only after those.
//! Every change goes to every replica in one order, and changes are reported in that order. So the changes that
//! a checkpoint still holds are always the newest ones, and a copy that has had any number of them ends up like
//! the others once they have all been made again.
//!
//! A change is done when every copy has it that is sealed or has been sent its seal, and the log knows at least two to be
//! sealed. A copy that is being filled may lag, within a bound. A change is an I/O error when
//! no sealed copy has it, but never while one of them only lacks room or is being mended. Otherwise it waits, since any copy could be the one that
//! survives, and what has failed is tried again at each tick.
//!
//! The primary never goes on without a replica by itself: it tells the log, which gives the replica up.
//! The rest then record that, and make every waiting change again.
//!
//! The log may give up the primary's own copy too, while the devices cannot move. It then only orders the changes, and another
//! replica reads for it. Such a read travels in the stream of orders, so it finds every earlier change.
//!
//! Damaged blocks in any copy are written again from another. A copy that cannot be mended has failed.

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;

use spanvm_board::{DiskError, DiskOp, DiskRequest};
use spanvm_protection::redo::Point;
use spanvm_units::{DiskNews, MIN_COPIES, NodeId, Ruling, ViewId};

use crate::fetch::{Fetch, Unmended};
use crate::follower::{Follower, Sent};
use crate::keeper::Keeper;
use crate::message::{Body, Failure, Message, Order, Outcome};
use crate::{Damage, Edit, FlushNumber, Health, Outside, Span, Stamp, Storage, ViewRecord};

/// A change takes no more writes once it has so much data. The devices' window bounds all waiting changes together.
const FULL_CHANGE_BYTES: usize = 8 << 20;
/// For how many ticks a replica may hold a change up before the log is told. A disk that is full for a moment keeps its copy.
const PATIENCE_TICKS: u32 = 3;
/// For how many ticks a change waits when every disk that could take its second copy is failing.
const HOPELESS_TICKS: u32 = 60;
/// How often a change that no copy has is made again, while the damage in its way stays the same.
const MENDING_TRIES: u32 = 6;

#[derive(Default)]
pub(crate) struct Primary {
    others: Vec<Follower>,
    /// Changes not yet reported, oldest first.
    changes: VecDeque<Change>,
    /// The last change that was ordered, and the last that was reported done.
    stamp: Stamp,
    /// Reads that a copy failed, by their ids. They wait until it is mended, or another can be read.
    failed_reads: Vec<(u64, Span)>,
    fetch: Option<Fetch>,
    /// The members whose disks the log knows to be bad, and the replicas that it has yet to be told of.
    bad_disks: Vec<NodeId>,
    failed: BTreeSet<NodeId>,
    /// Whether this view follows a loss, which has taken up most of the time that the guest may wait.
    follows_loss: bool,
    /// For how many ticks, since a change last succeeded, one has been failing, and one has had no hope of two copies.
    failing_ticks: u32,
    hopeless_ticks: u32,
    /// The damage that has been in the oldest change's way, and how often it has been made again since any of that was new.
    damage_met: Vec<(NodeId, Span)>,
    mending_tries: u32,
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
    /// How many sealed copies have it.
    kept: usize,
    /// The sealed copies that failed, and why.
    failures: Vec<(NodeId, Failure)>,
}

impl Primary {
    pub fn new(view: &ViewRecord, follows_loss: bool) -> Self {
        let others = view.replicas.iter().filter(|replica| replica.node != view.primary).map(Follower::new);
        let stamp = Stamp { synced: FlushNumber { view: view.id, count: 0 }, ..Stamp::default() };
        Self { others: others.collect(), stamp, follows_loss, ..Self::default() }
    }

    /// What the log has yet to be told.
    pub fn news(&self, view: &ViewRecord) -> Vec<(NodeId, DiskNews)> {
        let is_news =
            |other: &&Follower| other.is_sealed() && view.replica(other.node).is_some_and(|it| !it.seeded);
        let sealed = self.others.iter().filter(is_news).map(|other| (other.node, DiskNews::Sealed));
        self.failed.iter().map(|&node| (node, DiskNews::Failed)).chain(sealed).collect()
    }

    pub fn confirmed(&self) -> FlushNumber {
        self.stamp.confirmed
    }

    pub fn health(&self) -> Health {
        let unfilled = || {
            self.others.iter().find_map(|it| Some(format!("node {}: {}", it.node, it.source_failure()?.0)))
        };
        match (&self.guest_error, self.changes.front().and_then(Change::why_waiting)) {
            (Some(why), _) => Health::Degraded(format!("the guest is getting disk errors: {why}")),
            (_, Some(why)) => Health::Degraded(why),
            _ => unfilled().or_else(|| self.flaw.clone()).map_or(Health::Good, Health::Degraded),
        }
    }

    /// Takes the log's word.
    pub fn handle_ruling(&mut self, ruling: &Ruling, view: &ViewRecord) {
        self.bad_disks.clone_from(&ruling.bad_disks);
        self.failed.retain(|node| view.replica(*node).is_some() && !ruling.bad_disks.contains(node));
    }

    /// The log has given replicas up, and the rest have been sent the new record.
    pub fn go_on_with_fewer(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        let gone = self.others.extract_if(.., |other| own.view.replica(other.node).is_none());
        self.failed_reads.extend(gone.flat_map(|other| other.reads));
        self.fetch.take_if(|fetch| own.view.replica(fetch.from).is_none());
        self.repeat_changes(own, out);
    }

    /// Makes changes of all but the reads, as few as their size allows.
    pub fn submit(
        &mut self,
        requests: Vec<DiskRequest>,
        mark: Point,
        own: &mut Keeper<impl Storage>,
        out: &mut impl Outside,
    ) {
        let (mut ids, mut edits, mut bytes) = (Vec::new(), Vec::new(), 0);
        for DiskRequest { id, disk, op } in requests {
            match op {
                DiskOp::Read { offset, len } => {
                    self.read(id, Span { disk, offset, bytes: len.into() }, own, out);
                    continue;
                }
                DiskOp::Write { offset, data } => {
                    bytes += data.len();
                    Edit::add_write(&mut edits, disk, offset, &data);
                }
                DiskOp::Zero { offset, len } => {
                    edits.push(Edit::Zero(Span { disk, offset, bytes: len.into() }))
                }
                DiskOp::Flush => {}
            }
            ids.push(id);
            if bytes >= FULL_CHANGE_BYTES {
                let order =
                    Order::Change { edits: std::mem::take(&mut edits), stamp: Stamp::default(), mark };
                self.distribute(std::mem::take(&mut ids), order, own, out);
                bytes = 0;
            }
        }
        if !ids.is_empty() {
            self.distribute(ids, Order::Change { edits, stamp: Stamp::default(), mark }, own, out);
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
            Body::Answer(outcome) => self.handle_answer(from, outcome),
            Body::Damaged(span) => self.mend_other(from, span, own, out),
            Body::Unreadable(why) if self.others.iter().any(|other| other.node == from) => {
                self.handle_bad_disk(from, &why)
            }
            Body::Fetched(reply) if self.fetch.is_none() => {
                self.handle_read(from, reply.map(|data| data.into_vec()), own.view.id, out)
            }
            Body::Fetched(reply) => self.handle_fetched(from, reply.map(|data| data.into_vec()), own, out),
            Body::Unreadable(_) | Body::Order(_) | Body::Witness { .. } | Body::Fetch(_) => {}
        }
    }

    /// A replica's disk has failed.
    pub fn handle_bad_disk(&mut self, node: NodeId, why: &str) {
        self.flaw = Some(format!("the disk of node {node} is failing: {why}"));
        self.failed.extend(Some(node).filter(|node| !self.bad_disks.contains(node)));
    }

    /// Tries again whatever has failed, since room may have been made, and tells of what has failed for too long.
    pub fn handle_tick(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        let failures = self.changes.front().map(|change| change.failures.clone()).unwrap_or_default();
        let awaits_mend = self.changes.front().is_some_and(Change::awaits_mend);
        self.failing_ticks += u32::from(!failures.is_empty() && !awaits_mend);
        self.hopeless_ticks += u32::from(self.why_hopeless(&own.view).is_some());
        if self.failing_ticks >= PATIENCE_TICKS && !awaits_mend {
            failures.iter().for_each(|(node, failure)| self.handle_bad_disk(*node, &failure.why));
        }
        if let Err(error) = own.check_intact() {
            self.handle_bad_disk(own.me, &error.to_string());
        }
        self.watch_others(&own.view);
        self.report_changes(own, out);
        if !failures.is_empty() && self.changes.iter().all(|change| change.unanswered == 0) {
            self.count_mending_try();
            self.repeat_changes(own, out);
        }
        self.retry_reads(own, out);
    }

    /// A copy fails a change at the first damage, so damage that is new shows that mending gets somewhere.
    fn count_mending_try(&mut self) {
        let Some(change) = self.changes.front().filter(|change| change.awaits_mend()) else { return };
        for damage in change.failures.iter().filter_map(|(node, failure)| Some((*node, failure.damage?))) {
            if !self.damage_met.contains(&damage) {
                self.damage_met.push(damage);
                self.mending_tries = 0;
            }
        }
        self.mending_tries += 1;
    }

    /// Finds the fills that get nowhere, and the replicas that may have hung unnoticed before this view: new ones, and after
    /// a loss any. Otherwise a node speaks for its own disk, since only it can tell a hung one from a slow one.
    fn watch_others(&mut self, view: &ViewRecord) {
        // Beside a bad disk, a slow one may be the guest's only hope of a second copy.
        let failures = self.changes.front().map_or(&[][..], |change| &change.failures);
        let is_good = |node| !self.bad_disks.contains(node) && failures.iter().all(|(it, _)| it != node);
        let has_second = self.others.iter().any(|other| other.has_answered() && is_good(&other.node));
        for at in 0..self.others.len() {
            let other = &mut self.others[at];
            other.handle_tick();
            let is_impatient = has_second && (self.follows_loss || !other.is_sealed());
            let why = match other.source_failure() {
                Some((why, HOPELESS_TICKS..)) if view.has_enough_copies() => why,
                _ if is_impatient && other.unheard_ticks() >= PATIENCE_TICKS => "it does not answer",
                _ => continue,
            };
            let (node, why) = (other.node, why.to_owned());
            self.handle_bad_disk(node, &why);
        }
    }

    /// Why the oldest change has one copy, if only a repair by the operator could give it a second.
    fn why_hopeless(&self, view: &ViewRecord) -> Option<String> {
        let change =
            self.changes.front().filter(|change| change.kept < MIN_COPIES && !change.lacks_room())?;
        let mut filling = self.others.iter().filter(|other| !other.is_sealed()).peekable();
        if filling.peek().is_some() {
            return filling.find_map(|other| Some(other.source_failure()?.0.to_owned()));
        }
        let is_tried = |node: &NodeId| view.replica(*node).is_some() || self.bad_disks.contains(node);
        change.failures.first().filter(|_| view.members.iter().all(is_tried)).map(|(_, it)| it.why.clone())
    }

    fn repeat_changes(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        self.others.iter_mut().for_each(Follower::release_changes);
        for change in std::mem::take(&mut self.changes) {
            self.distribute(change.requests, change.order, own, out);
        }
    }

    /// Does all that the last event has made possible.
    pub fn advance(&mut self, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        self.report_changes(own, out);
        for other in &mut self.others {
            other.continue_fill(own, self.stamp, out);
        }
        // Damage that is passed over here is found again, by the read that waits or by the scrub.
        if let Some(span) = own.take_damage().filter(|_| self.fetch.is_none()) {
            self.mend_own(span, None, own, out);
        }
    }

    fn handle_answer(&mut self, from: NodeId, outcome: Outcome) {
        let Some(other) = self.others.iter_mut().find(|other| other.node == from) else { return };
        let was_abandoned = other.is_abandoned();
        let (sent, is_sealed) = (other.handle_answer(&outcome), other.is_sealed());
        if let Err(Failure { why, .. }) = &outcome
            && (sent == Some(Sent::Mend) || !(is_sealed || was_abandoned))
        {
            self.handle_bad_disk(from, why);
        }
        if let Some(Sent::Change(id)) = sent {
            let change = self.change(id);
            change.unanswered -= 1;
            if is_sealed {
                change.count(from, outcome);
            }
        }
    }

    fn change(&mut self, id: u64) -> &mut Change {
        let position = self.changes.partition_point(|change| change.id < id);
        &mut self.changes[position]
    }

    fn read(&mut self, id: u64, span: Span, own: &mut Keeper<impl Storage>, out: &mut impl Outside) {
        if !own.is_replica() {
            // Replies have no numbers, so one that was to mend this node's copy must have come.
            return match self.others.iter_mut().find(|other| other.is_sealed() && self.fetch.is_none()) {
                Some(other) => other.send_read(own.view.id, id, span, out),
                None => self.failed_reads.push((id, span)),
            };
        }
        let error = match own.read(span) {
            Ok(data) => return out.done(own.view.id, id, Ok(data)),
            Err(error) => error,
        };
        let can_mend = Damage::span_of(&error).is_some() && self.others.iter().any(Follower::is_sealed);
        let is_disks_fault = !can_mend && error.kind() != ErrorKind::InvalidInput;
        if can_mend || (is_disks_fault && self.hand_over(&error.to_string(), own)) {
            self.failed_reads.push((id, span));
        } else {
            self.guest_error = Some(error.to_string());
            out.done(own.view.id, id, Err(DiskError));
        }
    }

    /// A replica that fails a read is asked last from then on.
    fn handle_read(
        &mut self,
        from: NodeId,
        reply: Result<Vec<u8>, String>,
        view: ViewId,
        out: &mut impl Outside,
    ) {
        let Some(at) = self.others.iter().position(|other| other.node == from) else { return };
        let Some((id, span)) = self.others[at].reads.pop_front() else { return };
        match reply.ok().filter(|data| data.len() as u64 == span.bytes) {
            Some(data) => out.done(view, id, Ok(data)),
            None => {
                self.others[at..].rotate_left(1);
                self.failed_reads.push((id, span));
            }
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

    /// Asks the first sealed replica, or the one after the one that was `tried`. Says whether there is one.
    fn mend_own(
        &mut self,
        span: Span,
        tried: Option<NodeId>,
        own: &Keeper<impl Storage>,
        out: &mut impl Outside,
    ) -> bool {
        let first = self.others.iter().position(|other| Some(other.node) == tried).map_or(0, |at| at + 1);
        let Some(source) = self.others[first..].iter().find(|other| other.is_sealed()) else {
            self.flaw = Some(format!("the only copy of the disks, on node {}, is damaged", own.me));
            return false;
        };
        self.fetch = Some(Fetch::new(source.node, span));
        out.send(source.node, Message { view: own.view.id, body: Body::Fetch(span) });
        true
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
            Err(Unmended::Lost(_)) if self.mend_own(damaged, Some(from), own, out) => return,
            Err(Unmended::Lost(why)) => self.flaw.insert(why).clone(),
            Err(Unmended::OwnDisk(why)) if self.hand_over(&why, own) => return,
            Err(Unmended::OwnDisk(why)) => why,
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
        let mut change = Change { id, requests, order, unanswered: 0, kept: 0, failures: Vec::new() };
        for other in self.others.iter_mut().filter(|other| other.takes_changes()) {
            change.unanswered += usize::from(other.send_change(own.view.id, id, change.order.clone(), out));
        }
        if own.is_replica() {
            let outcome = own.carry_out(&change.order);
            change.count(own.me, outcome);
        }
        self.changes.push_back(change);
    }

    fn report_changes(&mut self, own: &Keeper<impl Storage>, out: &mut impl Outside) {
        // A copy that was sealed after a change was made has that change too. One that was abandoned may have a seal.
        let has_copies = own.view.has_enough_copies() && !self.others.iter().any(Follower::is_abandoned);
        while let Some(change) = self.changes.front().filter(|change| change.unanswered == 0) {
            let result = match change.failures.first() {
                None if has_copies => Ok(Vec::new()),
                _ if change.lacks_room() => return,
                _ if change.awaits_mend() && self.mending_tries < MENDING_TRIES => return,
                Some((_, failure)) if change.kept == 0 => Err(failure.why.clone()),
                _ => match self.why_hopeless(&own.view).filter(|_| self.hopeless_ticks >= HOPELESS_TICKS) {
                    Some(why) => Err(why),
                    None => return,
                },
            };
            if result.is_ok() {
                (self.failing_ticks, self.hopeless_ticks) = (0, 0);
                if let Order::Change { stamp, .. } = change.order {
                    self.stamp.confirmed = stamp.synced;
                }
            }
            self.guest_error = result.clone().err();
            change
                .requests
                .iter()
                .for_each(|&id| out.done(own.view.id, id, result.clone().map_err(|_| DiskError)));
            self.changes.pop_front();
            (self.damage_met, self.mending_tries) = Default::default();
        }
    }

    /// This node's copy cannot be read. Says whether another replica will be given the devices, and so the reads.
    fn hand_over(&mut self, why: &str, own: &Keeper<impl Storage>) -> bool {
        self.handle_bad_disk(own.me, why);
        own.view
            .replicas
            .iter()
            .any(|it| it.seeded && it.node != own.me && !self.bad_disks.contains(&it.node))
    }
}

impl Change {
    /// Whether no copy has it, but one may take it once it is mended.
    fn awaits_mend(&self) -> bool {
        self.kept == 0 && !self.lacks_room() && self.failures.iter().any(|(_, it)| it.damage.is_some())
    }

    fn lacks_room(&self) -> bool {
        self.failures.iter().any(|(_, failure)| failure.lacks_room)
    }

    /// Names the full copies in the order of their nodes, so that each try reads the same.
    fn why_waiting(&self) -> Option<String> {
        let describe = |(node, failure): &(NodeId, Failure)| format!("node {node}: {}", failure.why);
        let mut full = Vec::from_iter(self.failures.iter().filter(|(_, it)| it.lacks_room).map(describe));
        if full.is_empty() {
            return Some(format!("disk writes are waiting for {}", describe(self.failures.first()?)));
        }
        full.sort();
        Some(format!("disk writes are waiting until room is made on {}", full.join("; ")))
    }

    fn count(&mut self, sealed_copy: NodeId, outcome: Outcome) {
        match outcome {
            Ok(()) => self.kept += 1,
            Err(failure) => self.failures.push((sealed_copy, failure)),
        }
    }
}
