//! Traps: entering the supervisor's handler and coming back (privileged specification, section 10.1).
//!
//! Every exception is precise: the instruction that raised it has changed no register and no data.
//! Entering or leaving a handler ends the reservation, so an SC never pairs with another task's LR.

use spanvm_units::Access;

use crate::csr::status;
use crate::hart::{Hart, Privilege, Reservation};

/// Why memory is accessed. An AMO, an SC and `cbo.zero` count as stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Fetch,
    Load,
    Store,
}

impl Purpose {
    pub fn access(self) -> Access {
        if self == Self::Store { Access::Write } else { Access::Read }
    }
}

/// An exception, with what `stval` will say: a virtual address, or an instruction's bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exception {
    Misaligned(Purpose, u64),
    AccessFault(Purpose, u64),
    PageFault(Purpose, u64),
    IllegalInstruction(u32),
    Breakpoint,
    UserCall,
}

impl Exception {
    fn cause_and_value(self) -> (u64, u64) {
        match self {
            Self::Misaligned(purpose, address) => ([0, 4, 6][purpose as usize], address),
            Self::AccessFault(purpose, address) => ([1, 5, 7][purpose as usize], address),
            Self::PageFault(purpose, address) => ([12, 13, 15][purpose as usize], address),
            Self::IllegalInstruction(bits) => (2, bits.into()),
            Self::Breakpoint => (3, 0),
            Self::UserCall => (8, 0),
        }
    }
}

/// One of the supervisor's interrupt lines, numbered as in `scause`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Line {
    Software = 1,
    Timer = 5,
    External = 9,
}

impl Line {
    const BY_PRIORITY: [Self; 3] = [Self::External, Self::Software, Self::Timer];

    /// The line's bit in `sip` and `sie`.
    pub const fn bit(self) -> u64 {
        1 << self as u64
    }

    /// The line's bit if it is raised, and otherwise zero.
    pub const fn bit_if(self, is_raised: bool) -> u64 {
        if is_raised { self.bit() } else { 0 }
    }
}

impl Hart {
    /// The value of `sip`.
    pub(crate) fn raised_lines(&self) -> u64 {
        self.interrupts.raised_lines() | Line::Timer.bit_if(self.csrs.timer_pending)
    }

    /// The most urgent line that is raised and enabled in `sie`.
    pub(crate) fn top_line(&self) -> Option<Line> {
        let ready = self.raised_lines() & self.csrs.sie;
        Line::BY_PRIORITY.into_iter().find(|line| ready & line.bit() != 0)
    }

    /// The line whose interrupt must be taken before the next instruction.
    #[inline]
    pub(crate) fn due_line(&self) -> Option<Line> {
        (!self.are_interrupts_masked()).then(|| self.top_line())?
    }

    /// Whether the hart is in a handler, or in another stretch that no interrupt may enter.
    #[inline]
    pub fn are_interrupts_masked(&self) -> bool {
        self.privilege == Privilege::Supervisor && self.csrs.sstatus & status::SIE == 0
    }

    /// Whether the hart will enter a handler before its next instruction.
    pub fn is_interrupt_due(&self) -> bool {
        self.due_line().is_some()
    }

    /// Enters the handler if an interrupt is due.
    pub(crate) fn take_interrupt(&mut self) {
        const INTERRUPT: u64 = 1 << 63;
        if let Some(line) = self.due_line() {
            self.enter_handler(INTERRUPT | line as u64, 0);
            if matches!(line, Line::Timer) {
                self.reset_timer_holds(self.timer_spacing);
                self.tick.begin(self.csrs.sepc);
            } else {
                self.tick.handle_call();
            }
            let is_vectored = self.csrs.stvec & 1 != 0;
            if is_vectored {
                self.pc = self.pc.wrapping_add(4 * line as u64);
            }
        }
    }

    pub(crate) fn raise(&mut self, exception: Exception) {
        let (cause, value) = exception.cause_and_value();
        self.enter_handler(cause, value);
    }

    fn enter_handler(&mut self, cause: u64, value: u64) {
        self.tick.handle_trap();
        let csrs = &mut self.csrs;
        (csrs.sepc, csrs.scause, csrs.stval) = (self.pc, cause, value);
        csrs.set_status(status::SPP, self.privilege == Privilege::Supervisor);
        csrs.set_status(status::SPIE, csrs.sstatus & status::SIE != 0);
        csrs.set_status(status::SIE, false);
        self.pc = csrs.stvec & !0b11;
        self.privilege = Privilege::Supervisor;
        self.reservation = Reservation::NONE;
    }

    /// Does the work of `sret`.
    pub(crate) fn leave_handler(&mut self) {
        let csrs = &mut self.csrs;
        self.pc = csrs.sepc;
        self.privilege =
            if csrs.sstatus & status::SPP != 0 { Privilege::Supervisor } else { Privilege::User };
        self.reservation = Reservation::NONE;
        csrs.set_status(status::SIE, csrs.sstatus & status::SPIE != 0);
        csrs.set_status(status::SPIE, true);
        csrs.set_status(status::SPP, false);
        self.tick.handle_return(self.pc, self.privilege == Privilege::User);
    }
}
