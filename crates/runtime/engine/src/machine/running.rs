//! Taking a vCPU out of its seat for a [slice](super::slice), doing what that asks for, and putting it back.
//!
//! An access that needs a missing page parks the vCPU, with the instruction not begun. So it can be roused from that
//! wait to take an interrupt.

use std::sync::atomic::Ordering::Relaxed;

use spanvm_coherence::Waiter;
use spanvm_cpu::Exit;
use spanvm_units::{Access, Lane};
use spanvm_vcpu::{Action, Letter, Post};

use super::Machine;
use crate::schedule::Task;
use crate::seat::{Note, Occupant, SeatState, Sequel};
use crate::wire::Claim;
use crate::{Worked, Worker};

impl Machine {
    pub(super) fn run_vcpu(&self, seat: usize, worker: &mut Worker) -> Worked {
        let Some(mut occupant) = self.seats[seat].lock().take_for_task() else { return Worked::Yes };
        if occupant.habits.turn_on.is_some_and(|page| self.waits_for_turn(seat, page)) {
            occupant.parked = true;
            self.put_down(seat, occupant, worker);
            return Worked::Yes;
        }
        let exit = self.run_slice(seat, &mut occupant, worker);
        let Occupant { vcpu, pins, habits, .. } = &mut *occupant;
        let unpin = |page| self.unpin(page);
        match exit {
            _ if habits.visiting.is_some() => {}
            Exit::Miss { page, access } => pins.handle_miss(page, access, vcpu.hart.retired(), unpin),
            Exit::Limit if self.seats[seat].attention.load(Relaxed) => {
                pins.handle_pause(vcpu.hart.retired(), unpin)
            }
            _ => pins.clear(unpin),
        }
        let worked = if matches!(exit, Exit::Spin) { Worked::Spun } else { Worked::Yes };
        self.handle_exit(seat, &mut occupant, exit);
        if let Exit::Miss { page, access } = exit
            && occupant.habits.visiting.is_none()
            && self.look_ahead(&mut occupant.runs, page, access)
        {
            self.order_scout(&occupant.vcpu.hart, worker);
        }
        self.put_down(seat, occupant, worker);
        self.glance_at_visitors();
        worked
    }

    fn handle_exit(&self, seat: usize, occupant: &mut Occupant, exit: Exit) {
        let vcpus = self.view.hosts.len();
        let has_credit = |target| {
            let node = self.host_of(target);
            node == self.cx.me || self.cx.host.has_credit(node, Lane::Urgent)
        };
        let mut actions = Vec::new();
        match exit {
            Exit::Limit | Exit::Spin => {}
            Exit::Idle => occupant.vcpu.handle_idle(),
            Exit::Device(access) => {
                occupant.vcpu.handle_device_access(access, vcpus, has_credit, &mut actions)
            }
            Exit::Sbi => occupant.vcpu.handle_sbi_call(vcpus, has_credit, &mut actions),
            Exit::Miss { page, access } => {
                let retired = occupant.vcpu.hart.retired();
                let is_hasty = occupant.haste.is_on(&occupant.vcpu.hart);
                if is_hasty && self.is_contested(page) {
                    self.pressing.add(page);
                }
                if access == Access::Write && occupant.write_missed_at.replace(retired) == Some(retired) {
                    self.shard(page).raise_claim(page, Claim::Overdraft);
                } else if access == Access::Write && is_hasty {
                    self.shard(page).raise_claim(page, Claim::Hasty);
                }
                occupant.parked = true;
                if occupant.habits.visiting.is_none() {
                    self.handle_miss(page, access, Waiter(seat as u16));
                }
            }
        }
        self.note_exit(seat, occupant, exit);
        occupant.vcpu.handle_progress(&mut actions);
        occupant.parked |= actions.iter().any(|action| matches!(action, Action::Fence(..)));
        let concerns_others = |action: &Action| {
            matches!(action, Action::Fence(..) | Action::Send(Letter::ToVcpu(_, Post::Interrupt { .. })))
        };
        if actions.iter().any(concerns_others) {
            occupant.haste.handle_sending(&occupant.vcpu.hart);
        }
        // Before the vCPU can run again, so that what it sends stays in order.
        self.carry_out(seat, Sequel { actions, ..Sequel::default() });
    }

    /// Returns a vCPU to its seat, with every note applied.
    fn put_down(&self, seat: usize, mut occupant: Box<Occupant>, worker: &mut Worker) {
        let mut sequel = Sequel::default();
        let mut state = self.seats[seat].lock();
        state.notes.drain(..).for_each(|note| occupant.apply(note, &mut sequel));
        self.seats[seat].attention.store(false, Relaxed);
        state.scheduled = self.poll_runnable(seat, &mut occupant);
        if state.scheduled && state.needs_task(occupant.rank()) {
            self.schedule.keep(worker, Task::Seat(seat), occupant.rank());
        }
        state.occupant = Some(occupant);
        drop(state);
        self.carry_out(seat, sequel);
    }

    /// Gives a note to the vCPU in a seat.
    pub(super) fn notify(&self, seat: usize, note: Note) {
        let mut sequel = Sequel::default();
        let mut state = self.seats[seat].lock();
        match &mut state.occupant {
            Some(occupant) => occupant.apply(note, &mut sequel),
            None => return self.seats[seat].leave(&mut state, note),
        }
        self.schedule_if_runnable(seat, &mut state);
        drop(state);
        self.carry_out(seat, sequel);
    }

    pub(super) fn schedule_if_runnable(&self, seat: usize, state: &mut SeatState) {
        let Some(occupant) = state.occupant.as_mut() else { return };
        state.scheduled = state.scheduled || self.poll_runnable(seat, occupant);
        let rank = occupant.rank();
        if state.scheduled && state.needs_task(rank) {
            self.schedule.push(Task::Seat(seat), rank);
            self.cx.host.wake_worker();
        }
    }

    /// Whether a vCPU can run. If it is idle, its timer will wake it.
    fn poll_runnable(&self, seat: usize, occupant: &mut Occupant) -> bool {
        let runnable = !occupant.parked && occupant.vcpu.poll_runnable(|| self.now());
        if let Some(alarm) = occupant.vcpu.alarm() {
            self.set_alarm(Task::Seat(seat), &mut occupant.alarm, Some(alarm));
        }
        runnable
    }

    fn carry_out(&self, seat: usize, Sequel { actions, fenced, summons, rouse }: Sequel) {
        if rouse.is_some_and(|page| self.shard(page).holdings.withdraw(page, Waiter(seat as u16))) {
            self.notify(seat, Note::Roused);
        }
        summons.into_iter().for_each(|page| self.summon(seat, page));
        for sender in fenced {
            self.acknowledge_fence(sender).expect("a fence is counted before its targets hear of it");
        }
        for action in actions {
            match action {
                Action::Send(letter) => self.post(letter),
                Action::Fence(harts, fence) => self.start_fence(self.seats[seat].id, harts, &fence),
            }
        }
    }
}
