//! Decoded instructions.
//!
//! Names are the specification's mnemonics. A compressed instruction is the instruction that it expands to.
//! The base's integer instructions are top-level variants, so that executing one takes a single jump.

#![expect(missing_docs, reason = "the specification documents each mnemonic and field")]

use serde::{Deserialize, Serialize};

/// The number of an integer or floating-point register. As an enum, it indexes a register file unchecked.
#[rustfmt::skip]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Register {
    R0, R1, R2, R3, R4, R5, R6, R7, R8, R9, R10, R11, R12, R13, R14, R15,
    R16, R17, R18, R19, R20, R21, R22, R23, R24, R25, R26, R27, R28, R29, R30, R31,
}

impl Register {
    pub const ZERO: Self = Self::R0;
    pub const RA: Self = Self::R1;
    pub const SP: Self = Self::R2;

    /// The register that the low five bits name.
    pub const fn new(bits: u32) -> Self {
        use Register::*;
        #[rustfmt::skip]
        const ALL: [Register; 32] = [
            R0, R1, R2, R3, R4, R5, R6, R7, R8, R9, R10, R11, R12, R13, R14, R15,
            R16, R17, R18, R19, R20, R21, R22, R23, R24, R25, R26, R27, R28, R29, R30, R31,
        ];
        ALL[bits as usize % 32]
    }

    pub const fn index(self) -> usize {
        self as usize
    }
}

/// The operands of an operation on two registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RType {
    pub rd: Register,
    pub rs1: Register,
    pub rs2: Register,
}

/// The operands of a load, or of an operation on a register and a constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IType {
    pub rd: Register,
    pub rs1: Register,
    pub imm: i16,
}

/// The operands of a store or a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SType {
    pub rs1: Register,
    pub rs2: Register,
    pub offset: i16,
}

#[rustfmt::skip]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Instruction {
    Illegal,

    Lui { rd: Register, imm: i32 },
    Auipc { rd: Register, imm: i32 },
    Jal { rd: Register, offset: i32 },
    Jalr(IType),
    Beq(SType), Bne(SType), Blt(SType), Bge(SType), Bltu(SType), Bgeu(SType),

    Lb(IType), Lh(IType), Lw(IType), Ld(IType), Lbu(IType), Lhu(IType), Lwu(IType), Flw(IType), Fld(IType),
    Sb(SType), Sh(SType), Sw(SType), Sd(SType), Fsw(SType), Fsd(SType),

    Addi(IType), Slti(IType), Sltiu(IType), Xori(IType), Ori(IType), Andi(IType),
    Slli(IType), Srli(IType), Srai(IType),
    Addiw(IType), Slliw(IType), Srliw(IType), Sraiw(IType),

    Add(RType), Sub(RType), Slt(RType), Sltu(RType), Xor(RType), Or(RType), And(RType),
    Sll(RType), Srl(RType), Sra(RType),
    Addw(RType), Subw(RType), Sllw(RType), Srlw(RType), Sraw(RType),

    Mul(RType), Mulh(RType), Mulhsu(RType), Mulhu(RType), Div(RType), Divu(RType), Rem(RType), Remu(RType),
    Mulw(RType), Divw(RType), Divuw(RType), Remw(RType), Remuw(RType),

    Bit(BitOp, RType),
    /// An operation on one register alone has a constant of zero.
    BitImmediate(BitOp, IType),

    /// Under TSO, only a fence that orders earlier stores before later loads has anything to do.
    Fence { store_to_load: bool },
    FenceI,
    CboZero { rs1: Register },
    Atomic(Atomic),
    /// `amocas` of Zacas, on 4, 8 or 16 bytes. With 16, `rd` and `rs2` each name a pair of registers.
    CompareAndSwap { bytes: u8, operands: RType },
    Float(Float),
    System(System),
}

/// An operation of Zba, Zbb or Zbs.
#[rustfmt::skip]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BitOp {
    AddUw, Sh1add, Sh2add, Sh3add, Sh1addUw, Sh2addUw, Sh3addUw, SllUw,
    Andn, Orn, Xnor, Min, Minu, Max, Maxu, Rol, Rolw, Ror, Rorw,
    Clz, Clzw, Ctz, Ctzw, Cpop, Cpopw, SextB, SextH, ZextH, OrcB, Rev8,
    Bclr, Bext, Binv, Bset,
}

/// An instruction of the A extension.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Atomic {
    pub op: AtomicOp,
    pub width: Width,
    /// The `rl` bit. Under TSO every load acquires, so `aq` adds nothing.
    pub release: bool,
    pub operands: RType,
}

#[rustfmt::skip]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AtomicOp { Lr, Sc, Swap, Add, Xor, And, Or, Min, Max, Minu, Maxu }

/// 32 or 64 bits, of an integer or of a floating-point number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Width {
    Word,
    Double,
}

/// An instruction of the F or D extension that does not touch memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Float {
    pub op: FloatOp,
    pub width: Width,
    /// `None` defers to `frm`. An operation that never rounds says [`Rounding::NearestEven`].
    pub rounding: Option<Rounding>,
    pub operands: RType,
    pub rs3: Register,
}

