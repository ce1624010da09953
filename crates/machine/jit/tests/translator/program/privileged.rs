//! Modes, address spaces, CSRs and the trap handler.

use rand::Rng;
use spanvm_cpu::instruction::Register;

use super::{DEPTH, Generator, POOL_BYTES, Reserved, branch, i_type};
use crate::random::code::{CONSTANT_BYTES, CsrOp, ECALL, FFLAGS, SATP, SEPC, SIE, SIP, SRET, SSTATUS};
use crate::random::{ARENA, CODE, OPERANDS, USER_OFFSET, data};

const FRM: u32 = 0x002;
const FCSR: u32 = 0x003;
const STVEC: u32 = 0x105;
const SCOUNTEREN: u32 = 0x106;
const SSCRATCH: u32 = 0x140;
const SCAUSE: u32 = 0x142;
const STVAL: u32 = 0x143;
const STIMECMP: u32 = 0x14d;
const COUNTERS: [u32; 3] = [0xc00, 0xc01, 0xc02];

const INTERRUPTS_ON: u64 = 1 << 1;
const INTERRUPTS_WERE_ON: u64 = 1 << 5;
const WAS_SUPERVISOR: u64 = 1 << 8;
const FLOAT_STATE: u64 = 3 << 13;
const SUM_AND_MXR: u64 = 3 << 18;
const SOFTWARE: u64 = 1 << 1;
const TIMER: u64 = 1 << 5;

const EBREAK: u32 = 0x0010_0073;
const WFI: u32 = 0x1050_0073;
const PAUSE: u32 = 0x0100_000f;
const WRS_NTO: u32 = 0x00d0_0073;
const MOST_TURNS: i32 = 300;

impl Generator {
    /// Adds what it learns to the sum. It skips an instruction that traps, and goes to `scratch` after a fetch
    /// fault, or in supervisor mode after an `ecall`.
    pub(super) fn handler(&mut self) {
        let Reserved { handler, scratch, .. } = self.reserved;
        for csr in [SSTATUS, STVAL, SEPC, SCAUSE] {
            self.code.csr(CsrOp::Set, handler, csr, 0);
            self.add_to_sum(handler);
        }
        let mut cause = 0;
        let if_interrupt = self.gap();
        let [if_access_fault, if_call, if_page_fault] = [1, 8, 12].map(|next| {
            self.code.addi(handler, handler, std::mem::replace(&mut cause, next) - next);
            self.gap()
        });
        self.code.csr(CsrOp::Set, handler, SEPC, 0);
        self.code.addi(handler, handler, 4);
        self.code.csr(CsrOp::Write, 0, SEPC, handler);
        self.code.emit(SRET);

        self.arrive(if_call, 0);
        self.code.addi(handler, 0, WAS_SUPERVISOR as i32);
        self.code.csr(CsrOp::Set, 0, SSTATUS, handler);
        self.arrive(if_access_fault, 0);
        self.arrive(if_page_fault, 0);
        self.code.csr(CsrOp::Write, 0, SEPC, scratch);
        self.code.emit(SRET);

        self.arrive(if_interrupt, 4);
        self.code.addi(handler, 0, -1);
        self.code.csr(CsrOp::Clear, 0, SIP, handler);
        self.code.csr(CsrOp::Write, 0, STIMECMP, handler);
        self.code.emit(SRET);
    }

    /// Makes a gap branch to here if the handler's register compares with zero in this way.
    fn arrive(&mut self, gap: u64, condition: u32) {
        self.fill(gap, branch(condition, self.reserved.handler, 0, (self.code.here() - gap) as i32));
    }

    /// A case starts and ends in supervisor mode.
    pub(super) fn case(&mut self) {
        let (satp, is_user) = (data::satp(&mut self.random), self.chance(0.5));
        let offset = if is_user && satp != 0 { USER_OFFSET } else { 0 };
        self.write_csr(CsrOp::Write, SSTATUS, FLOAT_STATE);
        self.write_csr(CsrOp::Write, STVEC, CODE);
        self.remap();
        self.write_csr(CsrOp::Write, SATP, satp);
        self.point_at_data(offset);
        self.enter_mode(is_user, offset);
        self.is_supervisor = !is_user;
        self.favourites = [(); 4].map(|()| self.random.random_range(1..32));
        for _ in 0..2 {
            self.repeat(DEPTH, MOST_TURNS);
        }
        if is_user {
            self.code.constant(self.reserved.scratch, self.code.here() + CONSTANT_BYTES + 4);
            self.code.emit(ECALL);
        }
    }

    /// Where the pool is entered depends on the sum, so that no two turns of the ring are alike.
    fn point_at_data(&mut self, offset: u64) {
        let Reserved { pool, data, scratch, sum, .. } = self.reserved;
        let spare = POOL_BYTES - 2 * 32 * MOST_TURNS as u64 - 2 * 2048;
        self.code.constant(pool, OPERANDS + offset + 32 * self.random.random_range(0..spare / 32));
        self.code.emit(i_type(0x13, 7, scratch, sum, 0x7e0));
        self.code.add(pool, pool, scratch);
        self.code.constant(data, ARENA + offset + 8 * self.random.random_range(512..4096));
    }

