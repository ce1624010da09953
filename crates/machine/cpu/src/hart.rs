//! A hart's whole state, as plain data.
//!
//! Nothing that matters to the guest lives anywhere else, so a copy of a [`Hart`] is a checkpoint. That
//! includes a device access or SBI call that awaits its answer: until then `pc` names the instruction that
//! asked, and the hart must not be run.

use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, VcpuId};

use crate::bus::{AccessFault, DeviceAccess, Exit};
use crate::csr::{Csrs, status};
use crate::instruction::Register;
use crate::interrupts::InterruptController;
use crate::tick::Tick;
use crate::trap::{Exception, Line, Purpose};
use crate::walk::Satp;

const A0: usize = 10;
const A1: usize = 11;

/// How late a timer may be, unless it is thinned.
const LATEST_TIMER: u64 = GuestTime::TICKS_PER_SECOND;
/// How late any hold may make it, if the last [tick](Tick) was slow enough. A kernel gives a task that has woken its turn
/// at a tick, so whoever awaits an answer from a busy guest waits this long, and perhaps twice.
const SHORTEST_HOLD: u64 = GuestTime::TICKS_PER_SECOND / 5;
/// A timer that is set this far ahead is no tick, and cannot crowd out other work. So it is never held back.
const DISTANT_TIMER: u64 = GuestTime::TICKS_PER_SECOND / 5;

/// A virtual CPU.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub struct Hart {
    /// The integer registers. The first is always zero.
    pub x: [u64; 32],
    /// The floating-point registers.
    pub f: [u64; 32],
    /// The address of the next instruction, which is always even.
    pub pc: u64,
    /// The interrupts that other harts and devices have sent.
    pub interrupts: InterruptController,
    pub(crate) privilege: Privilege,
    pub(crate) csrs: Csrs,
    pub(crate) reservation: Reservation,
    pub(crate) waiting: Option<Waiting>,
    pub(crate) retired: u64,
    /// How many instructions are to run between two timer interrupts, and the count at which they will have.
    pub(crate) timer_spacing: u64,
    timer_spaced_until: u64,
    /// A later count, that the timer waits for only [briefly](Hart::hold_timer).
    timer_held_until: u64,
    timer_held_ticks: u64,
    /// The last deadline that was seen from [afar](DISTANT_TIMER).
    distant_deadline: GuestTime,
    pub(crate) tick: Tick,
    /// When it last ran for more than a poll. Only whoever schedules it uses this.
    pub headway_at: GuestTime,
    id: VcpuId,
}

/// A privilege mode. The hypervisor stands in for machine mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Privilege {
    /// U-mode.
    User,
    /// S-mode.
    Supervisor,
}

/// What the last LR read. Its SC succeeds if the word still holds that value, and nothing has ended the reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// The word's guest-physical address.
    pub address: u64,
    /// 4 or 8.
    pub bytes: u8,
    /// The word's value, zero-extended.
    pub value: u64,
}

impl Reservation {
    pub(crate) const NONE: Self = Self { address: 0, bytes: 0, value: 0 };
}

/// An instruction that awaits an answer from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Waiting {
    Device { access: DeviceAccess, virtual_address: u64, destination: Option<Destination>, length: u8 },
    Sbi,
}

/// Where a load puts its value, and how it widens it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Destination {
    Signed(Register),
    Unsigned(Register),
    Float(Register),
}

impl Hart {
    /// A hart as it is at reset, to be given an entry point by [`Self::start`].
    pub fn new(id: VcpuId) -> Self {
        Self {
            x: [0; 32],
            f: [0; 32],
            pc: 0,
            interrupts: InterruptController::default(),
            privilege: Privilege::Supervisor,
            csrs: Csrs::default(),
            reservation: Reservation::NONE,
            waiting: None,
            retired: 0,
            headway_at: GuestTime(0),
            timer_spacing: 0,
            timer_spaced_until: 0,
            timer_held_until: 0,
            timer_held_ticks: 0,
            distant_deadline: Csrs::NEVER,
            tick: Tick::default(),
            id,
        }
    }

    /// Enters the state that SBI's `hart_start` promises. The timer and queued interrupts are kept.
    pub fn start(&mut self, pc: u64, opaque: u64) {
        self.pc = pc & !1;
        self.x[A0] = self.id.0.into();
        self.x[A1] = opaque;
        self.privilege = Privilege::Supervisor;
        self.csrs.satp = 0;
        self.csrs.sstatus &= !status::SIE;
        self.reservation = Reservation::NONE;
        self.waiting = None;
    }

    /// A copy that has no interrupt pending or enabled.
    pub fn without_interrupts(&self) -> Self {
        let mut csrs = self.csrs.clone();
        csrs.sie = 0;
        Self { interrupts: InterruptController::default(), csrs, ..*self }
    }

