//! Telling what each vCPU is doing, from the state of its seat.

use std::sync::Arc;
use std::time::Duration;

use spanvm_cpu::{Exit, Hart, Tlb};
use spanvm_profile::{Count, Doing, Readings};
use spanvm_units::VcpuId;

use super::Machine;
use crate::probe::{Clues, Probe, Question, Recording};
use crate::seat::{Note, Occupant, SeatState};
use crate::wire::Message;

impl Machine {
    /// Probes every vCPU. If the gate `was_shut`, those that have anything to do were waiting for that.
    pub fn sample(&self, recording: &Arc<Recording>, weight: Duration, was_shut: bool) {
        let is_held = was_shut || !self.guest_may_run();
        for seat in &self.seats {
            let mut state = seat.lock();
            let doing = match doing_in(&state) {
                doing if is_held && doing != Doing::Idle => Doing::Epoch,
                doing => doing,
            };
            let question = Question::Time(doing, weight.as_nanos() as u64);
            let probe = Probe { recording: recording.clone(), question };
            match &state.occupant {
                Some(occupant) => probe.look_at(occupant),
                None => seat.leave(&mut state, Note::Probe(probe)),
            }
        }
    }

    /// What a probe would want to know from the TLB, which the vCPU is about to give back.
    pub(super) fn clues_to(&self, hart: &Hart, tlb: &Tlb, exit: Exit) -> Clues {
        if self.cx.recordings.are_any() { Clues::gather(hart, tlb, exit) } else { Clues::default() }
    }

    /// A slice has ended, and its miss has been handled. A probe for that comes after any immediate grant.
    pub(super) fn note_exit(&self, seat: usize, occupant: &mut Occupant, exit: Exit) {
        occupant.last_exit = exit;
        if let Exit::Miss { .. } = exit {
            for probe in self.cx.recordings.probes_for_miss(occupant.vcpu.hart.retired()) {
                self.notify(seat, Note::Probe(probe));
            }
        }
    }

    pub(super) fn count_message(&self, message: &Message) {
        match message {
            Message::Fence(..) | Message::Fenced(_) => self.cx.meter.add(Count::FenceMessages, 1),
            Message::Letter(_) => self.cx.meter.add(Count::Letters, 1),
            _ => {}
        }
    }

    /// Fills in what only the machine knows.
    pub fn read_dials(&self, readings: &mut Readings) {
        readings.placement = (0..self.view.shape.vcpus).map(|vcpu| (self.host_of(VcpuId(vcpu)), 1)).collect();
        let age = || self.cx.host.now().saturating_sub(self.staging.lock().committed_at);
        readings.checkpoint_age = self.view.shape.protect.then(age);
        if self.view.stripes.iter().any(|stripe| !stripe.seeded) {
            readings.rebuild_pages =
                self.shards.iter().map(|shard| shard.lock().vault.rows_left() as u64).sum();
        }
    }
}

fn doing_in(seat: &SeatState) -> Doing {
    let Some(occupant) = &seat.occupant else { return Doing::Running };
    match occupant.last_exit {
        Exit::Miss { .. } if occupant.parked => Doing::Page,
        _ if occupant.parked => Doing::Fence,
        _ if seat.scheduled => Doing::Core,
        _ if occupant.vcpu.hart.unanswered().is_some() => Doing::Device,
        _ => Doing::Idle,
    }
}
