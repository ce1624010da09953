//! Draws instructions, and surrounds each with what keeps it from wrecking the program and logs its result.

use rand::Rng;
use rand::seq::IndexedRandom;
use spanvm_cpu::decode::{decode, length};
use spanvm_cpu::instruction::Instruction::*;
use spanvm_cpu::instruction::{self, AtomicOp, FloatOp, IType, RType, Register, SType, System as Sys, Width};

use super::{Generator, SPP, STATUS_BITS, Site};
use crate::random::code::{self, CONSTANT_BYTES, CsrOp};
use crate::random::data::{self, Operand};
use crate::random::{ARENA, USER_OFFSET};

/// The registers that are drawn, with the bits that may be written. In the others, QEMU legally keeps more
/// than we do. A mask of zero means only reads, and a counter's value is not logged.
#[rustfmt::skip]
const CSRS: [(u32, u64); 25] = [
    (0x001, !0), (0x002, !0), (0x003, !0), (0x003, 0x7f), (0x100, STATUS_BITS), (0x104, 0x222), (0x104, 0x222),
    (0x106, 7), (0x140, !0), (0x141, !1), (0x142, !0), (0x143, !0), (0x144, 0x222), (0x144, 0x222), (0x15c, !0),
    (0xc00, 0), (0xc01, 0), (0xc02, 0), (0x300, !0), (0xf14, !0), (0x600, !0), (0x008, !0), (0x7c0, !0),
    (0x14d, 0), (0x151, 0),
];

