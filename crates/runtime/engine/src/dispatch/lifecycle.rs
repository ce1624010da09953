//! What concerns every owner at once: starting a view, cutting an epoch, and leaving the view. The world is stopped for each.
//!
//! A new view keeps the home stores, the committed checkpoints and the time of their commit, and otherwise only hints. Every
//! part is restored from its checkpoint, even one that stays where it was, so a failover, a join and a drain all take the
//! same path. Nothing here takes time in proportion to the guest's memory.
//!
//! The clock goes back with everything else. If it ran on, a kernel would charge the time that was undone to whichever
//! tasks were running at the commit, and then keep each of them waiting for as long.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_board::boot::Segment;
use spanvm_board::{Board, Config};
use spanvm_membership::{Room, View};
use spanvm_memory::Pool;
use spanvm_planted::planted;
use spanvm_policy::{Grains, Offer, Policy, Report, Tally};
use spanvm_protection::Pace;
use spanvm_units::{Epoch, GuestTime, Lane, NodeId, PageNumber, VcpuId};
use spanvm_vcpu::{Part, VcpuMessage};

use super::{Dispatcher, Share};
use crate::backend::Backend;
use crate::checkpoint::{Checkpoints, Demands, Event, Kept, Saved, SavedState};
use crate::context::Context;
use crate::devices::Devices;
use crate::memory::{DeferredFree, LastingMemory, Memory};
use crate::node::LocalNode;
use crate::vcpus::Vcpus;
use crate::wire::{Message, PIECE_BYTES, Refused};

/// What every founding node needs to know to switch a guest on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BootSpec {
    /// The first view.
    pub view: Arc<View>,
    /// The board.
    pub board: Config,
    /// Where vCPU 0 starts.
    pub entry: u64,
    /// The address of the device tree.
    pub device_tree: u64,
}

/// What outlives a view.
pub(super) struct Legacy {
    memory: LastingMemory,
    checkpoints: Kept,
    policy: Policy,
    /// Whether a member was lost.
    is_failover: bool,
}

/// What a view needs before the guest can run in it.
#[derive(Default)]
pub(super) struct Restoring {
    /// The parts that have yet to be restored, and the messages that were saved with those that have.
    missing: BTreeSet<Part>,
    undelivered: Vec<VcpuMessage>,
    /// What has come so far of the missing parts' checkpoints.
    pieces: BTreeMap<Part, Vec<u8>>,
    /// Pages to request at the start.
    busiest_copies: Vec<PageNumber>,
    pub began_at: Duration,
}

impl Legacy {
    /// That of a node that has been in no view.
    pub fn empty(cx: &Context, view: &View) -> Self {
        let (memory, policy) = (LastingMemory::empty(cx.me, &cx.pool, view), Policy::new(cx.switches));
        Self { memory, checkpoints: Kept::default(), policy, is_failover: false }
    }

    /// That of a held view, read back from a snapshot.
    pub fn of(cx: &Context, Share { memory, checkpoints, .. }: Share, has_lost_member: bool) -> Self {
        Self { memory, checkpoints, policy: Policy::new(cx.switches), is_failover: has_lost_member }
    }
}

/// Sets frames aside for slabs and parity, if they do not all fit in RAM.
pub(super) fn divide(pool: &Pool, room: &Room) {
    if let Some(lasting_pages) = room.lasting_pages {
        let divided = pool.divide(lasting_pages as usize, room.working_pages as usize);
        divided.expect("the host has addresses for the budget");
    }
}

/// Views.
impl Dispatcher {
    /// Switches the guest on, with the pages of the boot image that this node is the home of.
    pub(super) fn power_on(cx: Arc<Context>, spec: &BootSpec, segments: &[Segment]) -> Self {
        let legacy = Legacy::empty(&cx, &spec.view);
        let mut guest = Self::new(cx, spec.view.clone(), legacy);
        guest.memory(|memory| segments.iter().for_each(|segment| memory.load(segment)));
        // Only one node has vCPU 0.
        let _ = guest.vcpus.install(VcpuId(0), |vcpu| vcpu.start(spec.entry, spec.device_tree));
        guest.devices =
            (spec.view.devices == guest.node.id).then(|| Devices::new(&guest.node, Board::new(&spec.board)));
        guest.start();
        guest
    }

