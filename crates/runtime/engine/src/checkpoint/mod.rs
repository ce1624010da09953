//! Ending an epoch on a node: the cut, the staging and the commit. [`Epochs`] gives the order.
//!
//! A guest that is not protected has epochs only so that its vCPUs can move. Nothing is kept from them, and no output waits
//! for them. It has no log, so the node with the devices counts the nodes that have staged, and says when all have.

mod markers;
mod pieces;
mod saved;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use spanvm_membership::Staged;
use spanvm_policy::Heuristic;
use spanvm_policy::{Arrangement, Report, WINDOW_TICKS};
use spanvm_profile::Count;
use spanvm_protection::{
    self as protection, Awaited, Epochs, Pace, ReadWindow, RepairProgress, StagedShard, Step,
};
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Epoch, GuestTime, Lane, NodeId, VcpuId};
use spanvm_vcpu::Part;

use self::markers::Markers;
pub(crate) use self::pieces::Piece;
use self::pieces::SentBuffers;
pub(crate) use self::saved::{InFlight, Saved, SavedState, ShareRecord};
use crate::node::{Crossing, LocalNode};
use crate::scheduler::{Rank, Task};
use crate::wire::{Message, PIECE_BYTES, Refused};

pub(crate) struct Checkpoints(Mutex<State>);

/// The checkpoints that a node keeps from view to view: its own parts', and those of the node that it is the backup of.
#[derive(Default)]
pub(crate) struct Kept {
    parts: protection::Checkpoints<Part>,
    /// The guest's time once every node had cut the committed epoch. Nothing in that epoch can have seen a later one.
    pub time: GuestTime,
}

/// Something that has happened to the epoch that is being staged.
pub(crate) enum Event<'a> {
    /// This node has nothing more on a lane for it. The urgent lane has this node's report.
    LaneDone(Lane, Option<Report>),
    Marker(Lane, Option<Report>),
    Marked(Lane, &'a [NodeId], Option<Report>),
    MarkersDue(Lane, u32, Option<Report>),
    ShardStaged(StagedShard),
    /// A node says where the vCPUs run after the next cut.
    Move(NodeId, Arrangement),
    /// A node has staged an epoch of an unprotected guest.
    PeerStaged,
    Committed(Epoch),
}

/// What staging needs of the other owners.
pub(crate) enum Effect {
    /// A vCPU that has moved at the cut stays on this node.
    Arrive(VcpuId, Saved),
    /// The vCPUs have moved, and every message that crossed the cut is in their checkpoints.
    CrossingDone,
    /// The epoch has committed. [`Checkpoints::handle_undo_freed`] must follow.
    Commit(Epoch),
}

/// What else may make a cut due.
#[derive(Clone, Copy)]
pub(crate) struct Demands {
    pub is_quiescing: bool,
    pub output_waits: bool,
    pub exchange_waits: bool,
    pub is_output_pressing: bool,
    pub stream_waits: bool,
    pub halt_waits: bool,
    pub is_nearly_full: bool,
}

struct State {
    epochs: Epochs,
    shards: usize,
    pace: Pace,
    read_window: ReadWindow,
    repair: RepairProgress,
    markers: Markers,
    kept: Kept,
    sent_buffers: SentBuffers,
    /// This node's parts as the cut found them, until all that was in flight to them has come.
    saving: BTreeMap<Part, Saved>,
    cut_at: Duration,
    /// How long after that all of the epoch's pages were home, and this node had staged it.
    steps_took: [Duration; 2],
    /// When the last committed epoch was cut.
    committed_at: Duration,
    /// The guest's time once every node had cut the epoch that is being staged.
    staged_time: GuestTime,
    /// How many pages the repair has read between the last two stagings.
    read_pages: usize,
    /// Whether this node had nothing left to seed or rebuild when it last staged.
    is_whole: bool,
    /// Whether the guest has done nothing here since the cut.
    is_quiesced: bool,
    /// How many nodes have staged, if this one counts them for an unprotected guest.
    reports: usize,
}

impl Kept {
    /// Takes a part from a snapshot.
    pub fn load(&mut self, part: Part, saved: Vec<u8>) {
        self.parts.load(part, saved);
    }