impl Generator<'_> {
    /// `None` if the draw was no good. Whatever has been emitted by then is harmless.
    pub(super) fn instruction(&mut self) -> Option<()> {
        if self.random.random_bool(0.05) {
            self.code.emit(code::COMPRESSED_NOP);
        }
        let opcode = self.random.random_range(0..self.opcodes.len());
        let bits = self.opcodes[opcode].draw(&mut self.random);
        match decode(bits) {
            Illegal | Fence { .. } | FenceI | System(Sys::Ebreak | Sys::Pause | Sys::SfenceVma { .. }) => {
                self.site(opcode, bits);
            }
            Lui { rd, .. } | Auipc { rd, .. } => self.compute(opcode, bits, rd, &[])?,
            // QEMU 7.2 counts on into the high half, so a `sext.w` comes first.
            BitImmediate(instruction::BitOp::Ctzw, i) => {
                let source = self.writable(i.rs1)?;
                self.fetch_operand(source, Operand::Integer);
                self.code.emit(source << 15 | source << 7 | 0x1b);
                self.compute(opcode, bits, i.rd, &[])?;
            }
            Addi(i)
            | Slti(i)
            | Sltiu(i)
            | Xori(i)
            | Ori(i)
            | Andi(i)
            | Slli(i)
            | Srli(i)
            | Srai(i)
            | Addiw(i)
            | Slliw(i)
            | Srliw(i)
            | Sraiw(i)
            | BitImmediate(_, i) => self.compute(opcode, bits, i.rd, &[i.rs1])?,
            Add(r)
            | Sub(r)
            | Slt(r)
            | Sltu(r)
            | Xor(r)
            | Or(r)
            | And(r)
            | Sll(r)
            | Srl(r)
            | Sra(r)
            | Addw(r)
            | Subw(r)
            | Sllw(r)
            | Srlw(r)
            | Sraw(r)
            | Mul(r)
            | Mulh(r)
            | Mulhsu(r)
            | Mulhu(r)
            | Div(r)
            | Divu(r)
            | Rem(r)
            | Remu(r)
            | Mulw(r)
            | Divw(r)
            | Divuw(r)
            | Remw(r)
            | Remuw(r)
            | Bit(_, r) => {
                self.compute(opcode, bits, r.rd, &[r.rs1, r.rs2])?;
            }
            Lb(i) | Lh(i) | Lw(i) | Ld(i) | Lbu(i) | Lhu(i) | Lwu(i) => self.load(opcode, bits, i, false)?,
            Flw(i) | Fld(i) => self.load(opcode, bits, i, true)?,
            Sb(s) | Sh(s) | Sw(s) | Sd(s) | Fsw(s) | Fsd(s) => self.store(opcode, bits, s)?,
            Beq(_) | Bne(_) | Blt(_) | Bge(_) | Bltu(_) | Bgeu(_) | Jal { .. } => self.branch(opcode)?,
            Jalr(i) => self.jump_through_register(opcode, bits, i)?,
            Atomic(atomic) => self.atomic(opcode, bits, atomic)?,
            Float(float) => self.float(opcode, bits, float)?,
            System(Sys::Csr(csr)) => self.csr(opcode, bits, csr)?,
            System(Sys::Sret | Sys::Wfi) => self.return_or_wait(opcode, bits),
            System(Sys::Ecall | Sys::WrsNto | Sys::WrsSto) | CboZero { .. } | CompareAndSwap { .. } => {
                return None;
            }
        }
        Some(())
    }

    /// Emits a random instruction in four bytes, which is how far the handler skips.
    pub(super) fn site(&mut self, opcode: usize, bits: u32) {
        self.sites.push(Site { address: self.code.here(), bits, opcode, log_offset: self.logged });
        self.code.emit(bits);
        if length(bits) == 2 {
            self.code.emit(code::COMPRESSED_NOP);
        }
    }

    pub(super) fn log(&mut self, is_float: bool, register: u32) {
        self.code.store(is_float, register, self.reserved.log, (self.logged - self.log_base) as i32);
        self.logged += 8;
    }

    fn writable(&self, register: Register) -> Option<u32> {
        Some(register.index() as u32).filter(|&number| !self.reserved.contains(number))
    }

    fn fetch_operand(&mut self, register: u32, operand: Operand) {
        let offset = 32 * self.random.random_range(0..64) + 8 * operand as i32;
        let is_float = matches!(operand, Operand::Single | Operand::Double);
        self.code.load(is_float, register, self.reserved.operands, offset);
    }

    /// Usually gives a source a new value, and otherwise leaves it with an earlier result.
    fn refresh(&mut self, source: Register, operand: Operand) {
        if let Some(source) = self.writable(source).filter(|_| self.random.random_bool(0.8)) {
            self.fetch_operand(source, operand);
        }
    }

    fn compute(&mut self, opcode: usize, bits: u32, rd: Register, sources: &[Register]) -> Option<()> {
        let rd = self.writable(rd)?;
        sources.iter().for_each(|&source| self.refresh(source, Operand::Integer));
        self.site(opcode, bits);
        self.log(false, rd);
        Some(())
    }

    /// Makes `base + offset` one of the pool's addresses.
    fn aim(&mut self, base: Register, offset: i16) -> Option<()> {
        let base = self.writable(base)?;
        self.fetch_operand(base, Operand::Address);
        self.code.addi(base, base, (-i32::from(offset)).min(2047));
        Some(())
    }

    fn load(&mut self, opcode: usize, bits: u32, i: IType, is_float: bool) -> Option<()> {
        let rd = if is_float { i.rd.index() as u32 } else { self.writable(i.rd)? };
        self.aim(i.rs1, i.imm)?;
        self.site(opcode, bits);
        self.log(is_float, rd);
        Some(())
    }

    fn store(&mut self, opcode: usize, bits: u32, s: SType) -> Option<()> {
        self.refresh(s.rs2, Operand::Integer);
        self.aim(s.rs1, s.offset)?;
        self.site(opcode, bits);
        self.read_back(s.rs1, s.offset);
        Some(())
    }

    fn read_back(&mut self, base: Register, offset: i16) {
        self.code.load(false, self.reserved.resume, base.index() as u32, offset.into());
        self.log(false, self.reserved.resume);
    }

    fn atomic(&mut self, opcode: usize, bits: u32, atomic: instruction::Atomic) -> Option<()> {
        let RType { rd, rs1, rs2 } = atomic.operands;
        let (result, base) = (self.writable(rd)?, self.writable(rs1)?);
        self.refresh(rs2, Operand::Integer);
        if atomic.op == AtomicOp::Sc {
            self.reserve(Some(base).filter(|&base| base != 0)?, atomic.width);
        } else {
            self.aim(rs1, 0)?;
        }
        self.site(opcode, bits);
        self.log(false, result);
        if rd != rs1 {
            self.read_back(rs1, 0);
        }
        Some(())
    }

    /// Prepares for an SC that succeeds, or fails, but cannot fault: QEMU does not check one that fails.
    fn reserve(&mut self, base: u32, width: Width) {
        let address = ARENA + self.mode.offset + 8 * self.random.random_range(0..512);
        self.code.constant(base, address);
        self.code.load_reserved(width == Width::Double, self.reserved.resume, base);
        match self.random.random_range(0..6) {
            0 => self.code.addi(base, base, 8),
            1 => self.code.store(false, self.reserved.operands, base, 0),
            _ => {}
        }
    }

    fn float(&mut self, opcode: usize, bits: u32, float: instruction::Float) -> Option<()> {
        use FloatOp::*;
        let RType { rd, rs1, rs2 } = float.operands;
        let to_float = !matches!(float.op, Eq | Lt | Le | Class | ToW | ToWu | ToL | ToLu | MoveToInteger);
        let rd = if to_float { rd.index() as u32 } else { self.writable(rd)? };
        let is_single = (float.width == Width::Word) != (float.op == FromOtherWidth);
        let operand = if is_single { Operand::Single } else { Operand::Double };
        match float.op {
            FromW | FromWu | FromL | FromLu | MoveFromInteger => self.refresh(rs1, Operand::Integer),
            Madd | Msub | Nmsub | Nmadd => {
                [rs1, rs2, float.rs3].into_iter().for_each(|r| self.refresh(r, operand))
            }
            _ => [rs1, rs2].into_iter().for_each(|source| self.refresh(source, operand)),
        }
        self.site(opcode, bits);
        self.log(to_float, rd);
        self.code.csr(CsrOp::Write, self.reserved.resume, code::FFLAGS, 0);
        self.log(false, self.reserved.resume);
        Some(())
    }

    fn csr(&mut self, opcode: usize, bits: u32, csr: instruction::Csr) -> Option<()> {
        let (number, mask) = *CSRS.choose(&mut self.random).unwrap();
        let (rd, source) = (self.writable(csr.rd)?, self.writable(csr.rs1)?);
        let mut bits = number << 20 | bits & 0xf_ffff;
        if mask == 0 {
            let only_reads = number >> 10 == 3 || csr.op != instruction::CsrOp::Write;
            only_reads.then_some(())?;
            bits &= !(0x1f << 15 | if number >> 10 == 3 { 0x1f << 7 } else { 0 });
        } else if csr.immediate {
            bits &= !((!mask as u32 & 0x1f) << 15);
        } else if source != 0 {
            // QEMU skips the write of a set or clear whose operand happens to be zero.
            let operand = data::integer(&mut self.random) & mask;
            (operand != 0 || csr.op == instruction::CsrOp::Write).then_some(())?;
            self.code.constant(source, operand);
        }
        self.site(opcode, bits);
        self.log(false, rd);
        Some(())
    }

    /// In user mode both trap. A supervisor returns to the next instruction, or finds a wakeup pending.
    fn return_or_wait(&mut self, opcode: usize, bits: u32) {
        if !self.mode.is_user {
            self.write_csr(CsrOp::Clear, code::SSTATUS, 2);
            self.write_csr(CsrOp::Set, code::SSTATUS, SPP);
            self.write_csr(CsrOp::Set, code::SIE, 2);
            self.write_csr(CsrOp::Set, code::SIP, 2);
            self.write_csr(CsrOp::Write, code::SEPC, self.code.here() + CONSTANT_BYTES + 8);
        }
        self.site(opcode, bits);
        self.code.emit(code::COMPRESSED_NOP);
    }

    /// Draws a branch or jump that is long enough to skip something, and usually not much longer.
    fn draw_branch(&mut self, opcode: usize) -> (u32, i32) {
        let reach = match self.random.random_range(0..4000) {
            0 => 1 << 20,
            1..200 => 1 << 12,
            _ => 64,
        };
        loop {
            let mut bits = self.opcodes[opcode].draw(&mut self.random);
            if bits & 0x7f == 0x6f {
                bits = code::jal(bits >> 7 & 31, self.random.random_range(-reach..reach));
            }
            let offset = match decode(bits) {
                Beq(s) | Bne(s) | Blt(s) | Bge(s) | Bltu(s) | Bgeu(s) => s.offset.into(),
                Jal { offset, .. } => offset,
                other => unreachable!("{other:?}"),
            };
            if (12..reach - 16).contains(&offset.abs()) {
                return (bits, offset);
            }
        }
    }

    /// Logs 1 if a forward branch falls through or a backward one is taken, and otherwise 0.
    fn branch(&mut self, opcode: usize) -> Option<()> {
        let (bits, offset) = self.draw_branch(opcode);
        let (link, sources) = match decode(bits) {
            Jal { rd, .. } => (self.writable(rd)?, vec![]),
            Beq(s) | Bne(s) | Blt(s) | Bge(s) | Bltu(s) | Bgeu(s) => (0, vec![s.rs1, s.rs2]),
            other => unreachable!("{other:?}"),
        };
        sources.into_iter().for_each(|source| self.refresh(source, Operand::Integer));
        let marker = self.reserved.resume;
        self.code.addi(marker, 0, 0);
        let far = self.code.here() + u64::from(offset.unsigned_abs());
        if offset > 0 {
            self.site(opcode, bits);
            self.code.addi(marker, 0, 1);
            self.code.jump_to(far);
            self.code.pad_to(far);
        } else {
            self.code.jump_to(far + 4);
            self.code.addi(marker, 0, 1);
            self.code.jump_to(far + 8);
            self.code.pad_to(far + 4);
            self.site(opcode, bits);
        }
        self.log(false, marker);
        self.log(false, link);
        Some(())
    }

    /// Jumps over an illegal instruction, or to where this mode may not execute.
    fn jump_through_register(&mut self, opcode: usize, bits: u32, i: IType) -> Option<()> {
        let (link, base) = (self.writable(i.rd)?, self.writable(i.rs1)?);
        let after = self.code.here() + 2 * CONSTANT_BYTES + 8;
        let wrong = if self.random.random_bool(0.2) { USER_OFFSET } else { 0 };
        let target = after + (self.mode.offset ^ wrong) + self.random.random_range(0..2);
        self.code.constant(self.reserved.resume, after + self.mode.offset);
        let holder = if base == 0 { 8 } else { base };
        self.code.constant(holder, target.wrapping_sub(i.imm as u64));
        self.site(opcode, bits);
        self.code.pad_to(after);
        self.log(false, link);
        Some(())
    }
}
