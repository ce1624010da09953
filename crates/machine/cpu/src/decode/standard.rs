//! The 32-bit encodings, by major opcode (unprivileged specification, chapter 34).

use super::{Bits, bit, float};
use crate::instruction::Instruction::{self, *};
use crate::instruction::{self, AtomicOp, Csr, CsrOp, FloatOp, IType, RType, Register, SType, Width};

impl Bits {
    pub(super) fn funct3(self) -> u32 {
        self.field(14, 12)
    }

    pub(super) fn r_type(self) -> RType {
        let [rd, rs1, rs2] = [7, 15, 20].map(|at| Register::new(self.0 >> at));
        RType { rd, rs1, rs2 }
    }

    pub(super) fn i_type(self, imm: i32) -> IType {
        let RType { rd, rs1, .. } = self.r_type();
        IType { rd, rs1, imm: imm as i16 }
    }

    fn s_type(self, offset: i32) -> SType {
        let RType { rs1, rs2, .. } = self.r_type();
        SType { rs1, rs2, offset: offset as i16 }
    }

    fn immediate(self) -> IType {
        self.i_type(self.signed([(31, 20)], 0))
    }
}

pub(super) fn decode(bits: Bits) -> Option<Instruction> {
    let rd = bits.r_type().rd;
    match bits.field(6, 2) {
        0b00_000 | 0b00_001 => load(bits),
        0b00_011 => miscellaneous_memory(bits),
        0b00_100 | 0b00_110 => register_immediate(bits),
        0b00_101 => Some(Auipc { rd, imm: bits.signed([(31, 12)], 12) }),
        0b01_000 | 0b01_001 => store(bits),
        0b01_011 if bits.field(31, 27) == 0b00101 => compare_and_swap(bits),
        0b01_011 => atomic(bits),
        0b01_100 => register_register(bits),
        0b01_101 => Some(Lui { rd, imm: bits.signed([(31, 12)], 12) }),
        0b01_110 => register_register_word(bits),
        0b10_000 => float::rounded(bits, FloatOp::Madd),
        0b10_001 => float::rounded(bits, FloatOp::Msub),
        0b10_010 => float::rounded(bits, FloatOp::Nmsub),
        0b10_011 => float::rounded(bits, FloatOp::Nmadd),
        0b10_100 => float::decode(bits),
        0b11_000 => branch(bits),
        0b11_001 if bits.funct3() == 0 => Some(Jalr(bits.immediate())),
        0b11_011 => Some(Jal { rd, offset: bits.signed([(31, 31), (19, 12), (20, 20), (30, 21)], 1) }),
        0b11_100 => system(bits).map(System),
        _ => None,
    }
}

fn load(bits: Bits) -> Option<Instruction> {
    let is_float = bits.field(2, 2) == 1;
    let load = match (is_float, bits.funct3()) {
        (false, 0) => Lb,
        (false, 1) => Lh,
        (false, 2) => Lw,
        (false, 3) => Ld,
        (false, 4) => Lbu,
        (false, 5) => Lhu,
        (false, 6) => Lwu,
        (true, 2) => Flw,
        (true, 3) => Fld,
        _ => return None,
    };
    Some(load(bits.immediate()))
}

fn store(bits: Bits) -> Option<Instruction> {
    let is_float = bits.field(2, 2) == 1;
    let store = match (is_float, bits.funct3()) {
        (false, 0) => Sb,
        (false, 1) => Sh,
        (false, 2) => Sw,
        (false, 3) => Sd,
        (true, 2) => Fsw,
        (true, 3) => Fsd,
        _ => return None,
    };
    Some(store(bits.s_type(bits.signed([(31, 25), (11, 7)], 0))))
}

fn branch(bits: Bits) -> Option<Instruction> {
    let branch = match bits.funct3() {
        0 => Beq,
        1 => Bne,
        4 => Blt,
        5 => Bge,
        6 => Bltu,
        7 => Bgeu,
        _ => return None,
    };
    Some(branch(bits.s_type(bits.signed([(31, 31), (7, 7), (30, 25), (11, 8)], 1))))
}

fn register_immediate(bits: Bits) -> Option<Instruction> {
    let is_word = bits.field(3, 3) == 1;
    let shift = bits.i_type(bits.unsigned([(25, 20)], 0));
    Some(match (is_word, bits.funct3(), bits.field(31, 25)) {
        (false, 0, _) => Addi(bits.immediate()),
        (false, 2, _) => Slti(bits.immediate()),
        (false, 3, _) => Sltiu(bits.immediate()),
        (false, 4, _) => Xori(bits.immediate()),
        (false, 6, _) => Ori(bits.immediate()),
        (false, 7, _) => Andi(bits.immediate()),
        (false, 1, 0x00 | 0x01) => Slli(shift),
        (false, 5, 0x00 | 0x01) => Srli(shift),
        (false, 5, 0x20 | 0x21) => Srai(shift),
        (true, 0, _) => Addiw(bits.immediate()),
        (true, 1, 0x00) => Slliw(shift),
        (true, 5, 0x00) => Srliw(shift),
        (true, 5, 0x20) => Sraiw(shift),
        _ => return bit::register_immediate(bits),
    })
}

