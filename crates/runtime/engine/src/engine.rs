//! The engine's doors: messages, time, work and the board.
//!
//! Membership decides, and the machine follows: its events are applied in order, under its own lock.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spanvm_board::boot::Segment;
use spanvm_board::{Board, Config, DiskError, Mark};
use spanvm_membership::{Departure, DrainRefused, Event, Member, Membership, View};
use spanvm_memory::Pool;
use spanvm_profile::{Profile, Readings};
use spanvm_units::{Lane, NodeId, ViewId};

use crate::context::Context;
use crate::gate::Gate;
use crate::hinge::{Hinge, Shut};
use crate::machine::Machine;
use crate::probe::Recording;
use crate::wire::{Envelope, Refused};
use crate::{Host, Status, Worked, Worker};

const MEMBERSHIP_TICK: Duration = Duration::from_millis(25);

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

/// One node's share of a guest.
pub struct Engine {
    cx: Arc<Context>,
    council: Mutex<Council>,
    gate: Hinge<Gate>,
}

struct Council {
    membership: Membership,
    next_tick: Duration,
    departure: Option<Departure>,
}

impl Engine {
    /// A founding node. Of the boot image, it loads the pages that it is the home of.
    pub fn boot(me: NodeId, host: Arc<dyn Host>, pool: Pool, spec: &BootSpec, segments: &[Segment]) -> Self {
        spec.view.members.iter().filter(|member| member.id != me).for_each(|member| host.connect(member));
        let cx = Arc::new(Context::new(me, host, pool));
        let machine = Machine::power_on(cx.clone(), spec, segments);
        Self::new(Membership::found(me, spec.view.clone(), cx.host.now()), Some(machine), cx)
    }

    /// A node that asks to join a running guest.
    pub fn join(me: Member, host: Arc<dyn Host>, pool: Pool, contacts: Vec<Member>) -> Self {
        contacts.iter().for_each(|member| host.connect(member));
        let cx = Arc::new(Context::new(me.id, host, pool));
        Self::new(Membership::join(me, contacts, cx.host.now()), None, cx)
    }

    fn new(membership: Membership, machine: Option<Machine>, cx: Arc<Context>) -> Self {
        let council = Council { membership, next_tick: Duration::ZERO, departure: None };
        Self { cx, council: Mutex::new(council), gate: Hinge::new(Gate::new(machine)) }
    }

    /// Where its frames come from.
    pub fn pool(&self) -> Arc<Pool> {
        self.cx.pool.clone()
    }

    /// Takes a message from a peer. Those of one lane must be given in order, one at a time.
    pub fn handle_message(&self, from: NodeId, bytes: &[u8]) -> Result<(), Refused> {
        match Envelope::decode(bytes)? {
            Envelope::Membership(message) => {
                self.consult(|membership, now| membership.handle_message(from, message, now))
            }
            Envelope::Disks(message) => self.cx.host.handle_disk_message(from, message),
            Envelope::Guest(stamp, message) => {
                let gate = self.gate.read();
                if let Some(machine) = gate.open_to(from, stamp) {
                    machine.handle_message(from, stamp, message)?;
                } else if !gate.is_stale(stamp) {
                    drop(gate);
                    self.shut_gate().admit(from, bytes)?;
                } else if let Some(machine) = &gate.machine {
                    machine.mishandle_stale(message);
                }
            }
        }
        Ok(())
    }

    /// Does whatever is due, and returns the host time at which to call again. Call it after every other
    /// call that a worker makes, too; it is cheap when nothing is due.
    pub fn handle_time(&self) -> Duration {
        let now = self.cx.host.now();
        if self.cx.alarm.answer(now) {
            self.report_and_tick(now);
            if self.with_machine(|machine| machine.handle_time(now)) == Some(true) {
                self.shut_gate().machine.as_mut().map(Machine::handle_time_exclusively);
            }
            if let Some(mut debris) = self.cx.debris.try_lock() {
                debris.clear_some(&self.cx);
            }
        }
        self.alarm()
    }

    /// The host time at which to call [`Engine::handle_time`]. Another thread that is calling it now may bring
    /// this forward, from as late as never.
    pub fn alarm(&self) -> Duration {
        self.cx.alarm.time()
    }

    /// Runs a vCPU for a slice, or the devices, or a part of staging.
    pub fn work(&self, worker: &mut Worker) -> Worked {
        self.with_machine(|machine| machine.work(worker)).unwrap_or(Worked::No)
    }

    /// As [`Engine::work`], but only for a vCPU that others wait for. Other workers must do the rest.
    pub fn work_for_hasty(&self, worker: &mut Worker) -> Worked {
        self.with_machine(|machine| machine.work_for_hasty(worker)).unwrap_or(Worked::No)
    }

    /// Whether something is waiting for a worker.
    pub fn has_work(&self) -> bool {
        self.with_machine(Machine::has_work) == Some(true)
    }

    /// Whether an epoch's work is waiting for a worker, and so every other node for this one.
    pub fn has_staging(&self) -> bool {
        self.with_machine(Machine::has_staging) == Some(true)
    }

    /// Lends the board, with the mark up to which its output may leave, if this node runs it in `view`.
    pub fn with_board<R>(&self, view: ViewId, use_board: impl FnOnce(&mut Board, &Mark) -> R) -> Option<R> {
        self.gate.read().machine.as_ref().filter(|machine| machine.view.id == view)?.with_board(use_board)
    }

