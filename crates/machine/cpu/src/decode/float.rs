//! The encodings of floating-point computation (unprivileged specification, chapters 20 and 21).

use super::Bits;
use crate::instruction::FloatOp::{self, *};
use crate::instruction::{Float, Instruction, Register, Rounding, Width};

/// Decodes the major opcode OP-FP.
pub(super) fn decode(bits: Bits) -> Option<Instruction> {
    let (funct3, rs2) = (bits.funct3() as usize, bits.field(24, 20) as usize);
    let other_width = bits.field(25, 25) as usize ^ 1;
    match (bits.field(31, 27), rs2, funct3) {
        (0b00000, ..) => rounded(bits, Add),
        (0b00001, ..) => rounded(bits, Sub),
        (0b00010, ..) => rounded(bits, Mul),
        (0b00011, ..) => rounded(bits, Div),
        (0b01011, 0, _) => rounded(bits, Sqrt),
        (0b01000, ..) if rs2 == other_width => rounded(bits, FromOtherWidth),
        (0b11000, 0..4, _) => rounded(bits, [ToW, ToWu, ToL, ToLu][rs2]),
        (0b11010, 0..4, _) => rounded(bits, [FromW, FromWu, FromL, FromLu][rs2]),
        (0b00100, _, 0..3) => exact(bits, [Sgnj, Sgnjn, Sgnjx][funct3]),
        (0b00101, _, 0..2) => exact(bits, [Min, Max][funct3]),
        (0b10100, _, 0..3) => exact(bits, [Le, Lt, Eq][funct3]),
        (0b11100, 0, 0..2) => exact(bits, [MoveToInteger, Class][funct3]),
        (0b11110, 0, 0) => exact(bits, MoveFromInteger),
        _ => None,
    }
}

/// An operation whose `funct3` is a rounding mode.
pub(super) fn rounded(bits: Bits, op: FloatOp) -> Option<Instruction> {
    const DYNAMIC: u32 = 0b111;
    match bits.funct3() {
        DYNAMIC => build(bits, op, None),
        mode => build(bits, op, Some(Rounding::from_bits(mode)?)),
    }
}

fn exact(bits: Bits, op: FloatOp) -> Option<Instruction> {
    build(bits, op, Some(Rounding::NearestEven))
}

fn build(bits: Bits, op: FloatOp, rounding: Option<Rounding>) -> Option<Instruction> {
    let width = *[Width::Word, Width::Double].get(bits.field(26, 25) as usize)?;
    let rs3 = Register::new(bits.field(31, 27));
    Some(Instruction::Float(Float { op, width, rounding, operands: bits.r_type(), rs3 }))
}
