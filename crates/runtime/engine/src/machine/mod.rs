//! A node's part of the guest, in one view.
//!
//! Methods that take `&self` run on many threads at once. Those that take `&mut self` run with the gate
//! shut: no vCPU is out of its seat, and no message is half handled.

mod ahead;
mod credit;
mod cut;
mod debris;
mod devices;
mod epochs;
mod gathering;
mod letters;
mod markers;
mod packing;
mod pages;
mod planted;
mod residence;
mod respite;
mod room;
mod running;
mod sampling;
mod scouting;
mod slice;
mod turns;
mod unprotected;
mod views;
mod visits;
mod warmth;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use spanvm_membership::View;
use spanvm_planted::planted;
use spanvm_units::{Epoch, GuestTime, Lane, NodeId, PageNumber};
use spanvm_vcpu::{Fences, Letter, Part};

use self::credit::Credits;
pub(crate) use self::debris::Debris;
use self::devices::Devices;
use self::epochs::Staging;
use self::gathering::Gathering;
use self::markers::Audience;
pub(crate) use self::packing::Loans;
pub use self::packing::packing_table_bytes;
use self::pages::Shard;
use self::room::UndoMeter;
use self::turns::Crowds;
pub(crate) use self::views::Legacy;
use self::visits::Lobbies;
pub(crate) use self::visits::{Errand, Outcome};
pub(crate) use self::warmth::Hint;
use self::warmth::Warmth;
use crate::clock::Clock;
use crate::context::Context;
use crate::patience::Mutex;
use crate::pressing::Pressing;
use crate::schedule::{Rank, Schedule, Task};
use crate::scouting::{Lately, Worth};
use crate::seat::{Note, Seat};
use crate::timesheet::Contested;
use crate::tlbs::Tlbs;
use crate::wire::{Envelope, Message, Refused, Stamp};
use crate::{Worked, Worker};

pub(crate) struct Machine {
    cx: Arc<Context>,
    pub view: Arc<View>,
    entered_at: Duration,
    has_respite: bool,
    defers_views: bool,
    /// The epoch that the guest runs in.
    pub epoch: Epoch,
    clock: Clock,
    schedule: Schedule,
    shards: Box<[Mutex<Shard>]>,
    /// Those that are still in the epoch before.
    shards_to_cross: AtomicUsize,
    /// How many epochs have committed in this view. A shard catches up before anything else is done with it.
    commits: AtomicUsize,
    swept_at: Mutex<Duration>,
    /// In the order of their ids.
    seats: Box<[Seat]>,
    devices: Option<Devices>,
    fences: Mutex<Fences>,
    tlbs: Tlbs,
    contested: Contested,
    pressing: Pressing,
    lobbies: Lobbies,
    crowds: Crowds,
    gathering: Gathering,
    warmth: Mutex<Warmth>,
    lately: Lately,
    worth: Worth,
    staging: Mutex<Staging>,
    /// Only in a cluster that is too large for every node to mark every other.
    audience: Option<Audience>,
    /// How many of this home's pages the epoch has been allowed to change, and the most that it may.
    written_pages: AtomicUsize,
    write_limit_pages: usize,
    undo: UndoMeter,
    credits: Credits,
    /// A planned view is coming, so the guest must not run, once its [respite] is over.
    quiescing: bool,
    /// The parts that have yet to be restored in this view, and the letters saved with those that have.
    missing: BTreeSet<Part>,
    undelivered: Vec<Letter>,
    /// Pages to fetch when the view starts.
    busiest_copies: Vec<PageNumber>,
}

impl Machine {
    /// Does one task.
    pub fn work(&self, worker: &mut Worker) -> Worked {
        self.make_room(&mut worker.trimmed_shard);
        if self.scout(worker) {
            return Worked::Yes;
        }
        match self.schedule.pop(worker, self.guest_may_run()) {
            None => return Worked::No,
            Some(Task::Seat(seat)) => return self.run_vcpu(seat, worker),
            Some(Task::Devices) => self.run_devices(),
            Some(Task::Cross(shard)) => self.finish_crossing(shard),
            Some(task @ Task::Commit(shard)) => {
                return self.schedule.handle_chore(worker, self.commit_piece(shard).then_some(task));
            }
            Some(task @ Task::Stage(shard)) => {
                return self.schedule.handle_chore(worker, self.stage_piece(shard).then_some(task));
            }
        }
        Worked::Yes
    }

    pub fn work_for_hasty(&self, worker: &mut Worker) -> Worked {
        worker.scout.order = None;
        match self.schedule.pop_only_hasty(worker, self.guest_may_run()) {
            Some(seat) => self.run_vcpu(seat, worker),
            None => Worked::No,
        }
    }

    pub fn has_work(&self) -> bool {
        self.schedule.has_work(self.guest_may_run())
    }

    pub fn has_staging(&self) -> bool {
        self.schedule.has_staging()
    }