    fn stage(&mut self, part: Part, offset: usize, piece: Piece) -> Result<(), protection::Violation> {
        match piece {
            Piece::New(bytes) => self.parts.stage(part, offset, bytes),
            Piece::Repeat(range) => self.parts.repeat(part, offset, range),
        }
    }

    /// All that the last commit has left here.
    fn records(&self) -> Vec<Vec<u8>> {
        let saved = |part| Some(ShareRecord::Checkpoint(part, self.parts.committed(&part)?));
        let parts = self.parts.parts().copied().filter_map(saved);
        parts.chain([ShareRecord::Time(self.time)]).map(|record| record.encode()).collect()
    }
}

impl Checkpoints {
    pub fn new(node: &LocalNode, kept: Kept, shards: usize, pace: Pace, undo_pages: usize) -> Self {
        let (committed, now) = (Epoch(node.epoch.0 - 1), node.host_time());
        let epochs = match node.has_sparse_markers() {
            true => Epochs::with_census(committed, shards),
            false => Epochs::new(committed, node.view.members.len() - 1, shards),
        };
        let (markers, saving, read_pages, is_whole, is_quiesced, reports) = Default::default();
        let state = State {
            epochs,
            shards,
            pace,
            read_window: ReadWindow::new(undo_pages),
            repair: RepairProgress::default(),
            markers,
            staged_time: kept.time,
            kept,
            sent_buffers: SentBuffers::default(),
            saving,
            cut_at: now,
            steps_took: Default::default(),
            committed_at: now,
            read_pages,
            is_whole,
            is_quiesced,
            reports,
        };
        Self(Mutex::new(Level::Checkpoints, state))
    }

    /// Ends the view, and drops what has not committed.
    pub fn leave(self) -> Kept {
        let mut kept = self.0.into_inner().kept;
        kept.parts.roll_back();
        kept
    }

    /// A part as of the last commit, which this node must have.
    pub fn committed(&self, part: Part) -> Vec<u8> {
        self.0.lock().kept.parts.committed(&part).expect("a source has the part")
    }

    /// The parts that this node has as of the last commit.
    pub fn parts(&self) -> Vec<Part> {
        self.0.lock().kept.parts.parts().copied().collect()
    }

    /// The guest's time at the last commit.
    pub fn committed_time(&self) -> GuestTime {
        self.0.lock().kept.time
    }

    /// When the last committed epoch was cut.
    pub fn committed_at(&self) -> Duration {
        self.0.lock().committed_at
    }

    /// Whether this node had nothing left to seed or rebuild when it last staged.
    pub fn is_whole(&self) -> bool {
        self.0.lock().is_whole
    }

    /// Whether the guest has done nothing here since the last cut.
    pub fn is_quiesced(&self) -> bool {
        self.0.lock().is_quiesced
    }

    /// The guest runs again, though it had stopped for a planned view.
    pub fn handle_resumed(&mut self) {
        self.0.get_mut().is_quiesced = false;
    }

    /// Rebuilding and seeding have stalled a vCPU.
    pub fn handle_stall(&mut self) {
        self.0.get_mut().read_window.handle_stall();
    }

    /// When this node should end the epoch, if it can.
    pub fn cut_due_at(&self, node: &LocalNode, demands: Demands) -> Option<Duration> {
        let state = self.0.lock();
        if state.epochs.staging().is_some() {
            return None;
        } else if node.is_move_due() || demands.halt_waits {
            return Some(Duration::ZERO);
        }
        let awaited = match demands {
            Demands { is_quiescing: true, .. } => Awaited::AtStandstill,
            Demands { is_output_pressing: true, .. } => Awaited::Pressingly,
            Demands { stream_waits: true, .. } => Awaited::InStream,
            Demands { exchange_waits: true, .. } if node.policy.working_set.is_link_slow() => {
                Awaited::InSlowExchange
            }
            Demands { exchange_waits: true, .. } => Awaited::InExchange,
            _ if demands.output_waits || !state.is_whole => Awaited::InPassing,
            _ => Awaited::No,
        };
        let paced = node.is_protected().then(|| state.pace.cut_due_at(demands.is_nearly_full, awaited));
        let window = Duration::from_nanos(WINDOW_TICKS * GuestTime::NANOS_PER_TICK);
        let judged = node.policy.placer.awaits_tally(node.now()).then_some(state.cut_at + window);
        paced.into_iter().chain(judged).min()
    }

