//! Running a vCPU for one slice.
//!
//! An access that needs a missing page parks the vCPU, with the instruction not begun. So it can be roused from that
//! wait to take an interrupt.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_coherence::{User, Waiter};
use spanvm_cpu::{Bus, Exit, Hart, Lookup, Privilege, Satp, Tlb};
use spanvm_interrupts::{Action, Letter, Post};
use spanvm_jit::Translator;
use spanvm_memory::Frame;
use spanvm_profile::Count;
use spanvm_units::{Access, GuestTime, Lane, PageNumber};

use super::turns::Turn;
use super::{Loans, Machine};
use crate::foresight::RecentLoads;
use crate::runs::Runs;
use crate::schedule::Task;
use crate::seat::{Note, Occupant, SeatState, Sequel};
use crate::timesheet::Wait;
use crate::tlbs::Fenced;
use crate::waiting::Effort;
use crate::wire::Claim;
use crate::{Worked, Worker};

/// The longest that a worker stays away from the network and the other vCPUs.
const INTERPRETED_SLICE_INSTRUCTIONS: u64 = 20_000;
const TRANSLATED_SLICE_INSTRUCTIONS: u64 = 200_000;
const EARLY_PIECES_INSTRUCTIONS: [u64; 2] = [8_000, 32_000];
/// A vCPU that was spinning is likely to be so still.
const SPINNERS_SLICE_INSTRUCTIONS: u64 = 200;

/// A kernel's tick touches data that every vCPU shares. When that is slow, ticks come less often, so that a vCPU spends
/// several times as long between them as it has waited in the kernel.
const HELD_INSTRUCTIONS_PER_NANO: u64 = 16;
const HELD_TIME_PER_WAIT: u64 = 8;
const MOST_HELD_INSTRUCTIONS: u64 = 100_000_000;

/// Guest memory, as the vCPU in one seat sees it.
pub(super) struct SeatBus<'a> {
    machine: &'a Machine,
    user: User,
    /// The address space for which the TLB was lent.
    satp: Satp,
    fenced: &'a mut Fenced,
    recent_loads: &'a mut RecentLoads,
    missed_load: bool,
    runs: &'a mut Runs,
    loans: &'a mut Loans,
    attention: &'a AtomicBool,
}

impl SeatBus<'_> {
    /// Whether a hart may still use its TLB. For any other address space, that may have another vCPU's old translations.
    pub fn suits(&self, hart: &Hart) -> bool {
        hart.satp() == self.satp
    }
}

