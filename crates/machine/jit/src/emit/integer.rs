//! Integer computation. Only high products and quotients use `rdx`.

use dynasmrt::{DynasmApi, DynasmLabelApi};
use spanvm_cpu::instruction::Instruction::{self, *};
use spanvm_cpu::instruction::{IType, RType, Register};

use super::Emitter;
use crate::assembler::{Host, Place, RAX, RCX, RDX};
use crate::operand::{Address, Operation};
use crate::region::Op;

/// The register that an integer computation writes.
pub(super) fn destination(instruction: &Instruction) -> Option<Register> {
    match *instruction {
        Lui { rd, .. } | Auipc { rd, .. } => Some(rd),
        Addi(i) | Slti(i) | Sltiu(i) | Xori(i) | Ori(i) | Andi(i) | Slli(i) | Srli(i) | Srai(i) => Some(i.rd),
        Addiw(i) | Slliw(i) | Srliw(i) | Sraiw(i) => Some(i.rd),
        Add(r) | Sub(r) | Slt(r) | Sltu(r) | Xor(r) | Or(r) | And(r) | Sll(r) | Srl(r) | Sra(r) => Some(r.rd),
        Addw(r) | Subw(r) | Sllw(r) | Srlw(r) | Sraw(r) | Mul(r) | Mulw(r) => Some(r.rd),
        Bit(_, RType { rd, .. }) | BitImmediate(_, IType { rd, .. }) => Some(rd),
        _ => None,
    }
}

/// The operands of a high product, a quotient or a remainder.
pub(super) fn wide_operands(instruction: &Instruction) -> Option<RType> {
    match *instruction {
        Mulh(r) | Mulhu(r) | Mulhsu(r) | Rem(r) | Remu(r) | Remw(r) | Remuw(r) => Some(r),
        Div(r) | Divu(r) | Divw(r) | Divuw(r) => Some(r),
        _ => None,
    }
}