    /// A peer is running in a later epoch. Returns the one that must have committed, if this node is still staging it.
    pub fn check_later(&mut self, epoch: Epoch) -> Result<Option<Epoch>, Refused> {
        let epochs = &self.0.get_mut().epochs;
        epochs.check_later(epoch)?;
        Ok(epochs.staging())
    }

    /// Ends the running epoch, which was allowed to change so many of this home's pages. Returns the limit for the next.
    pub fn cut(
        &mut self,
        node: &LocalNode,
        parts: BTreeMap<Part, Saved>,
        written_pages: usize,
        is_quiesced: bool,
    ) -> usize {
        let (state, now) = (self.0.get_mut(), node.host_time());
        (state.saving, state.cut_at, state.is_quiesced) = (parts, now, is_quiesced);
        state.pace.handle_cut(written_pages, now);
        state.epochs.cut();
        assert_eq!(state.epochs.running(), node.epoch.next());
        state.pace.limit_pages()
    }

    /// See [`Pace::limit_in_use`].
    pub fn limit_in_use(&mut self) -> usize {
        self.0.get_mut().pace.limit_in_use()
    }

    /// Adds what was in flight at the cut to the checkpoint of the part that it is for.
    pub fn amend(&self, work: InFlight) -> Result<(), Refused> {
        let mut state = self.0.lock();
        let saved = state.saving.get_mut(&work.recipient());
        saved.map(|saved| saved.amend(work)).ok_or(Refused::Misplaced("work that came after its marker"))
    }

    /// Keeps a piece of another node's checkpoint.
    pub fn keep_piece(&self, part: Part, offset: usize, piece: Piece) -> Result<(), Refused> {
        let mut state = self.0.lock();
        state.epochs.staging().ok_or(Refused::Misplaced("a checkpoint before its cut"))?;
        Ok(state.kept.stage(part, offset, piece)?)
    }

    /// How many pages each shard's repair may have asked for at once.
    pub fn read_window_per_shard(&self) -> usize {
        let state = self.0.lock();
        state.read_window.pages().div_ceil(state.shards)
    }

    /// How far all nodes had got with the repair at the last cut.
    pub fn repair_progress(&self) -> RepairProgress {
        self.0.lock().repair
    }

    /// They have finished it.
    pub fn handle_repaired(&self) {
        self.0.lock().repair = RepairProgress::default();
    }

    /// Takes an event, and every step that it allows.
    pub fn handle(&self, node: &LocalNode, event: Event, out: &mut Vec<Effect>) -> Result<(), Refused> {
        let state = &mut *self.0.lock();
        let State { markers, epochs, .. } = state;
        match event {
            Event::LaneDone(lane, report) => markers.send(node, epochs, lane, report),
            Event::Marker(lane, report) => markers::receive(node, epochs, lane, report)?,
            Event::Marked(lane, peers, report) => markers.aggregate(node, epochs, lane, peers, report)?,
            Event::MarkersDue(lane, count, report) => markers::expect(node, epochs, lane, count, report)?,
            Event::ShardStaged(StagedShard { is_whole, read_pages }) => {
                epochs.handle_shard_staged(is_whole);
                state.read_pages += read_pages;
            }
            Event::Move(..) if epochs.staging().is_none() => {
                return Err(Refused::Misplaced("a move after its commit"));
            }
            Event::Move(from, to) => node.handle_move(from, to)?,
            Event::PeerStaged => state.count_report(node, out)?,
            Event::Committed(epoch) => state.commit(node, epoch, out),
        }
        while let Some(step) = state.epochs.poll_step() {
            state.take_step(node, step, out);
        }
        Ok(())
    }

