//! The 16-bit encodings, by quadrant (unprivileged specification, section 26.8).
//!
//! A hint expands like any other instruction, to one that changes nothing.

use super::Bits;
use crate::instruction::Instruction::{self, *};
use crate::instruction::{self, IType, RType, Register, SType};

const ZERO: Register = Register::ZERO;
const SP: Register = Register::SP;

pub(super) fn decode(bits: Bits) -> Option<Instruction> {
    match bits.field(1, 0) {
        0 => quadrant_0(bits),
        1 => quadrant_1(bits),
        _ => quadrant_2(bits),
    }
}

fn quadrant_0(bits: Bits) -> Option<Instruction> {
    let (base, data) = (short_register(bits, 7), short_register(bits, 2));
    let word = bits.unsigned([(5, 5), (12, 10), (6, 6)], 2);
    let double = bits.unsigned([(6, 5), (12, 10)], 3);
    Some(match bits.field(15, 13) {
        0 => Addi(i_type(data, SP, nonzero(bits.unsigned([(10, 7), (12, 11), (5, 5), (6, 6)], 2))?)),
        1 => Fld(i_type(data, base, double)),
        2 => Lw(i_type(data, base, word)),
        3 => Ld(i_type(data, base, double)),
        5 => Fsd(s_type(base, data, double)),
        6 => Sw(s_type(base, data, word)),
        7 => Sd(s_type(base, data, double)),
        _ => return None,
    })
}

fn quadrant_1(bits: Bits) -> Option<Instruction> {
    let rd = Register::new(bits.field(11, 7));
    let imm = bits.signed([(12, 12), (6, 2)], 0);
    let stack_step = || bits.signed([(12, 12), (4, 3), (5, 5), (2, 2), (6, 6)], 4);
    let jump = || bits.signed([(12, 12), (8, 8), (10, 9), (6, 6), (7, 7), (2, 2), (11, 11), (5, 3)], 1);
    let branch = || bits.signed([(12, 12), (6, 5), (2, 2), (11, 10), (4, 3)], 1);
    Some(match bits.field(15, 13) {
        0 => Addi(i_type(rd, rd, imm)),
        1 if rd != ZERO => Addiw(i_type(rd, rd, imm)),
        2 => Addi(i_type(rd, ZERO, imm)),
        3 if rd == SP => Addi(i_type(SP, SP, nonzero(stack_step())?)),
        3 => Lui { rd, imm: nonzero(imm)? << 12 },
        4 => arithmetic(bits, imm)?,
        5 => Jal { rd: ZERO, offset: jump() },
        6 => Beq(s_type(short_register(bits, 7), ZERO, branch())),
        7 => Bne(s_type(short_register(bits, 7), ZERO, branch())),
        _ => return None,
    })
}

fn arithmetic(bits: Bits, imm: i32) -> Option<Instruction> {
    let (rd, rs2) = (short_register(bits, 7), short_register(bits, 2));
    Some(match bits.field(11, 10) {
        0 => Srli(i_type(rd, rd, imm & 63)),
        1 => Srai(i_type(rd, rd, imm & 63)),
        2 => Andi(i_type(rd, rd, imm)),
        _ => {
            let operations = [Sub, Xor, Or, And, Subw, Addw];
            operations.get(bits.unsigned([(12, 12), (6, 5)], 0) as usize)?(RType { rd, rs1: rd, rs2 })
        }
    })
}

fn quadrant_2(bits: Bits) -> Option<Instruction> {
    let (rd, rs2) = (Register::new(bits.field(11, 7)), Register::new(bits.field(6, 2)));
    let load_double = i_type(rd, SP, bits.unsigned([(4, 2), (12, 12), (6, 5)], 3));
    let store_double = s_type(SP, rs2, bits.unsigned([(9, 7), (12, 10)], 3));
    Some(match bits.field(15, 13) {
        0 => Slli(i_type(rd, rd, bits.unsigned([(12, 12), (6, 2)], 0))),
        1 => Fld(load_double),
        2 if rd != ZERO => Lw(i_type(rd, SP, bits.unsigned([(3, 2), (12, 12), (6, 4)], 2))),
        3 if rd != ZERO => Ld(load_double),
        4 => match (bits.field(12, 12), rd, rs2) {
            (0, ZERO, ZERO) => return None,
            (0, _, ZERO) => Jalr(i_type(ZERO, rd, 0)),
            (0, ..) => Add(RType { rd, rs1: ZERO, rs2 }),
            (_, ZERO, ZERO) => System(instruction::System::Ebreak),
            (_, _, ZERO) => Jalr(i_type(Register::RA, rd, 0)),
            _ => Add(RType { rd, rs1: rd, rs2 }),
        },
        5 => Fsd(store_double),
        6 => Sw(s_type(SP, rs2, bits.unsigned([(8, 7), (12, 9)], 2))),
        7 => Sd(store_double),
        _ => return None,
    })
}

/// One of registers 8 to 15, named by the three bits from `low` up.
fn short_register(bits: Bits, low: u32) -> Register {
    Register::new(8 + bits.field(low + 2, low))
}

fn nonzero(imm: i32) -> Option<i32> {
    (imm != 0).then_some(imm)
}

fn i_type(rd: Register, rs1: Register, imm: i32) -> IType {
    IType { rd, rs1, imm: imm as i16 }
}

fn s_type(rs1: Register, rs2: Register, offset: i32) -> SType {
    SType { rs1, rs2, offset: offset as i16 }
}