    /// The same, but it can still [tell](Self::poll_timer) when this hart's timer would interrupt it.
    pub fn for_loan(&self) -> Self {
        let mut copy = self.without_interrupts();
        copy.csrs.stimecmp = self.timer_deadline().unwrap_or(Csrs::NEVER);
        copy
    }

    /// Whether the timer's line is raised by now.
    pub fn poll_timer(&mut self, now: GuestTime) -> bool {
        self.observe_time(now);
        self.csrs.timer_pending
    }

    /// Whether such a copy may run on a [tentative](crate::Bus::is_tentative) bus. With no translation, its loads would find
    /// in the TLB the page tables that it has walked before, and the bus would not hear of them.
    pub fn may_be_tentative(&self) -> bool {
        self.privilege == Privilege::User && !self.satp().is_bare()
    }

    /// Goes on from where [such a copy](Self::without_interrupts) has got to, on a [tentative](crate::Bus::is_tentative) bus.
    pub fn catch_up_with(&mut self, copy: &Self) {
        assert!([self.privilege, copy.privilege] == [Privilege::User; 2], "the copy has run only a program");
        (self.x, self.f, self.pc) = (copy.x, copy.f, copy.pc);
        (self.reservation, self.retired) = (copy.reservation, copy.retired);
        let Csrs { fflags, frm, sstatus, .. } = copy.csrs;
        (self.csrs.fflags, self.csrs.frm, self.csrs.sstatus) = (fflags, frm, sstatus);
    }

    /// The hart's number.
    pub fn id(&self) -> VcpuId {
        self.id
    }

    /// The mode that the hart is in.
    pub fn privilege(&self) -> Privilege {
        self.privilege
    }

    /// The address space that the hart is in. It changes only at the end of a run.
    pub fn satp(&self) -> Satp {
        Satp(self.csrs.satp)
    }

    /// How many instructions have completed. One that traps does not count.
    pub fn retired(&self) -> u64 {
        self.retired
    }

    /// The word that an SC would write, or a `wrs` waits on.
    pub fn reservation(&self) -> Option<Reservation> {
        Some(self.reservation).filter(|reservation| *reservation != Reservation::NONE)
    }

    /// Makes the next SC fail, unless an LR comes first.
    #[inline(always)]
    pub fn end_reservation(&mut self) {
        self.reservation = Reservation::NONE;
    }

    /// The exit that has not been answered yet, if any.
    pub fn unanswered(&self) -> Option<Exit> {
        self.waiting.map(|waiting| match waiting {
            Waiting::Device { access, .. } => Exit::Device(access),
            Waiting::Sbi => Exit::Sbi,
        })
    }

    /// Answers [`Exit::Device`]. A store ignores the value.
    pub fn complete_device(&mut self, result: Result<u64, AccessFault>) {
        let Some(Waiting::Device { access, virtual_address, destination, length }) = self.waiting.take()
        else {
            panic!("hart {} awaits no device", self.id);
        };
        let Ok(value) = result else {
            let purpose = if access.store.is_some() { Purpose::Store } else { Purpose::Load };
            return self.raise(Exception::AccessFault(purpose, virtual_address));
        };
        if let Some(destination) = destination {
            self.deliver(destination, access.bytes.into(), value);
        }
        self.end_reservation();
        self.retire(length);
    }

    /// Registers `a0` to `a7`.
    pub fn sbi_arguments(&self) -> [u64; 8] {
        std::array::from_fn(|n| self.x[A0 + n])
    }

    /// Answers [`Exit::Sbi`].
    pub fn complete_sbi(&mut self, error: i64, value: u64) {
        assert_eq!(self.waiting.take(), Some(Waiting::Sbi), "hart {} awaits no SBI call", self.id);
        self.x[A0] = error as u64;
        self.x[A1] = value;
        self.retire(4);
    }

    /// Answers [`Exit::Device`] or [`Exit::Sbi`] with "not now": the instruction has not been begun.
    pub fn retry(&mut self) {
        self.waiting = None;
    }

    /// Sets `stimecmp`, as SBI's `set_timer` does.
    pub fn set_timer(&mut self, deadline: GuestTime) {
        self.csrs.stimecmp = deadline;
        self.csrs.timer_pending = false;
    }

    /// Holds each timer interrupt back until so many instructions have run since the last, or the hart waits
    /// for it, or it is [late](Tick). A hart that misses a lot would otherwise do nothing but handle ticks.
    pub fn space_timer_interrupts(&mut self, instructions: u64) {
        self.timer_spacing = instructions;
    }

    /// Counts a wait as so many of the instructions that [space](Hart::space_timer_interrupts) timer interrupts.
    pub fn count_wait(&mut self, instructions: u64) {
        self.timer_spaced_until = self.timer_spaced_until.saturating_sub(instructions);
    }

