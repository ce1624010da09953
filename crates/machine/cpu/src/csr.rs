//! The control and status registers (privileged specification, chapter 10).
//!
//! A stored register only ever holds a legal value: writes are filtered on the way in. Reading has no effect
//! that the guest can see, so every access starts with a read, which also decides whether it is allowed.

use std::mem::offset_of;

use serde::{Deserialize, Serialize};
use spanvm_units::GuestTime;

use crate::bus::Bus;
use crate::hart::{Hart, Privilege};
use crate::trap::Line;
use crate::walk::Satp;

const FFLAGS: u16 = 0x001;
const FRM: u16 = 0x002;
const FCSR: u16 = 0x003;
const SSTATUS: u16 = 0x100;
const SIE: u16 = 0x104;
const STVEC: u16 = 0x105;
const SCOUNTEREN: u16 = 0x106;
const SENVCFG: u16 = 0x10a;
const SSCRATCH: u16 = 0x140;
const SEPC: u16 = 0x141;
const SCAUSE: u16 = 0x142;
const STVAL: u16 = 0x143;
const SIP: u16 = 0x144;
const STIMECMP: u16 = 0x14d;
const SISELECT: u16 = 0x150;
const SIREG: u16 = 0x151;
const STOPEI: u16 = 0x15c;
pub(crate) const SATP: u16 = 0x180;
const CYCLE: u16 = 0xc00;
const TIME: u16 = 0xc01;
const INSTRET: u16 = 0xc02;
const STOPI: u16 = 0xdb0;

const ALL_LINES: u64 = Line::Software.bit() | Line::Timer.bit() | Line::External.bit();
const ALL_COUNTERS: u64 = 0b111;
const SENVCFG_FIOM: u64 = 1;
const SENVCFG_CBZE: u64 = 1 << 7;

/// The fields of `sstatus`.
pub(crate) mod status {
    pub const SIE: u64 = 1 << 1;
    pub const SPIE: u64 = 1 << 5;
    pub const SPP: u64 = 1 << 8;
    /// No bit set means that floating point is off, and both mean that it is dirty.
    pub const FS: u64 = 0b11 << 13;
    pub const SUM: u64 = 1 << 18;
    pub const MXR: u64 = 1 << 19;
    pub const UXL_64: u64 = 2 << 32;
    pub const SD: u64 = 1 << 63;
    pub const WRITABLE: u64 = SIE | SPIE | SPP | FS | SUM | MXR;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Csrs {
    pub fflags: u8,
    pub frm: u8,
    /// Only the writable fields.
    pub sstatus: u64,
    pub sie: u64,
    pub stvec: u64,
    pub sepc: u64,
    pub scause: u64,
    pub stval: u64,
    pub satp: u64,
    pub stimecmp: GuestTime,
    /// Whether `stimecmp` had passed when the hart last looked at the clock.
    pub timer_pending: bool,
    scounteren: u64,
    senvcfg: u64,
    sscratch: u64,
    siselect: u16,
}

impl Default for Csrs {
    /// As firmware leaves them: the timer is off, and user mode may read the counters.
    fn default() -> Self {
        Self {
            fflags: 0,
            frm: 0,
            sstatus: 0,
            sie: 0,
            stvec: 0,
            sepc: 0,
            scause: 0,
            stval: 0,
            satp: 0,
            stimecmp: Self::NEVER,
            timer_pending: false,
            scounteren: ALL_COUNTERS,
            senvcfg: 0,
            sscratch: 0,
            siselect: 0,
        }
    }
}

impl Csrs {
    pub const NEVER: GuestTime = GuestTime(u64::MAX);

    pub fn set_status(&mut self, field: u64, is_set: bool) {
        self.sstatus = if is_set { self.sstatus | field } else { self.sstatus & !field };
    }

    pub fn is_float_on(&self) -> bool {
        self.sstatus & status::FS != 0
    }

    pub fn lets_user_zero_blocks(&self) -> bool {
        self.senvcfg & SENVCFG_CBZE != 0
    }

    pub fn read_status(&self) -> u64 {
        let is_dirty = self.sstatus & status::FS == status::FS;
        self.sstatus | status::UXL_64 | if is_dirty { status::SD } else { 0 }
    }