    /// A disk request has ended. One from an earlier view means nothing: its id may be another's by now.
    pub fn handle_disk_done(&self, view: ViewId, id: u64, result: Result<Vec<u8>, DiskError>) {
        self.with_board(view, |board, _| board.handle_disk_done(id, result));
    }

    /// Asks for a node to be emptied and let go.
    pub fn drain(&self, node: NodeId) -> Result<(), DrainRefused> {
        self.consult(|membership, _| membership.request_drain(node))
    }

    /// The present view, unless this node is still joining.
    pub fn view(&self) -> Option<Arc<View>> {
        self.with_machine(|machine| machine.view.clone())
    }

    /// Why this node is no longer a member, if it is not.
    pub fn departure(&self) -> Option<Departure> {
        self.council.lock().departure
    }

    /// This node's account of the guest.
    pub fn status(&self) -> Status {
        let membership = self.council.lock().membership.status();
        Status { membership, rollback: self.gate.read().rollback, counters: self.cx.counters() }
    }

    /// Running vCPUs are called back, so that this does not wait for their slices to end.
    fn shut_gate(&self) -> Shut<'_, Gate> {
        self.gate.write(|gate| gate.machine.iter().for_each(Machine::call_back_vcpus))
    }

    fn with_machine<R>(&self, use_machine: impl FnOnce(&Machine) -> R) -> Option<R> {
        self.gate.read().machine.as_ref().map(use_machine)
    }
}

/// Being watched.
impl Engine {
    /// The dials, less those that only the host can read: traffic and the vCPUs' time.
    pub fn readings(&self) -> Readings {
        let mut readings = self.cx.readings();
        self.with_machine(|machine| machine.read_dials(&mut readings));
        readings
    }

    /// Records misses while `sample` runs, together with the samples that it takes.
    pub fn record(&self, sample: impl FnOnce(&Arc<Recording>)) -> Profile {
        let recording = self.cx.recordings.begin();
        sample(&recording);
        self.cx.recordings.end(&recording);
        recording.take()
    }

    /// Looks at every vCPU once. That may wait for the gate, after which `weigh` says what time it stands for.
    pub fn sample(&self, recording: &Arc<Recording>, weigh: impl FnOnce() -> Duration) {
        let open = self.gate.try_read();
        let was_shut = open.is_none();
        let gate = open.unwrap_or_else(|| self.gate.read());
        let weight = weigh();
        gate.machine.iter().for_each(|machine| machine.sample(recording, weight, was_shut));
    }
}

/// Membership.
impl Engine {
    fn report_and_tick(&self, now: Duration) {
        let council = &mut *self.council.lock();
        if let Some((view, epoch, staged)) = self.cx.report.lock().take() {
            council.membership.handle_staged(view, epoch, staged);
        }
        if now >= council.next_tick {
            council.next_tick = now + MEMBERSHIP_TICK;
            council.membership.handle_tick(self.cx.host.now());
        }
        self.cx.alarm.ring_by(council.next_tick);
        self.follow(council);
    }

    fn consult<R>(&self, ask: impl FnOnce(&mut Membership, Duration) -> R) -> R {
        let council = &mut *self.council.lock();
        let answer = ask(&mut council.membership, self.cx.host.now());
        self.follow(council);
        answer
    }

    fn follow(&self, council: &mut Council) {
        // Events first, since a message may be for a node that one of them connects to.
        while let Some(event) = council.membership.poll_event() {
            if let Event::Dropped(departure) = event {
                council.departure = Some(departure);
            }
            self.apply(event);
        }
        while let Some((to, message)) = council.membership.poll_message() {
            Envelope::Membership(message).encode(|bytes| self.cx.host.send(to, Lane::Urgent, bytes));
        }
    }

    fn apply(&self, event: Event) {
        let host = &self.cx.host;
        match event {
            Event::Committed(epoch) => {
                return self.with_machine(|machine| machine.commit(epoch)).unwrap_or(());
            }
            Event::Connect(member) => return host.connect(&member),
            Event::Disconnect(node) => return host.disconnect(node),
            Event::Enter(view) => {
                tracing::info!("entering view {}, of {} nodes", view.id, view.members.len());
                self.shut_gate().enter(&self.cx, view);
            }
            Event::Quiesce => self.set_quiescing(true),
            Event::Freeze(reason) => {
                tracing::warn!("freezing: {reason}");
                self.set_frozen(true);
            }
            Event::Thaw => {
                tracing::info!("running");
                self.set_frozen(false);
                self.set_quiescing(false);
            }
            Event::Dropped(departure) => {
                tracing::warn!("this node is no longer a member: {departure}");
                self.set_frozen(true);
            }
        }
        self.cx.alarm.ring_now();
        host.wake_worker();
        host.wake_clients();
    }

    fn set_frozen(&self, frozen: bool) {
        let mut gate = self.shut_gate();
        self.cx.frozen.store(frozen, Relaxed);
        gate.frozen_at = frozen.then(|| gate.frozen_at.unwrap_or(self.cx.host.now()));
    }

    fn set_quiescing(&self, quiescing: bool) {
        if let Some(machine) = &mut self.shut_gate().machine {
            machine.set_quiescing(quiescing);
        }
    }
}