    /// Enters a view that starts from a commit, and sends out the checkpoints that others need.
    pub(super) fn resume(cx: Arc<Context>, view: Arc<View>, legacy: Legacy) -> Self {
        let (me, mut guest) = (cx.me, Self::new(cx, view.clone(), legacy));
        let resume = view.resume.as_ref().expect("every view but the first starts from a commit");
        if resume.is_held {
            return guest;
        }
        let vcpus = (0..).map(|vcpu| Part::Vcpu(VcpuId(vcpu))).zip(resume.vcpu_sources.iter().copied());
        let parts: Vec<(Part, NodeId)> = vcpus.chain([(Part::Devices, resume.devices_source)]).collect();
        guest.restoring.missing =
            parts.iter().map(|&(part, _)| part).filter(|&part| guest.node.node_of(part) == me).collect();
        for (part, _) in parts.into_iter().filter(|&(_, source)| source == me) {
            let saved = guest.checkpoints.committed(part);
            let (host, mut pieces) = (guest.node.node_of(part), saved.chunks(PIECE_BYTES));
            if host == me {
                guest.restore(part, &saved).expect("our own checkpoint is sound");
                continue;
            }
            while let Some(piece) = pieces.next() {
                guest.node.send(host, Message::Restore(part, piece, pieces.len() == 0));
            }
        }
        guest
    }

    fn new(cx: Arc<Context>, view: Arc<View>, legacy: Legacy) -> Self {
        let Legacy { mut memory, checkpoints, mut policy, is_failover } = legacy;
        let room = view.room(cx.me).expect("a node enters only its own views");
        divide(&cx.pool, &room);
        cx.host.enter_view(&view);

        let (now, time) = (cx.host.now(), checkpoints.time);
        let may_gather = cx.host.may_gather() && view.members.len() > 1;
        let offer = Offer::of(cx.me, cx.host.cores(), view.shape.vcpus.into()).filter(|_| may_gather);
        policy.on_view(time, offer, is_failover.then_some(now));
        policy.placer.learn_hosts(&view, spanvm_membership::hub_of(&view).is_some());
        let (frames, ram_pages) = (cx.pool.budget_pages(), view.shape.ram_pages as usize);
        let was_renting = policy.grains.renting.is_on();
        policy.grains = Grains::new(cx.switches.lines, ram_pages, frames, room.working_pages as usize);
        if was_renting {
            policy.grains.renting.begin(now);
        }
        let epoch = view.resume.as_ref().map_or(Epoch(0), |resume| resume.epoch).next();
        let node = LocalNode::new(cx, view, epoch, time, policy);

        // Three times this is needed: for the undo of two epochs, and for the deltas of one.
        let undo_pages = room.undo_pages.max(2) as usize;
        let (pace, shards) = (Pace::new(undo_pages, now), memory.shards());
        let guest = Self {
            restoring: Restoring {
                busiest_copies: memory.take_busiest_copies(),
                began_at: now,
                ..Restoring::default()
            },
            memory: Memory::new(&node, memory, room.working_pages as usize, &pace),
            vcpus: Vcpus::new(&node),
            checkpoints: Checkpoints::new(&node, checkpoints, shards, pace, undo_pages),
            devices: None,
            is_view_planned: false,
            node,
        };
        guest.memory(|memory| memory.enter_view());
        guest.begin_logging();
        guest
    }

    /// In a held view no part is ever restored, so nothing runs, nothing is cut, and nothing leaves.
    pub(super) fn is_restoring(&self) -> bool {
        !self.restoring.missing.is_empty() || self.node.view.is_held()
    }

