//! The one place that knows all four owners: it gives each message and task to its owner, and routes what comes back.
//!
//! | File | What it routes |
//! |---|---|
//! | `mod` | Messages from peers, tasks from the scheduler, and time. |
//! | [`effects`] | What one owner needs of another. |
//! | [`slice`], [`prefetch`] | A running vCPU's dealings with memory. |
//! | [`chunk`], [`chunk_run`], [`chunk_loop`], [`chunk_audit`] | Programs that use far pages. |
//! | [`lending`] | Harts that run their programs away from the kernel's node. |
//! | [`lifecycle`] | Cuts and views, which concern every owner at once. |
//! | [`inbox`] | Messages that belong to another view or epoch. |
//! | [`share`] | What every owner keeps from view to view, into a snapshot and out of one. |
//! | [`redo`] | The same into the redo log, and the durable mark out of it. |

mod chunk;
mod chunk_audit;
mod chunk_loop;
mod chunk_run;
mod effects;
mod inbox;
mod lending;
mod lifecycle;
mod nearness;
mod planted;
mod prefetch;
mod redo;
mod share;
mod slice;

use std::sync::Arc;
use std::time::Duration;

use spanvm_board::{Board, Mark};
use spanvm_coherence::HolderId;
use spanvm_membership::{Gate, View};
use spanvm_policy::{Account, Situation};
use spanvm_profile::Readings;
use spanvm_units::{Lane, NodeId, VcpuId};

use self::effects::DeviceWiring;
pub(crate) use self::inbox::Inbox;
pub use self::lifecycle::BootSpec;
use self::lifecycle::Restoring;
pub use self::redo::Replaying;
pub use self::share::{Share, ShareCursor};
use crate::backend::{Backend, WorkerContext};
use crate::checkpoint::{Checkpoints, Event, Piece};
use crate::devices::Devices;
use crate::memory::{Memory, TemporaryFrames};
use crate::node::{Crossing, LocalNode};
use crate::probe::Recording;
use crate::scheduler::{Runner, Task};
use crate::vcpus::{Request, Vcpus};
use crate::wire::{Message, Refused, Stamp};

/// A node's part of the guest, in one view.
pub(crate) struct Dispatcher {
    node: LocalNode,
    memory: Memory,
    vcpus: Vcpus,
    checkpoints: Checkpoints,
    /// On the one node that runs them.
    devices: Option<Devices>,
    restoring: Restoring,
    /// A planned view is coming, so the guest must stop, once policy lets it.
    is_view_planned: bool,
}

/// What a thread keeps between calls of [`Engine::work`](crate::Engine::work).
#[derive(Default)]
pub struct Worker {
    runner: Runner,
    context: WorkerContext,
    temporary_frames: TemporaryFrames,
    trimmed_shard: usize,
    /// Who pays for running ahead of the vCPU that it has just parked, if it should.
    runahead: Option<Account>,
}

/// What came of a call of [`Engine::work`](crate::Engine::work).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worked {
    /// There was nothing to do.
    No,
    /// Something ran. Call again, with the same [`Worker`].
    Yes,
    /// As `Yes`, but it was a piece of an epoch's staging or commit.
    Background,
    /// As `Yes`, but a vCPU is only waiting for another, which may need this host core.
    Spun,
}

impl Worker {
    /// The worker with this number, among those of its node.
    pub fn numbered(number: usize) -> Self {
        Self { runner: Runner::numbered(number), ..Self::default() }
    }

    /// Whether the vCPU that it ran last will come back to it, whichever worker reads the answer.
    pub fn is_minding(&self) -> bool {
        self.runner.is_minding
    }
}