    /// The epoch that has just committed had taken so much undo.
    pub fn handle_undo_freed(&self, node: &LocalNode, undo_bytes: usize) {
        let (state, now) = (&mut *self.0.lock(), node.host_time());
        let (took, read_pages) = (now - state.cut_at, std::mem::take(&mut state.read_pages));
        state.pace.handle_commit(undo_bytes, now);
        state.read_window.handle_commit(took, state.pace.weighted_commit(now), read_pages);
        node.count(Count::CommitMicros, took.as_micros() as u64);
        tracing::debug!(
            lasted = ?state.cut_at - state.committed_at,
            ?took,
            home_and_staged = ?state.steps_took,
            limit_pages = state.pace.limit_pages(),
            read_pages,
            window = state.read_window.pages(),
            whole = state.is_whole,
            instructions = node.cx.meter.total(Count::Instructions),
            misses = node.cx.meter.total(Count::Misses),
            "epoch {} commits",
            state.epochs.committed()
        );
        state.committed_at = state.cut_at;
        node.cx.alarm.ring_now();
    }
}

impl State {
    fn take_step(&mut self, node: &LocalNode, step: Step, out: &mut Vec<Effect>) {
        match step {
            Step::StagePages => {
                self.steps_took[0] = node.host_time().saturating_sub(self.cut_at);
                (0..self.shards).for_each(|shard| node.enqueue(Task::Stage(shard), Rank::Pinning))
            }
            Step::SendCheckpoint => {
                let have_moved = node.crossing(self.epochs.committed().next()) == Crossing::Move;
                self.staged_time = node.now();
                let tally = node.policy.placer.decide(have_moved);
                node.decide_arrangement();
                node.policy.on_tally(&tally);
                self.repair.handle_count(tally.pages_to_repair, node.host_time());
                self.pace.handle_busiest_writer(tally.written_pages);
                let writes_new_memory = node.policy.placer.writes_new_memory();
                if writes_new_memory {
                    self.pace.handle_fill(tally.write_limit_pages.try_into().unwrap_or(0));
                }
                // A repair reads only while commits are quick.
                if writes_new_memory && node.policy.placer.has_many_nodes() && !tally.is_repairing {
                    self.pace.be_patient();
                }
                // Each cut has a fill's lender send all of the kernel's busy pages home, and a boot's own writes are what it waits for.
                // So shorter epochs would only stall those more. But held output waits for a repair, which long commits slow down.
                let may_cure_stall =
                    !writes_new_memory || tally.is_repair_awaited || node.policy.grace.is_failovers();
                if (tally.has_exchange || tally.has_stall() && may_cure_stall)
                    && node.policy.uses(Heuristic::Hurry)
                {
                    self.pace.hurry(tally.is_link_slow);
                }
                let gives_way =
                    node.policy.uses(Heuristic::RecoveryGrace) && node.policy.grace.slows_repair(&tally);
                self.read_window.set_giving_way(gives_way);
                self.send_checkpoints(node, have_moved, out);
            }
            Step::SendBulkMarkers => self.markers.send(node, &mut self.epochs, Lane::Bulk, None),
            Step::Report { epoch, whole } if node.is_protected() => {
                if let Some(part) = self.missaved_part(node) {
                    return node.refuse(node.id, &Refused::NotSavedOnce(part));
                }
                let whole = whole && node.cx.redo.as_ref().is_none_or(|log| log.with(|log| log.is_whole()));
                (self.is_whole, self.steps_took[1]) = (whole, node.host_time().saturating_sub(self.cut_at));
                let staged = Staged { whole, quiesced: self.is_quiesced };
                *node.cx.report.lock() = Some((node.view.id, epoch, staged));
                node.cx.alarm.ring_now();
            }
            Step::Report { .. } if node.view.devices == node.id => {
                self.count_report(node, out).expect("the epoch has been cut")
            }
            Step::Report { .. } => node.send(node.view.devices, Message::Staged),
        }
    }