    /// Takes the next piece of the checkpoint of a part that this node is to run.
    pub(super) fn restore_piece(&mut self, part: Part, piece: &[u8], is_last: bool) -> Result<(), Refused> {
        if !self.restoring.missing.contains(&part) {
            return Err(Refused::Misplaced("a part that is not missing"));
        }
        let mut saved = self.restoring.pieces.remove(&part).unwrap_or_default();
        saved.extend_from_slice(piece);
        if is_last {
            return self.restore(part, &saved);
        }
        self.restoring.pieces.insert(part, saved);
        Ok(())
    }

    fn restore(&mut self, part: Part, saved: &[u8]) -> Result<(), Refused> {
        let Saved { state, time, mut crossing } = postcard::from_bytes(saved)?;
        match (part, state) {
            (Part::Vcpu(id), SavedState::Vcpu(vcpu)) => self.vcpus.install(id, |place| *place = *vcpu)?,
            (Part::Devices, SavedState::Devices(mut board)) => {
                if self.node.cx.current_snapshot().is_some_and(|epoch| epoch.next() == self.node.epoch) {
                    board.handle_snapshot();
                    board.advance_wall_clock(self.node.cx.host.wall_clock().as_nanos() as u64, time);
                    self.node.cx.committed_lag.forget();
                }
                self.devices = Some(Devices::new(&self.node, *board))
            }
            _ => return Err(Refused::Misplaced("the checkpoint of another part")),
        }
        self.restoring.missing.remove(&part);
        if !planted("rewound-clock") {
            self.node.clock.observe(time, self.node.host_time());
        }
        self.restoring.undelivered.append(&mut crossing);
        Ok(())
    }

    /// Lets the guest run, once every part is here.
    pub(super) fn start(&mut self) {
        std::mem::take(&mut self.restoring.undelivered).into_iter().for_each(|message| self.send(message));
        let pages = std::mem::take(&mut self.restoring.busiest_copies);
        self.memory(|memory| pages.into_iter().for_each(|page| memory.refetch(page)));
        self.vcpus.start(&self.node);
        self.with_board(|_, _| ());
        self.node.cx.alarm.ring_now();
        self.node.cx.host.wake_clients();
    }

    /// Every holder of new parity has its room.
    pub fn begin_seeding(&self) {
        self.memory(|memory| memory.begin_seeding());
    }

    /// One of them has not, so that parity is not made.
    pub fn drop_unseeded(&self) {
        self.memory(|memory| memory.drop_unseeded());
    }

    /// The disk under the second parity is no longer behind.
    pub fn continue_repair(&self) {
        self.memory(|memory| memory.continue_repair());
    }

    /// The view's repair is over on every node.
    pub fn drop_degraded(&self) {
        self.memory(|memory| memory.drop_degraded());
        self.checkpoints.handle_repaired();
    }

    /// Stops or restarts the guest's work for the sake of a planned view.
    pub fn set_view_planned(&mut self, is_planned: bool) {
        self.is_view_planned = is_planned;
        if !is_planned {
            self.checkpoints.handle_resumed();
        }
    }

    /// The guest has stopped at the gate, or goes on.
    pub fn restart_clock(&mut self) {
        self.node.restart_clock();
    }

    /// The guest's writes wait for the planned view, so a grace would only prolong their pause.
    pub fn hurry_view(&mut self) {
        self.node.policy.grace.admit_views();
    }

    /// How long the guest had run since the last commit's cut when it stopped, unless it stopped for a planned
    /// view. A node can be lost while the others are stopped for one, and then they are frozen too.
    pub(super) fn uncommitted_work(&self, frozen_at: Option<Duration>) -> Option<Duration> {
        if self.node.view.is_held() {
            return frozen_at.map(|_| Duration::ZERO);
        }
        let is_planned = self.checkpoints.is_quiesced() && frozen_at.is_none();
        let stopped_at = frozen_at.unwrap_or(self.node.host_time());
        (!is_planned).then(|| stopped_at.saturating_sub(self.checkpoints.committed_at()))
    }

