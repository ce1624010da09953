//! What every owner may use: this node's view, epoch and clock, its links, its run queues, its CPU and its policy.
//!
//! The view, the epoch and the vCPUs' placement change only while the world is stopped.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use rustc_hash::FxHashMap;
use spanvm_membership::View;
use spanvm_policy::{Arrangement, Crowd, Policy};
use spanvm_profile::Count;
use spanvm_sync::Mutex;
use spanvm_units::{
    Epoch, GuestTime, Lane, LineNumber, NodeId, PAGE_BYTES, PAGE_LINES, PEEKED_PER_OWNED_LINE, PageNumber,
    VcpuId, line_cache_lines,
};
use spanvm_vcpu::Part;

use crate::backend::Cpus;
use crate::clock::Clock;
use crate::context::Context;
use crate::scheduler::{Rank, Scheduler, Task};
use crate::wire::{Envelope, Message, Refused, Stamp};

/// This node, in one view.
pub(crate) struct LocalNode {
    pub cx: Arc<Context>,
    pub id: NodeId,
    pub view: Arc<View>,
    /// The smallest of the members' rooms for one epoch's undo.
    pub least_undo_pages: usize,
    /// The epoch that the guest runs in.
    pub epoch: Epoch,
    pub clock: Clock,
    pub scheduler: Scheduler,
    pub cpus: Cpus,
    pub policy: Policy,
    arrangement: Arrangement,
    /// What takes its place at the next cut, on every node.
    due_move: Mutex<Option<Arrangement>>,
    pub crowd: Crowd,
    /// The first epoch in which the vCPUs have been where they are.
    moved_in: Epoch,
    /// Only in a cluster that is too large for every node to mark every other: the peers that are owed a marker.
    unmarked: Option<FxHashMap<NodeId, [AtomicBool; Lane::ALL.len()]>>,
}

/// Where a message stands to this node's last cut.
///
/// One rule covers all work that is in flight at a cut. **It belongs to the epoch in which it was sent.** So whatever it
/// does to a vCPU or the devices is done to their checkpoint of that epoch as well. If the vCPUs moved at the cut, it is
/// done only to the checkpoint, which is what their new node starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Crossing {
    /// It was sent in the running epoch.
    None,
    /// It was sent before the cut.
    Cut,
    /// It was sent before the cut, at which the vCPUs moved.
    Move,
}

/// How soon a message should leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    Unhurried,
    Ordinary,
    AtOnce,
}

impl LocalNode {
    pub fn new(cx: Arc<Context>, view: Arc<View>, epoch: Epoch, time: GuestTime, policy: Policy) -> Self {
        let (id, vcpus) = (cx.me, view.vcpus_on(cx.me).count());
        let is_large = view.members.len() > cx.host.most_meshed();
        Self {
            id,
            least_undo_pages: view.rooms().map(|(_, room)| room.undo_pages as usize).min().unwrap_or(0),
            epoch,
            clock: cx.clock_at(time),
            scheduler: Scheduler::new(&cx, &view, epoch, vcpus),
            cpus: Cpus::new(&cx, &view, vcpus, false),
            policy,
            arrangement: Arrangement::default(),
            due_move: Mutex::default(),
            crowd: Crowd::default(),
            moved_in: Epoch(0),
            unmarked: is_large.then(|| view.peers_of(id).map(|peer| (peer, Default::default())).collect()),
            view,
            cx,
        }
    }

    pub fn now(&self) -> GuestTime {
        self.clock.now(self.cx.host.now())
    }

    /// Lets the clock run on, unless the guest is stopped at the gate. If this fails, it must be restarted.
    #[must_use]
    pub fn renew_clock(&self, now: Duration) -> bool {
        self.is_stopped_at_gate() || self.clock.renew(now)
    }

    pub fn restart_clock(&mut self) {
        self.clock = self.cx.clock_at(self.now());
    }

    pub fn host_time(&self) -> Duration {
        self.cx.host.now()
    }

    pub fn is_frozen(&self) -> bool {
        self.cx.frozen.load(Relaxed)
    }

    pub fn is_stopped_at_gate(&self) -> bool {
        self.cx.stopped_at_gate.load(Relaxed)
    }

    /// Whether this node has [refused](crate::refusal) something in this view, and so takes no further part in it.
    pub fn has_refused(&self) -> bool {
        self.cx.refusals.has_ended(self.view.id)
    }

    pub fn refuse(&self, from: NodeId, refused: &Refused) {
        self.cx.refuse(self.view.id, from, refused);
    }

