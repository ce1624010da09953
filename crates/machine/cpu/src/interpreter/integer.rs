//! The dispatch, and the integer instructions (unprivileged specification, chapters 2, 4, 13 and 28).

use std::sync::atomic::{Ordering, fence};

use super::{Flow, Stop, Stretch};
use crate::hart::Destination::{Signed, Unsigned};
use crate::instruction::Instruction::{self, *};
use crate::instruction::{BitOp, IType, RType, Register, SType};

impl Stretch<'_> {
    /// Executes the instruction at `pc`, which ends at `next`. `code` reads others in its page.
    #[inline(always)]
    pub(super) fn execute(
        &mut self,
        instruction: &Instruction,
        code: impl Fn(u64) -> Option<u32>,
        pc: u64,
        next: u64,
    ) -> Result<Flow, Stop> {
        match instruction {
            Illegal => return Err(Stop::Illegal),
            System(instruction) => return Err(Stop::System(*instruction)),

            &Lui { rd, imm } => self.hart.set(rd, imm as u64),
            &Auipc { rd, imm } => self.hart.set(rd, pc.wrapping_add(imm as u64)),
            &Jal { rd, offset } => return Ok(self.jump(pc.wrapping_add(offset as u64), rd, next)),
            Jalr(i) => return Ok(self.jump(self.address(i.rs1, i.imm) & !1, i.rd, next)),
            Beq(s) => return Ok(self.branch(s, pc, |a, b| a == b)),
            Bne(s) => return Ok(self.branch(s, pc, |a, b| a != b)),
            Blt(s) => return Ok(self.branch(s, pc, |a, b| (a as i64) < b as i64)),
            Bge(s) => return Ok(self.branch(s, pc, |a, b| a as i64 >= b as i64)),
            Bltu(s) => return Ok(self.branch(s, pc, |a, b| a < b)),
            Bgeu(s) => return Ok(self.branch(s, pc, |a, b| a >= b)),

            Lb(i) => self.load::<1>(i, Signed(i.rd))?,
            Lh(i) => self.load::<2>(i, Signed(i.rd))?,
            Lw(i) => self.load::<4>(i, Signed(i.rd))?,
            Ld(i) => self.load::<8>(i, Signed(i.rd))?,
            Lbu(i) => self.load::<1>(i, Unsigned(i.rd))?,
            Lhu(i) => self.load::<2>(i, Unsigned(i.rd))?,
            Lwu(i) => self.load::<4>(i, Unsigned(i.rd))?,
            Flw(i) => self.load_float::<4>(i)?,
            Fld(i) => self.load_float::<8>(i)?,
            Sb(s) => self.store::<1>(s, self.hart.get(s.rs2))?,
            Sh(s) => self.store::<2>(s, self.hart.get(s.rs2))?,
            Sw(s) => self.store::<4>(s, self.hart.get(s.rs2))?,
            Sd(s) => self.store::<8>(s, self.hart.get(s.rs2))?,
            Fsw(s) => self.store_float::<4>(s)?,
            Fsd(s) => self.store_float::<8>(s)?,

            Addi(i) => self.immediate(i, u64::wrapping_add),
            Slti(i) => self.immediate(i, slt),
            Sltiu(i) => self.immediate(i, sltu),
            Xori(i) => self.immediate(i, |a, b| a ^ b),
            Ori(i) => self.immediate(i, |a, b| a | b),
            Andi(i) => self.immediate(i, |a, b| a & b),
            Slli(i) => self.immediate(i, sll),
            Srli(i) => self.immediate(i, srl),
            Srai(i) => self.immediate(i, sra),
            Addiw(i) => self.immediate(i, word(u32::wrapping_add)),
            Slliw(i) => self.immediate(i, word(u32::wrapping_shl)),
            Srliw(i) => self.immediate(i, word(u32::wrapping_shr)),
            Sraiw(i) => self.immediate(i, word(sraw)),

            Add(r) => self.registers(r, u64::wrapping_add),
            Sub(r) => self.registers(r, u64::wrapping_sub),
            Slt(r) => self.registers(r, slt),
            Sltu(r) => self.registers(r, sltu),
            Xor(r) => self.registers(r, |a, b| a ^ b),
            Or(r) => self.registers(r, |a, b| a | b),
            And(r) => self.registers(r, |a, b| a & b),
            Sll(r) => self.registers(r, sll),
            Srl(r) => self.registers(r, srl),
            Sra(r) => self.registers(r, sra),
            Addw(r) => self.registers(r, word(u32::wrapping_add)),
            Subw(r) => self.registers(r, word(u32::wrapping_sub)),
            Sllw(r) => self.registers(r, word(u32::wrapping_shl)),
            Srlw(r) => self.registers(r, word(u32::wrapping_shr)),
            Sraw(r) => self.registers(r, word(sraw)),

            Mul(r) => self.registers(r, u64::wrapping_mul),
            Mulh(r) => self.registers(r, |a, b| high_product((a as i64).into(), (b as i64).into())),
            Mulhsu(r) => self.registers(r, |a, b| high_product((a as i64).into(), b.into())),
            Mulhu(r) => self.registers(r, |a, b| high_product(a.into(), b.into())),
            Div(r) => self.registers(r, |a, b| div(a as i64, b as i64)),
            Divu(r) => self.registers(r, |a, b| a.checked_div(b).unwrap_or(u64::MAX)),
            Rem(r) => self.registers(r, |a, b| rem(a as i64, b as i64)),
            Remu(r) => self.registers(r, |a, b| a.checked_rem(b).unwrap_or(a)),
            Mulw(r) => self.registers(r, word(u32::wrapping_mul)),
            Divw(r) => self.registers(r, word(|a, b| div((a as i32).into(), (b as i32).into()) as u32)),
            Divuw(r) => self.registers(r, word(|a, b| a.checked_div(b).unwrap_or(u32::MAX))),
            Remw(r) => self.registers(r, word(|a, b| rem((a as i32).into(), (b as i32).into()) as u32)),
            Remuw(r) => self.registers(r, word(|a, b| a.checked_rem(b).unwrap_or(a))),

            Bit(op, r) => self.registers(r, |a, b| bit(*op, a, b)),
            BitImmediate(op, i) => self.immediate(i, |a, b| bit(*op, a, b)),

            Fence { store_to_load: true } => fence(Ordering::SeqCst),
            Fence { store_to_load: false } => {}
            FenceI => self.hart.end_reservation(),
            &CboZero { rs1 } => self.zero_block(rs1)?,
            Atomic(atomic) => self.atomic(atomic, code, next)?,
            &CompareAndSwap { bytes, operands } => self.compare_and_swap(bytes.into(), operands)?,
            Float(float) => super::float::execute(self.hart, float)?,
        }
        Ok(Flow::Next)
    }

    #[inline(always)]
    fn registers(&mut self, r: &RType, operation: impl FnOnce(u64, u64) -> u64) {
        self.hart.set(r.rd, operation(self.hart.get(r.rs1), self.hart.get(r.rs2)));
    }

    #[inline(always)]
    fn immediate(&mut self, i: &IType, operation: impl FnOnce(u64, u64) -> u64) {
        self.hart.set(i.rd, operation(self.hart.get(i.rs1), i.imm as u64));
    }

    #[inline(always)]
    fn branch(&self, s: &SType, pc: u64, is_taken: impl FnOnce(u64, u64) -> bool) -> Flow {
        if is_taken(self.hart.get(s.rs1), self.hart.get(s.rs2)) {
            Flow::Jump(pc.wrapping_add(s.offset as u64))
        } else {
            Flow::Next
        }
    }

    #[inline(always)]
    fn jump(&mut self, target: u64, link: Register, next: u64) -> Flow {
        self.hart.set(link, next);
        Flow::Jump(target)
    }
}