    /// Ends the view, and drops every copy.
    pub(super) fn leave(self, is_failover: bool, deferred: &mut DeferredFree) -> Legacy {
        let (memory, mut checkpoints) = (self.memory.leave(&self.node, deferred), self.checkpoints.leave());
        deferred.free_some(&self.node.cx);
        if planted("rewound-clock") {
            checkpoints.time = GuestTime(0);
        }
        Legacy { memory, checkpoints, policy: self.node.policy, is_failover }
    }
}

/// Epochs.
impl Dispatcher {
    pub fn handle_time_stopped(&mut self) {
        let (now, node) = (self.node.host_time(), &mut self.node);
        if !node.renew_clock(now) {
            node.restart_clock();
        }
        if node.policy.grace.next_step_at().is_some_and(|due| due <= now) {
            node.policy.grace.advance(now);
            self.memory(|memory| memory.follow_grace());
        }
        if self.cut_due_at().is_some_and(|due| due <= now) {
            self.cut();
        }
        self.node.cx.alarm.ring_now();
    }

    /// When this node should end the epoch, if it can.
    pub(super) fn cut_due_at(&self) -> Option<Duration> {
        let demands = Demands {
            is_quiescing: self.is_quiescing(),
            output_waits: self.devices.as_ref().is_some_and(Devices::output_waits),
            exchange_waits: self.devices.as_ref().is_some_and(Devices::exchange_waits),
            is_output_pressing: self
                .devices
                .as_ref()
                .is_some_and(|it| it.pressing_output_waits() || it.awaits_commits()),
            stream_waits: self.devices.as_ref().is_some_and(Devices::stream_waits),
            halt_waits: self.devices.as_ref().is_some_and(Devices::halt_waits),
            is_nearly_full: self.memory.is_nearly_full(&self.node),
        };
        self.checkpoints.cut_due_at(&self.node, demands).filter(|_| !self.is_restoring())
    }

    /// Follows a peer that is running in the next epoch.
    pub(super) fn catch_up(&mut self, epoch: Epoch) -> Result<(), Refused> {
        self.checkpoints.check_later(epoch)?.into_iter().for_each(|staged| self.commit(staged));
        self.cut();
        Ok(())
    }

    /// An epoch has committed. A peer's message may have said so already.
    pub fn commit(&self, epoch: Epoch) {
        self.node.cx.committed_lag.handle_commit(epoch);
        self.stage_own(Event::Committed(epoch));
    }

    fn cut(&mut self) {
        self.node.cx.committed_lag.handle_cut(&self.node);
        super::chunk::undo_all(self);
        // A guest that has stopped for a planned view has said so, and must stay stopped.
        let was_deferring = self.node.policy.grace.defers_rebuild();
        if !self.is_quiescing() && self.node.policy.renews_grace(self.node.host_time()) {
            self.checkpoints.handle_stall();
            tracing::debug!("a vCPU has stalled, so rebuilding and seeding wait");
        }
        if self.node.policy.grace.defers_rebuild() != was_deferring {
            self.memory(|memory| memory.follow_grace());
        }
        let written_lines = self.memory(|memory| memory.write_back_lines());
        self.memory.end_delegations(&self.node);
        let has_exchange = self.devices.as_ref().is_some_and(Devices::exchange_waits);
        let (parts, mut report, is_moving) =
            (self.save_parts(), self.close_report(written_lines, has_exchange), self.node.is_move_due());
        self.ask_for_sync(self.node.epoch);
        if is_moving {
            self.drop_waits_and_pins();
        }
        let (written_pages, is_quiesced) = (self.memory.end_epoch(), self.is_quiescing());
        let write_limit_pages = self.checkpoints.cut(&self.node, parts, written_pages, is_quiesced);
        report.tally.write_limit_pages = self.checkpoints.limit_in_use() as u64;

        self.node.epoch = self.node.epoch.next();
        self.node.policy.grains.renting.on_cut(self.node.cx.host.now());
        self.node.cx.epochs.fetch_add(1, Relaxed);
        if is_moving {
            self.node.move_vcpus();
            self.vcpus = Vcpus::arriving(&self.node);
            self.devices.iter_mut().for_each(|devices| devices.reschedule(&self.node));
        }
        if self.node.is_protected() {
            self.node.cpus.revoke_writes(self.node.cx.host.now());
        }
        self.memory.begin_epoch(&self.node, write_limit_pages);
        if !is_moving {
            self.vcpus.wake_resting(&self.node);
        }
        self.stage_own(Event::LaneDone(Lane::Urgent, Some(report)));
    }