impl Bus for SeatBus<'_> {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        if page.0 >= self.machine.view.shape.ram_pages {
            return Lookup::NotRam;
        }
        if access == Access::Write {
            self.machine.cx.foresight.handle_store(
                self.recent_loads,
                page,
                !self.machine.gathering.is_gathered(),
            );
        }
        self.machine.note_use(self.runs, page, access);
        let mapped = self.machine.map(page, access, self.user, self.loans);
        if self.loans.are_many() {
            self.attention.store(true, Relaxed);
        }
        match mapped {
            Some((frame, Access::Read)) => Lookup::Present(frame),
            Some((frame, Access::Write)) => Lookup::Writable(frame),
            None => Lookup::Missing,
        }
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        self.machine.seal(page, self.user)
    }

    fn note_missed_load(&mut self) {
        self.missed_load = true;
    }

    fn note_fence(&mut self, range: Option<Range<u64>>, asid: Option<u16>) {
        self.fenced.add_done(self.user, range, asid);
    }

    fn now(&self) -> GuestTime {
        self.machine.now()
    }
}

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

    /// Runs a vCPU with a borrowed TLB, and accounts for its time.
    fn run_slice(&self, seat: usize, occupant: &mut Occupant, worker: &mut Worker) -> Exit {
        let Occupant {
            vcpu,
            fenced,
            pins,
            habits,
            haste,
            recent_loads,
            timesheet,
            last_exit,
            clues,
            runs,
            ..
        } = occupant;
        let (before, hart) = (vcpu.hart.retired(), &mut vcpu.hart);
        let fought_ticks = timesheet.begin_slice(self.now());
        if fought_ticks > 0 && hart.privilege() == Privilege::Supervisor {
            hart.hold_timer(
                fought_ticks * GuestTime::NANOS_PER_TICK * HELD_INSTRUCTIONS_PER_NANO,
                MOST_HELD_INSTRUCTIONS,
                fought_ticks * HELD_TIME_PER_WAIT,
            );
        }
        let (user, mut tlb) = self.tlbs.lend(seat, hart, fenced, worker.tlb);
        let attention = &self.seats[seat].attention;
        let mut bus = SeatBus {
            machine: self,
            user,
            satp: hart.satp(),
            fenced,
            recent_loads,
            missed_load: false,
            runs,
            loans: &mut worker.loans,
            attention,
        };
        let limit = if *last_exit == Exit::Spin {
            Some(SPINNERS_SLICE_INSTRUCTIONS)
        } else {
            // No other node waits for the pins of gathered vCPUs.
            pins.instructions_left(before)
                .filter(|_| !self.gathering.is_gathered())
                .or(haste.instructions_left(hart))
        };
        let mut exit = match habits.turn_on.take() {
            Some(page) => self.take_turn(Turn { page, hart, tlb: &mut tlb, bus: &mut bus, attention }),
            None => self.execute_watching(hart, &mut tlb, &mut bus, limit, attention),
        };
        if exit == Exit::Limit && bus.suits(hart) {
            exit = spanvm_cpu::run_looking_for_spin(hart, &mut tlb, &mut bus);
        }
        if let (Exit::Miss { page, access }, true) = (&mut exit, bus.missed_load) {
            *access = self.cx.foresight.handle_load_miss(recent_loads, *page, hart.pc);
        }
        if let Exit::Miss { page, access } = &mut exit {
            habits.handle_miss(*page, *access);
            if *last_exit == Exit::Spin {
                self.cx.sharing.handle_wait(*page);
            }
            if self.joins_crowd(*page, habits) {
                *access = Access::Write;
            } else if self.should_visit(*page, habits) {
                habits.visiting = self
                    .send_visitor(hart, (user, &mut tlb), pins, *page, haste.is_on(hart))
                    .then_some(*page);
            }
        }
        *clues = self.clues_to(hart, &tlb, exit);
        self.tlbs.take_back(user, tlb, |page| self.handle_unmapped(page));
        worker.tlb = user;
        self.return_loans(&mut worker.loans);

        let instructions = hart.retired().wrapping_sub(before);
        self.cx.meter.add(Count::Instructions, instructions);
        let is_short_of_room =
            exit != Exit::Spin && self.gathering.is_gathered() && !self.has_respite && self.cx.pool.is_full();
        worker.stint.handle_slice(instructions, hart.privilege());
        self.schedule.handle_slice(
            worker,
            seat,
            Effort { instructions, misses: matches!(exit, Exit::Miss { .. }).into() },
            is_short_of_room,
        );
        let wait = match exit {
            Exit::Limit => Wait::Core,
            // Turns already give the page one node's speed, so gathering would gain nothing.
            Exit::Miss { .. } if habits.turn_on.is_some() => Wait::Other,
            Exit::Miss { page, .. } => self.contested.wait_for(page),
            _ => Wait::Other,
        };
        timesheet.end_slice(self.now(), (exit != Exit::Spin).then_some(instructions), wait);
        if let Some(sheet) = timesheet.poll_full() {
            self.gathering.handle_timesheet(sheet);
        }
        exit
    }

    /// Ends every slice early. For a vCPU that is not running, that is its next.
    pub fn call_back_vcpus(&self) {
        self.seats.iter().for_each(|seat| seat.attention.store(true, Relaxed));
    }

    pub(super) fn translator(&self) -> Option<&Translator> {
        self.cx.translator.as_ref().filter(|_| !self.view.shape.interpret)
    }

    pub(super) fn slice_instructions(&self) -> u64 {
        if self.translator().is_some() {
            TRANSLATED_SLICE_INSTRUCTIONS
        } else {
            INTERPRETED_SLICE_INSTRUCTIONS
        }
    }

    /// As [`Machine::execute`], but it looks for a spin early too: a parked vCPU often holds the lock that another wants.
    fn execute_watching(
        &self,
        hart: &mut Hart,
        tlb: &mut Tlb,
        bus: &mut SeatBus,
        limit: Option<u64>,
        attention: &AtomicBool,
    ) -> Exit {
        let mut left = limit.unwrap_or(self.slice_instructions());
        for piece in EARLY_PIECES_INSTRUCTIONS {
            if left < 2 * piece {
                break;
            }
            let exit = match self.execute(hart, tlb, bus, Some(piece), attention) {
                Exit::Limit if bus.suits(hart) => spanvm_cpu::run_looking_for_spin(hart, tlb, bus),
                exit => return exit,
            };
            if exit != Exit::Limit || attention.load(Relaxed) {
                return exit;
            }
            left -= piece;
        }
        self.execute(hart, tlb, bus, Some(left), attention)
    }

    pub(super) fn execute(
        &self,
        hart: &mut Hart,
        tlb: &mut Tlb,
        bus: &mut SeatBus,
        limit: Option<u64>,
        attention: &AtomicBool,
    ) -> Exit {
        assert!(bus.suits(hart), "a slice ends with its address space");
        let limit = limit.unwrap_or(self.slice_instructions());
        match self.translator() {
            Some(translator) => translator.run(hart, tlb, bus, limit, attention),
            None => spanvm_cpu::run(hart, tlb, bus, limit, attention),
        }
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
                if access == Access::Write && occupant.write_missed_at.replace(retired) == Some(retired) {
                    self.shard(page).raise_claim(page, Claim::Overdraft);
                } else if access == Access::Write && occupant.haste.is_on(&occupant.vcpu.hart) {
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
