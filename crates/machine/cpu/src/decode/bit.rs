//! The encodings of Zba, Zbb and Zbs (unprivileged specification, chapter 28).

use super::Bits;
use crate::instruction::BitOp::*;
use crate::instruction::Instruction::{self, Bit, BitImmediate};
use crate::instruction::Register;

pub(super) fn register_register(bits: Bits) -> Option<Instruction> {
    let (is_word, operands) = (bits.field(3, 3) == 1, bits.r_type());
    let op = match (is_word, bits.field(31, 25), bits.funct3() as usize) {
        (false, 0x05, funct3 @ 4..) => [Min, Minu, Max, Maxu][funct3 - 4],
        (false, 0x10, funct3 @ (2 | 4 | 6)) => [Sh1add, Sh2add, Sh3add][funct3 / 2 - 1],
        (false, 0x14, 1) => Bset,
        (false, 0x20, 4) => Xnor,
        (false, 0x20, 6) => Orn,
        (false, 0x20, 7) => Andn,
        (false, 0x24, 1) => Bclr,
        (false, 0x24, 5) => Bext,
        (false, 0x30, 1) => Rol,
        (false, 0x30, 5) => Ror,
        (false, 0x34, 1) => Binv,
        (true, 0x04, 0) => AddUw,
        (true, 0x04, 4) if operands.rs2 == Register::ZERO => {
            return Some(BitImmediate(ZextH, bits.i_type(0)));
        }
        (true, 0x10, funct3 @ (2 | 4 | 6)) => [Sh1addUw, Sh2addUw, Sh3addUw][funct3 / 2 - 1],
        (true, 0x30, 1) => Rolw,
        (true, 0x30, 5) => Rorw,
        _ => return None,
    };
    Some(Bit(op, operands))
}

pub(super) fn register_immediate(bits: Bits) -> Option<Instruction> {
    let (is_word, count) = (bits.field(3, 3) == 1, bits.field(25, 20));
    let (op, constant) = match (is_word, bits.funct3(), bits.field(31, 26), count) {
        (false, 1, 0x0a, _) => (Bset, count),
        (false, 1, 0x12, _) => (Bclr, count),
        (false, 1, 0x18, 0..=2) => ([Clz, Ctz, Cpop][count as usize], 0),
        (false, 1, 0x18, 4) => (SextB, 0),
        (false, 1, 0x18, 5) => (SextH, 0),
        (false, 1, 0x1a, _) => (Binv, count),
        (false, 5, 0x0a, 0x07) => (OrcB, 0),
        (false, 5, 0x12, _) => (Bext, count),
        (false, 5, 0x18, _) => (Ror, count),
        (false, 5, 0x1a, 0x38) => (Rev8, 0),
        (true, 1, 0x02, _) => (SllUw, count),
        (true, 1, 0x18, 0..=2) => ([Clzw, Ctzw, Cpopw][count as usize], 0),
        (true, 5, 0x18, ..32) => (Rorw, count),
        _ => return None,
    };
    Some(BitImmediate(op, bits.i_type(constant as i32)))
}