    pub fn is_protected(&self) -> bool {
        self.view.shape.protect
    }

    pub fn is_ram(&self, page: PageNumber) -> bool {
        page.0 < self.view.shape.ram_pages
    }

    /// The home of a line that a peer has named, unless that is not in RAM.
    pub fn home_of_line(&self, line: LineNumber) -> Option<NodeId> {
        (line.0 / (PAGE_LINES as u64) < self.view.shape.ram_pages.into())
            .then(|| self.view.home_of(line.page()))
    }

    pub fn is_home_of(&self, page: PageNumber) -> bool {
        self.view.home_of(page) == self.id
    }

    /// Whether a page that is about to be written is this node's own, and should be served by the line all the same.
    pub fn rents_to_write(&self, page: PageNumber) -> bool {
        self.is_protected() && self.is_home_of(page) && self.policy.grains.on_first_write(page)
    }

    pub fn count(&self, count: Count, amount: u64) {
        self.cx.meter.add(count, amount);
    }

    /// Queues a task, and sees to it that a worker looks.
    pub fn enqueue(&self, task: Task, rank: Rank) {
        self.scheduler.push(task, rank);
        self.cx.host.wake_worker();
    }

    /// Replaces a task's alarm, of which `current` is the caller's record.
    pub fn set_alarm(&self, task: Task, current: &mut Option<GuestTime>, new: Option<GuestTime>) {
        if let (true, Some(time)) = (self.scheduler.set_alarm(task, current, new), new) {
            self.cx.alarm.ring_by(self.clock.host_time_of(time));
        }
    }
}

/// Where the vCPUs run. That is a property of the epoch, which membership knows nothing of: checkpoints are kept where the
/// view says, and a new view starts with every vCPU where it says.
impl LocalNode {
    pub fn is_gathered(&self) -> bool {
        self.arrangement.gathered_on.is_some()
    }

    pub fn is_gathered_here(&self) -> bool {
        self.arrangement.gathered_on == Some(self.id)
    }

    /// The node that has every vCPU, if one has.
    pub fn kernel_node(&self) -> Option<NodeId> {
        self.arrangement.lender.or(self.arrangement.gathered_on)
    }

    /// Whether no other node runs a hart just now.
    pub fn runs_alone(&self) -> bool {
        self.kernel_node() == Some(self.id) && !self.crowd.has_lent()
    }

    pub fn is_lender(&self) -> bool {
        self.arrangement.lender == Some(self.id)
    }

    pub fn is_borrower(&self) -> bool {
        self.arrangement.lender.is_some_and(|lender| lender != self.id)
    }

    /// Where a hart goes from here, while harts are lent. That is this node itself for one that never leaves.
    pub fn loan_peer(&self, vcpu: VcpuId) -> Option<NodeId> {
        self.arrangement.lender.map(|lender| if lender == self.id { self.view.host_of(vcpu) } else { lender })
    }

    pub fn host_of(&self, vcpu: VcpuId) -> NodeId {
        self.arrangement.lender.unwrap_or_else(|| self.site_of(vcpu))
    }

    /// Where steering has a vCPU's programs.
    pub fn site_of(&self, vcpu: VcpuId) -> NodeId {
        self.arrangement.gathered_on.unwrap_or_else(|| self.view.host_of(vcpu))
    }

    pub fn node_of(&self, part: Part) -> NodeId {
        match part {
            Part::Vcpu(vcpu) => self.host_of(vcpu),
            Part::Devices => self.view.devices,
        }
    }

    /// The vCPUs that this node runs or may borrow, in order.
    pub fn vcpus(&self) -> impl Iterator<Item = VcpuId> {
        let host = |vcpu| if self.is_borrower() { self.view.host_of(vcpu) } else { self.host_of(vcpu) };
        (0..self.view.shape.vcpus).map(VcpuId).filter(move |&vcpu| host(vcpu) == self.id)
    }

    /// Decides where the vCPUs run after the next cut, if this node has the devices, and tells the others of any change.
    ///
    /// Its word goes ahead of its marker on the bulk lane. So every node has it before the epoch that is being staged can
    /// commit, and no node cuts again before that.
    pub fn decide_arrangement(&self) {
        if self.view.devices != self.id {
            return;
        }
        let advice = self.policy.placer.advice();
        if advice != self.arrangement && advice.suits(&self.view) {
            self.view.peers_of(self.id).for_each(|peer| self.send(peer, Message::Move(advice.clone())));
            *self.due_move.lock() = Some(advice);
        }
    }