/// Applies a 32-bit operation to the low halves, and extends the result's sign.
fn word(operation: impl FnOnce(u32, u32) -> u32) -> impl FnOnce(u64, u64) -> u64 {
    |a, b| operation(a as u32, b as u32) as i32 as u64
}

#[inline(never)]
fn bit(op: BitOp, a: u64, b: u64) -> u64 {
    use BitOp::*;
    let (low, chosen) = (u64::from(a as u32), sll(1, b));
    match op {
        AddUw => b.wrapping_add(low),
        Sh1add => b.wrapping_add(a << 1),
        Sh2add => b.wrapping_add(a << 2),
        Sh3add => b.wrapping_add(a << 3),
        Sh1addUw => b.wrapping_add(low << 1),
        Sh2addUw => b.wrapping_add(low << 2),
        Sh3addUw => b.wrapping_add(low << 3),
        SllUw => sll(low, b),
        Andn => a & !b,
        Orn => a | !b,
        Xnor => a ^ !b,
        Min => (a as i64).min(b as i64) as u64,
        Minu => a.min(b),
        Max => (a as i64).max(b as i64) as u64,
        Maxu => a.max(b),
        Rol => a.rotate_left(b as u32),
        Rolw => word(u32::rotate_left)(a, b),
        Ror => a.rotate_right(b as u32),
        Rorw => word(u32::rotate_right)(a, b),
        Clz => a.leading_zeros().into(),
        Clzw => (a as u32).leading_zeros().into(),
        Ctz => a.trailing_zeros().into(),
        Ctzw => (a as u32).trailing_zeros().into(),
        Cpop => a.count_ones().into(),
        Cpopw => low.count_ones().into(),
        SextB => a as i8 as u64,
        SextH => a as i16 as u64,
        ZextH => (a as u16).into(),
        OrcB => u64::from_le_bytes(a.to_le_bytes().map(|byte| if byte == 0 { 0 } else { 0xff })),
        Rev8 => a.swap_bytes(),
        Bclr => a & !chosen,
        Bext => srl(a, b) & 1,
        Binv => a ^ chosen,
        Bset => a | chosen,
    }
}

fn slt(a: u64, b: u64) -> u64 {
    ((a as i64) < b as i64).into()
}

fn sltu(a: u64, b: u64) -> u64 {
    (a < b).into()
}

fn sll(a: u64, b: u64) -> u64 {
    a.wrapping_shl(b as u32)
}

fn srl(a: u64, b: u64) -> u64 {
    a.wrapping_shr(b as u32)
}

fn sra(a: u64, b: u64) -> u64 {
    (a as i64).wrapping_shr(b as u32) as u64
}

fn sraw(a: u32, b: u32) -> u32 {
    (a as i32).wrapping_shr(b) as u32
}

fn high_product(a: i128, b: i128) -> u64 {
    (a.wrapping_mul(b) >> 64) as u64
}

fn div(a: i64, b: i64) -> u64 {
    if b == 0 { u64::MAX } else { a.wrapping_div(b) as u64 }
}

fn rem(a: i64, b: i64) -> u64 {
    if b == 0 { a as u64 } else { a.wrapping_rem(b) as u64 }
}