impl Emitter<'_> {
    pub(super) fn integer(&mut self, op: &Op) {
        match destination(&op.instruction) {
            Some(Register::ZERO) => {}
            Some(rd) => {
                let result = self.compute(op, Self::workspace(rd));
                self.write(rd, result);
            }
            None => self.compute_wide(op),
        }
    }

    /// Works out a result, in `to` if it can. Returns where it is.
    fn compute(&mut self, op: &Op, to: Host) -> Host {
        /// `to = rs1 op imm`.
        macro_rules! immediate {
            ($mnemonic:ident, $i:ident) => {{
                self.copy(to, $i.rs1);
                match i8::try_from($i.imm) {
                    Ok(small) => x64!(self.ops; $mnemonic Rq(to), BYTE small),
                    Err(_) => x64!(self.ops; $mnemonic Rq(to), $i.imm.into()),
                }
            }};
        }
        /// `to = rs1 op rs2`, for an operation that commutes.
        macro_rules! commuting {
            ($mnemonic:ident $family:ident $size:ident, $r:ident) => {{
                let (first, second) = if $r.rd == $r.rs2 { ($r.rs2, $r.rs1) } else { ($r.rs1, $r.rs2) };
                self.copy(to, first);
                with_place!(self.ops; [$mnemonic $family(to),] $size(Place::of(second)) []);
            }};
        }
        macro_rules! shift {
            ($mnemonic:ident $family:ident $size:ident, $r:ident) => {{
                let count = self.read($r.rs2, RCX);
                with_place!(self.ops; [$mnemonic $family(to),] $size(Place::of($r.rs1)) [, $family(count)]);
            }};
        }
        macro_rules! shift_by_constant {
            ($mnemonic:ident $family:ident, $i:ident) => {{
                self.copy(to, $i.rs1);
                x64!(self.ops; $mnemonic $family(to), $i.imm as i8);
            }};
        }
        match op.instruction {
            Lui { imm, .. } => self.constant(to, imm.into()),
            Auipc { imm, .. } => self.address_in_page(to, i64::from(op.offset) + i64::from(imm)),
            Addi(IType { rs1: Register::ZERO, imm, .. }) => self.constant(to, imm.into()),
            Addi(IType { rs1, imm: 0, .. }) | Add(RType { rs1: Register::ZERO, rs2: rs1, .. }) => {
                return self.read(rs1, to);
            }
            Addiw(IType { rs1, imm: 0, .. }) => {
                with_place!(self.ops; [movsxd Rq(to),] d(Place::of(rs1)) []);
                return to;
            }
            Addi(i) | Addiw(i) => self.sum(to, i.rs1, i.imm.into()),
            Andi(IType { rs1, imm: 0xff, .. }) => with_place!(self.ops; [movzx Rd(to),] b(Place::of(rs1)) []),
            Andi(i) => immediate!(and, i),
            Ori(i) => immediate!(or, i),
            Xori(i) => immediate!(xor, i),
            Slli(i) | Slliw(i) => shift_by_constant!(shl Rq, i),
            Srli(i) => shift_by_constant!(shr Rq, i),
            Srai(i) => shift_by_constant!(sar Rq, i),
            Srliw(i) => shift_by_constant!(shr Rd, i),
            Sraiw(i) => shift_by_constant!(sar Rd, i),
            Add(r) | Addw(r) => {
                match (Place::of(r.rs1), Place::of(r.rs2)) {
                    (Place::Host(base), Place::Host(index)) if to != base && to != index => Operation::Sum
                        .emit(&mut self.ops, to, Address { base, index: Some(index), displacement: 0 }),
                    _ => commuting!(add Rq q, r),
                }
            }
            And(r) => commuting!(and Rq q, r),
            Or(r) => commuting!(or Rq q, r),
            Xor(r) => commuting!(xor Rq q, r),
            Mul(r) | Mulw(r) => commuting!(imul Rq q, r),
            Sub(r) | Subw(r) => self.subtract(to, r),
            Sll(r) => shift!(shlx Rq q, r),
            Srl(r) => shift!(shrx Rq q, r),
            Sra(r) => shift!(sarx Rq q, r),
            Sllw(r) => shift!(shlx Rd d, r),
            Srlw(r) => shift!(shrx Rd d, r),
            Sraw(r) => shift!(sarx Rd d, r),
            Bit(op, r) => self.bit(op, r, to),
            BitImmediate(op, i) => self.bit_immediate(op, i, to),
            _ => return self.set_if_less(&op.instruction),
        }
        if needs_sign_extended(&op.instruction) {
            x64!(self.ops; movsxd Rq(to), Rd(to));
        }
        to
    }

    pub(super) fn constant(&mut self, to: Host, value: i64) {
        match (u32::try_from(value), i32::try_from(value)) {
            (Ok(small), _) => x64!(self.ops; mov Rd(to), small as i32),
            (_, Ok(small)) => x64!(self.ops; mov Rq(to), small),
            _ => x64!(self.ops; mov Rq(to), QWORD value),
        }
    }

    fn subtract(&mut self, to: Host, r: RType) {
        let scratch = if Place::of(r.rs2) == Place::Host(to) { RAX } else { to };
        self.copy(scratch, r.rs1);
        with_place!(self.ops; [sub Rq(scratch),] q(Place::of(r.rs2)) []);
        if scratch != to {
            x64!(self.ops; mov Rq(to), rax);
        }
    }

    fn set_if_less(&mut self, instruction: &Instruction) -> Host {
        x64!(self.ops; xor ecx, ecx);
        match *instruction {
            Slti(i) | Sltiu(i) => with_place!(self.ops; [cmp] q(Place::of(i.rs1)) [, i.imm.into()]),
            Slt(r) | Sltu(r) => self.compare_registers(r.rs1, r.rs2),
            _ => unreachable!("every other computation has its own code"),
        }
        if matches!(instruction, Slt(_) | Slti(_)) {
            x64!(self.ops; setl cl)
        } else {
            x64!(self.ops; setb cl)
        }
        RCX
    }

    fn compute_wide(&mut self, op: &Op) {
        let r = wide_operands(&op.instruction).expect("every other instruction has its own code");
        let result = if matches!(op.instruction, Div(_) | Divu(_) | Divw(_) | Divuw(_)) { RAX } else { RDX };
        self.copy(RAX, r.rs1);
        self.copy(RCX, r.rs2);
        match op.instruction {
            Mulh(_) => x64!(self.ops; imul rcx),
            Mulhu(_) => x64!(self.ops; mul rcx),
            Mulhsu(_) => {
                x64!(self.ops; mul rcx);
                self.copy(RAX, r.rs1);
                x64!(self.ops; sar rax, 63; and rax, rcx; sub rdx, rax);
            }
            _ => self.divide(op),
        }
        if matches!(op.instruction, Divw(_) | Divuw(_) | Remw(_) | Remuw(_)) {
            x64!(self.ops; movsxd Rq(result), Rd(result));
        }
        self.write(r.rd, result);
    }

    /// Divides `rax` by `rcx`. The host would trap on a divisor of 0, and might on one of −1.
    fn divide(&mut self, op: &Op) {
        let slow = self.slow(op);
        match op.instruction {
            Div(_) | Rem(_) => x64!(self.ops; lea rdx, [rcx + 1]; cmp rdx, 1; jbe =>slow; cqo; idiv rcx),
            Divw(_) | Remw(_) => x64!(self.ops; lea edx, [rcx + 1]; cmp edx, 1; jbe =>slow; cdq; idiv ecx),
            Divu(_) | Remu(_) => x64!(self.ops; test rcx, rcx; jz =>slow; xor edx, edx; div rcx),
            _ => x64!(self.ops; test ecx, ecx; jz =>slow; xor edx, edx; div ecx),
        }
    }
}

fn needs_sign_extended(instruction: &Instruction) -> bool {
    match instruction {
        Srliw(i) => i.imm == 0,
        Addiw(_) | Slliw(_) | Sraiw(_) | Addw(_) | Subw(_) | Sllw(_) | Srlw(_) | Sraw(_) | Mulw(_) => true,
        _ => false,
    }
}