    /// Takes the word of the node that decides.
    pub fn handle_move(&self, from: NodeId, to: Arrangement) -> Result<(), Refused> {
        let is_valid = from == self.view.devices && to.suits(&self.view) && !self.is_move_due();
        is_valid.then(|| *self.due_move.lock() = Some(to)).ok_or(Refused::Misplaced("a move of the vCPUs"))
    }

    /// Whether the next cut moves the vCPUs.
    pub fn is_move_due(&self) -> bool {
        self.due_move.lock().is_some()
    }

    /// Makes that move, at the start of an epoch. It ends every task and every TLB.
    pub fn move_vcpus(&mut self) {
        let was_gathered = self.is_gathered();
        self.arrangement = self.due_move.get_mut().take().expect("a move is due");
        self.moved_in = self.epoch;
        let cores = if self.cx.host.may_gather() { self.cx.host.cores() } else { 0 };
        self.crowd = Crowd::new(self.cx.switches.lending, cores);
        let Arrangement { gathered_on, lender } = self.arrangement;
        tracing::debug!(?gathered_on, ?lender, "the vCPUs move in epoch {}", self.epoch);
        self.count(Count::Gatherings, self.is_gathered_here().into());
        let vcpus = self.vcpus().count();
        self.cpus = Cpus::new(&self.cx, &self.view, vcpus, self.is_gathered());
        self.scheduler = Scheduler::new(&self.cx, &self.view, self.epoch, vcpus);
        self.policy.on_move(self.host_time(), was_gathered, &self.arrangement);
    }

    /// The smallest of the members' budgets. What any of them may come to hold is sized by this.
    pub fn least_budget_bytes(&self) -> usize {
        self.view.members.iter().map(|member| member.budget_pages as usize * PAGE_BYTES).min().unwrap_or(0)
    }

    pub fn line_cache_lines(&self) -> usize {
        line_cache_lines(self.cx.pool.budget_pages() * PAGE_BYTES, self.view.shape.vcpus.into())
    }

    /// How many lines a vCPU's chunks may have peeked at.
    pub fn peeked_lines(&self) -> usize {
        PEEKED_PER_OWNED_LINE * self.line_cache_lines()
    }

    pub fn crossing(&self, sent_in: Epoch) -> Crossing {
        match sent_in {
            _ if sent_in < self.moved_in => Crossing::Move,
            _ if sent_in < self.epoch => Crossing::Cut,
            _ => Crossing::None,
        }
    }
}

/// Sending.
impl LocalNode {
    pub fn send(&self, to: NodeId, message: Message) {
        self.send_in(self.epoch, to, message, Urgency::Ordinary);
    }

    /// Sends a message that belongs to `epoch`, which is the running one or the one before.
    pub fn send_in(&self, epoch: Epoch, to: NodeId, message: Message, urgency: Urgency) {
        match message {
            Message::Fence(..) | Message::Fenced(_) => self.count(Count::FenceMessages, 1),
            Message::Vcpu(_) => self.count(Count::VcpuMessages, 1),
            _ => {}
        }
        let (host, lane, needs_marker) = (&self.cx.host, message.lane(), message.needs_marker());
        let stamp = Stamp { view: self.view.id, epoch, time: self.now() };
        Envelope::Guest(stamp, message).encode(|bytes| match urgency {
            Urgency::Unhurried => host.send_unhurried(to, lane, bytes),
            Urgency::Ordinary => host.send(to, lane, bytes),
            Urgency::AtOnce => host.send_at_once(to, lane, bytes),
        });
        // The message is queued by now, so it either comes before a marker that is being sent, or is owed the next.
        // Its stamp does not matter, since some that are stamped with the new epoch carry the old one's writes.
        if let Some(lanes) = self.unmarked.as_ref().filter(|_| needs_marker).and_then(|peers| peers.get(&to))
        {
            lanes[lane as usize].store(true, Release);
        }
    }

    /// Whether only those peers get markers that have been sent something.
    pub fn has_sparse_markers(&self) -> bool {
        self.unmarked.is_some()
    }

    /// The peers that have been sent something on a lane since the last call, or else all of them.
    pub fn take_unmarked(&self, lane: Lane, with_everyone: bool) -> Vec<NodeId> {
        let peers = self.unmarked.iter().flatten();
        let owed = peers.filter(|(_, lanes)| lanes[lane as usize].swap(false, Acquire) || with_everyone);
        owed.map(|(&peer, _)| peer).collect()
    }
}