    /// Each goes to the node that the view names for its part, and to that node's backups.
    fn send_checkpoints(&mut self, node: &LocalNode, have_moved: bool, out: &mut Vec<Effect>) {
        for (part, saved) in std::mem::take(&mut self.saving) {
            let host = if let Part::Vcpu(vcpu) = part { node.view.host_of(vcpu) } else { node.view.devices };
            let is_left_out = part == Part::Vcpu(VcpuId(1)) && is_planted_now("unsaved-vcpu", node);
            if !is_left_out && node.view.keepers_of(host).next().is_some() {
                self.sent_buffers.encode(&saved, |offset, piece| {
                    let (mut keepers, is_peer) = (node.view.keepers_of(host), |it: &NodeId| *it != node.id);
                    node.view
                        .keepers_of(host)
                        .filter(is_peer)
                        .for_each(|it| send_piece(node, it, part, offset, &piece));
                    if keepers.any(|it| it == node.id) && self.kept.stage(part, offset, piece).is_err() {
                        node.refuse(node.id, &Refused::NotSavedOnce(part));
                    }
                });
            }
            match part {
                Part::Vcpu(vcpu) if have_moved && node.host_of(vcpu) == node.id => {
                    out.push(Effect::Arrive(vcpu, saved))
                }
                Part::Vcpu(vcpu) if have_moved => {
                    let bytes = postcard::to_stdvec(&saved).expect("a checkpoint can be encoded");
                    node.send(node.host_of(vcpu), Message::Arrival(vcpu, &bytes));
                }
                _ => {}
            }
        }
        out.extend(have_moved.then_some(Effect::CrossingDone));
    }

    /// A part that this node should keep of the epoch and lacks, or has and should not. A second copy is refused as it comes.
    ///
    /// Every keeper checks this before it reports, so each commit saves each part exactly once. A panic would end all of a
    /// part's keepers together, and the last commit with them.
    fn missaved_part(&self, node: &LocalNode) -> Option<Part> {
        let view = &node.view;
        let vcpus = (0..view.shape.vcpus).map(VcpuId).map(|vcpu| (Part::Vcpu(vcpu), view.host_of(vcpu)));
        let due: BTreeSet<Part> = vcpus
            .chain([(Part::Devices, view.devices)])
            .filter(|&(_, host)| view.keepers_of(host).any(|keeper| keeper == node.id))
            .map(|(part, _)| part)
            .collect();
        due.symmetric_difference(&self.kept.parts.staged_parts().copied().collect()).next().copied()
    }

    fn count_report(&mut self, node: &LocalNode, out: &mut Vec<Effect>) -> Result<(), Refused> {
        let epoch =
            self.epochs.staging().filter(|_| !node.is_protected()).ok_or(Refused::Misplaced("a report"))?;
        self.reports = (self.reports + 1) % node.view.members.len();
        if self.reports == 0 {
            node.view.peers_of(node.id).for_each(|peer| node.send(peer, Message::Committed(epoch)));
            self.commit(node, epoch, out);
        }
        Ok(())
    }

    /// A peer's message may have said so already.
    fn commit(&mut self, node: &LocalNode, epoch: Epoch, out: &mut Vec<Effect>) {
        if epoch > self.epochs.committed() {
            self.epochs.commit();
            assert_eq!(self.epochs.committed(), epoch, "epochs commit in order");
            self.kept.parts.commit();
            self.kept.time = self.staged_time;
            if let Some(log) = &node.cx.redo {
                let state = self.kept.records();
                log.tell(&*node.cx.host, |log| log.handle_commit(epoch, state));
            }
            out.push(Effect::Commit(epoch));
        }
    }
}

fn send_piece(node: &LocalNode, keeper: NodeId, part: Part, offset: usize, piece: &Piece) {
    match piece {
        Piece::New(bytes) => (offset..)
            .step_by(PIECE_BYTES)
            .zip(bytes.chunks(PIECE_BYTES))
            .for_each(|(offset, bytes)| node.send(keeper, Message::Checkpoint(part, offset, bytes))),
        Piece::Repeat(range) => node.send(keeper, Message::Repeat(part, offset, range.clone())),
    }
}

/// Whether a bug is planted, and this is the epoch of the first view in which it strikes.
fn is_planted_now(bug: &str, node: &LocalNode) -> bool {
    spanvm_planted::planted(bug) && node.view.resume.is_none() && node.epoch == Epoch(5)
}