    /// Holds the next timer interrupt back for so many more instructions, but for no more than `most` from now,
    /// nor for longer than the `ticks` of its holds add up to, if that is more than a fifth of a second.
    pub fn hold_timer(&mut self, instructions: u64, most: u64, ticks: u64) {
        self.timer_held_ticks = self.timer_held_ticks.saturating_add(ticks);
        let until = self.timer_held_until.max(self.timer_spaced_until);
        let held = until.saturating_sub(self.retired).saturating_add(instructions);
        self.timer_held_until = self.retired.saturating_add(held.min(most));
    }

    /// Ends every hold, and lets so many instructions run before the next timer interrupt.
    pub(crate) fn reset_timer_holds(&mut self, instructions: u64) {
        (self.timer_spaced_until, self.timer_held_until) = (self.retired + instructions, 0);
        self.timer_held_ticks = 0;
    }

    /// A pause ends a slice, and takes as long as many instructions. It may be the timer that the hart is waiting for.
    pub(crate) fn count_pause(&mut self) {
        const PAUSE_INSTRUCTIONS: u64 = 100;
        if !self.are_interrupts_masked() {
            self.timer_spaced_until = self.timer_spaced_until.saturating_sub(PAUSE_INSTRUCTIONS);
            self.timer_held_until = self.timer_held_until.saturating_sub(PAUSE_INSTRUCTIONS);
        }
    }

    /// Says whether its ticks are [thinned](Tick).
    pub fn thin_ticks(&mut self, is_thinned: bool) {
        self.tick.is_thinned = is_thinned;
    }

    /// When the guest has asked for its timer, if it has.
    pub fn timer_deadline(&self) -> Option<GuestTime> {
        let is_enabled = self.csrs.sie & Line::Timer.bit() != 0;
        (is_enabled && self.csrs.stimecmp != Csrs::NEVER).then_some(self.csrs.stimecmp)
    }

    /// When the timer will end a `wfi`, if it ever will.
    pub fn alarm(&self) -> Option<GuestTime> {
        self.timer_deadline().map(|deadline| GuestTime(deadline.0.saturating_add(self.timer_delay(0))))
    }

    /// How late the timer is, if its holds ask for so long.
    fn timer_delay(&self, held_ticks: u64) -> u64 {
        if self.csrs.timer_pending || self.csrs.stimecmp == self.distant_deadline {
            return 0;
        }
        held_ticks.min(self.tick.longest_hold_ticks()).max(self.tick.thinning_ticks(self.id))
    }

    /// Whether another hart or a device has raised a line that is enabled.
    pub fn is_called(&self) -> bool {
        self.interrupts.raised_lines() & self.csrs.sie != 0
    }

    /// Whether a `wfi` would end now.
    pub fn has_wakeup(&self, now: GuestTime) -> bool {
        self.is_called() || self.alarm().is_some_and(|alarm| alarm <= now)
    }

    pub(crate) fn observe_time(&mut self, now: GuestTime) {
        if self.csrs.stimecmp.0.saturating_sub(now.0) >= DISTANT_TIMER {
            self.distant_deadline = self.csrs.stimecmp;
        }
        let held_ticks = match self.retired {
            retired if retired < self.timer_spaced_until => LATEST_TIMER,
            retired if retired < self.timer_held_until => {
                self.timer_held_ticks.clamp(SHORTEST_HOLD, LATEST_TIMER)
            }
            _ => 0,
        };
        self.csrs.timer_pending = self.csrs.stimecmp.0.saturating_add(self.timer_delay(held_ticks)) <= now.0;
        self.tick.handle_time(now, self.csrs.timer_pending);
    }

    #[inline(always)]
    pub(crate) fn get(&self, register: Register) -> u64 {
        self.x[register.index()]
    }

    #[inline(always)]
    pub(crate) fn set(&mut self, register: Register, value: u64) {
        self.x[register.index()] = value;
        self.x[0] = 0;
    }

    #[inline(always)]
    pub(crate) fn set_float(&mut self, register: Register, value: u64) {
        self.f[register.index()] = value;
        self.csrs.sstatus |= status::FS;
    }

    /// Widens the low `bytes` bytes of a loaded value into a register.
    #[inline(always)]
    pub(crate) fn deliver(&mut self, destination: Destination, bytes: usize, value: u64) {
        let spare = 64 - 8 * bytes;
        let mask = u64::MAX >> spare;
        match destination {
            Destination::Signed(rd) => self.set(rd, ((value as i64) << spare >> spare) as u64),
            Destination::Unsigned(rd) => self.set(rd, value & mask),
            Destination::Float(rd) => self.set_float(rd, value | !mask),
        }
    }

    pub(crate) fn retire(&mut self, length: u8) {
        self.pc = self.pc.wrapping_add(length.into());
        self.retired += 1;
    }
}
