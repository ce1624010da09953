//! A slice: a vCPU out of its seat, with a borrowed TLB, until it must wait or has had its share.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_coherence::User;
use spanvm_cpu::{Bus, Exit, Hart, Lookup, Privilege, Satp, Tlb};
use spanvm_jit::Translator;
use spanvm_memory::Frame;
use spanvm_profile::Count;
use spanvm_units::{Access, GuestTime, PageNumber};

use super::turns::Turn;
use super::{Loans, Machine};
use crate::Worker;
use crate::foresight::RecentLoads;
use crate::runs::Runs;
use crate::schedule::Rank;
use crate::seat::Occupant;
use crate::timesheet::Wait;
use crate::tlbs::Fenced;
use crate::waiting::Effort;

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
        self.fenced.add_done(self.user.0.into(), range, asid);
    }

    fn now(&self) -> GuestTime {
        self.machine.now()
    }
}

impl Machine {
    pub(super) fn run_slice(&self, seat: usize, occupant: &mut Occupant, worker: &mut Worker) -> Exit {
        let before = occupant.vcpu.hart.retired();
        if occupant.rank() == Rank::Ordinary {
            occupant.quantum = self.schedule.new_quantum(worker);
        }
        self.begin_slice(occupant);
        let (user, mut tlb) = self.tlbs.lend(seat, &occupant.vcpu.hart, &mut occupant.fenced, worker.tlb);
        let mut exit = self.run_with(seat, occupant, (user, &mut tlb), &mut worker.loans);
        if let Exit::Miss { page, access } = &mut exit {
            *access = self.choose_how_to_get(*page, *access, occupant, (user, &mut tlb));
        }
        occupant.clues = self.clues_to(&occupant.vcpu.hart, &tlb, exit);
        self.tlbs.take_back(user, tlb, &mut occupant.fenced, |page| self.handle_unmapped(page));
        worker.tlb = user;
        self.return_loans(&mut worker.loans);
        let instructions = occupant.vcpu.hart.retired().wrapping_sub(before);
        self.end_slice(seat, occupant, worker, instructions, exit);
        exit
    }

    fn begin_slice(&self, Occupant { vcpu, timesheet, .. }: &mut Occupant) {
        let fought_ticks = timesheet.begin_slice(self.now());
        if fought_ticks > 0 && vcpu.hart.privilege() == Privilege::Supervisor {
            vcpu.hart.hold_timer(
                fought_ticks * GuestTime::NANOS_PER_TICK * HELD_INSTRUCTIONS_PER_NANO,
                MOST_HELD_INSTRUCTIONS,
                fought_ticks * HELD_TIME_PER_WAIT,
            );
        }
    }

    /// How soon a slice should end, if that is sooner than usual.
    fn early_limit(&self, Occupant { vcpu, pins, haste, last_exit, .. }: &Occupant) -> Option<u64> {
        if *last_exit == Exit::Spin {
            return Some(SPINNERS_SLICE_INSTRUCTIONS);
        }
        // No other node waits for the pins of gathered vCPUs.
        let pinned = pins.instructions_left(vcpu.hart.retired()).filter(|_| !self.gathering.is_gathered());
        pinned.or(haste.instructions_left(&vcpu.hart))
    }

    fn run_with(
        &self,
        seat: usize,
        occupant: &mut Occupant,
        (user, tlb): (User, &mut Tlb),
        loans: &mut Loans,
    ) -> Exit {
        let (limit, attention) = (self.early_limit(occupant), &self.seats[seat].attention);
        let Occupant { vcpu, fenced, habits, recent_loads, runs, .. } = occupant;
        let (satp, hart) = (vcpu.hart.satp(), &mut vcpu.hart);
        let bus = &mut SeatBus {
            machine: self,
            user,
            satp,
            fenced,
            recent_loads,
            missed_load: false,
            runs,
            loans,
            attention,
        };
        let mut exit = match habits.turn_on.take() {
            Some(page) => self.take_turn(Turn { page, hart, tlb, bus, attention }),
            None => self.execute_watching(hart, tlb, bus, limit, attention),
        };
        if exit == Exit::Limit && bus.suits(hart) {
            exit = spanvm_cpu::run_looking_for_spin(hart, tlb, bus);
        }
        if let (Exit::Miss { page, access }, true) = (&mut exit, bus.missed_load) {
            *access = self.cx.foresight.handle_load_miss(recent_loads, *page, hart.pc);
        }
        exit
    }

    /// Has a vCPU take turns on a page that it has missed, or visit it, or neither. Returns what to ask for.
    fn choose_how_to_get(
        &self,
        page: PageNumber,
        access: Access,
        Occupant { vcpu, pins, habits, haste, last_exit, .. }: &mut Occupant,
        tlb: (User, &mut Tlb),
    ) -> Access {
        habits.handle_miss(page, access);
        if *last_exit == Exit::Spin {
            self.cx.sharing.handle_wait(page);
        }
        if self.joins_crowd(page, habits) {
            return Access::Write;
        }
        if self.should_visit(page, habits) {
            let is_hasty = haste.is_on(&vcpu.hart);
            habits.visiting = self.send_visitor(&vcpu.hart, tlb, pins, page, is_hasty).then_some(page);
        }
        access
    }

    /// Tells all who keep accounts.
    fn end_slice(
        &self,
        seat: usize,
        occupant: &mut Occupant,
        worker: &mut Worker,
        instructions: u64,
        exit: Exit,
    ) {
        let Occupant { vcpu, habits, timesheet, quantum, .. } = occupant;
        self.cx.meter.add(Count::Instructions, instructions);
        let is_short_of_room =
            exit != Exit::Spin && self.gathering.is_gathered() && !self.has_respite && self.cx.pool.is_full();
        worker.has_run_program |= vcpu.hart.privilege() == Privilege::User;
        quantum
            .handle_slice(instructions, exit != Exit::Limit || instructions < self.slice_instructions() / 2);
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
}
