//! Running a vCPU for one slice.
//!
//! An access that needs a missing page parks the vCPU, with the instruction not begun.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_coherence::Waiter;
use spanvm_cpu::{Bus, Exit, Hart, Lookup, Tlb};
use spanvm_interrupts::Action;
use spanvm_memory::Frame;
use spanvm_units::{Access, Block, GuestTime, Lane, PageNumber};

use super::Machine;
use crate::foresight::RecentLoads;
use crate::line_tlb::LineTlb;
use crate::schedule::Task;
use crate::seat::{Note, Occupant, SeatState, Sequel};
use crate::{Worked, Worker};

/// The longest that a worker stays away from the network and the other vCPUs.
const INTERPRETED_SLICE_INSTRUCTIONS: u64 = 20_000;
const TRANSLATED_SLICE_INSTRUCTIONS: u64 = 200_000;

/// Guest memory, as the vCPU in one seat sees it.
struct SeatBus<'a> {
    machine: &'a Machine,
    user: Waiter,
    recent_loads: &'a mut RecentLoads,
    lines: &'a mut LineTlb,
    /// The line that was last called missing, unless that was a whole page.
    missed_line: Option<u8>,
    missed_fetch: bool,
    checked: u64,
    missed_load: bool,
}

impl SeatBus<'_> {
    fn map(&mut self, block: Block, access: Access) -> Option<Frame> {
        if access == Access::Write {
            self.machine.cx.foresight.handle_store(self.recent_loads, block);
        }
        self.machine.map(block, access, self.user)
    }
}

impl Bus for SeatBus<'_> {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        if page.0 >= self.machine.view.shape.ram_pages {
            return Lookup::NotRam;
        }
        (self.missed_line, self.missed_fetch) = (None, false);
        if self.machine.hints.is_split(page) {
            return Lookup::Split;
        }
        self.map(page.into(), access).map_or(Lookup::Missing, Lookup::Present)
    }

    fn line(&mut self, page: PageNumber, offset: usize, access: Access) -> Option<Frame> {
        let line = Block::line_at(page, offset);
        (self.missed_line, self.checked) = (line.line, self.checked + 1);
        if let Some(page) = self.lines.count(line) {
            self.machine.complain(page);
        }
        self.lines
            .frame(line, access)
            .or_else(|| self.map(line, access).inspect(|&frame| self.lines.insert(line, access, frame)))
    }

    fn note_missed_fetch(&mut self) {
        self.missed_fetch = true;
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        self.machine.seal(page, self.user)
    }

    fn note_missed_load(&mut self) {
        self.missed_load = true;
    }

    fn now(&self) -> GuestTime {
        self.machine.now()
    }
}

impl Machine {
    pub(super) fn run_vcpu(&self, seat: usize, worker: &mut Worker) -> Worked {
        let mut occupant =
            self.seats[seat].lock().occupant.take().expect("a seat is scheduled once at a time");
        if let Some(since) = occupant.wasting_since.take() {
            self.thrashing.handle_waste(self.now().0 - since.0);
        }
        let Occupant { vcpu, tlb, lines, pins, recent_loads, .. } = &mut *occupant;
        let limit = pins.instructions_left(vcpu.hart.retired());
        let mut bus = SeatBus {
            machine: self,
            user: Waiter(seat as u16),
            recent_loads,
            lines,
            missed_line: None,
            missed_fetch: false,
            checked: 0,
            missed_load: false,
        };
        let before = vcpu.hart.retired();
        let mut exit = self.execute(&mut vcpu.hart, tlb, &mut bus, limit, &self.seats[seat].attention);
        self.cx.instructions.fetch_add(vcpu.hart.retired().wrapping_sub(before), Relaxed);

        let SeatBus { missed_line: line, missed_fetch, missed_load, checked, .. } = bus;
        self.cx.checked.fetch_add(checked, Relaxed);
        if let (Exit::Miss { page, .. }, true) = (exit, missed_fetch) {
            self.insist(page);
        }
        if let (Exit::Miss { page, access }, true) = (&mut exit, missed_load) {
            *access =
                self.cx.foresight.handle_load_miss(recent_loads, Block { page: *page, line }, vcpu.hart.pc);
        }

        let unpin = |page| self.unpin(page);
        match exit {
            Exit::Miss { page, access } => {
                pins.handle_miss(Block { page, line }, access, vcpu.hart.retired(), unpin)
            }
            Exit::Limit if self.seats[seat].attention.load(Relaxed) => {
                pins.handle_pause(vcpu.hart.retired(), unpin)
            }
            _ => pins.clear(unpin),
        }
        let worked = if matches!(exit, Exit::Spin) { Worked::Spun } else { Worked::Yes };
        self.handle_exit(seat, &mut occupant, exit, line);
        self.put_down(seat, occupant, worker);
        worked
    }

    /// Ends every slice early. For a vCPU that is not running, that is its next.
    pub fn call_back_vcpus(&self) {
        self.seats.iter().for_each(|seat| seat.attention.store(true, Relaxed));
    }

    fn execute(
        &self,
        hart: &mut Hart,
        tlb: &mut Tlb,
        bus: &mut SeatBus,
        limit: Option<u64>,
        attention: &AtomicBool,
    ) -> Exit {
        match self.cx.translator.as_ref().filter(|_| !self.view.shape.interpret) {
            Some(translator) => {
                translator.run(hart, tlb, bus, limit.unwrap_or(TRANSLATED_SLICE_INSTRUCTIONS), attention)
            }
            None => {
                spanvm_cpu::run(hart, tlb, bus, limit.unwrap_or(INTERPRETED_SLICE_INSTRUCTIONS), attention)
            }
        }
    }

    fn handle_exit(&self, seat: usize, occupant: &mut Occupant, exit: Exit, line: Option<u8>) {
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
                    self.expect_second_half(Block { page, line });
                }
                occupant.parked = true;
                occupant.wasting_since = self.thrashing.handle_miss(page).then(|| self.now());
                self.handle_miss(Block { page, line }, access, Waiter(seat as u16));
            }
        }
        occupant.vcpu.handle_progress(&mut actions);
        occupant.parked |= actions.iter().any(|action| matches!(action, Action::Fence(..)));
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
        if state.scheduled {
            self.schedule.keep(worker, Task::Seat(seat), !occupant.pins.is_empty());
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
        let Some(occupant) = state.occupant.as_mut().filter(|_| !state.scheduled) else { return };
        if self.poll_runnable(seat, occupant) {
            state.scheduled = true;
            self.enqueue(Task::Seat(seat), !occupant.pins.is_empty());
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

    fn carry_out(&self, seat: usize, Sequel { actions, unmapped, fenced }: Sequel) {
        unmapped.into_iter().for_each(|page| self.handle_unmapped(page));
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