    fn save_parts(&mut self) -> BTreeMap<Part, Saved> {
        let time = self.node.now();
        let (borrowed, own): (Vec<_>, Vec<_>) = self.vcpus.iter_mut().partition(|state| state.is_borrowed());
        borrowed.into_iter().for_each(|state| super::lending::report(&self.node, state));
        let vcpus = own
            .into_iter()
            .map(|state| (Part::Vcpu(state.vcpu.id()), SavedState::Vcpu(state.vcpu.clone().into())));
        let devices = self
            .devices
            .as_mut()
            .map(|devices| (Part::Devices, SavedState::Devices(devices.cut(&self.node).into())));
        vcpus
            .chain(devices)
            .map(|(part, state)| (part, Saved { state, time, crossing: Vec::new() }))
            .collect()
    }

    fn close_report(&mut self, written_lines: usize, has_exchange: bool) -> Report {
        let (node, now) = (&self.node, self.node.now());
        self.vcpus.iter_mut().for_each(|state| node.policy.on_cut(&mut state.history, now));
        let (pages, has_vcpus) =
            (self.memory.cache_pages(node, written_lines), node.kernel_node() == Some(node.id));
        let is_output_pressing =
            self.devices.as_mut().is_some_and(|devices| devices.is_output_pressing(node));
        self.node.policy.grains.on_room(pages.room, self.node.cx.switches);
        let report = self.node.policy.placer.on_cut(now, pages, has_vcpus, self.devices.is_some());
        let is_repairing = self.node.is_protected() && !self.checkpoints.is_whole();
        let expects_programs = self.vcpus.iter_mut().any(|state| state.cpu().pc.cast_signed() < 0);
        let tally = Tally {
            relies_on_lines: self.node.policy.grains.renting.is_on(),
            is_busy_with_lines: report.tally.is_busy_with_lines || self.node.policy.grains.calls_for_chunks(),
            is_table_only_read: self.node.policy.grains.are_mostly_read(),
            rented_pages: self.node.policy.grains.rented_pages().max(report.tally.rented_pages),
            scattered_pages: self.node.policy.grains.scattered_pages(),
            fetched_lines: self.node.policy.grains.take_fetched_lines(),
            is_repairing,
            is_repair_awaited: self.devices.as_mut().is_some_and(Devices::awaits_repair),
            has_booted: self.node.policy.has_booted(),
            expects_programs,
            is_output_pressing,
            is_streaming: self.devices.as_mut().is_some_and(Devices::is_streaming),
            has_exchange,
            is_link_slow: self.node.policy.working_set.knows_of_slow_link(),
            is_host_loaded: has_vcpus && self.node.cx.host.is_loaded(),
            is_quiesced: self.is_quiescing(),
            pages_to_repair: if is_repairing { self.memory.rows_left() as u64 } else { 0 },
            ..report.tally
        };
        Report { tally, ..report }
    }

    /// The vCPUs are saved, and are about to leave this node.
    fn drop_waits_and_pins(&mut self) {
        self.memory.forget_vcpus();
        let mut pinned = Vec::new();
        self.vcpus.iter_mut().for_each(|state| state.pins.clear(|page| pinned.push(page)));
        self.memory(|memory| pinned.into_iter().for_each(|page| memory.unpin(page)));
    }
}