impl Dispatcher {
    /// Takes a message of this view, from this epoch or the one before.
    pub fn handle_message(&self, from: NodeId, stamp: Stamp, message: Message) -> Result<(), Refused> {
        let (node, crossing) = (&self.node, self.node.crossing(stamp.epoch));
        node.clock.observe(stamp.time, node.host_time());
        match message {
            Message::Coherence(page, message) => {
                self.memory(|memory| memory.handle_coherence(from, stamp.epoch, page, message))
            }
            Message::Store(page, message) => self.handle_store_message(page, message),
            Message::LinesForHome(vcpu, batch) => {
                self.memory(|memory| memory.handle_lines_for_home(HolderId(from, vcpu), stamp.epoch, batch))
            }
            Message::LinesForHolder(vcpu, batch) => {
                self.memory(|memory| memory.handle_lines_for_holder(from, vcpu, batch))
            }
            Message::ForFarHome(vcpu, ticket, ask) => {
                chunk::handle_ask(self, (HolderId(from, vcpu), ticket), ask)
            }
            Message::FromFarHome(vcpu, ticket, answer) => {
                chunk::handle_answer(self, from, (HolderId(node.id, vcpu), ticket), answer)
            }
            Message::CreditWanted => {
                self.memory(|memory| memory.give_credit(from));
                Ok(())
            }
            Message::Credit(pages) => self.memory(|memory| memory.handle_credit(from, pages)),
            Message::Draft(first, draft) => {
                self.memory(|memory| memory.handle_draft(from, stamp.epoch, first, draft))
            }
            Message::Lease(page, message) => self.memory(|memory| memory.handle_lease(from, page, message)),
            Message::Vcpu(message) => self.receive(crossing, message),
            Message::Delegation(vcpu, page, step) => self.handle_delegation(from, crossing, vcpu, page, step),
            Message::Loan(vcpu, step) => lending::handle_step(self, from, crossing, vcpu, step),
            // A move ends every TLB, and so all fences. The device accesses that they waited for have crossed the cut,
            // and so reach the board before anything runs.
            Message::Fence(..) | Message::Fenced(_) if crossing == Crossing::Move => Ok(()),
            Message::Fence(sender, harts, fence) => self.handle_fence(sender, harts, &fence),
            Message::Fenced(sender) => self.acknowledge_fence(sender),
            Message::Marker(lane) => self.stage(Event::Marker(lane, None)),
            Message::Report(report) => self.stage(Event::Marker(Lane::Urgent, Some(*report))),
            Message::Marked(lane, peers, report) => {
                self.stage(Event::Marked(lane, &peers, report.map(|it| *it)))
            }
            Message::MarkersDue(lane, count, report) => {
                self.stage(Event::MarkersDue(lane, count, report.map(|it| *it)))
            }
            Message::Move(to) => self.stage(Event::Move(from, to)),
            Message::Staged => self.stage(Event::PeerStaged),
            Message::Committed(epoch) if !node.is_protected() && epoch < node.epoch => {
                self.stage(Event::Committed(epoch))
            }
            Message::Committed(_) => Err(Refused::Misplaced("a commit")),
            Message::Arrival(vcpu, saved) => self.handle_arrival(vcpu, postcard::from_bytes(saved)?),
            Message::Checkpoint(part, offset, piece) => {
                self.checkpoints.keep_piece(part, offset, Piece::New(piece.to_vec().into()))
            }
            Message::Repeat(part, offset, range) => {
                self.checkpoints.keep_piece(part, offset, Piece::Repeat(range))
            }
            Message::OwnPages(pages) => nearness::handle_own_pages(self, &pages),
            Message::Hint(hint) => prefetch::handle_hint(self, from, hint),
            Message::Restore(..) => Err(Refused::Misplaced("a part that is running already")),
        }
    }

    /// Does one task.
    pub fn work(&self, worker: &mut Worker) -> Worked {
        self.memory(|memory| memory.make_room(&mut worker.trimmed_shard));
        if prefetch::run_ahead(self, worker) {
            return Worked::Yes;
        }
        let Some(task) = self.node.scheduler.pop(&mut worker.runner, self.guest_may_run()) else {
            return Worked::No;
        };
        let mut end_piece = |has_more: bool| {
            self.node.scheduler.handle_piece(&mut worker.runner, has_more.then_some(task));
            Worked::Background
        };
        match task {
            Task::Vcpu(slot) => return slice::run(self, slot, worker),
            Task::Commit(shard) => return end_piece(self.memory(|memory| memory.commit_piece(shard))),
            Task::Stage(shard) => return end_piece(self.stage_piece(shard)),
            Task::Devices => self.devices().run(&self.node, &mut DeviceWiring(self)),
            Task::Cross(shard) if self.memory(|memory| memory.cross(shard)) => {
                self.stage_own(Event::LaneDone(Lane::Pages, None))
            }
            Task::Cross(_) => {}
        }
        Worked::Yes
    }

    pub fn work_for_boosted(&self, worker: &mut Worker) -> Worked {
        worker.runahead = None;
        let slot = self.node.scheduler.pop_only_boosted(&mut worker.runner, self.guest_may_run());
        slot.map_or(Worked::No, |slot| slice::run(self, slot, worker))
    }

    /// Says whether the shard has more to stage.
    fn stage_piece(&self, shard: usize) -> bool {
        if self.sweep_piece(shard) {
            return true;
        }
        let window_pages = self.checkpoints.read_window_per_shard();
        let staged = self.memory(|memory| memory.stage_piece(shard, window_pages));
        staged.map(|staged| self.stage_own(Event::ShardStaged(staged))).is_none()
    }