    fn enter_mode(&mut self, is_user: bool, offset: u64) {
        let (rounding, counters) = (self.pick(&[0, 0, 0, 0, 0, 1, 2, 3, 4, 5]), self.pick(&[7, 7, 0]));
        self.write_csr(CsrOp::Write, FRM, rounding);
        self.write_csr(CsrOp::Write, SCOUNTEREN, counters);
        self.write_csr(CsrOp::Write, SIE, SOFTWARE | TIMER);
        let status = self.random.random::<u64>() & (SUM_AND_MXR | INTERRUPTS_WERE_ON)
            | self.pick(&[3, 3, 3, 3, 3, 2, 1, 0]) << FLOAT_STATE.trailing_zeros()
            | if is_user { 0 } else { WAS_SUPERVISOR };
        self.write_csr(CsrOp::Write, SSTATUS, status);
        self.write_csr(CsrOp::Write, SEPC, self.code.here() + offset + CONSTANT_BYTES + 8);
        self.code.emit(SRET);
    }

    /// Replaces a leaf, adding the old one's accessed and dirty bits to the sum, and fences in some way.
    fn remap(&mut self) {
        let (address, leaf, bits) = self.window.mapping(&mut self.random);
        let scratch = self.reserved.scratch;
        self.with_register(0, |this, other| {
            this.code.constant(scratch, leaf);
            this.code.load(false, other, scratch, 0);
            this.add_to_sum(other);
            this.code.constant(other, bits);
            this.code.store(false, other, scratch, 0);
            this.code.constant(scratch, address);
            let address = this.pick(&[scratch, scratch, 0]);
            if this.chance(0.5) {
                return this.code.sfence_vma(address, 0);
            }
            for asid in data::ASIDS {
                this.code.constant(other, asid);
                this.code.sfence_vma(address, other);
            }
        });
    }

    /// Something that traps, leaves the hart, or changes what later instructions may do.
    pub(super) fn privileged(&mut self) {
        let (rd, source) = (self.destination(), self.source());
        let op = self.pick(&[CsrOp::Write, CsrOp::Set, CsrOp::Clear]);
        let toggle = self.pick(&[CsrOp::Set, CsrOp::Clear]);
        match self.random.random_range(0..14) {
            0 if self.is_supervisor => self.remap(),
            1 if self.is_supervisor => self.code.emit(ECALL),
            2 if self.is_supervisor => {
                let satp = data::satp(&mut self.random);
                self.write_csr(CsrOp::Write, SATP, satp);
            }
            3 => {
                let bits = self.pick(&[EBREAK, WFI, PAUSE, WRS_NTO]);
                self.code.emit(bits);
            }
            4 => self.write_csr(CsrOp::Set, SIP, SOFTWARE),
            5 => self.write_csr(CsrOp::Write, STIMECMP, 0),
            6 | 7 => {
                self.code.emit(i_type(0x73, toggle as u32 | 4, rd, INTERRUPTS_ON as u32, SSTATUS as i32))
            }
            8 | 9 => {
                let bits =
                    self.random.random::<u64>() & self.pick(&[SUM_AND_MXR, INTERRUPTS_ON, FLOAT_STATE]);
                self.code.constant(self.reserved.scratch, bits);
                self.code.csr(toggle, rd, SSTATUS, self.reserved.scratch);
            }
            10 => {
                let csr = self.pick(&[SSTATUS, SIP, SATP, COUNTERS[0], COUNTERS[1], COUNTERS[2]]);
                self.code.csr(CsrOp::Set, rd, csr, 0);
            }
            11 if self.aim(Register::new(rd), false).is_some() => self.code.emit(i_type(0x0f, 2, 0, rd, 4)),
            _ => {
                let csr = self.pick(&[SSCRATCH, SEPC, SCAUSE, STVAL]);
                self.code.csr(op, rd, csr, source);
            }
        }
        self.add_to_sum(rd);
    }

    /// Mostly takes the flags, which would otherwise all be set for good.
    pub(super) fn float_csr(&mut self) {
        let (rd, source) = (self.destination(), self.source());
        match self.random.random_range(0..12) {
            0 => {
                let mode = self.pick(&[0, 0, 0, 0, 1, 2, 3, 4]);
                self.code.emit(i_type(0x73, 5, rd, mode, FRM as i32));
            }
            1 => self.code.csr(CsrOp::Clear, rd, FCSR, source),
            2 => self.code.csr(CsrOp::Set, rd, FFLAGS, 0),
            _ => self.code.csr(CsrOp::Write, rd, FFLAGS, 0),
        }
        self.add_to_sum(rd);
    }

    fn write_csr(&mut self, op: CsrOp, number: u32, value: u64) {
        self.code.constant(self.reserved.scratch, value);
        self.code.csr(op, 0, number, self.reserved.scratch);
    }
}