#[rustfmt::skip]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FloatOp {
    Madd, Msub, Nmsub, Nmadd,
    Add, Sub, Mul, Div, Sqrt,
    Sgnj, Sgnjn, Sgnjx, Min, Max,
    Eq, Lt, Le, Class,
    ToW, ToWu, ToL, ToLu,
    FromW, FromWu, FromL, FromLu,
    /// `fcvt.s.d` or `fcvt.d.s`. The width is the result's.
    FromOtherWidth,
    MoveToInteger, MoveFromInteger,
}

/// A rounding mode, numbered as in `frm`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    NearestEven,
    TowardZero,
    Down,
    Up,
    NearestAway,
}

impl Rounding {
    /// The mode with this number, unless it is reserved.
    pub fn from_bits(bits: u32) -> Option<Self> {
        let modes = [Self::NearestEven, Self::TowardZero, Self::Down, Self::Up, Self::NearestAway];
        modes.get(bits as usize).copied()
    }
}

/// An instruction that may change privilege, translation or interrupts, or give up the host's core.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum System {
    Ecall,
    Ebreak,
    Sret,
    Wfi,
    Pause,
    WrsNto,
    WrsSto,
    SfenceVma { rs1: Register, rs2: Register },
    Csr(Csr),
}

/// An instruction of the Zicsr extension.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Csr {
    pub op: CsrOp,
    pub number: u16,
    pub rd: Register,
    pub rs1: Register,
    /// Whether the operand is the number of `rs1`, not its content.
    pub immediate: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CsrOp {
    Write,
    Set,
    Clear,
}

impl Instruction {
    /// The integer register that it writes, and those that it reads, with the zero register for none. There is no answer
    /// for `amocas`, a system or a floating-point instruction, unless that is a load or a store.
    pub fn integer_registers(&self) -> Option<(Register, [Register; 2])> {
        use Instruction::*;
        const NONE: Register = Register::ZERO;
        Some(match *self {
            Lui { rd, .. } | Auipc { rd, .. } | Jal { rd, .. } => (rd, [NONE; 2]),
            Beq(s) | Bne(s) | Blt(s) | Bge(s) | Bltu(s) | Bgeu(s) => (NONE, [s.rs1, s.rs2]),
            Sb(s) | Sh(s) | Sw(s) | Sd(s) => (NONE, [s.rs1, s.rs2]),
            Fsw(SType { rs1, .. }) | Fsd(SType { rs1, .. }) | CboZero { rs1 } => (NONE, [rs1, NONE]),
            Flw(i) | Fld(i) => (NONE, [i.rs1, NONE]),
            Jalr(i) | Lb(i) | Lh(i) | Lw(i) | Ld(i) | Lbu(i) | Lhu(i) | Lwu(i) => (i.rd, [i.rs1, NONE]),
            Addi(i) | Slti(i) | Sltiu(i) | Xori(i) | Ori(i) | Andi(i) | Slli(i) => (i.rd, [i.rs1, NONE]),
            Srli(i) | Srai(i) | Addiw(i) | Slliw(i) | Srliw(i) | Sraiw(i) => (i.rd, [i.rs1, NONE]),
            Add(r) | Sub(r) | Slt(r) | Sltu(r) | Xor(r) | Or(r) | And(r) | Sll(r) => (r.rd, [r.rs1, r.rs2]),
            Srl(r) | Sra(r) | Addw(r) | Subw(r) | Sllw(r) | Srlw(r) | Sraw(r) => (r.rd, [r.rs1, r.rs2]),
            Mul(r) | Mulh(r) | Mulhsu(r) | Mulhu(r) | Div(r) | Divu(r) | Rem(r) => (r.rd, [r.rs1, r.rs2]),
            Remu(r) | Mulw(r) | Divw(r) | Divuw(r) | Remw(r) | Remuw(r) => (r.rd, [r.rs1, r.rs2]),
            BitImmediate(_, i) => (i.rd, [i.rs1, NONE]),
            Bit(_, r) | Atomic(self::Atomic { operands: r, .. }) => (r.rd, [r.rs1, r.rs2]),
            Fence { .. } | FenceI => (NONE, [NONE; 2]),
            Illegal | CompareAndSwap { .. } | Float(_) | System(_) => return None,
        })
    }

    /// Whether an SC after it must fail. It does if it lets the hart see the rest of the machine, or be seen by it.
    pub fn ends_reservation(&self) -> bool {
        use Instruction::*;
        match self {
            Lb(_) | Lh(_) | Lw(_) | Ld(_) | Lbu(_) | Lhu(_) | Lwu(_) | Flw(_) | Fld(_) => true,
            Sb(_) | Sh(_) | Sw(_) | Sd(_) | Fsw(_) | Fsd(_) | CboZero { .. } | FenceI => true,
            Atomic(atomic) => atomic.op != AtomicOp::Lr,
            CompareAndSwap { .. } => true,
            System(system) => {
                !matches!(system, self::System::Pause | self::System::WrsNto | self::System::WrsSto)
            }
            _ => false,
        }
    }
}