    fn write_float(&mut self, frm: u64, fflags: u64) {
        (self.frm, self.fflags) = (frm as u8 & 0b111, fflags as u8 & 0b1_1111);
        self.sstatus |= status::FS;
    }
}

/// A supervisor's register that is only a word in the hart. For `sstatus`, see [`Hart::status_guard`] too.
#[derive(Clone, Copy, Debug)]
pub struct PlainCsr {
    /// Where in a [`Hart`] it is.
    pub offset: usize,
    /// The bits that a write keeps, once its sign is extended.
    pub writable: i32,
}

impl PlainCsr {
    /// The register with this number, if it is plain.
    pub fn numbered(number: u16) -> Option<Self> {
        let (offset, writable) = match number {
            SSTATUS => (offset_of!(Hart, csrs.sstatus), status::WRITABLE as i32),
            SSCRATCH => (offset_of!(Hart, csrs.sscratch), !0),
            SEPC => (offset_of!(Hart, csrs.sepc), !1),
            SCAUSE => (offset_of!(Hart, csrs.scause), !0),
            STVAL => (offset_of!(Hart, csrs.stval), !0),
            _ => return None,
        };
        Some(Self { offset, writable })
    }
}

pub(crate) fn is_read_only(number: u16) -> bool {
    number >> 10 == 0b11
}

impl Hart {
    /// Reads a register, unless it does not exist or is closed to the hart in its present state.
    pub(crate) fn read_csr(&mut self, number: u16, bus: &dyn Bus) -> Option<u64> {
        if !self.may_access_csr(number) {
            return None;
        }
        if matches!(number, SIP | STOPI) {
            self.observe_time(bus.now());
        }
        let csrs = &self.csrs;
        Some(match number {
            FFLAGS => csrs.fflags.into(),
            FRM => csrs.frm.into(),
            FCSR => (csrs.frm << 5 | csrs.fflags).into(),
            SSTATUS => csrs.read_status(),
            SIE => csrs.sie,
            STVEC => csrs.stvec,
            SCOUNTEREN => csrs.scounteren,
            SENVCFG => csrs.senvcfg,
            SSCRATCH => csrs.sscratch,
            SEPC => csrs.sepc,
            SCAUSE => csrs.scause,
            STVAL => csrs.stval,
            SIP => self.raised_lines(),
            STIMECMP => csrs.stimecmp.0,
            SISELECT => csrs.siselect.into(),
            SIREG => self.interrupts.read_indirect(csrs.siselect)?,
            // Each identity is its own priority (AIA specification, section 3.9).
            STOPEI => self.interrupts.top_vector().map_or(0, |vector| u64::from(vector) * 0x1_0001),
            // Priorities cannot be configured, so the priority field is always 1 (AIA, section 5.4.2).
            STOPI => self.top_line().map_or(0, |line| (line as u64) << 16 | 1),
            SATP => csrs.satp,
            CYCLE | INSTRET => self.retired,
            TIME => self.read_time(bus),
            _ => return None,
        })
    }

    /// Writes a register that has just been read, and is not read-only.
    pub(crate) fn write_csr(&mut self, number: u16, value: u64, bus: &dyn Bus) {
        let csrs = &mut self.csrs;
        match number {
            FFLAGS => csrs.write_float(csrs.frm.into(), value),
            FRM => csrs.write_float(value, csrs.fflags.into()),
            FCSR => csrs.write_float(value >> 5, value),
            SSTATUS => csrs.sstatus = value & status::WRITABLE,
            SIE => csrs.sie = value & ALL_LINES,
            STVEC if value & 0b10 == 0 => csrs.stvec = value,
            SCOUNTEREN => csrs.scounteren = value & ALL_COUNTERS,
            SENVCFG => csrs.senvcfg = value & (SENVCFG_FIOM | SENVCFG_CBZE),
            SSCRATCH => csrs.sscratch = value,
            SEPC => csrs.sepc = value & !1,
            SCAUSE => csrs.scause = value,
            STVAL => csrs.stval = value,
            SIP => self.interrupts.write_software(value & Line::Software.bit() != 0),
            STIMECMP => {
                self.set_timer(GuestTime(value));
                self.observe_time(bus.now());
            }
            SISELECT => csrs.siselect = value as u16 & 0x1ff,
            SIREG => self.interrupts.write_indirect(csrs.siselect, value),
            STOPEI => self.interrupts.claim_top_vector(),
            SATP if Satp(value).is_supported() => csrs.satp = value,
            // A write that names a reserved or unsupported mode has no effect.
            _ => {}
        }
    }

    fn may_access_csr(&self, number: u16) -> bool {
        let is_supervisor = self.privilege == Privilege::Supervisor;
        match number {
            FFLAGS..=FCSR => self.csrs.is_float_on(),
            CYCLE..=INSTRET => is_supervisor || self.csrs.scounteren >> (number - CYCLE) & 1 != 0,
            _ => is_supervisor,
        }
    }

    /// A guest that has seen its deadline pass also finds the timer's interrupt pending.
    fn read_time(&mut self, bus: &dyn Bus) -> u64 {
        let now = bus.now();
        self.observe_time(now);
        now.0
    }
}