    /// Takes a message of this view, from this epoch or the one before.
    pub fn handle_message(&self, from: NodeId, stamp: Stamp, message: Message) -> Result<(), Refused> {
        self.clock.observe(stamp.time, self.cx.host.now());
        match message {
            Message::Coherence(page, message) => self.handle_coherence(from, stamp.epoch, page, message),
            Message::Vault(page, message) => self.handle_vault_message(page, message),
            Message::CreditWanted => {
                self.give_credit(from);
                Ok(())
            }
            Message::Credit(pages) => self.handle_credit(from, pages),
            Message::Letter(letter) => self.handle_letter(stamp.epoch, letter),
            Message::Errand(vcpu, page, errand) => {
                self.handle_errand((from, stamp.epoch), vcpu, page, errand)
            }
            Message::Fence(..) | Message::Fenced(_) if self.gathering.moved_after(stamp.epoch) => Ok(()),
            Message::Fence(sender, harts, fence) => self.handle_fence(sender, harts, &fence),
            Message::Fenced(sender) => self.acknowledge_fence(sender),
            Message::Marker(lane) => self.handle_marker(lane, None),
            Message::Tally(tally) => self.handle_marker(Lane::Urgent, Some(tally)),
            Message::Marked(lane, peers, tally) => {
                self.in_staging(|staging| self.count_marked(staging, lane, &peers, tally))
            }
            Message::MarkersDue(lane, count, tally) => {
                self.in_staging(|staging| self.expect_markers(staging, lane, count, tally))
            }
            Message::Staged => self.handle_unprotected_report(&mut self.staging.lock()),
            Message::Committed(epoch) => self.handle_unprotected_commit(epoch),
            Message::Arrival(vcpu, saved) => self.handle_saved_arrival(vcpu, saved),
            Message::Checkpoint(part, offset, piece) => self.handle_checkpoint(part, offset, piece),
            Message::Hint(hint) => self.handle_hint(from, hint),
            Message::Restore(..) => Err(Refused::Misplaced("a part that is running already")),
        }
    }

    /// Wakes what sleeps until now, and sets the engine's alarm for the rest. Says whether the gate must be
    /// shut for [`Machine::handle_time_exclusively`].
    pub fn handle_time(&self, now: Duration) -> bool {
        if self.is_frozen() || self.is_restoring() {
            return false;
        }
        if !self.clock.renew(now) {
            return true;
        }
        self.attend_to_visitors();
        let next = loop {
            match self.schedule.pop_alarm(self.clock.now(now)) {
                Ok(Task::Seat(seat)) => self.notify(seat, Note::Alarm),
                Ok(_) => self.schedule_devices(),
                Err(next) => break next,
            }
        };
        let due_at = self.cut_due_at().into_iter().chain(self.respite_ends_at()).min();
        self.sweep_if_due(now);
        self.keep_warm(now);
        next.map(|time| self.clock.host_time_of(time))
            .into_iter()
            .chain(due_at)
            .for_each(|time| self.cx.alarm.ring_by(time));
        due_at.is_some_and(|due| due <= now)
    }

    pub fn handle_time_exclusively(&mut self) {
        let now = self.cx.host.now();
        if !self.clock.renew(now) {
            self.clock = Clock::starting_at(self.clock.now(now), now);
        }
        if self.respite_ends_at().is_some_and(|end| end <= now) {
            self.end_respite();
        }
        if self.cut_due_at().is_some_and(|due| due <= now) {
            self.cut();
        }
        self.cx.alarm.ring_now();
    }

    pub fn is_restoring(&self) -> bool {
        !self.missing.is_empty()
    }

    fn guest_may_run(&self) -> bool {
        let frozen = self.is_frozen() && !planted("no-freeze");
        !(frozen
            || self.is_quiescing()
            || self.is_restoring()
            || self.gathering.is_arriving()
            || self.dawdles())
    }

    fn is_frozen(&self) -> bool {
        self.cx.frozen.load(Relaxed)
    }

    fn now(&self) -> GuestTime {
        self.clock.now(self.cx.host.now())
    }

    fn node_of(&self, part: Part) -> NodeId {
        match part {
            Part::Vcpu(vcpu) => self.host_of(vcpu),
            Part::Devices => self.view.devices,
        }
    }

    fn send(&self, to: NodeId, message: Message) {
        self.encode(to, self.epoch, message, |lane, bytes| self.cx.host.send(to, lane, bytes));
    }

    fn encode(&self, to: NodeId, epoch: Epoch, message: Message, send: impl FnOnce(Lane, &[u8])) {
        self.count_message(&message);
        let needs_marker =
            !matches!(message, Message::Marker(_) | Message::Marked(..) | Message::MarkersDue(..));
        let lane = message.lane();
        let stamp = Stamp { view: self.view.id, epoch, time: self.now() };
        Envelope::Guest(stamp, message).encode(|bytes| send(lane, bytes));
        self.audience.iter().filter(|_| needs_marker).for_each(|audience| audience.note(to, lane));
    }

    fn enqueue(&self, task: Task, urgent: bool) {
        self.schedule.push(task, if urgent { Rank::Pinning } else { Rank::Ordinary });
        self.cx.host.wake_worker();
    }

    fn set_alarm(&self, task: Task, current: &mut Option<GuestTime>, new: Option<GuestTime>) {
        if let (true, Some(time)) = (self.schedule.set_alarm(task, current, new), new) {
            self.cx.alarm.ring_by(self.clock.host_time_of(time));
        }
    }
}