    /// Wakes what sleeps until now, and sets the engine's alarm for the rest. Says whether the world must be
    /// stopped for [`Dispatcher::handle_time_stopped`].
    pub fn handle_time(&self, now: Duration) -> bool {
        let node = &self.node;
        if node.is_frozen() || node.has_refused() || self.is_restoring() {
            return false;
        }
        if !node.renew_clock(now) {
            return true;
        }
        self.memory(|memory| memory.serve_delegations());
        let next = loop {
            match node.scheduler.pop_alarm(node.clock.now(now)) {
                Ok(Task::Vcpu(slot)) => self.request(slot, Request::Alarm),
                Ok(_) => self.devices().schedule(node),
                Err(_) if node.is_stopped_at_gate() => break None,
                Err(next) => break next.map(|time| node.clock.host_time_of(time)),
            }
        };
        let due_at = self.cut_due_at().into_iter().chain(node.policy.grace.next_step_at()).min();
        self.memory(|memory| memory.sweep_if_due(now));
        node.policy.grains.on_time(now, node.is_gathered());
        prefetch::keep_working_set(self, now);
        let next_turn = self.memory(|memory| memory.end_due_turns(now));
        next.into_iter().chain(due_at).chain(next_turn).for_each(|time| node.cx.alarm.ring_by(time));
        due_at.is_some_and(|due| due <= now)
    }

    /// Lends the board, with the mark up to which its output is released, if it is on this node.
    pub fn with_board<R>(&self, use_board: impl FnOnce(&mut Board, &Mark) -> R) -> Option<R> {
        let devices = self.devices.as_ref().filter(|_| !self.is_restoring())?;
        Some(devices.with_board(&self.node, &mut DeviceWiring(self), use_board))
    }

    /// Lets output leave, or has it wait, as the log says. Returns whether this node has the devices, or never will in this view.
    pub fn review_gate(&self, gate: Gate) -> bool {
        let Some(devices) = self.devices.as_ref().filter(|_| !self.is_restoring()) else {
            return self.node.view.devices != self.node.id;
        };
        devices.set_gate(&self.node, gate, &mut DeviceWiring(self));
        true
    }

    /// Ends every slice early. For a vCPU that is not running, that is its next.
    pub fn kick_vcpus(&self) {
        (0..self.vcpus.len()).for_each(|slot| self.node.cpus.set_kicked(slot, true));
    }

    pub fn view(&self) -> &Arc<View> {
        &self.node.view
    }

    pub fn has_work(&self) -> bool {
        self.node.scheduler.has_work(self.guest_may_run())
    }

    pub fn has_staging(&self) -> bool {
        self.node.scheduler.has_staging()
    }

    /// Probes every vCPU. If the world `was_stopped`, those that have anything to do were waiting for that.
    pub fn sample(&self, recording: &Arc<Recording>, weight: Duration, was_stopped: bool) {
        self.vcpus.sample(&self.node, recording, weight, was_stopped || !self.guest_may_run());
    }

    /// Fills in what only the owners know.
    pub fn read_dials(&self, readings: &mut Readings) {
        let node = &self.node;
        readings.placement = (0..node.view.shape.vcpus).map(|vcpu| (node.site_of(VcpuId(vcpu)), 1)).collect();
        let age = || node.host_time().saturating_sub(self.checkpoints.committed_at());
        readings.checkpoint_age = node.is_protected().then(age);
        if !node.view.inheritances.is_empty() || node.view.stripes.iter().any(|stripe| !stripe.seeded) {
            let repair = self.checkpoints.repair_progress();
            readings.rebuild_pages = self.memory.rows_left() as u64;
            (readings.repair_pages, readings.repair_time) = (repair.pages_left(), repair.time_left());
        }
    }

    fn guest_may_run(&self) -> bool {
        let is_frozen = self.node.is_frozen() && !spanvm_planted::planted("no-freeze");
        !(is_frozen
            || self.node.is_stopped_at_gate()
            || self.node.has_refused()
            || self.is_quiescing()
            || self.is_restoring()
            || self.vcpus.are_arriving()
            || planted::dawdles(self))
    }

    /// Whether the guest has stopped for a planned view.
    fn is_quiescing(&self) -> bool {
        self.is_view_planned && !self.node.policy.grace.defers_views()
    }

    fn situation(&self) -> Situation {
        Situation {
            epoch: self.node.epoch,
            now: self.node.now(),
            vcpus: self.vcpus.len(),
            is_gathered: self.node.runs_alone(),
            write_limit_pages: self.memory.write_limit_pages(&self.node),
        }
    }

    fn devices(&self) -> &Devices {
        self.devices.as_ref().expect("the devices are on this node")
    }
}