fn register_register(bits: Bits) -> Option<Instruction> {
    let operation = match (bits.field(31, 25), bits.funct3()) {
        (0x00, funct3) => [Add, Sll, Slt, Sltu, Xor, Srl, Or, And][funct3 as usize],
        (0x01, funct3) => [Mul, Mulh, Mulhsu, Mulhu, Div, Divu, Rem, Remu][funct3 as usize],
        (0x20, 0) => Sub,
        (0x20, 5) => Sra,
        _ => return bit::register_register(bits),
    };
    Some(operation(bits.r_type()))
}

fn register_register_word(bits: Bits) -> Option<Instruction> {
    let operation = match (bits.field(31, 25), bits.funct3()) {
        (0x00, 0) => Addw,
        (0x00, 1) => Sllw,
        (0x00, 5) => Srlw,
        (0x01, 0) => Mulw,
        (0x01, 4) => Divw,
        (0x01, 5) => Divuw,
        (0x01, 6) => Remw,
        (0x01, 7) => Remuw,
        (0x20, 0) => Subw,
        (0x20, 5) => Sraw,
        _ => return bit::register_register(bits),
    };
    Some(operation(bits.r_type()))
}

fn miscellaneous_memory(bits: Bits) -> Option<Instruction> {
    const PAUSE: u32 = 0x0100_000f;
    /// The mode, predecessors and successors of `fence.tso`.
    const TSO: u32 = 0x833;
    const OUTPUTS_AND_WRITES: u32 = 0b0101;
    const INPUTS_AND_READS: u32 = 0b1010;

    let RType { rd, rs1, .. } = bits.r_type();
    match bits.funct3() {
        0 if bits.0 == PAUSE => Some(System(instruction::System::Pause)),
        0 => Some(Fence {
            store_to_load: bits.field(31, 20) != TSO
                && bits.field(27, 24) & OUTPUTS_AND_WRITES != 0
                && bits.field(23, 20) & INPUTS_AND_READS != 0,
        }),
        1 => Some(FenceI),
        2 if bits.field(31, 20) == 4 && rd == Register::ZERO => Some(CboZero { rs1 }),
        _ => None,
    }
}

fn compare_and_swap(bits: Bits) -> Option<Instruction> {
    let operands @ RType { rd, rs2, .. } = bits.r_type();
    let names_pairs = (rd.index() | rs2.index()).is_multiple_of(2);
    matches!((bits.funct3(), names_pairs), (2 | 3, _) | (4, true))
        .then(|| CompareAndSwap { bytes: 1 << bits.funct3(), operands })
}

fn atomic(bits: Bits) -> Option<Instruction> {
    let operands = bits.r_type();
    let width = match bits.funct3() {
        2 => Width::Word,
        3 => Width::Double,
        _ => return None,
    };
    let op = match bits.field(31, 27) {
        0b00000 => AtomicOp::Add,
        0b00001 => AtomicOp::Swap,
        0b00010 if operands.rs2 == Register::ZERO => AtomicOp::Lr,
        0b00011 => AtomicOp::Sc,
        0b00100 => AtomicOp::Xor,
        0b01000 => AtomicOp::Or,
        0b01100 => AtomicOp::And,
        0b10000 => AtomicOp::Min,
        0b10100 => AtomicOp::Max,
        0b11000 => AtomicOp::Minu,
        0b11100 => AtomicOp::Maxu,
        _ => return None,
    };
    Some(Atomic(instruction::Atomic { op, width, release: bits.field(25, 25) == 1, operands }))
}

fn system(bits: Bits) -> Option<instruction::System> {
    use instruction::System;

    let RType { rd, rs1, rs2 } = bits.r_type();
    let (number, immediate) = (bits.field(31, 20) as u16, bits.field(14, 14) == 1);
    let csr = |op| System::Csr(Csr { op, number, rd, rs1, immediate });
    Some(match (bits.funct3(), bits.0) {
        (1 | 5, _) => csr(CsrOp::Write),
        (2 | 6, _) => csr(CsrOp::Set),
        (3 | 7, _) => csr(CsrOp::Clear),
        (_, 0x0000_0073) => System::Ecall,
        (_, 0x0010_0073) => System::Ebreak,
        (_, 0x00d0_0073) => System::WrsNto,
        (_, 0x01d0_0073) => System::WrsSto,
        (_, 0x1020_0073) => System::Sret,
        (_, 0x1050_0073) => System::Wfi,
        (0, _) if bits.field(31, 25) == 0b000_1001 && rd == Register::ZERO => System::SfenceVma { rs1, rs2 },
        _ => return None,
    })
}
